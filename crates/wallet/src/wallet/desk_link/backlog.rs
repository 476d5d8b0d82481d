//! The desk's actions that the rest of the wallet has yet to take.
//!
//! The wallet's state holds each receipt that it has taken until that settles, and is saved whole. A busy
//! daemon has hundreds of thousands. So it leaves those with the desk, and the scan takes each as it settles.

use veil_api::gateway;
use veil_api::ledger::Excerpt;
use veil_chain::Header;
use veil_desk::Spend;
use veil_market::Time;

use crate::Activity;
use crate::wallet::history::entries::{Entry, OrderTag};
use crate::wallet::sync::receipts::{is_due, keeps};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};

impl Wallet {
    /// Reads the desk's actions that a scan up to `finalized` should find.
    pub(crate) async fn expect_spends(&mut self, finalized: &Header) {
        let mut after = self.state.desk.spends_taken;
        self.desk_link.backlog.begin_scan();
        while let Ok(page) = self.trader.spends(after).await {
            after = page.last().map_or(after, |spend| spend.sequence);
            let is_expected = |spend: &Spend| {
                spend.receipt.as_ref().is_some_and(|receipt| is_due(receipt, &finalized.rollup))
            };
            let due = page.into_iter().filter(is_expected);
            if !self.desk_link.backlog.expect(due) {
                return;
            }
        }
    }

    /// Adds what the desk knows to an `entry` of `excerpt`, if that keeps the desk's receipt.
    pub(crate) fn with_expected(&mut self, entry: Entry, excerpt: &Excerpt) -> Entry {
        let spend = self.desk_link.backlog.take_expected(&entry.event.id);
        let is_kept =
            |spend: &Spend| spend.receipt.as_ref().is_some_and(|receipt| keeps(excerpt, receipt));
        let Some(Spend { sequence, receipt, order, time, .. }) = spend.filter(is_kept) else {
            return entry;
        };
        self.state.desk.spends_taken =
            self.desk_link.backlog.mark_found(sequence, self.state.desk.spends_taken);
        let order = match (order, entry.event.activity) {
            (Some((id, market)), Activity::Trade(swap)) => {
                let usual = || self.rollup().usual_market([swap.give.asset, swap.get.asset]);
                Some(OrderTag { id, market: market.unwrap_or_else(usual) })
            }
            _ => None,
        };
        Entry { receipt, order, unix_ms: time.map(Time::millis).or(entry.unix_ms), ..entry }
    }

    /// Whether so many actions are unsettled that they are left with the desk. The operator must still
    /// know the latest, since only a wallet that has taken a receipt finds out that it is disowned.
    pub(crate) async fn has_long_backlog(&self, view: &View) -> Result<bool, Error> {
        let last = self.trader.pulse().await?.last_spend;
        let untaken = last.saturating_sub(self.state.desk.spends_taken);
        if untaken == 0
            || untaken + (self.state.sync.receipted().len() as u64) <= self.connection.unsettled_max
            || view.ledger.finalized.frozen
        {
            return Ok(false);
        }
        let Some(latest) = self.trader.spends(last - 1).await?.pop() else { return Ok(false) };
        if view.operator.is_err() {
            return Ok(true);
        }
        let nullifier = latest.legs[0].nullifier();
        let Ok(found) = self.connection.look_up(&[nullifier]).await else {
            return Ok(true);
        };
        Ok(
            matches!(&found[..], [Some(gateway::Spend::Action { receipt, .. })] if Some(receipt) == latest.receipt.as_ref()),
        )
    }
}
