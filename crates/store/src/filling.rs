//! A key file that is written first and indexed afterwards, which is many times quicker than inserting.

use std::io;

use veil_disk::durable;
use veil_protocol::{Aged, Nullifier, RollupState};

use crate::nullifiers::root_of;
use crate::spent::KeyFile;
use crate::spent::open::{Derived, write_aged_keys};
use crate::{Error, KeyFileCopy, Location, NullifierSet, Seal, SpentSet};

pub struct Filling {
    location: Location,
    aged: Aged,
    keys: KeyFile,
    count: u64,
}

impl Filling {
    /// Replaces the set at `location` by the `aged` nullifiers.
    pub fn new(location: &Location, aged: &Aged) -> Result<Self, Error> {
        durable::create_dir(&location.dir)?;
        let (keys, _) = write_aged_keys::<SpentSet>(location, aged)?;
        Ok(Self { location: location.clone(), aged: *aged, keys, count: aged.count })
    }

    /// Goes on after the first `count` nullifiers of the key file at `location`.
    pub fn after(location: &Location, aged: &Aged, count: u64) -> Result<Self, Error> {
        let keys = KeyFile::open(&location.key_file(), count + 1)?;
        Ok(Self { location: location.clone(), aged: *aged, keys, count })
    }

    pub fn add(&mut self, nullifiers: &[Nullifier]) -> Result<(), Error> {
        let keys: Vec<_> = nullifiers.iter().map(|nullifier| nullifier.0).collect();
        self.keys.write(self.count + 1, &keys)?;
        self.count += keys.len() as u64;
        Ok(())
    }

    /// For keys that need no check.
    pub fn into_set(self) -> Result<SpentSet, Error> {
        SpentSet::open(&self.location, &self.aged, &Seal::of(&self.keys, self.count)?)
    }

    /// Checks the keys against the root in `state`, which takes as long as building their tree.
    pub fn into_set_under(self, state: &RollupState) -> Result<SpentSet, Error> {
        durable::create_dir(&self.location.cache_dir)?;
        NullifierSet::delete(&self.location.cache_dir)?;
        if root_of(&self.keys, self.count + 1, &self.location.cache_dir)? != state.nullifier_root {
            return Err(self.keys.damaged());
        }
        self.into_set()
    }

    pub(crate) fn into_set_with_tree(self, state: &RollupState) -> Result<NullifierSet, Error> {
        NullifierSet::open(&self.location, &self.aged, state)
    }
}

impl SpentSet {
    /// Whether [`Self::upgrade`] would take the keys in `copy`.
    pub fn can_upgrade(
        location: &Location,
        copy: &KeyFileCopy,
        state: &RollupState,
    ) -> io::Result<bool> {
        durable::create_dir(&location.cache_dir)?;
        let root = || root_of(copy, state.nullifiers + 1, &location.cache_dir);
        Ok(copy.has_header()? && root()? == state.nullifier_root)
    }

    /// Opens the keys that a set with a tree left behind, and deletes that tree. They have no seal, so
    /// they are checked against the root in `state`.
    pub fn upgrade(location: &Location, aged: &Aged, state: &RollupState) -> Result<Self, Error> {
        Filling::after(location, aged, state.nullifiers)?.into_set_under(state)
    }
}
