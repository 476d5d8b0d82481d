//! Receipts that the wallet can no longer reach from its notes, as what they build on has been undone.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::TryStreamExt;
use veil_api::ledger::ScanLeg;
use veil_desk::Spend;
use veil_protocol::{Nullifier, Receipt};

use super::receipts::keeps;
use crate::Scanner;
use crate::wallet::exit::state::Grievance;
use crate::wallet::history::entries::{Receipted, Spent};
use crate::wallet::loading::first_checkpoint;
use crate::wallet::{Error, Wallet};

/// The desk's actions are read backwards, so many at a time.
const SPENDS_A_PAGE: u64 = 1024;

impl Wallet {
    /// Keeps as disowned each of the desk's `unplaced` actions that builds on a broken or disowned one.
    pub(crate) async fn adopt_orphans(&mut self, mut unplaced: Vec<&Spend>) -> Result<(), Error> {
        let disowned =
            self.state.sync.receipted.iter().filter(|held| held.disowned).map(Grievance::of);
        let undone = Vec::from_iter(self.state.exit.grievances().iter().cloned().chain(disowned));
        let Some(first) = undone.iter().map(|it| it.receipt.promise.batch).min() else {
            return Ok(());
        };
        let made = |receipt: &Receipt| receipt.promise.legs[0].commitment;
        let undone =
            HashMap::<_, _>::from_iter(undone.into_iter().map(|it| (made(&it.receipt), it.spent)));
        let listed = self.state.history.recent().iter().flat_map(|entry| &entry.receipt).map(made);
        let known = HashSet::<_>::from_iter(listed.chain(undone.keys().copied()));
        unplaced
            .retain(|spend| spend.receipt.as_ref().is_some_and(|it| !known.contains(&made(it))));
        let unplaced = HashSet::<_>::from_iter(unplaced.iter().map(|spend| spend.sequence));
        if unplaced.is_empty() {
            return Ok(());
        }
        let start = first_checkpoint(self.rollup());
        let mut unmade = Scanner::new(self.rollup(), vec![self.seed.clone()], start);
        for Spend { sequence, legs, withdrawal, receipt, .. } in self.spends_since(first).await? {
            let Some(receipt) = receipt else { continue };
            undone
                .get(&made(&receipt))
                .into_iter()
                .flatten()
                .for_each(|it| unmade.assume(it.clone()));
            let legs = Vec::from_iter(legs.iter().map(ScanLeg::from));
            let spent = legs.iter().filter_map(|leg| unmade.input(&Nullifier::of_key(&leg.key)));
            let (spent, mut seen) = (Spent::new(&Vec::from_iter(spent)), None);
            unmade.action(&legs, withdrawal.as_ref(), None, &mut |_, event| seen = Some(event));
            if let Some(event) = seen.filter(|_| unplaced.contains(&sequence)) {
                let (disowned, order, unix_ms) = (true, None, None);
                let held =
                    Receipted { receipt, event, legs, withdrawal, spent, disowned, order, unix_ms };
                self.state.sync.receipted.push(held);
            }
        }
        Ok(())
    }

    /// The folder's receipts that no batch of the ledger keeps, for when that has lost final blocks. It reads the
    /// whole chain.
    pub(crate) async fn unkept_receipts(&self) -> Result<Vec<Receipt>, Error> {
        let closed = self.find_closed(|_| false, |entry| entry.receipt.is_some())?;
        let closed = closed.into_iter().filter_map(|entry| entry.receipt);
        let open = self.state.sync.receipted.iter().map(|held| held.receipt.clone());
        let untaken = self.spends_since(self.settled.cursor().batch).await?;
        let mut by_height = BTreeMap::<_, HashMap<_, _>>::new();
        for receipt in closed.chain(open).chain(untaken.into_iter().filter_map(|it| it.receipt)) {
            by_height
                .entry(receipt.promise.height())
                .or_default()
                .insert(receipt.to_string(), receipt);
        }
        let mut batches = self.connection.ledger.scan(first_checkpoint(self.rollup()).cursor.batch);
        while let Some(batch) = batches.try_next().await? {
            if let Some(receipts) = by_height.get_mut(&batch.head().height) {
                let whole = batch.excerpt(|_| true);
                receipts.retain(|_, receipt| !keeps(&whole, receipt));
            }
        }
        Ok(by_height.into_values().flat_map(HashMap::into_values).collect())
    }

    /// The desk's actions, oldest first. Those that were promised for batches before `first` may be left out.
    pub(crate) async fn spends_since(&self, first: u64) -> Result<Vec<Spend>, Error> {
        let (mut last, mut pages) = (self.trader.pulse().await?.last_spend, Vec::new());
        while last > 0 {
            let after = last.saturating_sub(SPENDS_A_PAGE);
            let mut page = self.trader.spends(after).await?;
            page.retain(|spend| spend.sequence <= last);
            let latest = page.iter().flat_map(|it| &it.receipt).map(|it| it.promise.batch).max();
            last = if latest.is_some_and(|batch| batch < first) { 0 } else { after };
            pages.push(page);
        }
        Ok(pages.into_iter().rev().flatten().collect())
    }
}
