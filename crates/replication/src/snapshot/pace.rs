//! Hashing and syncing a snapshot's files without getting in the way of the log's syncs.

use std::fs;
use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::time::Duration;

use veil_disk::durable::at;
use veil_disk::uncached::{self, STEP_BYTES};

use crate::growth::Growth;

/// After each step, which makes at most 200 MB/s.
const PAUSE: Duration = Duration::from_millis(5);
const STEP: u64 = STEP_BYTES as u64;

/// The pace of one snapshot. One plain sync would put all of a file's dirty pages in the disk's
/// queue at once, so they are first written back a step at a time.
pub(super) struct Pace<'a> {
    growth: &'a Growth,
    /// Once the log has grown this far it is outrunning the snapshot, and the pauses stop.
    hurry_at: f64,
}

impl<'a> Pace<'a> {
    pub fn start(growth: &'a Growth) -> Self {
        Self { growth, hurry_at: growth.intervals() + 1.0 }
    }

    /// Hashes and syncs a file, and leaves none of it in the page cache.
    pub fn hash_and_sync(&self, path: &Path) -> io::Result<blake3::Hasher> {
        let (file, mut hasher) = (File::open(path).map_err(at(path))?, blake3::Hasher::new());
        for offset in (0..length_of(path)?).step_by(STEP_BYTES) {
            hasher.update_reader((&file).take(STEP)).map_err(at(path))?;
            self.write_back(&file, offset);
        }
        file.sync_all().map_err(at(path))?;
        uncached::release_range(&file, 0, 0);
        Ok(hasher)
    }

    /// Syncs a file whose bytes before `from` are on disk already.
    pub fn sync(&self, path: &Path, from: u64) -> io::Result<()> {
        let file = File::open(path).map_err(at(path))?;
        (from..length_of(path)?).step_by(STEP_BYTES).for_each(|at| self.write_back(&file, at));
        file.sync_all().map_err(at(path))
    }

    fn write_back(&self, file: &File, offset: u64) {
        uncached::release_range(file, offset, STEP);
        if self.growth.intervals() < self.hurry_at {
            std::thread::sleep(PAUSE);
        }
    }
}

/// Zero for a file that does not exist.
pub(super) fn length_of(path: &Path) -> io::Result<u64> {
    match fs::metadata(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        metadata => Ok(metadata.map_err(at(path))?.len()),
    }
}
