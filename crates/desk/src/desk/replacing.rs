//! Drafts the order that takes over an open row's note.
//!
//! Only its replacement can spend a held note. So this is also how the desk gets at an open order's
//! proceeds or a quote's room: the replacement's move splits them off.

use veil_market::{Flaw, LimitOrder, OrderId, Rate, Side};
use veil_protocol::{Asset, STEP_LIMIT, Slot};

use super::signing::Draft;
use super::state::Desk;
use crate::notes::Kept;
use crate::order::{Order, QUOTE_ROOM, give_and_get};
use crate::planner::{Move, Need, Obstacle, Patience, fee_max};
use crate::pool::{Key, Use, held};

/// A row is replaced when it has only this many steps left.
const STEPS_LOW: u32 = 8;
/// How many of the orders with the most to spare are looked at.
const PROBES: usize = 16;
/// An order counts as filled if no more than one part in this many is left.
const DUST_PARTS: u64 = 1000;

/// What a replacement is to do with the old row's note.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// It stands on that note as it is, if that holds enough.
    Keep,
    /// It splits off all of this asset that the order does not need.
    Free(Asset),
    /// It spends the note, and stands on the successor.
    Leave,
}

impl Desk {
    /// The next generation of an open order whose row no longer serves.
    pub(super) fn draft_renewal(&self, order: &Order) -> Result<Draft, Obstacle> {
        let is_worn = self.note_of(order).is_some_and(Kept::is_worn);
        self.draft_next_generation(order, if is_worn { Purpose::Leave } else { Purpose::Keep })
    }

    /// Brings a replacement up to date with the order that it is to end, before each of its drafts.
    pub(super) fn inherit_terms(&mut self, id: OrderId) -> Result<(), Obstacle> {
        let order = self.orders.get(id).expect("the caller found it");
        let replacing = order.work.replacing.filter(|_| order.row.is_none());
        let Some(old) = replacing.and_then(|it| self.orders.get(it.order)) else { return Ok(()) };
        // Nobody tells a desk of a trigger, and an exchange that restarts forgets to hand it down.
        let may_be_triggered = old.awaits_stop()
            && old.open_row().is_some()
            && old.work.row_shown <= order.work.arrived;
        if may_be_triggered {
            self.keep_reading(vec![old.log_id()]);
            return Err(Obstacle::Away);
        }
        let bequest = old.bequest();
        self.orders.stir(id).expect("it was just read").inherit(bequest);
        Ok(())
    }

    /// A new order with these `terms`, which ends `old` as it opens.
    pub(super) fn draft_replacement(
        &self,
        old: &Order,
        terms: LimitOrder,
        fills: u64,
    ) -> Result<Draft, Obstacle> {
        let is_worn = self.note_of(old).is_some_and(Kept::is_worn);
        self.draft_on_row(old, terms, fills, if is_worn { Purpose::Leave } else { Purpose::Keep })
    }

    /// One move cannot both bring a note funds and take its proceeds away. So if a replacement with
    /// these `terms` needs both, it waits while the `old` order is signed again, and emptied.
    pub(super) fn make_room_to_replace(
        &mut self,
        old: OrderId,
        terms: &LimitOrder,
        fills: u64,
    ) -> Result<(), Obstacle> {
        let order = self.orders.get(old).expect("the caller found it");
        let need = self.need_of(order, terms, fills);
        let lacks_both = self.note_of(order).is_some_and(|kept| {
            let balances = &kept.held.note.balances;
            !need.has_room_in(balances) && !Need { room: None, ..need }.is_met_by(balances)
        });
        if !lacks_both || !self.can_replace_unasked(order) {
            return Ok(());
        } else if self.search.finished == 0 {
            return Err(Obstacle::Away);
        }
        self.replace_unasked(old, Purpose::Free(terms.assets().1))?;
        Err(Obstacle::Busy)
    }

    pub(super) fn wears_out_row(&self, order: &Order) -> bool {
        let Some((row, kept)) = order.open_row().zip(self.note_of(order)) else { return false };
        let is_low = row.last_step < kept.step() + STEPS_LOW
            && !order.awaits_stop()
            && order.fills_max.is_none();
        (kept.is_worn() || is_low || order.runs_out_of_room() || self.rests_on_takers_row(order))
            && self.can_replace_unasked(order)
    }

    /// Whether an order that is being placed has taken what it can, on a row that bounds its fees by
    /// having few steps. Its fills as a maker would use those up, perhaps while its wallet is closed.
    pub(super) fn rests_on_takers_row(&self, order: &Order) -> bool {
        order.work.is_own
            && self.now < order.work.gives_up
            && order.fills_max.is_none()
            && order.row_fills() > 0
            && order.rests()
            && order.open_row().is_some_and(|row| row.last_step < STEP_LIMIT - 1)
    }

    /// Takes some of `asset` back from the resting order that can spare the most.
    pub(super) fn reclaim(&mut self, asset: Asset) -> Result<(), Obstacle> {
        let sparing = Vec::from_iter(self.sparing(asset).take(PROBES));
        let ready = sparing.iter().find(|order| self.can_replace_unasked(order));
        let Some(id) = ready.map(|order| order.id) else {
            let is_in_reach = sparing.iter().any(|it| self.leader(it.wanted.exchange).is_some());
            let wait = if is_in_reach { Some(Obstacle::Busy) } else { self.reason_to_wait(asset) };
            return Err(wait.unwrap_or(Obstacle::Short(asset)));
        };
        match self.replace_unasked(id, Purpose::Free(asset)) {
            Err(Obstacle::Short(Asset::FEE)) if asset != Asset::FEE => self.reclaim(Asset::FEE),
            replaced => replaced,
        }
    }

    /// Why more of `asset` may come than can be had now.
    pub(super) fn reason_to_wait(&self, asset: Asset) -> Option<Obstacle> {
        let is_away = |order: &Order| self.leader(order.wanted.exchange).is_none();
        if self.sparing(asset).any(is_away) {
            return Some(Obstacle::Away);
        }
        // What is available and cannot be had yet is in a row that is entering.
        let usable = self.unlent(asset) - self.notes.pool.sum(Use::LastResort, asset);
        // No order commits the fees of its moves, so that sum says nothing of FEE.
        let fits = match asset {
            Asset::FEE => self.quotes.values().any(|id| self.will_spare_fees(*id)),
            _ => usable >= self.orders.committed(asset).max(1),
        };
        fits.then_some(Obstacle::Busy)
    }

    /// The orders from which `asset` can be taken back, the one with the most first.
    pub(super) fn sparing(&self, asset: Asset) -> impl Iterator<Item = &Order> {
        let planner = self.planner();
        let worth = self.orders.sparing(asset);
        let worth = worth.take_while(move |(_, amount)| planner.is_worth_freeing(asset, *amount));
        worth.filter_map(|(id, _)| self.orders.get(id))
    }

    /// Whether this quote's row is entering the book, and then has FEE that a move can take back.
    fn will_spare_fees(&self, id: OrderId) -> bool {
        let is_entering =
            |order: &&Order| !order.rests() && self.leader(order.wanted.exchange).is_some();
        let Some(kept) = self.orders.get(id).filter(is_entering).and_then(|it| self.note_of(it))
        else {
            return false;
        };
        let holds = held(&kept.held.note.balances, Asset::FEE);
        holds.saturating_sub(self.committed_by(id, Asset::FEE)) > self.fee()
    }

    /// Spends a note that a resting order holds, and keeps that order open.
    pub(super) fn move_from_under(&mut self, key: &Key) -> Result<(), Obstacle> {
        let claims = self.notes.get(key).into_iter().flat_map(|kept| self.notes.claims_on(kept));
        let holder = claims
            .filter_map(|(id, _)| self.orders.get(id))
            .find(|order| self.can_replace_unasked(order));
        self.replace_unasked(holder.ok_or(Obstacle::Busy)?.id, Purpose::Leave)
    }

    fn replace_unasked(&mut self, id: OrderId, purpose: Purpose) -> Result<(), Obstacle> {
        let order = self.orders.get(id).expect("the caller found it");
        let draft = (order.left() > 0).then(|| self.draft_next_generation(order, purpose));
        if let Some(draft) = draft.transpose()?.filter(|draft| draft.terms.size > 0) {
            self.sign(id, draft);
        } else {
            // A quote that has traded all that it can holds nothing but room.
            let mut order = self.orders.take(id).expect("it is there");
            order.is_cancelled = true;
            self.put_back(order);
            self.orders.stir(id);
        }
        Ok(())
    }

    pub(super) fn can_replace_unasked(&self, order: &Order) -> bool {
        let is_standing = order.rests()
            && !order.is_suspended()
            && !order.work.is_in_doubt
            && order.work.era.is_some();
        is_standing
            && !order.is_foreign_quote()
            && self.can_sign(order)
            && self.note_of(order).is_some()
    }

    /// The note of an open row, if it is at the row's step and no other work has it.
    fn note_of(&self, order: &Order) -> Option<&Kept> {
        let kept = self.notes.following(&order.open_row()?.ticket.note)?;
        (!order.lacks_fills() && kept.holder.is_none()).then_some(kept)
    }

    fn draft_next_generation(&self, order: &Order, purpose: Purpose) -> Result<Draft, Obstacle> {
        let kept = self.note_of(order).ok_or(Obstacle::Busy)?;
        let mut terms = LimitOrder { size: order.left(), ..*order.signed_terms() };
        // A quote's latest setting may have a tighter limit than its row.
        terms = terms.improved_to(order.wanted.order.price).unwrap_or(terms);
        let (give, _) = give_and_get(&terms, terms.size);
        let holds = held(&kept.held.note.balances, give.asset);
        if order.wanted.is_quote
            && holds < give.amount
            && let Some(draft) = self.emptying(order, kept, terms)
        {
            return draft;
        }
        if order.wanted.is_quote && purpose != Purpose::Free(give.asset) {
            // A quote that shrinks would otherwise be signed again for each smaller amount.
            let most = if order.has_size_to_spare() { QUOTE_ROOM / 2 } else { QUOTE_ROOM };
            terms = stretched(terms, holds, most);
        }
        if holds < give.amount && terms.side == Side::Buy && !order.has_outgrown_row() {
            // A buyer's total is rounded up, so what is left of it can be a unit short.
            let affordable = terms.price.inverse().value(holds, Side::Buy);
            terms.size = affordable.try_into().unwrap_or(terms.size);
        }
        // A stop that is still to be reached keeps its fees. Any other order only rests from now on.
        self.draft_on_row(order, with_whole_value(order, terms), order.fills_paid(), purpose)
    }

    /// One move cannot both bring a quote funds and take its proceeds away. So if its note may lack
    /// the room for more of these `terms`, it is first signed for what it holds, and emptied.
    fn emptying(
        &self,
        quote: &Order,
        kept: &Kept,
        terms: LimitOrder,
    ) -> Option<Result<Draft, Obstacle>> {
        let (balances, (gives, gets)) = (&kept.held.note.balances, terms.assets());
        let largest = LimitOrder { size: terms.size.saturating_mul(QUOTE_ROOM), ..terms };
        if self.need_of(quote, &largest, 0).has_room_in(balances) {
            return None;
        }
        let size = match (terms.side, held(balances, gives)) {
            (Side::Sell, holds) => holds,
            (Side::Buy, holds) => terms.price.inverse().value(holds, Side::Buy).try_into().ok()?,
        };
        let terms = with_whole_value(quote, LimitOrder { size, ..terms });
        terms.total().is_ok().then(|| self.draft_on_row(quote, terms, 0, Purpose::Free(gets)))
    }

    fn draft_on_row(
        &self,
        old: &Order,
        terms: LimitOrder,
        fills: u64,
        purpose: Purpose,
    ) -> Result<Draft, Obstacle> {
        let kept =
            self.note_of(old).filter(|_| old.work.attempt.is_none()).ok_or(Obstacle::Busy)?;
        let need = self.need_of(old, &terms, fills);
        let lacks = |asset| need.of(asset).saturating_sub(held(&kept.held.note.balances, asset));
        let as_it_is = Draft::on(kept.key(), terms, fills);
        let draft = if lacks(need.funds.asset) > 0 || lacks(Asset::FEE) > 0 {
            let funds = Slot { amount: lacks(need.funds.asset), ..need.funds };
            let fees = if funds.asset == Asset::FEE { 0 } else { lacks(Asset::FEE) };
            self.topped_up(old, as_it_is, kept.key(), Need { funds, fees, room: None })?
        } else if let Some(split) = self.split_off_whole_note(old, kept, &need) {
            Draft::receiving(split, terms, fills)
        } else {
            let lacking = need.room.filter(|_| !need.has_room_in(&kept.held.note.balances));
            match lacking.map_or(purpose, |room| Purpose::Free(room.asset)) {
                Purpose::Keep => as_it_is,
                Purpose::Free(asset) => as_it_is.after(self.move_out(kept, &need, Some(asset))?),
                Purpose::Leave => as_it_is.after(self.move_out(kept, &need, None)?),
            }
        };
        Ok(Draft { replaces: Some(old.log_id()), ..draft })
    }

    /// The split that the `old` order has put off, which frees all else that its note holds.
    fn split_off_whole_note(&self, old: &Order, kept: &Kept, need: &Need) -> Option<Move> {
        let (key, fee) = (kept.key(), self.fee());
        let can_split = old.work.whole_note == Some(key)
            && need.funds.amount > 0
            && need.fees + fee <= fee_max()
            && need.and_fees(fee).is_met_by(&kept.held.note.balances);
        can_split.then(|| Move::giving(key, None, need.funds, need.fees, fee))
    }

    /// The `draft` after a move that brings the note `key` what it is `lacking`, and a quote its room.
    fn topped_up(
        &self,
        old: &Order,
        draft: Draft,
        key: Key,
        lacking: Need,
    ) -> Result<Draft, Obstacle> {
        let donor = if lacking.funds.amount > 0 { lacking } else { Need::fees(lacking.fees) };
        let donor = donor.and_fees(self.fee());
        let from = self.find_note(&donor, Patience::Waits)?;
        let terms = self.with_room(old, draft.terms, &from, &donor);
        let gives = |terms: &LimitOrder| give_and_get(terms, terms.size).0.amount;
        let amount = lacking.funds.amount + (gives(&terms) - gives(&draft.terms));
        let stock = self.stock_for(old, &from, &donor, amount);
        let roomy = stretched(draft.terms, gives(&terms).saturating_add(stock), QUOTE_ROOM);
        let terms = if stock > 0 && roomy.total().is_ok() { roomy } else { terms };
        let amount = amount + stock;
        let step = Move::giving(
            from,
            Some(key),
            Slot { amount, ..lacking.funds },
            lacking.fees,
            self.fee(),
        );
        Ok(Draft::receiving(step, terms, draft.fills))
    }

    /// Sends off what `kept` holds of FEE and of the `freed` asset beyond its `need`.
    fn move_out(&self, kept: &Kept, need: &Need, freed: Option<Asset>) -> Result<Move, Obstacle> {
        let spare = |asset| held(&kept.held.note.balances, asset) - need.of(asset);
        let freed = freed.map_or(Slot::default(), |asset| Slot { asset, amount: spare(asset) });
        self.planner().move_out(kept.key(), freed, spare(Asset::FEE))
    }
}

/// Fills can leave a small remainder whose value is no whole amount, and that cannot be signed. A quote's
/// limit is then rounded in its owner's favour. Otherwise the part of a lot is left out, which could not trade.
fn with_whole_value(order: &Order, terms: LimitOrder) -> LimitOrder {
    if terms.total() != Err(Flaw::Fractional) {
        return terms;
    }
    let stated = order.work.quote.as_ref().map(|quote| quote.price);
    let limit = Rate::new(terms.price.value(terms.size, terms.side), terms.size.into());
    let rounded = limit.map(|price| LimitOrder { price, ..terms });
    if let Some(rounded) = rounded.filter(|it| stated.and_then(|at| it.improved_to(at)).is_some()) {
        return rounded;
    }
    let at_price = stated.and_then(|price| terms.improved_to(price)).unwrap_or(terms);
    let excess = terms.size % at_price.price.lot();
    let may_shrink = match stated {
        Some(_) => !order.has_outgrown_row(),
        None => excess < terms.size && excess <= order.wanted.order.size / DUST_PARTS,
    };
    if may_shrink { LimitOrder { size: terms.size - excess, ..at_price } } else { terms }
}

/// A quote's `terms` for up to `most` times their size, as far as its note `holds` that. Its next settings
/// then need no signature until that room has traded. A multiple is on any lot that the size is on.
fn stretched(terms: LimitOrder, holds: u64, most: u64) -> LimitOrder {
    let times = holds / give_and_get(&terms, terms.size).0.amount.max(1);
    LimitOrder { size: terms.size.saturating_mul(times.clamp(1, most)), ..terms }
}
