//! The files of the set, and reading many parts of them at once.
//!
//! They are read through the page cache with `pread`, not mapped: a failing disk then gives an error
//! instead of a signal.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use veil_disk::durable::{self, at};

/// What a disk reads at once.
pub const PAGE_BYTES: usize = 4096;

#[cfg(target_os = "linux")]
const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;

/// Where files are made.
#[derive(Debug, Clone)]
pub enum Place {
    /// In this directory, to be opened again.
    Kept(PathBuf),
    /// On this directory's disk, without names, so they vanish however the process ends.
    Nameless(PathBuf),
    #[cfg(target_os = "linux")]
    Memory,
}

impl Place {
    /// An empty file. Whoever has an earlier one of this name open keeps that one.
    pub fn create(&self, name: &str) -> io::Result<DataFile> {
        match self {
            Self::Kept(dir) => {
                let path = dir.join(name);
                durable::remove(&path)?;
                let mut options = File::options();
                let file = options.read(true).write(true).create_new(true).mode(0o600).open(&path);
                Ok(DataFile::new(file.map_err(at(&path))?, path))
            }
            Self::Nameless(dir) => {
                Ok(DataFile::new(tempfile::tempfile_in(dir).map_err(at(dir))?, dir.clone()))
            }
            #[cfg(target_os = "linux")]
            Self::Memory => {
                let file = rustix::fs::memfd_create(name, rustix::fs::MemfdFlags::CLOEXEC)?;
                Ok(DataFile::new(file.into(), format!("{name} in memory").into()))
            }
        }
    }
}

/// A file whose errors name it.
pub struct DataFile {
    file: File,
    path: PathBuf,
    /// A `tmpfs` never waits, but refuses every read that asks not to.
    is_in_memory: bool,
}

/// Part of a file, and where it is to go.
pub struct Read<'a> {
    pub file: &'a DataFile,
    pub offset: u64,
    pub into: &'a mut [u8],
}

/// Starts every read that needs the disk before it waits for any.
pub fn read_together<'a>(reads: impl IntoIterator<Item = Read<'a>>) -> io::Result<()> {
    let mut started = Vec::new();
    for read in reads {
        if read.file.is_in_memory {
            read.file.read(read.offset, read.into)?;
        } else if !read.file.read_if_cached(read.offset, read.into) {
            read.file.will_need(read.offset, read.into.len());
            started.push(read);
        }
    }
    // The last to start is the last to end, so there is usually one wait.
    started.into_iter().rev().try_for_each(|read| read.file.read(read.offset, read.into))
}

impl DataFile {
    fn new(file: File, path: PathBuf) -> Self {
        // Reading ahead would spend the disk on pages that nothing asks for.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random);
        #[cfg(target_os = "linux")]
        let is_in_memory = rustix::fs::fstatfs(&file).is_ok_and(|it| it.f_type == TMPFS_MAGIC);
        #[cfg(not(target_os = "linux"))]
        let is_in_memory = false;
        Self { file, path, is_in_memory }
    }

    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(&path).map_err(at(&path))?;
        Ok(Self::new(file, path))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(at(&self.path))?.len())
    }

    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(into, offset).map_err(at(&self.path))
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(at(&self.path))
    }

    pub fn truncate(&self, len: u64) -> io::Result<()> {
        self.file.set_len(len).map_err(at(&self.path))
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(at(&self.path))
    }

    /// Makes the file durable under another name in its directory.
    pub fn rename(self, path: &Path) -> io::Result<Self> {
        self.sync()?;
        durable::rename(&self.path, path)?;
        Ok(Self { path: path.to_owned(), ..self })
    }

    /// Has the disk start on a range, and does not wait.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub fn will_need(&self, offset: u64, len: usize) {
        #[cfg(target_os = "linux")]
        if let Ok(len) = (len as u64).try_into() {
            let _ =
                rustix::fs::fadvise(&self.file, offset, Some(len), rustix::fs::Advice::WillNeed);
        }
    }

    #[cfg(target_os = "linux")]
    fn read_if_cached(&self, offset: u64, into: &mut [u8]) -> bool {
        let (len, flags) = (into.len(), rustix::io::ReadWriteFlags::NOWAIT);
        rustix::io::preadv2(&self.file, &mut [io::IoSliceMut::new(into)], offset, flags) == Ok(len)
    }

    #[cfg(not(target_os = "linux"))]
    fn read_if_cached(&self, _offset: u64, _into: &mut [u8]) -> bool {
        false
    }
}
