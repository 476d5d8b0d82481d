//! Which nullifiers are spent, and from one of them back to the action that spent it.

use std::io;

use veil_protocol::{Height, Nullifier, PostedAction};

use super::draft::Placement;
use super::table::Table;
use crate::history::{History, Probe};

/// The whole set: the history, and the latest nullifiers in a table. The two overlap, so no verdict
/// depends on how far the keeper has come.
pub struct Spent {
    pub history: History,
    /// The index of each nullifier from number `recent_from` on.
    recent: Table<Nullifier, u64>,
    recent_from: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NullifierStatus {
    Unspent,
    SpentBeforeGenesis,
    Spent(SpentIn),
}

/// Where a nullifier was inserted. It follows from the nullifier's index in the set, so nothing is
/// stored for each action.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SpentIn {
    pub batch: u64,
    /// The index among the batch's nullifiers: its paid exits, then its legs.
    pub nullifier: u64,
}

impl Spent {
    /// `history` holds exactly the first `length`.
    pub fn new(history: History, length: u64) -> Self {
        Self { history, recent: Table::default(), recent_from: length }
    }

    /// Reads the history only if `probe` is older than the table's oldest nullifier.
    pub fn index_of(&self, nullifier: &Nullifier, probe: Probe) -> io::Result<Option<u64>> {
        match (self.recent.get(nullifier), probe) {
            (Some(index), _) | (None, Probe::SpentAfter(index)) => Ok(Some(index)),
            (None, Probe::NotAmong(count)) if count >= self.recent_from => Ok(None),
            (None, Probe::NotAmong(_)) => self.history.index_of(nullifier),
        }
    }

    pub fn is_recent(&self, nullifier: &Nullifier) -> bool {
        self.recent.contains(nullifier)
    }

    pub fn insert(&mut self, nullifier: Nullifier, index: u64) {
        self.recent.insert(nullifier, index);
    }

    /// Drops the oldest `nullifiers` from the table. The history must have them.
    pub fn trim(&mut self, nullifiers: &[Nullifier]) {
        for nullifier in nullifiers {
            self.recent.remove(nullifier);
        }
        self.recent_from += nullifiers.len() as u64;
    }
}

/// What gives the receipts of a batch's actions.
pub struct PostedBatch {
    pub height: Height,
    pub first_leg_position: u64,
    pub paid_exits: u64,
    pub actions: Vec<PostedAction>,
}

impl SpentIn {
    /// The action at this place of its `batch`, unless an exit is there.
    pub fn spender(self, batch: &PostedBatch) -> Option<(Placement, PostedAction)> {
        let wanted = batch.first_leg_position + self.nullifier.checked_sub(batch.paid_exits)?;
        let mut position = batch.first_leg_position;
        for (posted, index) in batch.actions.iter().zip(0..) {
            let end = position + posted.legs().len() as u64;
            if wanted < end {
                let placement =
                    Placement { batch: self.batch, index, height: batch.height, position };
                return Some((placement, *posted));
            }
            position = end;
        }
        unreachable!("a batch has a leg for each nullifier after its exits")
    }
}
