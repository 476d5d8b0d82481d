//! Notices a disk that hangs. The work that would wait for it may be minutes away, and receipts
//! would be given meanwhile.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const INTERVAL: Duration = Duration::from_secs(2);
/// Time is counted in ticks, so that a pause of this process is not taken for a hang.
const TICK: Duration = Duration::from_secs(1);
const HUNG_AFTER_TICKS: u32 = 8;

/// Keeps syncing a byte to some disks, for as long as any clone of it lives.
#[derive(Clone)]
pub struct DiskWatch(watch::Receiver<bool>);

/// Its file has no name, so nothing that lists or copies the directory meets it.
struct Probe {
    dir: PathBuf,
    file: Option<File>,
}

impl DiskWatch {
    pub fn start(dirs: impl IntoIterator<Item = PathBuf>) -> Self {
        let (verdict, hangs) = watch::channel(false);
        let probes = Vec::from_iter(dirs.into_iter().map(|dir| Probe { dir, file: None }));
        let probes = Arc::new(Mutex::new(probes));
        // A simulated disk does not hang.
        if !veil_host::is_simulated() {
            tokio::spawn(keep_probing(verdict, move || {
                probes.lock().iter_mut().for_each(Probe::write);
            }));
        }
        Self(hangs)
    }

    pub fn hangs(&self) -> bool {
        *self.0.borrow()
    }

    /// Runs `measure` off the caller's thread. `None` while a disk hangs, as it might hang too.
    pub async fn measure<T: Send + 'static>(
        &self,
        measure: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let mut hangs = self.0.clone();
        tokio::select! {
            biased;
            true = async { hangs.wait_for(|hangs| *hangs).await.is_ok() } => None,
            measured = async { veil_host::blocking(measure).await } => measured.ok(),
        }
    }
}

async fn keep_probing(verdict: watch::Sender<bool>, probe: impl Fn() + Clone + Send + 'static) {
    while !verdict.is_closed() {
        let (mut probing, mut ticks) = (veil_host::blocking(probe.clone()), 0);
        while timeout(TICK, &mut probing).await.is_err() {
            ticks += 1;
            if ticks == HUNG_AFTER_TICKS {
                tracing::warn!("a disk has not answered for {ticks} s");
                verdict.send_replace(true);
            }
        }
        if verdict.send_if_modified(std::mem::take) {
            tracing::info!("the disks answer again");
        }
        sleep(INTERVAL).await;
    }
}

impl Probe {
    /// An error is an answer too, and is for the real work to report.
    fn write(&mut self) {
        self.file = self.file.take().or_else(|| tempfile::tempfile_in(&self.dir).ok());
        if let Some(file) = &self.file {
            let _ = file.write_all_at(&[0], 0).and_then(|()| file.sync_data());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_measured_from_when_a_disk_hangs_until_it_answers() {
        let ((verdict, mut hangs), (hold, held)) =
            (watch::channel(false), std::sync::mpsc::channel::<()>());
        let (watch, disk) = (DiskWatch(hangs.clone()), Arc::new(Mutex::new(held)));
        assert_eq!(watch.measure(|| 7).await, Some(7));

        let ask_disk = move || disk.lock().recv().is_err();
        let probe = ask_disk.clone();
        tokio::spawn(keep_probing(verdict, move || assert!(probe())));
        assert_eq!((watch.measure(ask_disk).await, watch.hangs()), (None, true));
        drop(hold);
        hangs.wait_for(|hangs| !hangs).await.unwrap();
        assert_eq!(watch.measure(|| 7).await, Some(7));
    }
}
