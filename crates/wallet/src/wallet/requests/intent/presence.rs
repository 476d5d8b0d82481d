//! A file that shows that a command with a request id is still running, so that nobody calls it interrupted.
//!
//! Several processes may run one id, and each holds a shared lock. A command without an id has its outcome file.

use std::path::{Path, PathBuf};

use veil_disk::files::{self, Access, File};

use super::outcome_file;

const PREFIX: &str = "running-";

pub struct Presence(File);

impl Presence {
    /// Only the holder of the directory's lock may call it. `None` if the disk fails, which costs only a needless warning.
    pub fn announce(dir: &Path, intent: &str) -> Option<Self> {
        let file = File::open(&path(dir, intent), Access::Append);
        file.ok().filter(|file| file.try_lock_shared().is_ok()).map(Self)
    }

    /// Deletes the files of the commands that have ended. It needs the directory's lock too.
    pub fn sweep(dir: &Path) {
        let paths = outcome_file::names(dir, PREFIX)
            .unwrap_or_default()
            .into_iter()
            .map(|name| dir.join(name));
        for path in paths.filter(|path| !outcome_file::is_held(path)) {
            let _ = files::remove(&path);
        }
    }
}

impl Drop for Presence {
    /// Closing is not enough while another thread is starting a process, which shares the descriptor.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

pub fn path(dir: &Path, intent: &str) -> PathBuf {
    dir.join(format!("{PREFIX}{intent}"))
}
