//! Makes bytes of the log durable, in a way that lets [recovery](super::recovery) tell a torn write from damage.
//!
//! | From format level 3 | Syncs |
//! |---|---|
//! | The bytes go into the log's file and the [ring](super::ring), and only that is synced | 1 |
//! | If they are many, or the ring is full, the file is synced and then the ring gets a mark | 2 |
//!
//! Before that level the file is always synced, and then one of two marks. They take turns, so a power
//! cut leaves one that covers all that was acknowledged.

use std::io;
use std::path::{Path, PathBuf};

use veil_disk::durable;

use super::file::OpenFile;
use super::format::{CHUNKS, RING, SYNCED, SYNCED_TOO, file_path};
use super::ring::Ring;
use crate::record;

pub(super) struct Store {
    dir: PathBuf,
    ring_blocks: usize,
    /// The file that takes new records, and where it starts. A new log has none.
    open: Option<(u64, OpenFile)>,
    /// How far the log is durable.
    end: u64,
    mark: Mark,
}

enum Mark {
    /// The first is the next to be written.
    Pair([OpenFile; 2]),
    Ring(Ring),
}

impl Store {
    /// For a log whose files are synced to `end`. One that `has_ring` keeps that at any level.
    pub fn new(
        dir: &Path,
        ring_blocks: usize,
        open: Option<(u64, OpenFile)>,
        end: u64,
        has_ring: bool,
    ) -> io::Result<Self> {
        let mark = if has_ring { Mark::ring(dir, ring_blocks, end) } else { Mark::pair(dir, end) };
        Ok(Self { dir: dir.into(), ring_blocks, open, end, mark: mark? })
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn has_ring(&self) -> bool {
        matches!(self.mark, Mark::Ring(_))
    }

    /// Starts a ring in place of the two marks.
    pub fn start_ring(&mut self) -> io::Result<()> {
        self.open.iter().try_for_each(|(_, file)| file.sync())?;
        self.mark = Mark::ring(&self.dir, self.ring_blocks, self.end)?;
        Ok(())
    }

    /// After a file has been started, this leaves no copy of the earlier ones from the next append on.
    pub fn empty_ring(&self) -> io::Result<()> {
        match &self.mark {
            Mark::Ring(ring) => ring.erase_old(),
            Mark::Pair(_) => Ok(()),
        }
    }

    /// Returns once `bytes` are durable.
    pub fn append(&mut self, bytes: &[u8], has_entry: bool) -> io::Result<()> {
        let Some((start, file)) = self.open.as_ref().filter(|_| !bytes.is_empty()) else {
            return Ok(());
        };
        file.write_at(bytes, self.end - start)?;
        let end = self.end + bytes.len() as u64;
        match &mut self.mark {
            Mark::Ring(ring) if ring.takes(bytes.len()) => ring.copy(self.end, bytes)?,
            Mark::Ring(ring) => file.sync().and_then(|()| ring.mark(end))?,
            // Recovery relies on this: a mark can be torn only while the files are whole.
            Mark::Pair(marks) if has_entry => {
                file.sync()?;
                marks[0].write_at(&record::encode(&end)?, 0)?;
                marks[0].sync()?;
                marks.reverse();
            }
            // No confirmed command rests on a vote alone, so an election need not wait for the mark.
            Mark::Pair(_) => file.sync()?,
        }
        self.end = end;
        Ok(())
    }

    /// Starts the next file, and returns the path of the last.
    pub fn start_file(&mut self) -> io::Result<Option<PathBuf>> {
        // Recovery relies on this: only the last file may lack bytes that the ring has.
        if let (Some((_, file)), Mark::Ring(ring)) = (&self.open, &mut self.mark) {
            file.sync().and_then(|()| ring.mark(self.end))?;
        }
        let file = OpenFile::create(self.path_of(self.end))?;
        durable::sync_dir(&self.dir.join(CHUNKS))?;
        Ok(self.open.replace((self.end, file)).map(|(_, closed)| closed.path))
    }

    pub fn path_of(&self, start: u64) -> PathBuf {
        file_path(&self.dir.join(CHUNKS), start)
    }
}

impl Mark {
    fn pair(dir: &Path, end: u64) -> io::Result<Self> {
        let start = |name| {
            record::write(&dir.join(name), &end).and_then(|()| OpenFile::open(dir.join(name)))
        };
        Ok(Self::Pair([start(SYNCED)?, start(SYNCED_TOO)?]))
    }

    fn ring(dir: &Path, blocks: usize, end: u64) -> io::Result<Self> {
        let ring = Ring::create(dir.join(RING), blocks, end)?;
        // This shows if the ring goes missing, and stops a release that does not know of rings.
        record::write_second(&dir.join(SYNCED), &None::<u64>)?;
        durable::remove(&dir.join(SYNCED_TOO))?;
        Ok(Self::Ring(ring))
    }
}
