//! Waits for the log's verdict on each named sweep.
//!
//! Only the log knows whether such a sweep is a repeat, which must end nothing. Until its verdict the
//! sweep's orders are only off the book. Each new term asks again, so the sweep needs no desk.

use veil_market::{Reply, Time};
use veil_protocol::PublicKey;

use crate::book::Book;

impl Book {
    /// Any verdict but that it is a repeat lets the sweep end its orders. The log may have refused it as
    /// too old, after an outage that its desk has not lived through.
    pub(crate) fn judge_sweep(&mut self, trader: PublicKey, nonce: u64, reply: &Reply) {
        let Some((signed, scope)) = self.unjudged.take(trader, nonce) else { return };
        if !matches!(reply, Reply::SweptBefore { .. }) {
            self.cancel_swept(&signed.request, scope);
        }
        self.mark_trader(&trader, scope);
    }

    pub(crate) fn ask_for_verdicts(&mut self) {
        self.unjudged.all().into_iter().for_each(|signed| self.hear(signed));
    }

    pub(crate) fn forget_sweeps(&mut self, logged: Time) {
        let mut unjudged = std::mem::take(&mut self.unjudged);
        unjudged.forget(logged, |sweep, scope| self.swept_by(sweep, scope).next().is_some());
        self.unjudged = unjudged;
    }
}
