//! One range of the ordered index: a large immutable run, and the few entries added since.
//!
//! Only the very latest entries are added in place. Any other change makes a new shard.

use std::hint::black_box;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use super::blob::Blob;
use super::pager::Pager;

pub const TAG_BITS: u32 = 24;
pub const POSITION_BITS: u32 = 64 - TAG_BITS;

const TAGS: Range<u32> = 0..1 << TAG_BITS;
const ENTRY_BYTES: usize = 8;
/// A look-up reads this many entries of the run: 1 KiB, from one disk page.
const BLOCK_ENTRIES: usize = 128;
const BLOCK_BYTES: usize = BLOCK_ENTRIES * ENTRY_BYTES;
/// A shard takes this many entries in place. Every look-up scans them.
const LATEST_ENTRIES: usize = 16;

/// A leaf's position, under a tag made of a few bits of its key. Entries are sorted by tag, and
/// those with equal tags are in no particular order.
#[derive(Clone, Copy)]
pub struct Entry(u64);

impl Entry {
    pub fn new(tag: u32, position: u64) -> Self {
        Self(u64::from(tag) << POSITION_BITS | position)
    }

    fn tag(self) -> u32 {
        (self.0 >> POSITION_BITS) as u32
    }

    fn position(self) -> u64 {
        self.0 & ((1 << POSITION_BITS) - 1)
    }
}

/// What a shard holds at and next to one tag.
#[derive(Default)]
pub struct Probe {
    /// The positions filed under the tag.
    pub positions: Vec<u64>,
    /// The nearest tag in use on each side.
    pub below: Option<u32>,
    pub above: Option<u32>,
}

impl Probe {
    /// The tags in `sorted` are spread over `span`.
    fn search<T>(&mut self, sorted: &[T], span: Range<u32>, tag: u32, entry: impl Fn(&T) -> Entry) {
        let lower = count_below(sorted, span, tag, |item| entry(item).tag());
        for entry in sorted[lower.saturating_sub(1)..].iter().map(entry) {
            self.see(entry, tag);
            if entry.tag() > tag {
                break;
            }
        }
    }

    fn see(&mut self, entry: Entry, tag: u32) {
        if entry.tag() == tag {
            self.positions.push(entry.position());
        }
        self.below = self.below.max((entry.tag() < tag).then_some(entry.tag()));
        if entry.tag() > tag {
            self.see_above(entry.tag());
        }
    }

    fn see_above(&mut self, tag: u32) {
        self.above = Some(self.above.map_or(tag, |above| above.min(tag)));
    }
}

/// How many of `sorted` have a tag below `tag`. Tags are hashes, so the answer is close to where
/// `tag` falls in their `span`. Galloping from there touches few cache lines, and is still
/// logarithmic for keys that were ground to be uneven.
fn count_below<T>(sorted: &[T], span: Range<u32>, tag: u32, tag_of: impl Fn(&T) -> u32) -> usize {
    let guess = guess(sorted.len(), span, tag);
    let (mut from, mut to, mut step) = (guess, guess, 4);
    while from > 0 && tag_of(&sorted[from - 1]) >= tag {
        (from, to, step) = (from.saturating_sub(step), from, 2 * step);
    }
    while to < sorted.len() && tag_of(&sorted[to]) < tag {
        (from, to, step) = (to, sorted.len().min(to + step), 2 * step);
    }
    from + sorted[from..to].partition_point(|item| tag_of(item) < tag)
}

fn guess(len: usize, span: Range<u32>, tag: u32) -> usize {
    len * (tag - span.start) as usize / (span.len() + 1)
}

/// Reads the cache lines at and beside the place where a search of `sorted` will start.
fn touch<T: Copy>(sorted: &[T], span: Range<u32>, tag: u32) {
    let (middle, line) = (guess(sorted.len(), span, tag), 64 / size_of::<T>());
    for at in [middle.saturating_sub(line), middle, middle + line] {
        black_box(sorted.get(at).copied());
    }
}

pub struct Shard {
    run: Arc<Run>,
    /// Sorted.
    recent: Vec<Entry>,
    /// In the order of insertion.
    latest: [AtomicU64; LATEST_ENTRIES],
    latest_len: AtomicUsize,
}

struct Run {
    entries: Blob,
    /// The first tag of each block.
    fences: Vec<u32>,
    last_tag: Option<u32>,
}

impl Run {
    /// The first block that may hold `tag`.
    fn first_block(&self, tag: u32) -> usize {
        count_below(&self.fences, TAGS, tag, |fence| *fence).saturating_sub(1)
    }

    /// From the first tag of `block` to that of the next.
    fn span(&self, block: usize) -> Option<Range<u32>> {
        Some(*self.fences.get(block)?..self.fences.get(block + 1).copied().unwrap_or(TAGS.end))
    }
}

impl Shard {
    pub fn new(pager: &Arc<Pager>, sorted: &[Entry]) -> io::Result<Self> {
        let bytes: Vec<_> = sorted.iter().map(|entry| entry.0.to_le_bytes()).collect();
        let run = Run {
            entries: Blob::from_bytes(pager, bytes.as_flattened())?,
            fences: sorted.iter().step_by(BLOCK_ENTRIES).map(|entry| entry.tag()).collect(),
            last_tag: sorted.last().map(|entry| entry.tag()),
        };
        Ok(Self::of(Arc::new(run), Vec::new()))
    }

    fn of(run: Arc<Run>, recent: Vec<Entry>) -> Self {
        Self { run, recent, latest: Default::default(), latest_len: AtomicUsize::new(0) }
    }

    pub fn first_tag(&self) -> Option<u32> {
        let added = self.latest().chain(self.recent.first().copied());
        added.map(Entry::tag).chain(self.run.fences.first().copied()).min()
    }

    pub fn last_tag(&self) -> Option<u32> {
        let added = self.latest().chain(self.recent.last().copied());
        added.map(Entry::tag).chain(self.run.last_tag).max()
    }

    /// Brings what a probe reads first into the processor's cache, without waiting for it.
    pub fn prefetch_tables(&self, tag: u32) {
        black_box(self.latest[LATEST_ENTRIES / 2].load(Ordering::Relaxed));
        touch(&self.recent, TAGS, tag);
        touch(&self.run.fences, TAGS, tag);
    }

    /// The same for the block that the tables point to, unless it is on disk.
    pub fn prefetch_block(&self, tag: u32) {
        let block = self.run.first_block(tag);
        let bytes = self.run.entries.resident(block * BLOCK_BYTES).unwrap_or_default();
        let entries = bytes[..bytes.len().min(BLOCK_BYTES)].as_chunks::<ENTRY_BYTES>().0;
        if let Some(span) = self.run.span(block).filter(|span| span.start <= tag) {
            touch(entries, span, tag);
        }
    }

    pub fn probe(&self, tag: u32) -> io::Result<Probe> {
        let mut probe = Probe::default();
        self.latest().for_each(|entry| probe.see(entry, tag));
        probe.search(&self.recent, TAGS, tag, |entry| *entry);

        for block in self.run.first_block(tag).. {
            let Some(span) = self.run.span(block) else { break };
            if span.start > tag {
                probe.see_above(span.start);
                break;
            }
            let search = |bytes: &[u8]| probe.search(bytes.as_chunks().0, span, tag, decode);
            self.run.entries.view::<BLOCK_BYTES>(block * BLOCK_BYTES, search)?;
        }
        Ok(probe)
    }

    /// Only one thread may insert, and not into a shard that [is full](Self::is_full).
    pub fn insert(&self, entry: Entry) {
        let len = self.latest_len.load(Ordering::Relaxed);
        self.latest[len].store(entry.0, Ordering::Relaxed);
        self.latest_len.store(len + 1, Ordering::Release);
    }

    pub fn is_full(&self) -> bool {
        self.latest_len.load(Ordering::Relaxed) == LATEST_ENTRIES
    }

    /// The same entries, with room for more. The run is rewritten if the rest has outgrown one
    /// `ratio`th of it.
    pub fn successor(&self, pager: &Arc<Pager>, ratio: usize) -> io::Result<Self> {
        let recent = sorted(self.recent.iter().copied().chain(self.latest()));
        if recent.len() <= BLOCK_ENTRIES + self.run.entries.len() / ENTRY_BYTES / ratio {
            return Ok(Self::of(self.run.clone(), recent));
        }
        let mut bytes = Vec::new();
        self.run.entries.read_all(&mut bytes)?;
        Self::new(pager, &sorted(bytes.as_chunks().0.iter().map(decode).chain(recent)))
    }

    fn latest(&self) -> impl Iterator<Item = Entry> {
        let filled = &self.latest[..self.latest_len.load(Ordering::Acquire)];
        filled.iter().map(|entry| Entry(entry.load(Ordering::Relaxed)))
    }
}

/// The stable sort finds the stretches that are sorted already, and merges them in one pass.
fn sorted(entries: impl Iterator<Item = Entry>) -> Vec<Entry> {
    let mut entries: Vec<_> = entries.collect();
    entries.sort_by_key(|entry| entry.tag());
    entries
}

fn decode(bytes: &[u8; ENTRY_BYTES]) -> Entry {
    Entry(u64::from_le_bytes(*bytes))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn galloping_agrees_with_a_binary_search_however_uneven_the_tags() {
        let mut rng = StdRng::seed_from_u64(1);
        for crowded in [0..1_000, 0..3, 480..520, 990..1_000] {
            for len in [0, 1, 2, 5, 128, 700] {
                let mut tags: Vec<u32> =
                    (0..len).map(|_| rng.random_range(crowded.clone())).collect();
                tags.sort_unstable();
                for tag in 0..=1_000 {
                    let expected = tags.partition_point(|other| *other < tag);
                    assert_eq!(count_below(&tags, 0..1_000, tag, |tag| *tag), expected);
                }
            }
        }
    }
}
