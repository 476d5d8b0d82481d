//! All of a member's candles: those in memory and those on disk.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use veil_market::{Pair, Time};

use super::candle::Minutes;
use super::recent::Recent;
use super::store::{Slot, Store};

/// No more threads than this wait for a disk that hangs.
const DISK_THREADS: usize = 3;

pub struct Record {
    pub recent: Mutex<Recent>,
    store: Mutex<Store>,
    disk_threads: Arc<Semaphore>,
    /// How often it may have missed or lost candles.
    doubts: AtomicU64,
}

impl Record {
    pub fn new(store: Store) -> Self {
        Self {
            recent: Mutex::default(),
            store: Mutex::new(store),
            disk_threads: Semaphore::new(DISK_THREADS).into(),
            doubts: AtomicU64::new(0),
        }
    }

    pub fn doubt(&self) {
        self.doubts.fetch_add(1, Relaxed);
    }

    pub fn doubts(&self) -> u64 {
        self.doubts.load(Relaxed)
    }

    /// Runs `work` where it may wait for the disk, as the methods below do.
    pub async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let turn = self.disk_threads.clone().acquire_owned().await;
        let record = self.clone();
        veil_host::blocking(move || (work(&record), turn).0).await?
    }

    /// Callers take turns, so `work` should be about one market.
    pub fn with_store<T>(&self, work: impl FnOnce(&mut Store) -> T) -> T {
        let mut store = self.store.lock();
        let result = work(&mut store);
        if std::mem::take(&mut store.has_loss) {
            tracing::warn!("some candles on disk were damaged or incomplete");
            self.doubt();
        }
        result
    }

    /// Drops the samples from after `now`, which a clock that has since been set back has dated.
    pub fn drop_after(&self, now: Time) -> io::Result<()> {
        self.recent.lock().drop_after(now);
        self.with_store(|store| store.drop_after(now))
    }

    /// What cannot be saved is lost, so that memory always has room for the latest.
    pub fn save(&self) -> io::Result<()> {
        let all = self.recent.lock().all();
        let mut saved = self.with_store(|store| store.prune());
        for of_market in all.chunk_by(|one, other| one.0 == other.0) {
            let candles = Vec::from_iter(of_market.iter().map(|(_, candle)| *candle));
            saved = saved.and(self.with_store(|store| store.add(of_market[0].0, &candles)));
        }
        let mut recent = self.recent.lock();
        recent.release(&all, Instant::now());
        recent.has_dropped |= saved.is_err();
        saved
    }

    /// The digest of all of each market's minutes in a `period`.
    pub fn digests(&self, period: Minutes) -> io::Result<Vec<(Pair, u32)>> {
        let digest = |pair| {
            let days = self.with_store(|store| store.days(pair, period))?;
            Ok((pair, days.iter().map(|day: &Slot| day.digest).fold(0, u32::wrapping_add)))
        };
        self.with_store(|store| store.pairs(period))?.into_iter().map(digest).collect()
    }
}
