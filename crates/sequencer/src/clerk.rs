//! Takes the order table's slow work off the core's hands. It stores the ids and the rows of ended
//! orders, and brings an exchange's members up to date.

use std::io;
use std::sync::Arc;

use tokio::sync::{mpsc, oneshot};
use veil_api::orders::Followed;
use veil_market::{ExchangeId, Moment, RowId};
use veil_orders::{EndedRow, FINAL_ROW_BYTES, FrozenTable, Told};
use veil_replication::GrowingFile;
use veil_store::{Checkpoint, IdKey, IdOutcome, Ids, IdsSeal};

use crate::job_thread::JobThread;
use crate::keeper::growing_file;
use crate::ordering::{CommittedEntry, Draft, StoredIds, ToFile, id_key};
use crate::recent_entries::{RecentEntries, WholeEntry};

/// Ids are stored this many at a time. The core has them until then.
const IDS_PER_WRITE: usize = 1024;

/// A step for the clerk. Steps are taken in the order of the log.
pub enum Job {
    /// The entry holds its share of the memory for entries until this is done.
    File(Arc<CommittedEntry>, Arc<Told>, ToFile),
    /// Freeing a batch's actions waits for memory.
    Free(Vec<Arc<Draft>>),
    /// For a member that has reached this entry, or has nothing. The table is as it is after the last entry.
    CatchUp(ExchangeId, Option<Moment>, Box<FrozenTable>, oneshot::Sender<CatchUp>),
    /// For a leader that has reached this entry. It gets nothing if that is not known.
    Recall(ExchangeId, Moment, oneshot::Sender<Option<Vec<WholeEntry>>>),
    Save(oneshot::Sender<Filed>),
}

/// The messages that bring a member up to date.
pub type CatchUp = Box<dyn Iterator<Item = Followed> + Send>;

/// What a snapshot holds of the ended orders.
pub struct Filed {
    pub seal: IdsSeal,
    /// `None` while no row is kept, as release 0.5.0 would not know their files.
    pub rows: Option<IdsSeal<FINAL_ROW_BYTES>>,
    pub files: Vec<GrowingFile>,
    pub checkpoints: Vec<Checkpoint>,
}

pub struct Clerk {
    recent: RecentEntries,
    ids: Shelf,
    rows: Shelf<FINAL_ROW_BYTES>,
}

/// The clerk's side of one store.
pub struct Shelf<const BYTES: usize = 16> {
    ids: Ids<BYTES>,
    unstored: Vec<(IdKey, IdOutcome<BYTES>)>,
    pub stored: StoredIds<BYTES>,
    /// That of the last snapshot.
    last_seal: IdsSeal<BYTES>,
}

impl<const BYTES: usize> Shelf<BYTES> {
    pub fn new(ids: Ids<BYTES>) -> Self {
        Self { last_seal: ids.seal(), stored: StoredIds::new(&ids), ids, unstored: Vec::new() }
    }

    fn add(&mut self, ids: impl Iterator<Item = (RowId, IdOutcome<BYTES>)>) -> io::Result<()> {
        self.unstored.extend(ids.map(|(id, outcome)| (id_key(&id), outcome)));
        if self.unstored.len() >= IDS_PER_WRITE { self.store() } else { Ok(()) }
    }

    fn store(&mut self) -> io::Result<()> {
        self.ids.append(&self.unstored)?;
        self.unstored.clear();
        self.stored.grow_to(self.ids.count());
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
    /// The ids and the rows must be as they were after the entry of this `moment`.
    pub fn new(moment: Moment, ids: Shelf, rows: Shelf<FINAL_ROW_BYTES>) -> Self {
        Self { recent: RecentEntries::after(moment), ids, rows }
    }

    pub fn start(mut self) -> io::Result<JobThread<Job>> {
        JobThread::start("clerk", |mut queue: mpsc::UnboundedReceiver<Job>| async move {
            while let Some(job) = queue.recv().await {
                match job {
                    Job::File(_entry, told, to_file) => self.file(told, to_file)?,
                    Job::Free(drafts) => drop(drafts),
                    Job::CatchUp(.., to) if to.is_closed() => {}
                    Job::CatchUp(exchange, reached, table, to) => {
                        drop(to.send(self.catch_up(exchange, reached, &table)))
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

    fn file(&mut self, told: Arc<Told>, ToFile { ids, rows }: ToFile) -> io::Result<()> {
        self.recent.push(told);
        self.ids.add(ids.into_iter().map(|(id, outcome)| (id, outcome.0)))?;
        self.rows.add(rows.iter().map(EndedRow::masked))
    }

    fn catch_up(
        &self,
        exchange: ExchangeId,
        reached: Option<Moment>,
        table: &FrozenTable,
    ) -> CatchUp {
        match reached.and_then(|reached| self.recent.since(reached, exchange)) {
            Some(entries) => Box::new(
                [Followed::Resumed].into_iter().chain(entries.into_iter().map(Followed::Entry)),
            ),
            None => Box::new(Followed::pieces(table.image(exchange))),
        }
    }

    fn save(&mut self) -> io::Result<Filed> {
        let (mut files, mut checkpoints) = (Vec::new(), Vec::new());
        let seal = self.ids.save(&mut files, &mut checkpoints)?;
        let rows = (!self.rows.is_empty()).then(|| self.rows.save(&mut files, &mut checkpoints));
        Ok(Filed { seal, rows: rows.transpose()?, files, checkpoints })
    }
}
