//! The free room on a node's disks. Asking a disk that hangs never returns, so a scrape only waits
//! for a short while, and then reports the last answer.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Disks {
    pub dirs: Mutex<Vec<PathBuf>>,
    /// The free space on the fullest disk.
    pub free_bytes: Mutex<Option<u64>>,
    /// Held by the one thread that is asking.
    asking: Arc<tokio::sync::Mutex<()>>,
}

impl Disks {
    pub async fn measure(self: Arc<Self>, free_in: fn(&PathBuf) -> Option<u64>) {
        let Ok(asking) = self.asking.clone().try_lock_owned() else { return };
        let measure = veil_host::blocking(move || {
            let dirs = self.dirs.lock().clone();
            let free = dirs.iter().filter_map(free_in).min();
            *self.free_bytes.lock() = free;
            drop(asking);
        });
        let _ = timeout(PATIENCE, measure).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static DISK: Mutex<u64> = Mutex::new(7);

    #[tokio::test]
    #[expect(clippy::await_holding_lock, reason = "the lock is the disk that hangs")]
    async fn a_disk_that_hangs_holds_up_no_scrape_and_its_last_figure_stays() {
        let disks = Arc::new(Disks { dirs: vec![".".into()].into(), ..Disks::default() });
        let measure = || disks.clone().measure(|_| Some(*DISK.lock()));
        while disks.free_bytes.lock().is_none() {
            measure().await;
        }
        let _hung = DISK.lock();
        for _ in 0..1000 {
            measure().await;
        }
        assert_eq!(*disks.free_bytes.lock(), Some(7));
    }
}
