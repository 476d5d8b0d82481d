//! Opening a set: from its checkpoint where that leads to the wanted root, and else from its keys.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use veil_disk::durable;
use veil_protocol::{Aged, Digest, Nullifier, RollupState};

use super::checked_keys::CheckedKeys;
use super::checkpoint::{Checkpoints, Manifest};
use super::file::{DataFile, Place};
use super::index::{Index, SHARDS, Shard, Space};
use super::key_file::KeyFile;
use super::rebuild::Rebuild;
use super::sweep::Sweep;
use super::tree::log::{self, Log};
use super::tree::page::GROUP_LEAVES;
use super::tree::{LeafFiles, Tree};
use super::upkeep::Upkeep;
use super::{Key, KeySource, Location, NullifierSet, Shared, key_ranges};
use crate::Error;

const LEAVES: &str = "leaves";
const ROOTS: &str = "roots";
const INDEX: &str = "index";
const CHECKSUMS: &str = "checksums";

/// Inserting a key takes about as long as rebuilding this many.
const REBUILT_PER_INSERTED: u64 = 32;
/// Keys that came after the checkpoint are inserted this many at a time.
const CATCH_UP_STEP: usize = 1 << 14;
/// A start checks every file of a set up to this size, which takes a fraction of a second.
const CHECKED_AT_START: u64 = 1 << 20;

impl NullifierSet {
    /// Opens the set that `state` describes, and checks it against the state's root. That takes
    /// seconds after a [`Self::checkpoint`], and otherwise time in proportion to the set.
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
        let place = clear_cache(location, aged.count, aged.count)?;
        let keys = KeyFile::create(&location.key_file(), aged, aged.count + 1)?;
        let set = Self::derive(location, place, Arc::new(keys), aged.count + 1)?;
        if set.root != state.nullifier_root {
            return Err(Error::WrongAgedRoot);
        }
        set.into_service()
    }

    /// A set of the `aged` nullifiers that leaves no file behind, however the process ends. The
    /// directories must exist.
    pub fn temporary(location: &Location, aged: &Aged) -> Result<Self, Error> {
        let on_disk = Place::Nameless(location.cache_dir.clone());
        let place = location.choose(on_disk, aged.count, aged.count)?;
        let keys =
            KeyFile::write_new(&Place::Nameless(location.dir.clone()), aged, aged.count + 1)?;
        Self::derive(location, place, Arc::new(keys), aged.count + 1)
    }

    fn load(location: &Location, state: &RollupState) -> Result<Self, Error> {
        let (len, root) = (state.nullifiers + 1, state.nullifier_root);
        let keys = Arc::new(KeyFile::open(&location.key_file(), len)?);
        let resumed = Self::resume(location, &keys, len, root).unwrap_or_else(|error| {
            tracing::warn!(%error, "the nullifier set's checkpoint is of no use");
            None
        });
        let set = match resumed {
            Some(set) => set,
            None => {
                tracing::info!(nullifiers = state.nullifiers, "rebuilding the nullifier set");
                Self::derive(location, clear_cache(location, len, 0)?, keys.clone(), len)?
            }
        };
        if set.root != root {
            return Err(keys.damaged());
        }
        keys.truncate(len)?;
        set.into_service()
    }

    /// `None` if there is no checkpoint, if it is too late, or if a rebuild would be quicker.
    fn resume(
        location: &Location,
        keys: &Arc<KeyFile>,
        len: u64,
        root: Digest,
    ) -> Result<Option<Self>, Error> {
        let dir = &location.cache_dir;
        let Some(manifest) = Manifest::read(dir)? else { return Ok(None) };
        let saved_len = len.min(manifest.len);
        if len < manifest.floor || len - saved_len > len / REBUILT_PER_INSERTED {
            return Ok(None);
        }
        let file = |name| DataFile::open(dir.join(name));
        let checked = CheckedKeys::new(keys.clone(), file(CHECKSUMS)?, saved_len)?;
        let (leaves, index) =
            (LeafFiles { pages: file(LEAVES)?, roots: file(ROOTS)? }, file(INDEX)?);
        let (tree, index) = rayon::join(
            || Tree::resume(leaves, &manifest.tree, saved_len, dir),
            || Index::open(checked, index, manifest.runs),
        );
        let mut set = Self::new(location, Place::Kept(dir.clone()), tree?, index?)?;
        set.index_sweep = Sweep::starting_at(manifest.index_sweep);
        let leads_to = |set: &Self, root| {
            (set.root == root).then_some(()).ok_or_else(|| Error::damaged_cache(dir))
        };
        leads_to(&set, if saved_len < len { manifest.root } else { root })?;
        set.check_files()?;

        for start in (saved_len..len).step_by(CATCH_UP_STEP) {
            let mut later = vec![Key::default(); CATCH_UP_STEP.min((len - start) as usize)];
            keys.read_keys(start, &mut later)?;
            set.insert(&later.into_iter().map(Nullifier).collect::<Vec<_>>())?;
        }
        leads_to(&set, root).map(|()| Some(set))
    }

    fn check_files(&self) -> Result<(), Error> {
        let (index, len) = (&self.shared.index, self.tree.len());
        let open_groups = |positions: Range<u64>| {
            self.tree.open(&Vec::from_iter(positions.step_by(GROUP_LEAVES)), &index.keys).map(drop)
        };
        if len > CHECKED_AT_START {
            return open_groups(index.keys.unchecked());
        }
        (0..SHARDS).into_par_iter().try_for_each(|shard| index.run(shard).entries().map(drop))?;
        key_ranges(0..len).try_for_each(|(start, len)| {
            index.keys.read(start..start + len as u64)?;
            open_groups(start..start + len as u64)
        })
    }

    fn derive(
        location: &Location,
        place: Place,
        keys: Arc<KeyFile>,
        len: u64,
    ) -> Result<Self, Error> {
        let leaves = LeafFiles { pages: place.create(LEAVES)?, roots: place.create(ROOTS)? };
        let (space, checksums) = (Space::new(place.create(INDEX)?, &[]), place.create(CHECKSUMS)?);
        let rebuild = Rebuild {
            source: &*keys,
            count: len,
            location,
            leaves: &leaves,
            checksums: &checksums,
        };
        let (page_roots, shards) = rebuild.run(|entries| Shard::create(&space, entries, len))?;
        let index = Index::new(CheckedKeys::new(keys, checksums, len)?, space, shards);
        let set = Self::new(location, place, Tree::new(leaves, len, page_roots), index)?;
        if set.shared.budget(len).index_is_resident {
            let index = &set.shared.index;
            (0..SHARDS).into_par_iter().try_for_each(|shard| index.run(shard).make_resident())?;
        }
        Ok(set)
    }

    fn new(location: &Location, place: Place, mut tree: Tree, index: Index) -> Result<Self, Error> {
        let mut checkpoints = None;
        if let Place::Kept(dir) = &place {
            tree.log = Some(Log::continue_from(dir, tree.len())?);
            let runs = (0..SHARDS).map(|shard| index.run(shard)).collect();
            checkpoints = Some(Checkpoints::new(dir, tree.len(), runs));
        }
        let (root, location) = (tree.root(&*index.keys.file)?, location.clone());
        let shared = Arc::new(Shared {
            index,
            leaves: tree.files.clone(),
            location,
            place,
            checkpoints,
            damage: Default::default(),
        });
        let checkpointed_len = tree.len();
        Ok(Self {
            shared,
            tree,
            root,
            index_sweep: Sweep::default(),
            checkpointed_len,
            upkeep: None,
        })
    }

    /// For a set with the right root.
    fn into_service(mut self) -> Result<Self, Error> {
        self.checkpoint().save()?;
        let written_back = match &self.shared.place {
            Place::Kept(dir) => vec![dir.join(LEAVES), dir.join(INDEX)],
            _ => {
                let dir = self.shared.location.cache_dir.display();
                tracing::warn!(
                    "{dir} is too small for the nullifier set, so every start rebuilds it in memory"
                );
                Vec::new()
            }
        };
        self.upkeep = Some(Upkeep::start(&self.shared, written_back)?);
        Ok(self)
    }
}

/// Deletes the derived files, and says where those of `count` keys go. See [`Location::choose`].
fn clear_cache(location: &Location, count: u64, unwritten: u64) -> Result<Place, Error> {
    let dir = &location.cache_dir;
    Manifest::delete(dir)?;
    log::delete_up_to(dir, u64::MAX)?;
    [LEAVES, ROOTS, INDEX, CHECKSUMS]
        .iter()
        .try_for_each(|name| durable::remove(&dir.join(name)))?;
    location.choose(Place::Kept(dir.clone()), count, unwritten)
}

/// The root over the first `count` keys of `source`.
pub(crate) fn root_of(
    source: &impl KeySource,
    count: u64,
    scratch_dir: &Path,
) -> io::Result<Digest> {
    let location = &Location::new(scratch_dir);
    let place = location.scratch(count.saturating_mul(Tree::BYTES_PER_LEAF));
    let leaves = LeafFiles { pages: place.create(LEAVES)?, roots: place.create(ROOTS)? };
    let checksums = place.create(CHECKSUMS)?;
    let rebuild = Rebuild { source, count, location, leaves: &leaves, checksums: &checksums };
    let (page_roots, _) = rebuild.run(|_| Ok(()))?;
    Ok(Tree::new(leaves, count, page_roots).root(source)?)
}
