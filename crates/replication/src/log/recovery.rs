//! Opening the log after a crash, and telling a torn tail from damage.
//!
//! The two look alike: a flipped bit in a length makes a record run past the end of the file. So the
//! [store](super::store) marks elsewhere how far the log is known to be durable. Once the ring's copies
//! are put back, a bad record past that mark is a torn write, and one before it is damage.

use std::fs;
use std::io;
use std::path::Path;

use veil_disk::durable::{self, at};
use veil_disk::uncached;

use super::file::OpenFile;
use super::format::{CHUNKS, RING, Record, SYNCED, SYNCED_TOO, file_path, file_start};
use super::index::Index;
use super::ring::{Block, Ring};
use super::store::Store;
use crate::error::{damage, is_damage};
use crate::record;

/// The log's last file, with the ring's copies in it.
#[derive(Default)]
struct LastFile {
    start: u64,
    bytes: Vec<u8>,
    /// How many of the first bytes the disk has too.
    unchanged: usize,
}

/// Reads the log in `dir`, cuts off a torn tail and syncs the rest. Changes nothing if it finds damage.
pub(super) fn recover(dir: &Path, ring_blocks: usize) -> io::Result<(Index, Store)> {
    let chunks = dir.join(CHUNKS);
    durable::create_dir(&chunks)?;
    let (files, ring) = (files(&chunks)?, Ring::read(&dir.join(RING))?);
    let copies = ring.as_deref().unwrap_or_default();
    let last = match files.last() {
        Some(&start) => LastFile::mended(start, read(&chunks, start)?, copies),
        None if copies.iter().all(|it| it.piece.is_empty()) => LastFile::default(),
        None => return Err(damage("the log's files are missing")),
    };
    let index = replay(&chunks, &files, &last)?;
    check_reaches(index.end(), durable_end(dir, copies, &last)?)?;
    let unread = files.iter().filter(|start| Some(**start) > index.open_file());
    for &start in unread.clone() {
        // The mark may lag, but nothing is written to a file until the one before it is synced.
        if Record::take(&mut &read(&chunks, start)?[..]).is_ok() {
            check_reaches(index.end(), start)?;
        }
    }
    if !index.is_whole() {
        return Err(damage("the log's first file is missing"));
    }

    unread.rev().try_for_each(|start| durable::remove(&file_path(&chunks, *start)))?;
    let open = index.open_file().map(|start| reopen(&chunks, start, index.end(), &last));
    // What a killed process wrote is readable at once, and from now on counts as synced.
    durable::sync_dir(&chunks)?;
    let store = Store::new(dir, ring_blocks, open.transpose()?, index.end(), ring.is_some())?;
    Ok((index, store))
}

impl LastFile {
    fn mended(start: u64, mut bytes: Vec<u8>, copies: &[Block]) -> Self {
        let mut copies = Vec::from_iter(copies.iter().filter(|copy| copy.offset >= start));
        copies.sort_by_key(|copy| copy.offset);
        let mut unchanged = bytes.len();
        for Block { offset, piece, .. } in copies {
            let from = (offset - start) as usize;
            if from <= bytes.len() && !bytes[from..].starts_with(piece) {
                bytes.splice(from..bytes.len().min(from + piece.len()), piece.iter().copied());
                unchanged = unchanged.min(from);
            }
        }
        Self { start, bytes, unchanged }
    }
}

/// How far the log is known to have been durable.
fn durable_end(dir: &Path, ring: &[Block], last: &LastFile) -> io::Result<u64> {
    let read_mark = |name| match record::read_either(&dir.join(name), Some::<u64>) {
        Err(error) if is_damage(&error) => Ok(None),
        mark => mark,
    };
    let (first, second) = (read_mark(SYNCED)?, read_mark(SYNCED_TOO)?.flatten().unwrap_or(0));
    match (ring.iter().map(|block| block.durable).max(), first) {
        (Some(end), _) => Ok(end),
        (None, Some(Some(end))) => Ok(end.max(second)),
        (None, Some(None)) => Err(damage(format!("{} is missing", dir.join(RING).display()))),
        // A power cut can tear a mark, but no write to the files is then under way.
        (None, None) => Ok(second.max(last.start + last.bytes.len() as u64)),
    }
}

/// Reads up to the first bad record or gap.
fn replay(dir: &Path, files: &[u64], last: &LastFile) -> io::Result<Index> {
    let mut index = Index::default();
    for &start in files {
        if index.open_file().is_some() && start != index.end() {
            break;
        }
        let bytes = if start == last.start { &last.bytes } else { &read(dir, start)? };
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

fn reopen(dir: &Path, start: u64, end: u64, last: &LastFile) -> io::Result<(u64, OpenFile)> {
    let file = OpenFile::open(file_path(dir, start))?;
    if start == last.start {
        file.write_at(&last.bytes[last.unchanged..], last.unchanged as u64)?;
    }
    file.cut_to(end - start)?;
    file.sync().map(|()| (start, file))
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
