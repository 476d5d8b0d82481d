//! Keeps a second copy of the order table, on a thread of its own, and stores the ids of ended orders.
//!
//! A snapshot and an exchange's image each read every row. They come from this copy, so that receipts
//! never wait for them.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::sync::{mpsc, oneshot};
use veil_api::orders::Followed;
use veil_market::{ExchangeId, Moment, RowId};
use veil_orders::{FINAL_ROW_BYTES, Table};
use veil_replication::GrowingFile;
use veil_store::{Checkpoint, IdKey, IdOutcome, Ids, IdsSeal};

use crate::job_thread::JobThread;
use crate::keeper::growing_file;
use crate::ordering::{CommittedEntry, EndedIds, Transcript, id_key};
use crate::recent_entries::{RecentEntries, WholeEntry};

/// Ids are stored this many at a time. The core has them until then.
const IDS_PER_WRITE: usize = 1024;

/// A step for the clerk. Steps are taken in the order of the log.
pub enum Job {
    Follow(Arc<CommittedEntry>, Box<Transcript>),
    /// For a member that has reached this entry, or has nothing.
    CatchUp(ExchangeId, Option<Moment>, oneshot::Sender<CatchUp>),
    /// For a leader that has reached this entry. It gets nothing if that is not known.
    Recall(ExchangeId, Moment, oneshot::Sender<Option<Vec<WholeEntry>>>),
    Save(oneshot::Sender<Filed>),
}

/// The messages that bring a member up to date.
pub type CatchUp = Box<dyn Iterator<Item = Followed> + Send>;

/// What a snapshot holds of the orders.
pub struct Filed {
    /// In Borsh.
    pub table: Vec<u8>,
    pub seal: IdsSeal,
    /// `None` while no row is kept, as release 0.5.0 would not know their files.
    pub rows: Option<IdsSeal<FINAL_ROW_BYTES>>,
    pub files: Vec<GrowingFile>,
    pub checkpoints: Vec<Checkpoint>,
}

pub struct Clerk {
    table: Table,
    recent: RecentEntries,
    ids: Shelf,
    rows: Shelf<FINAL_ROW_BYTES>,
}

/// The clerk's side of one store.
pub struct Shelf<const BYTES: usize = 16> {
    ids: Ids<BYTES>,
    unstored: Vec<(IdKey, IdOutcome<BYTES>)>,
    /// Tells the core how many ids it can find on disk.
    stored: Arc<AtomicU64>,
    /// That of the last snapshot.
    last_seal: IdsSeal<BYTES>,
}

impl<const BYTES: usize> Shelf<BYTES> {
    /// Also returns the core's side.
    pub fn new(ids: Ids<BYTES>) -> (Self, EndedIds<BYTES>) {
        let ended = EndedIds::new(&ids);
        let stored = ended.stored.clone();
        (Self { last_seal: ids.seal(), ids, unstored: Vec::new(), stored }, ended)
    }

    fn add(&mut self, ids: impl Iterator<Item = (RowId, IdOutcome<BYTES>)>) -> io::Result<()> {
        self.unstored.extend(ids.map(|(id, outcome)| (id_key(&id), outcome)));
        if self.unstored.len() >= IDS_PER_WRITE { self.store() } else { Ok(()) }
    }

    fn store(&mut self) -> io::Result<()> {
        self.ids.append(&self.unstored)?;
        self.unstored.clear();
        self.stored.store(self.ids.count(), Ordering::Release);
        Ok(())
    }

    /// Adds what a snapshot needs to the lists, and returns its seal.
    fn save(
        &mut self,
        files: &mut Vec<GrowingFile>,
        checkpoints: &mut Vec<Checkpoint>,
    ) -> io::Result<IdsSeal<BYTES>> {
        self.store()?;
        // The last snapshot is whole by now, so the generations of the ones before it can go.
        self.ids.delete_unused(&self.last_seal)?;
        self.last_seal = self.ids.seal();
        files.extend(self.ids.files().into_iter().map(growing_file));
        checkpoints.extend(self.ids.checkpoints());
        Ok(self.ids.seal())
    }

    fn is_empty(&self) -> bool {
        self.ids.count() == 0 && self.unstored.is_empty()
    }
}

impl Clerk {
    /// The table and the ids must be as they were after the same entry.
    pub fn new(table: Table, ids: Shelf, rows: Shelf<FINAL_ROW_BYTES>) -> Self {
        let recent = RecentEntries::after(table.moment());
        Self { table, recent, ids, rows }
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
                    Job::Recall(exchange, reached, to) => {
                        drop(to.send(self.recent.whole_since(reached, exchange)))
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
        self.ids.add(transcript.ended.into_iter().map(|(id, outcome)| (id, outcome.0)))?;
        self.rows.add(transcript.kept.into_iter())
    }

    fn catch_up(&self, exchange: ExchangeId, reached: Option<Moment>) -> CatchUp {
        match reached.and_then(|reached| self.recent.since(reached, exchange)) {
            Some(entries) => Box::new(
                [Followed::Resumed].into_iter().chain(entries.into_iter().map(Followed::Entry)),
            ),
            None => Box::new(Followed::pieces(self.table.image(exchange))),
        }
    }

    fn save(&mut self) -> io::Result<Filed> {
        let (mut files, mut checkpoints) = (Vec::new(), Vec::new());
        let seal = self.ids.save(&mut files, &mut checkpoints)?;
        let rows = (!self.rows.is_empty()).then(|| self.rows.save(&mut files, &mut checkpoints));
        let (table, rows) = (borsh::to_vec(&self.table)?, rows.transpose()?);
        Ok(Filed { table, seal, rows, files, checkpoints })
    }
}
