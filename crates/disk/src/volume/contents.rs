//! One file of a volume, and which parts of it have yet to be stored.

use std::collections::BTreeSet;
use std::io;
use std::time::UNIX_EPOCH;

use super::frames::Change;

const PART_BYTES: usize = 1024;
/// A browser's module has 4 GiB of memory at most, and a rewrite needs three copies.
const FILE_BYTES_MAX: usize = 512 << 20;

#[derive(Default)]
pub struct Contents {
    bytes: Vec<u8>,
    modified_ms: u64,
    /// `None` if the file is stored as it is.
    unstored: Option<Unstored>,
}

#[derive(Default)]
struct Unstored {
    /// The least size that the file has had since it was stored.
    kept: usize,
    parts: BTreeSet<usize>,
}

impl Contents {
    pub(super) fn empty() -> Self {
        let mut contents = Self::default();
        contents.touch();
        contents
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// In Unix time.
    pub fn modified_ms(&self) -> u64 {
        self.modified_ms
    }

    pub fn resize(&mut self, size: u64) -> io::Result<()> {
        let size = usize::try_from(size).ok().filter(|size| *size <= FILE_BYTES_MAX);
        let size = size.ok_or(io::ErrorKind::FileTooLarge)?;
        self.bytes.try_reserve(size.saturating_sub(self.bytes.len()))?;
        let unstored = self.touch();
        unstored.kept = unstored.kept.min(size);
        self.bytes.resize(size, 0);
        Ok(())
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.resize(offset.saturating_add(bytes.len() as u64).max(self.bytes.len() as u64))?;
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        self.bytes[start..end].copy_from_slice(bytes);
        self.touch().parts.extend(start / PART_BYTES..end.div_ceil(PART_BYTES));
        Ok(())
    }

    fn touch(&mut self) -> &mut Unstored {
        self.modified_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        self.unstored.get_or_insert(Unstored { kept: self.bytes.len(), parts: BTreeSet::new() })
    }

    /// What has changed since [`Self::note_stored`].
    pub(super) fn news(&self, number: u64) -> Option<Change> {
        let Unstored { kept, parts } = self.unstored.as_ref()?;
        Some(self.change(number, *kept, parts.iter().copied()))
    }

    /// All of it, for a store that has none.
    pub(super) fn whole(&self, number: u64) -> Change {
        let parts = self.bytes.chunks(PART_BYTES).enumerate();
        let filled = parts.filter(|(_, part)| **part != [0; PART_BYTES]);
        self.change(number, 0, filled.map(|(nth, _)| nth))
    }

    fn change(&self, number: u64, kept: usize, parts: impl Iterator<Item = usize>) -> Change {
        let part = |nth| {
            Some(((nth * PART_BYTES) as u64, self.bytes.chunks(PART_BYTES).nth(nth)?.to_vec()))
        };
        let (kept, size) = (kept as u64, self.bytes.len() as u64);
        let parts = parts.filter_map(part).collect();
        Change { number, kept, size, modified_ms: self.modified_ms, parts }
    }

    pub(super) fn note_stored(&mut self) {
        self.unstored = None;
    }

    pub(super) fn apply(&mut self, change: &Change) -> io::Result<()> {
        self.resize(change.kept)?;
        self.resize(change.size)?;
        for (offset, part) in &change.parts {
            let place = self.bytes.get_mut(*offset as usize..*offset as usize + part.len());
            place.ok_or(io::ErrorKind::InvalidData)?.copy_from_slice(part);
        }
        (self.modified_ms, self.unstored) = (change.modified_ms, None);
        Ok(())
    }
}
