//! An open order, and how far along its chain it is.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Chain, Ending, Fill, Kind, LimitOrder, Report};
use veil_protocol::{Balances, Fee, Leg, Note, Nullifier, Terms};

use super::command::{OrderKey, Party};
use super::queue::Place;

/// A remainder that cannot trade is dust if it is at most one part in this many.
const DUST_PARTS: u64 = 1000;

/// An order's note after some fills.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The link that the next fill uses.
    pub link: usize,
    pub balances: Balances,
    /// The base units still to trade.
    pub left: u64,
}

/// Releases up to 0.2.0 signed the second half of a chain with a least fill.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct LargeLinks {
    pub from: usize,
    pub least_get: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Standing {
    /// It waits to be matched, as a new order or after a refusal.
    Waiting,
    /// It would trade, but the operator refuses. It is kept off the book meanwhile.
    Held,
    /// It has been matched, and is in the queue for as long as it may rest.
    Matched,
    /// Its trader keeps it off the book.
    Paused,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OpenOrder {
    pub key: OrderKey,
    /// Whether it came from a former key of its trader.
    pub adopted: bool,
    /// With its first size and its present price. Its chain has the signed limit, and once it is
    /// renewed a smaller size.
    pub order: LimitOrder,
    /// That of its last repricing.
    pub revision: u64,
    pub self_trade: bool,
    pub chain: Chain,
    /// The flat fee that the chain was signed for.
    pub fee: Fee,
    pub large_links: Option<LargeLinks>,
    pub place: Place,
    /// When it ends, on the engine's clock.
    pub deadline: u64,
    pub standing: Standing,
    /// After the fills that have receipts.
    pub receipted: Progress,
    /// After those in flight too.
    pub ahead: Progress,
    /// The note of the receipted link.
    pub note: Option<Nullifier>,
    /// Whether the book lists that note as this order's.
    pub holds_note: bool,
    pub fills: Vec<Fill>,
    /// The quote units of those fills.
    pub value: u64,
    pub in_flight: u32,
    /// Those of its matches in flight in which it is the taker.
    pub taking: u32,
    /// Since its last fill, the sequencer turned a match down for having been refused before.
    pub refused_before: bool,
    /// Where matching brought it. A refusal undoes this, with the matches that led there.
    pub stop: Option<Ending>,
    /// It takes effect once nothing is in flight, whatever the answers.
    pub ending: Option<Ending>,
}

impl LargeLinks {
    pub fn apply(this: Option<Self>, link: usize, terms: &mut Terms) {
        if let Some(large) = this.filter(|large| link >= large.from) {
            terms.least_get = large.least_get;
        }
    }
}

impl Progress {
    pub fn start_of(chain: &Chain) -> Self {
        Self { link: 0, balances: chain.balances, left: chain.order.size }
    }
}

impl OpenOrder {
    pub fn new(key: OrderKey, chain: Chain, fee: Fee, arrival: u64, deadline: u64) -> Self {
        Self {
            key,
            adopted: false,
            order: chain.order,
            revision: 0,
            self_trade: false,
            fee,
            large_links: None,
            place: Place::new(&chain.order, arrival),
            deadline,
            standing: Standing::Waiting,
            receipted: Progress::start_of(&chain),
            ahead: Progress::start_of(&chain),
            note: chain.nullifier(0),
            holds_note: false,
            chain,
            fills: Vec::new(),
            value: 0,
            in_flight: 0,
            taking: 0,
            refused_before: false,
            stop: None,
            ending: None,
        }
    }

    /// Has it stand as `order`, which is within its chain's limit.
    pub fn shown_as(self, order: LimitOrder) -> Self {
        Self { order, place: Place::new(&order, self.place.arrival), ..self }
    }

    /// Takes over the price and the fills of the chain before this one.
    pub fn with_fills(self, report: &Report, fills: Vec<Fill>) -> Self {
        Self { value: report.value, fills, ..self.shown_as(report.order) }
    }

    pub fn can_fill(&self) -> bool {
        self.ending.is_none() && self.stop.is_none() && self.ahead.left > 0 && self.has_links()
    }

    pub fn has_links(&self) -> bool {
        self.ahead.link < self.chain.links.len()
    }

    pub fn may_rest(&self) -> bool {
        self.can_fill() && self.order.kind != Kind::ImmediateOrCancel
    }

    pub fn is_queued(&self) -> bool {
        self.standing == Standing::Matched && self.may_rest()
    }

    /// Whether its next fill may be of any size, without which its price is not shown.
    pub fn takes_any_size(&self) -> bool {
        self.large_links.is_none_or(|large| self.ahead.link < large.from)
    }

    /// Whether its arrival, or its end, still has to play out.
    pub fn is_busy(&self) -> bool {
        match self.standing {
            Standing::Waiting => true,
            Standing::Paused => self.in_flight > 0,
            Standing::Held | Standing::Matched => self.taking > 0 || !self.can_fill(),
        }
    }

    /// The terms of the next fill.
    pub fn terms(&self) -> Terms {
        let terms = self.chain.terms(self.ahead.link, self.fee);
        let mut terms = terms.expect("the chain was checked on arrival");
        LargeLinks::apply(self.large_links, self.ahead.link, &mut terms);
        terms
    }

    /// The leg of the next fill.
    pub fn leg(&self) -> Leg {
        let mut signed = self.chain.signed(self.ahead.link, self.fee).expect("it can fill");
        signed.order.terms = self.terms();
        Leg { signed, balances: self.ahead.balances }
    }

    /// As a side of the fill that comes after so many that are `under_way`.
    pub fn party(&self, under_way: u32) -> Party {
        Party { key: self.key, side: self.order.side, index: self.fills.len() as u32 + under_way }
    }

    /// The note that holds its funds, unless its links are used up.
    pub fn whole_note(&self) -> Option<Note> {
        let head = self.chain.head(self.receipted.link)?;
        Some(Note { head, balances: self.receipted.balances })
    }

    /// How it ends if what is left cannot be traded.
    pub fn too_small(&self) -> Ending {
        let is_dust = self.ahead.left <= self.order.size / DUST_PARTS;
        if is_dust { Ending::Dust } else { Ending::Indivisible }
    }

    /// Whether it is less than a lot, and either dust or too little for anyone to order.
    pub fn is_remnant(&self) -> bool {
        let rest = LimitOrder { size: self.ahead.left, ..self.order };
        rest.size < rest.price.lot() && (self.too_small() == Ending::Dust || rest.total().is_err())
    }

    /// Why the order is over, if it is.
    pub fn outcome(&self) -> Option<Ending> {
        if self.in_flight > 0 {
            None
        } else if self.receipted.left == 0 {
            Some(Ending::Filled)
        } else if self.ending.is_some() || self.standing != Standing::Matched {
            self.ending.clone()
        } else if self.stop.is_some() {
            self.stop.clone()
        } else if self.order.kind == Kind::ImmediateOrCancel {
            Some(Ending::Unmatched)
        } else {
            self.note.is_none().then_some(Ending::OutOfLinks)
        }
    }

    pub fn report(&self) -> Report {
        Report {
            id: self.key.id,
            order: self.order,
            fills: self.fills.len() as u32,
            filled: self.order.size - self.receipted.left,
            value: self.value,
            note: self.note,
            ending: None,
        }
    }
}
