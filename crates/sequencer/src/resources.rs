//! Watches free disk and memory, so that a replica refuses actions before it runs out.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use veil_disk::{Memory, free_disk_bytes};

use crate::Reserves;
use crate::shared::Shared;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Several times what can be accepted between two checks.
const NULLIFIER_ROOM_MIN: u64 = 1 << 20;
/// The memory of a full batch that is not built yet, with its nullifiers in the book.
const UNBUILT_BATCH_BYTES: u64 = 3_400_000;
/// The disk that an action's part of a witness may take.
const WITNESS_BYTES_PER_ACTION: u64 = 4096;

/// How many full batches may wait for the builder: as many as fit in an eighth of the memory.
pub fn unbuilt_batches_max() -> usize {
    let budget = Memory::now().map_or(0, |memory| memory.total_bytes / 8);
    (budget / UNBUILT_BATCH_BYTES).max(64) as usize
}

/// Starts a thread that reports whether a reserve has been eaten into, until nobody listens.
pub fn watch_shortage(
    dirs: Vec<PathBuf>,
    reserves: Reserves,
    shared: Arc<Shared>,
) -> watch::Receiver<bool> {
    let shortage = move || {
        // What has been promised but not built has yet to take its room.
        let unbuilt = shared.book().map_or(0, |book| book.unbuilt_actions() as u64);
        // A disk that cannot even be measured is not one to promise anything on.
        let free = dirs.iter().map(|dir| free_disk_bytes(dir).unwrap_or(0)).min().unwrap_or(0);
        if free.saturating_sub(unbuilt * WITNESS_BYTES_PER_ACTION) >> 20 < reserves.disk_mib {
            Some("disk")
        } else if Memory::available() >> 20 < reserves.memory_mib {
            Some("memory")
        } else if nullifier_room(&shared) < NULLIFIER_ROOM_MIN + 2 * unbuilt {
            Some("room for nullifiers")
        } else {
            None
        }
    };
    let (short, watcher) = watch::channel(false);
    let check = move || {
        let found = shortage();
        match (short.send_replace(found.is_some()), found) {
            (false, Some(resource)) => tracing::warn!("short of {resource}: refusing new actions"),
            (true, None) => tracing::info!("disk and memory are sufficient again"),
            _ => {}
        }
        !short.is_closed()
    };
    check();
    std::thread::spawn(move || {
        while check() {
            std::thread::sleep(CHECK_INTERVAL);
        }
    });
    watcher
}

fn nullifier_room(shared: &Shared) -> u64 {
    let history = shared.book().map(|book| book.history().clone());
    history.map_or(u64::MAX, |history| history.room().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reserve_is_checked_before_the_first_action() {
        let dir = tempfile::tempdir().unwrap();
        let is_short = |disk_mib, memory_mib| {
            *watch_shortage(
                vec![dir.path().into()],
                Reserves { disk_mib, memory_mib },
                Arc::default(),
            )
            .borrow()
        };
        assert!(!is_short(1, 1));
        assert!(is_short(u64::MAX, 1));
        assert!(is_short(1, u64::MAX));
    }
}
