//! Checkpoints, which let a start skip the rebuild.
//!
//! A checkpoint syncs the derived files and then replaces a small record of where everything is. A
//! start may ask for the set as it was at the checkpoint before the last, so nothing later than that,
//! the *floor*, is written into the leaves or the index.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veil_disk::durable::{self, at};
use veil_protocol::{Digest, Encoded, Format};

use super::index::{Run, RunPlace, SHARDS};
use super::tree::{SavedTree, log};
use super::{NullifierSet, Shared};
use crate::Error;

const FILE: &str = "checkpoint";

/// The record. On disk it follows its BLAKE3 hash.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub len: u64,
    pub root: Digest,
    /// The files cannot go back to an earlier length.
    pub floor: u64,
    pub tree: SavedTree,
    pub index_sweep: u64,
    pub runs: Vec<RunPlace>,
}

impl Encoded for Manifest {
    const FORMAT: Format =
        Format { name: "nullifier checkpoint", version: 1, bytes_max: usize::MAX };
}

impl Manifest {
    /// `None` if there is none.
    pub fn read(dir: &Path) -> Result<Option<Self>, Error> {
        let path = dir.join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(at(&path))?,
        };
        let parts = bytes.split_first_chunk::<32>();
        let checked = parts.filter(|(hash, body)| blake3::hash(body) == **hash);
        let (_, body) = checked.ok_or_else(|| Error::damaged_cache(&path))?;
        Ok(Some(Self::decode(body).map_err(io::Error::other)?))
    }

    /// The next start will rebuild.
    pub fn delete(dir: &Path) -> io::Result<()> {
        durable::remove(&dir.join(FILE))
    }
}

/// The checkpoints of an open set.
pub struct Checkpoints {
    pub dir: PathBuf,
    floor: AtomicU64,
    /// `None` once the directory is no longer this set's to change.
    last: Mutex<Option<Last>>,
}

struct Last {
    len: u64,
    /// Held so that their slots are not reused.
    _runs: Vec<Arc<Run>>,
}

impl Checkpoints {
    /// For a set that is saved with `len` leaves, or soon will be.
    pub fn new(dir: &Path, len: u64, runs: Vec<Arc<Run>>) -> Self {
        let last = Mutex::new(Some(Last { len, _runs: runs }));
        Self { dir: dir.to_owned(), floor: len.into(), last }
    }

    pub fn floor(&self) -> u64 {
        self.floor.load(Relaxed)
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

/// The set as it was at one moment, ready to be saved on another thread.
#[must_use]
pub struct Checkpoint {
    shared: Arc<Shared>,
    manifest: Manifest,
    runs: Vec<Arc<Run>>,
}

impl NullifierSet {
    /// Once this is saved, [`Self::open`] is quick for this state, for any state since the checkpoint
    /// before it, and for a later one that is near. So save one before each snapshot.
    pub fn checkpoint(&mut self) -> Checkpoint {
        self.checkpointed_len = self.tree.len();
        let runs: Vec<_> = (0..SHARDS).map(|shard| self.shared.index.run(shard)).collect();
        let manifest = Manifest {
            len: self.tree.len(),
            root: self.root,
            floor: 0,
            tree: self.tree.save(),
            index_sweep: self.index_sweep.next,
            runs: Vec::new(),
        };
        Checkpoint { shared: self.shared.clone(), manifest, runs }
    }
}

impl Checkpoint {
    /// It waits for the disk, but insertions do not wait for it.
    pub fn save(self) -> io::Result<()> {
        let Self { shared, mut manifest, runs } = self;
        let Some(checkpoints @ Checkpoints { dir, .. }) = &shared.checkpoints else {
            return Ok(());
        };
        let mut last = checkpoints.last.lock();
        let Some(last) = last.as_mut().filter(|last| last.len <= manifest.len) else {
            return Ok(());
        };

        let Shared { index, leaves, .. } = &*shared;
        for file in [&leaves.pages, &leaves.roots, &index.space.file, &index.keys.checksums] {
            file.sync()?;
        }
        log::sync_after(dir, last.len)?;
        manifest.floor = last.len;
        manifest.runs = runs.iter().map(|run| run.place.clone()).collect();
        let body = manifest.encode();
        durable::write(&dir.join(FILE), &[blake3::hash(&body).as_slice(), &body].concat())?;

        checkpoints.floor.store(manifest.floor, Relaxed);
        *last = Last { len: manifest.len, _runs: runs };
        log::delete_up_to(dir, manifest.tree.log_from())
    }
}
