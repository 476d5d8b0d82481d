//! Reading the state, the archive and the index for a client, off the threads that serve calls.
//!
//! An answer about the present waits at a read barrier first. Once the replica has caught up, final
//! history needs none, except to say that there is no more of it.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tonic::Status;
use veil_replication::Replica;

use crate::archive::{Archive, Flaw};
use crate::index::{Index, Scans};
use crate::ledger::Ledger;
use crate::machine::{Output, Shared, View};
use crate::turns::Turns;

/// How long a request waits for the index to take in a new block.
const INDEX_WAIT: Duration = Duration::from_secs(1);

pub struct Reads {
    replica: Replica<Output>,
    pub shared: Shared,
    pub state_reads: Turns,
    /// Reads of the archive have their own queue, so that recovery scans cannot hold up the
    /// settler.
    archive_reads: Turns,
    scans: Arc<Scans>,
    flaws: mpsc::Sender<Flaw>,
}

impl Reads {
    pub fn new(replica: Replica<Output>, shared: Shared, flaws: mpsc::Sender<Flaw>) -> Self {
        let [state_reads, archive_reads] = [(); 2].map(|()| Turns::new());
        Self { replica, shared, state_reads, archive_reads, scans: Scans::new().into(), flaws }
    }

    pub async fn current_view(&self) -> Result<Arc<View>, Status> {
        self.replica.read_barrier().await.map_err(unavailable)?;
        self.shared.view().ok_or_else(restoring)
    }

    pub async fn state<T: Send + 'static>(
        &self,
        read: impl FnOnce(&Ledger) -> T + Send + 'static,
    ) -> Result<T, Status> {
        self.current_view().await?;
        let ledger = self.shared.ledger.clone();
        self.state_reads.run(move || ledger.read().as_ref().map(read)).await?.ok_or_else(restoring)
    }

    /// `read` gives nothing past the end of the archive, and only that answer can be out of date.
    pub async fn archive<T: Send + 'static>(
        &self,
        read: impl Fn(&Archive) -> io::Result<Vec<T>> + Copy + Send + 'static,
    ) -> Result<Vec<T>, Status> {
        let read_in = async |view: Arc<View>| {
            let page = self.archive_reads.run(move || read(&view.archive)).await?;
            page.map_err(|error| self.unreadable(error))
        };
        // Until then, its archive may be one that the group has given up.
        if !self.replica.leadership().borrow().ready {
            return read_in(self.current_view().await?).await;
        }
        let page = read_in(self.shared.view().ok_or_else(restoring)?).await?;
        if page.is_empty() { read_in(self.current_view().await?).await } else { Ok(page) }
    }

    /// Reads the index once it covers `batches`.
    pub async fn index<T: Send + 'static>(
        &self,
        batches: u64,
        read: impl FnOnce(&Index) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        self.index_once(|index| index.batches() >= batches, read).await
    }

    pub async fn index_once<T: Send + 'static>(
        &self,
        covers: impl Fn(&Index) -> bool + Sync,
        read: impl FnOnce(&Index) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let mut indexes = self.shared.indexes.subscribe();
        let covers = indexes.wait_for(|index| index.as_ref().is_some_and(&covers));
        let index =
            tokio::time::timeout(INDEX_WAIT, covers).await.ok().and_then(|it| it.ok()?.clone());
        let index =
            index.ok_or_else(|| unavailable("this replica has not indexed so many batches"))?;
        self.archive_reads.run(move || read(&index)).await?.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidInput => Status::invalid_argument(error.to_string()),
            _ => self.unreadable(error),
        })
    }

    pub async fn window<T: Send + 'static>(
        &self,
        window: Range<u64>,
        read: impl FnOnce(&Scans, &Archive, Range<u64>) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let (view, scans) = (self.current_view().await?, self.scans.clone());
        if window.end > view.archive.batches() {
            return Err(Status::invalid_argument("the window has a batch that is not final"));
        }
        let read = self.archive_reads.run(move || read(&scans, &view.archive, window));
        read.await?.map_err(|error| self.unreadable(error))
    }

    /// Another replica's copy may be whole, so the client should move on while this one is mended.
    fn unreadable(&self, error: io::Error) -> Status {
        tracing::error!(%error, "cannot read the archive");
        if let Ok(flaw) = error.downcast() {
            let _ = self.flaws.try_send(flaw);
        }
        unavailable("this replica cannot read its archive")
    }
}

pub fn unavailable(cause: impl ToString) -> Status {
    Status::unavailable(cause.to_string())
}

fn restoring() -> Status {
    unavailable("this replica is restoring its state")
}
