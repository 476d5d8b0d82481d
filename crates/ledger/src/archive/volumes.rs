//! One numbered sequence of records in several pairs of files, so that none outgrows its file system.
//!
//! The first *volume* is `NAME`, and the later ones are `NAME-1`, `NAME-2` and so on.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::records::Records;

/// A clone goes on reading the records that existed when it was made. Only one clone may append.
#[derive(Clone)]
pub struct Volumes {
    dir: Arc<Path>,
    name: &'static str,
    closed: Arc<Vec<Volume>>,
    open: Volume,
}

#[derive(Clone)]
struct Volume {
    /// The number of its first record.
    start: u64,
    records: Records,
}

impl Volumes {
    /// Opens the first `count` records and discards any after them. `ends` is as [`Self::ends`] gave it.
    pub fn open(dir: &Path, name: &'static str, ends: &[u64], count: u64) -> io::Result<Self> {
        let (mut closed, mut start) = (Vec::new(), 0);
        for &end in ends {
            closed.push(Volume::open(dir, name, closed.len(), start..end)?);
            start = end;
        }
        let open = Volume::open(dir, name, closed.len(), start..count)?;
        let later = (closed.len() + 1..).map(|volume| name_of(name, volume));
        for unsaved in later.take_while(|name| Records::exists(dir, name)) {
            Records::open(dir, &unsaved, 0)?;
        }
        Ok(Self { dir: dir.into(), name, closed: closed.into(), open })
    }

    pub fn count(&self) -> u64 {
        self.open.end()
    }

    /// Where each closed volume ends.
    pub fn ends(&self) -> Vec<u64> {
        self.closed.iter().map(Volume::end).collect()
    }

    pub fn files(&self) -> impl Iterator<Item = (String, u64)> {
        self.closed.iter().chain([&self.open]).flat_map(|volume| volume.records.files())
    }

    /// Begins a new volume if the open one has at least this many `bytes`.
    pub fn close_at(&mut self, bytes: u64) -> io::Result<()> {
        if self.open.records.data_bytes() >= bytes {
            let end = self.count();
            let next = Volume::open(&self.dir, self.name, self.closed.len() + 1, end..end)?;
            Arc::make_mut(&mut self.closed).push(std::mem::replace(&mut self.open, next));
        }
        Ok(())
    }

    pub fn append(&mut self, records: impl IntoIterator<Item = Vec<u8>>) -> io::Result<()> {
        self.open.records.append(records)
    }

    pub fn get(&self, number: u64) -> io::Result<Bytes> {
        let (records, numbers) = self.locate(number..number + 1);
        records.get(numbers.start)
    }

    /// The volume of records that were appended together, and their numbers in it.
    pub fn locate(&self, numbers: Range<u64>) -> (&Records, Range<u64>) {
        let earlier = self.closed.partition_point(|volume| volume.end() <= numbers.start);
        let Volume { start, records } = self.closed.get(earlier).unwrap_or(&self.open);
        (records, numbers.start - start..numbers.end - start)
    }
}

impl Volume {
    fn open(dir: &Path, name: &str, volume: usize, numbers: Range<u64>) -> io::Result<Self> {
        let records = Records::open(dir, &name_of(name, volume), numbers.end - numbers.start)?;
        Ok(Self { start: numbers.start, records })
    }

    fn end(&self) -> u64 {
        self.start + self.records.count()
    }
}

fn name_of(name: &str, volume: usize) -> String {
    if volume == 0 { name.into() } else { format!("{name}-{volume}") }
}
