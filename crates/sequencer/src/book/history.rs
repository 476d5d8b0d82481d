//! The nullifiers of built batches. Looking them up is the slowest part of a verdict, so it is done
//! beforehand, without the book's lock.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use veil_protocol::{CheckedAction, Nullifier};
use veil_store::NullifierReader;

use super::PREFETCHED_ACTIONS;

/// Can be read from any thread. Clones are cheap.
#[derive(Clone)]
pub struct History {
    set: NullifierReader,
    /// The book has let go of this many nullifiers. `set` has them all, and may have later ones.
    length: Arc<AtomicU64>,
}

/// None of an action's nullifiers is among the first this many. The default claims nothing.
#[derive(Debug, Clone, Copy, Default)]
pub struct Clearance(u64);

impl History {
    pub(super) fn new(set: NullifierReader, length: u64) -> Self {
        Self { set, length: Arc::new(length.into()) }
    }

    /// Works out the clearance of each item's action. `parts` says where an item keeps the two.
    pub fn clear_all<T>(
        &self,
        items: &mut [T],
        parts: impl Fn(&mut T) -> (&CheckedAction, &mut Clearance),
    ) -> io::Result<()> {
        for items in items.chunks_mut(PREFETCHED_ACTIONS) {
            let spends = items.iter_mut().flat_map(|item| parts(item).0.spends());
            self.set.prefetch(spends.map(|spend| &spend.nullifier));
            for (action, clearance) in items.iter_mut().map(&parts) {
                *clearance = self.clear(action)?;
            }
        }
        Ok(())
    }

    pub(super) fn clear(&self, action: &CheckedAction) -> io::Result<Clearance> {
        // Read first, so that the look-ups see all that it counts.
        let length = self.length.load(Ordering::Acquire);
        for spend in action.spends() {
            if self.set.index_of(&spend.nullifier)?.is_some() {
                return Ok(Clearance::default());
            }
        }
        Ok(Clearance(length))
    }

    /// About how many more nullifiers there is room for.
    pub fn room(&self) -> io::Result<u64> {
        self.set.room()
    }

    /// Looks again unless `clearance` covers all that the book has let go of by now.
    pub(super) fn index_of(
        &self,
        nullifier: &Nullifier,
        clearance: Clearance,
    ) -> io::Result<Option<u64>> {
        if clearance.0 >= self.length.load(Ordering::Acquire) {
            return Ok(None);
        }
        self.set.index_of(nullifier)
    }

    /// Records that the book lets go of `count` more, which the set has already.
    pub(super) fn extend(&mut self, count: usize) {
        self.length.fetch_add(count as u64, Ordering::Release);
    }
}
