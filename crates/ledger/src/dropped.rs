//! Transactions that a reorg undid. Anyone may have a copy, so each can still take effect.
//!
//! Only answers to clients depend on this, never a block. None may be forgotten while it can take effect,
//! as a wallet that does not find its request here pays that anew.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::ledger::SentPage;
use veil_chain::persistent::Map;
use veil_chain::{ChainState, Transaction};
use veil_protocol::AccountId;

/// By sender and nonce, and then the oldest first. Each is kept until its nonce is final.
#[derive(Clone, Default)]
pub struct Dropped(Map<(AccountId, u64), Vec<Transaction>>);

impl Dropped {
    pub fn of(&self, sender: AccountId) -> impl Iterator<Item = &Transaction> {
        self.0.range((sender, 0)..=(sender, u64::MAX)).flat_map(|(_, rivals)| rivals)
    }

    pub fn add<'a>(
        &mut self,
        undone: impl Iterator<Item = &'a Transaction>,
        finalized: &ChainState,
    ) {
        let payments = undone.filter(|it| SentPage::lists(&it.sender(), it));
        let open = payments.filter(|it| it.nonce() >= finalized.nonce(&it.sender()));
        open.cloned().for_each(|payment| self.insert(payment));
    }

    /// Forgets those whose nonce `taker` has used in a final block.
    pub fn close_nonce(&mut self, taker: &Transaction) {
        if taker.piece().is_none() {
            self.0.remove(&(taker.sender(), taker.nonce()));
        }
    }

    fn insert(&mut self, payment: Transaction) {
        let rivals = self.0.entry((payment.sender(), payment.nonce())).or_default();
        rivals.retain(|it| it.id() != payment.id());
        rivals.push(payment);
    }
}

/// A snapshot has them as one list.
impl BorshSerialize for Dropped {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Vec::from_iter(self.0.values().flatten()).serialize(writer)
    }
}

impl BorshDeserialize for Dropped {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut dropped = Self::default();
        Vec::deserialize_reader(reader)?.into_iter().for_each(|payment| dropped.insert(payment));
        Ok(dropped)
    }
}
