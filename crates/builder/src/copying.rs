//! Fills a new builder's files with another builder's leaves, so that the ledger need not decode all of
//! its history for it.
//!
//! Nothing that is copied is trusted. [`recover`](crate::recovery::recover) follows, which checks the files
//! against the ledger's roots, and fetches from the ledger whatever is missing or wrong.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use tonic::Status;
use veil_api::building::proto::{LeavesRequest, Nothing};
use veil_api::building::{BuilderStub, FeedStub};
use veil_api::ledger::LedgerClient;
use veil_protocol::{Genesis, RollupState};
use veil_rpc::{Channel, Identity, NodeUrl};
use veil_store::{Error, Location, Refill};

use crate::recovery::{Leaves, held_and_final};

/// The leaves of each tree that come in one reply of about 1 MB.
pub const LEAVES_PER_CALL: u64 = 1 << 14;
const CALLS_AT_ONCE: usize = 8;
/// With fewer nullifiers than this, fetching from the ledger is as quick as finding a builder.
const NULLIFIERS_MIN: u64 = 500;
const SEARCH_PATIENCE: Duration = Duration::from_secs(1);
/// A builder that is slower than this is no better than the ledger.
const CALL_PATIENCE: Duration = Duration::from_secs(3);

/// Copies the leaves of the final batches, if another builder has them. It blocks its thread on the disk.
///
/// If the copy is wrong, everything in the files must be fetched again. So files that already have
/// half of the final leaves are left as they are.
pub async fn copy_leaves(
    location: &Location,
    genesis: &Arc<Genesis>,
    ledger: &LedgerClient,
    peers: &Peers,
) -> Result<(), Error> {
    let (held, wanted) = held_and_final(location, genesis, ledger).await?;
    let held_count = held.nullifiers - genesis.state.nullifiers;
    if wanted.nullifiers - held.nullifiers < held_count.max(NULLIFIERS_MIN) {
        return Ok(());
    }
    let Some(peer) = peers.one_with(wanted.batches).await else { return Ok(()) };
    tracing::info!(from = held.batches, to = wanted.batches, "copying another builder's leaves");
    let mut refill = Refill::after(location, genesis, &held)?;
    let calls = requests(&held, &wanted).map(|request| fetch(peer.clone(), request));
    let mut replies = stream::iter(calls).buffered(CALLS_AT_ONCE).map_err(std::io::Error::other);
    while let Some((nullifiers, notes)) = replies.try_next().await? {
        refill.add(&nullifiers, &notes)?;
    }
    tracing::info!("copied another builder's leaves");
    Ok(())
}

/// Both trees grow in step, so that a copy which breaks off has nearly whole batches to go on from.
fn requests(
    held: &RollupState,
    wanted: &RollupState,
) -> impl Iterator<Item = LeavesRequest> + use<> {
    let nullifiers = held.nullifiers..wanted.nullifiers;
    let notes = held.notes.leaves()..wanted.notes.leaves();
    let longest = (nullifiers.end - nullifiers.start).max(notes.end - notes.start);
    let (calls, batches) = (longest.div_ceil(LEAVES_PER_CALL), wanted.batches);
    (0..calls).map(move |call| {
        let [nullifiers, notes] = [&nullifiers, &notes].map(|all| {
            let share = (all.end - all.start).div_ceil(calls);
            all.end.min(all.start + call * share)..all.end.min(all.start + (call + 1) * share)
        });
        LeavesRequest {
            batches,
            first_nullifier: nullifiers.start,
            nullifiers: nullifiers.end - nullifiers.start,
            first_note: notes.start,
            notes: notes.end - notes.start,
        }
    })
}

async fn fetch(mut peer: BuilderStub, request: LeavesRequest) -> Result<Leaves, Status> {
    let reply = timeout(CALL_PATIENCE, peer.copy_leaves(request)).await;
    let reply = reply.map_err(|_| Status::deadline_exceeded("the other builder is slow"))??;
    Ok(borsh::from_slice(&reply.get_ref().leaves)?)
}

/// The way to the other builders, which the sequencers list.
pub struct Peers {
    pub sequencers: Vec<NodeUrl>,
    pub identity: Identity,
}

impl Peers {
    /// The first to answer of those that have built so many `batches`.
    async fn one_with(&self, batches: u64) -> Option<BuilderStub> {
        let asked = self.sequencers.iter().map(|url| Box::pin(self.listed_by(url, batches)));
        let (peer, _slower) = timeout(SEARCH_PATIENCE, select_ok(asked)).await.ok()?.ok()?;
        Some(peer)
    }

    async fn listed_by(&self, sequencer: &NodeUrl, batches: u64) -> Result<BuilderStub, Status> {
        let channel = self.channel(sequencer)?;
        let list = FeedStub::new(channel.clone()).list_builders(Nothing {}).await?.into_inner();
        let separate = list.urls.iter().filter_map(|url| self.channel(&url.parse().ok()?).ok());
        // A sequencer with no builder inside refuses the call.
        let asked = separate.chain([channel]).map(BuilderStub::new).map(|peer| {
            let no_leaves = LeavesRequest { batches, ..LeavesRequest::default() };
            Box::pin(async move { fetch(peer.clone(), no_leaves).await.map(|_| peer) })
        });
        Ok(select_ok(asked).await?.0)
    }

    fn channel(&self, url: &NodeUrl) -> Result<Channel, Status> {
        veil_rpc::channel(url, Some(&self.identity))
            .map_err(|error| Status::internal(error.to_string()))
    }
}
