//! Pushed fills that have come before the notes that they spend, as after a missed fill.

use std::collections::{BTreeMap, VecDeque};

use veil_market::OrderFill;
use veil_protocol::{PublicKey, Receipt};

/// Some seconds of a busy maker's fills, in about 5 MB. A look-up finds any that are dropped.
const KEPT_MAX: usize = 8192;

pub(crate) struct Pushed {
    pub fill: OrderFill,
    pub receipt: Receipt,
    pub signer: Option<PublicKey>,
}

#[derive(Default)]
pub(crate) struct EarlyFills {
    /// By the name of the note that each spends.
    waiting: BTreeMap<PublicKey, Pushed>,
    /// Those names, the oldest first. Some may have had their turn.
    arrivals: VecDeque<PublicKey>,
    due: Vec<Pushed>,
}

impl EarlyFills {
    pub fn keep(&mut self, pushed: Pushed) {
        if self.arrivals.len() == KEPT_MAX
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.waiting.remove(&oldest);
        }
        self.arrivals.push_back(pushed.fill.leg.key);
        self.waiting.insert(pushed.fill.leg.key, pushed);
    }

    /// The desk now has the note with this `name`.
    pub fn see_note(&mut self, name: &PublicKey) {
        self.due.extend(self.waiting.remove(name));
    }

    /// A fill whose note has turned up.
    pub fn next_due(&mut self) -> Option<Pushed> {
        self.due.pop()
    }
}
