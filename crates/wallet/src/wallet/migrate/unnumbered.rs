//! Numbering the fills that an earlier release kept only as trades in the history.

use std::collections::{BTreeMap, HashSet};

use veil_chain::{FINALITY_DEPTH, Header};
use veil_market::Side;
use veil_protocol::RulesVersion;

use crate::trader::{self, RecordedFill};
use crate::wallet::history::entries::{Entry, Status};
use crate::wallet::loading::first_checkpoint;
use crate::wallet::sync::receipts::{in_ms, unix_ms};
use crate::wallet::{Error, Wallet};
use crate::{Activity, Event, Mark};

impl Wallet {
    /// Adds to `fills` those of old chains that no daemon had numbered yet.
    pub(super) async fn add_unnumbered(
        &self,
        fills: &mut Vec<RecordedFill>,
        finalized: &Header,
    ) -> Result<(), Error> {
        let stands =
            BTreeMap::from_iter(fills.iter().map(|old| (old.fill.spent, old.voids.is_none())));
        let is_numbered = |event: &Event| stands.get(&event.id) == Some(&true);
        let mut entries = self.settled_unnumbered(is_numbered, finalized).await?;
        let receipted = self.state.sync.receipted().iter().filter(|held| {
            !held.disowned
                && !is_numbered(&held.event)
                && held
                    .own_leg()
                    .is_some_and(|leg| Mark::is_of_chain(&self.seed, &leg.key, &leg.salt))
        });
        entries.extend(receipted.map(|held| Entry::promised(held, Status::Receipted)));
        let clock = self.connection.ledger.clock().await?;
        let block_time = self.rollup().genesis().block_time();
        for entry in entries {
            let Activity::Trade(swap) = entry.event.activity else { continue };
            let opened =
                entry.height.and_then(|height| clock.time_of(height + FINALITY_DEPTH, block_time));
            let usual = || self.rollup().usual_market([swap.give.asset, swap.get.asset]);
            let market = entry.order.map_or_else(usual, |order| order.market);
            let side = if market.base == swap.give.asset { Side::Sell } else { Side::Buy };
            let (size, value) = side.give_and_get(swap.give.amount, swap.get.amount);
            fills.push(RecordedFill {
                sequence: fills.len() as u64 + 1,
                unix_ms: entry.unix_ms.or(opened.map(in_ms)).unwrap_or_else(unix_ms),
                is_time_exact: entry.unix_ms.is_some(),
                order: entry.order.map(|order| order.id),
                exchange: None,
                quote: None,
                market,
                side,
                fee: entry.event.fee.max(0).unsigned_abs(),
                fill: trader::OrderFill {
                    size,
                    value,
                    receipt: entry.receipt,
                    spent: entry.event.id,
                },
                voids: None,
            });
        }
        Ok(())
    }

    async fn settled_unnumbered(
        &self,
        is_numbered: impl Fn(&Event) -> bool,
        finalized: &Header,
    ) -> Result<Vec<Entry>, Error> {
        let is_trade = |entry: &Entry| matches!(entry.event.activity, Activity::Trade(_));
        let mut trades = self.find_closed(|_| false, |it| it.block.is_some() && is_trade(it))?;

        // A bot that has read a later fill would take one from before it for news.
        let latest = trades.iter().rev().take_while(|entry| !is_numbered(&entry.event));
        let in_doubt = latest.filter(|entry| self.may_lack_its_link(entry));
        let in_doubt = HashSet::<_>::from_iter(in_doubt.map(|entry| entry.event.id));
        let mut found = HashSet::new();
        if !in_doubt.is_empty() {
            // Asking for just their batches would tell a replica when this wallet traded.
            let again =
                self.scan_again(first_checkpoint(self.rollup()), Vec::new(), finalized).await?;
            let fills = again.state.history.recent().iter().filter(|entry| entry.link.is_some());
            found.extend(fills.map(|entry| entry.event.id).filter(|id| in_doubt.contains(id)));
        }
        trades.retain(|entry| {
            (entry.link.is_some() || found.contains(&entry.event.id)) && !is_numbered(&entry.event)
        });
        Ok(trades)
    }

    /// Releases from before the fourth rules saved a fill just as they saved a direct swap.
    fn may_lack_its_link(&self, entry: &Entry) -> bool {
        let rules = entry.height.map(|height| self.rollup().charter().version_at(height));
        entry.link.is_none() && rules < Some(RulesVersion::Fourth)
    }
}
