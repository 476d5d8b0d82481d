//! A quote's latest setting, and which of the quote's fills are that setting's own.

use std::time::Duration;

use veil_market::{OrderId, Rate, Set, Side, Term, Time};

use crate::call::Fill;

/// What a quote's owner wants on the book, and what its exchange has been told.
#[derive(Clone)]
pub(crate) struct Stating {
    pub price: Rate,
    /// The id that the request id of its latest call gives.
    pub request: OrderId,
    /// How much that call wants open, and by when.
    pub amount: u64,
    pub deadline: Duration,
    /// The most that its row may be left able to trade.
    pub signed_max: u64,
    /// How often the quote had been signed before that call, and whether a later row has opened.
    pub signings_before: u16,
    pub has_own_row: bool,
    /// The revision of the first `Set` that could trade for that call.
    pub offered_in: Option<u64>,
    /// What it had traded when that `Set` came, by the exchange's word.
    pub filled_at_set: Option<u64>,
    /// The price at which it stood before that call.
    pub old_price: Option<Rate>,
    /// The base units of the fills since that `Set` was sent, but for those at the old price.
    pub traded_max: u64,
    /// How many fills those are, and how many the call allows.
    pub fills_seen: u32,
    pub fills: Option<u32>,
    pub lifetime: Duration,
    /// The row must last until then, or else be signed again.
    pub lasts_until: Time,
    pub revision: u64,
    pub sent: Option<Statement>,
    /// The latest `Set`, if it ends at its call's deadline. One that is held up must not stand later.
    pub short_set: Option<Set>,
    /// Whether that has been extended to the quote's own end.
    pub is_extended: bool,
    /// The price of its latest `Set`, even if that was for an earlier call.
    pub last_price: Option<Rate>,
    /// What that `Set` offered, if anything.
    pub last_offer: Option<Offer>,
    pub is_acknowledged: bool,
    /// The answer to its latest `Set` came before its first row, and so says nothing of that.
    pub was_answered_early: bool,
    /// No `Set` has offered it since it opened, or since a leader showed that it cannot trade.
    pub is_off_book: bool,
    /// It has stood as its latest call asked.
    pub is_settled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Statement {
    pub row: OrderId,
    pub term: Term,
    pub price: Rate,
    pub total: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub price: Rate,
    /// The base units that the quote may trade at most, over all of its rows.
    pub size: u64,
    /// The same for its fills.
    pub fills_max: Option<u32>,
    pub until: Time,
}

impl Stating {
    /// Whether `sent` offers its latest call's price, and not the one that stands until that is signed.
    pub fn is_offered_by(&self, sent: Statement) -> bool {
        sent.total > 0 && sent.price == self.price
    }

    /// Takes a checked fill of a quote on this `side`.
    pub fn count(&mut self, fill: &Fill, side: Side) {
        let (size, value) = side.give_and_get(fill.gave.amount, fill.got.amount);
        let is_at = |price: Rate| price.value(size, side).abs_diff(value.into()) <= 1;
        let is_earlier = self.old_price.is_some_and(is_at) && !is_at(self.price);
        if self.offered_in.is_some() && !is_earlier {
            self.traded_max = self.traded_max.saturating_add(size);
            self.fills_seen += 1;
        }
    }

    /// How many of the base units that the quote has `filled` count as this setting's. A fill that
    /// may be its own does, so that it never trades more than its amount.
    pub fn share_of(&self, filled: u64) -> u64 {
        filled.saturating_sub(self.filled_at_set.unwrap_or(0)).min(self.traded_max)
    }

    /// Its stream or term is over, when the quote has `filled` so much by the desk's own count.
    pub fn lose_leader(&mut self, filled: u64) {
        if let Some(sent) = self.sent.take() {
            self.is_off_book &= sent.total == 0;
        }
        self.is_acknowledged = false;
        // A break may have lost the other fills that the old leader spoke of.
        self.filled_at_set = self.filled_at_set.min(Some(filled));
    }
}
