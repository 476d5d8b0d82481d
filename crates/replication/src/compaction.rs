//! Keeps the log short: takes snapshots, has them checked, and deletes what they cover.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;

use crate::Error;
use crate::applier::Raft;
use crate::node::{Metrics, Node, metrics};
use crate::room::Room;
use crate::snapshot::scrub;

const TRIGGER_INTERVAL: Duration = Duration::from_millis(10);
/// No log is kept for others below this, which is 1 GiB more than any node reserves by default.
const FREE_BYTES_MIN: u64 = 3 << 30;
const ROOM_INTERVAL: Duration = Duration::from_millis(250);
const PURGE_INTERVAL: Duration = Duration::from_millis(50);

/// Runs until Raft or the disk fails.
pub(crate) async fn run(node: &Node, raft: &Raft) -> Result<(), Error> {
    measure(node).await?;
    let scrubbing = scrub::run(node).map(Ok);
    tokio::try_join!(watch_room(node), take_snapshots(node, raft), purge(node, raft), scrubbing)
        .map(drop)
}

async fn measure(node: &Node) -> Result<Room, Error> {
    let room = node.disk.room(node.applied_index.load(Relaxed), node.config.reserve_bytes).await?;
    node.growth.note_snapshot(room.snapshot);
    *node.room.lock() = room;
    Ok(room)
}

async fn watch_room(node: &Node) -> Result<(), Error> {
    loop {
        if measure(node).await?.calls_for_snapshot(node.config.tuning.log_file_bytes()) {
            node.growth.request_snapshot();
        }
        sleep(ROOM_INTERVAL).await;
    }
}

/// openraft ignores the trigger while a snapshot is being built, so they never pile up.
async fn take_snapshots(node: &Node, raft: &Raft) -> Result<(), Error> {
    loop {
        node.growth.until_snapshot_is_due().await;
        if !measure(node).await?.fits_snapshot() {
            sleep(ROOM_INTERVAL).await;
            continue;
        }
        raft.trigger().snapshot().await.map_err(Error::halted)?;
        sleep(TRIGGER_INTERVAL).await;
    }
}

/// The log is kept back to the snapshot before the latest, so that a member that is a little behind
/// can still catch up from it if the leader changes. A log that is very long, as after a replay, is not,
/// and nor is one whose room is needed.
async fn purge(node: &Node, raft: &Raft) -> Result<(), Error> {
    let (mut previous, mut latest) = (None, None);
    let mut given_up = vec![false; node.peers.len()];
    loop {
        sleep(PURGE_INTERVAL).await;
        let metrics = metrics(raft);
        let snapshot = metrics.snapshot.map(|id| id.index);
        if snapshot != latest {
            (previous, latest) = (latest, snapshot);
        }
        let purged = metrics.purged.map(|id| id.index);
        let bytes = node.disk.extent().bytes;
        let is_long =
            bytes > node.config.tuning.log_bytes_max || node.room.lock().is_crowded_by(bytes);
        let covered = if is_long { latest } else { previous };
        if covered > purged
            && let Some(through) = covered.min(needless(node, &metrics, &mut given_up))
            && Some(through) > purged
        {
            raft.trigger().purge_log(through).await.map_err(Error::halted)?;
        }
    }
}

/// The last entry that is kept for no other member. Only a leader keeps any.
///
/// A member that is sent a snapshot then needs all the log that grew meanwhile, or it would start
/// over for ever. So for one that makes progress, only the disk sets a limit. Once the log has been
/// cut for one that is away, no more is kept for it until it is back.
fn needless(node: &Node, metrics: &Metrics, given_up: &mut [bool]) -> Option<u64> {
    let bytes = node.disk.extent().bytes;
    let has_room = has_room(bytes, node.room.lock().for_log());
    let (mut needless, is_erasing) = (Some(u64::MAX), node.growth.is_erasing.swap(false, Relaxed));
    for (&member, matched) in metrics.replication.iter().flatten() {
        let peer = &node.peers[member];
        let is_awaited =
            !given_up[member] && !is_erasing && bytes < node.config.tuning.log_bytes_max;
        given_up[member] = !(has_room && (peer.is_being_fed() || is_awaited));
        if !given_up[member] && member != node.config.member {
            let held = matched.map_or(0, |id| id.index).max(peer.needs_log_after.load(Relaxed));
            needless = needless.min(Some(held));
        }
    }
    needless
}

/// On a small disk, the log may take a third of the room that it could have.
fn has_room(log_bytes: u64, free_bytes: u64) -> bool {
    free_bytes > FREE_BYTES_MIN.min(2 * log_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A known limit, see journal/bugs/known-60-cache-disk-fills.md.
    #[test]
    #[should_panic(expected = "the member must start over")]
    fn the_log_that_grows_while_a_member_is_sent_a_snapshot_is_kept_for_it() {
        let (log_bytes, free_bytes) = (30 << 30, 2 << 30);
        assert!(has_room(log_bytes, free_bytes), "the member must start over");
    }
}
