//! What a machine supplies to have its growing files checked, and the view of them that it gets.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use veil_disk::durable::at;
use veil_disk::tiered;

/// Knows what a machine's growing files must hold. It runs beside the machine, on other threads.
pub trait Inspector: Send + Sync {
    /// Checks the start of these `bytes` of file `name`, which belongs to the snapshot in `snapshot`.
    fn inspect(
        &self,
        snapshot: &Path,
        files: &GrowingFiles,
        name: &str,
        bytes: Range<u64>,
    ) -> io::Result<Finding>;

    /// Whether the machine can only be restored from files that are sound throughout, and so checks
    /// them itself. Other files are checked daily, and are taken with damage that every copy has.
    fn needs_every_byte(&self) -> bool;
}

/// What one step of an [`Inspector`] has found.
#[derive(Debug, PartialEq, Eq)]
pub struct Finding {
    /// Where the next step starts.
    pub until: u64,
    /// Where the damage is, if there is any. The step must have checked all of these bytes.
    pub suspects: Vec<(String, Range<u64>)>,
}

/// A snapshot's growing files, as they are or would be.
#[derive(Clone)]
pub struct GrowingFiles {
    pub(crate) files: Vec<Arc<Growing>>,
    pub(crate) patches: Vec<Arc<Patch>>,
}

pub(crate) struct Growing {
    pub name: String,
    pub path: PathBuf,
    pub length: u64,
    /// The staged file that has the bytes from this offset on.
    pub tail: Option<(PathBuf, u64)>,
}

pub(crate) struct Patch {
    pub name: String,
    pub offset: u64,
    pub bytes: Vec<u8>,
}

impl GrowingFiles {
    /// How much of file `name` the snapshot covers.
    pub fn length(&self, name: &str) -> io::Result<u64> {
        self.file(name).map(|file| file.length)
    }

    /// Fills `into` from `offset` of file `name`.
    pub fn read(&self, name: &str, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file(name)?.read(offset, into)?;
        for patch in self.patches.iter().filter(|patch| patch.name == name) {
            let start = offset.max(patch.offset);
            let end = (offset + into.len() as u64).min(patch.offset + patch.bytes.len() as u64);
            if start < end {
                let within = |base| (start - base) as usize..(end - base) as usize;
                into[within(offset)].copy_from_slice(&patch.bytes[within(patch.offset)]);
            }
        }
        Ok(())
    }

    fn file(&self, name: &str) -> io::Result<&Growing> {
        let file = self.files.iter().find(|file| file.name == name).map(Arc::as_ref);
        file.ok_or_else(|| io::Error::other(format!("the snapshot has no file {name}")))
    }

    pub(crate) fn store_patches(&self) -> io::Result<()> {
        self.patches.iter().try_for_each(|it| self.file(&it.name)?.write(it.offset, &it.bytes))
    }
}

impl Growing {
    /// How many of `length` bytes at `offset` come before the tail.
    fn held(&self, offset: u64, length: usize) -> usize {
        let start = self.tail.as_ref().map_or(u64::MAX, |(_, start)| *start);
        start.saturating_sub(offset).min(length as u64) as usize
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let (held, staged) = into.split_at_mut(self.held(offset, into.len()));
        let open = |path| File::open(path).map_err(at(path));
        if !held.is_empty() {
            tiered::read(&open(&self.path)?, &self.path, offset, held)?;
        }
        match self.tail.as_ref().filter(|_| !staged.is_empty()) {
            None => Ok(()),
            // Parts of a file that arrives whole may have been moved already.
            Some((tail, 0)) => tiered::read(&open(tail)?, &self.path, offset, staged),
            Some((tail, start)) => {
                open(tail)?.read_exact_at(staged, offset.saturating_sub(*start)).map_err(at(tail))
            }
        }
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (held, staged) = bytes.split_at(self.held(offset, bytes.len()));
        let open = |path| File::options().write(true).open(path).map_err(at(path));
        if !held.is_empty() {
            tiered::mend(&open(&self.path)?, &self.path, offset, held)?;
        }
        match self.tail.as_ref().filter(|_| !staged.is_empty()) {
            None => Ok(()),
            Some((tail, 0)) => tiered::mend(&open(tail)?, &self.path, offset, staged),
            Some((tail, start)) => {
                let file = open(tail)?;
                let written = file.write_all_at(staged, offset.saturating_sub(*start));
                written.and_then(|()| file.sync_data()).map_err(at(tail))
            }
        }
    }
}
