//! Keeps the copy abreast of the ledger, and within the disk that the trees leave free.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use veil_api::ledger::{LedgerClient, LedgerError, ScanBatch, WINDOW_BATCHES};
use veil_disk::free_disk_bytes;
use veil_host::background::{self, Pool};
use veil_node::LedgerTip;
use veil_protocol::Digest;

use super::file::{Files, window_of};
use super::tree::BatchTree;
use super::wanted::Wanted;

/// The leaves of the tree of batches. They outlast the batches' own files.
const DIGESTS_FILE: &str = "digests";
/// A builder always keeps the window that is growing, and one that was fetched again.
const WINDOWS_MIN: usize = 2;
/// The pause between two looks at the disk, after a failure, and after a window that was fetched
/// again.
const PAUSE: Duration = Duration::from_secs(1);

pub struct Follower {
    files: Arc<Files>,
    tree: Arc<RwLock<BatchTree>>,
    pub(super) missed: mpsc::Receiver<u64>,
    wanted: Arc<Mutex<Wanted>>,
    free_bytes_min: u64,
    /// Those on disk, the one that was written to last at the back.
    windows: VecDeque<u64>,
}

impl Follower {
    pub(super) fn new(
        files: Arc<Files>,
        tree: Arc<RwLock<BatchTree>>,
        missed: mpsc::Receiver<u64>,
        wanted: Arc<Mutex<Wanted>>,
        free_bytes_min: u64,
    ) -> Self {
        Self { files, tree, missed, wanted, free_bytes_min, windows: VecDeque::new() }
    }

    /// It blocks its thread on the disk. A builder that lacks its trees gets those first.
    pub async fn run(
        mut self,
        ledger: LedgerClient,
        mut tips: watch::Receiver<Option<LedgerTip>>,
        has_trees: watch::Receiver<bool>,
    ) -> Infallible {
        loop {
            let Err(error) = self.follow(&ledger, &mut tips, &has_trees).await;
            tracing::warn!(%error, "cannot keep the copy of final batches up to date");
            sleep(PAUSE).await;
        }
    }

    async fn follow(
        &mut self,
        ledger: &LedgerClient,
        tips: &mut watch::Receiver<Option<LedgerTip>>,
        has_trees: &watch::Receiver<bool>,
    ) -> io::Result<Infallible> {
        let (pool, mut digests) =
            (&background::pool("final-batches", 1)?, self.open(ledger).await?);
        loop {
            self.make_room()?;
            let held = self.tree.read().len();
            let tip = tips.borrow_and_update().clone().filter(|_| *has_trees.borrow());
            let new = held..tip.map_or(held, |tip| tip.status.finalized.rollup.batches);
            self.store(scan(ledger, new), pool, |digest, tree| {
                digests.write_all(&borsh::to_vec(&digest)?)?;
                tree.write().extend(&[digest]);
                Ok(())
            })
            .await?;
            let missed = tokio::select! {
                biased;
                Some(number) = self.missed.recv() => number,
                _ = timeout(PAUSE, tips.changed()) => continue,
            };
            let first = window_of(missed) * WINDOW_BATCHES as u64;
            let window = first..self.tree.read().len().min(first + WINDOW_BATCHES as u64);
            self.store(scan(ledger, window), pool, |_, _| Ok(())).await?;
            self.keep_wanted(window_of(missed))?;
            // Whoever waited for this window has missed it again meanwhile.
            let _ = self.missed.try_recv();
            sleep(PAUSE).await;
        }
    }

    /// Loads what is on disk, as far as it matches the ledger.
    async fn open(&mut self, ledger: &LedgerClient) -> io::Result<File> {
        let dir = &self.files.dir;
        fs::create_dir_all(dir)?;
        let windows =
            fs::read_dir(dir)?.filter_map(|it| it.ok()?.file_name().to_str()?.parse().ok());
        self.windows = windows.collect();
        self.windows.make_contiguous().sort_unstable();
        self.make_room()?;

        let path = self.files.dir.join(DIGESTS_FILE);
        let mut file = File::options().read(true).append(true).create(true).open(path)?;
        let (mut stored, mut tree) = (Vec::new(), BatchTree::default());
        file.read_to_end(&mut stored)?;
        let leaves = stored.chunks(size_of::<Digest>()).map_while(|it| borsh::from_slice(it).ok());
        tree.extend(&Vec::from_iter(leaves));
        let last = ledger.status().await.map_err(io::Error::other)?.finalized.rollup.batches;
        let (mut sound, mut step) = (tree.len().min(last), 1);
        while sound > 0
            && ledger.summary(sound).await.map_err(io::Error::other)?.batch_root
                != tree.frontier(sound).root()
        {
            (sound, step) = (sound.saturating_sub(step), 2 * step);
        }
        file.set_len(sound * size_of::<Digest>() as u64)?;
        tree.truncate(sound);
        *self.tree.write() = tree;
        Ok(file)
    }

    pub(super) async fn store(
        &mut self,
        mut batches: impl Stream<Item = Result<ScanBatch, LedgerError>> + Unpin,
        pool: &Pool,
        mut written: impl FnMut(Digest, &RwLock<BatchTree>) -> io::Result<()>,
    ) -> io::Result<()> {
        while let Some(batch) = batches.try_next().await.map_err(io::Error::other)? {
            let window = window_of(batch.number);
            if self.windows.back() != Some(&window) {
                self.windows.retain(|other| *other != window);
                self.windows.push_back(window);
                self.make_room()?;
            }
            written(pool.install(|| self.files.write(&batch))?, &self.tree)?;
            // The request for the next page leaves only once this thread lets it.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Saves the items that wallets have asked for, from a window that has just been fetched again.
    pub(super) fn keep_wanted(&self, window: u64) -> io::Result<()> {
        let awaited = self.wanted.lock().awaited_in(window);
        for places in awaited {
            let number = places[0].batch;
            let Some((digest, _)) = self.tree.read().open(number, number + 1) else { continue };
            let items = self.files.prove(&places, &digest)?;
            self.wanted.lock().deliver(&places, items);
        }
        Ok(())
    }

    fn make_room(&mut self) -> io::Result<()> {
        while self.windows.len() > WINDOWS_MIN
            && free_disk_bytes(&self.files.dir)? < self.free_bytes_min
            && let Some(oldest) = self.windows.pop_front()
        {
            tracing::debug!(window = oldest, "dropping final batches for want of disk");
            fs::remove_dir_all(self.files.window_dir(oldest))?;
        }
        Ok(())
    }
}

fn scan(
    ledger: &LedgerClient,
    batches: Range<u64>,
) -> impl Stream<Item = Result<ScanBatch, LedgerError>> + Unpin + use<> {
    let scan = (!batches.is_empty()).then(|| ledger.scan(batches.start));
    stream::iter(scan).flatten().take(batches.count())
}
