//! Bulk files that neither pile up in front of the log's syncs nor stay in the page cache.
//!
//! Deleting a cached file frees its memory all at once. A virtual machine then hands that memory
//! back to its host, which pauses every thread, and pays again to get it back.

use std::fs::{File, OpenOptions};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use crate::durable::at;

/// A disk takes about a millisecond for this much, so that is all that the log waits for.
pub const STEP_BYTES: usize = 1 << 20;

/// Writes a file that is readable by its owner only, and syncs it one step at a time.
pub fn write(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut file = Writer::create(path)?;
    bytes.chunks(STEP_BYTES).try_for_each(|step| file.write_step(step))
}

pub(crate) struct Writer {
    file: File,
    path: PathBuf,
}

impl Writer {
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        let file = options.write(true).create(true).truncate(true).mode(0o600).open(path);
        Ok(Self { file: file.map_err(at(path))?, path: path.into() })
    }

    pub fn write_step(&mut self, step: &[u8]) -> io::Result<()> {
        self.file.write_all(step).and_then(|()| self.file.sync_data()).map_err(at(&self.path))?;
        release_range(&self.file, 0, 0);
        Ok(())
    }
}

/// Reads a file from the disk itself: syncs it, drops its pages, and only then reads.
pub fn read(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    file.sync_data()?;
    release_range(&file, 0, 0);
    file.read_to_end(&mut bytes)?;
    release_range(&file, 0, 0);
    Ok(bytes)
}

/// Drops a file's clean pages, and starts to write its dirty ones back, which a later call can then
/// drop. It is only advice, so a file that is gone is no error.
pub fn release(path: &Path) {
    if let Ok(file) = File::open(path) {
        release_range(&file, 0, 0);
    }
}

/// As [`release`], for part of a file. A `length` of zero reaches to its end.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn release_range(file: &File, offset: u64, length: u64) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, offset, length.try_into().ok(), rustix::fs::Advice::DontNeed);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_of_several_steps_replaces_a_longer_one_and_outlasts_its_pages() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("bulk");
        let bytes: Vec<u8> = (0..2 * STEP_BYTES + 7).map(|at| (at % 251) as u8).collect();
        write(&path, &vec![1; 3 * STEP_BYTES]).unwrap();
        write(&path, &bytes).unwrap();
        release(&path);
        assert!(std::fs::read(&path).unwrap() == bytes);
    }
}
