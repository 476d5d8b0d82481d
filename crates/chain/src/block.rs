use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Height, RollupState};

use crate::limits::Limits;
use crate::{Hash, Transaction};

/// A block's summary, and the public state after it. Height 0 stands for genesis.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub height: Height,
    pub parent: Hash,
    /// The number of reorgs before this block was made. It tells a block from its replacement.
    pub fork: u64,
    pub limits: Limits,
    pub transactions: u32,
    /// The hash of the transactions' ids.
    pub transactions_hash: Hash,
    pub bytes: u64,
    pub gas: u64,

    pub rollup: RollupState,
    /// Inbox entries since genesis, consumed or not.
    pub inbox_entries: u64,
    /// What is left of the operator's bond. At zero, the operator must give no more receipts.
    pub bond: u64,
    /// A frozen rollup takes no more batches, and pays claims against its last state.
    pub frozen: bool,
    /// The size of all pieces since genesis.
    pub posted_bytes: u64,
    /// The gas of all pieces since genesis, proof checks included.
    pub posting_gas: u64,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Hash::of("veil/ledger/header", self)
    }
}

/// A block holds only transactions that took effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub header: Header,
    pub transactions: Vec<Transaction>,
}

impl Block {
    /// For a block that is being read in parts: whether more transactions are due and could fit.
    pub fn could_grow(&self) -> bool {
        let bytes: u64 = self.transactions.iter().map(Transaction::size).sum();
        self.transactions.len() < self.header.transactions as usize
            && bytes < Limits::BLOCK_BYTES_MAX.into()
    }
}
