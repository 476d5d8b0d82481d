//! Builds batches in stages that overlap: the first fetches a batch and executes its actions, the second
//! changes the trees, and the third hands the witness to settlement.
//!
//! Their heavy work goes to threads of low priority, so that inside a sequencer receipts win the cores.

use std::convert::Infallible;
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use veil_api::building::SealedBatch;
use veil_api::ledger::{LedgerClient, LedgerStatus};
use veil_disk::background::{self, Pool};
use veil_protocol::{Action, CheckedAction, Genesis, Witness};
use veil_settlement::Pipeline;
use veil_store::{Location, Trees};

use crate::feed::Feed;
use crate::leaves::LeafRequest;
use crate::recovery::recover;
use crate::sequencers::Sequencers;

/// The batches that may wait between two stages.
const QUEUED_MAX: usize = 2;
/// The actions that one thread executes at a time. A step of the trees may have to wait for them.
const EXECUTED_TOGETHER: usize = 64;
const ROOM_POLL: Duration = Duration::from_millis(20);
const RECOVERY_PAUSE: Duration = Duration::from_millis(250);
const FAILURE_PAUSE: Duration = Duration::from_secs(2);

/// A batch whose actions have been taken out and executed.
type Executed = (SealedBatch, Vec<CheckedAction>);

pub struct Stages {
    pub genesis: Arc<Genesis>,
    pub location: Location,
    pub ledger: LedgerClient,
    pub statuses: watch::Receiver<Option<LedgerStatus>>,
    pub sequencers: Arc<Sequencers>,
    pub pipeline: Pipeline,
    pub unsettled_bytes_max: u64,
    pub leaf_requests: mpsc::Receiver<LeafRequest>,
    pub has_trees: watch::Sender<bool>,
}

impl Stages {
    /// Whatever goes wrong, the cure is the same: to open the trees at the ledger's final batch, and
    /// build the later ones again.
    pub async fn run(mut self, stop: CancellationToken) -> io::Result<()> {
        let _stop_after_a_crash = stop.drop_guard_ref();
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let pool = Arc::new(background::pool("trees", cores.min(8))?);
        loop {
            let recovering = recover(&self.location, &self.genesis, &self.ledger);
            let pause = match stop.run_until_cancelled(recovering).await {
                None => return Ok(()),
                Some(Ok(trees)) => {
                    self.build_from(trees, &pool, &stop).await?;
                    RECOVERY_PAUSE
                }
                Some(Err(error)) => {
                    tracing::error!(%error, "the builder cannot open its trees");
                    FAILURE_PAUSE
                }
            };
            stop.run_until_cancelled(sleep(pause)).await;
        }
    }

    /// Returns once the trees are of no more use. Fails only if a thread does.
    async fn build_from(
        &mut self,
        trees: Trees,
        pool: &Arc<Pool>,
        stop: &CancellationToken,
    ) -> io::Result<()> {
        let batches = trees.state().batches;
        self.pipeline.resume(batches);
        let rebuilt = self.sequencers.until_rebuilt();
        let (pipeline, ended) = (self.pipeline.clone(), stop.child_token());
        let feed =
            Feed::new(self.sequencers.clone(), pipeline.clone(), self.statuses.clone(), batches);
        let ((executed, to_build), (built, to_publish)) =
            (mpsc::channel(QUEUED_MAX), mpsc::channel(QUEUED_MAX));
        let fetching =
            fetch(feed, pipeline.clone(), self.unsettled_bytes_max, pool.clone(), executed);
        let fetching =
            veil_host::thread("feed", ended.clone().run_until_cancelled_owned(fetching))?;
        let publishing = veil_host::thread("publisher", publish(to_publish, pipeline))?;

        self.has_trees.send_replace(true);
        let changed = tokio::select! {
            biased;
            () = stop.cancelled() => Ok(()),
            () = rebuilt => Err(io::Error::other("the sequencers have been rebuilt")),
            changed = self.change(trees, pool, to_build, built) => changed,
        };
        self.has_trees.send_replace(false);
        ended.cancel();
        let (fetched, ()) = (fetching.await?, publishing.await?);
        if let Some(error) = changed.err().or(fetched.and_then(Result::err)) {
            tracing::warn!(%error, "the builder starts again from the ledger");
        }
        Ok(())
    }

    /// Returns when a stage beside it has ended.
    async fn change(
        &mut self,
        mut trees: Trees,
        pool: &Pool,
        mut batches: mpsc::Receiver<Executed>,
        built: mpsc::Sender<Witness>,
    ) -> io::Result<()> {
        loop {
            // One between any two batches, so that neither wallets nor batches can starve the other.
            if let Ok(request) = self.leaf_requests.try_recv() {
                pool.install(|| request.answer(&trees))?;
            }
            let batch = tokio::select! {
                biased;
                batch = batches.recv() => batch,
                Some(request) = self.leaf_requests.recv() => {
                    pool.install(|| request.answer(&trees))?;
                    continue;
                }
            };
            let Some(batch) = batch else { return Ok(()) };
            let witness = pool.install(|| build(&mut trees, batch))?;
            if let Some(status) = self.statuses.borrow().as_ref() {
                trees.settled(status.finalized.rollup.nullifiers);
            }
            if built.send(witness).await.is_err() {
                return Ok(());
            }
            // A stop is noticed only here.
            tokio::task::yield_now().await;
        }
    }
}

async fn fetch(
    mut feed: Feed,
    pipeline: Pipeline,
    unsettled_bytes_max: u64,
    pool: Arc<Pool>,
    executed: mpsc::Sender<Executed>,
) -> io::Result<Infallible> {
    loop {
        while pipeline.unsettled_bytes() >= unsettled_bytes_max {
            sleep(ROOM_POLL).await;
        }
        let batch = feed.next().await?;
        let _ = executed.send(pool.install(|| execute(batch))?).await;
    }
}

/// The sequencers have checked the signatures.
fn execute(mut batch: SealedBatch) -> io::Result<Executed> {
    let chunks = std::mem::take(&mut batch.actions).into_par_iter().chunks(EXECUTED_TOGETHER);
    let actions = chunks.flat_map_iter(|actions| Action::execute_all(actions, &batch.rules));
    let actions = actions.collect::<Result<_, _>>().map_err(io::Error::other)?;
    Ok((batch, actions))
}

fn build(trees: &mut Trees, (batch, actions): Executed) -> io::Result<Witness> {
    trees.set_rules(batch.rules);
    let witness = trees.build(batch.outline.height, batch.inbox, &actions, &batch.inputs)?;
    let statement = &witness.statement;
    let paid_exits = statement.batch.exits_paid.iter().filter(|paid| **paid).count() as u64;
    let as_promised = (statement.batch.number, paid_exits)
        == (batch.outline.number, batch.paid_exits)
        && (actions.is_empty() || statement.first_leg_position() == batch.first_leg_position);
    as_promised.then_some(witness).ok_or_else(|| {
        io::Error::other(format!("batch {} does not follow from the trees", batch.outline.number))
    })
}

async fn publish(mut witnesses: mpsc::Receiver<Witness>, pipeline: Pipeline) {
    while let Some(witness) = witnesses.recv().await {
        let batch = &witness.statement.batch;
        let (actions, inbox) = (batch.actions.len(), batch.inbox_entries);
        tracing::debug!(batch = batch.number, actions, inbox, "built a batch");
        pipeline.batch_built(witness);
    }
}
