//! Holding the operator to its receipts. They are judged by the note tree, which forgets nothing,
//! so no choice of batch number or deadline puts one out of reach.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Commitment, Height, MultiProof, Nullifier, PublicKey, Receipt, Statement};

use crate::Hash;
use crate::persistent::Map;

/// How many batch heights the ledger tells apart. Past that it knows only that a note has settled.
pub const HEIGHTS_REMEMBERED: Height = 7200;

/// A claim that one leg of a receipt is false or overdue.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Challenge {
    pub receipt: Receipt,
    /// The receipt key that signed it, now or in the past.
    pub signer: PublicKey,
    /// The index of the leg.
    pub leg: u8,
    /// Needed only if some note has settled in time at the leg's position.
    pub evidence: Option<Evidence>,
}

/// The note that is at a leg's position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Evidence {
    /// The number of batches in the state whose note tree `path` is in.
    pub anchor: u64,
    pub commitment: Commitment,
    pub path: MultiProof,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Disputes {
    /// The notes of an aged genesis.
    genesis_notes: u64,
    /// The position of the first note of the batches at each recent height.
    first_positions: Map<Height, u64>,
    /// What each false leg has cost so far, by its nullifier and commitment.
    pub(crate) punished: Map<Hash, u64>,
    /// What waits for the owners of those legs.
    pub(crate) owed: Map<Nullifier, u64>,
}

impl Disputes {
    pub fn new(genesis_notes: u64) -> Self {
        Self { genesis_notes, ..Self::default() }
    }

    /// The positions that batches of this height can have filled, in a tree of `notes` notes.
    pub(crate) fn positions_at(&self, height: Height, notes: u64) -> Range<u64> {
        let start = self.first_positions.get_prev(&height);
        let end = self.first_positions.get_next(&(height + 1));
        start.map_or(self.genesis_notes, |(_, first)| *first)
            ..end.map_or(notes, |(_, first)| *first)
    }

    pub fn record(&mut self, statement: &Statement) {
        let (height, parent) = (statement.batch.height, &statement.parent);
        if height > parent.height {
            self.first_positions.insert(height, parent.notes.leaves());
        }
        while let Some(&(oldest, _)) = self.first_positions.get_min()
            && height - oldest >= HEIGHTS_REMEMBERED
        {
            self.first_positions.remove(&oldest);
        }
    }

    pub fn owed(&self, nullifier: &Nullifier) -> u64 {
        self.owed.get(nullifier).copied().unwrap_or(0)
    }
}
