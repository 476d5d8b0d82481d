//! The nullifiers of stored batches. Looking them up is the slowest part of a verdict, and may read
//! the disk, so it is done before an action reaches the core.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use veil_protocol::Nullifier;
use veil_store::NullifierReader;

/// Can be read from any thread, and never waits for the keeper. Clones are cheap.
#[derive(Clone)]
pub struct History {
    set: NullifierReader,
    /// `set` has this many nullifiers, and may have later ones.
    length: Arc<AtomicU64>,
}

/// What the history said of a nullifier. It stays true, as the history only grows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Probe {
    /// This many were spent before it.
    SpentAfter(u64),
    /// It is not among the first this many.
    NotAmong(u64),
}

impl Default for Probe {
    /// Claims nothing.
    fn default() -> Self {
        Self::NotAmong(0)
    }
}

impl History {
    pub fn new(set: NullifierReader, length: u64) -> Self {
        Self { set, length: Arc::new(length.into()) }
    }

    /// A look-up that fails claims nothing, so the core meets the failure and stops the replica.
    pub fn probe_all(&self, nullifiers: &[Nullifier]) -> Vec<Probe> {
        // Read first, so that the look-ups see all that it counts.
        let length = self.length.load(Ordering::Acquire);
        let probe = |index: Option<u64>| index.map_or(Probe::NotAmong(length), Probe::SpentAfter);
        match self.set.indexes_of(nullifiers) {
            Ok(indexes) => indexes.into_iter().map(probe).collect(),
            Err(_) => vec![Probe::default(); nullifiers.len()],
        }
    }

    pub fn index_of(&self, nullifier: &Nullifier) -> io::Result<Option<u64>> {
        self.set.index_of(nullifier)
    }

    /// For the keeper, once the set has `length` nullifiers.
    pub fn grow_to(&self, length: u64) {
        self.length.store(length, Ordering::Release);
    }

    /// About how many more nullifiers there is room for.
    pub fn room(&self) -> io::Result<u64> {
        self.set.room()
    }
}
