//! Where the set is stored, how it spends its memory, and how much more of it fits.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use veil_disk::{Memory, appendable_bytes, durable};

use crate::Error;
use crate::file::Place;
use crate::key::KEY_BYTES;

const INDEX_ENTRY_BYTES: u64 = 9;
/// The tree's upper levels and the index's tables and recent entries are never paged.
const RESIDENT_BYTES: u64 = 1;
/// A change waits for half a lap on average, and takes 78 bytes meanwhile. So this keeps the
/// changes to 40% of the budget.
const BUDGET_BYTES_PER_LAP_INSERTION: u64 = 96;
/// The sweep then writes 1 KB an insertion, and the log of a lap is a tenth of the leaves' size.
const LEAVES_PER_LAP_INSERTION: u64 = 32;
/// These bound what a start reads, whatever the size of the set.
const LEAF_LAP_MAX: u64 = 1 << 25;
const INDEX_LAP_MAX: u64 = 1 << 26;
const LAP_MIN: u64 = 1 << 10;
/// A disk with less than this to spare beside the derived files would soon be full.
const SPARE_DISK_BYTES: u64 = 4 << 30;
/// Sorting reads all the keys once for each pass. With this many, its scratch files are small beside the set.
const SORT_PASSES_MAX: u64 = 16;
/// For each key, what those files take at the most passes, rounded up.
const LEAST_SCRATCH_BYTES: u64 = 3;
/// For each key, by how much a [`Footprint`] may exceed the files that it stands for.
const FOOTPRINT_MARGIN_BYTES: u64 = 1;
/// The budget where the system does not say how much memory it has.
const FALLBACK_MEMORY_BYTES: u64 = 2 << 30;

/// Where a nullifier set lives.
#[derive(Debug, Clone)]
pub struct Location {
    /// Holds the key file: 28 bytes a nullifier, and the only part that cannot be made again.
    pub dir: PathBuf,
    /// The key file's name there.
    pub name: String,
    /// Holds what is derived from the keys: 10 bytes a nullifier, or with a tree 42 and a log.
    pub cache_dir: PathBuf,
    /// What the set may use beside the page cache and one byte a nullifier. With less, it reads and
    /// writes more.
    pub memory_bytes: u64,
}

/// What a set takes of the cache's disk.
#[derive(Clone, Copy)]
pub(crate) struct Footprint {
    /// For each nullifier.
    pub derived_bytes: u64,
    /// For each insertion, until a lap has passed.
    pub logged_bytes: u64,
}

/// How a set of some size spends its memory.
pub(crate) struct Budget {
    /// The insertions in which every change to a leaf is written to the file.
    pub leaf_lap: u64,
    /// The same for the entries of the index.
    pub index_lap: u64,
    pub index_is_resident: bool,
}

impl Location {
    /// Keeps everything in `dir`, and uses up to a third of the machine's memory.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let dir = dir.into();
        let memory_bytes =
            Memory::now().map_or(FALLBACK_MEMORY_BYTES, |memory| memory.total_bytes / 3);
        Self { cache_dir: dir.clone(), dir, name: "nullifiers".into(), memory_bytes }
    }

    /// The one file that a copy of the set needs.
    pub fn key_file(&self) -> PathBuf {
        self.dir.join(&self.name)
    }

    /// How much more free disk a set of `count` keys needs, to be derived again after damage or on an
    /// emptied disk. It asks the system.
    pub fn recovery_shortfall(&self, count: u64) -> io::Result<u64> {
        let scratch = count * LEAST_SCRATCH_BYTES;
        let on_disk = if self.memory_for(scratch).is_some() { 0 } else { scratch };
        Ok(self.free()?.shortfall(count * FOOTPRINT_MARGIN_BYTES, on_disk))
    }

    pub(crate) fn budget(&self, len: u64) -> Budget {
        let affordable = self.memory_bytes / BUDGET_BYTES_PER_LAP_INSERTION;
        Budget {
            leaf_lap: (len / LEAVES_PER_LAP_INSERTION).min(affordable).clamp(LAP_MIN, LEAF_LAP_MAX),
            index_lap: (len / 16).clamp(LAP_MIN, INDEX_LAP_MAX),
            index_is_resident: len.saturating_mul(INDEX_ENTRY_BYTES) <= self.memory_bytes / 2,
        }
    }

    /// A place for `bytes` that are needed only for a moment.
    pub(crate) fn scratch(&self, bytes: u64) -> Place {
        self.memory_for(bytes).unwrap_or_else(|| {
            self.scratch_on_disk(self.free().is_ok_and(|free| free.spills(bytes)))
        })
    }

    /// Where a sort puts its `bytes` of scratch files, and in how many passes, each of which takes its
    /// share of them. The cache's disk gets `derived_bytes` meanwhile.
    pub(crate) fn plan_sort(&self, bytes: u64, derived_bytes: u64) -> io::Result<(Place, u64)> {
        if let Some(memory) = self.memory_for(bytes) {
            return Ok((memory, 1));
        }
        let free = self.free()?.after(derived_bytes);
        let passes = free.passes(bytes, self.scratch_memory());
        let on_disk = || self.scratch_on_disk(free.spills(bytes));
        Ok((self.memory_for(bytes / passes).unwrap_or_else(on_disk), passes))
    }

    /// Where to derive a set of `count` keys, of which `unwritten` have yet to take their room. That
    /// is `on_disk`, unless the disk is too small and the memory is not.
    pub(crate) fn choose(
        &self,
        on_disk: Place,
        footprint: Footprint,
        count: u64,
        unwritten: u64,
    ) -> Result<Place, Error> {
        let free = self.free()?;
        let key_bytes = unwritten.saturating_mul(KEY_BYTES as u64);
        let left = free.cache_disk.saturating_sub(if free.same_disk { key_bytes } else { 0 });
        let derived_bytes = count.saturating_mul(footprint.derived_bytes);
        let is_roomy = left.saturating_sub(derived_bytes) >= derived_bytes.min(SPARE_DISK_BYTES);
        match self.memory_for(derived_bytes).filter(|_| !is_roomy) {
            Some(memory) if key_bytes <= free.key_disk => Ok(memory),
            _ if key_bytes <= free.key_disk && derived_bytes <= left => Ok(on_disk),
            _ => {
                let room = free.entries(footprint.derived_bytes, RESIDENT_BYTES);
                Err(Error::NoRoom { dir: self.cache_dir.clone(), wanted: count, room })
            }
        }
    }

    /// How many more nullifiers fit in a set whose derived files are in `place`.
    pub(crate) fn room(&self, place: &Place, footprint: Footprint) -> io::Result<u64> {
        let Footprint { derived_bytes, logged_bytes } = footprint;
        Ok(match place {
            Place::Kept(_) => self.free()?.entries(derived_bytes + logged_bytes, RESIDENT_BYTES),
            Place::Nameless(_) => self.free()?.entries(derived_bytes, RESIDENT_BYTES),
            #[cfg(target_os = "linux")]
            Place::Memory => self.free()?.entries(0, derived_bytes + RESIDENT_BYTES),
        })
    }

    fn scratch_on_disk(&self, spills: bool) -> Place {
        Place::Nameless(if spills { &self.dir } else { &self.cache_dir }.clone())
    }

    fn scratch_memory(&self) -> u64 {
        self.memory_bytes.min(Memory::available() / 2)
    }

    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    fn memory_for(&self, bytes: u64) -> Option<Place> {
        #[cfg(target_os = "linux")]
        if bytes <= self.scratch_memory() {
            return Some(Place::Memory);
        }
        None
    }

    fn free(&self) -> io::Result<Free> {
        let device = |dir: &Path| fs::metadata(dir).map(|dir| dir.dev()).map_err(durable::at(dir));
        Ok(Free {
            key_disk: appendable_bytes(&self.dir)?,
            cache_disk: appendable_bytes(&self.cache_dir)?,
            same_disk: device(&self.dir)? == device(&self.cache_dir)?,
            memory: Memory::available(),
        })
    }
}

/// Unused bytes, of each kind that the set needs.
struct Free {
    key_disk: u64,
    cache_disk: u64,
    same_disk: bool,
    memory: u64,
}

impl Free {
    /// Whether `bytes` of scratch files go to the keys' disk. The cache's may be sized for the derived
    /// files alone, which are written meanwhile.
    fn spills(&self, bytes: u64) -> bool {
        self.cache_disk / 2 < bytes && self.cache_disk < self.key_disk
    }

    /// What is left once the cache's disk has taken `bytes` more.
    fn after(self, bytes: u64) -> Self {
        let cache_disk = self.cache_disk.saturating_sub(bytes);
        Self {
            cache_disk,
            key_disk: if self.same_disk { cache_disk } else { self.key_disk },
            ..self
        }
    }

    /// The fewest passes in which `bytes` of scratch files fit in `memory_bytes`, or in half of a disk.
    /// The log and another set may need the rest of that.
    fn passes(&self, bytes: u64, memory_bytes: u64) -> u64 {
        let disk = if self.spills(bytes) { self.key_disk } else { self.cache_disk };
        bytes.div_ceil((disk / 2).max(memory_bytes).max(1)).clamp(1, SORT_PASSES_MAX)
    }

    /// What is lacking for `derived_bytes` on the cache's disk, and `scratch_bytes` on either.
    fn shortfall(self, derived_bytes: u64, scratch_bytes: u64) -> u64 {
        let for_derived = derived_bytes.saturating_sub(self.cache_disk);
        let left = self.after(derived_bytes);
        for_derived + scratch_bytes.saturating_sub(left.cache_disk.max(left.key_disk))
    }

    /// How many entries fit, if each takes these bytes of the cache's disk and of memory.
    fn entries(&self, cache_bytes: u64, memory_bytes: u64) -> u64 {
        let key_bytes = KEY_BYTES as u64;
        let cache_bytes = cache_bytes + if self.same_disk { key_bytes } else { 0 };
        let by_cache = self.cache_disk.checked_div(cache_bytes).unwrap_or(u64::MAX);
        (self.key_disk / key_bytes).min(by_cache).min(self.memory / memory_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scratch_files_that_would_fill_the_caches_disk_go_to_a_larger_one() {
        let free = |key_disk| Free { key_disk, cache_disk: 8 << 30, same_disk: false, memory: 0 };
        let spills = |(key_gib, gib): (u64, u64)| free(key_gib << 30).spills(gib << 30);
        assert_eq!([(500, 13), (500, 4), (6, 5)].map(spills), [true, false, false]);
    }

    fn one_disk(bytes: u64) -> Free {
        Free { key_disk: bytes, cache_disk: bytes, same_disk: true, memory: 0 }
    }

    #[test]
    fn a_sort_takes_as_few_passes_as_leave_room_for_the_derived_files() {
        let passes = |free, memory| one_disk(free).after(1000).passes(3300, memory);
        assert_eq!([9000, 4300, 1800, 1300, 0].map(|free| passes(free, 0)), [1, 2, 9, 16, 16]);
        assert_eq!(passes(1300, 1100), 3);
        let roomy_keys = Free { key_disk: 9000, same_disk: false, ..one_disk(1000) };
        assert_eq!(roomy_keys.after(1000).passes(3300, 0), 1);
    }

    #[test]
    fn a_recovery_needs_its_margin_on_the_caches_disk_and_its_scratch_on_either() {
        assert_eq!([400, 399, 50].map(|free| one_disk(free).shortfall(100, 300)), [0, 1, 350]);
        let roomy_keys = Free { key_disk: 300, same_disk: false, ..one_disk(90) };
        assert_eq!(roomy_keys.shortfall(100, 300), 10);
    }

    #[test]
    fn the_scarcest_resource_sets_the_room() {
        const PLENTY: u64 = 1 << 50;
        let roomy =
            || Free { key_disk: PLENTY, cache_disk: PLENTY, same_disk: false, memory: PLENTY };
        assert_eq!(Free { key_disk: 2_800, ..roomy() }.entries(42, 1), 100);
        assert_eq!(Free { cache_disk: 4_200, ..roomy() }.entries(42, 1), 100);
        let shared = Free { key_disk: 7_000, cache_disk: 7_000, same_disk: true, ..roomy() };
        assert_eq!(shared.entries(42, 1), 100);
        assert_eq!(Free { memory: 100, ..roomy() }.entries(42, 1), 100);
        assert_eq!(Free { memory: 4_300, cache_disk: 0, ..roomy() }.entries(0, 43), 100);
    }
}
