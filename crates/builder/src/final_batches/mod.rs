//! The operator's own copy of every final batch, from which it proves a wallet's actions.
//!
//! A wallet names its account to the ledger as it catches up. If the operator then fetched her batches
//! by number, a replica could match the two by time. So each builder reads them all, in order.

mod file;
mod following;
#[cfg(test)]
mod tests;
mod tree;
mod wanted;

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Semaphore, mpsc};
use tonic::Status;
use veil_api::guide::SpendPlace;
use veil_api::ledger::ProvenExcerpt;
use veil_disk::DataKey;
use veil_protocol::{SigningKey, hash_of};

use self::file::Files;
pub use self::following::Follower;
use self::tree::BatchTree;
use self::wanted::Wanted;

/// Requests that are read at once. The other cores are for building.
const READS_MAX: usize = 4;
/// The oldest batches go while less than this is free beside the reserve, so the copy never costs a trade.
const ROOM_FOR_TREES_BYTES: u64 = 4 << 30;

/// Clones share it.
#[derive(Clone)]
pub struct FinalBatches {
    files: Arc<Files>,
    tree: Arc<RwLock<BatchTree>>,
    reads: Arc<Semaphore>,
    /// A batch whose file has been dropped or damaged.
    missed: mpsc::Sender<u64>,
    wanted: Arc<Mutex<Wanted>>,
}

impl FinalBatches {
    /// It is empty until its follower runs. The files are sealed under a key that follows from `secret`.
    pub fn new(dir: PathBuf, secret: &SigningKey, reserve_bytes: u64) -> (Self, Follower) {
        let key =
            DataKey::new(hash_of("veil/final-batches", &secret.sign("veil/final-batches", &())));
        let free_bytes_min = reserve_bytes.saturating_add(ROOM_FOR_TREES_BYTES);
        let (files, tree) = (Arc::new(Files { dir, key }), Arc::<RwLock<BatchTree>>::default());
        let ((missed, to_fetch), wanted) = (mpsc::channel(1), Arc::<Mutex<Wanted>>::default());
        let follower =
            Follower::new(files.clone(), tree.clone(), to_fetch, wanted.clone(), free_bytes_min);
        (Self { files, tree, reads: Semaphore::new(READS_MAX).into(), missed, wanted }, follower)
    }

    /// The items at `places`, proven among the first `batches`.
    pub async fn excerpts(
        &self,
        mut places: Vec<SpendPlace>,
        batches: u64,
    ) -> Result<Vec<ProvenExcerpt>, Status> {
        places.sort_unstable_by_key(|place| place.batch);
        let (copy, turn) = (self.clone(), self.reads.clone().acquire_owned().await);
        let read = veil_host::blocking(move || {
            let _turn = turn;
            let by_batch = places.chunk_by(|one, other| one.batch == other.batch);
            by_batch.map(|places| copy.excerpt(places, batches)).collect::<Option<_>>()
        });
        let missing = || Status::unavailable("this builder has yet to fetch a final batch");
        read.await.ok().flatten().ok_or_else(missing)
    }

    fn excerpt(&self, places: &[SpendPlace], batches: u64) -> Option<ProvenExcerpt> {
        let number = places[0].batch;
        let (digest, path) = self.tree.read().open(number, batches)?;
        let items =
            self.files.prove(places, &digest).ok().or_else(|| self.wanted.lock().ask(places));
        if items.is_none() {
            let _ = self.missed.try_send(number);
        }
        Some(items?.under(path))
    }
}
