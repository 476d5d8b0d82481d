//! The only part of the nullifier set that is kept: its keys, in leaf order, in one append-only file.
//!
//! The file is a magic string, a version, and 28 bytes a key. It needs no checksum of its own,
//! because it is only ever opened against a root that commits to every key and its position.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use super::{KEY_BYTES, Key, KeySource, key_ranges};
use crate::Error;
use veil_disk::durable;

const MAGIC: &[u8; 8] = b"veilnull";
const VERSION: u32 = 1;
const HEADER_BYTES: u64 = 12;

pub struct KeyFile {
    file: File,
    path: PathBuf,
}

impl KeyFile {
    /// Writes the first `count` keys of `source`. The file appears whole or not at all.
    pub fn create(path: &Path, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let draft_path = path.with_extension("tmp");
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&draft_path);
        let draft = Self { file: file.map_err(durable::at(&draft_path))?, path: draft_path };
        if let Err(error) = draft.fill(source, count).and_then(|()| draft.sync()) {
            // The usual cause is a full disk, which the draft would keep full.
            durable::remove(&draft.path)?;
            return Err(error);
        }
        durable::rename(&draft.path, path)?;
        Ok(Self { path: path.to_owned(), ..draft })
    }

    /// As [`Self::create`], for a file in `dir` that has no name and vanishes when it is closed.
    pub fn temporary(dir: &Path, source: &impl KeySource, count: u64) -> io::Result<Self> {
        let keys = Self {
            file: tempfile::tempfile_in(dir).map_err(durable::at(dir))?,
            path: dir.to_owned(),
        };
        keys.fill(source, count)?;
        Ok(keys)
    }

    fn fill(&self, source: &impl KeySource, count: u64) -> io::Result<()> {
        let header = [MAGIC.as_slice(), &VERSION.to_le_bytes()].concat();
        self.file.write_all_at(&header, 0).map_err(durable::at(&self.path))?;
        key_ranges(count).try_for_each_init(Vec::new, |keys, (start, len)| {
            keys.resize(len, Key::default());
            source.read_keys(start, keys)?;
            self.write(start, keys)
        })
    }

    /// Opens a file that holds at least `count` keys, of which the first is the sentinel.
    pub fn open(path: &Path, count: u64) -> Result<Self, Error> {
        let path = path.to_owned();
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Err(Error::ShortKeyFile { path, found: 0, expected: count - 1 });
            }
            opened => opened.map_err(durable::at(&path))?,
        };
        let len = file.metadata().map_err(durable::at(&path))?.len();

        let mut header = [0; HEADER_BYTES as usize];
        if len >= HEADER_BYTES {
            file.read_exact_at(&mut header, 0).map_err(durable::at(&path))?;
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
        Ok(Self { file, path })
    }

    /// The length of a file of `count` keys.
    pub const fn bytes_for(count: u64) -> u64 {
        HEADER_BYTES + count * KEY_BYTES as u64
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn key(&self, position: u64) -> io::Result<Key> {
        let mut key = [Key::default()];
        self.read_keys(position, &mut key)?;
        Ok(key[0])
    }

    pub fn write(&self, start: u64, keys: &[Key]) -> io::Result<()> {
        self.file
            .write_all_at(keys.as_flattened(), Self::bytes_for(start))
            .map_err(durable::at(&self.path))
    }

    /// Drops everything after the first `count` keys, a torn last write included.
    pub fn truncate(&self, count: u64) -> io::Result<()> {
        self.file.set_len(Self::bytes_for(count)).map_err(durable::at(&self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(durable::at(&self.path))
    }
}

impl KeySource for KeyFile {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        self.file
            .read_exact_at(keys.as_flattened_mut(), Self::bytes_for(start))
            .map_err(durable::at(&self.path))
    }
}
