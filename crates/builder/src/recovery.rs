//! Gets the trees to the ledger's final state, from whatever is on disk and the ledger's final batches.
//!
//! A builder that restarts, one that has fallen behind and one with an empty disk all come this way.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use veil_api::ledger::{LedgerClient, LedgerError, ScanBatch};
use veil_protocol::{Genesis, Height, RollupState};
use veil_store::{Error, Location, Refill, Trees};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// It waits for the ledger for as long as that takes, and blocks its thread on the disk.
/// No other [`Trees`] may be open on the same files.
pub async fn recover(
    location: &Location,
    genesis: &Arc<Genesis>,
    ledger: &LedgerClient,
) -> io::Result<Trees> {
    let trees = match refill(location, genesis, ledger).await {
        Err(error @ (Error::DamagedKeyFile { .. } | Error::WrongNotes)) => {
            tracing::warn!(%error, "the trees are damaged, so they are fetched from the ledger");
            Refill::discard(location)?;
            refill(location, genesis, ledger).await?
        }
        trees => trees?,
    };
    let RollupState { batches, nullifiers, .. } = trees.state();
    tracing::info!(batches, nullifiers, "the trees are at the ledger's final batch");
    Ok(trees)
}

async fn refill(
    location: &Location,
    genesis: &Arc<Genesis>,
    ledger: &LedgerClient,
) -> Result<Trees, Error> {
    let holds = Refill::holds(location, genesis)?;
    let last = patiently(|| ledger.status()).await.finalized;
    let held = match holds(&last.rollup) {
        true => last.rollup.clone(),
        false => last_state(ledger, genesis, last.height, holds).await,
    };
    let mut refill = Refill::after(location, genesis, &held)?;
    let add = |batch: ScanBatch| refill.add(&batch.new_nullifiers(), &batch.new_notes());
    each_final_batch(ledger, held.batches..last.rollup.batches, add).await?;
    refill.finish(last.rollup)
}

/// Shows `take` each of `batches` once, in order, however often the ledger fails meanwhile.
pub async fn each_final_batch<E>(
    ledger: &LedgerClient,
    mut batches: Range<u64>,
    mut take: impl FnMut(ScanBatch) -> Result<(), E>,
) -> Result<(), E> {
    while !batches.is_empty() {
        tracing::info!(from = batches.start, to = batches.end, "fetching final batches");
        let mut scan = ledger.scan(batches.start).take((batches.end - batches.start) as usize);
        while let Ok(Some(batch)) = scan.try_next().await.inspect_err(report) {
            take(batch)?;
            batches.start += 1;
            // The request for the next page leaves only once this thread lets it.
            tokio::task::yield_now().await;
        }
        if !batches.is_empty() {
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
    Ok(())
}

/// The state after the last block below `end` that is `wanted`, as are all before it.
async fn last_state(
    ledger: &LedgerClient,
    genesis: &Genesis,
    mut end: Height,
    wanted: impl Fn(&RollupState) -> bool,
) -> RollupState {
    let (mut height, mut state) = (0, genesis.state.clone());
    while height + 1 < end {
        let middle = height.midpoint(end);
        match patiently(|| ledger.header(middle)).await.filter(|it| wanted(&it.rollup)) {
            Some(header) => (height, state) = (middle, header.rollup),
            None => end = middle,
        }
    }
    state
}

async fn patiently<T, F: Future<Output = Result<T, LedgerError>>>(ask: impl Fn() -> F) -> T {
    loop {
        match ask().await.inspect_err(report) {
            Ok(answer) => return answer,
            Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }
}

fn report(error: &LedgerError) {
    tracing::warn!(%error, "waiting for the ledger's final batches");
}
