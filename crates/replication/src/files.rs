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

pub(crate) fn holds_data(dir: &Path) -> io::Result<bool> {
    let mut entries = fs::read_dir(dir).map_err(at(dir))?.flatten();
    Ok(entries.any(|entry| {
        let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
        !is_hidden && entry.metadata().is_ok_and(|file| file.is_file() && file.len() > 0)
    }))
}
