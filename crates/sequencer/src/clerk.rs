//! Keeps a second copy of the order table, on a thread of its own, and stores the ids of ended orders.
//!
//! A snapshot and an exchange's image each read every row. They come from this copy, so that receipts
//! never wait for them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{mpsc, oneshot};
use veil_api::orders::Followed;
use veil_market::{ExchangeId, Moment};
use veil_orders::Table;
use veil_replication::GrowingFile;
use veil_store::{Checkpoint, IdKey, IdOutcome, Ids, IdsSeal};

use crate::job_thread::JobThread;
use crate::keeper::growing_file;
use crate::ordering::{CommittedEntry, Transcript, id_key};
use crate::recent_entries::RecentEntries;

/// Ids are stored this many at a time. The core has them until then.
const IDS_PER_WRITE: usize = 1024;

/// A step for the clerk. Steps are taken in the order of the log.
pub enum Job {
    Follow(Arc<CommittedEntry>, Box<Transcript>),
    /// For a member that has reached this entry, or has nothing.
    CatchUp(ExchangeId, Option<Moment>, oneshot::Sender<CatchUp>),
    Save(oneshot::Sender<Filed>),
}

/// The messages that bring a member up to date.
pub type CatchUp = Box<dyn Iterator<Item = Followed> + Send>;

/// What a snapshot holds of the orders.
pub struct Filed {
    /// In Borsh.
    pub table: Vec<u8>,
    pub seal: IdsSeal,
    pub files: Vec<GrowingFile>,
    pub checkpoints: Vec<Checkpoint>,
}

pub struct Clerk {
    table: Table,
    recent: RecentEntries,
    ids: Ids,
    unstored: Vec<(IdKey, IdOutcome)>,
    /// Tells the core how many ids it can find on disk.
    stored: Arc<AtomicU64>,
    /// That of the last snapshot.
    last_seal: IdsSeal,
}

impl Clerk {
    /// The table and the ids must be as they were after the same entry.
    pub fn new(table: Table, ids: Ids, stored: Arc<AtomicU64>) -> Self {
        let recent = RecentEntries::after(table.moment());
        Self { table, recent, last_seal: ids.seal(), ids, unstored: Vec::new(), stored }
    }

    pub fn start(mut self) -> io::Result<JobThread<Job>> {
        JobThread::start("clerk", |mut queue: mpsc::UnboundedReceiver<Job>| async move {
            while let Some(job) = queue.recv().await {
                match job {
                    Job::Follow(entry, transcript) => self.follow(&entry, *transcript)?,
                    Job::CatchUp(.., to) if to.is_closed() => {}
                    Job::CatchUp(exchange, reached, to) => {
                        drop(to.send(self.catch_up(exchange, reached)))
                    }
                    Job::Save(to) => drop(to.send(self.save()?)),
                }
                // A stop is noticed only here.
                tokio::task::yield_now().await;
            }
            Ok(())
        })
    }

    fn follow(&mut self, entry: &CommittedEntry, mut transcript: Transcript) -> io::Result<()> {
        self.recent.push(self.table.apply(&mut transcript, entry.time, &entry.inputs)?);
        self.unstored.extend(transcript.ended.iter().map(|(id, outcome)| (id_key(id), outcome.0)));
        if self.unstored.len() >= IDS_PER_WRITE { self.store_ids() } else { Ok(()) }
    }

    fn catch_up(&self, exchange: ExchangeId, reached: Option<Moment>) -> CatchUp {
        match reached.and_then(|reached| self.recent.since(reached, exchange)) {
            Some(entries) => Box::new(
                [Followed::Resumed].into_iter().chain(entries.into_iter().map(Followed::Entry)),
            ),
            None => Box::new(Followed::pieces(self.table.image(exchange))),
        }
    }

    fn store_ids(&mut self) -> io::Result<()> {
        self.ids.append(&self.unstored)?;
        self.unstored.clear();
        self.stored.store(self.ids.count(), Ordering::Release);
        Ok(())
    }

    fn save(&mut self) -> io::Result<Filed> {
        self.store_ids()?;
        // The last snapshot is whole by now, so the generations of the ones before it can go.
        self.ids.delete_unused(&self.last_seal)?;
        self.last_seal = self.ids.seal();
        Ok(Filed {
            table: borsh::to_vec(&self.table)?,
            seal: self.ids.seal(),
            files: self.ids.files().into_iter().map(growing_file).collect(),
            checkpoints: self.ids.checkpoints(),
        })
    }
}
