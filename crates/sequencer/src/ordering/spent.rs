//! Which nullifiers are spent.

use std::io;

use veil_api::guide::SpendPlace;
use veil_index::HashIndex;
use veil_protocol::Nullifier;

use crate::history::{History, Probe};

/// The whole set: the history, and the latest nullifiers in a table. The two overlap, so no verdict
/// depends on how far the keeper has come.
pub struct Spent {
    pub history: History,
    /// The index of each nullifier from number `recent_from` on.
    recent: HashIndex<Nullifier>,
    recent_from: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NullifierStatus {
    Unspent,
    SpentBeforeGenesis,
    Spent(SpendPlace),
}

impl Spent {
    /// `history` holds exactly the first `length`.
    pub fn new(history: History, length: u64) -> Self {
        Self { history, recent: HashIndex::new(), recent_from: length }
    }

    /// Reads the history only if `probe` is older than the table's oldest nullifier.
    pub fn index_of(&self, nullifier: &Nullifier, probe: Probe) -> io::Result<Option<u64>> {
        match (self.recent.get(nullifier), probe) {
            (Some(index), _) | (None, Probe::SpentAfter(index)) => Ok(Some(index)),
            (None, Probe::NotAmong(count)) if count >= self.recent_from => Ok(None),
            (None, Probe::NotAmong(_)) => self.history.index_of(nullifier),
        }
    }

    pub fn prefetch<'a>(&self, nullifiers: impl Iterator<Item = &'a Nullifier>) {
        self.recent.prefetch(nullifiers);
    }

    #[cfg(test)]
    pub fn is_recent(&self, nullifier: &Nullifier) -> bool {
        self.recent.get(nullifier).is_some()
    }

    pub fn insert(&mut self, nullifier: Nullifier, index: u64) {
        self.recent.insert(nullifier, index);
    }

    /// Drops the oldest `nullifiers` from the table. The history must have them.
    pub fn trim(&mut self, nullifiers: &[Nullifier]) {
        for some in nullifiers.chunks(128) {
            self.recent.prefetch(some.iter());
            some.iter().for_each(|nullifier| _ = self.recent.remove(nullifier));
        }
        self.recent_from += nullifiers.len() as u64;
    }
}
