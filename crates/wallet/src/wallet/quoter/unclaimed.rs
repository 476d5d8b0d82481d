//! The fills that no exchange tells of, as it has forgotten them or is gone. The legs of every order
//! are marked, so the wallet finds them among its own trades, though not which order each filled.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use veil_api::exchange::Side;
use veil_chain::FINALITY_DEPTH;
use veil_protocol::Nullifier;

use super::held::CLAIM_PATIENCE;
use super::{RecordedFill, Shared};
use crate::wallet::receipts::{in_ms, unix_ms};
use crate::wallet::view::View;
use crate::wallet::{Entry, Status};
use crate::{Activity, Error, OrderFill, Wallet};

impl Shared {
    pub(super) async fn record_unclaimed(
        self: &Arc<Self>,
        wallet: &Wallet,
        view: &View,
    ) -> Result<(), Error> {
        let unrecorded = self.unrecorded_fills(wallet)?;
        let due = self.take_note_of(&unrecorded, view, wallet.settled.cursor().batch);
        let due = Vec::from_iter(unrecorded.into_iter().filter(|it| due.contains(&it.event.id)));
        let clock = match due.iter().all(|entry| entry.unix_ms.is_some()) {
            true => None,
            false => Some(wallet.connection.ledger.clock().await?),
        };
        let block_time = wallet.rollup().genesis().block_time();
        for Entry { event, receipt, height, order, unix_ms: seen, .. } in due {
            let Activity::Trade(swap) = event.activity else { continue };
            let opened = clock.as_ref().zip(height);
            let opened = opened.and_then(|(it, at)| it.time_of(at + FINALITY_DEPTH, block_time));
            let named = || self.record.lock().market_of(swap.give.asset, swap.get.asset);
            let market = order.map_or_else(named, |order| order.market);
            let side = if market.base == swap.give.asset { Side::Sell } else { Side::Buy };
            let (size, value) = side.give_and_get(swap.give.amount, swap.get.amount);
            self.add_fill(RecordedFill {
                sequence: 0,
                unix_ms: seen.or(opened.map(in_ms)).unwrap_or_else(unix_ms).min(unix_ms()),
                order: order.map(|order| order.id),
                quote: None,
                market,
                side,
                fee: event.fee,
                fill: OrderFill { size, value, receipt, spent: event.id },
                leg: None,
                voids: None,
            })?;
        }
        Ok(())
    }

    /// The oldest first. It reads one file of the history at a time.
    fn unrecorded_fills(&self, wallet: &Wallet) -> Result<Vec<Entry>, Error> {
        let (history, since) = (&wallet.state.history, Some(self.held.lock().whole_before));
        let is_missing = |entry: &&Entry| {
            entry.link.is_some()
                && entry.batch >= since
                && !self.record.lock().has(&entry.event.id, None)
        };
        let mut parts = Vec::new();
        let mut search = |entries: &[Entry]| {
            parts.push(Vec::from_iter(entries.iter().filter(is_missing).cloned()));
            entries.iter().find(|it| it.block.is_some()).is_some_and(|first| first.batch < since)
        };
        let (mut is_done, mut older) = (search(history.recent()), 0..history.segments());
        while !is_done && let Some(segment) = older.next_back() {
            is_done = search(&wallet.history_segment(segment)?);
        }
        let receipted = wallet.state.receipted.iter().filter(|held| {
            let leg = || held.legs.iter().find(|it| Nullifier::of_key(&it.key) == held.event.id);
            !held.disowned
                && !self.record.lock().has(&held.event.id, None)
                && wallet.is_fill(&held.event, leg())
        });
        let receipted = receipted.map(|held| Entry::promised(held, Status::Receipted));
        Ok(parts.into_iter().rev().flatten().chain(receipted).collect())
    }

    /// Returns those that every exchange has had its time to claim.
    fn take_note_of(&self, unrecorded: &[Entry], view: &View, scanned: u64) -> HashSet<Nullifier> {
        let is_in_reach =
            self.reach.borrow().exchange && self.other_clients().iter().all(Result::is_ok);
        let (asked, until) = (*self.last_pulse.lock(), Instant::now() + CLAIM_PATIENCE);
        let mut held = self.held.lock();
        let settled = unrecorded.iter().filter(|entry| entry.block.is_some());
        held.whole_before = settled.filter_map(|entry| entry.batch).min().unwrap_or(scanned);
        let notes = unrecorded.iter().map(|entry| entry.event.id);
        held.unclaimed = notes.map(|it| (it, *held.unclaimed.get(&it).unwrap_or(&until))).collect();
        // An exchange that still has an order on a spent note is waiting for the receipt.
        let mut listed = view.visits.iter().flat_map(|visit| &visit.open).flat_map(|it| it.note);
        let is_under_way = listed.any(|note| held.unclaimed.contains_key(&note));
        let has_asked_all = is_in_reach
            && view.silent_exchange().is_none()
            && !is_under_way
            && held.is_caught_up
            && held.unwatched.is_empty();
        let is_heard =
            |note: &Nullifier| held.orders.values().any(|heard| heard.contains_key(note));
        let due = held.unclaimed.iter().filter(|(_, until)| has_asked_all && **until < asked);
        due.map(|(note, _)| *note).filter(|note| !is_heard(note)).collect()
    }
}
