//! The log on disk: raft-log, adapted to openraft.

mod recovery;
#[cfg(test)]
mod tests;
mod wal;

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::Stream;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use parking_lot::RwLock;
use raft_log::api::raft_log_writer::RaftLogWriter;
use tokio::sync::oneshot;
use veil_disk::uncached;

use self::recovery::SyncedMark;
use self::wal::{OnSynced, Wal};
use crate::timing::Timer;
use crate::types::{Ballot, Entry, LogId, Position, Types, Vote, from_entry, to_entry};

/// Reads for replication stop after this many bytes. openraft itself limits only the count.
pub(crate) const READ_BYTES: usize = 2 << 20;
/// Old entries come from the disk while appends wait, and then share the links with new ones. So a
/// member that is far behind gets them in smaller reads, with a pause before each.
const OLD_READ_BYTES: usize = 512 << 10;
const OLD_READ_PAUSE: Duration = Duration::from_millis(1);
/// The closed files that stay in the page cache.
const RECENT_FILES: usize = 2;

/// A handle on the log. Clones share it.
#[derive(Clone)]
pub(crate) struct Log {
    wal: Arc<RwLock<Option<Wal>>>,
    mark: Arc<SyncedMark>,
    /// Entries before this index have left the page cache.
    recent_from: Arc<AtomicU64>,
    sync_timer: Timer,
}

/// Where the log stands, counting what is not synced yet.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Extent {
    pub ballot: Option<Ballot>,
    pub purged: Option<Position>,
    pub last: Option<Position>,
    pub bytes: u64,
}

impl Log {
    /// Opens or creates the log in `dir`. Fails with `InvalidData` if anything synced is lost.
    pub fn open(dir: &Path, sync_timer: Timer) -> io::Result<Self> {
        let (wal, mark) = recovery::open(dir)?;
        let (wal, mark) = (Arc::new(RwLock::new(Some(wal))), Arc::new(mark));
        Ok(Self { wal, mark, recent_from: Arc::default(), sync_timer })
    }

    /// Releases the files, whatever handles are left.
    pub fn close(&self) {
        let wal = self.wal.write().take();
        drop(wal);
    }

    pub fn extent(&self) -> io::Result<Extent> {
        let wal = self.wal.read();
        let wal = wal.as_ref().ok_or_else(closed)?;
        let state = wal.log_state();
        Ok(Extent {
            ballot: state.vote().copied(),
            purged: state.purged().copied(),
            last: state.last().copied(),
            bytes: wal.on_disk_size(),
        })
    }

    /// The last index in the first closed file that has an entry after `index`.
    pub fn end_of_file_after(&self, index: Option<u64>) -> io::Result<Option<u64>> {
        Ok(self
            .closed_files()?
            .into_iter()
            .map(|(_, last)| last)
            .find(|last| *last > index)
            .flatten())
    }

    /// Drops all but the recent files from the page cache, so that deleting them frees no memory.
    pub fn uncache_old_files(&self) -> io::Result<()> {
        for (path, last) in self.closed_files()?.into_iter().rev().skip(RECENT_FILES) {
            self.recent_from.fetch_max(last.map_or(0, |last| last + 1), Relaxed);
            uncached::release(path.as_ref());
        }
        Ok(())
    }

    /// Each one's path and last index, oldest first.
    fn closed_files(&self) -> io::Result<Vec<(String, Option<u64>)>> {
        let wal = self.wal.read();
        let wal = wal.as_ref().ok_or_else(closed)?;
        let files = wal.stat().closed_chunks.into_iter().map(|chunk| {
            (wal.config().wal.chunk_path(chunk.chunk_id), chunk.log_state.last().map(|at| at.index))
        });
        Ok(files.collect())
    }

    /// Makes a change, and returns once it and everything before it is synced.
    pub async fn write_synced(
        &self,
        change: impl FnOnce(&mut Wal) -> io::Result<raft_log::Segment>,
    ) -> io::Result<()> {
        let (sender, synced) = oneshot::channel();
        self.write(change, move |result| drop(sender.send(result)))?;
        synced.await.map_err(|_| closed())?
    }

    /// Returns once everything written so far is synced.
    pub async fn sync(&self) -> io::Result<()> {
        self.write_synced(|wal| wal.append([])).await
    }

    fn write(
        &self,
        change: impl FnOnce(&mut Wal) -> io::Result<raft_log::Segment>,
        done: impl FnOnce(io::Result<()>) + Send + 'static,
    ) -> io::Result<()> {
        let started = Instant::now();
        let mut wal = self.wal.write();
        let wal = wal.as_mut().ok_or_else(closed)?;
        let end = wal::end_of(change(wal)?);
        let (mark, timer) = (self.mark.clone(), self.sync_timer.clone());
        let on_synced = move |result: io::Result<()>| {
            done(result.and_then(|()| mark.raise(end)));
            timer.record_since(started);
        };
        wal.flush(true, Some(OnSynced(Box::new(on_synced))))
    }

    /// Reads `indexes`, but stops after the entry that reaches `bytes_max`.
    fn read(&self, indexes: Range<u64>, bytes_max: usize) -> io::Result<Vec<Entry>> {
        let wal = self.wal.read();
        let wal = wal.as_ref().ok_or_else(closed)?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for stored in wal.read(indexes.start, indexes.end.max(indexes.start)) {
            let (at, payload) = stored?;
            bytes += payload.cost();
            entries.push(to_entry((at, payload)));
            if bytes >= bytes_max {
                break;
            }
        }
        Ok(entries)
    }

    /// Lets appends and heartbeats through while a restart reads back a long run of entries.
    async fn read_in_pieces(&self, mut indexes: Range<u64>) -> io::Result<Vec<Entry>> {
        let mut entries = Vec::new();
        loop {
            let piece = self.read(indexes.clone(), READ_BYTES)?;
            indexes.start = piece.last().map_or(indexes.end, |last| last.log_id.index + 1);
            entries.extend(piece);
            if indexes.is_empty() {
                return Ok(entries);
            }
            tokio::task::yield_now().await;
        }
    }
}

fn closed() -> io::Error {
    io::Error::other("the log is closed")
}

fn half_open(range: impl RangeBounds<u64>) -> Range<u64> {
    let start = match range.start_bound() {
        Bound::Included(&index) => index,
        Bound::Excluded(&index) => index.saturating_add(1),
        Bound::Unbounded => 0,
    };
    let end = match range.end_bound() {
        Bound::Included(&index) => index.saturating_add(1),
        Bound::Excluded(&index) => index,
        Bound::Unbounded => u64::MAX,
    };
    start..end
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.read(half_open(range), usize::MAX)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        if start >= self.recent_from.load(Relaxed) {
            return self.read(start..end, READ_BYTES);
        }
        tokio::time::sleep(OLD_READ_PAUSE).await;
        self.read(start..end, OLD_READ_BYTES)
    }

    /// Only committed entries are read this way, so the read need not be atomic.
    async fn entries_stream<R>(&mut self, range: R) -> impl Stream<Item = io::Result<Entry>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        futures::stream::iter(match self.read_in_pieces(half_open(range)).await {
            Ok(entries) => entries.into_iter().map(Ok).collect(),
            Err(error) => vec![Err(error)],
        })
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.extent()?.ballot.map(Into::into))
    }
}

/// The commit index is not stored. A restarted replica is not ready until a leader has told it.
impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let Extent { purged, last, .. } = self.extent()?;
        Ok(LogState {
            last_purged_log_id: purged.map(Into::into),
            last_log_id: last.map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_synced(|wal| wal.save_vote((*vote).into())).await
    }

    async fn append<I>(&mut self, entries: I, synced: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let entries = entries.into_iter().map(from_entry);
        self.write(|wal| wal.append(entries), |result| synced.io_completed(result))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write_synced(|wal| wal.truncate(last.map_or(0, |last| last.index + 1))).await
    }

    /// Does not wait. A failed sync stops the log's writer, so the next write reports it.
    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write(|wal| wal.purge(through.into()), drop)
    }
}
