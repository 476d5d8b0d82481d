//! The exact set of spent nullifiers, and the indexed Merkle tree over it.
//!
//! The keys are in an append-only file. An ordered index and the tree's leaves are derived from
//! them, and kept in files too, so that the set can outgrow memory and a start need not read it all.
//! Whatever is read from a file is checked before it is used.

mod checked_keys;
mod checkpoint;
mod file;
mod index;
mod insertion;
mod key_file;
mod open;
mod rebuild;
mod room;
mod sweep;
#[cfg(test)]
mod tests;
mod tree;
mod upkeep;

use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use veil_protocol::tree::DEPTH_MAX;
use veil_protocol::{Digest, Nullifier};

pub use self::checkpoint::Checkpoint;
use self::checkpoint::Checkpoints;
use self::file::Place;
use self::index::Index;
use self::key_file::KeyFile;
pub(crate) use self::open::root_of;
use self::room::Budget;
pub use self::room::Location;
use self::sweep::Sweep;
use self::tree::{LeafFiles, Tree};
use self::upkeep::Upkeep;
use crate::Error;

pub(crate) const KEY_BYTES: usize = Nullifier::BYTES;
pub(crate) type Key = [u8; KEY_BYTES];
const POSITION_BYTES: usize = DEPTH_MAX as usize / 8;

/// Changes wait in memory for two checkpoints, so a set whose owner takes none takes its own.
const UNSAVED_MAX: u64 = 1 << 22;

/// The keys of a tree's leaves, by position. Position 0 holds the sentinel.
pub(crate) trait KeySource: Sync {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()>;
}

/// The writer's side of the set.
pub struct NullifierSet {
    shared: Arc<Shared>,
    tree: Tree,
    root: Digest,
    index_sweep: Sweep,
    checkpointed_len: u64,
    upkeep: Option<Upkeep>,
}

/// Looks nullifiers up from any thread, and never waits for the writer. Clones are cheap.
///
/// It sees all of an insertion once that has returned, and may see any part of it before.
#[derive(Clone)]
pub struct NullifierReader(Arc<Shared>);

struct Shared {
    index: Index,
    leaves: Arc<LeafFiles>,
    location: Location,
    /// Where the derived files are. There are checkpoints only if they are kept.
    place: Place,
    checkpoints: Option<Checkpoints>,
    /// The first sign that a file is damaged.
    damage: OnceLock<String>,
}

impl NullifierSet {
    pub fn reader(&self) -> NullifierReader {
        NullifierReader(self.shared.clone())
    }

    /// The number of nullifiers.
    pub fn count(&self) -> u64 {
        self.tree.len() - 1
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    /// The key file and how many of its bytes hold the nullifiers so far: all that a copy of the set
    /// needs. Later insertions leave those bytes alone. Making them durable is up to the caller.
    pub fn key_file(&self) -> (PathBuf, u64) {
        (self.shared.index.keys.file.path().to_owned(), KeyFile::bytes_for(self.tree.len()))
    }

    fn after_insertion(&mut self, count: usize) -> Result<(), Error> {
        if let Some(upkeep) = &mut self.upkeep {
            upkeep.note_insertions(count);
        }
        if self.tree.len() - self.checkpointed_len >= UNSAVED_MAX {
            self.checkpoint().save()?;
        }
        Ok(())
    }
}

/// Readers may outlast the set, and another may then be opened on its files.
impl Drop for NullifierSet {
    fn drop(&mut self) {
        self.shared.checkpoints.iter().for_each(Checkpoints::close);
    }
}

impl NullifierReader {
    /// How many nullifiers were spent before this one, the aged ones included, or `None` if it is not
    /// spent. Its leaf is at the next position, after the sentinel's.
    pub fn index_of(&self, nullifier: &Nullifier) -> io::Result<Option<u64>> {
        Ok(self.indexes_of([nullifier])?[0])
    }

    /// [`Self::index_of`] for each. It is much quicker than one by one, as their waits overlap.
    pub fn indexes_of<'a>(
        &self,
        nullifiers: impl IntoIterator<Item = &'a Nullifier>,
    ) -> io::Result<Vec<Option<u64>>> {
        let keys = nullifiers.into_iter().map(|nullifier| &nullifier.0);
        let positions = self.0.guard(|| self.0.index.positions_of(keys))?;
        Ok(positions.into_iter().map(|position| position?.checked_sub(1)).collect())
    }

    /// About how many more nullifiers the disks and the memory have room for, if nothing else grows.
    /// It asks the system, so call it once a batch rather than once a trade.
    pub fn room(&self) -> io::Result<u64> {
        self.0.guard(|| Ok(()))?;
        self.0.location.room(&self.0.place)
    }
}

impl Shared {
    fn budget(&self, len: u64) -> Budget {
        let mut budget = self.location.budget(len);
        budget.index_is_resident &= matches!(self.place, Place::Kept(_) | Place::Nameless(_));
        budget
    }

    /// Does `work` on the files. Once any has failed other than for lack of room, the set answers
    /// nothing more, and its next start rebuilds it.
    fn guard<T>(&self, work: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        if let Some(cause) = self.damage.get() {
            return Err(Error::Withdrawn { cause: cause.clone() });
        }
        work().inspect_err(|error| {
            if !error.is_lack_of_room() && self.damage.set(error.to_string()).is_ok() {
                tracing::error!(%error, "the nullifier set is damaged");
                self.checkpoints.iter().for_each(Checkpoints::withdraw);
            }
        })
    }
}

fn position_from(bytes: &[u8; POSITION_BYTES]) -> u64 {
    let mut word = [0; 8];
    word[..POSITION_BYTES].copy_from_slice(bytes);
    u64::from_le_bytes(word)
}

/// Cuts positions into ranges for one thread each, as a start and a length.
fn key_ranges(positions: Range<u64>) -> impl ParallelIterator<Item = (u64, usize)> {
    let Range { start, end } = positions;
    let len = ((end - start) / 64).next_power_of_two().clamp(1 << 12, 1 << 18);
    let starts = (0..(end - start).div_ceil(len)).into_par_iter().map(move |nth| start + nth * len);
    starts.map(move |start| (start, len.min(end - start) as usize))
}
