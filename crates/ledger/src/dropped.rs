//! Transactions that a reorg undid. Anyone may have a copy, so each can still take effect.
//!
//! Only answers to clients depend on this, never a block.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::SentPage;
use veil_chain::Transaction;

/// This holds over 80,000 transfers. Beyond that, the oldest are forgotten.
const BYTES_MAX: u64 = 16 << 20;

/// Oldest first. Each is kept until its nonce is final.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Dropped(VecDeque<Arc<Transaction>>);

impl Dropped {
    pub fn iter(&self) -> impl Iterator<Item = &Transaction> {
        self.0.iter().map(|it| &**it)
    }

    pub fn add<'a>(&mut self, undone: impl Iterator<Item = &'a Transaction>) {
        let payments = undone.filter(|it| SentPage::lists(&it.sender(), it));
        let payments = Vec::from_iter(payments);
        let again = HashSet::<_>::from_iter(payments.iter().map(|it| it.id()));
        self.0.retain(|it| !again.contains(&it.id()));
        self.0.extend(payments.into_iter().cloned().map(Arc::new));
        let mut bytes: u64 = self.iter().map(Transaction::size).sum();
        while let Some(oldest) = self.0.pop_front_if(|_| bytes > BYTES_MAX) {
            bytes -= oldest.size();
        }
    }

    pub fn keep(&mut self, is_open: impl Fn(&Transaction) -> bool) {
        self.0.retain(|it| is_open(it));
    }
}
