//! The log, adapted to openraft.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use futures::{Stream, stream};
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};

use super::format::Record;
use super::{Extent, Log, READ_BYTES};
use crate::types::{Entry, LogId, Payload, Position, Types, Vote, from_entry, to_entry};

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
    /// Not atomic, but openraft reads a long range only when it is committed.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let (mut indexes, mut entries) = (half_open(range), Vec::new());
        while !indexes.is_empty() {
            let run = self.read(indexes.clone(), READ_BYTES).await?;
            indexes.start = run.last().map_or(indexes.end, |(last, _)| last.index + 1);
            entries.extend(run.into_iter().map(to_entry));
        }
        Ok(entries)
    }

    /// openraft holds all of these in memory until they are applied, which after a restart would be
    /// gigabytes. So they carry only their indexes, and the applier reads the log in steps.
    async fn entries_stream<R>(&mut self, range: R) -> impl Stream<Item = io::Result<Entry>> + Send
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let stub = |index| to_entry((Position { index, ..Position::default() }, Payload::Blank));
        stream::iter(half_open(range).map(stub).map(Ok))
    }

    /// openraft itself limits only the count.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let bytes_max = self.0.append_bytes.load(Relaxed);
        Ok(self.read(start..end, bytes_max).await?.into_iter().map(to_entry).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.extent().ballot.map(Into::into))
    }
}

/// The commit index is not stored. A restarted replica is not ready until a leader has told it.
impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let Extent { purged, last, .. } = self.extent();
        Ok(LogState {
            last_purged_log_id: purged.map(Into::into),
            last_log_id: last.map(Into::into),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (ballot, started) = ((*vote).into(), Instant::now());
        self.save_ballot(ballot).await?;
        self.restraint().note_vote(ballot, started.elapsed(), Instant::now());
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, synced: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let records = entries.into_iter().map(from_entry).map(|(at, it)| Record::Entry(at, it));
        self.write(records, Box::new(|result| synced.io_completed(result)))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write_synced([Record::TruncateAfter(last.map(Into::into))]).await
    }

    /// Does not wait. After a failure every write fails, so the next one reports it.
    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.write([Record::PurgeThrough(through.into())], Box::new(drop))
    }
}
