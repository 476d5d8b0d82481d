//! Funds the traders as users would: from the faucet, then by a deposit from their own account.

mod deposits;

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use veil_api::gateway::{GatewayClient, MESSAGE_ITEMS_MAX};
use veil_api::ledger::{self, LedgerClient, Until};
use veil_chain::Transaction;
use veil_protocol::Note;
use veil_wallet::Purse;

pub(crate) use self::deposits::Deposits;
use crate::{Error, Phase, Progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How long to wait for the operator to catch up with the deposits. After that, its refusals are
/// part of the result.
const WARM_UP_BLOCKS: u32 = 25;

pub(crate) struct Funder<'a> {
    pub ledger: &'a LedgerClient,
    pub gateway: &'a GatewayClient,
    pub block_time: Duration,
    pub patience: Duration,
    pub progress: &'a watch::Sender<Progress>,
}

impl Funder<'_> {
    /// Returns the purses once all their notes can be spent.
    pub async fn fund(&self, deposits: Deposits) -> Result<Vec<Purse>, Error> {
        let Deposits { transactions, notes, purses } = deposits;
        let funding = async {
            self.deposit(transactions).await?;
            self.wait_until_live(&notes).await;
            Ok(())
        };
        let funded = Progress::unless_stuck(self.progress, self.patience, funding).await;
        funded.unwrap_or(Err(Error::FundingStuck(self.patience)))?;
        let _ = timeout(self.block_time * WARM_UP_BLOCKS, self.wait_until_caught_up()).await;
        Ok(purses)
    }

    async fn deposit(&self, transactions: Vec<Transaction>) -> Result<(), Error> {
        let report = |each: &[ledger::Progress]| {
            let done = each.iter().filter(|one| matches!(one, ledger::Progress::Final { .. }));
            self.report(Phase::Depositing, done.count(), each.len());
        };
        let outcomes = self.ledger.commit_reporting(&transactions, Until::Final, report).await?;
        Ok(outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))?)
    }

    async fn wait_until_live(&self, notes: &[Note]) {
        for (page, done) in notes.chunks(MESSAGE_ITEMS_MAX).zip((0..).step_by(MESSAGE_ITEMS_MAX)) {
            self.report(Phase::Activating, done, notes.len());
            while !self.gateway.are_live(page).await.is_ok_and(|live| !live.contains(&false)) {
                sleep(POLL_INTERVAL).await;
            }
        }
        self.report(Phase::Activating, 1, 1);
    }

    /// Waits until the batches of deposits are proven, so that the first trades do not queue behind them.
    async fn wait_until_caught_up(&self) {
        let mut backlog = None;
        loop {
            if let Ok(status) = self.gateway.status().await {
                backlog = backlog.or(status.batches.sealed);
                if status.refusing.is_none() && status.batches.proven >= backlog {
                    return;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn report(&self, phase: Phase, done: usize, total: usize) {
        Progress::prepare(self.progress, phase, done, total);
    }
}
