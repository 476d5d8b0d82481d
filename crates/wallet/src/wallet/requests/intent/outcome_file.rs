//! A file that stands for an outcome which nobody has been told yet.
//!
//! A live command holds a lock on its file, so one that nobody holds belongs to a command that died
//! or gave up. Deleting it needs neither the wallet's key nor its directory's lock. Until then it is
//! the [`tally`] of the outcome's printing.

use std::fs::TryLockError;
use std::io;
use std::path::{Path, PathBuf};

use veil_disk::files::{self, Access, File};
use veil_disk::{durable, tally};
use veil_protocol::hash_of;

use super::request::RequestId;

pub const UNREPORTED: &str = "unreported-";

/// The lock on such a file.
pub struct OutcomeFile {
    path: PathBuf,
    file: File,
}

pub enum Standing {
    /// No live command had it, and now the caller does.
    Abandoned(OutcomeFile),
    /// A live command has it.
    Held,
    /// The outcome has been reported.
    Gone,
}

impl OutcomeFile {
    pub fn create(path: &Path) -> io::Result<Self> {
        durable::write(path, &[])?;
        let file = File::open(path, Access::Read).map_err(durable::at(path))?;
        file.lock().map_err(durable::at(path))?;
        Ok(Self { path: path.to_owned(), file })
    }

    /// Only the holder of the directory's lock may ask, or a rerun could mistake it for a live command.
    pub fn take(path: &Path) -> io::Result<Standing> {
        let file = match File::open(path, Access::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Standing::Gone),
            opened => opened.map_err(durable::at(path))?,
        };
        match file.try_lock() {
            // Its last holder may have deleted it just before letting go.
            Ok(()) if !files::try_exists(path)? => Ok(Standing::Gone),
            Ok(()) if tally::is_printed(&file)? => durable::remove(path).map(|()| Standing::Gone),
            Ok(()) => Ok(Standing::Abandoned(Self { path: path.to_owned(), file })),
            Err(TryLockError::WouldBlock) => Ok(Standing::Held),
            Err(TryLockError::Error(error)) => Err(durable::at(path)(error)),
        }
    }

    pub fn print(&self, text: &str) -> io::Result<()> {
        tally::print(text.as_bytes(), io::stdout(), &self.path)
    }

    pub fn delete(self) -> io::Result<()> {
        durable::remove(&self.path)
    }
}

impl Drop for OutcomeFile {
    /// Closing is not enough while another thread is starting a process, which shares the descriptor.
    fn drop(&mut self) {
        let _ = self.file.unlock();
    }
}

/// The name of each file about the request `id` starts with this.
pub fn request_prefix(id: &RequestId) -> String {
    format!("request-{}-", hex::encode(&hash_of("veil/request-id", id)[..16]))
}

/// Whether a live command has a lock on the file. Only the holder of the directory's lock may ask.
pub fn is_held(path: &Path) -> bool {
    let probe = |file: File| file.try_lock().map(|()| file.unlock());
    matches!(File::open(path, Access::Read).map(probe), Ok(Err(TryLockError::WouldBlock)))
}

/// The names of the files in `dir` that start with `prefix`.
pub fn names(dir: &Path, prefix: &str) -> io::Result<Vec<String>> {
    let mut names = files::names(dir).map_err(durable::at(dir))?;
    // One with an extension is a draft that a kill left behind.
    names.retain(|name| name.starts_with(prefix) && !name.contains('.'));
    Ok(names)
}
