//! Work on the disk that the log, the snapshots and the roster all do.

use std::path::Path;
use std::{fs, io};

use veil_disk::durable::at;

/// Runs disk work off the async threads.
pub(crate) async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    veil_host::blocking(work).await?
}

pub(crate) fn remove_tree(dir: &Path) -> io::Result<()> {
    match fs::remove_dir_all(dir) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.map_err(at(dir)),
    }
}
