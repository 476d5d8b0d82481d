//! Keeps the log short: when a snapshot is due, and what is deleted after it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use openraft::RaftMetrics;
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use crate::Error;
use crate::node::Node;
use crate::snapshot::blocking;
use crate::types::{Raft, Types};

const TICK: Duration = Duration::from_millis(10);
/// The log's writer deletes its files too, so it is given one at a time, this far apart.
const PURGE_PAUSE: Duration = Duration::from_millis(50);
const UNCACHE_INTERVAL: Duration = Duration::from_millis(200);

/// How much log has been applied, against the interval between this member's snapshots.
pub(crate) struct Growth {
    interval: u64,
    applied: AtomicU64,
    at_snapshot: AtomicU64,
    requested: AtomicBool,
}

impl Growth {
    pub fn new(interval: u64) -> Self {
        Self { interval, applied: 0.into(), at_snapshot: 0.into(), requested: false.into() }
    }

    pub fn add(&self, bytes: u64) {
        self.applied.fetch_add(bytes, Relaxed);
    }

    /// The log applied since the start, in intervals.
    pub fn intervals(&self) -> f64 {
        self.applied.load(Relaxed) as f64 / self.interval as f64
    }

    pub fn request_snapshot(&self) {
        self.requested.store(true, Relaxed);
    }

    /// Notes that a snapshot covers all that has been applied.
    pub fn reset(&self) {
        self.at_snapshot.store(self.applied.load(Relaxed), Relaxed);
        self.requested.store(false, Relaxed);
    }

    fn snapshot_is_due(&self) -> bool {
        self.requested.load(Relaxed)
            || self.applied.load(Relaxed)
                >= self.at_snapshot.load(Relaxed).saturating_add(self.interval)
    }
}

/// Runs until Raft or the disk fails.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Result<(), Error> {
    tokio::try_join!(take_snapshots(node, raft), purge(node, raft), uncache(node)).map(drop)
}

/// openraft ignores the trigger while a snapshot is being built, so they never pile up.
async fn take_snapshots(node: &Node, raft: &Raft) -> Result<(), Error> {
    loop {
        sleep(TICK).await;
        if node.growth.snapshot_is_due() {
            raft.trigger().snapshot().await.map_err(Error::halted)?;
        }
    }
}

/// The log is kept back to the snapshot before the latest, so that a member that is a little behind
/// can still catch up from it if the leader changes.
async fn purge(node: &Node, raft: &Raft) -> Result<(), Error> {
    let log = node.disk.log()?;
    let (mut previous, mut latest, mut purged) = (None, None, None);
    loop {
        sleep(TICK).await;
        let metrics = raft.metrics().borrow_watched().clone();
        let snapshot = metrics.snapshot.map(|id| id.index);
        if snapshot != latest {
            (previous, latest) = (latest, snapshot);
        }
        let mut through = previous;
        // A member that is being sent a snapshot needs the log that grows meanwhile.
        if log.extent()?.bytes < node.config.tuning.log_bytes_max {
            through = through.min(held_by_all(&metrics));
        }
        // A step that openraft has put off counts too, or a hung member could hold up each in turn.
        purged = purged.max(metrics.purged.map(|id| id.index));
        let Some(through) = through.filter(|_| through > purged) else { continue };
        let step = log.end_of_file_after(purged)?.map_or(through, |end| end.min(through));
        raft.trigger().purge_log(step).await.map_err(Error::halted)?;
        purged = Some(step);
        if purged != previous {
            sleep(PURGE_PAUSE).await;
        }
    }
}

/// Only a leader knows. Any other member keeps nothing for the rest.
fn held_by_all(metrics: &RaftMetrics<Types>) -> Option<u64> {
    let members = metrics.replication.iter().flat_map(|members| members.values());
    members.map(|matched| matched.map(|id| id.index)).min().unwrap_or(Some(u64::MAX))
}

async fn uncache(node: &Node) -> Result<(), Error> {
    loop {
        sleep(UNCACHE_INTERVAL).await;
        let log = node.disk.log()?;
        blocking(move || log.uncache_old_files()).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_wait_for_one_snapshot_makes_only_one_more_due() {
        let growth = Growth::new(100);
        growth.add(99);
        assert!(!growth.snapshot_is_due());
        growth.add(401);
        assert!(growth.snapshot_is_due());
        growth.reset();
        assert!(!growth.snapshot_is_due());
        assert_eq!(growth.intervals(), 5.0);
    }

    #[test]
    fn a_requested_snapshot_does_not_count_as_growth() {
        let growth = Growth::new(100);
        growth.request_snapshot();
        assert!(growth.snapshot_is_due());
        growth.reset();
        assert!(!growth.snapshot_is_due());
        assert_eq!(growth.intervals(), 0.0);
    }
}
