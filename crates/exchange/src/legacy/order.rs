//! An open order of release 0.2.0.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Chain, Ending, Fill, Kind, OrderId, Report};
use veil_protocol::{Fee, Leg, Nullifier, Terms};

use super::queue::Place;
use crate::engine::{LargeLinks, Progress};

/// A remainder that cannot trade at its own price is given up if it is at most one part in this many.
const DUST_PARTS: u64 = 1000;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct OpenOrder {
    pub chain: Chain,
    pub place: Place,
    /// After the fills that have receipts.
    pub receipted: Progress,
    /// After those in flight too.
    pub ahead: Progress,
    pub fills: Vec<Fill>,
    pub in_flight: u32,
    /// Those of its matches in flight in which it is the taker.
    pub taking: u32,
    /// It waits to be matched, as a new order or after a refusal.
    pub waiting: bool,
    /// Since its last fill, the sequencer turned a match down for having been refused before.
    pub barred: bool,
    /// It takes effect once nothing is in flight.
    pub ending: Option<Ending>,
}

impl OpenOrder {
    pub fn new(chain: Chain, arrival: u64) -> Self {
        let start = Progress::start_of(&chain);
        Self {
            place: Place::new(&chain.order, arrival),
            chain,
            receipted: start,
            ahead: start,
            fills: Vec::new(),
            in_flight: 0,
            taking: 0,
            waiting: false,
            barred: false,
            ending: None,
        }
    }

    pub fn can_fill(&self) -> bool {
        self.ending.is_none() && self.ahead.left > 0 && self.ahead.link < self.chain.links.len()
    }

    pub fn may_rest(&self) -> bool {
        self.can_fill() && self.chain.order.kind != Kind::ImmediateOrCancel
    }

    /// Each link of the second half asked for an equal share of the size.
    pub fn large_links(&self, flat_fee: Fee) -> LargeLinks {
        let (links, size) = (self.chain.links.len(), self.chain.order.size);
        let get = self.chain.terms(0, flat_fee).map_or(0, |terms| terms.price.get);
        let least_size = size.div_ceil(links.div_ceil(2) as u64);
        let least_get = u128::from(least_size) * u128::from(get) / u128::from(size);
        LargeLinks { from: links / 2, least_get: (least_get as u64).max(1) }
    }

    /// The terms of the next fill.
    pub fn terms(&self, flat_fee: Fee) -> Option<Terms> {
        let mut terms = self.chain.terms(self.ahead.link, flat_fee).ok()?;
        LargeLinks::apply(Some(self.large_links(flat_fee)), self.ahead.link, &mut terms);
        Some(terms)
    }

    /// The leg of the next fill.
    pub fn leg(&self, flat_fee: Fee) -> Option<Leg> {
        let mut signed = self.chain.signed(self.ahead.link, flat_fee)?;
        signed.order.terms = self.terms(flat_fee)?;
        Some(Leg { signed, balances: self.ahead.balances })
    }

    pub fn note(&self) -> Option<Nullifier> {
        self.chain.nullifier(self.receipted.link)
    }

    /// Why the order is over, if it is.
    pub fn outcome(&self) -> Option<Ending> {
        let (Progress { left, .. }, order) = (self.receipted, &self.chain.order);
        if self.in_flight > 0 {
            None
        } else if left == 0 {
            Some(Ending::Filled)
        } else if self.ending.is_some() || self.waiting {
            self.ending.clone()
        } else if order.kind == Kind::ImmediateOrCancel {
            Some(Ending::Unmatched)
        } else if left < order.price.lot() && left <= order.size / DUST_PARTS {
            Some(Ending::Dust)
        } else {
            self.note().is_none().then_some(Ending::OutOfLinks)
        }
    }

    pub fn report(&self, id: OrderId) -> Report {
        Report {
            id,
            order: self.chain.order,
            fills: self.fills.len() as u32,
            filled: self.fills.iter().map(|fill| fill.size).sum(),
            value: self.fills.iter().map(|fill| fill.value).fold(0, u64::saturating_add),
            note: self.note(),
            ending: None,
        }
    }
}
