//! Where the set is stored, and how much more of it fits there.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::KEY_BYTES;
use super::pager::Pager;
use veil_disk::{Memory, durable, free_disk_bytes};

/// The index and the leaves take 40 bytes an entry, and a rebuild briefly needs 44.
const PAGED_BYTES: u64 = 44;
/// Upper tree levels, recent index entries and changes to leaves on disk are never paged.
const RESIDENT_BYTES: u64 = 5;
/// The budget where the system does not say how much memory it has.
const FALLBACK_MEMORY_BYTES: u64 = 2 << 30;

/// Where a nullifier set lives.
#[derive(Debug, Clone)]
pub struct Location {
    /// Holds the key file: 28 bytes a nullifier, and the only part that is kept.
    pub dir: PathBuf,
    /// Holds what is derived from the keys, 40 bytes a nullifier, once that outgrows `memory_bytes`.
    pub cache_dir: PathBuf,
    /// How much derived data stays in memory.
    pub memory_bytes: u64,
}

impl Location {
    /// Keeps everything in `dir`, and uses up to a third of the machine's memory.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        let dir = dir.into();
        let memory_bytes =
            Memory::now().map_or(FALLBACK_MEMORY_BYTES, |memory| memory.total_bytes / 3);
        Self { cache_dir: dir.clone(), dir, memory_bytes }
    }

    /// The one file that a copy of the set needs.
    pub fn key_file(&self) -> PathBuf {
        self.dir.join("nullifiers")
    }

    pub(super) fn room(&self, pager: &Pager) -> io::Result<u64> {
        let device = |dir: &Path| fs::metadata(dir).map(|dir| dir.dev()).map_err(durable::at(dir));
        let free = Free {
            key_disk: free_disk_bytes(&self.dir)?,
            cache_disk: free_disk_bytes(&self.cache_dir)?,
            same_disk: device(&self.dir)? == device(&self.cache_dir)?,
            memory: Memory::available(),
            pager_memory: pager.spare_memory_bytes(),
            pager_disk: pager.spare_disk_bytes(),
        };
        Ok(free.entries())
    }
}

/// Unused bytes, of each kind that the set needs.
struct Free {
    key_disk: u64,
    cache_disk: u64,
    same_disk: bool,
    memory: u64,
    pager_memory: u64,
    pager_disk: u64,
}

impl Free {
    fn entries(&self) -> u64 {
        let key_bytes = KEY_BYTES as u64;
        let paged =
            self.pager_memory.saturating_add(self.pager_disk).saturating_add(self.cache_disk);
        let by_cache = paged / (PAGED_BYTES + if self.same_disk { key_bytes } else { 0 });
        // The pager spends its budget before it turns to the disk, whether or not the memory is there.
        let by_memory = (self.memory / (PAGED_BYTES + RESIDENT_BYTES))
            .max(self.memory.saturating_sub(self.pager_memory) / RESIDENT_BYTES);
        (self.key_disk / key_bytes).min(by_cache).min(by_memory)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_scarcest_resource_sets_the_room() {
        const PLENTY: u64 = 1 << 50;
        let roomy = || Free {
            key_disk: PLENTY,
            cache_disk: PLENTY,
            same_disk: false,
            memory: PLENTY,
            pager_memory: 0,
            pager_disk: 0,
        };
        assert_eq!(Free { key_disk: 2_800, ..roomy() }.entries(), 100);
        assert_eq!(
            Free { cache_disk: 400, pager_memory: 2_000, pager_disk: 2_000, ..roomy() }.entries(),
            100
        );
        assert_eq!(
            Free { key_disk: 7_200, cache_disk: 7_200, same_disk: true, ..roomy() }.entries(),
            100
        );
        assert_eq!(Free { memory: 4_900, pager_memory: PLENTY, ..roomy() }.entries(), 100);
        assert_eq!(Free { memory: 940, pager_memory: 440, ..roomy() }.entries(), 100);
    }
}
