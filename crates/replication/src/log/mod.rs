//! The log on disk.
//!
//! A change takes effect in memory at once, and is queued for a thread that writes and syncs it. So
//! nothing that holds the log's lock ever waits for the disk.

mod file;
mod format;
mod index;
#[cfg(test)]
mod power_cuts;
mod recovery;
mod ring;
mod storage;
mod store;
#[cfg(test)]
mod tests;
mod writer;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{mpsc::UnboundedSender, oneshot, watch};
use veil_disk::durable::at;
use veil_disk::uncached;
use veil_host::Thread;

use self::format::{CHUNKS, Record, file_path};
pub(crate) use self::index::Extent;
use self::index::{Index, Span};
use self::recovery::recover;
use self::ring::BLOCK_BYTES;
use self::writer::{OnSynced, Step, Synced, Writer};
use crate::error::damage;
use crate::files::blocking;
use crate::membership::Membership;
use crate::rejoin::memo::Memo;
use crate::restraint::Restraint;
use crate::timing::Timer;
use crate::types::{Ballot, Payload, Position};
use crate::wire::APPEND_BYTES;

/// The files' worth of latest entries that stay in memory.
const CACHED_FILES: u64 = 2;
/// What is read at once for the state machine.
pub(crate) const READ_BYTES: u64 = 2 << 20;
/// Half of the ring is this share of a file. A larger one is full less often, but then takes longer to free.
const RINGS_IN_FILE: usize = 32;
const RING_BLOCKS_MIN: usize = 8;
const APPEND_BYTES_MIN: u64 = 1 << 10;

/// A handle on the log. Clones share it.
#[derive(Clone)]
pub(crate) struct Log(Arc<Shared>);

struct Shared {
    dir: PathBuf,
    file_bytes: u64,
    state: Mutex<State>,
    synced: watch::Receiver<Synced>,
    append_bytes: AtomicU64,
    memo: OnceLock<Arc<Memo>>,
    restraint: Mutex<Restraint>,
}

struct State {
    index: Index,
    /// The next record starts a new file.
    is_file_closed: bool,
    /// `None` once the log is closed.
    writer: Option<(UnboundedSender<Vec<Step>>, Thread<()>)>,
}

impl Log {
    /// Opens or creates the log in `dir`. Fails with `InvalidData` if anything synced is lost.
    ///
    /// A file is closed once it has `file_bytes`.
    pub fn open(dir: &Path, file_bytes: u64, timer: Timer) -> io::Result<Self> {
        let ring_blocks = (file_bytes as usize / RINGS_IN_FILE / BLOCK_BYTES).max(RING_BLOCKS_MIN);
        let (index, store) = recover(dir, ring_blocks)?;
        let (report, synced) = watch::channel(Synced { end: index.end(), failure: None });
        let writer = Writer { store, synced: report, timer };
        let state =
            Mutex::new(State { index, is_file_closed: false, writer: Some(writer.start()?) });
        Ok(Self(Arc::new(Shared {
            dir: dir.join(CHUNKS),
            file_bytes,
            state,
            synced,
            append_bytes: APPEND_BYTES_MIN.into(),
            memo: OnceLock::new(),
            restraint: Mutex::default(),
        })))
    }

    /// Has each later sync noted in `memo` before anyone is told of it.
    pub fn note_syncs_in(&self, memo: Arc<Memo>) {
        self.0.memo.get_or_init(|| memo);
    }

    /// What follows from the votes that Raft has stored here.
    pub fn restraint(&self) -> MutexGuard<'_, Restraint> {
        self.0.restraint.lock()
    }

    /// Finishes what is queued and releases the files, whatever handles are left.
    pub async fn close(&self) {
        let writer = self.0.state.lock().writer.take();
        if let Some((steps, thread)) = writer {
            drop(steps);
            let _ = thread.await;
        }
    }

    /// Lets what has been written so far be deleted without waiting for its file to fill.
    pub fn close_file(&self) {
        self.0.state.lock().is_file_closed = true;
    }

    /// Where the log stands, counting what is not synced yet.
    pub fn extent(&self) -> Extent {
        self.0.state.lock().index.extent()
    }

    /// The memberships among its entries, in order.
    pub fn memberships(&self) -> Vec<(Position, Membership)> {
        self.0.state.lock().index.memberships.clone()
    }

    /// Replaces the whole log with a first entry that holds `founding`.
    pub async fn refound(&self, founding: Membership) -> io::Result<()> {
        let first = Record::Entry(Position::default(), founding.into());
        self.write_synced([Record::TruncateAfter(None), first]).await
    }

    /// The offsets that the disk has yet to sync.
    pub fn unsynced(&self) -> Range<u64> {
        let start = self.0.synced.borrow().end;
        start..self.0.state.lock().index.end()
    }

    /// Returns once the entry `index` is synced. It asks for no sync of its own.
    pub async fn until_synced(&self, index: u64) -> io::Result<()> {
        let (end, mut synced) = (self.0.state.lock().index.end_of(index), self.0.synced.clone());
        let reached = synced.wait_for(|it| it.end >= end || it.failure.is_some()).await;
        reached.map_err(|_| closed())?.failure.as_ref().map(writer::copy).map_or(Ok(()), Err)
    }

    /// The bytes of log that `indexes` span.
    pub fn bytes_of(&self, indexes: Range<u64>) -> u64 {
        self.0.state.lock().index.bytes_of(indexes)
    }

    /// Sets about how much is read for one append to another member.
    pub fn limit_appends(&self, bytes: u64) {
        self.0.append_bytes.store(bytes.clamp(APPEND_BYTES_MIN, APPEND_BYTES as u64), Relaxed);
    }

    /// Returns once `ballot` and everything before it is synced.
    pub async fn save_ballot(&self, ballot: Ballot) -> io::Result<()> {
        self.write_synced([Record::Ballot(ballot)]).await
    }

    /// Returns once `entries` and everything before them are synced.
    pub async fn append_synced(&self, entries: Vec<(Position, Payload)>) -> io::Result<()> {
        self.write_synced(entries.into_iter().map(|(at, payload)| Record::Entry(at, payload))).await
    }

    /// Drops every entry, as a snapshot up to `last` takes their place.
    pub async fn start_after(&self, last: Position) -> io::Result<()> {
        self.write_synced([Record::TruncateAfter(Some(last)), Record::PurgeThrough(last)]).await
    }

    /// Returns once everything written so far is synced.
    pub async fn sync(&self) -> io::Result<()> {
        self.write_synced([]).await
    }

    async fn write_synced(&self, records: impl IntoIterator<Item = Record>) -> io::Result<()> {
        let (sender, synced) = oneshot::channel();
        self.write(records, Box::new(move |result| drop(sender.send(result))))?;
        synced.await.map_err(|_| closed())?
    }

    fn write(&self, records: impl IntoIterator<Item = Record>, done: OnSynced) -> io::Result<()> {
        let Shared { file_bytes, state, synced, memo, .. } = &*self.0;
        let State { index, is_file_closed, writer } = &mut *state.lock();
        let (queue, _) = writer.as_ref().ok_or_else(closed)?;
        let mut steps = Vec::new();
        let added = records.into_iter().try_for_each(|record| {
            // A new file takes several syncs, which no election should wait for.
            let can_wait = !matches!(record, Record::Ballot(_) | Record::Entry(_, Payload::Blank));
            let is_erasing = can_wait && std::mem::take(is_file_closed);
            let is_full = |start| can_wait && index.end() - start >= *file_bytes;
            if is_erasing || index.open_file().is_none_or(is_full) {
                let checkpoint = index.checkpoint();
                steps.push(Step::StartFile);
                steps.extend(is_erasing.then_some(Step::DropCopies));
                index.start_file(index.end());
                index.add(&checkpoint)?;
                steps.push(Step::Write(checkpoint));
            }
            index.add(&record).map(|()| steps.push(Step::Write(record)))
        });
        steps.extend(index.take_empty_files().into_iter().map(Step::Delete));
        if added.is_ok() {
            let done = match memo.get() {
                Some(memo) => noting(memo.clone(), index.extent(), done),
                None => done,
            };
            steps.push(Step::Sync(Instant::now(), done));
        }
        let old = index.end().saturating_sub(CACHED_FILES * file_bytes);
        index.uncache_before(old.min(synced.borrow().end));
        added.and(queue.send(steps).map_err(|_| closed()))
    }

    /// The first of `indexes`, up to the entry that reaches `bytes_max`. Empty only if none is kept.
    pub async fn read(
        &self,
        indexes: Range<u64>,
        bytes_max: u64,
    ) -> io::Result<Vec<(Position, Payload)>> {
        let run = self.0.state.lock().index.span(indexes, bytes_max);
        match run {
            Span::Cached(entries) => Ok(entries),
            Span::Stored { file, places } => {
                let path = file_path(&self.0.dir, file);
                blocking(move || read_stored(&path, file, &places).map_err(at(&path))).await
            }
        }
    }
}

fn noting(memo: Arc<Memo>, extent: Extent, done: OnSynced) -> OnSynced {
    let (ballot, last) = (extent.ballot.unwrap_or_default(), extent.last.unwrap_or_default());
    Box::new(move |synced| done(synced.and_then(|()| memo.note_sync(ballot, last))))
}

fn read_stored(
    path: &Path,
    file_start: u64,
    places: &[Range<u64>],
) -> io::Result<Vec<(Position, Payload)>> {
    let (start, end) = (places[0].start, places[places.len() - 1].end);
    let (file, mut bytes) = (File::open(path)?, vec![0; (end - start) as usize]);
    file.read_exact_at(&mut bytes, start - file_start)?;
    uncached::release_range(&file, start - file_start, end - start);
    let entry_at =
        |place: &Range<u64>| match Record::take(&mut &bytes[(place.start - start) as usize..])? {
            Record::Entry(at, payload) => Ok((at, payload)),
            _ => Err(damage("an entry of the log has changed")),
        };
    places.iter().map(entry_at).collect()
}

fn closed() -> io::Error {
    io::Error::other("the log is closed")
}
