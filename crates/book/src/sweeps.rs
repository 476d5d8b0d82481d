//! Waits for the log's verdict on each named sweep.
//!
//! Only the log knows whether such a sweep is a repeat, which must end nothing. Until its verdict the
//! sweep's orders are only off the book. Each new term asks again, so the log takes the sweep with no desk.

use std::time::Duration;

use veil_market::{Reply, Time};
use veil_protocol::PublicKey;

use crate::book::Book;

impl Book {
    /// Takes the caller's estimate of the log's clock and does nothing else, so that a standby too knows
    /// when it read a sweep. Call it before each entry, or the time since the last call does not count.
    pub fn note_time(&mut self, now: Time) {
        self.unjudged.note_time(now);
    }

    /// Any verdict but that it is a repeat lets the sweep end the orders that were asked for before it.
    /// The log may refuse it as stale after an outage, which its desk may not have lived through.
    pub(crate) fn judge_sweep(&mut self, trader: PublicKey, nonce: u64, reply: &Reply) {
        let Some((held, scope)) = self.unjudged.take(trader, nonce) else { return };
        // Its date may be from a clock that is ahead, and must not cover what follows the verdict.
        let latest = match *reply {
            Reply::SweptBefore { .. } => None,
            Reply::Swept { at, .. } => Some(at - Duration::from_micros(1)),
            _ => Some(self.now),
        };
        if let Some(latest) = latest {
            self.cancel_swept(trader, scope, latest.min(held.date_beside(latest)));
        }
        self.mark_trader(&trader, scope);
    }

    pub(crate) fn ask_for_verdicts(&mut self) {
        self.unjudged.all().into_iter().for_each(|signed| self.hear(signed));
    }

    pub(crate) fn forget_sweeps(&mut self) {
        for (trader, scope, _) in self.unjudged.see_entry(self.now) {
            self.mark_trader(&trader, scope);
        }
    }
}
