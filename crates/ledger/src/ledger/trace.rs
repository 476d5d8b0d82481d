//! What the state alone can say of a transaction and its signature. The index says the rest.

use veil_api::ledger::{Progress, Sent, Trace};
use veil_chain::Refusal;

use super::Ledger;
use crate::outcomes::Stamp;

impl Ledger {
    pub fn trace(&self, sent: &Sent) -> Trace {
        let taken = match self.included.get(&sent.id) {
            Some((_, stamp)) => *stamp,
            None => self.pool.get(&sent.id).map(|waiting| Stamp::of(waiting.signature())),
        };
        let is_own = taken.map(|stamp| stamp == Stamp::of(&sent.signature));
        let is_closed = sent.nonce < self.final_nonce(&sent.sender);
        match (is_own, is_closed) {
            (Some(true), _) | (None, false) => Trace::Progress(self.progress(&sent.id)),
            (Some(false), false) => {
                let expected = self.pool.next_nonce(self.head(), &sent.sender);
                Trace::Progress(Progress::Refused(Refusal::NonceUsed { expected }))
            }
            (Some(false), true) => Trace::Displaced,
            (None, true) => Trace::NotBy(sent.after),
        }
    }
}
