//! Builds trees and witnesses behind the receipt path, in stages that overlap: the first tells
//! settlement of each sealed batch, the second changes the trees, the third writes the witness, and the
//! fourth publishes the batch.
//!
//! The last three hand their heavy work to threads of low priority, so receipts win the cores. Their
//! own threads keep the usual priority, because publishing takes settlement's lock.

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::{mpsc, oneshot};
use tokio_util::sync::CancellationToken;
use veil_disk::background;
use veil_protocol::{RollupState, Rules, Statement, Witness};
use veil_replication::GrowingFile;
use veil_store::{Checkpoint, NoteSnapshot, Trees};

use crate::guide::LeafRequests;
use crate::history::History;
use crate::ordering::Draft;
use crate::witnesses::Witnesses;

/// The witnesses that may wait to be written, so that a slow write does not hold up the trees.
const UNWRITTEN_MAX: usize = 4;

/// Is told of each batch, in order.
pub trait Audience: Send + Sync + 'static {
    /// It starts to wait for the builder.
    fn sealed(&self, draft: &Draft);

    /// Its witness is on disk.
    fn built(&self, statement: Arc<Statement>) -> BoxFuture<'_, ()>;

    /// It was built before the snapshot that is being loaded.
    fn restored(&self, statement: Arc<Statement>);
}

/// A step for the builder. Steps are taken in the order of the log.
pub enum Job {
    Build(Arc<Draft>, Rules),
    /// This many batches are final.
    Forget(u64),
    Save(oneshot::Sender<SavedTrees>),
}

/// The trees, as a snapshot holds them.
pub struct SavedTrees {
    pub state: RollupState,
    pub notes: NoteSnapshot,
    pub nullifiers: GrowingFile,
    pub checkpoint: Checkpoint,
}

/// A [`Job`] that is done with the trees.
enum Step {
    Publish(Box<Witness>),
    Forget(u64),
    /// It is sent only once the earlier witnesses are written.
    Save(oneshot::Sender<SavedTrees>, Box<SavedTrees>),
}

/// The handle of the builder's threads. Dropping it stops them.
pub struct Builder {
    /// Admission bounds it on the leader, and the state machine on a replica that is catching up.
    pub jobs: mpsc::UnboundedSender<Job>,
    /// Set by a failure, too.
    pub stopping: CancellationToken,
    stages: Vec<veil_host::Thread<io::Result<()>>>,
}

impl Builder {
    /// The witnesses from batch `first_witness` up to the trees' last must be there already.
    pub fn start(
        trees: Trees,
        history: History,
        witnesses: Arc<Witnesses>,
        first_witness: u64,
        audience: Arc<dyn Audience>,
        leaf_requests: LeafRequests,
    ) -> io::Result<Self> {
        let ((jobs, new_jobs), (announced, queue)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (steps, built) = mpsc::channel(UNWRITTEN_MAX);
        let (to_publish, written) = mpsc::channel(UNWRITTEN_MAX);
        let stopping = CancellationToken::new();
        let stage = |name, work: BoxFuture<'static, io::Result<()>>| {
            let stopping = stopping.clone();
            veil_host::thread(name, async move {
                let _stop_the_others = stopping.drop_guard_ref();
                stopping.run_until_cancelled(work).await.unwrap_or(Ok(()))
            })
        };
        let stages = vec![
            stage("announcer", Box::pin(announce(new_jobs, announced, audience.clone())))?,
            stage("builder", Box::pin(change_trees(trees, history, queue, leaf_requests, steps)))?,
            stage("writer", Box::pin(write(built, witnesses, first_witness, to_publish)))?,
            stage("publisher", Box::pin(publish(written, audience)))?,
        ];
        Ok(Self { jobs, stopping, stages })
    }

    /// Drops the queued jobs, which the log will bring back. Returns the failure if there was one.
    pub async fn stop(mut self) -> io::Result<()> {
        self.stopping.cancel();
        let ended = futures::future::join_all(self.stages.drain(..)).await;
        ended.into_iter().try_for_each(|stage| stage?)
    }
}

impl Drop for Builder {
    fn drop(&mut self) {
        self.stopping.cancel();
    }
}

async fn announce(
    mut jobs: mpsc::UnboundedReceiver<Job>,
    announced: mpsc::UnboundedSender<Job>,
    audience: Arc<dyn Audience>,
) -> io::Result<()> {
    while let Some(job) = jobs.recv().await {
        if let Job::Build(draft, _) = &job {
            audience.sealed(draft);
        }
        let _ = announced.send(job);
    }
    Ok(())
}

async fn change_trees(
    mut trees: Trees,
    history: History,
    mut jobs: mpsc::UnboundedReceiver<Job>,
    leaf_requests: LeafRequests,
    steps: mpsc::Sender<Step>,
) -> io::Result<()> {
    // One batch has too little parallel work for more.
    let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(4);
    let pool = background::pool("trees", threads)?;
    loop {
        // One between any two jobs, so that neither wallets nor batches can starve the other.
        if let Some(request) = leaf_requests.next().now_or_never() {
            pool.install(|| request.answer(&trees))?;
        }
        let job = tokio::select! {
            biased;
            job = jobs.recv() => job,
            request = leaf_requests.next() => {
                pool.install(|| request.answer(&trees))?;
                continue;
            }
        };
        let Some(job) = job else { return Ok(()) };
        let step = match job {
            Job::Build(draft, rules) => {
                let witness = pool.install(|| build(&mut trees, &draft, rules))?;
                history.grow_to(witness.statement.next.nullifiers);
                Step::Publish(Box::new(witness))
            }
            Job::Forget(final_batches) => Step::Forget(final_batches.min(trees.state().batches)),
            Job::Save(to) => Step::Save(to, Box::new(save(&mut trees))),
        };
        let _ = steps.send(step).await;
        // A stop is noticed only here.
        tokio::task::yield_now().await;
    }
}

fn build(trees: &mut Trees, draft: &Draft, rules: Rules) -> io::Result<Witness> {
    trees.set_rules(rules);
    let actions = draft.actions.iter().map(Arc::as_ref);
    let witness = trees.build(draft.height, draft.inbox.clone(), actions)?;
    let statement = &witness.statement;
    let as_promised = statement.batch.number == draft.number
        && (draft.actions.is_empty() || statement.first_leg_position() == draft.first_leg_position);
    assert!(as_promised, "batch {} keeps the positions in its receipts", draft.number);
    Ok(witness)
}

fn save(trees: &mut Trees) -> SavedTrees {
    let (path, length) = trees.nullifiers().key_file();
    let name = path.file_name().expect("the key file has a name").to_string_lossy().into_owned();
    SavedTrees {
        state: trees.state().clone(),
        notes: trees.notes().snapshot(),
        nullifiers: GrowingFile { name, length },
        checkpoint: trees.checkpoint(),
    }
}

/// Passes every step on, so that the next stage keeps their order.
async fn write(
    mut steps: mpsc::Receiver<Step>,
    witnesses: Arc<Witnesses>,
    mut first_witness: u64,
    to_publish: mpsc::Sender<Step>,
) -> io::Result<()> {
    let (files, mut buffer) = (background::pool("witnesses", 1)?, Vec::new());
    while let Some(step) = steps.recv().await {
        match &step {
            Step::Publish(witness) => files.install(|| witnesses.write(witness, &mut buffer))?,
            &Step::Forget(final_batches) => {
                let mut settled = first_witness..final_batches;
                first_witness = first_witness.max(final_batches);
                files.install(|| settled.try_for_each(|batch| witnesses.delete(batch)))?;
            }
            Step::Save(..) => {}
        }
        let _ = to_publish.send(step).await;
    }
    Ok(())
}

async fn publish(mut steps: mpsc::Receiver<Step>, audience: Arc<dyn Audience>) -> io::Result<()> {
    while let Some(step) = steps.recv().await {
        match step {
            Step::Publish(witness) => {
                let Statement { batch, inbox, .. } = &witness.statement;
                let (actions, inbox) = (batch.actions.len(), inbox.len());
                tracing::debug!(batch = batch.number, actions, inbox, "built a batch");
                audience.built(Arc::new(witness.statement)).await;
            }
            Step::Forget(_) => {}
            Step::Save(to, trees) => drop(to.send(*trees)),
        }
    }
    Ok(())
}
