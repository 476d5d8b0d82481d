//! Watches free disk and memory, so that a leader hands over, or else refuses actions, before it
//! runs out.

use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use veil_disk::{Memory, least_free_disk_bytes};
use veil_node::DiskWatch;
use veil_protocol::BATCH_ACTIONS_MAX;
use veil_replication::{Need, Replica};

use crate::Reserves;
use crate::core::Summary;
use crate::history::History;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Several times what can be accepted between two checks.
const NULLIFIER_ROOM_MIN: u64 = 1 << 20;
/// The memory of a full batch that is not stored yet, with its nullifiers in the ordering state.
const UNSTORED_BATCH_BYTES: u64 = 3_400_000;
/// The disk that an action's part of a batch's file may take.
const STORED_BYTES_PER_ACTION: u64 = 1024;

/// How many full batches may wait for the keeper: as many as fit in an eighth of the memory.
pub fn unstored_batches_max() -> usize {
    let budget = Memory::now().map_or(0, |memory| memory.total_bytes / 8);
    (budget / UNSTORED_BATCH_BYTES).max(64) as usize
}

#[derive(Clone)]
pub struct Resources {
    pub dirs: Vec<PathBuf>,
    pub disks: DiskWatch,
    pub reserves: Reserves,
    pub summary: watch::Receiver<Option<Summary>>,
    pub history: watch::Receiver<Option<History>>,
    /// False on a replica that was left out when a key was replaced.
    pub has_keys: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl Resources {
    /// Which reserve has been eaten into, if any. It asks the disks. The next snapshot needs room
    /// too, and can be larger than the whole reserve.
    pub fn shortage(&self, snapshot_mib: u64) -> Option<&'static str> {
        // What has been promised but not stored has yet to take its room.
        let unstored = self
            .summary
            .borrow()
            .as_ref()
            .map_or(0, |it| ((it.unstored_batches + 1) * BATCH_ACTIONS_MAX) as u64);
        let history = self.history.borrow().clone();
        let promised = unstored * STORED_BYTES_PER_ACTION;
        let free_mib = least_free_disk_bytes(&self.dirs).saturating_sub(promised) >> 20;
        let nullifier_room = history.map_or(u64::MAX, |history| history.room().unwrap_or(0));
        if free_mib.saturating_sub(snapshot_mib) < self.reserves.disk_mib {
            Some("disk")
        } else if Memory::available() >> 20 < self.reserves.memory_mib {
            Some("memory")
        } else if nullifier_room < NULLIFIER_ROOM_MIN + 2 * unstored {
            Some("room for nullifiers")
        } else if !(self.has_keys)() {
            Some(
                "a key that has replaced its own; copy the keys from its folder in the cluster's directory",
            )
        } else {
            None
        }
    }

    /// A shortage first makes the replica unfit to lead, and closes admission only one check later.
    /// So no action is refused for it while another replica can take over.
    ///
    /// It also closes while the majority depends on a follower that is short, as the group would stop when that runs out.
    pub async fn watch(self, replica: Replica<()>, refuse: watch::Sender<bool>) -> Infallible {
        let mut were_short = false;
        let mut was_short = *refuse.borrow();
        loop {
            let (resources, snapshot_mib) = (self.clone(), replica.snapshot_mib());
            let found = self.disks.measure(move || resources.shortage(snapshot_mib)).await;
            let found = found.unwrap_or(Some("a disk that answers"));
            match (was_short, found) {
                (false, Some(resource)) => tracing::warn!("short of {resource}"),
                (true, None) => tracing::info!("disk and memory are sufficient again"),
                _ => {}
            }
            replica.set_lacking(Need::Room, found.is_some());
            refuse.send_replace(were_short || (was_short && found.is_some()));
            was_short = found.is_some();
            let (are_short, ()) =
                tokio::join!(replica.most_followers_lack(Need::Room), sleep(CHECK_INTERVAL));
            if are_short && !were_short {
                tracing::warn!(
                    "most followers are down, or short of disk or memory; their logs say which"
                );
            }
            were_short = are_short;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn each_reserve_is_checked() {
        let dir = tempfile::tempdir().unwrap();
        let shortage = |disk_mib, memory_mib, snapshot_mib| {
            let (summary, history) = (watch::channel(None).1, watch::channel(None).1);
            let reserves = Reserves { disk_mib, memory_mib };
            let (dirs, has_keys) = (vec![dir.path().into()], Arc::new(|| true));
            Resources { dirs, disks: DiskWatch::start([]), reserves, summary, history, has_keys }
                .shortage(snapshot_mib)
        };
        assert_eq!(shortage(1, 1, 0), None);
        assert_eq!(shortage(u64::MAX, 1, 0), Some("disk"));
        assert_eq!(shortage(1, 1, u64::MAX), Some("disk"));
        assert_eq!(shortage(1, u64::MAX, 0), Some("memory"));
    }
}
