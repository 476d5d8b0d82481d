//! What the state alone can say of a transaction and its signature. The index says the rest.

use veil_api::ledger::{PAGE_BYTES, Progress, Sent, SentPage, Trace};
use veil_chain::{Refusal, Transaction};
use veil_protocol::AccountId;

use super::Ledger;
use crate::outcomes::Stamp;

impl Ledger {
    /// All of a page but its final transactions. `None` if the others do not fit in one.
    pub fn sent_lately(&self, account: &AccountId) -> Option<SentPage> {
        let included = self.recent.iter().flat_map(|block| &block.transactions);
        let open = included.chain(self.pool.iter()).filter(|it| SentPage::lists(account, it));
        let open = Vec::from_iter(open);
        let is_out = |it: &&Transaction| {
            it.sender() == *account
                && self.inclusion(&it.id()).is_none()
                && !self.pool.contains(&it.id())
        };
        let mut bytes = 0;
        let dropped = self.dropped.iter().filter(is_out).take_while(|it| {
            bytes += it.size();
            bytes <= PAGE_BYTES as u64
        });
        (open.iter().map(|it| it.size()).sum::<u64>() <= PAGE_BYTES as u64).then(|| SentPage {
            dropped: dropped.cloned().collect(),
            finalized: self.finalized.header().height,
            final_nonce: self.final_nonce(account),
            open: open.into_iter().map(|signed| Transaction::clone(signed)).collect(),
            ..SentPage::default()
        })
    }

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
