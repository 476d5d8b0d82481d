//! The nullifiers of stored batches. Looking them up is the slowest part of a verdict, and may read
//! the disk, so it is done before an action reaches the core.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use veil_protocol::{Commitment, Nullifier, hash_of};
use veil_store::NullifierReader;

/// Can be read from any thread, and never waits for the keeper. Clones are cheap.
#[derive(Clone)]
pub struct History {
    set: NullifierReader,
    /// `set` has this many nullifiers, and may have later ones.
    length: Arc<AtomicU64>,
    /// After a rebuild from the ledger: the first position after genesis, and every note from there.
    old_notes: Option<(u64, NullifierReader)>,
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

/// Old notes are kept as nullifiers are, by a hash of the same length.
pub fn old_note_key(note: &Commitment) -> Nullifier {
    let hash = hash_of("veil/old-note", note);
    Nullifier(std::array::from_fn(|at| hash[at]))
}

impl History {
    pub fn new(set: NullifierReader, length: u64) -> Self {
        Self { set, length: Arc::new(length.into()), old_notes: None }
    }

    pub fn with_old_notes(self, first_position: u64, notes: Option<NullifierReader>) -> Self {
        Self { old_notes: notes.map(|notes| (first_position, notes)), ..self }
    }

    /// Where `note` is, if it was made before the last rebuild. It may have been spent.
    pub fn position_of_old(&self, note: &Commitment) -> io::Result<Option<u64>> {
        let Some((first, notes)) = &self.old_notes else { return Ok(None) };
        Ok(notes.index_of(&old_note_key(note))?.map(|index| first + index))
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
