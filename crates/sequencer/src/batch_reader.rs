//! Reads the stored batches, and mends a damaged file from its spare or from another replica.
//!
//! The log is cut long before a batch is final, so the replicas' files are then its only copies.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::{sleep, timeout};
use tonic::Status;
use veil_api::sequencer::proto::BatchRequest;
use veil_replication::Replica;

use crate::batch_files::{BatchFiles, Slot};
use crate::core::Summary;
use crate::peers::Peers;

/// A reader waits this long for a file to be mended. The mending goes on without it.
const PATIENCE: Duration = Duration::from_secs(2);
/// At the default block time, that reads under 2 MB a second.
const CHECKS_PER_BLOCK: u32 = 12;

pub struct BatchReader {
    pub files: Arc<BatchFiles>,
    replica: Replica<()>,
    peers: Peers,
    /// It is held while a file is mended, so that many readers fetch it once.
    mending: Arc<Mutex<()>>,
}

impl BatchReader {
    pub fn new(files: Arc<BatchFiles>, replica: Replica<()>, peers: Peers) -> Self {
        Self { files, replica, peers, mending: Arc::default() }
    }

    /// The encoded batch, or `None` if it is not stored.
    pub async fn read(self: &Arc<Self>, number: u64) -> io::Result<Option<Vec<u8>>> {
        let damage = match self.read_own(number).await {
            Ok(batch) => return Ok(batch),
            Err(damage) => damage,
        };
        let mending = async {
            let (turn, reader) = (self.mending.clone().lock_owned().await, self.clone());
            let mend = async move {
                let _turn = turn;
                reader.mend(number).await
            };
            tokio::spawn(mend).await?
        };
        timeout(PATIENCE, mending).await.unwrap_or(Err(damage))
    }

    /// It mends nothing, or two replicas that have one batch damaged would wait for each other.
    pub async fn read_for_peer(&self, request: BatchRequest) -> Result<Vec<u8>, Status> {
        // The keeper may be a moment behind the log.
        self.files.first_from(request.number).await;
        let batch = self.read_own(request.number).await?;
        let batch = batch.filter(|_| self.files.rebuilt_at() == request.rebuilt_at);
        batch.ok_or_else(|| Status::not_found("this sequencer no longer has the batch"))
    }

    /// Reads the batches that are not final in turn. So damage that no reader meets is mended while a
    /// sound copy is left, and does not keep a snapshot from being sent.
    pub async fn keep_checking(
        self: Arc<Self>,
        summary: watch::Receiver<Option<Summary>>,
        block_time: Duration,
    ) -> Infallible {
        let mut next = 0;
        loop {
            self.files.keep_spares(self.peers.is_alone());
            sleep(block_time / CHECKS_PER_BLOCK).await;
            let final_batches = summary.borrow().as_ref().map_or(0, |state| state.final_batches);
            let stored = self.files.stored();
            let needed = stored.start.max(final_batches)..stored.end;
            let number = if needed.contains(&next) { next } else { needed.start };
            if needed.contains(&number) {
                // A failure has been logged, and the next round tries again.
                let _ = self.read(number).await;
                if let Err(error) = self.check_spare(number).await {
                    tracing::error!(%error, "cannot write a batch's spare file; check the disk");
                }
            }
            next = number + 1;
        }
    }

    /// It also makes one for a batch that was stored before this replica was alone.
    async fn check_spare(&self, number: u64) -> io::Result<()> {
        let (files, is_alone) = (self.files.clone(), self.peers.is_alone());
        let _turn = self.mending.lock().await;
        let mended = veil_host::blocking(move || {
            let (generation, exists) = (files.generation(), files.has_spare(number));
            if (exists || is_alone)
                && let Err(damage) = files.read(number, Slot::Spare)
                && let Ok(Some(batch)) = files.read(number, Slot::Main)
            {
                files.replace(number, Slot::Spare, generation, &batch)?;
                return Ok(exists.then_some(damage));
            }
            io::Result::Ok(None)
        });
        mended.await??.iter().for_each(|damage| self.report_mended(damage, "its main file"));
        Ok(())
    }

    async fn mend(&self, number: u64) -> io::Result<Option<Vec<u8>>> {
        let (generation, rebuilt_at) = (self.files.generation(), self.files.rebuilt_at());
        let damage = match self.read_own(number).await {
            Ok(batch) => return Ok(batch),
            Err(damage) => damage,
        };
        let (batch, source) = match self.read_slot(number, Slot::Spare).await {
            Ok(Some(batch)) => (batch.into(), "its spare"),
            _ => match self.peers.batch(BatchRequest { number, rebuilt_at }).await {
                Ok(batch) => (batch, "another replica"),
                Err(status) => {
                    let reason = status.message();
                    tracing::error!(%damage, reason, "no other replica gives a damaged batch");
                    return Err(damage);
                }
            },
        };
        let files = self.files.clone();
        veil_host::blocking(move || files.replace(number, Slot::Main, generation, &batch))
            .await??;
        self.report_mended(&damage, source);
        self.read_own(number).await
    }

    fn report_mended(&self, damage: &io::Error, source: &str) {
        tracing::error!(%damage, "a batch was mended from {source}; check the disk");
        // The last snapshot still links the damaged file.
        self.replica.request_snapshot();
    }

    async fn read_own(&self, number: u64) -> io::Result<Option<Vec<u8>>> {
        self.read_slot(number, Slot::Main).await
    }

    async fn read_slot(&self, number: u64, slot: Slot) -> io::Result<Option<Vec<u8>>> {
        let files = self.files.clone();
        veil_host::blocking(move || files.read(number, slot)).await?
    }
}
