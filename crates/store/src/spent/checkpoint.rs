//! Checkpoints, which let a start skip the rebuild.
//!
//! A checkpoint syncs the derived files and then replaces a small record of where everything is. A
//! start may ask for the set as it was at the checkpoint before the last, so nothing later than that,
//! the *floor*, is written into the leaves or the index.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veil_disk::{checked, durable};
use veil_protocol::{Encoded, Format};

use super::checked_keys::ChecksumsHash;
use super::index::{Index, RunPlace, SHARDS, SortedRun};
use crate::Error;

const FILE: &str = "checkpoint";

/// The record. On disk it follows its BLAKE3 hash.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub checksums: ChecksumsHash,
    /// The files cannot go back to an earlier length.
    pub floor: u64,
    pub index_sweep: u64,
    pub runs: Vec<RunPlace>,
    /// The [`Addition::record`], or nothing.
    pub addition: Vec<u8>,
}

/// A set as it was at one moment.
pub struct Moment {
    checksums: ChecksumsHash,
    index_sweep: u64,
    runs: Vec<Arc<SortedRun>>,
    pub floor_max: u64,
    pub addition: Option<Box<dyn Addition>>,
}

/// More that is derived from the keys, and saved at the same moment.
pub trait Addition: Send {
    /// Makes it durable. That was last done when the set had `saved_len` keys.
    fn sync(&self, dir: &Path, saved_len: u64) -> io::Result<()>;

    fn record(&self) -> Vec<u8>;

    /// Deletes what only earlier checkpoints needed.
    fn tidy(&self, dir: &Path) -> io::Result<()>;
}

impl Moment {
    pub fn of(index: &Index, index_sweep: u64) -> Self {
        let runs = (0..SHARDS).map(|shard| index.run(shard)).collect();
        Self {
            checksums: index.keys.checksums_hash(),
            index_sweep,
            runs,
            floor_max: u64::MAX,
            addition: None,
        }
    }
}

impl Encoded for Manifest {
    const FORMAT: Format =
        Format { name: "nullifier checkpoint", version: 2, bytes_max: usize::MAX };
}

impl Manifest {
    /// The keys, with the sentinel.
    pub fn len(&self) -> u64 {
        self.checksums.len
    }

    /// `None` if there is none.
    pub fn read(dir: &Path) -> Result<Option<Self>, Error> {
        let path = dir.join(FILE);
        let contents = match checked::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Err(Error::damaged_cache(&path));
            }
            contents => contents?,
        };
        Ok(contents.as_deref().map(Self::decode).transpose().map_err(io::Error::other)?)
    }

    /// The next start will rebuild.
    pub fn delete(dir: &Path) -> io::Result<()> {
        durable::remove(&dir.join(FILE))
    }
}

/// The checkpoints of an open set.
pub struct Checkpoints {
    dir: PathBuf,
    floor: AtomicU64,
    /// `None` once the directory is no longer this set's to change.
    last: Mutex<Option<Last>>,
}

struct Last {
    len: u64,
    /// Held so that their slots are not reused.
    _runs: Vec<Arc<SortedRun>>,
}

impl Checkpoints {
    /// For a set that is saved with this `index`, or soon will be.
    pub fn new(dir: &Path, index: &Index) -> Self {
        let Moment { checksums: ChecksumsHash { len, .. }, runs, .. } = Moment::of(index, 0);
        let last = Mutex::new(Some(Last { len, _runs: runs }));
        Self { dir: dir.to_owned(), floor: len.into(), last }
    }

    pub fn floor(&self) -> u64 {
        self.floor.load(Relaxed)
    }

    /// The files have been written back as they grew, so these syncs have little left to do.
    pub fn save(&self, index: &Index, moment: Moment) -> io::Result<()> {
        let Moment { checksums, index_sweep, runs, floor_max, addition } = moment;
        let mut last = self.last.lock();
        let Some(last) = last.as_mut().filter(|last| last.len <= checksums.len) else {
            return Ok(());
        };
        index.keys.sync()?;
        index.space.file.sync()?;
        addition.iter().try_for_each(|addition| addition.sync(&self.dir, last.len))?;
        let manifest = Manifest {
            checksums,
            floor: last.len.min(floor_max).max(self.floor()),
            index_sweep,
            runs: runs.iter().map(|run| run.place.clone()).collect(),
            addition: addition.as_ref().map(|addition| addition.record()).unwrap_or_default(),
        };
        checked::write(&self.dir.join(FILE), &manifest.encode())?;

        self.floor.store(manifest.floor, Relaxed);
        *last = Last { len: manifest.len(), _runs: runs };
        addition.iter().try_for_each(|addition| addition.tidy(&self.dir))
    }

    /// Waits for a checkpoint that is being saved, and allows no more.
    pub fn close(&self) {
        *self.last.lock() = None;
    }

    /// Closes, and has the next start rebuild everything and check it against the root.
    pub fn withdraw(&self) {
        let mut last = self.last.lock();
        if last.take().is_some()
            && let Err(error) = Manifest::delete(&self.dir)
        {
            tracing::warn!(%error, "could not delete the checkpoint of a damaged nullifier set");
        }
    }
}
