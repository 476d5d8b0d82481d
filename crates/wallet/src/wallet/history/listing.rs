//! Everything that has happened to a wallet, and how far each thing has come.

use std::collections::{BTreeMap, HashMap, HashSet};

use veil_api::ledger::ScanLeg;
use veil_chain::final_height;
use veil_desk::{Moment, MomentKey};
use veil_market::{Market, OrderId};
use veil_protocol::{Height, Nullifier, RulesVersion, SpentBy};

use super::entries::{Entry, OrderTag, Status, read_segment};
use crate::note::decrypt;
use crate::recovery::Succession;
use crate::wallet::state::{State, state_file};
use crate::wallet::view::View;
use crate::wallet::{Error, Wallet};
use crate::{Activity, Event, Mark, Swap, VaultError};

/// What is known of a fill beyond its leg.
pub(crate) struct Label {
    pub order: Option<(OrderId, Option<Market>)>,
    pub unix_ms: Option<u64>,
}

impl Wallet {
    /// Catches up, and lists all that has happened in the rollup, oldest first.
    pub async fn history(&mut self) -> Result<Vec<Entry>, Error> {
        let view = self.sync_for_history(usize::MAX, true).await?;
        Ok([self.closed_since(|_| false)?, self.open_entries(&view)].concat())
    }

    pub(super) async fn sync_for_history(
        &mut self,
        last: usize,
        moves: bool,
    ) -> Result<View, Error> {
        let view = self.sync_to_read().await?;
        if view.operator.is_ok() {
            self.fetch_receipts(last, moves).await?;
            self.save_progress()?;
        }
        Ok(view)
    }

    /// The entries that come after the history's own, as their status may still change.
    pub(super) fn open_entries(&self, view: &View) -> Vec<Entry> {
        let receipted = self.state.sync.receipted().iter().map(|held| {
            let status = match held.disowned {
                true => Status::Broken,
                false if view.is_overdue(&held.receipt) => Status::Overdue,
                false => Status::Receipted,
            };
            let signed = held.own_leg().and_then(|own| {
                let other = held.legs.iter().find(|leg| *leg != own);
                self.moment_of(&held.event, own, other, held.receipt.promise.height())
            });
            Entry { signed, ..Entry::promised(held, status) }
        });
        // The exit of a note that a receipt has spent will pay nothing.
        let standing = self.state.sync.standing();
        let legs = standing.flat_map(|held| &held.receipt.promise.legs);
        let spent: HashSet<_> = legs.map(|leg| leg.nullifier).collect();
        let queued =
            view.unsettled.iter().filter(|event| !spent.contains(&event.id)).map(|&event| {
                let height = view.demanded_in.get(&event.id).copied().map(final_height);
                Entry { height, ..Entry::new(event, Status::Queued) }
            });
        queued.chain(receipted).collect()
    }

    /// When the later of the two sides signed for `event`, in which the owner has the leg `own`. That
    /// is not when an order filled.
    pub(crate) fn moment_of(
        &self,
        event: &Event,
        own: &ScanLeg,
        other: Option<&ScanLeg>,
        height: Height,
    ) -> Option<Moment> {
        let ScanLeg { key, salt, .. } = own;
        let dating = self.rollup().dating_seed(&self.seed, height);
        let was_sent_at_once = matches!(event.activity, Activity::Move | Activity::Withdrawal(_))
            || Mark::is_any_acceptance(&dating, key, salt);
        if was_sent_at_once {
            return Some(Moment::of(&dating, key, salt));
        }
        let taker =
            other.filter(|_| self.rollup().charter().version_at(height) >= RulesVersion::Fifth)?;
        let (Activity::Trade(Swap { get, .. }) | Activity::Received(get, _)) = event.activity
        else {
            return None;
        };
        // A fill of an order is under another pad.
        let change = decrypt(&self.seed, self.rollup().chain(), own)?;
        (change.get == get.amount)
            .then(|| MomentKey::of(&dating, key, salt).told(&taker.key, &taker.salt))
    }

    /// Whether `event`, in which the owner has this leg, is a fill of an order that any device signed.
    pub(crate) fn is_fill(
        &self,
        event: &Event,
        Succession { leg, spent_by, .. }: &Succession,
    ) -> bool {
        matches!(event.activity, Activity::Trade(_))
            && (*spent_by != SpentBy::PlainOrder
                || Mark::is_of_chain(&self.seed, &leg.key, &leg.salt))
    }

    /// The entries of one of the history's files.
    pub(super) fn history_segment(&self, segment: u32) -> Result<Vec<Entry>, VaultError> {
        read_segment(&self.vault, &state_file(self.rollup()), segment)
    }

    /// Gives trades their orders and times, by the notes that they spent.
    pub(crate) fn label_fills(&mut self, fills: &BTreeMap<Nullifier, Label>) {
        let State { sync, history, .. } = &mut self.state;
        let closed = history
            .recent
            .iter_mut()
            .map(|entry| (entry.event, &mut entry.order, &mut entry.unix_ms));
        for (event, order, unix_ms) in sync.labels_mut().chain(closed) {
            let (Some(fill), Activity::Trade(swap)) = (fills.get(&event.id), event.activity) else {
                continue;
            };
            let usual = || self.connection.rollup.usual_market([swap.give.asset, swap.get.asset]);
            let tag = fill
                .order
                .map(|(id, market)| OrderTag { id, market: market.unwrap_or_else(usual) });
            *order = tag.or(*order);
            *unix_ms = fill.unix_ms.or(*unix_ms);
        }
    }

    /// This wallet's side of each trade that stands, by the note that it spent. Those before
    /// `batch`, or of other `notes`, may be left out.
    pub(crate) fn own_trades_since(
        &self,
        batch: u64,
        notes: impl IntoIterator<Item = Nullifier>,
    ) -> Result<HashMap<Nullifier, Swap>, Error> {
        let trade = |event: Event| match event.activity {
            Activity::Trade(swap) => Some((event.id, swap)),
            _ => None,
        };
        Ok(self.own_events_since(batch, notes)?.into_iter().filter_map(trade).collect())
    }

    /// The same for events of every kind.
    pub(crate) fn own_events_since(
        &self,
        batch: u64,
        notes: impl IntoIterator<Item = Nullifier>,
    ) -> Result<Vec<Event>, Error> {
        let notes = HashSet::<_>::from_iter(notes);
        let closed =
            self.find_closed(|it| it.batch < Some(batch), |it| notes.contains(&it.event.id))?;
        let settled = closed.iter().filter(|entry| entry.block.is_some()).map(|it| &it.event);
        let receipted = self.state.sync.standing();
        Ok(settled.chain(receipted.map(|held| &held.event)).copied().collect())
    }

    /// The closed entries, at least as far back as the last settled one that `is_too_old`.
    pub(super) fn closed_since(
        &self,
        is_too_old: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, VaultError> {
        self.find_closed(is_too_old, |_| true)
    }

    /// [`Self::closed_since`] for a search that may go back further than memory could hold.
    pub(crate) fn find_closed(
        &self,
        is_too_old: impl Fn(&Entry) -> bool,
        is_wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Entry>, VaultError> {
        self.state.history.latest(&self.vault, &state_file(self.rollup()), is_too_old, is_wanted)
    }

    /// Gets receipts for the `last` actions that the wallet first saw on the ledger, the newest first.
    async fn fetch_receipts(&mut self, last: usize, moves: bool) -> Result<(), Error> {
        let actions =
            self.state.history.recent.iter().rev().filter(|entry| match entry.event.activity {
                Activity::Deposit(_) | Activity::Exit(_) | Activity::Foreign(_) => false,
                Activity::Move => moves,
                _ => true,
            });
        let lacking = actions.take(last).filter(|entry| entry.receipt.is_none());
        let lacking = Vec::from_iter(lacking.map(|entry| entry.event.id));
        for receipt in self.connection.past_receipts(&lacking).await? {
            self.state.history.attach(&receipt, None, None);
        }
        Ok(())
    }
}
