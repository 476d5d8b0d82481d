//! The index from a key to its leaf, and to the leaves of the keys on either side of it.
//!
//! It stores only the first 36 bits of each key, and settles matches against the key file. Keys are
//! hashes, so among 200 million only 0.3% of absent keys need that second read.

use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use veil_protocol::{IndexedLeaf, Nullifier};

use super::Key;
use super::key_file::KeyFile;
use super::pager::Pager;
use super::shard::{Entry, Shard, TAG_BITS};

const SHARD_BITS: u32 = 12;
pub const SHARDS: usize = 1 << SHARD_BITS;

/// A shard is rewritten once it has grown by between a 32nd and a 64th. The shards fill at the same
/// rate, so with one threshold they would all be rewritten at the same moment.
const LEAST_MERGE_RATIO: usize = 32;

/// `ArcSwap` lends a thread this many values cheaply.
const PREFETCHED_KEYS: usize = 8;

/// The shard that holds `key`, and its tag there.
pub fn locate(key: &Key) -> (usize, u32) {
    let prefix = u64::from_be_bytes(*key.first_chunk().expect("a key has more than 8 bytes"));
    ((prefix >> (64 - SHARD_BITS)) as usize, (prefix << SHARD_BITS >> (64 - TAG_BITS)) as u32)
}

/// Any number of threads may read while one inserts. They take no lock, because the writer runs at
/// a low priority and could be left waiting while it held one.
pub struct Order {
    pub keys: KeyFile,
    pager: Arc<Pager>,
    shards: Vec<ArcSwap<Shard>>,
}

impl Order {
    pub fn new(keys: KeyFile, pager: Arc<Pager>, shards: Vec<Shard>) -> Self {
        let shards = shards.into_iter().map(ArcSwap::from_pointee).collect();
        Self { keys, pager, shards }
    }

    /// A look-up is a chain of cache misses. Taking each step for several keys overlaps theirs.
    pub fn prefetch<'a>(&self, mut keys: impl Iterator<Item = &'a Key>) {
        loop {
            let load = |(shard, tag): (usize, u32)| (self.shards[shard].load(), tag);
            let group: [_; PREFETCHED_KEYS] =
                std::array::from_fn(|_| keys.next().map(locate).map(load));
            group.iter().flatten().for_each(|(shard, tag)| shard.prefetch_tables(*tag));
            group.iter().flatten().for_each(|(shard, tag)| shard.prefetch_block(*tag));
            if group.iter().any(Option::is_none) {
                return;
            }
        }
    }

    pub fn position_of(&self, key: &Key) -> io::Result<Option<u64>> {
        let (shard, tag) = locate(key);
        Ok(self
            .filed_under(shard, tag)?
            .into_iter()
            .find(|(other, _)| other == key)
            .map(|(_, position)| position))
    }

    /// The position and contents of the leaf that holds `key`, or else of the one that excludes it.
    pub fn leaf_at(&self, key: &Key) -> io::Result<(u64, IndexedLeaf)> {
        let (shard, tag) = locate(key);
        let probe = self.shards[shard].load().probe(tag)?;
        let mut near = self.with_keys(probe.positions)?;

        if near.iter().all(|(other, _)| other > key) {
            near.extend(match probe.below {
                Some(below) => self.filed_under(shard, below)?,
                None => self.first_in((0..shard).rev(), Shard::last_tag)?,
            });
        }
        if near.iter().all(|(other, _)| other <= key) {
            near.extend(match probe.above {
                Some(above) => self.filed_under(shard, above)?,
                None => self.first_in(shard + 1..SHARDS, Shard::first_tag)?,
            });
        }

        let next = near.iter().map(|(other, _)| *other).filter(|other| other > key).min();
        let low = near.into_iter().filter(|(other, _)| other <= key).max();
        let (key, position) = low.expect("the sentinel is below every key");
        Ok((
            position,
            IndexedLeaf { key: Nullifier(key), next: next.map_or(Nullifier::MAX, Nullifier) },
        ))
    }

    /// Files a key that the key file already holds at `position`.
    pub fn insert(&self, key: &Key, position: u64) -> io::Result<()> {
        let (number, tag) = locate(key);
        let shard = self.shards[number].load();
        shard.insert(Entry::new(tag, position));
        if shard.is_full() {
            // Readers carry on with the old one, and nobody else inserts, so the copy stays current.
            let successor =
                shard.successor(&self.pager, LEAST_MERGE_RATIO + number % LEAST_MERGE_RATIO)?;
            self.shards[number].store(Arc::new(successor));
        }
        Ok(())
    }

    /// The keys at one end of the first of `shards` that is not empty.
    fn first_in(
        &self,
        mut shards: impl Iterator<Item = usize>,
        end: impl Fn(&Shard) -> Option<u32>,
    ) -> io::Result<Vec<(Key, u64)>> {
        let found = shards.find_map(|shard| Some((shard, end(&self.shards[shard].load())?)));
        found.map_or(Ok(Vec::new()), |(shard, tag)| self.filed_under(shard, tag))
    }

    fn filed_under(&self, shard: usize, tag: u32) -> io::Result<Vec<(Key, u64)>> {
        let probe = self.shards[shard].load().probe(tag)?;
        self.with_keys(probe.positions)
    }

    fn with_keys(&self, positions: Vec<u64>) -> io::Result<Vec<(Key, u64)>> {
        positions.into_iter().map(|position| Ok((self.keys.key(position)?, position))).collect()
    }
}
