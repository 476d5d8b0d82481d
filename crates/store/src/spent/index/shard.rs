//! One range of the ordered index: a large run on disk, and the few entries added since.
//!
//! Only the very latest entries are added in place. Any other change makes a new shard.

use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use super::run::{SortedRun, Space};
use super::search::{Entry, Probe, TAGS, touch};
use crate::Error;

/// A shard takes this many entries in place. Every look-up scans them.
const LATEST_ENTRIES: usize = 16;
/// Fewer new entries than this are not worth a new run,
const MERGED_ENTRIES_MIN: usize = 64;
/// unless a start would have to look for them among this many keys.
const UNCOVERED_KEYS_MAX: u64 = 1 << 22;

/// An entry in memory: its tag, then how far its position is past what the run covers.
pub type Packed = u64;

pub struct Shard {
    pub run: Arc<SortedRun>,
    /// Sorted.
    recent: Vec<Packed>,
    /// In the order of insertion.
    latest: [AtomicU64; LATEST_ENTRIES],
    latest_len: AtomicUsize,
}

pub fn pack(run: &SortedRun, entry: Entry) -> Packed {
    let past = u32::try_from(entry.position - run.place.covers).expect("a run is merged each lap");
    u64::from(entry.tag) << 32 | u64::from(past)
}

fn unpack(run: &SortedRun, packed: Packed) -> Entry {
    Entry { tag: (packed >> 32) as u32, position: run.place.covers + u64::from(packed as u32) }
}

fn is_worth_a_run(entries: usize, uncovered_keys: u64) -> bool {
    entries >= MERGED_ENTRIES_MIN || uncovered_keys >= UNCOVERED_KEYS_MAX
}

impl Shard {
    pub fn new(run: Arc<SortedRun>, mut recent: Vec<Packed>) -> Self {
        // The stable sort finds the stretches that are sorted already, and merges them in one pass.
        recent.sort();
        Self { run, recent, latest: Default::default(), latest_len: AtomicUsize::new(0) }
    }

    /// A shard with the `sorted` entries that it has among the first `count` keys.
    pub fn create(space: &Arc<Space>, sorted: &[Entry], count: u64) -> Result<Self, Error> {
        if is_worth_a_run(sorted.len(), count) {
            return Ok(Self::new(Arc::new(SortedRun::write(space, sorted, count)?), Vec::new()));
        }
        let empty = Arc::new(SortedRun::write(space, &[], 0)?);
        let recent = sorted.iter().map(|entry| pack(&empty, *entry)).collect();
        Ok(Self::new(empty, recent))
    }

    pub fn last_tag(&self) -> Option<u32> {
        let added = self.latest().chain(self.recent.last().copied());
        added.map(|packed| unpack(&self.run, packed).tag).chain(self.run.last_tag()).max()
    }

    /// Brings what a probe reads first into the processor's cache, without waiting for it.
    pub fn touch_tables(&self, tag: u32) {
        black_box(self.latest[LATEST_ENTRIES / 2].load(Ordering::Relaxed));
        touch(&self.recent, TAGS, tag);
        self.run.touch_table(tag);
    }

    /// `prepared` is as for [`SortedRun::search`].
    pub fn probe(&self, tag: u32, prepared: Vec<u8>) -> Result<Probe, Error> {
        let mut probe = Probe::default();
        self.latest().for_each(|packed| probe.see(unpack(&self.run, packed), tag));
        let recent = |at: usize| unpack(&self.run, self.recent[at]);
        probe.search((self.recent.len(), TAGS), tag, |at| recent(at).tag, |at| recent(at).position);
        self.run.search(tag, &mut probe, prepared)?;
        Ok(probe)
    }

    /// Only one thread may insert. Returns the shard that replaces this one, once it is full.
    pub fn insert(&self, entry: Entry) -> Option<Self> {
        let len = self.latest_len.load(Ordering::Relaxed);
        self.latest[len].store(pack(&self.run, entry), Ordering::Relaxed);
        self.latest_len.store(len + 1, Ordering::Release);
        (len + 1 == LATEST_ENTRIES).then(|| Self::new(self.run.clone(), self.added().collect()))
    }

    /// The same entries, with those below position `floor` in a new run, if that is worth writing.
    pub fn merged(&self, space: &Arc<Space>, floor: u64) -> Result<Option<Self>, Error> {
        let uncovered = floor.saturating_sub(self.run.place.covers);
        if uncovered == 0 {
            return Ok(None);
        }
        let added = self.added().map(|packed| unpack(&self.run, packed));
        let (settled, later): (Vec<_>, Vec<_>) = added.partition(|entry| entry.position < floor);
        if !is_worth_a_run(settled.len(), uncovered) {
            return Ok(None);
        }
        let mut entries = self.run.entries()?;
        entries.extend(settled);
        entries.sort_by_key(|entry| entry.tag);
        let run = Arc::new(SortedRun::write(space, &entries, floor)?);
        let recent = later.into_iter().map(|entry| pack(&run, entry)).collect();
        Ok(Some(Self::new(run, recent)))
    }

    fn added(&self) -> impl Iterator<Item = Packed> {
        self.recent.iter().copied().chain(self.latest())
    }

    fn latest(&self) -> impl Iterator<Item = Packed> {
        let filled = &self.latest[..self.latest_len.load(Ordering::Acquire)];
        filled.iter().map(|entry| entry.load(Ordering::Relaxed))
    }
}
