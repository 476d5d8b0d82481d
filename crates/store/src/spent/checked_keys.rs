//! The key file with a checksum for every 128 keys. The hash of the checksums stands for the whole set.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwap;
use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;

use super::key_file::{KeyFile, KeyFileCopy};
use crate::Error;
use crate::file::DataFile;
use crate::key::{Key, KeySource, key_ranges};

const KEYS_PER_CHECKSUM: usize = 128;
const SPAN: u64 = KEYS_PER_CHECKSUM as u64;
/// The checksums are read this many bytes at a time to be hashed.
const HASHED_STEP_BYTES: u64 = 1 << 20;

type Checksum = [u8; 4];

/// Names a set's nullifiers and their order. It shows damage, but not forgery.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub count: u64,
    /// The hash of the checksums, and then of the last keys, which are too few to have a checksum.
    hash: [u8; 32],
}

/// The hash of the checksums of the first `len` keys.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ChecksumsHash {
    pub len: u64,
    hash: [u8; 32],
}

pub struct CheckedKeys {
    pub file: Arc<KeyFile>,
    checksums: DataFile,
    tail: ArcSwap<Tail>,
}

/// The last keys, too few for a checksum.
struct Tail {
    start: u64,
    keys: Vec<Key>,
    /// It has taken in the checksums of all the keys before.
    hasher: blake3::Hasher,
}

/// Any keys left over at the end get none.
fn checksums_of(keys: &[Key]) -> Vec<Checksum> {
    let spans = keys.chunks_exact(KEYS_PER_CHECKSUM);
    spans.map(|keys| crc32fast::hash(keys.as_flattened()).to_le_bytes()).collect()
}

/// Where the checksum that covers `position` is.
fn checksum_offset(position: u64) -> u64 {
    position / SPAN * size_of::<Checksum>() as u64
}

/// For `keys` from position `start`, at which a checksum begins.
pub fn write_checksums(file: &DataFile, start: u64, keys: &[Key]) -> io::Result<()> {
    file.write(checksum_offset(start), checksums_of(keys).as_flattened())
}

fn hash_checksums(file: &DataFile, len: u64) -> io::Result<blake3::Hasher> {
    let (mut hasher, mut step, end) = (blake3::Hasher::new(), Vec::new(), checksum_offset(len));
    for offset in (0..end).step_by(HASHED_STEP_BYTES as usize) {
        step.resize(HASHED_STEP_BYTES.min(end - offset) as usize, 0);
        file.read(offset, &mut step)?;
        hasher.update(&step);
    }
    Ok(hasher)
}

impl Seal {
    /// Whether a set with this seal would open from `copy`.
    pub fn fits(&self, copy: &KeyFileCopy) -> io::Result<bool> {
        Ok(copy.has_header()? && Self::of(copy, self.count)? == *self)
    }

    /// That of the first `count` nullifiers of `source`. It reads them all, on every core.
    pub(crate) fn of(source: &impl KeySource, count: u64) -> io::Result<Self> {
        let ranges = key_ranges(0..count + 1).map_init(Vec::new, |keys, (start, len)| {
            keys.resize(len, Key::default());
            source.read_keys(start, keys).map(|()| checksums_of(keys))
        });
        let mut hasher = blake3::Hasher::new();
        for checksums in ranges.collect::<io::Result<Vec<_>>>()? {
            hasher.update(checksums.as_flattened());
        }
        Ok(Tail::read(source, count + 1, hasher)?.seal())
    }
}

impl ChecksumsHash {
    pub fn check(&self, checksums: &DataFile) -> Result<(), Error> {
        let is_sound = hash_checksums(checksums, self.len)?.finalize() == self.hash;
        is_sound.then_some(()).ok_or_else(|| Error::damaged_cache(checksums.path()))
    }
}

impl Tail {
    fn read(source: &impl KeySource, len: u64, hasher: blake3::Hasher) -> io::Result<Self> {
        let (start, mut keys) = (len - len % SPAN, vec![Key::default(); (len % SPAN) as usize]);
        source.read_keys(start, &mut keys)?;
        Ok(Self { start, keys, hasher })
    }

    fn end(&self) -> u64 {
        self.start + self.keys.len() as u64
    }

    fn seal(&self) -> Seal {
        let hash = self.hasher.clone().update(self.keys.as_flattened()).finalize().into();
        Seal { count: self.end() - 1, hash }
    }
}

impl CheckedKeys {
    /// The first `len` keys. The caller must check the [`Self::seal`], or else check the keys in
    /// [`Self::unchecked`] against a tree.
    pub fn new(file: Arc<KeyFile>, checksums: DataFile, len: u64) -> io::Result<Self> {
        let tail = Tail::read(&*file, len, hash_checksums(&checksums, len)?)?;
        Ok(Self { file, checksums, tail: ArcSwap::from_pointee(tail) })
    }

    pub fn seal(&self) -> Seal {
        self.tail.load().seal()
    }

    pub fn checksums_hash(&self) -> ChecksumsHash {
        let tail = self.tail.load();
        ChecksumsHash { len: tail.end(), hash: tail.hasher.finalize().into() }
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync()?;
        self.checksums.sync()
    }

    /// The positions that no checksum covers yet.
    pub fn unchecked(&self) -> Range<u64> {
        let tail = self.tail.load();
        tail.start..tail.end()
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
        let end = positions.end.next_multiple_of(SPAN).min(tail.end());
        let mut keys = vec![Key::default(); (end - start) as usize];
        self.file.read_keys(start, &mut keys)?;

        let (covered, last) = keys.split_at((end.min(tail.start) - start) as usize);
        let mut stored = vec![Checksum::default(); covered.len() / KEYS_PER_CHECKSUM];
        self.checksums.read(checksum_offset(start), stored.as_flattened_mut())?;
        if stored != checksums_of(covered) || !tail.keys.starts_with(last) {
            // The keys may be the only copy, so they are blamed only if the checksums are sound.
            self.checksums_hash().check(&self.checksums)?;
            return Err(self.file.damaged());
        }
        keys.truncate((positions.end - start) as usize);
        keys.drain(..(positions.start - start) as usize);
        Ok(keys)
    }

    /// Only one thread may append.
    pub fn append(&self, new: &[Key]) -> io::Result<()> {
        let tail = self.tail.load();
        self.file.write(tail.end(), new)?;
        let keys = [&tail.keys, new].concat();
        let checksums = checksums_of(&keys);
        self.checksums.write(checksum_offset(tail.start), checksums.as_flattened())?;
        let covered = checksums.len() * KEYS_PER_CHECKSUM;
        let mut hasher = tail.hasher.clone();
        hasher.update(checksums.as_flattened());
        let (start, keys) = (tail.start + covered as u64, keys[covered..].to_vec());
        self.tail.store(Arc::new(Tail { start, keys, hasher }));
        Ok(())
    }
}
