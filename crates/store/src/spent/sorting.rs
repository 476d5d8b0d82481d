//! Sorts a set's keys, however many, in two parallel passes that read and write in long runs:
//!
//! 1. Deal the keys out to piles, by their first bits.
//! 2. Sort each pile. That gives its part of the index.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rayon::prelude::*;
use veil_protocol::Nullifier;

use super::index::{Entry, SHARDS, locate, prefix};
use crate::file::DataFile;
use crate::key::{KEY_BYTES, Key, KeySource, POSITION_BYTES, key_ranges, position_from};
use crate::{Error, Location};

/// Each pile is an open file.
const PILES_MAX: u64 = 512;
const PARTS_MAX: u64 = 2048;
/// Parts are no smaller than this. A set of a few thousand has several.
const PART_KEYS_MIN: u64 = 1 << 12;
/// The memory that a thread takes for each key of its part.
const WORKING_BYTES_PER_KEY: u64 = 128;

/// A key, then its position.
type KeyRecord = [u8; KEY_BYTES + POSITION_BYTES];

/// Part of a file that many threads add records to.
pub struct Heap {
    start: u64,
    len: AtomicU64,
}

struct Pile {
    file: DataFile,
    heap: Heap,
    least: Mutex<Key>,
}

/// The keys of one pile.
#[derive(Clone, Copy)]
pub struct Sorted<'a> {
    records: &'a [KeyRecord],
    order: &'a [(u64, u32)],
    /// The least key of all the later piles.
    pub after: &'a Key,
}

pub struct Sorting<'a, Source> {
    pub source: &'a Source,
    /// How many keys to take from the source.
    pub count: u64,
    pub location: &'a Location,
}

impl<Source: KeySource> Sorting<'_, Source> {
    /// Shows `each_range` the keys with their first position, and `each_pile` the same in order.
    /// Returns what `shard` makes of each shard's entries.
    pub fn run<T: Send>(
        &self,
        each_range: impl Fn(u64, &[Key]) -> io::Result<()> + Sync,
        each_pile: impl Fn(Sorted) -> io::Result<()> + Sync,
        shard: impl Fn(&[Entry]) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let piles = self.deal_keys(each_range)?;
        let least: Vec<_> = piles.iter().map(|pile| *pile.least.lock()).collect();
        let (pile_keys, shards_per_pile) = (self.count / piles.len() as u64, SHARDS / piles.len());
        let shards = within_budget(self.location, piles, pile_keys, |number, pile| {
            let mut records =
                vec![[0; _]; pile.heap.len.load(Relaxed) as usize / size_of::<KeyRecord>()];
            pile.file.read(0, records.as_flattened_mut())?;
            drop(pile);
            let order = sort(&records);
            let after = least[number + 1..].iter().min().unwrap_or(&Nullifier::MAX.0);
            let sorted = Sorted { records: &records, order: &order, after };
            each_pile(sorted)?;

            let places = order.iter().map(|(prefix, _)| locate(*prefix));
            let mut entries = places.zip(sorted.keys()).peekable();
            let each = (number * shards_per_pile..).take(shards_per_pile).map(|own| {
                let next = || entries.next_if(|((shard, _), _)| *shard == own);
                let entry = |((_, tag), (_, position))| Entry { tag, position };
                shard(&std::iter::from_fn(next).map(entry).collect::<Vec<_>>())
            });
            each.collect::<Result<Vec<_>, _>>()
        })?;
        Ok(shards.into_iter().flatten().collect())
    }

    fn deal_keys(
        &self,
        each_range: impl Fn(u64, &[Key]) -> io::Result<()> + Sync,
    ) -> io::Result<Vec<Pile>> {
        let place = self.location.scratch(self.count * size_of::<KeyRecord>() as u64);
        let count =
            (self.count / part_keys(self.count)).next_power_of_two().min(PILES_MAX) as usize;
        let pile = |_| {
            Ok(Pile {
                file: place.create("pile")?,
                heap: Heap::at(0),
                least: Mutex::new(Nullifier::MAX.0),
            })
        };
        let piles = (0..count).map(pile).collect::<io::Result<Vec<_>>>()?;
        key_ranges(0..self.count).try_for_each_init(
            || (Vec::new(), vec![Vec::<u8>::new(); count]),
            |(keys, hand), (start, len)| {
                keys.resize(len, Key::default());
                self.source.read_keys(start, keys)?;
                each_range(start, keys)?;
                let mut least = vec![Nullifier::MAX.0; count];
                for (key, position) in keys.iter().zip(start..) {
                    let pile = locate(prefix(key)).0 * count / SHARDS;
                    hand[pile].extend_from_slice(key);
                    hand[pile].extend_from_slice(&position.to_le_bytes()[..POSITION_BYTES]);
                    if prefix(key) <= prefix(&least[pile]) {
                        least[pile] = least[pile].min(*key);
                    }
                }
                for ((pile, records), least) in piles.iter().zip(hand).zip(least) {
                    pile.heap.add(&pile.file, records)?;
                    records.clear();
                    let mut shared = pile.least.lock();
                    *shared = least.min(*shared);
                }
                io::Result::Ok(())
            },
        )?;
        Ok(piles)
    }
}

impl<'a> Sorted<'a> {
    /// Each key and its position, by increasing key.
    pub fn keys(self) -> impl ExactSizeIterator<Item = (&'a Key, u64)> {
        self.order.iter().map(move |(_, at)| parse(&self.records[*at as usize]))
    }
}

impl Heap {
    pub fn at(start: u64) -> Self {
        Self { start, len: AtomicU64::new(0) }
    }

    pub fn add(&self, file: &DataFile, records: &[u8]) -> io::Result<()> {
        file.write(self.start + self.len.fetch_add(records.len() as u64, Relaxed), records)
    }
}

/// How many of `count` keys one thread takes at a time. It is a power of two.
pub fn part_keys(count: u64) -> u64 {
    let for_size = (count / 64).min(1 << 19).max(count / PARTS_MAX);
    for_size.max(PART_KEYS_MIN).next_power_of_two()
}

/// Works on as many `parts` at once as the memory budget allows, and keeps their order.
pub fn within_budget<Part: Send, T: Send>(
    location: &Location,
    parts: Vec<Part>,
    keys_each: u64,
    work: impl Fn(usize, Part) -> Result<T, Error> + Sync,
) -> Result<Vec<T>, Error> {
    let fit = location.memory_bytes / (keys_each.max(1) * WORKING_BYTES_PER_KEY);
    let workers = fit.clamp(1, rayon::current_num_threads() as u64);
    let parts = Mutex::new(parts.into_iter().enumerate());
    let done = (0..workers).into_par_iter().flat_map_iter(|_| {
        let own = std::iter::from_fn(|| parts.lock().next());
        own.map(|(number, part)| Ok((number, work(number, part)?)))
    });
    let mut done = done.collect::<Result<Vec<_>, Error>>()?;
    done.sort_unstable_by_key(|(number, _)| *number);
    Ok(done.into_iter().map(|(_, result)| result).collect())
}

fn parse(record: &KeyRecord) -> (&Key, u64) {
    let (key, position) = record.split_first_chunk().expect("a key comes first");
    (key, position_from(&position.as_chunks().0[0]))
}

/// The prefix and the place of each record, in the order of their keys.
fn sort(records: &[KeyRecord]) -> Vec<(u64, u32)> {
    // Sorting integers is several times faster than sorting keys, and few keys share a prefix.
    let mut order: Vec<_> = records.iter().map(|record| prefix(parse(record).0)).zip(0..).collect();
    order.sort_unstable_by_key(|(prefix, _)| *prefix);
    for tied in order.chunk_by_mut(|a, b| a.0 == b.0) {
        tied.sort_unstable_by_key(|(_, at)| parse(&records[*at as usize]).0);
    }
    order
}
