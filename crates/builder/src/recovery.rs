//! Gets the trees to the ledger's final state, from whatever is on disk and the ledger's final batches.
//!
//! A builder that restarts, one that has fallen behind and one with an empty disk all come this way.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio_util::sync::CancellationToken;
use veil_api::ledger::{LedgerClient, LedgerError};
use veil_protocol::{Commitment, Genesis, Height, Nullifier, RollupState};
use veil_store::{Error, Location, Refill, Trees};

const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// One scan waits for the ledger, the link and its own decoding in turn, and so fills a third of a link.
const STRETCHES_AT_ONCE: usize = 4;
/// About 30 MB of leaves.
const STRETCH_BATCHES_MAX: u64 = 128;

/// What one batch adds to each tree.
type Leaves = (Vec<Nullifier>, Vec<Commitment>);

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
    let add = |nullifiers: &[_], notes: &[_]| refill.add(nullifiers, notes);
    each_final_batch(ledger, held.batches..last.rollup.batches, add).await?;
    refill.finish(last.rollup)
}

/// Shows `take` the new nullifiers and notes of each of `batches` once, in order, however often the
/// ledger fails meanwhile.
pub async fn each_final_batch(
    ledger: &LedgerClient,
    Range { start, end }: Range<u64>,
    mut take: impl FnMut(&[Nullifier], &[Commitment]) -> Result<(), Error>,
) -> Result<(), Error> {
    if start < end {
        tracing::info!(from = start, to = end, "fetching final batches");
    }
    let stop = CancellationToken::new();
    let _stop_on_return = stop.clone().drop_guard();
    let length = ((end - start) / STRETCHES_AT_ONCE as u64).clamp(1, STRETCH_BATCHES_MAX);
    let stretches = stream::iter((start..end).step_by(length as usize)).map(|first| {
        let fetching = fetch(ledger.clone(), first..end.min(first + length));
        let thread = veil_host::thread("scan", stop.clone().run_until_cancelled_owned(fetching));
        async { thread?.await }
    });
    let mut stretches = stretches.buffered(STRETCHES_AT_ONCE);
    while let Some(stretch) = stretches.try_next().await? {
        for (nullifiers, notes) in stretch.expect("it is stopped only after the return") {
            take(&nullifiers, &notes)?;
        }
    }
    Ok(())
}

async fn fetch(ledger: LedgerClient, mut batches: Range<u64>) -> Vec<Leaves> {
    let mut fetched = Vec::new();
    loop {
        let mut scan = ledger.scan(batches.start).take((batches.end - batches.start) as usize);
        while let Ok(Some(batch)) = scan.try_next().await.inspect_err(report) {
            fetched.push((batch.new_nullifiers(), batch.new_notes()));
            batches.start += 1;
            // The request for the next page leaves only once this thread lets it.
            tokio::task::yield_now().await;
        }
        if batches.is_empty() {
            return fetched;
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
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
