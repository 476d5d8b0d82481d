//! A thread for the work that no insertion should wait for: writing dirty pages back before they
//! pile up in front of the log's syncs, saving checkpoints, loading the index, and checking the keys.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::{Instant, sleep_until};

use super::index::SHARDS;
use super::shared::Shared;
use crate::Error;

/// Dirty pages are written back after this many insertions.
const INSERTIONS_PER_WRITE_BACK: usize = 4000;
/// A step checks this many keys, which is 18 MB a second,
const KEYS_PER_STEP: u64 = 1 << 16;
/// and loads this many shards.
const SHARDS_PER_STEP: usize = 64;
const STEP_EVERY: Duration = Duration::from_millis(100);
/// Other replicas copy the key file, so it is checked even where nothing reads it.
const CHECK_EVERY: Duration = Duration::from_hours(24);

pub type Work = Box<dyn FnOnce() -> io::Result<()> + Send>;

/// Dropping it ends the thread.
pub struct Upkeep {
    work: Sender<Work>,
    write_back: Sender<()>,
    unwritten: usize,
}

/// How far the thread has come.
#[derive(Default)]
struct Progress {
    loaded_shards: usize,
    checked_keys: u64,
}

impl Upkeep {
    pub fn start(shared: &Arc<Shared>, files: Vec<PathBuf>) -> io::Result<Self> {
        let ((write_back, requests), (work, given)) = (mpsc::channel(1), mpsc::channel(1));
        veil_host::thread("nullifiers", run(Arc::downgrade(shared), files, requests, given))?;
        Ok(Self { work, write_back, unwritten: 0 })
    }

    /// It is dropped if earlier work is still waiting.
    pub fn give(&self, work: Work) {
        let _ = self.work.try_send(work);
    }

    pub fn note_insertions(&mut self, count: usize) {
        self.unwritten += count;
        if self.unwritten >= INSERTIONS_PER_WRITE_BACK {
            self.unwritten = 0;
            let _ = self.write_back.try_send(());
        }
    }
}

async fn run(
    shared: Weak<Shared>,
    files: Vec<PathBuf>,
    mut requests: Receiver<()>,
    mut given: Receiver<Work>,
) -> Option<()> {
    let (mut progress, mut step_at) = (Progress::default(), Instant::now() + STEP_EVERY);
    loop {
        tokio::select! {
            biased;
            () = sleep_until(step_at) => {
                let shared = shared.upgrade()?;
                step_at = shared.guard(|| progress.step(&shared)).map(|it| Instant::now() + it).ok()?;
            }
            work = given.recv() => {
                let work = work?;
                if let Err(error) = shared.upgrade()?.guard(|| Ok(work()?)) {
                    tracing::warn!(%error, "could not save a checkpoint of the nullifier set");
                }
            }
            request = requests.recv() => {
                request?;
                // Each open file is told of a failed write, so the next checkpoint still hears of it.
                files.iter().for_each(|path| drop(File::open(path).and_then(|it| it.sync_data())));
            }
        }
    }
}

impl Progress {
    /// Returns how long to wait before the next.
    fn step(&mut self, shared: &Shared) -> Result<Duration, Error> {
        let index = &shared.index;
        let len = index.keys.unchecked().end;
        if shared.budget(len).index_is_resident {
            for shard in (self.loaded_shards..SHARDS).take(SHARDS_PER_STEP) {
                index.run(shard).make_resident()?;
            }
        }
        self.loaded_shards = SHARDS.min(self.loaded_shards + SHARDS_PER_STEP);

        let end = len.min(self.checked_keys + KEYS_PER_STEP);
        index.keys.read(self.checked_keys..end)?;
        let is_done = end == len && self.loaded_shards == SHARDS;
        self.checked_keys = if is_done { 0 } else { end };
        Ok(if is_done { CHECK_EVERY } else { STEP_EVERY })
    }
}
