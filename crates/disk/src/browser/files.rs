//! The same as `files.rs`, on a [`Volume`]. That has one directory, which is `/`.

use std::fs::TryLockError;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use std::{fmt, io};

use parking_lot::Mutex;

pub use crate::access::Access;
use crate::volume::{Node, Volume};

static VOLUME: Mutex<Option<Volume>> = Mutex::new(None);

/// Gives this module its files.
pub fn mount(volume: Volume) {
    *VOLUME.lock() = Some(volume);
}

fn on_volume<T>(work: impl FnOnce(&mut Volume) -> io::Result<T>) -> io::Result<T> {
    work(VOLUME.lock().as_mut().ok_or(io::ErrorKind::NotConnected)?)
}

fn name(path: &Path) -> io::Result<&str> {
    let name = path.file_name().filter(|_| path.parent().is_some_and(is_dir));
    Ok(name.and_then(|name| name.to_str()).ok_or(io::ErrorKind::NotFound)?)
}

fn find(path: &Path) -> io::Result<Arc<Node>> {
    on_volume(|volume| volume.find(name(path)?))
}

/// An open file. It outlives its name, and its lock ends with it.
pub struct File {
    /// `None` for the directory.
    node: Option<Arc<Node>>,
    /// What it has added to the node's locks.
    lock: Mutex<i32>,
}

impl File {
    pub fn open(path: &Path, access: Access) -> io::Result<Self> {
        let node = match access {
            Access::Read if is_dir(path) => None,
            Access::Read | Access::Write => Some(find(path)?),
            _ => Some(on_volume(|volume| Ok(volume.find_or_create(name(path)?)))?),
        };
        let file = Self { node, lock: Mutex::new(0) };
        if access == Access::Replace {
            file.resize(0)?;
        }
        Ok(file)
    }

    fn node(&self) -> io::Result<&Node> {
        Ok(self.node.as_ref().ok_or(io::ErrorKind::IsADirectory)?)
    }

    pub fn size(&self) -> io::Result<u64> {
        Ok(self.node()?.contents.lock().bytes().len() as u64)
    }

    pub fn resize(&self, bytes: u64) -> io::Result<()> {
        self.node()?.contents.lock().resize(bytes)
    }

    pub fn read_exact_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let contents = self.node()?.contents.lock();
        let rest = usize::try_from(offset).ok().and_then(|offset| contents.bytes().get(offset..));
        io::Read::read_exact(&mut rest.unwrap_or_default(), bytes)
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.node()?.contents.lock().write(bytes, offset)
    }

    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, self.size()?)
    }

    pub fn sync_data(&self) -> io::Result<()> {
        on_volume(Volume::sync)
    }

    pub(crate) fn sync_all(&self) -> io::Result<()> {
        self.sync_data()
    }

    pub fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(self.node()?.number == inode(path)?)
    }

    /// It fails rather than block, as nobody could let go meanwhile.
    pub fn lock(&self) -> io::Result<()> {
        Ok(self.try_lock()?)
    }

    pub fn try_lock(&self) -> Result<(), TryLockError> {
        self.set_lock(-1)
    }

    pub fn try_lock_shared(&self) -> Result<(), TryLockError> {
        self.set_lock(1)
    }

    pub fn unlock(&self) -> io::Result<()> {
        Ok(self.set_lock(0)?)
    }

    fn set_lock(&self, wanted: i32) -> Result<(), TryLockError> {
        let mut all = self.node().map_err(TryLockError::Error)?.locks.lock();
        let mut own = self.lock.lock();
        let others = *all - *own;
        if wanted != 0 && others != 0 && (wanted < 0 || others < 0) {
            return Err(TryLockError::WouldBlock);
        }
        (*all, *own) = (others + wanted, wanted);
        Ok(())
    }
}

impl Drop for File {
    fn drop(&mut self) {
        let _ = self.unlock();
    }
}

impl fmt::Debug for File {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("File")
    }
}

pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    Ok(find(path)?.contents.lock().bytes().to_vec())
}

pub fn exists(path: &Path) -> bool {
    is_dir(path) || find(path).is_ok()
}

pub fn try_exists(path: &Path) -> io::Result<bool> {
    Ok(exists(path))
}

pub(crate) fn is_dir(path: &Path) -> bool {
    path == Path::new("/")
}

pub(crate) fn create_dir(_: &Path) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

pub fn names(dir: &Path) -> io::Result<Vec<String>> {
    is_dir(dir).then_some(()).ok_or(io::ErrorKind::NotFound)?;
    on_volume(|volume| Ok(volume.names().map(String::from).collect()))
}

pub fn inode(path: &Path) -> io::Result<u64> {
    if is_dir(path) { Ok(0) } else { Ok(find(path)?.number) }
}

pub fn modified(path: &Path) -> io::Result<SystemTime> {
    Ok(UNIX_EPOCH + Duration::from_millis(find(path)?.contents.lock().modified_ms()))
}

pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    on_volume(|volume| volume.rename(name(from)?, name(to)?))
}

pub fn remove(path: &Path) -> io::Result<()> {
    on_volume(|volume| volume.remove(name(path)?).map(drop))
}
