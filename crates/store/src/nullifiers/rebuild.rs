//! Derives the index and the tree from the keys, as an external sort in three parallel passes.
//!
//! A leaf depends on the next key in key order but sits in position order, so linking leaves in
//! place would touch a random page for each. Here every pass reads and writes in long runs:
//!
//! 1. Deal the keys out to piles, by their first bits.
//! 2. Sort each pile. That gives its part of the index, and each key's successor. Those are dealt
//!    out to the segments of the leaf file, by their positions, and just fill them.
//! 3. Put each segment's leaves in order, and hash them.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use rayon::prelude::*;
use veil_protocol::{Digest, Nullifier};

use super::checked_keys::{checksum_offset, checksums_of};
use super::file::{DataFile, PAGE_BYTES};
use super::index::{Entry, SHARDS, locate, prefix};
use super::tree::LeafFiles;
use super::tree::page::{self, PAGE_LEAVES, PAGE_LEVELS};
use super::{KEY_BYTES, Key, KeySource, Location, POSITION_BYTES, key_ranges, position_from};
use crate::Error;

/// Each pile is an open file.
const PILES_MAX: u64 = 512;
const SEGMENTS_MAX: u64 = 2048;
/// Piles and segments are no smaller than this. A set of a few thousand has several of each.
const PART_KEYS_MIN: u64 = 1 << 12;
/// The memory that a thread takes for each key of its pile or segment.
const WORKING_BYTES_PER_KEY: u64 = 128;
/// Pages are hashed this many at a time, which fits a core's cache.
const PAGES_PER_STEP: usize = 16;

/// A key, then its position.
type KeyRecord = [u8; KEY_BYTES + POSITION_BYTES];
/// A leaf's next key, then its position in its segment.
type LeafRecord = [u8; KEY_BYTES + 4];
const _: () = assert!(size_of::<LeafRecord>() * PAGE_LEAVES == PAGE_BYTES);

/// Part of a file that many threads add records to.
struct Heap {
    start: u64,
    len: AtomicU64,
}

struct Pile {
    file: DataFile,
    heap: Heap,
    least: Mutex<Key>,
}

pub struct Rebuild<'a, Source> {
    pub source: &'a Source,
    /// How many keys to take from the source.
    pub count: u64,
    pub location: &'a Location,
    pub leaves: &'a LeafFiles,
    pub checksums: &'a DataFile,
}

impl<Source: KeySource> Rebuild<'_, Source> {
    /// Fills the files. Returns the pages' roots, and what `shard` makes of each shard's entries.
    pub fn run<T: Send>(
        &self,
        shard: impl Fn(&[Entry]) -> Result<T, Error> + Sync,
    ) -> Result<(Vec<Digest>, Vec<T>), Error> {
        let piles = self.deal_keys()?;
        let least: Vec<_> = piles.iter().map(|pile| *pile.least.lock()).collect();
        let starts = (0..self.count).step_by(self.segment_keys() as usize);
        let segments: Vec<_> =
            starts.map(|start| Heap::at(start * size_of::<LeafRecord>() as u64)).collect();

        let (pile_keys, shards_per_pile) = (self.count / piles.len() as u64, SHARDS / piles.len());
        let shards = self.within_budget(piles, pile_keys, |number, pile| {
            let mut records =
                vec![[0; _]; pile.heap.len.load(Relaxed) as usize / size_of::<KeyRecord>()];
            pile.file.read(0, records.as_flattened_mut())?;
            drop(pile);
            let order = sort(&records);
            let after = least[number + 1..].iter().min().unwrap_or(&Nullifier::MAX.0);
            let sorted = order.iter().map(|(_, at)| parse(&records[*at as usize]));
            let positions = self.deal_leaves(sorted, after, &segments)?;

            let mut entries =
                order.iter().map(|(prefix, _)| locate(*prefix)).zip(positions).peekable();
            let each = (number * shards_per_pile..).take(shards_per_pile).map(|own| {
                let next = || entries.next_if(|((shard, _), _)| *shard == own);
                let entry = |((_, tag), position)| Entry { tag, position };
                shard(&std::iter::from_fn(next).map(entry).collect::<Vec<_>>())
            });
            each.collect::<Result<Vec<_>, _>>()
        })?;
        let place = |number, _| Ok(self.place_leaves(number as u64 * self.segment_keys())?);
        let roots = self.within_budget(segments, self.segment_keys(), place)?;
        Ok((roots.concat(), shards.into_iter().flatten().collect()))
    }

    fn segment_keys(&self) -> u64 {
        let for_size = (self.count / 64).min(1 << 19).max(self.count / SEGMENTS_MAX);
        for_size.max(PART_KEYS_MIN).next_power_of_two()
    }

    fn deal_keys(&self) -> io::Result<Vec<Pile>> {
        let place = self.location.scratch(self.count * size_of::<KeyRecord>() as u64);
        let count = (self.count / self.segment_keys()).next_power_of_two().min(PILES_MAX) as usize;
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

    /// Returns the positions of the `sorted` keys, the last of which is followed by `after`.
    fn deal_leaves<'a>(
        &self,
        sorted: impl ExactSizeIterator<Item = (&'a Key, u64)> + Clone,
        after: &'a Key,
        segments: &[Heap],
    ) -> io::Result<Vec<u64>> {
        let (mut positions, segment_keys) = (Vec::with_capacity(sorted.len()), self.segment_keys());
        let room = sorted.len() / segments.len() * 9 / 8 * size_of::<LeafRecord>();
        let mut hand: Vec<Vec<u8>> = segments.iter().map(|_| Vec::with_capacity(room)).collect();
        let nexts = sorted.clone().skip(1).map(|(key, _)| key).chain([after]);
        for ((_, position), next) in sorted.zip(nexts) {
            let records = &mut hand[(position >> segment_keys.ilog2()) as usize];
            records.extend_from_slice(next);
            records.extend_from_slice(&((position & (segment_keys - 1)) as u32).to_le_bytes());
            positions.push(position);
        }
        for (segment, records) in segments.iter().zip(hand) {
            segment.add(&self.leaves.pages, &records)?;
        }
        Ok(positions)
    }

    /// Returns the roots of the pages of the segment that begins at `start`.
    fn place_leaves(&self, start: u64) -> io::Result<Vec<Digest>> {
        let len = self.segment_keys().min(self.count - start) as usize;
        let mut records: Vec<LeafRecord> = vec![[0; _]; len];
        self.leaves
            .pages
            .read(start * size_of::<LeafRecord>() as u64, records.as_flattened_mut())?;
        let mut pages = vec![[0; PAGE_BYTES]; len.div_ceil(PAGE_LEAVES)];
        for [next @ .., a, b, c, d] in records {
            let at = u32::from_le_bytes([a, b, c, d]);
            page::set_next(&mut pages[at as usize / PAGE_LEAVES], at.into(), &next);
        }
        let mut keys = vec![Key::default(); len];
        self.source.read_keys(start, &mut keys)?;
        let steps = pages.chunks_mut(PAGES_PER_STEP).zip(keys.chunks(PAGES_PER_STEP * PAGE_LEAVES));
        let roots: Vec<_> = steps.flat_map(|(pages, keys)| page::complete(pages, keys)).collect();
        self.leaves.write(start >> PAGE_LEVELS, &pages, &roots)?;
        self.checksums.write(checksum_offset(start), checksums_of(&keys).as_flattened())?;
        Ok(roots)
    }

    /// Works on as many `parts` at once as the memory budget allows, and keeps their order.
    fn within_budget<Part: Send, T: Send>(
        &self,
        parts: Vec<Part>,
        keys_each: u64,
        work: impl Fn(usize, Part) -> Result<T, Error> + Sync,
    ) -> Result<Vec<T>, Error> {
        let fit = self.location.memory_bytes / (keys_each.max(1) * WORKING_BYTES_PER_KEY);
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
}

impl Heap {
    fn at(start: u64) -> Self {
        Self { start, len: AtomicU64::new(0) }
    }

    fn add(&self, file: &DataFile, records: &[u8]) -> io::Result<()> {
        file.write(self.start + self.len.fetch_add(records.len() as u64, Relaxed), records)
    }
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
