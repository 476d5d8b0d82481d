//! Funds the traders as users would: from the faucet, then by a deposit from their own account.

mod deposits;

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use veil_api::gateway::{GatewayClient, MESSAGE_ITEMS_MAX};
use veil_api::ledger::{self, LedgerClient, Until};
use veil_chain::{Refusal, Transaction};
use veil_protocol::{Height, Note};
use veil_wallet::{Purse, Rollup};

pub(crate) use self::deposits::Deposits;
use crate::blocking::off_runtime;
use crate::{Error, Phase, Progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// How long to wait for the operator to catch up with the deposits. After that, its refusals are
/// part of the result.
const WARM_UP_BLOCKS: u32 = 25;

pub(crate) struct Funder<'a> {
    pub ledger: &'a LedgerClient,
    pub gateway: &'a GatewayClient,
    pub rollup: &'a Arc<Rollup>,
    pub patience: Duration,
    pub progress: &'a watch::Sender<Progress>,
}

impl Funder<'_> {
    /// Returns the purses once all their notes can be spent.
    pub async fn fund(&self, mut deposits: Deposits) -> Result<Vec<Purse>, Error> {
        while !deposits.are_made() {
            let (rollup, first_nonce) = (self.rollup.clone(), self.ledger.first_nonce().await?);
            let signing = move || Ok((deposits.sign(&rollup, first_nonce), deposits));
            let transactions;
            (transactions, deposits) = off_runtime(signing).await?;
            deposits.take(&self.unless_stuck(self.commit(&transactions)).await??)?;
        }
        let (notes, purses) = off_runtime(move || {
            let purses = deposits.into_purses();
            let notes = purses.par_iter().flat_map_iter(Purse::notes).map(|owned| owned.note());
            Ok((notes.collect::<Vec<_>>(), purses))
        })
        .await?;
        self.unless_stuck(self.wait_until_live(&notes)).await?;
        let _ = timeout(
            self.rollup.genesis().block_time() * WARM_UP_BLOCKS,
            self.wait_until_caught_up(),
        )
        .await;
        Ok(purses)
    }

    async fn unless_stuck<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        let done = Progress::unless_stuck(self.progress, self.patience, work).await;
        done.ok_or(Error::FundingStuck(self.patience))
    }

    async fn commit(
        &self,
        transactions: &[Transaction],
    ) -> Result<Vec<Result<Height, Refusal>>, Error> {
        let report = |each: &[ledger::Progress]| {
            let done = each.iter().filter(|one| matches!(one, ledger::Progress::Final { .. }));
            self.report(Phase::Depositing, done.count(), each.len());
        };
        Ok(self.ledger.commit_reporting(transactions, Until::Final, report).await?)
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
