//! One order, as the wallet's own notes and receipts show it.
//!
//! An exchange is believed only about whether an order is on its book. What has been traded is counted
//! from the owner's own legs.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{BATCH_ITEMS_MAX, Ending, ExchangeId, Kind, LimitOrder, OrderId, Report};
use veil_protocol::{Breach, Nullifier, Receipt, Refusal, SignedOrder, hash_of};

use crate::Swap;
use crate::wallet::view::View;

/// An exchange may count a remainder of at most one part in this many as filled.
const DUST_PARTS: u64 = 1000;

/// A limit order, and how far it has come.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Order {
    /// Its name on its exchange.
    pub id: OrderId,
    /// What was asked for.
    pub terms: LimitOrder,
    /// Its price is a bound that the wallet worked out, and not one that the owner named.
    pub at_market: bool,
    /// Its trades, each found among the owner's own.
    pub fills: Vec<OrderFill>,
    /// Whether it can trade more.
    pub state: OrderState,
}

/// One trade of an order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct OrderFill {
    /// In base units of the base asset.
    pub size: u64,
    /// In base units of the quote asset.
    pub value: u64,
    /// `None` if the wallet first saw it on the ledger, and has not been able to ask for it.
    pub receipt: Option<Receipt>,
    pub(in crate::wallet) spent: Nullifier,
}

/// Whether an order can trade more.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OrderState {
    /// It was sent, and its exchange has not answered.
    Sent,
    /// It is on the book.
    Open,
    /// It is over, for this reason.
    Ended(Ending),
    /// Its exchange has forgotten it, or says that it is filled when it is not.
    Lost,
    /// Its exchange turned it down, or never got it and now will not take it.
    Rejected,
}

/// Where an order was placed.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(in crate::wallet) struct Venue {
    /// `None` until an exchange of release 0.2.0 has been reached again.
    pub id: Option<ExchangeId>,
    /// Its members, as last known.
    pub urls: Vec<String>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(in crate::wallet) struct Tracked {
    pub id: OrderId,
    pub terms: LimitOrder,
    pub at_market: bool,
    pub venue: Venue,
    /// For each chain signed here, the note that each link spends and then the last one's successor.
    pub chains: Vec<Vec<Nullifier>>,
    /// The note that the exchange last named, if another device signed for it.
    pub reported: Option<Nullifier>,
    pub fills: Vec<OrderFill>,
    /// As last heard or decided. [`Self::state`] checks it against the fills.
    pub state: OrderState,
}

/// What could be learned of an order's notes while it was still open.
#[derive(Clone, Default)]
pub(in crate::wallet) struct Backing {
    /// Its next link, as its exchange shows it.
    pub link: Option<SignedOrder>,
    /// Those of its links, if this process has signed it as a quote.
    pub quoted: Vec<Nullifier>,
}

impl Order {
    /// The base units traded.
    pub fn filled(&self) -> u64 {
        filled(&self.fills)
    }

    /// The quote units that they were traded for.
    pub fn value(&self) -> u128 {
        self.fills.iter().map(|fill| u128::from(fill.value)).sum()
    }
}

impl OrderState {
    /// Whether it is, or may be, on the book.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Sent | Self::Open)
    }
}

impl Tracked {
    pub fn new(id: OrderId, terms: LimitOrder, venue: Venue, state: OrderState) -> Self {
        let (chains, fills) = (Vec::new(), Vec::new());
        Self { id, terms, at_market: false, venue, chains, reported: None, fills, state }
    }

    pub fn left(&self) -> u64 {
        self.terms.size.saturating_sub(filled(&self.fills))
    }

    pub fn state(&self) -> OrderState {
        match &self.state {
            _ if self.left() == 0 => OrderState::Ended(Ending::Filled),
            OrderState::Ended(Ending::Filled) => OrderState::Lost,
            OrderState::Ended(Ending::Dust) if self.left() > self.terms.size / DUST_PARTS => {
                OrderState::Lost
            }
            OrderState::Rejected if !self.fills.is_empty() => OrderState::Lost,
            state => state.clone(),
        }
    }

    pub fn shown(&self) -> Order {
        let Self { id, terms, at_market, .. } = *self;
        Order { id, terms, at_market, fills: self.fills.clone(), state: self.state() }
    }

    /// The result of the request that placed it.
    pub fn judged(&self) -> Result<Order, crate::wallet::Error> {
        match self.state() {
            OrderState::Ended(ending) if !self.was_placed() => {
                Err(crate::wallet::Error::NotPlaced(ending))
            }
            _ => Ok(self.shown()),
        }
    }

    /// Whether it traded, rested or ran its course, as opposed to being turned away on arrival.
    pub fn was_placed(&self) -> bool {
        !self.fills.is_empty()
            || match self.state() {
                OrderState::Open | OrderState::Lost => true,
                OrderState::Ended(ending) => ran_its_course(&ending),
                OrderState::Sent | OrderState::Rejected => false,
            }
    }

    /// Whether it ended on the word of its exchange's gateway, which can still pass a match on.
    pub fn may_yet_fill(&self) -> bool {
        let OrderState::Ended(ending) = self.state() else { return false };
        let is_hearsay = match ending {
            // The exchange finds this by itself, and sends no match.
            Ending::Refused(Refusal::Invalid(Breach::FeeOverdrawn)) => false,
            Ending::Refused(_) | Ending::NoteSpent | Ending::UnmatchedAfterRefusal => true,
            Ending::Expired => self.terms.kind == Kind::ImmediateOrCancel,
            _ => false,
        };
        is_hearsay && !self.chains.is_empty()
    }

    /// Whether it was placed, or has ended for good in a way in which resting orders end too.
    pub fn may_have_rested(&self) -> bool {
        let has_ended =
            matches!(self.state, OrderState::Ended(Ending::NoteSpent | Ending::FeeRaised));
        self.was_placed() || has_ended && !self.may_yet_fill()
    }

    /// Whether it was turned away for a cause that passes.
    pub fn is_put_off(&self) -> bool {
        self.fills.is_empty()
            && matches!(self.state, OrderState::Ended(Ending::Refused(Refusal::Unavailable { .. })))
    }

    /// Whether a rerun has to reckon with it: it was placed, or its signatures are still good.
    pub fn can_matter(&self) -> bool {
        self.was_placed() || self.state == OrderState::Sent || !self.chains.is_empty()
    }

    /// Whether it has ended for its note, so that a replacement can still come late.
    pub fn may_be_replaced(&self) -> bool {
        self.state == OrderState::Ended(Ending::NoteSpent)
    }

    /// Whether its owner ended it.
    pub fn is_withdrawn(&self) -> bool {
        use Ending::{Cancelled, Disconnected, Replaced, TimerFired};
        matches!(self.state(), OrderState::Ended(Cancelled | Replaced | Disconnected | TimerFired))
    }

    /// Ends it at its owner's wish, unless it has ended by itself.
    pub fn withdraw(&mut self, ending: Ending) {
        // Its exchange may have found the note spent before the move had its receipt here.
        let is_late =
            ending == Ending::Replaced && self.state == OrderState::Ended(Ending::NoteSpent);
        if self.state().is_open() || self.state == OrderState::Lost || is_late {
            self.state = OrderState::Ended(ending);
        }
    }

    /// Whether one of its links spends `note`.
    pub fn is_on(&self, note: &Nullifier) -> bool {
        self.notes().any(|own| own == note)
    }

    /// The unspent notes on which it could fill. There are two only while it is being renewed.
    pub fn live_notes(&self, view: &View) -> Vec<Nullifier> {
        self.notes().copied().filter(|note| view.holds(note)).collect()
    }

    /// Counts a trade of the owner's if it is a fill. Returns whether a link signed here made it.
    ///
    /// A first link on the note of another device's order may be that of a newer order, so only the
    /// exchange can say whose fill it is. `is_later_link` rules that out.
    pub fn observe(
        &mut self,
        [spent, successor]: [Nullifier; 2],
        is_later_link: bool,
        swap: Swap,
        receipt: Option<&Receipt>,
    ) -> bool {
        let is_link = |chain: &Vec<_>| chain.windows(2).any(|link| link == [spent, successor]);
        let is_own_link = self.chains.iter().any(is_link);
        let is_reported =
            is_later_link && self.reported == Some(spent) && self.state == OrderState::Open;
        let is_fill = (is_own_link || is_reported) && self.count_fill(spent, swap, receipt);
        if is_fill && !is_own_link {
            self.reported = Some(successor);
        }
        is_own_link
    }

    /// Returns whether `swap` is of the order's assets.
    pub fn count_fill(&mut self, spent: Nullifier, swap: Swap, receipt: Option<&Receipt>) -> bool {
        if (swap.give.asset, swap.get.asset) != self.terms.assets() {
            return false;
        }
        let (size, value) = self.terms.side.give_and_get(swap.give.amount, swap.get.amount);
        match self.fills.iter_mut().find(|fill| fill.spent == spent) {
            Some(known) => known.receipt = known.receipt.take().or(receipt.cloned()),
            None => self.fills.push(OrderFill { size, value, receipt: receipt.cloned(), spent }),
        }
        true
    }

    /// The operator has broken or denied `receipt`.
    pub fn forget_fill(&mut self, receipt: &Receipt) {
        self.fills.retain(|fill| fill.receipt.as_ref() != Some(receipt));
    }

    /// Takes an exchange's word for whether the order is on its book.
    pub fn hear(&mut self, report: &Report) {
        self.reported = report.note.filter(|note| !self.chains.iter().any(|it| it.contains(note)));
        // An order that was signed elsewhere can move within its limit.
        if self.chains.is_empty() && self.state.is_open() {
            self.terms.price = report.order.price;
        }
        if !self.is_withdrawn() {
            self.state = report.ending.clone().map_or(OrderState::Open, OrderState::Ended);
        }
    }

    /// Ends the order if it can never fill again. One that `is_listed` outlasts its note, which another
    /// device may have spent to replace or renew it.
    pub fn follow(&mut self, view: &View, is_listed: bool) {
        if self.state.is_open() && view.is_frozen_for_good() {
            self.state = OrderState::Ended(Ending::Frozen);
        }
        let is_expired = self.terms.expiry < view.height();
        if self.state == OrderState::Open && (is_expired || self.is_gone(view)) {
            let is_last = |chain: &Vec<_>| chain.last().is_some_and(|note| view.holds(note));
            self.state = match () {
                () if is_expired => OrderState::Ended(Ending::Expired),
                () if self.chains.iter().any(is_last) => OrderState::Ended(Ending::OutOfLinks),
                () if is_listed => OrderState::Open,
                () => OrderState::Ended(Ending::NoteSpent),
            };
        }
        if self.state == OrderState::Sent && is_expired && view.operator.is_ok() {
            self.state = match self.fills.is_empty() {
                true => OrderState::Rejected,
                false => OrderState::Ended(Ending::Expired),
            };
        }
    }

    /// Whether it has ended, and only links that were signed here can have filled it. A device that
    /// has spent its note while it was open may have signed more.
    pub fn has_ended_on_own_links(&self, view: &View) -> bool {
        let is_over = self.terms.expiry < view.height()
            || self.left() == 0
            || self.terms.kind == Kind::ImmediateOrCancel;
        // Any other ending is its exchange's, which then names the note of the latest links.
        let is_own = || {
            self.reported.is_none()
                && (!self.may_be_replaced()
                    || self.chains.iter().flatten().any(|it| view.holds(it)))
        };
        !self.state().is_open()
            && !self.chains.is_empty()
            && (view.operator.is_ok() && (is_over || is_own()) || view.is_frozen_for_good())
    }

    /// Forgets the links of an ended order, once none of them can fill.
    pub fn forget_dead_links(&mut self, view: &View) {
        let is_dead = self.terms.expiry < view.height() || self.is_gone(view);
        // Without the operator, its last fills may not have been seen yet.
        if !self.state().is_open()
            && (view.operator.is_ok() && is_dead || view.is_frozen_for_good())
        {
            self.chains = Vec::new();
        }
    }

    /// How many more times it can fill, if its last links were signed here.
    pub fn links_left(&self) -> Option<usize> {
        let (_, notes) = self.chains.last().filter(|_| self.reported.is_none())?.split_last()?;
        Some(notes.iter().filter(|note| self.fills.iter().all(|it| it.spent != **note)).count())
    }

    pub fn is_gone(&self, view: &View) -> bool {
        // The note of another device's order may be one that the wallet has yet to hear of.
        self.reported.is_none() && self.live_notes(view).is_empty()
    }

    /// The notes that its links spend.
    pub fn notes(&self) -> impl Iterator<Item = &Nullifier> {
        let signed = self.chains.iter().flat_map(|chain| &chain[..chain.len() - 1]);
        signed.chain(&self.reported)
    }
}

impl View {
    /// Whether it has every fill that there will ever be.
    fn is_frozen_for_good(&self) -> bool {
        self.ledger.finalized.frozen && !self.is_behind
    }
}

/// Whether an order that ended in this way, with no fills, had its chance on the book.
pub(in crate::wallet) fn ran_its_course(ending: &Ending) -> bool {
    use Ending::*;
    matches!(
        ending,
        Unmatched
            | UnmatchedAfterRefusal
            | Frozen
            | Expired
            | Cancelled
            | Replaced
            | Disconnected
            | TimerFired
            | Restored
    )
}

/// The id under which a quoter puts the rest of the quote `order` back. Every device can work it out.
pub(in crate::wallet) fn rest_of(order: OrderId) -> OrderId {
    let hash = hash_of("veil/rest-of-quote", &order);
    let id = u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    // It is the first of a call's ids.
    OrderId(id - id % BATCH_ITEMS_MAX as u64)
}

fn filled(fills: &[OrderFill]) -> u64 {
    fills.iter().map(|fill| fill.size).fold(0, u64::saturating_add)
}
