//! What the quoter has heard of fills that are not in the record yet.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use veil_api::exchange::{LimitOrder, OrderId};
use veil_protocol::{Nullifier, Receipt};

use super::calls::Signed;

/// An exchange that answers has told of a fill this long after the operator did.
pub(super) const CLAIM_PATIENCE: Duration = Duration::from_secs(2);

/// The orders that may have fills which the record lacks.
#[derive(Default)]
pub(super) struct Held {
    /// With the time at which the quoter heard of each, by the note that it spent.
    pub orders: BTreeMap<OrderId, HashMap<Nullifier, u64>>,
    /// Those of `orders` that may have traded while events were missed.
    pub(super) missed: HashSet<OrderId>,
    /// Every fill from before the stream began is in the record.
    pub(super) is_caught_up: bool,
    /// When the stream last answered while that was so. No missed fill is older.
    watched_until_ms: u64,
    /// Events have been missed, so any order may have.
    pub is_any: bool,
    /// Quotes whose ends were not heard of. The exchange may have forgotten them and their fills.
    pub unwatched: Vec<Signed>,
    /// Fills that an exchange reports and that can no longer come true, by their orders and notes.
    pub dismissed: HashSet<(OrderId, Nullifier)>,
    /// The wallet's fills that the record lacks, each with the time until which an exchange may claim it.
    pub unclaimed: HashMap<Nullifier, Instant>,
    /// The record has every fill of the batches before this one.
    pub whole_before: u64,
}

impl Held {
    pub fn new(unwatched: Vec<Signed>) -> Self {
        Self { unwatched, ..Self::default() }
    }

    /// Holds the fill that spent `spent`. One with no time counts as missed.
    pub fn hold(&mut self, order: OrderId, spent: Nullifier, unix_ms: Option<u64>) {
        let heard = self.orders.entry(order).or_default();
        match unix_ms {
            Some(unix_ms) => _ = heard.entry(spent).or_insert(unix_ms),
            None => (_, self.is_caught_up) = (self.missed.insert(order), false),
        }
    }

    /// Whether waiting would bring no better time for `claim`.
    pub fn can_date(&self, claim: &Claim, is_linked: bool) -> bool {
        self.known_ms(claim).is_some()
            || (is_linked && !self.is_any && !self.missed.contains(&claim.order))
    }

    /// A new stream has begun, and the events before it are lost.
    pub fn note_gap(&mut self) {
        (self.is_any, self.is_caught_up) = (true, false);
        self.unclaimed.values_mut().for_each(|until| *until = Instant::now() + CLAIM_PATIENCE);
    }

    /// Whether the time to claim some fill had passed when the exchange was `asked` its last question.
    pub fn has_overdue(&self, asked: Instant) -> bool {
        self.is_caught_up && self.unclaimed.values().any(|until| *until < asked)
    }

    /// The exchange has answered a question that was asked at `asked_ms`.
    pub fn note_pulse(&mut self, asked_ms: u64) {
        if self.is_caught_up {
            self.watched_until_ms = asked_ms;
        }
    }

    /// When the fill of `claim` happened. If the exchange has forgotten, it goes by `opened_ms`, when
    /// its batch opened, which can be minutes earlier. The blocks of release 0.3.0 have no times.
    pub(super) fn date(
        &self,
        claim: &Claim,
        opened_ms: Option<u64>,
        is_linked: bool,
        now_ms: u64,
    ) -> Option<u64> {
        let earliest = match self.known_ms(claim) {
            Some(known_ms) => return Some(known_ms),
            None if claim.is_unwatched => 0,
            // The wallet has seen it at the operator before the exchange's event has come.
            None if self.is_caught_up && is_linked => now_ms,
            None => self.watched_until_ms,
        };
        Some(opened_ms.max((earliest > 0).then_some(earliest))?.min(now_ms))
    }

    pub(super) fn known_ms(&self, claim: &Claim) -> Option<u64> {
        let heard = self.orders.get(&claim.order).and_then(|heard| heard.get(&claim.spent));
        heard.copied().or(claim.unix_ms)
    }
}

/// Somebody's word that a trade filled an order.
pub(super) struct Claim {
    pub order: OrderId,
    pub terms: LimitOrder,
    pub spent: Nullifier,
    /// If nobody has vouched for it, the note that it must have made.
    pub successor: Option<Nullifier>,
    pub receipt: Option<Receipt>,
    /// Its size and value, if an exchange has given them.
    pub amounts: Option<(u64, u64)>,
    pub is_unwatched: bool,
    /// When the exchange says that it was made.
    pub unix_ms: Option<u64>,
}

impl Claim {
    pub(super) fn each_link(Signed { id, terms, notes }: &Signed) -> impl Iterator<Item = Self> {
        notes.iter().zip(notes.iter().skip(1)).map(|(&spent, &successor)| Self {
            order: *id,
            terms: *terms,
            spent,
            successor: Some(successor),
            amounts: None,
            receipt: None,
            is_unwatched: true,
            unix_ms: None,
        })
    }
}
