//! Builds trees and witnesses behind the receipt path, in two stages that overlap: one changes the
//! trees, and the next writes each witness and publishes its batch.
//!
//! Each stage hands its heavy work to threads of low priority, so receipts win the cores. Its own
//! thread keeps the usual priority, because publishing takes locks that receipts need.

use std::collections::BTreeMap;
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};

use veil_disk::background;
use veil_protocol::{RollupState, Statement, Witness};
use veil_replication::GrowingFile;
use veil_store::{NoteSnapshot, Trees};

use crate::book::Draft;
use crate::resources::unbuilt_batches_max;
use crate::shared::Shared;
use crate::witnesses::Witnesses;

/// The witnesses that may wait to be written, so that a slow write does not hold up the trees.
const UNWRITTEN_MAX: usize = 4;

/// Is told of each batch that starts to wait for the builder.
pub type Queued = Arc<dyn Fn(&Draft) + Send + Sync>;

/// Takes each built batch, in order, to be proven and posted.
pub type Settle = Arc<dyn Fn(Arc<Statement>) + Send + Sync>;

/// A step for the builder. Steps are taken in the order of the log.
pub enum Job {
    Build(Arc<Draft>),
    /// This many batches are final.
    Forget(u64),
    Save(Sender<SavedTrees>),
}

/// The trees, as a snapshot holds them.
pub struct SavedTrees {
    pub state: RollupState,
    pub notes: NoteSnapshot,
    pub nullifiers: GrowingFile,
}

/// Where the builder's results go.
#[derive(Clone)]
pub struct Outputs {
    pub shared: Arc<Shared>,
    pub witnesses: Arc<Witnesses>,
    pub queued: Queued,
    pub settle: Settle,
}

/// A [`Job`] that is done with the trees.
enum Step {
    Publish(Box<Witness>),
    Forget(u64),
    /// It is sent only once the earlier witnesses are written.
    Save(Sender<SavedTrees>, Box<SavedTrees>),
}

/// The handle of the builder's threads.
pub struct Builder {
    jobs: SyncSender<Job>,
    stopping: Arc<AtomicBool>,
    stages: [JoinHandle<io::Result<()>>; 2],
}

impl Builder {
    pub fn start(trees: Trees, outputs: Outputs) -> io::Result<Self> {
        // Longer than the leader lets it grow, so that only a replica that is catching up waits.
        let (jobs, queue) = mpsc::sync_channel(unbuilt_batches_max() * 5 / 4 + 64);
        let (steps, built) = mpsc::sync_channel(UNWRITTEN_MAX);
        let stopping = Arc::<AtomicBool>::default();
        let stopped = stopping.clone();
        let queue = queue.into_iter().take_while(move |_| !stopped.load(Ordering::Relaxed));
        let named = |name: &str| thread::Builder::new().name(name.into());
        let stages = [
            named("builder").spawn(move || change_trees(trees, queue, &steps))?,
            named("publisher").spawn(move || outputs.take_steps(built))?,
        ];
        Ok(Self { jobs, stopping, stages })
    }

    /// Waits while the queue is full. If the builder has failed, the job is dropped.
    pub fn send(&self, job: Job) {
        let _ = self.jobs.send(job);
    }

    pub fn has_failed(&self) -> bool {
        self.stages.iter().any(JoinHandle::is_finished)
    }

    /// Drops the queued jobs, which the log will bring back. Returns the failure if there was one.
    pub fn stop(self) -> io::Result<()> {
        self.stopping.store(true, Ordering::Relaxed);
        drop(self.jobs);
        let crashed = |_| Err(io::Error::other("the tree builder crashed"));
        let [changed, published] = self.stages.map(|stage| stage.join().unwrap_or_else(crashed));
        changed.and(published)
    }
}

/// The first stage.
fn change_trees(
    mut trees: Trees,
    jobs: impl Iterator<Item = Job>,
    steps: &SyncSender<Step>,
) -> io::Result<()> {
    // One batch has too little parallel work for more.
    let threads = thread::available_parallelism().map_or(1, NonZero::get).min(4);
    let pool = background::pool("trees", threads)?;
    for job in jobs {
        let step = match job {
            Job::Build(draft) => {
                Step::Publish(Box::new(pool.install(|| build(&mut trees, &draft))?))
            }
            Job::Forget(final_batches) => Step::Forget(final_batches),
            Job::Save(to) => Step::Save(to, Box::new(save(&trees))),
        };
        if steps.send(step).is_err() {
            // The next stage has failed, and says why.
            break;
        }
    }
    Ok(())
}

fn build(trees: &mut Trees, draft: &Draft) -> io::Result<Witness> {
    let witness = trees.build(draft.height, draft.inbox.clone(), &draft.actions)?;
    let statement = &witness.statement;
    let as_promised = statement.batch.number == draft.number
        && (draft.actions.is_empty() || statement.first_leg_position() == draft.first_leg_position);
    assert!(as_promised, "batch {} keeps the positions in its receipts", draft.number);
    Ok(witness)
}

fn save(trees: &Trees) -> SavedTrees {
    let (path, length) = trees.nullifiers().key_file();
    let name = path.file_name().expect("the key file has a name").to_string_lossy().into_owned();
    SavedTrees {
        state: trees.state().clone(),
        notes: trees.notes().snapshot(),
        nullifiers: GrowingFile { name, length },
    }
}

impl Outputs {
    /// Makes a batch whose witness is on disk known to queries and to settlement.
    pub fn publish(&self, statement: Statement) -> Arc<Statement> {
        let statement = Arc::new(statement);
        self.shared.unsettled.lock().insert(statement.batch.number, statement.clone());
        (self.settle)(statement.clone());
        statement
    }

    /// The second stage.
    fn take_steps(&self, steps: Receiver<Step>) -> io::Result<()> {
        let (files, mut buffer) = (background::pool("witnesses", 1)?, Vec::new());
        for step in steps {
            match step {
                Step::Publish(witness) => {
                    files.install(|| self.witnesses.write(&witness, &mut buffer))?;
                    self.mark_built(witness.statement);
                }
                Step::Forget(final_batches) => {
                    let mut settled = self.take_settled(final_batches).into_keys();
                    files.install(|| settled.try_for_each(|batch| self.witnesses.delete(batch)))?;
                }
                Step::Save(to, trees) => drop(to.send(*trees)),
            }
        }
        Ok(())
    }

    fn mark_built(&self, statement: Statement) {
        // Published first, so that a lookup finds the batch in one place or the other.
        let statement = self.publish(statement);
        if let Some(mut book) = self.shared.book() {
            book.mark_built(&statement.inserted);
        }
        let (actions, inbox) = (statement.batch.actions.len(), statement.inbox.len());
        tracing::debug!(batch = statement.batch.number, actions, inbox, "built a batch");
    }

    fn take_settled(&self, final_batches: u64) -> BTreeMap<u64, Arc<Statement>> {
        let mut unsettled = self.shared.unsettled.lock();
        let later = unsettled.split_off(&final_batches);
        std::mem::replace(&mut *unsettled, later)
    }
}
