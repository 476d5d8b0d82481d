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
/// They take the replicas in turn, as every builder may be scanning at once.
const STRETCHES_AT_ONCE: usize = 6;
/// About 30 MB of leaves.
const STRETCH_BATCHES_MAX: u64 = 128;
/// A little more than one block holds. The sequencers keep the final batches of three.
const NEAR_BATCHES: u64 = 400;

/// What one batch adds to each tree.
pub(crate) type Leaves = (Vec<Nullifier>, Vec<Commitment>);

/// It waits for the ledger for as long as that takes, and blocks its thread on the disk.
/// No other [`Trees`] may be open on the same files.
pub async fn recover(
    location: &Location,
    genesis: &Arc<Genesis>,
    ledger: &LedgerClient,
) -> io::Result<Trees> {
    loop {
        let trees = match refill(location, genesis, ledger).await {
            // A key file's version has no checksum, so it may be damaged. A builder can make all of
            // its files again.
            Err(
                error @ (Error::DamagedKeyFile { .. }
                | Error::UnknownKeyFileVersion { .. }
                | Error::WrongNotes),
            ) => {
                tracing::warn!(%error, "the trees are damaged, so they are fetched from the ledger");
                Refill::discard(location)?;
                refill(location, genesis, ledger).await?
            }
            trees => trees?,
        };
        // Deriving a large tree takes longer than the sequencers keep a final batch. What has come
        // meanwhile is little enough to be inserted.
        if far_ahead_of(trees.state(), ledger).await.is_none() {
            let RollupState { batches, nullifiers, .. } = trees.state();
            tracing::info!(batches, nullifiers, "the trees are at the ledger's final batch");
            return Ok(trees);
        }
    }
}

async fn refill(
    location: &Location,
    genesis: &Arc<Genesis>,
    ledger: &LedgerClient,
) -> Result<Trees, Error> {
    let (mut held, last) = held_and_final(location, genesis, ledger).await?;
    let (mut refill, mut wanted) = (Refill::after(location, genesis, &held)?, Some(last));
    // Fetching is many times quicker than inserting, so it keeps up with the ledger for as long as it can.
    while let Some(state) = wanted {
        let add = |nullifiers: &[_], notes: &[_]| refill.add(nullifiers, notes);
        each_final_batch(ledger, held.batches..state.batches, add).await?;
        (wanted, held) = (far_ahead_of(&state, ledger).await, state);
    }
    refill.finish(held)
}

/// The latest final state whose leaves the files hold, and the latest of all.
pub(crate) async fn held_and_final(
    location: &Location,
    genesis: &Genesis,
    ledger: &LedgerClient,
) -> Result<(RollupState, RollupState), Error> {
    let holds = Refill::holds(location, genesis)?;
    let last = patiently(|| ledger.status()).await.finalized;
    let held = match holds(&last.rollup) {
        true => last.rollup.clone(),
        false => last_state(ledger, genesis, last.height, holds).await,
    };
    Ok((held, last.rollup))
}

/// The ledger's final state, unless that is near `state`.
async fn far_ahead_of(state: &RollupState, ledger: &LedgerClient) -> Option<RollupState> {
    let last = patiently(|| ledger.status()).await.finalized.rollup;
    (last.batches > state.batches + NEAR_BATCHES).then_some(last)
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
    let clients = Vec::from_iter((0..STRETCHES_AT_ONCE).map(|nth| ledger.starting_at(nth)));
    let stretches = (start..end).step_by(length as usize).zip(clients.into_iter().cycle());
    let stretches = stream::iter(stretches).map(|(first, client)| {
        let fetching = fetch(client, first..end.min(first + length));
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
