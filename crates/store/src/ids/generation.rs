//! One generation of ids: a set of keys like the nullifiers', and a file of outcomes in the same order.
//!
//! That file is a magic string, a version and a zero checksum, and then a record an id: its outcome, and
//! a CRC-32 of the checksum before, its key and its outcome. So a look-up checks what it reads, and the
//! last checksum names the whole file.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::durable;
use veil_protocol::{Aged, Nullifier};

use crate::file::{DataFile, Place};
use crate::key::{Key, KeySource};
use crate::spent::open::CHECKED_AT_START;
use crate::{Checkpoint, Error, KeyFileCopy, Location, NullifierReader, Seal, SpentSet};

/// Those of an id's outcome. A final row has more.
pub const OUTCOME_BYTES: usize = 16;
const HEADER: &[u8; 16] = b"veilends\x01\0\0\0\0\0\0\0";
const CHECKED_AT_ONCE: usize = 1 << 16;

/// Fills a buffer from an offset of the file with this name.
pub type ReadFile<'a> = &'a (dyn Fn(&str, u64, &mut [u8]) -> io::Result<()> + Sync);

type Checksum = [u8; 4];

pub struct Generation<const BYTES: usize> {
    pub number: u64,
    keys: SpentSet,
    outcomes: Arc<DataFile>,
    last_checksum: Checksum,
}

pub struct GenerationReader<const BYTES: usize> {
    pub number: u64,
    keys: NullifierReader,
    outcomes: Arc<DataFile>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenerationSeal<const BYTES: usize> {
    pub number: u64,
    keys: Seal,
    last_checksum: Checksum,
}

impl<const BYTES: usize> Generation<BYTES> {
    /// Replaces any files that a generation of this `number` has left.
    pub fn create(location: &Location, number: u64) -> Result<Self, Error> {
        let keys =
            SpentSet::at_genesis(&keys_location::<BYTES>(location, number), &Aged::default())?;
        let outcomes = Place::Kept(location.dir.clone()).create(&outcomes_name::<BYTES>(number))?;
        outcomes.write(0, HEADER)?;
        durable::sync_dir(&location.dir)?;
        Ok(Self { number, keys, outcomes: outcomes.into(), last_checksum: Checksum::default() })
    }

    pub fn open(location: &Location, seal: &GenerationSeal<BYTES>) -> Result<Self, Error> {
        let GenerationSeal { number, last_checksum, .. } = *seal;
        let path = location.dir.join(outcomes_name::<BYTES>(number));
        let damaged = || Error::DamagedOutcomes { path: path.clone() };
        let outcomes = match DataFile::open(path.clone()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(damaged()),
            opened => opened?,
        };
        let end = offset_of::<BYTES>(seal.keys.count);
        if outcomes.len()? < end {
            return Err(damaged());
        }
        let (mut header, mut checksum) = ([0; HEADER.len()], Checksum::default());
        outcomes.read(0, &mut header)?;
        outcomes.read(end - checksum.len() as u64, &mut checksum)?;
        if header != *HEADER || checksum != last_checksum {
            return Err(damaged());
        }
        outcomes.truncate(end)?;
        let keys = SpentSet::open(
            &keys_location::<BYTES>(location, number),
            &Aged::default(),
            &seal.keys,
        )?;
        if seal.keys.count <= CHECKED_AT_START {
            let key_file = DataFile::open(keys.key_file().0)?;
            let copy = KeyFileCopy(&|offset, into| key_file.read(offset, into));
            if !seal.fits_outcomes(&copy, |offset, into| outcomes.read(offset, into))? {
                return Err(damaged());
            }
        }
        Ok(Self { number, keys, outcomes: outcomes.into(), last_checksum })
    }

    pub fn count(&self) -> u64 {
        self.keys.count()
    }

    pub fn append(&mut self, ids: &[(Key, [u8; BYTES])]) -> Result<(), Error> {
        let (mut records, mut checksum) = (Vec::new(), self.last_checksum);
        for (key, outcome) in ids {
            checksum = checksum_of(&checksum, key, outcome);
            records.extend(outcome.iter().chain(&checksum));
        }
        // The outcomes go first: a reader that finds a key then reads its outcome.
        self.outcomes.write(offset_of::<BYTES>(self.count()), &records)?;
        self.keys.append(&Vec::from_iter(ids.iter().map(|(key, _)| Nullifier(*key))))?;
        self.last_checksum = checksum;
        Ok(())
    }

    pub fn reader(&self) -> GenerationReader<BYTES> {
        let (keys, outcomes) = (self.keys.reader(), self.outcomes.clone());
        GenerationReader { number: self.number, keys, outcomes }
    }

    pub fn seal(&self) -> GenerationSeal<BYTES> {
        let Self { number, last_checksum, .. } = *self;
        GenerationSeal { number, keys: self.keys.seal(), last_checksum }
    }

    pub fn files(&self) -> [(PathBuf, u64); 2] {
        [self.keys.key_file(), (self.outcomes.path().to_owned(), offset_of::<BYTES>(self.count()))]
    }

    pub fn checkpoint(&self) -> Checkpoint {
        self.keys.checkpoint()
    }
}

impl<const BYTES: usize> GenerationReader<BYTES> {
    pub fn outcomes_of(&self, keys: &[Key]) -> io::Result<Vec<Option<[u8; BYTES]>>> {
        let indexes = self.keys.indexes_of(&Vec::from_iter(keys.iter().copied().map(Nullifier)))?;
        let read = |(key, index): (_, Option<u64>)| index.map(|at| self.read(key, at)).transpose();
        keys.iter().zip(indexes).map(read).collect()
    }

    fn read(&self, key: &Key, index: u64) -> io::Result<[u8; BYTES]> {
        let mut bytes = vec![0; size_of::<Checksum>() + record_bytes(BYTES)];
        self.outcomes.read(offset_of::<BYTES>(index) - size_of::<Checksum>() as u64, &mut bytes)?;
        let (before, outcome, checksum): (Checksum, [u8; BYTES], Checksum) =
            borsh::from_slice(&bytes)?;
        if checksum_of(&before, key, &outcome) != checksum {
            // A start checks little more than the header, and must find that the file needs mending.
            self.outcomes.write(0, &[0; HEADER.len()])?;
            return Err(Error::DamagedOutcomes { path: self.outcomes.path().to_owned() }.into());
        }
        Ok(outcome)
    }
}

impl<const BYTES: usize> GenerationSeal<BYTES> {
    /// See [`IdsSeal::fits`](super::IdsSeal::fits). The file is one of this generation's two.
    pub fn fits(&self, name: &str, read: ReadFile) -> io::Result<bool> {
        let keys_name = keys_name::<BYTES>(self.number);
        let keys = KeyFileCopy(&|offset, into| read(&keys_name, offset, into));
        if name == keys_name {
            return self.keys.fits(&keys);
        }
        self.fits_outcomes(&keys, |offset, into| read(name, offset, into))
    }

    fn fits_outcomes(
        &self,
        key_file: &KeyFileCopy,
        read: impl Fn(u64, &mut [u8]) -> io::Result<()>,
    ) -> io::Result<bool> {
        let mut header = [0; HEADER.len()];
        read(0, &mut header)?;
        let mut checksum = Checksum::default();
        for start in (0..self.keys.count).step_by(CHECKED_AT_ONCE) {
            let count = (self.keys.count - start).min(CHECKED_AT_ONCE as u64) as usize;
            let mut keys = vec![Key::default(); count];
            let mut records = vec![0; record_bytes(BYTES) * count];
            // A key file starts with a sentinel.
            key_file.read_keys(start + 1, &mut keys)?;
            read(offset_of::<BYTES>(start), &mut records)?;
            for (key, record) in keys.iter().zip(records.chunks(record_bytes(BYTES))) {
                let (outcome, stored): ([u8; BYTES], Checksum) = borsh::from_slice(record)?;
                checksum = checksum_of(&checksum, key, &outcome);
                if checksum != stored {
                    return Ok(false);
                }
            }
        }
        Ok(header == *HEADER && checksum == self.last_checksum)
    }
}

/// The generation that `path` belongs to, if any.
pub fn number_of<const BYTES: usize>(path: &Path) -> Option<u64> {
    path.file_stem()?.to_str()?.strip_prefix(prefix(BYTES))?.parse().ok()
}

/// The two generations share the memory that `location` allows.
fn keys_location<const BYTES: usize>(location: &Location, number: u64) -> Location {
    Location {
        dir: location.dir.clone(),
        name: keys_name::<BYTES>(number),
        cache_dir: location.cache_dir.join(format!("{}{number}.cache", prefix(BYTES))),
        memory_bytes: location.memory_bytes / 2,
    }
}

fn keys_name<const BYTES: usize>(number: u64) -> String {
    format!("{}{number}.keys", prefix(BYTES))
}

fn outcomes_name<const BYTES: usize>(number: u64) -> String {
    format!("{}{number}.outcomes", prefix(BYTES))
}

fn offset_of<const BYTES: usize>(index: u64) -> u64 {
    HEADER.len() as u64 + index * record_bytes(BYTES) as u64
}

fn record_bytes(outcome_bytes: usize) -> usize {
    outcome_bytes + size_of::<Checksum>()
}

/// The ids and their final rows share a directory, and differ in the size of what they keep.
fn prefix(outcome_bytes: usize) -> &'static str {
    if outcome_bytes == OUTCOME_BYTES { "ids-" } else { "rows-" }
}

fn checksum_of(before: &Checksum, key: &Key, outcome: &[u8]) -> Checksum {
    let mut hasher = crc32fast::Hasher::new();
    [&before[..], key, outcome].iter().for_each(|bytes| hasher.update(bytes));
    hasher.finalize().to_le_bytes()
}
