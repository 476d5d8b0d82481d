//! Takes off the disk what a replaced data key can open.

use std::convert::Infallible;
use std::time::Duration;

use tokio::time::sleep;
use veil_disk::DataKey;

use crate::replica::Replica;

/// The log is cut one snapshot late, and the leader may have got the new key after this member.
const SNAPSHOTS: u32 = 4;
const BLOCKS_APART: u32 = 5;

/// Also after each start, as the last may have been cut short, or the key replaced meanwhile.
pub async fn erase_old_keys<O: Send + Sync + 'static>(
    key: DataKey,
    replica: Replica<O>,
    block_time: Duration,
) -> Infallible {
    let (mut seen, mut due, mut applied) = (None, 0, 0);
    loop {
        sleep(block_time * BLOCKS_APART).await;
        if std::mem::replace(&mut seen, key.replacement()) != seen {
            due = SNAPSHOTS;
        }
        let status = replica.status();
        // A snapshot needs a new entry.
        if due > 0 && status.leadership.ready && status.applied_index > applied {
            replica.erase_log().await;
            (due, applied) = (due - 1, replica.status().applied_index);
        }
    }
}
