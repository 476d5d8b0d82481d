//! Builds batches in stages that overlap: the first fetches a batch, the second executes its actions, the
//! third changes the trees, and the last hands the witness to settlement.
//!
//! Their heavy work goes to threads of low priority, so that inside a sequencer receipts win the cores.

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use veil_api::ledger::LedgerClient;
use veil_host::background::{self, Pool};
use veil_node::LedgerTip;
use veil_protocol::{Genesis, RollupState, Witness};
use veil_settlement::Pipeline;
use veil_store::{Location, Trees};

use crate::copying::{Peers, copy_leaves};
use crate::feed::{self, Sources};
use crate::intake::{Executed, Intake};
use crate::leaves::LeafRequest;
use crate::recovery::recover;

/// The batches that may wait between two stages.
const QUEUED_MAX: usize = 2;
const RECOVERY_PAUSE: Duration = Duration::from_millis(250);
const FAILURE_PAUSE: Duration = Duration::from_secs(2);

pub struct Stages {
    pub genesis: Arc<Genesis>,
    pub location: Location,
    pub ledger: LedgerClient,
    pub peers: Peers,
    pub sources: Sources,
    pub pipeline: Pipeline,
    pub unsettled_bytes_max: u64,
    pub leaf_requests: mpsc::Receiver<LeafRequest>,
    pub has_trees: watch::Sender<bool>,
    /// The state of the trees, while they are open.
    pub built: watch::Sender<Option<RollupState>>,
}

impl Stages {
    /// Whatever goes wrong, the cure is the same: to open the trees at the ledger's final batch, and
    /// build the later ones again.
    pub async fn run(mut self, stop: CancellationToken) -> io::Result<()> {
        let _stop_after_a_crash = stop.drop_guard_ref();
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let pool = background::pool("trees", cores.min(8))?;
        loop {
            let Self { location, genesis, ledger, peers, .. } = &self;
            let recovering = async {
                if let Err(error) = copy_leaves(location, genesis, ledger, peers).await {
                    tracing::warn!(%error, "cannot copy another builder's leaves");
                }
                recover(location, genesis, ledger).await
            };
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
        pool: &Pool,
        stop: &CancellationToken,
    ) -> io::Result<()> {
        let batches = trees.state().batches;
        self.pipeline.resume(batches);
        let rebuilt = self.sources.sequencers.until_rebuilt();
        let (pipeline, ended) = (self.pipeline.clone(), stop.child_token());
        let (fetched, to_execute) = mpsc::channel(self.sources.relay.length);
        let ((executed, to_build), (built, to_publish)) =
            (mpsc::channel(QUEUED_MAX), mpsc::channel(QUEUED_MAX));
        let fetching = feed::run(self.sources.clone(), batches, fetched);
        let fetching =
            veil_host::thread("feed", ended.clone().run_until_cancelled_owned(fetching))?;
        let intake = Intake {
            pipeline: pipeline.clone(),
            sequencers: self.sources.sequencers.clone(),
            unsettled_bytes_max: self.unsettled_bytes_max,
            pool: pool.clone(),
        };
        let executing = intake.run(batches, to_execute, executed);
        let executing =
            veil_host::thread("intake", ended.clone().run_until_cancelled_owned(executing))?;
        let publishing = veil_host::thread("publisher", publish(to_publish, pipeline))?;

        self.built.send_replace(Some(trees.state().clone()));
        self.has_trees.send_replace(true);
        let fenced = until_fenced(self.sources.statuses.clone(), self.built.subscribe());
        let changed = tokio::select! {
            biased;
            () = stop.cancelled() => Ok(()),
            () = rebuilt => Err(io::Error::other("the sequencers have been rebuilt")),
            () = fenced => Err(io::Error::other("the ledger has settled other batches")),
            changed = self.change(trees, pool, to_build, built) => changed,
        };
        self.has_trees.send_replace(false);
        self.built.send_replace(None);
        ended.cancel();
        let (fetched, executed, ()) = (fetching.await?, executing.await?, publishing.await?);
        // Its batches may be why it has ended.
        self.sources.relay.restart(u64::MAX, 0);
        let errors = [changed.err(), executed.and_then(Result::err), fetched.and_then(Result::err)];
        if let Some(error) = errors.into_iter().flatten().next() {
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
            // One request is served between any two batches, so that neither wallets nor batches
            // can starve the other.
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
            self.built.send_replace(Some(trees.state().clone()));
            if let Some(LedgerTip { status, .. }) = self.sources.statuses.borrow().as_ref() {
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

/// Ends once the trees are as far as the ledger but at a lower height, so that they hold other batches.
async fn until_fenced(
    mut statuses: watch::Receiver<Option<LedgerTip>>,
    built: watch::Receiver<Option<RollupState>>,
) {
    let is_fenced = |tip: &Option<LedgerTip>| {
        let last = tip.as_ref().map(|tip| &tip.status.finalized.rollup);
        let is_past = |(last, built): (&RollupState, &RollupState)| {
            built.batches >= last.batches && built.height < last.height
        };
        last.zip(built.borrow().as_ref()).is_some_and(is_past)
    };
    if statuses.wait_for(is_fenced).await.is_err() {
        std::future::pending().await
    }
}

fn build(trees: &mut Trees, (batch, actions): Executed) -> io::Result<Witness> {
    trees.set_rules(batch.rules);
    let witness = trees.build(batch.outline.height, batch.inbox, &actions, &batch.inputs)?;
    let statement = &witness.statement;
    let paid_exits = statement.exits().filter(|(_, paid)| *paid).count() as u64;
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
