//! Waits for the log's verdict on each named sweep.
//!
//! Only the log knows whether such a sweep is a repeat, which must end nothing. Until its verdict the
//! sweep's orders are only off the book. Each new term asks again, so the log takes the sweep with no desk.

use veil_market::Reply;
use veil_protocol::PublicKey;

use crate::book::Book;

impl Book {
    /// Any verdict but that it is a repeat lets the sweep end its orders. A log below format level 3
    /// refuses it as stale after an outage, which its desk may not have lived through.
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

    pub(crate) fn forget_sweeps(&mut self) {
        for (trader, scope, _) in self.unjudged.see_entry(self.now) {
            self.mark_trader(&trader, scope);
        }
    }
}
