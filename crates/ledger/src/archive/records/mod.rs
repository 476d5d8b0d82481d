//! A numbered, append-only sequence of checksummed records.
//!
//! `NAME.data` holds the records end to end. `NAME.index` holds 16 bytes for each: where it ends,
//! and its checksum. Nothing is synced on append: a snapshot syncs and records the count, opening
//! cuts the files back to that count, and the replicated log supplies the rest again.

mod inspection;
mod mending;

use std::fmt;
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use veil_disk::durable::{self, at};
use veil_disk::tiered;

pub use self::inspection::Checksums;
pub use self::mending::mend_flaws;

const ENTRY_BYTES: u64 = 16;
/// No record is larger than a block. A damaged index may say otherwise.
const RECORD_BYTES_MAX: u64 = veil_chain::Limits::BLOCK_BYTES_MAX as u64;

/// Small records are gathered into writes of about this size.
const WRITE_BYTES: usize = 1 << 20;

/// A clone goes on reading the records that existed when it was made. Only one clone may append.
#[derive(Clone)]
pub struct Records {
    data: Arc<Part>,
    index: Arc<Part>,
    count: u64,
    data_bytes: u64,
}

struct Part {
    name: String,
    path: PathBuf,
    file: File,
}

struct Entry {
    end: u64,
    checksum: [u8; 8],
}

impl Records {
    /// Opens the first `count` records and discards any after them.
    pub fn open(dir: &Path, name: &str, count: u64) -> io::Result<Self> {
        let part = |extension| Part::open(dir, format!("{name}.{extension}")).map(Arc::new);
        let mut records = Self { data: part("data")?, index: part("index")?, count, data_bytes: 0 };
        durable::sync_dir(dir)?;
        records.index.cut(count * ENTRY_BYTES)?;
        if let Some(last) = count.checked_sub(1) {
            records.data_bytes = records.entries(last..count)?[0].end;
            // A damaged index entry must not be allowed to cut good data.
            records.get(last)?;
        }
        records.data.cut(records.data_bytes)?;
        Ok(records)
    }

    pub fn exists(dir: &Path, name: &str) -> bool {
        dir.join(format!("{name}.data")).exists()
    }

    pub fn data_bytes(&self) -> u64 {
        self.data_bytes
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn append(&mut self, records: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
        let (mut data, mut index) = (Vec::new(), Vec::new());
        let mut records = records.into_iter().peekable();
        while let Some(record) = records.next() {
            data.extend_from_slice(&record);
            index.extend((self.data_bytes + data.len() as u64).to_le_bytes());
            index.extend(checksum(&record));
            if data.len() >= WRITE_BYTES || records.peek().is_none() {
                self.data.write(self.data_bytes, &data)?;
                self.index.write(self.count * ENTRY_BYTES, &index)?;
                self.data_bytes += data.len() as u64;
                self.count += index.len() as u64 / ENTRY_BYTES;
                data.clear();
                index.clear();
            }
        }
        Ok(())
    }

    pub fn get(&self, number: u64) -> io::Result<Bytes> {
        Ok(self.read(number..number + 1, 0)?.remove(0))
    }

    pub fn read_all(&self, numbers: Range<u64>) -> io::Result<Vec<Bytes>> {
        let mut records = Vec::new();
        while numbers.start + (records.len() as u64) < numbers.end {
            records.extend(self.read(numbers.start + records.len() as u64..numbers.end, 16 << 20)?);
        }
        Ok(records)
    }

    /// The first record of `numbers`, and as many more as fit in `budget_bytes`.
    pub fn read(&self, numbers: Range<u64>, budget_bytes: u64) -> io::Result<Vec<Bytes>> {
        if numbers.is_empty() {
            return Ok(Vec::new());
        }
        if numbers.end > self.count {
            return Err(at(&self.index.path)(ErrorKind::NotFound.into()));
        }
        let numbers = numbers.start..numbers.end.min(numbers.start + 1 + budget_bytes / 64);
        self.read_checked(numbers.clone(), budget_bytes).map_err(|cause| {
            io::Error::new(cause.kind(), Flaw { records: self.clone(), numbers, cause })
        })
    }

    fn read_checked(&self, numbers: Range<u64>, budget_bytes: u64) -> io::Result<Vec<Bytes>> {
        let Range { start: first, end } = numbers;
        let mut entries = self.entries(first.saturating_sub(1)..end)?;
        let start = if first == 0 { 0 } else { entries.remove(0).end };
        let fitting =
            entries.iter().take_while(|entry| entry.end <= start.saturating_add(budget_bytes));
        entries.truncate(fitting.count().max(1));

        let ends = || std::iter::once(start).chain(entries.iter().map(|entry| entry.end));
        let last_end = entries[entries.len() - 1].end;
        if !ends().is_sorted() || last_end > self.data_bytes {
            return Err(self.index.damaged());
        }
        let mut data = Bytes::from(self.data.read(start..last_end)?);
        let split = |(entry, start): (&Entry, u64)| {
            let record = data.split_to((entry.end - start) as usize);
            if checksum(&record) == entry.checksum { Ok(record) } else { Err(self.data.damaged()) }
        };
        entries.iter().zip(ends()).map(split).collect()
    }

    /// Each file's name, with the length that holds these records.
    pub fn files(&self) -> [(String, u64); 2] {
        [
            (self.data.name.clone(), self.data_bytes),
            (self.index.name.clone(), self.count * ENTRY_BYTES),
        ]
    }

    fn entries(&self, numbers: Range<u64>) -> io::Result<Vec<Entry>> {
        let bytes = self.index.read(numbers.start * ENTRY_BYTES..numbers.end * ENTRY_BYTES)?;
        Ok(parse_entries(&bytes))
    }
}

fn parse_entries(bytes: &[u8]) -> Vec<Entry> {
    let pairs = bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter();
    pairs.map(|&[end, checksum]| Entry { end: u64::from_le_bytes(end), checksum }).collect()
}

impl Part {
    fn open(dir: &Path, name: String) -> io::Result<Self> {
        let path = dir.join(&name);
        let mut options = OpenOptions::new();
        let file = options.read(true).write(true).create(true).open(&path).map_err(at(&path))?;
        Ok(Self { name, path, file })
    }

    fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.len())
    }

    fn cut(&self, bytes: u64) -> io::Result<()> {
        if self.len()? < bytes {
            return Err(self.damaged());
        }
        self.file.set_len(bytes).map_err(at(&self.path))
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(at(&self.path))
    }

    fn mend(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        tiered::mend(&self.file, &self.path, offset, bytes)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        if range.end > self.len()? {
            return Err(self.damaged());
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        match tiered::read(&self.file, &self.path, range.start, &mut bytes) {
            // A moved part is lost, which must not keep the replica from starting and fetching it.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(io::Error::new(ErrorKind::InvalidData, error))
            }
            read => read.map(|()| bytes),
        }
    }

    fn damaged(&self) -> io::Error {
        io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", self.path.display()))
    }
}

fn checksum(record: &[u8]) -> [u8; 8] {
    blake3::hash(record).as_bytes().as_chunks().0[0]
}

/// The cause inside the error of a failed read.
#[derive(thiserror::Error)]
#[error("{cause}")]
pub struct Flaw {
    pub(super) records: Records,
    /// At least one of these could not be read.
    pub(super) numbers: Range<u64>,
    pub(super) cause: io::Error,
}

impl fmt::Debug for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.cause.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn filled(dir: &Path) -> Records {
        let mut records = Records::open(dir, "test", 0).unwrap();
        records.append((0..10).map(|number| vec![number; 100])).unwrap();
        records
    }

    #[test]
    fn a_read_stops_at_its_budget_but_always_advances() {
        let dir = tempfile::tempdir().unwrap();
        let records = filled(dir.path());
        assert_eq!(
            records.read(2..10, 350).unwrap(),
            [[2; 100], [3; 100], [4; 100]].map(Vec::from)
        );
        assert_eq!(records.read(0..10, 1).unwrap(), [vec![0; 100]]);
        assert_eq!(records.get(10).unwrap_err().kind(), ErrorKind::NotFound);
    }

    #[test]
    fn opening_discards_what_came_after_the_snapshot() {
        let dir = tempfile::tempdir().unwrap();
        filled(dir.path());
        let mut records = Records::open(dir.path(), "test", 4).unwrap();
        records.append([vec![], vec![99; 3]]).unwrap();
        assert_eq!(records.read(3..6, 1000).unwrap(), [vec![3; 100], vec![], vec![99; 3]]);
        assert_eq!(records.files().map(|(_, bytes)| bytes), [403, 96]);
        assert!(Records::open(dir.path(), "test", 7).is_err());
    }

    #[test]
    fn a_flipped_bit_anywhere_is_an_error_and_never_a_wrong_record() {
        let dir = tempfile::tempdir().unwrap();
        let records = filled(dir.path());
        for (name, length) in records.files() {
            let path = dir.path().join(name);
            let good = fs::read(&path).unwrap();
            for byte in 0..length as usize {
                let mut bad = good.clone();
                bad[byte] ^= 0x10;
                fs::write(&path, bad).unwrap();
                assert!((0..10).any(|number| records.get(number).is_err()), "byte {byte}");
            }
            fs::write(&path, good).unwrap();
        }
    }
}
