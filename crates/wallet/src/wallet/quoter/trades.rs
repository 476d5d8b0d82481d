//! The owner's own trades, against which every word of a fill is checked.

use std::collections::{HashMap, HashSet};

use veil_api::exchange::Side;
use veil_protocol::{Height, Nullifier, Promise, Receipt};

use super::record::successor_in;
use crate::wallet::view::View;
use crate::{Activity, Error, Event, Swap, Wallet};

/// Those that stand, by the notes that they spent.
pub(super) struct Trades {
    by_note: HashMap<Nullifier, Trade>,
    /// By any action.
    spent: HashSet<Nullifier>,
}

pub(super) struct Trade {
    spent: Nullifier,
    pub swap: Swap,
    pub fee: i64,
    /// That of its batch.
    pub height: Option<Height>,
    pub receipt: Option<Receipt>,
}

impl Wallet {
    /// Those before `batch` may be left out.
    pub(super) fn trades_since(&self, batch: u64) -> Result<Trades, Error> {
        let closed = self.closed_since(|entry| entry.batch < Some(batch))?;
        let settled = closed.into_iter().filter(|it| it.block.is_some());
        let settled = settled.map(|it| (it.event, it.height, it.receipt));
        let receipted = self.state.receipted.iter().filter(|held| !held.disowned);
        let receipted = receipted
            .map(|it| (it.event, Some(it.receipt.promise.height()), Some(it.receipt.clone())));
        let mut trades = Trades { by_note: HashMap::new(), spent: HashSet::new() };
        for (Event { activity, fee, id: spent }, height, receipt) in settled.chain(receipted) {
            let legs = receipt.iter().flat_map(|receipt| &receipt.promise.legs);
            trades.spent.extend(legs.map(|leg| leg.nullifier).chain([spent]));
            if let Activity::Trade(swap) = activity {
                trades.by_note.insert(spent, Trade { spent, swap, fee, height, receipt });
            }
        }
        Ok(trades)
    }

    /// Whether the wallet would have the trade of `promise` by now, if the operator stood by it.
    pub(super) fn can_judge(&self, view: &View, promise: &Promise) -> bool {
        let is_overdue = view.operator.is_ok() && view.height() > promise.deadline;
        !view.is_behind
            && self.state.unconfirmed.is_empty()
            && (is_overdue || is_decided(view, promise))
    }
}

impl Trades {
    pub fn of(&self, spent: &Nullifier) -> Option<&Trade> {
        self.by_note.get(spent)
    }

    pub fn has_spent(&self, note: &Nullifier) -> bool {
        self.spent.contains(note)
    }
}

impl Trade {
    /// In the base asset and in the quote asset, for an order on `side`.
    pub fn amounts(&self, side: Side) -> (u64, u64) {
        side.give_and_get(self.swap.give.amount, self.swap.get.amount)
    }

    /// Whether it is the trade of `promise`, and no other of the same note. `None` if it has no
    /// receipt and settled elsewhere, so that only the amounts can tell.
    pub fn keeps(&self, promise: &Promise) -> Option<bool> {
        let made = |promise| successor_in(promise, &self.spent);
        match &self.receipt {
            Some(own) => Some(made(&own.promise) == made(promise)),
            None => (self.height == Some(promise.height())).then_some(true),
        }
    }
}

/// Whether the final ledger has kept `promise`, or never will.
pub(super) fn is_decided(view: &View, promise: &Promise) -> bool {
    view.ledger.finalized.frozen || promise.is_passed_by(&view.ledger.finalized.rollup)
}
