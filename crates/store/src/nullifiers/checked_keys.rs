//! The key file with a checksum for every 128 keys, for readers that cannot ask the tree.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::file::DataFile;
use super::key_file::KeyFile;
use super::{Key, KeySource};
use crate::Error;

pub const KEYS_PER_CHECKSUM: usize = 128;
const SPAN: u64 = KEYS_PER_CHECKSUM as u64;

pub type Checksum = [u8; 4];

pub struct CheckedKeys {
    pub file: Arc<KeyFile>,
    pub checksums: DataFile,
    tail: ArcSwap<Tail>,
}

/// The last keys, too few for a checksum.
struct Tail {
    start: u64,
    keys: Vec<Key>,
}

/// Any keys left over at the end get none.
pub fn checksums_of(keys: &[Key]) -> Vec<Checksum> {
    let spans = keys.chunks_exact(KEYS_PER_CHECKSUM);
    spans.map(|keys| crc32fast::hash(keys.as_flattened()).to_le_bytes()).collect()
}

/// Where the checksum that covers `position` is.
pub fn checksum_offset(position: u64) -> u64 {
    position / SPAN * size_of::<Checksum>() as u64
}

impl CheckedKeys {
    /// The first `len` keys. The caller must check those in [`Self::unchecked`] against the tree.
    pub fn new(file: Arc<KeyFile>, checksums: DataFile, len: u64) -> io::Result<Self> {
        let mut tail =
            Tail { start: len - len % SPAN, keys: vec![Key::default(); (len % SPAN) as usize] };
        file.read_keys(tail.start, &mut tail.keys)?;
        Ok(Self { file, checksums, tail: ArcSwap::from_pointee(tail) })
    }

    /// The positions that no checksum covers yet.
    pub fn unchecked(&self) -> Range<u64> {
        let tail = self.tail.load();
        tail.start..tail.start + tail.keys.len() as u64
    }

    pub fn key(&self, position: u64) -> Result<Key, Error> {
        let tail = self.tail.load();
        match position.checked_sub(tail.start) {
            Some(at) => tail.keys.get(at as usize).copied().ok_or_else(|| self.file.damaged()),
            None => Ok(self.read(position..position + 1)?[0]),
        }
    }

    pub fn read(&self, positions: Range<u64>) -> Result<Vec<Key>, Error> {
        let tail = self.tail.load();
        let start = positions.start - positions.start % SPAN;
        let end = positions.end.next_multiple_of(SPAN).min(tail.start + tail.keys.len() as u64);
        let mut keys = vec![Key::default(); (end - start) as usize];
        self.file.read_keys(start, &mut keys)?;

        let (covered, last) = keys.split_at((end.min(tail.start) - start) as usize);
        let mut stored = vec![Checksum::default(); covered.len() / KEYS_PER_CHECKSUM];
        self.checksums.read(checksum_offset(start), stored.as_flattened_mut())?;
        if stored != checksums_of(covered) || !tail.keys.starts_with(last) {
            return Err(self.file.damaged());
        }
        keys.truncate((positions.end - start) as usize);
        keys.drain(..(positions.start - start) as usize);
        Ok(keys)
    }

    /// Only one thread may append.
    pub fn append(&self, new: &[Key]) -> io::Result<()> {
        let tail = self.tail.load();
        self.file.write(tail.start + tail.keys.len() as u64, new)?;
        let keys = [&tail.keys, new].concat();
        let checksums = checksums_of(&keys);
        self.checksums.write(checksum_offset(tail.start), checksums.as_flattened())?;
        let covered = checksums.len() * KEYS_PER_CHECKSUM;
        let tail = Tail { start: tail.start + covered as u64, keys: keys[covered..].to_vec() };
        self.tail.store(Arc::new(tail));
        Ok(())
    }
}
