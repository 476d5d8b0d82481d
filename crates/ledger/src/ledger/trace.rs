//! What the state alone can say of a transaction and its signature. The index says the rest.

use veil_api::ledger::{PAGE_BYTES, Progress, Sent, SentPage, Trace};
use veil_chain::{FLOOR_STEP, Refusal, Transaction};
use veil_protocol::AccountId;

use super::Ledger;
use crate::outcomes::Stamp;

impl Ledger {
    /// All of a page but its final transactions. `None` if the others do not fit in one.
    pub fn sent_lately(&self, account: &AccountId) -> Option<SentPage> {
        let included = self.recent.iter().flat_map(|block| &block.transactions);
        let open = included.chain(self.pool.iter()).filter(|it| SentPage::lists(account, it));
        let open = Vec::from_iter(open);
        let is_out =
            |it: &&Transaction| self.inclusion(&it.id()).is_none() && !self.pool.contains(&it.id());
        let dropped = Vec::from_iter(self.dropped.of(*account).filter(is_out));
        let bytes = open.iter().map(|it| it.size()).chain(dropped.iter().map(|it| it.size()));
        (bytes.sum::<u64>() <= PAGE_BYTES as u64).then(|| SentPage {
            dropped: dropped.into_iter().cloned().collect(),
            finalized: self.finalized.header().height,
            final_nonce: self.final_nonce(account),
            open: open.into_iter().map(|signed| Transaction::clone(signed)).collect(),
            ..SentPage::default()
        })
    }

    pub fn trace(&self, sent: &Sent) -> Trace {
        let expected = self.next_nonce(&sent.sender);
        // It was signed for a floor of a history that has been lost since.
        if sent.nonce / FLOOR_STEP > expected / FLOOR_STEP {
            return Trace::Displaced;
        }
        let taken = match self.included.get(&sent.id) {
            Some((_, stamp)) => *stamp,
            None => self.pool.get(&sent.id).map(|waiting| Stamp::of(waiting.signature())),
        };
        let is_own = taken.map(|stamp| stamp == Stamp::of(&sent.signature));
        let is_closed = sent.nonce < self.final_nonce(&sent.sender);
        match (is_own, is_closed) {
            (Some(true), _) | (None, false) => Trace::Progress(self.progress(&sent.id)),
            (Some(false), false) => {
                Trace::Progress(Progress::Refused(Refusal::NonceUsed { expected }))
            }
            (Some(false), true) => Trace::Displaced,
            (None, true) => Trace::NotBy(sent.after),
        }
    }
}
