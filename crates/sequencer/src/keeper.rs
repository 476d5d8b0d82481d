//! Takes each sealed batch off the core's hands: its nullifiers go into the spent set, and the batch
//! into a file for the builders. It also keeps a list of the live notes, so that a snapshot need not stop
//! the core to copy them.

use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;
use veil_host::{Workers, background};
use veil_protocol::Rules;
use veil_replication::GrowingFile;
use veil_store::{Checkpoint, Seal, SpentSet};

use crate::batch_files::BatchFiles;
use crate::history::History;
use crate::job_thread::JobThread;
use crate::ordering::{Draft, Frontiers, LiveNote};

/// A final batch's file stays for this many blocks more, so that a builder that starts from the
/// ledger's final batch has time to get ahead of it.
const GRACE_BLOCKS: usize = 3;

/// While receipts need the cores, a batch waits this long to be stored. That outlasts a busy second.
const PUT_OFF_MAX: Duration = Duration::from_millis(1500);

/// A step for the keeper. Steps are taken in the order of the log.
pub enum Job {
    /// With the time of its sealing.
    Store(Arc<Draft>, Rules, Instant),
    /// A block has become final, and with it this many batches in all.
    Final(u64),
    Save(oneshot::Sender<Kept>),
}

/// What a snapshot holds of the sealed batches' effects.
pub struct Kept {
    pub book: KeptBook,
    pub nullifiers: GrowingFile,
    pub checkpoint: Checkpoint,
}

/// The part of that which goes into the snapshot's own files.
pub struct KeptBook {
    pub live: Vec<LiveNote>,
    pub frontiers: Frontiers,
    pub seal: Seal,
}

/// All that the keeper's thread owns. It must start as it was after exactly the sealed batches.
pub struct Keeper {
    spent: SpentSet,
    history: History,
    files: Arc<BatchFiles>,
    /// By position. Those in `gone` are taken out at the next snapshot.
    live: Vec<LiveNote>,
    gone: Vec<u64>,
    frontiers: Frontiers,
    /// The final batches at each of the last few blocks.
    finals: VecDeque<u64>,
    buffer: Vec<u8>,
}

impl Keeper {
    pub fn new(
        spent: SpentSet,
        history: History,
        files: Arc<BatchFiles>,
        live: Vec<LiveNote>,
        frontiers: Frontiers,
    ) -> Self {
        Self {
            spent,
            history,
            files,
            live,
            gone: Vec::new(),
            frontiers,
            finals: VecDeque::new(),
            buffer: Vec::new(),
        }
    }

    /// `stored` is awaited after each batch.
    pub fn start<F>(
        mut self,
        workers: Workers,
        stored: impl Fn(Frontiers) -> F + Send + 'static,
    ) -> io::Result<JobThread<Job>>
    where
        F: Future<Output = ()> + Send,
    {
        let pool = background::pool("keeper", 1)?;
        JobThread::start("keeper", |mut queue| async move {
            while let Some(job) = queue.recv().await {
                match job {
                    Job::Store(draft, rules, sealed_at) => {
                        workers.until_lull(sealed_at + PUT_OFF_MAX).await;
                        pool.install(|| self.store(&draft, rules))?;
                        stored(self.frontiers.clone()).await;
                    }
                    Job::Final(batches) => pool.install(|| self.forget(batches))?,
                    Job::Save(to) => drop(to.send(pool.install(|| self.save()))),
                }
                // A stop is noticed only here.
                tokio::task::yield_now().await;
            }
            Ok(())
        })
    }

    fn store(&mut self, draft: &Draft, rules: Rules) -> io::Result<()> {
        let effects = &draft.effects;
        self.files.write(&draft.sealed(rules), &mut self.buffer)?;
        self.spent.append(&effects.nullifiers)?;
        self.history.grow_to(self.spent.count());
        self.frontiers.add_batch(&Vec::from_iter(effects.created.iter().map(|(_, note)| *note)));
        self.live.extend(&effects.created);
        self.gone.extend(effects.inputs.iter().chain(&effects.dropped));
        Ok(())
    }

    fn forget(&mut self, final_batches: u64) -> io::Result<()> {
        self.frontiers.forget(final_batches);
        self.finals.push_back(final_batches);
        let due = self.finals.len().saturating_sub(GRACE_BLOCKS);
        self.finals.drain(..due).try_for_each(|batches| self.files.forget(batches))
    }

    fn save(&mut self) -> Kept {
        self.gone.sort_unstable();
        let mut gone = self.gone.drain(..).peekable();
        self.live.retain(|(position, _)| {
            // Notes from before a rebuild are not in the list.
            while gone.next_if(|gone| gone < position).is_some() {}
            gone.next_if_eq(position).is_none()
        });
        Kept {
            book: KeptBook {
                live: self.live.clone(),
                frontiers: self.frontiers.clone(),
                seal: self.spent.seal(),
            },
            nullifiers: growing_file(self.spent.key_file()),
            checkpoint: self.spent.checkpoint(),
        }
    }
}

pub fn growing_file((path, length): (PathBuf, u64)) -> GrowingFile {
    let name = path.file_name().expect("a stored file has a name").to_string_lossy().into();
    GrowingFile { name, length }
}
