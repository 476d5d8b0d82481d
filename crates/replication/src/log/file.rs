//! A file that the log writes in place.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

use veil_disk::durable::at;

#[cfg(test)]
thread_local! {
    /// Shows a test each moment at which the power could fail.
    pub(super) static BEFORE_SYNC: std::cell::Cell<fn(&std::path::Path)> = std::cell::Cell::new(|_| ());
}

/// Its errors name its path.
pub(super) struct OpenFile {
    pub path: PathBuf,
    file: File,
}

impl OpenFile {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).open(&path).map_err(at(&path))?;
        Ok(Self { path, file })
    }

    pub fn create(path: PathBuf) -> io::Result<Self> {
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        Ok(Self { file: file.map_err(at(&path))?, path })
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(at(&self.path))
    }

    pub fn cut_to(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).map_err(at(&self.path))
    }

    pub fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        BEFORE_SYNC.get()(&self.path);
        self.file.sync_data().map_err(at(&self.path))
    }
}
