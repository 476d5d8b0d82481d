//! The log of changes to leaves, from which a start gets back those that were still in memory.
//!
//! Each file is named for the tree's length at its first record, and counts up to where the next
//! file starts. A record is one insertion: its size and checksum, the tree's length before and
//! after, and its changes by increasing position.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use veil_disk::durable::{self, at};
use veil_disk::uncached;
use veil_protocol::Digest;

use super::leaves::Change;
use crate::Error;
use crate::digest_bytes::{from_bytes, to_bytes};
use crate::file::{DataFile, Place};
use crate::key::{KEY_BYTES, POSITION_BYTES, position_from};

const PREFIX: &str = "changes-";
/// A file ends once it holds this many bytes for each leaf of the tree, or the most.
const FILE_BYTES_PER_LEAF: u64 = 4;
const FILE_BYTES_MAX: u64 = 32 << 20;
/// The files that a start reads at once.
const FILES_PER_STEP: usize = 4;
const CHANGE_BYTES: usize = POSITION_BYTES + KEY_BYTES + 2 * 32;

pub struct Logged {
    pub change: Change,
    pub page_root: Digest,
}

pub struct Record<'a> {
    len_before: u64,
    pub len_after: u64,
    changes: &'a [[u8; CHANGE_BYTES]],
}

pub struct Log {
    dir: PathBuf,
    /// The file being written, and its length.
    current: Option<(DataFile, u64)>,
}

impl Log {
    /// Goes on from a tree of `len` leaves, whatever was logged after that.
    pub fn continue_from(dir: &Path, len: u64) -> io::Result<Self> {
        let later = list(dir)?.into_iter().filter(|(lens, _)| lens.start >= len);
        later.into_iter().try_for_each(|(_, path)| durable::remove(&path))?;
        Ok(Self { dir: dir.to_owned(), current: None })
    }

    pub fn append(
        &mut self,
        lens: Range<u64>,
        changes: impl Iterator<Item = Logged>,
    ) -> io::Result<()> {
        let mut body = [lens.start.to_le_bytes(), lens.end.to_le_bytes()].concat();
        for Logged { change, page_root } in changes {
            body.extend(&change.position.to_le_bytes()[..POSITION_BYTES]);
            body.extend(change.next);
            body.extend([change.group_root, to_bytes(&page_root)].as_flattened());
        }
        let (size, checksum) = (body.len() as u64, crc32fast::hash(&body));
        let record = [&size.to_le_bytes()[..], &checksum.to_le_bytes(), &body].concat();

        let full = FILE_BYTES_MAX.min(lens.start * FILE_BYTES_PER_LEAF);
        let (file, len) = match self.current.take().filter(|(_, len)| *len < full) {
            Some(current) => current,
            None => (Place::Kept(self.dir.clone()).create(&format!("{PREFIX}{}", lens.start))?, 0),
        };
        file.write(len, &record)?;
        self.current = Some((file, len + record.len() as u64));
        Ok(())
    }
}

/// Makes durable what was logged after the tree had `len` leaves.
pub fn sync_after(dir: &Path, len: u64) -> io::Result<()> {
    for (_, path) in list(dir)?.iter().filter(|(lens, _)| lens.end > len) {
        File::open(path).and_then(|file| file.sync_data()).map_err(at(path))?;
        uncached::release(path);
    }
    Ok(())
}

/// Deletes the files that end by the time that the tree had `len` leaves.
pub fn delete_up_to(dir: &Path, len: u64) -> io::Result<()> {
    let old = list(dir)?.into_iter().filter(|(lens, _)| lens.end <= len);
    old.into_iter().try_for_each(|(_, path)| fs::remove_file(&path).map_err(at(&path)))
}

/// Shows `take` the records, in order and many at a time, that grew the tree over `lens`.
pub fn replay(dir: &Path, lens: Range<u64>, mut take: impl FnMut(&[Record])) -> Result<(), Error> {
    let mut files = list(dir)?;
    files.retain(|(held, _)| held.end > lens.start && held.start < lens.end);
    let mut reached = lens.start.min(lens.end);
    let mut buffers = vec![Vec::new(); FILES_PER_STEP];
    for files in files.chunks(FILES_PER_STEP) {
        let read = files.par_iter().zip(&mut buffers).map(|((held, path), bytes)| {
            bytes.clear();
            File::open(path)
                .and_then(|mut file| io::Read::read_to_end(&mut file, bytes))
                .map_err(at(path))?;
            uncached::release(path);
            let mut rest = &bytes[..];
            let records = std::iter::from_fn(|| Record::take_from(&mut rest));
            let records = records.take_while(|record| record.len_after <= held.end.min(lens.end));
            Ok(records.filter(|record| record.len_after > lens.start).collect())
        });
        let records: Vec<_> =
            read.collect::<io::Result<Vec<Vec<_>>>>()?.into_iter().flatten().collect();
        for record in &records {
            if record.len_before > reached {
                return Err(Error::damaged_cache(dir));
            }
            reached = record.len_after;
        }
        take(&records);
    }
    (reached == lens.end).then_some(()).ok_or_else(|| Error::damaged_cache(dir))
}

impl<'a> Record<'a> {
    /// `None` at the end, and at a record that is torn or damaged.
    fn take_from(bytes: &mut &'a [u8]) -> Option<Self> {
        let (size, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u64::from_le_bytes(*size).try_into().ok()?)?;
        let (len_before, changes) = body.split_first_chunk()?;
        let (len_after, changes) = changes.split_first_chunk()?;
        *bytes = rest;
        (crc32fast::hash(body) == u32::from_le_bytes(*checksum)).then(|| Self {
            len_before: u64::from_le_bytes(*len_before),
            len_after: u64::from_le_bytes(*len_after),
            changes: changes.as_chunks().0,
        })
    }

    pub fn changes_in(&self, positions: Range<u64>) -> impl Iterator<Item = Logged> {
        let position = |bytes: &[u8; CHANGE_BYTES]| position_from(&bytes.as_chunks().0[0]);
        let [from, to] = [positions.start, positions.end]
            .map(|bound| self.changes.partition_point(|bytes| position(bytes) < bound));
        self.changes[from..to].iter().map(move |bytes| {
            let (next, roots) = bytes[POSITION_BYTES..].split_first_chunk().expect("a key is next");
            let [group_root, page_root] = [0, 1].map(|nth| roots.as_chunks().0[nth]);
            let page_root = from_bytes(&page_root);
            Logged {
                change: Change { position: position(bytes), next: *next, group_root },
                page_root,
            }
        })
    }
}

/// The files in order, each with the lengths of the tree that it counts for.
fn list(dir: &Path) -> io::Result<Vec<(Range<u64>, PathBuf)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(dir).map_err(at(dir))? {
        let path = entry.map_err(at(dir))?.path();
        let start = path.file_name().and_then(|it| it.to_str()?.strip_prefix(PREFIX)?.parse().ok());
        files.extend(start.map(|start: u64| (start..u64::MAX, path)));
    }
    files.sort_by_key(|(lens, _)| lens.start);
    for next in 1..files.len() {
        files[next - 1].0.end = files[next].0.start;
    }
    Ok(files)
}
