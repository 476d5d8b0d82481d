//! The index from a key to its leaf, or to the leaf of the key before it.
//!
//! It stores only the first 44 bits of each key, and settles matches against the key file. Keys are
//! hashes, so among a billion only one absent key in 17,000 needs that second read.

mod run;
mod search;
mod shard;

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rayon::prelude::*;

pub use self::run::{RunPlace, SortedRun, Space};
pub use self::search::Entry;
use self::search::Probe;
pub use self::shard::Shard;
use super::checked_keys::CheckedKeys;
use crate::Error;
use crate::file::{DataFile, read_together};
use crate::key::{Key, key_ranges};

pub const SHARD_BITS: u32 = 12;
pub const SHARDS: usize = 1 << SHARD_BITS;

/// The look-ups whose waits, for the disk or for memory, overlap.
const PROBED_TOGETHER: usize = 32;

pub fn prefix(key: &Key) -> u64 {
    u64::from_be_bytes(*key.first_chunk().expect("a key has more than 8 bytes"))
}

/// The shard that holds a key with this [`prefix`], and its tag there.
pub fn locate(prefix: u64) -> (usize, u32) {
    ((prefix >> (64 - SHARD_BITS)) as usize, (prefix << SHARD_BITS >> 32) as u32)
}

/// Any number of threads may read while one inserts. They take no lock, because the writer runs at
/// a low priority and could be left waiting while it held one.
pub struct Index {
    pub keys: CheckedKeys,
    pub space: Arc<Space>,
    shards: Vec<ArcSwap<Shard>>,
}

impl Index {
    pub fn new(keys: CheckedKeys, space: Arc<Space>, shards: Vec<Shard>) -> Self {
        Self { keys, space, shards: shards.into_iter().map(ArcSwap::from_pointee).collect() }
    }

    /// Opens saved runs, and files again the keys that came after them.
    pub fn open(keys: CheckedKeys, file: DataFile, places: Vec<RunPlace>) -> Result<Self, Error> {
        let len = keys.unchecked().end;
        let covers = || places.iter().map(|place| place.covers);
        if places.len() != SHARDS || covers().any(|covers| covers > len) {
            return Err(Error::damaged_cache(file.path()));
        }
        let (space, from) = (Space::new(file, &places), covers().min().unwrap_or(0));
        let runs = places.into_par_iter().map(|place| SortedRun::open(&space, place));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;

        let recent: Vec<Mutex<Vec<_>>> = runs.iter().map(|_| Mutex::default()).collect();
        let covers: Vec<_> = runs.iter().map(|run| run.place.covers).collect();
        key_ranges(from..len).try_for_each_init(
            || vec![Vec::new(); SHARDS],
            |found, (start, len)| {
                for (key, position) in keys.read(start..start + len as u64)?.iter().zip(start..) {
                    let (shard, tag) = locate(prefix(key));
                    if position >= covers[shard] {
                        found[shard].push(shard::pack(&runs[shard], Entry { tag, position }));
                    }
                }
                recent.iter().zip(found).for_each(|(all, found)| all.lock().append(found));
                Ok::<_, Error>(())
            },
        )?;
        let shards = runs.into_par_iter().zip(recent);
        let shards = shards.map(|(run, recent)| Shard::new(Arc::new(run), recent.into_inner()));
        Ok(Self::new(keys, space, shards.collect()))
    }

    pub fn run(&self, shard: usize) -> Arc<SortedRun> {
        self.shards[shard].load().run.clone()
    }

    /// The position of each key that is in the set.
    pub fn positions_of<'a>(
        &self,
        keys: impl Iterator<Item = &'a Key>,
    ) -> Result<Vec<Option<u64>>, Error> {
        self.probe_each(keys, |key, probe| {
            let found = self.greatest_up_to(key, probe.positions)?;
            Ok(found.and_then(|(other, position)| (other == *key).then_some(position)))
        })
    }

    /// For each key, the position of the leaf that holds it, or else of the one that excludes it.
    pub fn leaves_at<'a>(&self, keys: impl Iterator<Item = &'a Key>) -> Result<Vec<u64>, Error> {
        self.probe_each(keys, |key, probe| {
            if let Some((_, position)) = self.greatest_up_to(key, probe.positions)? {
                return Ok(position);
            }
            let (shard, _) = locate(prefix(key));
            let (shard, tag) = match probe.below {
                Some(below) if !probe.below_is_shared => return Ok(below.position),
                Some(below) => (shard, below.tag),
                None => (0..shard)
                    .rev()
                    .find_map(|shard| Some((shard, self.shards[shard].load().last_tag()?)))
                    .ok_or_else(|| self.keys.file.damaged())?,
            };
            match self.shards[shard].load().probe(tag, Vec::new())?.positions {
                only if only.len() == 1 => Ok(only[0]),
                tied => Ok(self.greatest_up_to(key, tied)?.expect("their tag is lower").1),
            }
        })
    }

    /// Files more keys after the last.
    pub fn append(&self, keys: &[Key]) -> Result<(), Error> {
        let first = self.keys.unchecked().end;
        // The keys go first: a reader that finds an entry then reads its key.
        self.keys.append(keys)?;
        for (key, position) in keys.iter().zip(first..) {
            let (number, tag) = locate(prefix(key));
            // Readers carry on with the old one, and nobody else inserts, so the copy stays current.
            if let Some(successor) = self.shards[number].load().insert(Entry { tag, position }) {
                self.shards[number].store(Arc::new(successor));
            }
        }
        Ok(())
    }

    /// Writes a shard's entries below position `floor` to the file. Nothing may append meanwhile.
    pub fn merge(&self, number: usize, floor: u64, resident: bool) -> Result<(), Error> {
        if let Some(merged) = self.shards[number].load().merged(&self.space, floor)? {
            if resident {
                merged.run.make_resident()?;
            }
            self.shards[number].store(Arc::new(merged));
        }
        Ok(())
    }

    /// A probe is a chain of waits. Taking each step for several keys overlaps theirs.
    fn probe_each<'a, T>(
        &self,
        mut keys: impl Iterator<Item = &'a Key>,
        answer: impl Fn(&Key, Probe) -> Result<T, Error>,
    ) -> Result<Vec<T>, Error> {
        let mut answers = Vec::with_capacity(keys.size_hint().0);
        loop {
            let start = |key| {
                let (shard, tag) = locate(prefix(key));
                (key, self.shards[shard].load_full(), tag, Vec::new())
            };
            let mut group: Vec<_> = keys.by_ref().take(PROBED_TOGETHER).map(start).collect();
            if group.is_empty() {
                return Ok(answers);
            }
            group.iter().for_each(|(_, shard, tag, _)| shard.touch_tables(*tag));
            let reads = group.iter_mut();
            read_together(reads.filter_map(|(_, shard, tag, page)| shard.run.prepare(*tag, page)))?;
            for (key, shard, tag, page) in group {
                answers.push(answer(key, shard.probe(tag, page)?)?);
            }
        }
    }

    /// Of the keys at `positions`, the greatest that is not above `key`.
    fn greatest_up_to(&self, key: &Key, positions: Vec<u64>) -> Result<Option<(Key, u64)>, Error> {
        positions.into_iter().try_fold(None, |best, position| {
            let other = self.keys.key(position)?;
            Ok(best.max((other <= *key).then_some((other, position))))
        })
    }
}
