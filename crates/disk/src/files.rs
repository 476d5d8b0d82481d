//! All that a wallet does with files, so that another store can stand in for the file system.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

pub use crate::access::Access;

/// An open file. It outlives its name, and its lock ends with it.
#[derive(Debug)]
pub struct File(fs::File);

impl File {
    pub fn open(path: &Path, access: Access) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        match access {
            Access::Read => options.read(true),
            Access::Write => options.read(true).write(true),
            Access::Create => options.read(true).write(true).create(true).truncate(false),
            Access::Replace => options.read(true).write(true).create(true).truncate(true),
            Access::Append => options.append(true).create(true),
        };
        options.mode(0o600).open(path).map(Self)
    }

    /// In bytes.
    pub fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    pub fn resize(&self, bytes: u64) -> io::Result<()> {
        self.0.set_len(bytes)
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(bytes, offset)
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    /// The file must be open for [`Access::Append`], or have been opened empty.
    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.0).write_all(bytes)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data()
    }

    pub(crate) fn sync_all(&self) -> io::Result<()> {
        self.0.sync_all()
    }

    /// Whether `path` still names this file.
    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(self.0.metadata()?.ino() == inode(path)?)
    }

    /// Blocks until it has the only lock.
    pub fn lock(&self) -> io::Result<()> {
        self.0.lock()
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.0.try_lock()
    }

    pub fn try_lock_shared(&self) -> Result<(), TryLockError> {
        self.0.try_lock_shared()
    }

    pub fn unlock(&self) -> io::Result<()> {
        self.0.unlock()
    }
}

impl From<File> for fs::File {
    fn from(file: File) -> Self {
        file.0
    }
}

pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path)
}

/// An error counts as no.
pub fn exists(path: &Path) -> bool {
    try_exists(path).unwrap_or(false)
}

pub fn try_exists(path: &Path) -> io::Result<bool> {
    fs::exists(path)
}

pub(crate) fn is_dir(path: &Path) -> bool {
    path.is_dir()
}

/// Open to its owner only.
pub(crate) fn create_dir(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// The names in `dir`, but for any that are not text.
pub fn names(dir: &Path) -> io::Result<Vec<String>> {
    let name = |entry: fs::DirEntry| entry.file_name().into_string().ok();
    fs::read_dir(dir)?.filter_map(|entry| entry.map(name).transpose()).collect()
}

/// A number that tells a file or a directory from its copies.
pub fn inode(path: &Path) -> io::Result<u64> {
    Ok(fs::metadata(path)?.ino())
}

pub fn modified(path: &Path) -> io::Result<SystemTime> {
    fs::metadata(path)?.modified()
}

/// A power cut can undo it, unlike [`crate::durable::rename`].
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// A power cut can undo it, unlike [`crate::durable::remove`].
pub fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path)
}
