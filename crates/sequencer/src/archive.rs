//! Finds what spent a nullifier, however long ago: in the ordering state, a batch's file, or on the ledger.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Mutex;
use tonic::Status;
use veil_api::building::SealedBatch;
use veil_api::ledger::LedgerClient;
use veil_protocol::{Action, BatchOutline, Encoded, PostedAction};

use crate::batch_files::BatchFiles;
use crate::ordering::{Placement, PostedBatch, Spender, SpentIn};

/// Retries come in runs from the same few batches. This many take 40 MB.
const CACHED_BATCHES: usize = 64;
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

/// The action that spent a nullifier. `None` stands for an exit, or for aged history.
pub type Found = Option<(Placement, PostedAction)>;

/// Answers lookups and retries.
pub struct Archive {
    files: Arc<BatchFiles>,
    ledger: LedgerClient,
    /// Apart, so that a slow ledger holds up no answer about a batch that is not final.
    from_files: Cache,
    from_ledger: Cache,
}

/// It stays locked while a batch is read, so that a flood of retries reads one at a time.
#[derive(Default)]
struct Cache(Mutex<VecDeque<((u64, u64), PostedBatch)>>);

impl Archive {
    pub fn new(files: Arc<BatchFiles>, ledger: LedgerClient) -> Self {
        Self { files, ledger, from_files: Cache::default(), from_ledger: Cache::default() }
    }

    pub async fn find(&self, spender: Spender) -> Result<Found, Status> {
        let place = match spender {
            Spender::Other => return Ok(None),
            Spender::Recent(placement, action) => return Ok(Some((placement, *action.posted()))),
            Spender::Stored(place) => place,
        };
        if self.files.stored().contains(&place.batch)
            && let Some(found) =
                self.from_files.find(self.files.rebuilt_at(), place, self.read(place.batch)).await?
        {
            return Ok(found);
        }
        let found = self.from_ledger.find(0, place, self.fetch(place.batch));
        let found = tokio::time::timeout(LEDGER_PATIENCE, found).await;
        let found = found.map_err(|_| unavailable("the ledger is slow to return a batch"))??;
        found.ok_or_else(|| unavailable("the ledger does not have a settled batch yet"))
    }

    async fn read(&self, number: u64) -> Result<Option<PostedBatch>, Status> {
        let files = self.files.clone();
        let read =
            veil_host::blocking(move || files.read(number)?.as_deref().map(posted).transpose());
        read.await.map_err(unavailable)?.map_err(unavailable)
    }

    async fn fetch(&self, number: u64) -> Result<Option<PostedBatch>, Status> {
        Ok(self.ledger.batch(number).await.map_err(unavailable)?.map(|found| {
            let (batch, first_leg_position) =
                (found.batch.batch, found.settlement.first_leg_position);
            let paid_exits = batch.exits_paid.iter().filter(|paid| **paid).count() as u64;
            PostedBatch {
                height: batch.height,
                first_leg_position,
                paid_exits,
                actions: batch.actions,
            }
        }))
    }
}

impl Cache {
    /// `None` if the batch is not here, and `load` does not find it either. A number names one
    /// batch only for one [`BatchFiles::rebuilt_at`], or on the ledger.
    async fn find(
        &self,
        rebuilt_at: u64,
        place: SpentIn,
        load: impl Future<Output = Result<Option<PostedBatch>, Status>>,
    ) -> Result<Option<Found>, Status> {
        let mut cached = self.0.lock().await;
        if let Some((_, batch)) = cached.iter().find(|(name, _)| *name == (rebuilt_at, place.batch))
        {
            return Ok(Some(place.spender(batch)));
        }
        let Some(batch) = load.await? else { return Ok(None) };
        cached.truncate(CACHED_BATCHES - 1);
        cached.push_front(((rebuilt_at, place.batch), batch));
        Ok(Some(place.spender(&cached[0].1)))
    }
}

/// Executes the actions of an `encoded` sealed batch again.
pub fn posted(encoded: &[u8]) -> io::Result<PostedBatch> {
    let SealedBatch {
        outline: BatchOutline { height, .. },
        rules,
        first_leg_position,
        paid_exits,
        actions,
        ..
    } = SealedBatch::decode(encoded).map_err(io::Error::other)?;
    let executed = Action::execute_all(actions, &rules).into_iter();
    let actions = executed.map(|action| action.map(|it| *it.posted())).collect::<Result<_, _>>();
    Ok(PostedBatch {
        height,
        first_leg_position,
        paid_exits,
        actions: actions.map_err(io::Error::other)?,
    })
}

fn unavailable(cause: impl ToString) -> Status {
    Status::unavailable(cause.to_string())
}
