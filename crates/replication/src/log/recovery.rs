//! Opening the log after a crash, and telling a torn tail from damage.
//!
//! The two look alike: a flipped bit in a length makes a record run past the end of the file. So a
//! separate file marks how far the log is known to be synced. A bad record past the mark is a torn
//! write, and one before it is damage.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use veil_disk::durable::{self, at};
use veil_disk::uncached;

use super::format::{Record, file_path, file_start};
use super::index::Index;
use crate::error::{damage, is_damage};
use crate::record;

/// Raised after each sync of the log, so it is never ahead.
pub(super) struct SyncedMark(pub File);

impl SyncedMark {
    pub fn raise(&self, offset: u64) -> io::Result<()> {
        self.0.write_all_at(&record::encode(&offset)?, 0)
    }

    /// Until this returns, a power cut can make damage to the latest records pass for a torn write.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_data()
    }
}

/// A log that is sound and synced to its end.
pub(super) struct Recovered {
    pub index: Index,
    pub open_file: Option<(PathBuf, File)>,
    pub mark: SyncedMark,
}

/// Reads the files in `dir`, and cuts off a torn tail. Changes nothing if it finds damage.
pub(super) fn recover(dir: &Path, mark_path: &Path) -> io::Result<Recovered> {
    durable::create_dir(dir)?;
    let synced = match record::read::<u64>(mark_path) {
        // A power cut can tear the mark, which is no reason to doubt the log.
        Err(error) if is_damage(&error) => 0,
        mark => mark?.unwrap_or(0),
    };
    let files = files(dir)?;
    let index = replay(dir, &files)?;
    check_reaches(index.end(), synced)?;
    let unread = files.iter().filter(|start| Some(**start) > index.open_file());
    for &start in unread.clone() {
        // The mark may lag, but nothing is written to a file until the one before it is synced.
        if Record::take(&mut &read(dir, start)?[..]).is_ok() {
            check_reaches(index.end(), start)?;
        }
    }
    if !index.is_whole() {
        return Err(damage("the log's first file is missing"));
    }

    unread.rev().try_for_each(|start| durable::remove(&file_path(dir, *start)))?;
    let open_file = index.open_file().map(|start| reopen(dir, start, index.end())).transpose()?;
    // What a killed process wrote is readable at once, and from now on counts as synced.
    durable::sync_dir(dir)?;
    record::write(mark_path, &index.end())?;
    let file = OpenOptions::new().write(true).open(mark_path).map_err(at(mark_path))?;
    Ok(Recovered { index, open_file, mark: SyncedMark(file) })
}

/// Reads up to the first bad record or gap.
fn replay(dir: &Path, files: &[u64]) -> io::Result<Index> {
    let mut index = Index::default();
    for &start in files {
        if index.open_file().is_some() && start != index.end() {
            break;
        }
        let bytes = read(dir, start)?;
        let mut rest = &bytes[..];
        let Ok(checkpoint @ Record::Checkpoint(_)) = Record::take(&mut rest) else { break };
        index.start_file(start);
        index.add(&checkpoint)?;
        while let Ok(record) = Record::take(&mut rest) {
            index.add(&record)?;
            index.uncache_before(index.end());
        }
    }
    Ok(index)
}

fn check_reaches(end: u64, synced: u64) -> io::Result<()> {
    if end < synced {
        return Err(damage(format!("the log was synced to byte {synced} but is sound to {end}")));
    }
    Ok(())
}

fn reopen(dir: &Path, start: u64, end: u64) -> io::Result<(PathBuf, File)> {
    let path = file_path(dir, start);
    let file = OpenOptions::new().append(true).open(&path).map_err(at(&path))?;
    file.set_len(end - start).and_then(|()| file.sync_all()).map_err(at(&path))?;
    Ok((path, file))
}

/// What the disk holds. After a failed sync, the page cache goes on showing bytes that it does not.
fn read(dir: &Path, start: u64) -> io::Result<Vec<u8>> {
    let path = file_path(dir, start);
    uncached::read(&path).map_err(at(&path))
}

/// Where each file starts, in order.
pub(super) fn files(dir: &Path) -> io::Result<Vec<u64>> {
    let mut starts = Vec::new();
    for entry in fs::read_dir(dir).map_err(at(dir))? {
        starts.extend(file_start(&entry?.path()));
    }
    starts.sort_unstable();
    Ok(starts)
}
