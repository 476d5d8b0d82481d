//! Dating the fills of resting orders by their exchange, as the ledger must not tell when they were made.

use std::collections::{HashMap, HashSet};

use futures::future::{try_join, try_join_all};
use veil_api::exchange::{ExchangeClient, Report};

use super::Wallet;
use super::orders::{FETCHES_AT_ONCE, within};
use super::receipts::unix_ms;

impl Wallet {
    /// A fill keeps the time of its batch if the exchange does not say.
    pub(super) async fn date_fills(&mut self, client: &ExchangeClient, reports: &[Report]) {
        let receipted = self.state.receipted.iter().map(|held| (held.event.id, held.unix_ms));
        let closed = self.state.history.recent().iter().map(|it| (it.event.id, it.unix_ms));
        let undated = receipted.chain(closed).filter(|(_, time)| time.is_none()).map(|it| it.0);
        let filled = reports.iter().filter_map(|report| self.tracked(report.id));
        let mut filled = Vec::from_iter(filled.filter(|order| !order.fills.is_empty()));
        if filled.is_empty() {
            return;
        }
        let undated: HashSet<_> = undated.collect();
        filled.retain(|order| order.fills.iter().any(|fill| undated.contains(&fill.spent)));
        let (orders, mut dates) = (Vec::from_iter(filled.iter().map(|it| it.id)), HashMap::new());
        for some in orders.chunks(FETCHES_AT_ONCE) {
            let ask = |id| try_join(client.fills(id, 0), client.fill_times(id, 0));
            let asked = Vec::from_iter(some.iter().copied().map(ask));
            let Ok(answers) = within(try_join_all(asked)).await else { break };
            let timed = answers.into_iter().flat_map(|(fills, times)| fills.into_iter().zip(times));
            let known = timed.filter(|(_, time)| *time > 0);
            dates.extend(known.map(|(fill, time)| (fill.leg.nullifier(), time.min(unix_ms()))));
        }
        self.date(&dates);
    }
}
