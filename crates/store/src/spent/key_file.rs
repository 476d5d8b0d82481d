//! The keys, in leaf order, in one append-only file. All else is derived from it.
//!
//! The file is a magic string, a version, and 28 bytes a key. It needs no checksum of its own,
//! because a copy is only ever opened against a seal or a root, which covers every key and its position.
//!
//! A file that no replica copies may hold the seed of a chain's aged keys in their place.

use std::io;
use std::path::Path;

use rayon::prelude::*;
use veil_disk::durable;
use veil_protocol::Aged;

use crate::Error;
use crate::aged_keys::make_keys;
use crate::file::{DataFile, Place, Read};
use crate::key::{KEY_BYTES, Key, KeySource, key_ranges};

const MAGIC: &[u8; 8] = b"veilnull";
const SEEDED_MAGIC: &[u8; 8] = b"veilseed";
/// No checksum covers it. So every version has an odd number of ones, and a flipped bit gives none.
const VERSION: u32 = 1;
const HEADER_BYTES: u64 = 12;
const SEED_BYTES: u64 = 40;
const DRAFT: &str = "nullifiers.tmp";

pub struct KeyFile {
    file: DataFile,
    /// It gives the sentinel and the keys that are left out after it.
    seed: Option<Aged>,
}

impl KeyFile {
    /// Writes the first `count` keys of `source`. The file appears whole or not at all.
    pub fn create(path: &Path, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let draft = path.with_file_name(DRAFT);
        let dir = Place::Kept(draft.parent().expect("a file is in a directory").to_owned());
        let written = Self::write_new(&dir, source, count).and_then(|keys| keys.file.rename(path));
        if written.is_err() {
            // The usual cause is a full disk, which the draft would keep full.
            durable::remove(&draft)?;
        }
        written.map(|file| Self { file, seed: None })
    }

    /// Writes a file that has the `aged` keys by their seed.
    pub fn create_seeded(path: &Path, aged: &Aged) -> Result<Self, Error> {
        durable::write(path, &borsh::to_vec(&(SEEDED_MAGIC, VERSION, aged))?)?;
        Self::open(path, aged.count + 1)
    }

    /// Like [`Self::create`], but not safe against a crash.
    pub fn write_new(place: &Place, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let new = Self { file: place.create(DRAFT)?, seed: None };
        new.file.write(0, &borsh::to_vec(&(MAGIC, VERSION))?)?;
        key_ranges(0..count).try_for_each_init(Vec::new, |keys, (start, len)| {
            keys.resize(len, Key::default());
            source.read_keys(start, keys)?;
            new.write(start, keys)
        })?;
        Ok(new)
    }

    /// Opens a file that holds at least `count` keys, of which the first is the sentinel.
    pub fn open(path: &Path, count: u64) -> Result<Self, Error> {
        let path = path.to_owned();
        let file = match DataFile::open(path.clone()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Error::ShortKeyFile { path, found: 0, expected: count - 1 });
            }
            opened => opened?,
        };
        let len = file.len()?;

        let mut header = [0; HEADER_BYTES as usize];
        if len >= HEADER_BYTES {
            file.read(0, &mut header)?;
        }
        let [magic @ .., a, b, c, d] = header;
        let version = u32::from_le_bytes([a, b, c, d]);
        let is_seeded = magic == *SEEDED_MAGIC && len >= HEADER_BYTES + SEED_BYTES;
        if (magic != *MAGIC && !is_seeded) || version.count_ones().is_multiple_of(2) {
            return Err(Error::DamagedKeyFile { path });
        }
        if version != VERSION {
            return Err(Error::UnknownKeyFileVersion { path, found: version, known: VERSION });
        }
        let mut keys = Self { file, seed: None };
        if is_seeded {
            let mut seed = [0; SEED_BYTES as usize];
            keys.file.read(HEADER_BYTES, &mut seed)?;
            keys.seed = Some(borsh::from_slice(&seed)?);
        }
        match keys.count()? {
            _ if keys.left_out() > count => Err(keys.damaged()),
            found if found < count => Err(Error::ShortKeyFile {
                path,
                found: found.saturating_sub(1),
                expected: count - 1,
            }),
            _ => Ok(keys),
        }
    }

    /// Its length when it holds `count` keys.
    pub fn bytes_for(&self, count: u64) -> u64 {
        let stored = count.saturating_sub(self.left_out());
        HEADER_BYTES + self.seed.map_or(0, |_| SEED_BYTES) + stored * KEY_BYTES as u64
    }

    /// How many whole keys it holds.
    pub fn count(&self) -> io::Result<u64> {
        let stored = (self.file.len()? - self.bytes_for(0)) / KEY_BYTES as u64;
        Ok(stored.saturating_add(self.left_out()))
    }

    pub fn path(&self) -> &Path {
        self.file.path()
    }

    pub fn damaged(&self) -> Error {
        Error::DamagedKeyFile { path: self.path().to_owned() }
    }

    /// Fills in those of `keys` that the seed gives, and returns the read that gives any others.
    pub fn to_read<'a>(&'a self, start: u64, keys: &'a mut [Key]) -> Option<Read<'a>> {
        let left_out = self.left_out().saturating_sub(start).min(keys.len() as u64);
        let (made, stored) = keys.split_at_mut(left_out as usize);
        self.seed.iter().filter(|_| left_out > 0).for_each(|aged| make_keys(aged, start, made));
        let (file, offset, into) = (&self.file, self.bytes_for(start), stored.as_flattened_mut());
        (!into.is_empty()).then_some(Read { file, offset, into })
    }

    pub fn write(&self, start: u64, keys: &[Key]) -> io::Result<()> {
        self.file.write(self.bytes_for(start), keys.as_flattened())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Drops everything after the first `count` keys, a torn last write included.
    pub fn truncate(&self, count: u64) -> io::Result<()> {
        self.file.truncate(self.bytes_for(count))
    }

    fn left_out(&self) -> u64 {
        self.seed.map_or(0, |aged| aged.count.saturating_add(1))
    }
}

impl KeySource for KeyFile {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        self.to_read(start, keys).map_or(Ok(()), |read| read.file.read(read.offset, read.into))
    }
}

/// Reads a key file with no seed at an offset, wherever its bytes are.
pub struct KeyFileCopy<'a>(pub &'a (dyn Fn(u64, &mut [u8]) -> io::Result<()> + Sync));

impl KeyFileCopy<'_> {
    pub(crate) fn has_header(&self) -> io::Result<bool> {
        let mut header = [0; HEADER_BYTES as usize];
        self.0(0, &mut header)?;
        Ok(borsh::to_vec(&(MAGIC, VERSION))? == header)
    }
}

impl KeySource for KeyFileCopy<'_> {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        self.0(HEADER_BYTES + start * KEY_BYTES as u64, keys.as_flattened_mut())
    }
}
