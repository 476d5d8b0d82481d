//! The exact set of spent nullifiers, and the indexed Merkle tree over it.
//!
//! Only the keys are kept, in an append-only file. Opening the set derives an ordered index and the
//! tree's hashes from them, in memory as far as a budget allows and in scratch files beyond it.

mod blob;
mod block;
mod insertion;
mod key_file;
mod merkle;
mod order;
mod pager;
mod rebuild;
mod room;
mod shard;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rayon::prelude::*;
use veil_protocol::{Aged, Digest, Nullifier, RollupState};

use self::key_file::KeyFile;
use self::merkle::Merkle;
use self::order::Order;
use self::pager::Pager;
use self::rebuild::rebuild;
pub use self::room::Location;
use crate::Error;
use veil_disk::durable;

pub(crate) const KEY_BYTES: usize = Nullifier::BYTES;
pub(crate) type Key = [u8; KEY_BYTES];

/// The keys of a tree's leaves, by position. Position 0 holds the sentinel.
pub(crate) trait KeySource: Sync {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()>;
}

/// The writer's side of the set.
pub struct NullifierSet {
    reader: NullifierReader,
    merkle: Merkle,
}

/// Looks nullifiers up from any thread, and never waits for the writer. Clones are cheap.
///
/// It sees all of an insertion once that has returned, and may see any part of it before.
#[derive(Clone)]
pub struct NullifierReader {
    order: Arc<Order>,
    pager: Arc<Pager>,
    location: Arc<Location>,
}

impl NullifierSet {
    /// Rebuilds the set that `state` describes, on every core, and checks it against the state's root.
    ///
    /// Later nullifiers are dropped from the file. If `state` has only the `aged` ones, a file that is
    /// missing or unusable is written afresh.
    pub fn open(location: &Location, aged: &Aged, state: &RollupState) -> Result<Self, Error> {
        durable::create_dir(&location.dir)?;
        durable::create_dir(&location.cache_dir)?;
        match Self::load(location, state) {
            Err(Error::DamagedKeyFile { .. } | Error::ShortKeyFile { .. })
                if state.nullifiers == aged.count => {}
            loaded => return loaded,
        }
        durable::remove(&location.key_file())?;
        let set = Self::create(location, aged, || {
            KeyFile::create(&location.key_file(), aged, aged.count + 1)
        })?;
        if set.root() == state.nullifier_root { Ok(set) } else { Err(Error::WrongAgedRoot) }
    }

    /// A set of the `aged` nullifiers that leaves no file behind, however the process ends. The
    /// directories must exist.
    pub fn temporary(location: &Location, aged: &Aged) -> Result<Self, Error> {
        Self::create(location, aged, || KeyFile::temporary(&location.dir, aged, aged.count + 1))
    }

    fn create(
        location: &Location,
        aged: &Aged,
        write_keys: impl FnOnce() -> io::Result<KeyFile>,
    ) -> Result<Self, Error> {
        let pager = Pager::new(&location.cache_dir, location.memory_bytes)?;
        let room = location.room(&pager)?;
        if aged.count > room {
            return Err(Error::NoRoom { dir: location.dir.clone(), wanted: aged.count, room });
        }
        Ok(Self::derive(location, pager, write_keys()?, aged.count)?)
    }

    fn load(location: &Location, state: &RollupState) -> Result<Self, Error> {
        let keys = KeyFile::open(&location.key_file(), state.nullifiers + 1)?;
        let pager = Pager::new(&location.cache_dir, location.memory_bytes)?;
        let set = Self::derive(location, pager, keys, state.nullifiers)?;
        if set.root() != state.nullifier_root {
            return Err(Error::DamagedKeyFile { path: location.key_file() });
        }
        set.keys().truncate(state.nullifiers + 1)?;
        Ok(set)
    }

    fn derive(
        location: &Location,
        pager: Arc<Pager>,
        keys: KeyFile,
        count: u64,
    ) -> io::Result<Self> {
        let (shards, merkle) = rebuild(&keys, count + 1, &pager)?;
        let order = Arc::new(Order::new(keys, pager.clone(), shards));
        let reader = NullifierReader { order, pager, location: Arc::new(location.clone()) };
        Ok(Self { reader, merkle })
    }

    pub fn reader(&self) -> NullifierReader {
        self.reader.clone()
    }

    /// The number of nullifiers.
    pub fn count(&self) -> u64 {
        self.merkle.len() - 1
    }

    pub fn root(&self) -> Digest {
        self.merkle.root()
    }

    /// The key file and how many of its bytes hold the nullifiers so far: all that a copy of the set
    /// needs. Later insertions leave those bytes alone. Making them durable is up to the caller.
    pub fn key_file(&self) -> (PathBuf, u64) {
        (self.keys().path().to_owned(), KeyFile::bytes_for(self.merkle.len()))
    }

    fn keys(&self) -> &KeyFile {
        &self.reader.order.keys
    }
}

impl NullifierReader {
    /// How many nullifiers were spent before this one, the aged ones included, or `None` if it is not
    /// spent. Its leaf is at the next position, after the sentinel's.
    pub fn index_of(&self, nullifier: &Nullifier) -> io::Result<Option<u64>> {
        Ok(self.order.position_of(&nullifier.0)?.and_then(|position| position.checked_sub(1)))
    }

    /// Makes [`Self::index_of`] quicker for `nullifiers`, while they stay in the processor's cache.
    pub fn prefetch<'a>(&self, nullifiers: impl Iterator<Item = &'a Nullifier>) {
        self.order.prefetch(nullifiers.map(|nullifier| &nullifier.0));
    }

    /// About how many more nullifiers the disks and the memory have room for, if nothing else grows.
    /// It asks the system, so call it once a batch rather than once a trade.
    pub fn room(&self) -> io::Result<u64> {
        self.location.room(&self.pager)
    }
}

/// The root over the first `count` keys of `source`.
pub(crate) fn root_of(
    source: &impl KeySource,
    count: u64,
    scratch_dir: &Path,
) -> io::Result<Digest> {
    let pager = Pager::new(scratch_dir, Location::new(scratch_dir).memory_bytes)?;
    Ok(rebuild(source, count, &pager)?.1.root())
}

/// Cuts `count` keys into ranges for one thread each, as a start and a length.
fn key_ranges(count: u64) -> impl ParallelIterator<Item = (u64, usize)> {
    const LEN: u64 = if cfg!(test) { 1 << 12 } else { 1 << 18 };
    let starts = (0..count.div_ceil(LEN)).into_par_iter().map(|range| range * LEN);
    starts.map(move |start| (start, LEN.min(count - start) as usize))
}
