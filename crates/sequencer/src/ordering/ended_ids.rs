//! The outcomes or the final rows of ended orders: those on disk, and the latest in memory. The two
//! overlap, so no verdict depends on how far the clerk has come.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use veil_market::RowId;
use veil_store::{IdKey, IdReader, Ids};

/// Those on disk. Any thread can read them, and clones are cheap.
#[derive(Clone)]
pub struct StoredIds<const BYTES: usize = 16> {
    reader: IdReader<BYTES>,
    count: Arc<AtomicU64>,
}

/// The disk has each `T` in so many `BYTES`.
pub struct EndedIds<T, const BYTES: usize = 16> {
    pub stored: StoredIds<BYTES>,
    /// The oldest is first.
    latest: VecDeque<(RowId, T)>,
    /// How many the log has ended before those.
    first: u64,
    numbers: HashMap<RowId, u64>,
}

/// A row's id is a hash already.
pub fn id_key(id: &RowId) -> IdKey {
    std::array::from_fn(|at| id.0[at % id.0.len()])
}

impl<const BYTES: usize> StoredIds<BYTES> {
    pub fn new(ids: &Ids<BYTES>) -> Self {
        Self { reader: ids.reader(), count: Arc::new(ids.count().into()) }
    }

    pub fn count(&self) -> u64 {
        self.count.load(Ordering::Acquire)
    }

    /// For the clerk, once it has stored this many.
    pub fn grow_to(&self, count: u64) {
        self.count.store(count, Ordering::Release);
    }

    /// Those of `ids` that are not among the first `count`, which must be stored. A look-up that fails
    /// gives none, so that the core meets the failure.
    pub fn absent_among(&self, ids: &[RowId], count: u64) -> impl Iterator<Item = RowId> {
        let outcomes = self.reader.outcomes_of(&Vec::from_iter(ids.iter().map(id_key)), count);
        let outcomes = ids.iter().zip(outcomes.unwrap_or_default());
        outcomes.filter_map(|(id, outcome)| outcome.is_none().then_some(*id))
    }
}

impl<T, const BYTES: usize> EndedIds<T, BYTES> {
    /// The `stored` ids are exactly those that the log has ended.
    pub fn new(stored: StoredIds<BYTES>) -> Self {
        Self { first: stored.count(), stored, latest: VecDeque::new(), numbers: HashMap::default() }
    }

    pub fn insert(&mut self, id: RowId, item: T) {
        self.numbers.insert(id, self.count());
        self.latest.push_back((id, item));
    }

    pub fn in_memory(&self, id: &RowId) -> Option<&T> {
        self.numbers.get(id).map(|number| &self.latest[(number - self.first) as usize].1)
    }

    pub fn on_disk(&self, key: &RowId) -> io::Result<Option<[u8; BYTES]>> {
        Ok(self.stored.reader.outcomes_of(&[id_key(key)], self.count())?[0])
    }

    /// Drops the first `count` from memory. They must be stored.
    pub fn trim(&mut self, count: u64) {
        while self.first < count
            && let Some((id, _)) = self.latest.pop_front()
        {
            // The first level did not remember quotes, so the id of one can have a second row.
            if let Entry::Occupied(number) = self.numbers.entry(id)
                && *number.get() == self.first
            {
                number.remove();
            }
            self.first += 1;
        }
    }

    fn count(&self) -> u64 {
        self.first + self.latest.len() as u64
    }
}
