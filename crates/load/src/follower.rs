//! Reads each batch from the ledger as it becomes final.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::sleep;
use veil_api::ledger::{self, LedgerClient, LedgerError, LedgerStatus};
use veil_chain::{Header, gas};
use veil_protocol::{Charter, Encoded, Promise};
use veil_wallet::Rollup;

use crate::events::{Event, Events, FinalBatch, fingerprint};

const RETRY_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct Follower {
    pub ledger: LedgerClient,
    pub rollup: Arc<Rollup>,
    pub events: Events,
    pub final_height: Arc<AtomicU32>,
}

impl Follower {
    /// Reports the batches that are not final in `status`, for ever.
    pub async fn run(self, mut status: LedgerStatus) {
        let mut reported = status.finalized.clone();
        loop {
            if let Err(error) = self.step(&mut status, &mut reported).await {
                tracing::warn!("cannot follow the ledger: {error}");
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// `reported` counts the batches that were passed on, and their own costs.
    async fn step(
        &self,
        status: &mut LedgerStatus,
        reported: &mut Header,
    ) -> Result<(), LedgerError> {
        *status = self.ledger.next_status(status).await?;
        self.rollup.follow(status);
        let (now, at) = (&status.finalized, self.events.start.elapsed());
        self.final_height.fetch_max(now.height, Ordering::Relaxed);

        let mut batches = Vec::new();
        for number in reported.rollup.batches..now.rollup.batches {
            let missing = || LedgerError::Unavailable("a final batch is missing".into());
            let batch = self.ledger.batch(number).await?.ok_or_else(missing)?;
            let stopping = |_| LedgerError::Unavailable("this process is stopping".into());
            let charter = status.charter.clone();
            batches.push(
                spawn_blocking(move || digest(&batch, &charter, at)).await.map_err(stopping)?,
            );
        }
        for mut batch in batches {
            reported.rollup.batches += 1;
            reported.posted_bytes += batch.posted_bytes;
            reported.posting_gas += batch.gas;
            batch.unassigned_bytes = now.posted_bytes.saturating_sub(reported.posted_bytes);
            batch.unassigned_gas = now.posting_gas.saturating_sub(reported.posting_gas);
            self.events.send(Event::Final(batch));
        }
        Ok(())
    }
}

/// What the checks need of a batch, with its own costs.
fn digest(
    ledger::FinalBatch { settlement, batch: posted }: &ledger::FinalBatch,
    charter: &Charter,
    at: Duration,
) -> FinalBatch {
    let signatures = gas::signatures_of(&posted.batch, &charter.rules_at(posted.batch.height));
    let promises = Promise::kept_by(&posted.batch, settlement.first_leg_position);
    let posted_bytes = posted.batch.encode().len() as u64;
    FinalBatch {
        number: posted.batch.number,
        included: settlement.included,
        at,
        promises: promises.map(|promise| fingerprint(&promise)).collect(),
        posted_bytes,
        gas: gas::BYTE * posted_bytes + gas::of_batch(signatures),
        ..FinalBatch::default()
    }
}
