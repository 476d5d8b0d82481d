//! The keys, in leaf order, in one append-only file. All else is derived from it.
//!
//! The file is a magic string, a version, and 28 bytes a key. It needs no checksum of its own,
//! because a copy is only ever opened against a seal or a root, which covers every key and its position.

use std::io;
use std::path::Path;

use rayon::prelude::*;
use veil_disk::durable;

use crate::Error;
use crate::file::{DataFile, Place, Read};
use crate::key::{KEY_BYTES, Key, KeySource, key_ranges};

const MAGIC: &[u8; 8] = b"veilnull";
const VERSION: u32 = 1;
const HEADER_BYTES: u64 = 12;
const DRAFT: &str = "nullifiers.tmp";

pub struct KeyFile(DataFile);

impl KeyFile {
    /// Writes the first `count` keys of `source`. The file appears whole or not at all.
    pub fn create(path: &Path, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let draft = path.with_file_name(DRAFT);
        let dir = Place::Kept(draft.parent().expect("a file is in a directory").to_owned());
        let written = Self::write_new(&dir, source, count).and_then(|keys| keys.0.rename(path));
        if written.is_err() {
            // The usual cause is a full disk, which the draft would keep full.
            durable::remove(&draft)?;
        }
        written.map(Self)
    }

    /// As [`Self::create`], with no care for a crash.
    pub fn write_new(place: &Place, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let file = Self(place.create(DRAFT)?);
        file.0.write(0, &[MAGIC.as_slice(), &VERSION.to_le_bytes()].concat())?;
        key_ranges(0..count).try_for_each_init(Vec::new, |keys, (start, len)| {
            keys.resize(len, Key::default());
            source.read_keys(start, keys)?;
            file.write(start, keys)
        })?;
        Ok(file)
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
        if magic != *MAGIC {
            return Err(Error::DamagedKeyFile { path });
        }
        if version != VERSION {
            return Err(Error::UnknownKeyFileVersion { path, found: version, known: VERSION });
        }
        if len < Self::bytes_for(count) {
            let found = ((len - HEADER_BYTES) / KEY_BYTES as u64).saturating_sub(1);
            return Err(Error::ShortKeyFile { path, found, expected: count - 1 });
        }
        Ok(Self(file))
    }

    /// The length of a file of `count` keys.
    pub const fn bytes_for(count: u64) -> u64 {
        HEADER_BYTES + count * KEY_BYTES as u64
    }

    /// How many whole keys it holds.
    pub fn count(&self) -> io::Result<u64> {
        Ok((self.0.len()? - HEADER_BYTES) / KEY_BYTES as u64)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn damaged(&self) -> Error {
        Error::DamagedKeyFile { path: self.path().to_owned() }
    }

    pub fn to_read<'a>(&'a self, start: u64, keys: &'a mut [Key]) -> Read<'a> {
        Read { file: &self.0, offset: Self::bytes_for(start), into: keys.as_flattened_mut() }
    }

    pub fn write(&self, start: u64, keys: &[Key]) -> io::Result<()> {
        self.0.write(Self::bytes_for(start), keys.as_flattened())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    /// Drops everything after the first `count` keys, a torn last write included.
    pub fn truncate(&self, count: u64) -> io::Result<()> {
        self.0.truncate(Self::bytes_for(count))
    }
}

impl KeySource for KeyFile {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        self.0.read(Self::bytes_for(start), keys.as_flattened_mut())
    }
}
