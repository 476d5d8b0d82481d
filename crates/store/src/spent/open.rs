//! Opening a set: from its checkpoint where that gives the wanted set, and else from its keys.

use std::io;
use std::path::Path;
use std::sync::Arc;

use veil_disk::durable;
use veil_protocol::{Aged, Nullifier};

use super::checkpoint::Manifest;
use super::key_file::KeyFile;
use crate::file::Place;
use crate::key::{Key, KeySource};
use crate::room::Footprint;
use crate::{Error, Location};

/// Inserting a key takes about as long as rebuilding this many.
const REBUILT_PER_INSERTED: u64 = 32;
/// Keys that came after the checkpoint are inserted this many at a time.
const CATCH_UP_STEP: usize = 1 << 14;
/// A start checks every file of a set up to this size, which takes a fraction of a second.
pub const CHECKED_AT_START: u64 = 1 << 20;

/// A set's keys, and where the rest of it goes.
pub struct Site<'a> {
    pub location: &'a Location,
    pub place: Place,
    pub footprint: Footprint,
    pub keys: Arc<KeyFile>,
}

/// What is made from a key file: an index, alone or with a tree.
pub trait Derived: Sized {
    const FOOTPRINT: Footprint;

    /// Deletes the checkpoint, and then the other files that were derived in `dir`.
    fn delete(dir: &Path) -> io::Result<()>;

    /// Makes everything from the first `len` keys.
    fn derive(site: Site, len: u64) -> Result<Self, Error>;

    /// Goes back to `len` keys, which is between the checkpoint's floor and its length.
    fn resume(site: Site, manifest: &Manifest, len: u64) -> Result<Self, Error>;

    fn catch_up(&mut self, nullifiers: &[Nullifier]) -> Result<(), Error>;

    /// Comes last, once the set has proved to be the right one.
    fn enter_service(&mut self) -> io::Result<()>;
}

/// Opens the set of the first `count` nullifiers in the key file, and drops the later ones. If they
/// are just the `aged` ones, a file that is missing or unusable is written afresh.
pub fn open<Set: Derived>(
    location: &Location,
    aged: &Aged,
    count: u64,
    is_right: impl Fn(&Set) -> bool,
) -> Result<Set, Error> {
    durable::create_dir(&location.dir)?;
    durable::create_dir(&location.cache_dir)?;
    let mut set = match load(location, count + 1, &is_right) {
        Err(Error::DamagedKeyFile { .. } | Error::ShortKeyFile { .. }) if count == aged.count => {
            let (keys, place) = write_aged_keys::<Set>(location, aged)?;
            let site = Site { location, place, footprint: Set::FOOTPRINT, keys: keys.into() };
            Some(Set::derive(site, count + 1)?).filter(is_right).ok_or(Error::WrongAgedRoot)?
        }
        loaded => loaded?,
    };
    set.enter_service()?;
    Ok(set)
}

/// Replaces all of a set's files by a key file. Also says where the rest would go.
pub fn write_aged_keys<Set: Derived>(
    location: &Location,
    aged: &Aged,
) -> Result<(KeyFile, Place), Error> {
    durable::create_dir(&location.cache_dir)?;
    durable::remove(&location.key_file())?;
    let place = clear_cache::<Set>(location, aged.count, aged.count)?;
    Ok((KeyFile::create(&location.key_file(), aged, aged.count + 1)?, place))
}

/// A set of the `aged` nullifiers that leaves no file behind, however the process ends.
pub fn temporary<Set: Derived>(location: &Location, aged: &Aged) -> Result<Set, Error> {
    let (on_disk, footprint) = (Place::Nameless(location.cache_dir.clone()), Set::FOOTPRINT);
    let place = location.choose(on_disk, footprint, aged.count, aged.count)?;
    let keys = KeyFile::write_new(&Place::Nameless(location.dir.clone()), aged, aged.count + 1)?;
    Set::derive(Site { location, place, footprint, keys: Arc::new(keys) }, aged.count + 1)
}

fn load<Set: Derived>(
    location: &Location,
    len: u64,
    is_right: &impl Fn(&Set) -> bool,
) -> Result<Set, Error> {
    let keys = Arc::new(KeyFile::open(&location.key_file(), len)?);
    let site = |place| Site { location, place, footprint: Set::FOOTPRINT, keys: keys.clone() };
    let resumed = resume(site(Place::Kept(location.cache_dir.clone())), len, is_right);
    let resumed = resumed.unwrap_or_else(|error| {
        tracing::warn!(%error, "the nullifier set's checkpoint is of no use");
        None
    });
    let set = match resumed {
        Some(set) => set,
        None => {
            tracing::info!(nullifiers = len - 1, "rebuilding the nullifier set");
            let set = Set::derive(site(clear_cache::<Set>(location, len, 0)?), len)?;
            Some(set).filter(is_right).ok_or_else(|| keys.damaged())?
        }
    };
    keys.truncate(len)?;
    Ok(set)
}

/// `None` if there is no checkpoint, if it is too late, or if a rebuild would be quicker.
fn resume<Set: Derived>(
    site: Site,
    len: u64,
    is_right: &impl Fn(&Set) -> bool,
) -> Result<Option<Set>, Error> {
    let (dir, keys) = (&site.location.cache_dir, site.keys.clone());
    let Some(manifest) = Manifest::read(dir)? else { return Ok(None) };
    let saved_len = len.min(manifest.len());
    if len < manifest.floor || len - saved_len > len / REBUILT_PER_INSERTED {
        return Ok(None);
    }
    let mut set = Set::resume(site, &manifest, saved_len)?;
    for start in (saved_len..len).step_by(CATCH_UP_STEP) {
        let mut later = vec![Key::default(); CATCH_UP_STEP.min((len - start) as usize)];
        keys.read_keys(start, &mut later)?;
        set.catch_up(&later.into_iter().map(Nullifier).collect::<Vec<_>>())?;
    }
    is_right(&set).then_some(Some(set)).ok_or_else(|| Error::damaged_cache(dir))
}

/// Deletes the derived files, and says where those of `count` keys go. See [`Location::choose`].
fn clear_cache<Set: Derived>(
    location: &Location,
    count: u64,
    unwritten: u64,
) -> Result<Place, Error> {
    Set::delete(&location.cache_dir)?;
    location.choose(Place::Kept(location.cache_dir.clone()), Set::FOOTPRINT, count, unwritten)
}
