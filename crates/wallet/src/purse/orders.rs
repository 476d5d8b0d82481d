//! Choosing the note for a limit order, and how many times the order may fill.

use veil_api::exchange::{Flaw, Kind, LINKS_MAX, LimitOrder, fee_share};
use veil_protocol::{Asset, Height, Nullifier, PublicKey, SlotIndex};

use super::{Prepared, Purse, PurseError, slot_for};
use crate::planner::Need;
use crate::{Mark, OwnedNote, Rollup, totals};

/// How often an order may fill unless told otherwise. Signing this many links takes a few milliseconds.
const LINKS_WANTED: u64 = 256;
/// The fees of all its fills are set aside with an order. It takes at most this part of the richest
/// note's fee tokens, unless that leaves it fewer than [`LINKS_FEW`] fills.
const FEE_PARTS: u64 = 16;
pub(crate) const LINKS_FEW: u64 = 16;
/// A note is used as it is if, of each asset, this many times its surplus stays free elsewhere.
const SURPLUS_PARTS: u128 = 4;

impl Purse {
    /// Finds or splits off a note for `order`. Returns its key, and the links to sign on it:
    /// `links` if given, or else as many as the fee tokens comfortably pay for.
    ///
    /// An exchange sees the note. Those in `hidden` are used only if nothing can pay for a move.
    pub fn note_for_order(
        &mut self,
        rollup: &Rollup,
        order: &LimitOrder,
        links: Option<usize>,
        hidden: &[Nullifier],
        expiry: Height,
    ) -> Result<Prepared<(PublicKey, usize)>, PurseError> {
        self.require_no_doubt()?;
        let (give, get) = order.side.give_and_get(order.size, order.total()?);
        let (give_asset, get_asset) = order.assets();
        let wanted = links.unwrap_or_else(|| self.affordable_links(rollup, order));
        if !(1..=LINKS_MAX).contains(&wanted) {
            return Err(Flaw::Links.into());
        }
        let fee = wanted as u64 * fill_cost(rollup, order);
        let need = Need { give: Some((give_asset, give)), get: Some((get_asset, get)), fee };

        // An order that never rests holds nothing up, so a note of any size will do.
        let rests = order.kind != Kind::ImmediateOrCancel;
        let enough = links.unwrap_or(wanted.div_ceil(2));
        let is_usable = |note: &&OwnedNote| {
            note.links_for(rollup, order) >= enough && !hidden.contains(&note.nullifier())
        };
        let usable = self.notes().iter().filter(is_usable);
        let snug = usable.filter(|note| !rests || self.has_little_surplus(note, &need));
        if let Some(note) = snug.min_by_key(|note| note.held(give_asset)) {
            let then = (note.key(), note.links_for(rollup, order).min(wanted));
            return Ok(Prepared { moves: Vec::new(), then });
        }
        let Prepared { moves, then: key } = if rests {
            self.isolate(rollup, need, Some(Mark::Order), hidden, expiry)?
        } else {
            self.single_out(rollup, need, Mark::Immediate, expiry)?
        };
        Ok(Prepared { moves, then: (key, wanted) })
    }

    fn affordable_links(&self, rollup: &Rollup, order: &LimitOrder) -> usize {
        let cost = u128::from(fill_cost(rollup, order));
        let held = self.notes().iter().map(|note| u128::from(note.held(Asset::FEE)));
        let spare = held.clone().sum::<u128>().saturating_sub(fee_tokens_given(order).into());
        let budget = (held.max().unwrap_or(0).min(spare) / u128::from(FEE_PARTS))
            .max((spare / 2).min(cost * u128::from(LINKS_FEW)));
        let links = budget.checked_div(cost).unwrap_or(u128::MAX);
        // Each fill trades at least one unit.
        links.min(LINKS_WANTED.min(order.size).into()).max(1) as usize
    }

    fn has_little_surplus(&self, note: &OwnedNote, need: &Need) -> bool {
        let elsewhere = totals(self.notes().iter().filter(|other| other.key() != note.key()));
        note.balances.held().all(|slot| {
            let given = need.give.filter(|give| give.0 == slot.asset).map_or(0, |give| give.1);
            let fees = if slot.asset == Asset::FEE { 2 * need.fee } else { 0 };
            let surplus = slot.amount.saturating_sub(given).saturating_sub(fees);
            u128::from(surplus) * SURPLUS_PARTS <= *elsewhere.get(&slot.asset).unwrap_or(&0)
        })
    }
}

impl OwnedNote {
    /// How many fills of `order` the note can pay the fees of: none if it cannot back the order.
    pub fn links_for(&self, rollup: &Rollup, order: &LimitOrder) -> usize {
        let Ok(total) = order.total() else { return 0 };
        let ((give, get), assets) = (order.side.give_and_get(order.size, total), order.assets());
        let fits = slot_for(&self.balances, assets.1).is_some()
            && self.held(assets.1).checked_add(get).is_some();
        if self.held(assets.0) < give || !fits {
            return 0;
        }
        let spare = self.balances.slot(SlotIndex::FEE).amount - fee_tokens_given(order);
        let links = spare.checked_div(fill_cost(rollup, order)).unwrap_or(u64::MAX);
        links.min(LINKS_MAX as u64) as usize
    }

    /// The base units of `asset` in it.
    pub fn held(&self, asset: Asset) -> u64 {
        slot_for(&self.balances, asset).map_or(0, |slot| self.balances.slot(slot).amount)
    }
}

/// The fee tokens to set aside for one fill. An order that gets fee tokens pays out of those.
fn fill_cost(rollup: &Rollup, order: &LimitOrder) -> u64 {
    let share = fee_share(rollup.flat_fee()).units().unsigned_abs();
    if order.assets().1 == Asset::FEE { 0 } else { share }
}

fn fee_tokens_given(order: &LimitOrder) -> u64 {
    let (give, _) = order.side.give_and_get(order.size, order.total().unwrap_or(0));
    if order.assets().0 == Asset::FEE { give } else { 0 }
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Market, Rate, Side};

    use super::*;
    use crate::sign_chain;
    use crate::testing::{EXPIRY, Operator};

    /// Signs a sale of asset 1, and returns the moves that it took, its note's holding and its links.
    fn sell(
        operator: &mut Operator,
        purse: &mut Purse,
        size: u64,
        kind: Kind,
    ) -> (usize, u64, usize) {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(3, 1).unwrap());
        let order = LimitOrder { market, side: Side::Sell, size, price, kind, expiry: EXPIRY };
        let Prepared { moves, then: (key, links) } =
            purse.note_for_order(&operator.rollup, &order, None, &[], EXPIRY).unwrap();
        let count = moves.len();
        operator.settle(purse, moves);
        let note = purse.notes().iter().find(|note| note.key() == key).unwrap();
        assert!(sign_chain(purse.seed(), &operator.rollup, note, order, links).is_ok());
        (count, note.held(Asset(1)), links)
    }

    #[test]
    fn a_resting_order_gets_a_note_of_its_own_which_later_orders_reuse() {
        let mut operator = Operator::new();
        let mut purse = operator.purse(1, 10_000, &[(1, 10_000)]);
        let mut sell = |size, kind| sell(&mut operator, &mut purse, size, kind);
        assert_eq!(sell(1000, Kind::ImmediateOrCancel), (0, 10_000, 52));
        assert_eq!(sell(1000, Kind::GoodTillTime), (1, 1000, 52));
        assert_eq!(sell(1000, Kind::GoodTillTime), (0, 1000, 48));
        assert_eq!(sell(600, Kind::PostOnly), (0, 1000, 48));
        assert_eq!(sell(2000, Kind::GoodTillTime), (1, 2000, 48));
    }

    #[test]
    fn a_wallet_with_the_fee_of_one_fill_can_still_place_an_order() {
        let mut operator = Operator::new();
        let mut purse = operator.purse(1, 12, &[(1, 500)]);
        assert_eq!(sell(&mut operator, &mut purse, 100, Kind::GoodTillTime), (0, 500, 1));
    }
}
