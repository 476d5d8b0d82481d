//! Watches the free disk, so that the sequencers promise no more than the trees have room for.

use std::convert::Infallible;
use std::path::PathBuf;
use std::time::Duration;

use tokio::sync::watch;
use veil_disk::appendable_bytes;
use veil_node::DiskWatch;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Two nullifiers and two notes, with all that is derived from them and logged.
const BYTES_PER_ACTION: u64 = 512;

/// Keeps `room` at the actions that fit in each of `dirs`, beside the reserve.
pub async fn watch(
    dirs: [PathBuf; 2],
    disks: DiskWatch,
    reserve_bytes: u64,
    room: watch::Sender<usize>,
) -> Infallible {
    loop {
        let dirs = dirs.clone();
        // A disk that cannot be measured counts as full.
        let least = move || dirs.iter().map(|dir| appendable_bytes(dir).unwrap_or(0)).min();
        let free = disks.measure(least).await.flatten().unwrap_or(0);
        let actions = (free.saturating_sub(reserve_bytes) / BYTES_PER_ACTION) as usize;
        if room.send_replace(actions) > 0 && actions == 0 && !disks.hangs() {
            tracing::warn!("short of disk for the trees");
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}
