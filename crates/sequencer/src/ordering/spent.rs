//! Which nullifiers are spent, and from one of them back to the action that spent it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veil_protocol::{Batch, Nullifier, PostedAction, Statement};

use super::draft::Placement;
use super::table::Table;
use crate::history::{History, Probe};

/// A built batch's nullifiers stay in memory for this long, which is longer than nearly any action
/// takes from its probes to its verdict.
const KEPT_AFTER_BUILDING: Duration = Duration::from_millis(500);

/// The whole set: the history, and the latest nullifiers in a table. The two overlap, so no verdict
/// depends on how far the builder has come.
pub struct Spent {
    history: History,
    /// The index of each nullifier from number `recent_from` on.
    recent: Table<Nullifier, u64>,
    recent_from: u64,
    /// The batches that are in both.
    built: VecDeque<(Instant, Arc<Statement>)>,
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
        Self { history, recent: Table::default(), recent_from: length, built: VecDeque::new() }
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

    /// Takes note that the history has the next batch's nullifiers.
    pub fn mark_built(&mut self, statement: Arc<Statement>, now: Instant) {
        self.built.push_back((now, statement));
    }

    /// Drops from the table what the history has had for a while.
    pub fn trim(&mut self, now: Instant) {
        let is_old = |(built_at, _): &mut (Instant, _)| now >= *built_at + KEPT_AFTER_BUILDING;
        while let Some((_, statement)) = self.built.pop_front_if(is_old) {
            statement.inserted.iter().for_each(|nullifier| self.recent.remove(nullifier));
            self.recent_from = statement.next.nullifiers;
        }
    }
}

impl SpentIn {
    /// The action at this place of a built `batch`, unless an exit is there.
    pub fn spender(
        self,
        batch: &Batch,
        first_leg_position: u64,
    ) -> Option<(Placement, PostedAction)> {
        let paid_exits = batch.exits_paid.iter().filter(|paid| **paid).count() as u64;
        let wanted = first_leg_position + self.nullifier.checked_sub(paid_exits)?;
        let mut position = first_leg_position;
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
