//! Finds the final items that spent a wallet's notes, and proves them.
//!
//! The ledger is asked only for whole batches, and never learns for whom.

use std::collections::HashSet;
use std::time::Duration;

use tokio::sync::Semaphore;
use tonic::Status;
use veil_api::ledger::{Item, LedgerClient, ProvenExcerpt};
use veil_protocol::Nullifier;

/// What fetching and hashing one batch costs a client, in actions.
pub const BATCH_COST: usize = 32;
/// What opening one leaf costs it.
pub const LEAF_COST: usize = 4;
/// Batches in hand at once. It bounds memory, and leaves the cores to trades.
const BATCHES_MAX: usize = 4;
const LEDGER_PATIENCE: Duration = Duration::from_secs(2);

pub struct Guide {
    ledger: LedgerClient,
    turns: Semaphore,
}

impl Guide {
    pub fn new(ledger: LedgerClient) -> Self {
        Self { ledger: ledger.with_patience(LEDGER_PATIENCE), turns: Semaphore::new(BATCHES_MAX) }
    }

    /// The items of batch `number` that spend any of `nullifiers`, proven among the first `batches`.
    pub async fn excerpt(
        &self,
        number: u64,
        batches: u64,
        nullifiers: &[Nullifier],
    ) -> Result<ProvenExcerpt, Status> {
        let _turn = self.turns.acquire().await;
        let (batch, path) =
            self.ledger.indexed_batch(number, batches).await.map_err(unavailable)?;
        let wanted: HashSet<_> = nullifiers.iter().copied().collect();
        let spends = move |item: &Item| item.spent().any(|spent| wanted.contains(&spent));
        veil_host::blocking(move || batch.prove(spends, path)).await.map_err(unavailable)
    }
}

fn unavailable(cause: impl ToString) -> Status {
    Status::unavailable(cause.to_string())
}
