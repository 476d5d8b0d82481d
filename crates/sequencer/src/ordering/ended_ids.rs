//! The outcomes or the final rows of ended orders: those on disk, and the latest in memory. The two
//! overlap, so no verdict depends on how far the clerk has come.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use veil_market::RowId;
use veil_store::{IdKey, IdReader, Ids};

pub struct EndedIds<const BYTES: usize = 16> {
    reader: IdReader<BYTES>,
    /// How many ids the reader has. The clerk raises it.
    pub stored: Arc<AtomicU64>,
    /// How many the log has ended.
    count: u64,
    latest: HashMap<RowId, [u8; BYTES]>,
    /// The keys of those, the oldest first.
    order: VecDeque<RowId>,
}

/// A row's id is a hash already.
pub fn id_key(id: &RowId) -> IdKey {
    std::array::from_fn(|at| id.0[at % id.0.len()])
}

impl<const BYTES: usize> EndedIds<BYTES> {
    /// `ids` holds exactly those that the log has ended.
    pub fn new(ids: &Ids<BYTES>) -> Self {
        Self {
            reader: ids.reader(),
            stored: Arc::new(ids.count().into()),
            count: ids.count(),
            latest: HashMap::default(),
            order: VecDeque::new(),
        }
    }

    pub fn insert(&mut self, id: RowId, outcome: [u8; BYTES]) {
        self.latest.insert(id, outcome);
        self.order.push_back(id);
        self.count += 1;
    }

    /// Those of `ids` that are not on disk. That holds for [`Self::get`] until the next trim. A look-up
    /// that fails gives none, so that `get` meets the failure.
    pub fn unstored_among(&self, ids: &[RowId]) -> impl Iterator<Item = RowId> {
        let outcomes = self.reader.outcomes_of(&Vec::from_iter(ids.iter().map(id_key)), self.count);
        let outcomes = ids.iter().zip(outcomes.unwrap_or_default());
        outcomes.filter_map(|(id, outcome)| outcome.is_none().then_some(*id))
    }

    pub fn get(&self, id: &RowId, is_unstored: bool) -> io::Result<Option<[u8; BYTES]>> {
        match self.latest.get(id) {
            Some(outcome) => Ok(Some(*outcome)),
            None if is_unstored => Ok(None),
            None => Ok(self.reader.outcomes_of(&[id_key(id)], self.count)?[0]),
        }
    }

    /// Drops from memory those that are on disk.
    pub fn trim(&mut self) {
        let unstored = (self.count - self.stored.load(Ordering::Acquire)) as usize;
        for id in self.order.drain(..self.order.len() - unstored) {
            self.latest.remove(&id);
        }
    }
}
