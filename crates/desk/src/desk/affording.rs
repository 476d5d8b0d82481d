//! Lets a waiter pay for its first move only if it can also pay for its last.

use std::collections::BTreeMap;

use veil_market::{Kind, LimitOrder, Misfit};
use veil_protocol::{Asset, Balances};

use super::state::Desk;
use crate::order::Order;
use crate::planner::{Need, Obstacle, Patience};
use crate::pool::{Key, Use};
use crate::rehearsal::{FEES_A_NOTE, Rehearsal};

impl Desk {
    /// A free note that meets `need`, or else the next step of a plan that ends in one.
    pub(super) fn find_note(&self, need: &Need, patience: Patience) -> Result<Key, Obstacle> {
        let found = self.planner().find(need, patience);
        if matches!(found, Err(Obstacle::Moves(_) | Obstacle::Short(_)))
            && !self.has_plenty_for(need)
            && let Err(lacking) = self.rehearsal_of(need).play(need)
        {
            let may_come = |asset| self.notes.pool.sum(Use::Busy, asset) > 0;
            let is_busy = may_come(lacking) || may_come(need.funds.asset);
            return Err(if is_busy { Obstacle::Busy } else { Obstacle::Beyond(lacking) });
        }
        found
    }

    /// The rule for which an exchange would decline the order's first row.
    pub(super) fn misfit_of(&self, order: &Order) -> Option<Misfit> {
        let wanted = order.wanted.order;
        let rules = self.chain.rules_of(wanted.market).filter(|_| order.row.is_none())?;
        // A quote's signed price is only a limit, like that of an immediate order.
        let kind = if order.wanted.is_quote { Kind::ImmediateOrCancel } else { wanted.kind };
        let terms = LimitOrder { size: order.left(), kind, ..wanted };
        if order.generation > 0 && !order.wanted.is_quote && !rules.halted {
            return None;
        }
        let carried_on = order.work.replacing.and_then(|replacing| {
            let old = self.orders.get(replacing.order)?;
            (replacing.keeps_size || old.left() == terms.size).then_some(old.wanted.order.price)
        });
        match carried_on {
            Some(price) if price == terms.price && !rules.halted => None,
            Some(_) => rules.check_price(&terms).err(),
            None => rules.check(&terms).err(),
        }
    }

    /// Whether the first waiter for `asset` may make moves. While FEE is scarce only one does at a time,
    /// as two that have each rehearsed with all of it could both run out.
    pub(super) fn may_pay(&self, asset: Asset) -> bool {
        self.calls.paying.is_none_or(|paying| paying == asset) || self.has_plenty_of_fees(0)
    }

    /// The same, and the waiter keeps a free turn until it leaves its queue.
    pub(super) fn take_turn_to_pay(&mut self, asset: Asset) -> bool {
        self.calls.paying.get_or_insert(asset);
        self.may_pay(asset)
    }

    /// Whether any plan can be finished, which spares most wallets a rehearsal.
    fn has_plenty_for(&self, need: &Need) -> bool {
        let asset = need.funds.asset;
        let is_in_reach = self.notes.pool.sum(Use::Free, asset) >= need.of(asset).into()
            || self.chain.exchanges.iter().all(|exchange| self.leader(*exchange).is_some());
        is_in_reach && self.has_plenty_of_fees(need.of(Asset::FEE))
    }

    /// Whether the moves of any plan would leave so much FEE `kept`.
    pub(super) fn has_plenty_of_fees(&self, kept: u64) -> bool {
        let moves = u128::from(FEES_A_NOTE) * self.notes.len() as u128;
        let fees = [Use::Free, Use::Busy].map(|usage| self.notes.pool.sum(usage, Asset::FEE));
        fees.iter().sum::<u128>() >= u128::from(kept) + moves * u128::from(self.fee())
    }

    /// It has all of FEE and of the needed asset that can be had without waiting.
    fn rehearsal_of(&self, need: &Need) -> Rehearsal {
        let mut rehearsal = Rehearsal::new(self.fee());
        let mut notes = BTreeMap::new();
        let mut spares: BTreeMap<_, [u64; 2]> = BTreeMap::new();
        for asset in [need.funds.asset, Asset::FEE] {
            for usage in [Use::Free, Use::LastResort] {
                notes.extend(self.notes.pool.fullest(usage, asset).map(|note| (note.key, note)));
            }
            for (id, amount) in self.orders.sparing(asset) {
                spares.entry(id).or_default()[usize::from(asset == Asset::FEE)] = amount;
            }
        }
        for note in notes.into_values() {
            rehearsal.add(note.balances, note.usage);
        }
        for (id, [funds, fees]) in spares {
            let is_in_reach = |order: &&Order| self.leader(order.wanted.exchange).is_some();
            let Some(order) = self.orders.get(id).filter(is_in_reach) else { continue };
            let spare = Balances::of(fees, &[(need.funds.asset, funds)]).expect("two slots fit");
            // A quote that has nothing left gives its note up without a move.
            rehearsal.add(spare, if order.left() == 0 { Use::LastResort } else { Use::Resting });
        }
        rehearsal
    }
}
