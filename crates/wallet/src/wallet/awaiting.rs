//! Long waits, which need no secrets and so do not keep the wallet locked.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use tokio::time::sleep;
use veil_api::ledger::Until;
use veil_chain::Transaction;
use veil_protocol::{Note, Nullifier, Receipt};

use super::connection::ask;
use super::history::{is_overdue, keeps};
use super::{Connection, Error, Notice, Wallet};
use crate::OwnedNote;

/// A running operator takes a final deposit in at once. This covers a restart.
const TAKE_IN_PATIENCE: Duration = Duration::from_secs(90);
const POLL_PAUSE: Duration = Duration::from_millis(100);

/// Funds that are on their way. Drop the [`Wallet`] before waiting, so that others can use it.
pub struct Awaiting {
    connection: Connection,
    transactions: Vec<Transaction>,
    goal: Goal,
}

pub(super) enum Goal {
    /// The transactions are in a block, which is enough for the next one to build on them.
    Included,
    /// The sequencer knows these deposited notes.
    Usable(Vec<OwnedNote>),
    /// These actions are final.
    Settled(Vec<Receipt>),
    /// All that is in the inbox has been consumed, or the rollup has frozen.
    InboxDrained,
}

impl Wallet {
    pub(super) fn awaiting(&self, goal: Goal) -> Awaiting {
        let (connection, transactions) = (self.connection.clone(), self.state.transactions.clone());
        Awaiting { connection, transactions, goal }
    }
}

impl Connection {
    /// Whether the batch that `receipt` names, which must be final, holds its action as promised.
    pub(super) async fn has_kept(&self, receipt: &Receipt) -> Result<bool, Error> {
        let batch = self.ledger.scan(receipt.promise.batch).try_next().await?;
        Ok(batch.is_some_and(|batch| keeps(&batch, receipt)))
    }
}

impl Awaiting {
    /// Returns when the funds can be used. It is safe to give up at any time.
    pub async fn wait(self) -> Result<(), Error> {
        match &self.goal {
            Goal::Included => self.commit(Until::Included, "a ledger block").await,
            Goal::Usable(notes) if notes.is_empty() => Ok(()),
            Goal::Usable(notes) => {
                self.commit(Until::Final, "the deposit to be final").await?;
                self.taken_in(notes).await
            }
            Goal::Settled(receipts) => {
                self.connection.notify(Notice::Waiting("the batch to be proven and final"));
                for receipt in receipts {
                    self.settled(receipt).await?;
                }
                Ok(())
            }
            Goal::InboxDrained => {
                self.commit(Until::Final, "the ledger to make it final").await?;
                self.inbox_drained().await
            }
        }
    }

    async fn commit(&self, until: Until, what: &'static str) -> Result<(), Error> {
        if !self.transactions.is_empty() {
            self.connection.notify(Notice::Waiting(what));
        }
        for outcome in self.connection.ledger.commit(&self.transactions, until).await? {
            outcome?;
        }
        Ok(())
    }

    async fn taken_in(&self, notes: &[OwnedNote]) -> Result<(), Error> {
        let Ok(gateway) = self.connection.gateway() else { return Ok(()) };
        let opened: Vec<Note> = notes.iter().map(OwnedNote::note).collect();
        let nullifiers: Vec<Nullifier> = notes.iter().map(OwnedNote::nullifier).collect();
        let started = Instant::now();
        while started.elapsed() < TAKE_IN_PATIENCE {
            // Another command may spend a note between two polls.
            let (live, spent) = (gateway.are_live(&opened), gateway.lookup(&nullifiers));
            if let Ok((live, spent)) = tokio::try_join!(ask(live), ask(spent))
                && live.iter().zip(&spent).all(|(live, spent)| *live || spent.is_some())
            {
                return Ok(());
            }
            sleep(POLL_PAUSE).await;
        }
        Err(Error::NotTakenIn)
    }

    async fn settled(&self, receipt: &Receipt) -> Result<(), Error> {
        let ledger = &self.connection.ledger;
        let (mut status, mut warned) = (ledger.status().await?, false);
        while status.finalized.rollup.batches <= receipt.promise.batch {
            if status.finalized.frozen {
                return Err(Error::Frozen);
            }
            if !warned && is_overdue(receipt, &status.head) {
                self.connection.notify(Notice::Overdue(receipt.promise.deadline));
                warned = true;
            }
            status = ledger.next_status(&status).await?;
        }
        self.connection.has_kept(receipt).await?.then_some(()).ok_or(Error::BrokenReceipt)
    }

    async fn inbox_drained(&self) -> Result<(), Error> {
        let ledger = &self.connection.ledger;
        let mut status = ledger.status().await?;
        let entries = status.finalized.inbox_entries;
        if !status.finalized.frozen && status.finalized.rollup.inbox_cursor < entries {
            self.connection.notify(Notice::Waiting("the operator to pay, or the rollup to freeze"));
        }
        loop {
            // At least one block, so that a caller that repeats its round does not spin.
            status = ledger.next_status(&status).await?;
            if status.finalized.frozen || status.finalized.rollup.inbox_cursor >= entries {
                return Ok(());
            }
        }
    }
}
