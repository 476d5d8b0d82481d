//! The spent set with the indexed Merkle tree over it.
//!
//! The tree's leaves are derived from the set's keys, as its index is, and share its checkpoints.

mod insertion;
mod rebuild;
#[cfg(test)]
mod tests;
mod tree;

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use veil_protocol::{Aged, Digest, Nullifier, RollupState};

use self::rebuild::Rebuild;
pub(crate) use self::rebuild::root_of;
use self::tree::Tree;
use self::tree::log::Log;
use self::tree::page::GROUP_LEAVES;
use crate::file::Place;
use crate::key::key_ranges;
use crate::room::Footprint;
use crate::spent::Manifest;
use crate::spent::open::{self, CHECKED_AT_START, Derived, Site};
use crate::{Checkpoint, Error, Location, NullifierReader, SpentSet};

/// The writer's side of the set.
pub struct NullifierSet {
    spent: SpentSet,
    tree: Tree,
    root: Digest,
}

impl NullifierSet {
    /// As [`SpentSet::open`], for the set that `state` describes. It is checked against the root.
    pub fn open(location: &Location, aged: &Aged, state: &RollupState) -> Result<Self, Error> {
        open::open(location, aged, state.nullifiers, |set: &Self| set.root == state.nullifier_root)
    }

    /// A set of the `aged` nullifiers that leaves no file behind, however the process ends. The
    /// directories must exist.
    pub fn temporary(location: &Location, aged: &Aged) -> Result<Self, Error> {
        open::temporary(location, aged)
    }

    pub fn reader(&self) -> NullifierReader {
        self.spent.reader()
    }

    /// The number of nullifiers.
    pub fn count(&self) -> u64 {
        self.spent.count()
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    /// See [`SpentSet::key_file`].
    pub fn key_file(&self) -> (PathBuf, u64) {
        self.spent.key_file()
    }

    /// See [`SpentSet::checkpoint`]. Changes to leaves wait in memory until two have been saved.
    pub fn checkpoint(&self) -> Checkpoint {
        self.spent.checkpoint().with(self.tree.checkpoint())
    }

    /// Has the set's own thread do `work` on its files.
    pub(crate) fn in_background(&self, work: impl FnOnce() -> io::Result<()> + Send + 'static) {
        self.spent.in_background(Box::new(work));
    }

    fn new(spent: SpentSet, mut tree: Tree) -> Result<Self, Error> {
        if let Place::Kept(dir) = &spent.shared.place {
            tree.log = Some(Log::continue_from(dir, tree.len())?);
        }
        let root = tree.root(&*spent.shared.index.keys.file)?;
        Ok(Self { spent, tree, root })
    }

    fn check_leaves(&self, positions: Range<u64>) -> Result<(), Error> {
        let groups = Vec::from_iter(positions.step_by(GROUP_LEAVES));
        self.tree.open(&groups, &self.spent.shared.index.keys).map(drop)
    }
}

impl Derived for NullifierSet {
    /// The leaves take 32 bytes an entry, and an insertion takes 98 of the log for a lap.
    const FOOTPRINT: Footprint = Footprint {
        derived_bytes: SpentSet::FOOTPRINT.derived_bytes + Tree::BYTES_PER_LEAF,
        logged_bytes: 98,
    };

    fn delete(dir: &Path) -> io::Result<()> {
        SpentSet::delete(dir)?;
        Tree::delete(dir)
    }

    fn derive(site: Site, len: u64) -> Result<Self, Error> {
        let (rebuild, keys, location) =
            (Rebuild::new(&site.place, len)?, site.keys.clone(), site.location);
        let spent = SpentSet::sort(site, len, |sorted| rebuild.deal_leaves(sorted))?;
        Self::new(spent, rebuild.finish(&*keys, location)?)
    }

    fn resume(site: Site, manifest: &Manifest, len: u64) -> Result<Self, Error> {
        let dir = &site.location.cache_dir;
        let (tree, spent) = rayon::join(
            || Tree::resume(dir, &manifest.addition, len),
            || SpentSet::resume(site, manifest, len),
        );
        let set = Self::new(spent?, tree?)?;
        if len > CHECKED_AT_START {
            set.check_leaves(set.spent.shared.index.keys.unchecked())?;
        } else {
            key_ranges(0..len)
                .try_for_each(|(start, len)| set.check_leaves(start..start + len as u64))?;
        }
        Ok(set)
    }

    fn catch_up(&mut self, nullifiers: &[Nullifier]) -> Result<(), Error> {
        self.insert(nullifiers)
    }

    fn enter_service(&mut self) -> io::Result<()> {
        self.checkpoint().save()?;
        self.spent.start_upkeep(&[&self.tree.files.pages])
    }
}
