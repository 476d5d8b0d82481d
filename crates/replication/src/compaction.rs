//! Keeps the log short: when a snapshot is due, and what is deleted after it.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;

use crate::Error;
use crate::node::{Metrics, Node, metrics};
use crate::types::Raft;

const TICK: Duration = Duration::from_millis(10);
const PURGE_INTERVAL: Duration = Duration::from_millis(50);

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
    tokio::try_join!(take_snapshots(node, raft), purge(node, raft)).map(drop)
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
    let (mut previous, mut latest) = (None, None);
    loop {
        sleep(PURGE_INTERVAL).await;
        let metrics = metrics(raft);
        let snapshot = metrics.snapshot.map(|id| id.index);
        if snapshot != latest {
            (previous, latest) = (latest, snapshot);
        }
        let purged = metrics.purged.map(|id| id.index);
        if previous > purged
            && let Some(through) = previous.min(needless_to_all(node, &metrics).await?)
            && Some(through) > purged
        {
            raft.trigger().purge_log(through).await.map_err(Error::halted)?;
        }
    }
}

/// The last entry that is kept for no other member. Only a leader keeps any.
///
/// A member that is sent a snapshot then needs all the log that grew meanwhile, or it would start
/// over for ever. So for one that makes progress, only the disk sets a limit.
async fn needless_to_all(node: &Node, metrics: &Metrics) -> Result<Option<u64>, Error> {
    let bytes = node.disk.extent().bytes;
    let keep_for_all = bytes < node.config.tuning.log_bytes_max;
    let keep_for_fed = keep_for_all || bytes < node.disk.free_bytes().await? / 2;
    let members = metrics.replication.iter().flatten();
    let kept_for = members
        .filter(|(member, _)| keep_for_all || keep_for_fed && node.peers[**member].is_being_fed());
    Ok(kept_for.map(|(_, matched)| matched.map(|id| id.index)).min().unwrap_or(Some(u64::MAX)))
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
