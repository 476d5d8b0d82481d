//! The parts of a running replica, and the decision whether it can promise one more action.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use veil_api::ledger::LedgerClient;
use veil_api::sequencer::{BatchCounts, SequencerStatus};
use veil_disk::DataKey;
use veil_protocol::{Height, Refusal, Unavailable};
use veil_replication::{Proposal, Replica};
use veil_settlement::{Gate, Outlook, Pipeline};

use crate::archive::Archive;
use crate::book::{Book, Verdict};
use crate::command::Command;
use crate::follower::Sighting;
use crate::shared::Shared;

const SHORT_WAIT: Duration = Duration::from_secs(1);
const LONG_WAIT: Duration = Duration::from_secs(60);
const PURGE_BLOCKS: u32 = 10;

/// What the service and the leader's tasks work with.
pub struct Node {
    pub block_time: Duration,
    pub key: DataKey,
    pub shared: Arc<Shared>,
    pub replica: Replica<Vec<Verdict>>,
    pub pipeline: Pipeline,
    pub outlooks: watch::Receiver<Outlook>,
    pub gate: parking_lot::Mutex<Gate>,
    pub ledger: LedgerClient,
    pub archive: Archive,
    pub sightings: watch::Receiver<Option<Sighting>>,
    pub short_of_room: watch::Receiver<bool>,
}

impl Node {
    /// Appends `command` behind those proposed before, unless `term` is over.
    pub fn propose(&self, term: u64, command: &Command) -> Proposal<Vec<Verdict>> {
        self.replica.propose_in(term, command.seal(&self.key))
    }

    /// The ledger's final height as last seen. An admission made before this call relied on no
    /// later one.
    pub fn ledger_height(&self) -> Height {
        self.sightings.borrow().map_or(0, |sighting| sighting.height)
    }

    /// Decides on one more action, after any number that `book` does not have yet.
    pub fn admission(&self, book: &Book) -> impl Fn(usize) -> Result<(), Refusal> {
        let (healthy, unbuilt) = (self.check_health(book), book.unbuilt_actions());
        let outlook = *self.outlooks.borrow();
        move |in_flight| {
            healthy
                .clone()
                .and_then(|()| self.gate.lock().room(&outlook, unbuilt + in_flight).map(drop))
        }
    }

    /// Why the ledger would take none of the batches that follow from `book`, if that is so.
    pub fn mismatch(&self, book: &Book) -> Option<Unavailable> {
        self.sightings.borrow().as_ref()?.mismatch(book.state(), self.block_time)
    }

    fn check_health(&self, book: &Book) -> Result<(), Refusal> {
        let is_fresh = |sighting: Sighting| sighting.is_fresh(Instant::now(), self.block_time);
        if !self.sightings.borrow().is_some_and(is_fresh) {
            Err(Unavailable::LedgerStalled.retry_after(self.block_time))
        } else if let Some(cause) = self.mismatch(book) {
            Err(cause.retry_after(self.block_time))
        } else if self.sightings.borrow().is_some_and(|sighting| sighting.short_of_room) {
            Err(Unavailable::LedgerFull.retry_after(LONG_WAIT))
        } else if *self.short_of_room.borrow() {
            Err(Unavailable::NoRoom.retry_after(LONG_WAIT))
        } else {
            Ok(())
        }
    }

    /// The log and the last snapshot still hold the private data of settled batches. Load replaces
    /// them soon, and this does so on a quiet replica. The log is cut one snapshot late, so it takes two.
    pub async fn purge_settled(&self) -> Infallible {
        let (mut earlier, mut grown) = ([0, 0], 0.0);
        loop {
            tokio::time::sleep(self.block_time * PURGE_BLOCKS).await;
            let Some(now) = self.shared.book().map(|book| book.state().final_batches) else {
                continue;
            };
            let before = std::mem::replace(&mut grown, self.replica.log_growth());
            // Load has just set one off. Another would come on every replica at the same moment.
            if grown - before >= 1.0 {
                continue;
            }
            if now > earlier[0] {
                self.replica.request_snapshot();
            }
            earlier = [earlier[1], now];
        }
    }

    pub fn status(&self) -> SequencerStatus {
        let (replication, progress) = (self.replica.status(), self.pipeline.status());
        let leader = replication.leadership.leading.is_some();
        let book = self.shared.book();
        let state = book.as_deref().map(Book::state);
        SequencerStatus {
            leader,
            waiting_for: replication.waiting_for,
            refusing: match &book {
                Some(book) if leader => self.admission(book)(0).err(),
                _ => Some(Unavailable::NoQuorum.retry_after(SHORT_WAIT)),
            },
            batches: BatchCounts {
                sealed: state.map_or(0, |state| state.open.number),
                proven: progress.proven,
                included: progress.included,
                finalized: progress.finalized,
            },
            nullifiers: state.map_or(0, |state| state.nullifiers),
            height: state.map_or(0, |state| state.height).max(self.ledger_height()),
        }
    }
}
