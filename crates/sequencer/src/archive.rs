//! Finds what spent a nullifier, however long ago: in the ordering state, a built batch, or on the ledger.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::Mutex;
use tonic::Status;
use veil_api::ledger::LedgerClient;
use veil_protocol::{Batch, PostedAction};

use crate::ordering::{Placement, Spender, SpentIn};

/// Retries come in runs from the same few batches. This many take 40 MB.
const CACHED_BATCHES: usize = 64;
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

/// The action that spent a nullifier. `None` stands for an exit, or for aged history.
pub type Found = Option<(Placement, PostedAction)>;

/// Answers lookups and retries.
pub struct Archive {
    ledger: LedgerClient,
    /// Final batches with the positions of their first legs. It stays locked during a fetch, so
    /// that a flood of retries takes one at a time from the ledger.
    fetched: Mutex<VecDeque<(Batch, u64)>>,
}

impl Archive {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger, fetched: Mutex::default() }
    }

    pub async fn find(&self, spender: Spender) -> Result<Found, Status> {
        match spender {
            Spender::Other => Ok(None),
            Spender::Unbuilt(placement, action) => Ok(Some((placement, *action.posted()))),
            Spender::Built(place, it) => Ok(place.spender(&it.batch, it.first_leg_position())),
            Spender::Final(place) => {
                let found = tokio::time::timeout(LEDGER_PATIENCE, self.find_final(place)).await;
                found.map_err(|_| Status::unavailable("the ledger is slow to return a batch"))?
            }
        }
    }

    async fn find_final(&self, place: SpentIn) -> Result<Found, Status> {
        let mut fetched = self.fetched.lock().await;
        if let Some((batch, position)) = fetched.iter().find(|(it, _)| it.number == place.batch) {
            return Ok(place.spender(batch, *position));
        }
        let found = self.ledger.batch(place.batch).await;
        let found = (found.map_err(|error| Status::unavailable(error.to_string()))?)
            .ok_or_else(|| Status::unavailable("the ledger does not have a settled batch yet"))?;
        let (batch, position) = (found.batch.batch, found.settlement.first_leg_position);
        let spender = place.spender(&batch, position);
        fetched.truncate(CACHED_BATCHES - 1);
        fetched.push_front((batch, position));
        Ok(spender)
    }
}
