//! Long waits. They only read, so other commands can use the directory meanwhile.

use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use veil_api::ledger::LedgerStatus;
use veil_chain::{FINALITY_DEPTH, Header};
use veil_protocol::{Height, Note, Nullifier, Receipt, RollupState};

use super::receipts::is_due;
use crate::OwnedNote;
use crate::wallet::connection::ask;
use crate::wallet::view::is_overdue;
use crate::wallet::{Connection, Error, Notice, Wallet};

/// A running operator takes a final deposit in at once. This covers a restart.
const TAKE_IN_PATIENCE: Duration = Duration::from_secs(90);
/// The wait for a block, before the ledger counts as stalled, is this much beyond two block times.
const BLOCK_SLACK: Duration = Duration::from_secs(20);
/// An exit looks this often for notes that have moved or are parked while others wait.
const REVIEW_BLOCKS: u32 = 10;
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
const OUTAGE_PAUSE: Duration = Duration::from_secs(5);
/// A working operator seals even a quiet batch within twelve.
pub(crate) const SEALING_BLOCKS: u32 = 24;
const QUIET_BATCH_BLOCKS: u32 = SEALING_BLOCKS / 2;
/// The longest that a withdrawal should wait for a later batch.
pub(crate) const DISTANCE_BLOCKS: u32 = QUIET_BATCH_BLOCKS + 1;
/// A sealed batch takes about this long to be proven, posted and final.
const SETTLING_BLOCKS: u32 = 3 + FINALITY_DEPTH;
const RANDOM_PAUSE_MAX: Duration = Duration::from_secs(4);
const POLL_PAUSE: Duration = Duration::from_millis(100);

pub(crate) enum Goal {
    /// The head is another than this one, and it does not take much longer than it should.
    Block(Box<LedgerStatus>),
    /// The same, however long it takes, for something that is on its way to being final.
    Finality(Box<LedgerStatus>),
    /// The sequencer knows these deposited notes.
    TakenIn(Vec<OwnedNote>),
    /// More than so many batches are final, and they should have settled this receipt.
    Settled(Receipt, u64),
    /// All that is in the inbox has been consumed, the rollup has frozen, or some blocks have passed.
    InboxDrained,
    /// This batch is sealed, and a random time has passed since.
    Distance(u64),
    /// So many batches are final, or the final block is past this deadline.
    Confirmation { batches: u64, deadline: Height },
    /// The ledger has had some time to recover.
    LedgerBack,
    /// A refusal has had some time to pass.
    AnotherTry,
}

impl Wallet {
    /// Saves, and leaves the directory to other commands until `goal` is reached.
    pub(crate) async fn wait_for(&mut self, goal: Goal) -> Result<(), Error> {
        let is_concluded = |wallet: &Self| {
            wallet.state.requests.intent(wallet.running_name()).map(|it| it.conclusion.is_some())
        };
        let was_concluded = is_concluded(self);
        self.save()?;
        self.release();
        if std::mem::replace(&mut self.awaited, goal.name()) != goal.name() {
            let block_time = self.rollup().genesis().block_time();
            let time = goal.blocks(self.rollup().final_height()).map(|blocks| block_time * blocks);
            self.connection.notify(Notice::Waiting(goal.name(), time));
        }
        let reached = self.connection.reach(goal).await;
        self.take_directory().await?;
        // Another process may have been given the same request id.
        if is_concluded(self) == was_concluded { reached } else { Err(Error::ConcludedMeanwhile) }
    }
}

impl Goal {
    /// How many blocks it takes on a quiet chain whose nodes all work. A busy one is faster.
    fn blocks(&self, final_height: Height) -> Option<u32> {
        let to_settle = |opened: Height| {
            (opened + QUIET_BATCH_BLOCKS).saturating_sub(final_height) + SETTLING_BLOCKS
        };
        match self {
            Self::Block(_) | Self::TakenIn(_) => Some(1),
            Self::Finality(_) => Some(FINALITY_DEPTH),
            Self::Settled(receipt, _) => Some(to_settle(receipt.promise.height())),
            Self::Confirmation { .. } => Some(to_settle(final_height)),
            Self::Distance(_) => Some(DISTANCE_BLOCKS),
            Self::InboxDrained | Self::LedgerBack | Self::AnotherTry => None,
        }
    }

    fn name(&self) -> &'static str {
        match self {
            Self::Block(_) => "a ledger block",
            Self::Finality(_) => "the ledger to make it final",
            Self::TakenIn(_) => "the operator to take the deposit in",
            Self::Settled(..) => "the batch to be proven and final",
            Self::InboxDrained => "the operator to pay, or the rollup to freeze",
            Self::Distance(_) => {
                "a later batch, so that no offer or order points to the withdrawal"
            }
            Self::Confirmation { .. } => "the ledger to confirm what the operator has shown",
            Self::LedgerBack => "the ledger to come back",
            Self::AnotherTry => "the operator to take the withdrawals",
        }
    }
}

impl Connection {
    async fn reach(&self, goal: Goal) -> Result<(), Error> {
        let block_time = self.rollup.genesis().block_time();
        match goal {
            Goal::Block(seen) => self.next_block(*seen).await,
            Goal::Finality(seen) => self.other_head(*seen).await,
            Goal::TakenIn(notes) => self.taken_in(&notes).await,
            Goal::Settled(receipt, scanned) => self.settled(&receipt, scanned).await,
            Goal::InboxDrained => self.inbox_drained().await,
            Goal::Distance(batch) => {
                tokio::select! {
                    sealed = self.sealed(batch) => sealed?,
                    passed = self.blocks_pass(SEALING_BLOCKS) => {
                        passed?;
                        return Err(Error::OperatorDown("it seals no batch".into()));
                    }
                }
                sleep(block_time.min(RANDOM_PAUSE_MAX).mul_f64(rand::random())).await;
                Ok(())
            }
            Goal::Confirmation { batches, deadline } => {
                let mut status = self.ledger.status().await?;
                let is_open = |it: &Header| it.rollup.batches < batches && it.height <= deadline;
                while is_open(&status.finalized) {
                    status = self.ledger.next_status(&status).await?;
                }
                Ok(())
            }
            Goal::AnotherTry => {
                sleep(REFUSAL_PAUSE).await;
                Ok(())
            }
            Goal::LedgerBack => {
                sleep(OUTAGE_PAUSE).await;
                Ok(())
            }
        }
    }

    async fn next_block(&self, seen: LedgerStatus) -> Result<(), Error> {
        let patience = 2 * self.rollup.genesis().block_time() + BLOCK_SLACK;
        timeout(patience, self.other_head(seen)).await.map_err(|_| Error::LedgerStalled)?
    }

    /// Returns after `count` blocks, and no sooner than a slow machine could need.
    async fn blocks_pass(&self, count: u32) -> Result<(), Error> {
        let (mut status, started) = (self.ledger.status().await?, Instant::now());
        let last = status.head.height + count;
        while status.head.height < last || started.elapsed() < BLOCK_SLACK {
            self.next_block(status).await?;
            status = self.ledger.status().await?;
        }
        Ok(())
    }

    async fn other_head(&self, seen: LedgerStatus) -> Result<(), Error> {
        let mut status = seen.clone();
        while status.head == seen.head {
            status = self.ledger.next_status(&status).await?;
        }
        Ok(())
    }

    async fn sealed(&self, batch: u64) -> Result<(), Error> {
        let gateway = self.gateway()?;
        while !ask(gateway.status()).await.is_ok_and(|it| it.batches.sealed > Some(batch)) {
            sleep(POLL_PAUSE).await;
        }
        Ok(())
    }

    pub(crate) async fn taken_in(&self, notes: &[OwnedNote]) -> Result<(), Error> {
        let gateway = self.gateway()?;
        let opened: Vec<Note> = notes.iter().map(OwnedNote::note).collect();
        let nullifiers: Vec<Nullifier> = notes.iter().map(OwnedNote::nullifier).collect();
        let started = Instant::now();
        while started.elapsed() < TAKE_IN_PATIENCE {
            // Another command may spend a note between two polls.
            let (live, spent) = (gateway.are_live(&opened), self.look_up(&nullifiers));
            if let Ok((live, spent)) = tokio::try_join!(ask(live), spent)
                && live.iter().zip(&spent).all(|(live, spent)| *live || spent.is_some())
            {
                return Ok(());
            }
            sleep(POLL_PAUSE).await;
        }
        Err(Error::NotTakenIn)
    }

    async fn settled(&self, last: &Receipt, scanned: u64) -> Result<(), Error> {
        let is_reached = |state: &RollupState| {
            state.batches > scanned && (state.batches > last.promise.batch || is_due(last, state))
        };
        let (mut status, mut warned) = (self.ledger.status().await?, false);
        while !is_reached(&status.finalized.rollup) && !status.finalized.frozen {
            if !warned && is_overdue(last, &status.head) {
                self.notify(Notice::Overdue(last.promise.deadline));
                warned = true;
            }
            status = self.ledger.next_status(&status).await?;
        }
        Ok(())
    }

    async fn inbox_drained(&self) -> Result<(), Error> {
        let mut status = self.ledger.status().await?;
        let (entries, since) = (status.finalized.inbox_entries, status.finalized.height);
        loop {
            // At least one block, so that a caller that repeats its round does not spin.
            status = self.ledger.next_status(&status).await?;
            if status.finalized.frozen
                || status.finalized.rollup.inbox_cursor >= entries
                || status.finalized.height >= since + REVIEW_BLOCKS
            {
                return Ok(());
            }
        }
    }
}
