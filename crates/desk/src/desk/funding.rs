//! Chooses the note that an order stands on, and the move that goes with its `Open`.
//!
//! | Order | Stands on |
//! |---|---|
//! | Immediate, or a brief quote | The smallest note that holds enough, which is free again when it ends |
//! | Resting | A small note that holds enough, or else one that is split off with just its amount, and its fees if it may take |
//! | Quote | The same, with up to four times its amount while funds are idle |
//! | A wallet's only order, if it ends within a minute | The smallest marked note that holds enough, until it is signed anew |
//!
//! A replacement stands on the old row's note, which is for `replacing`.

use std::time::Duration;

use veil_market::{Decline, LimitOrder, MATCH_FILLS_MAX, OrderId, Side, sale_room};
use veil_protocol::{Asset, Slot};

use super::signing::{Draft, FILLS_USUAL, Standing};
use super::state::{Desk, Place, Waiter};
use crate::call::Failure;
use crate::notes::Holder;
use crate::order::{Order, QUOTE_ROOM, Replacing, give_and_get};
use crate::planner::{Move, Need, Obstacle, Patience, fee_max};
use crate::pool::{Entry, Fitness, Key, Use};
use crate::rehearsal::FEES_A_NOTE;
use crate::round_trip::ROUND_TRIP_MAX;

/// An order takes at most this part of the idle funds as its room, or of the FEE as its fees.
const SHARE: u128 = 8;
/// A whole note may have to wait for its row's end, as when its exchange is away (journal/whole-notes.md).
const WHOLE_NOTE_LIFETIME_MAX: Duration = Duration::from_mins(1);
/// Once this many short-lived orders have waited, together or in turn, their notes are halved until
/// there are two for each that waits.
const CROWD: usize = 4;
/// A note that holds several assets also serves the other assets' queues, so a few more are wanted.
const SPARE_NOTES: usize = 4;
/// A note serves one order at a time, and this many carry 5,000 a second at round trips of 100 ms.
const SPREAD_MAX: usize = 512;
/// Each halving costs a fee, so resting orders get another note to split from only for every so many.
const SPLITS_A_NOTE: usize = 8;
const SOURCES_MAX: usize = 128;
/// Once this many that came at different times wait together, each of the first few gets such a note.
const STREAM: usize = 3;
/// More short-lived orders than this, waiting for one asset, are a backlog.
pub(super) const BACKLOG_MIN: usize = 8;

impl Desk {
    /// Whether the order is ready to be signed, and lacks only its note.
    pub(super) fn wants_note(&self, order: &Order) -> bool {
        let is_due = match order.open_row() {
            None => order.work.failure.is_none() && self.now < order.work.gives_up,
            // The answer to its `Set` may show that earlier settings have made those fills.
            Some(_) if order.left() == 0 && order.awaits_share_of_fills() => false,
            Some(_) => {
                order.has_outgrown_row()
                    || self.wears_out_row(order)
                    || (order.lacks_guard() && self.can_replace_unasked(order))
            }
        };
        is_due && self.can_sign(order)
    }

    pub(super) fn can_sign(&self, order: &Order) -> bool {
        let is_idle = order.work.attempt.is_none() && order.end.is_none() && !order.is_given_up();
        is_idle
            && self.now >= order.work.cools_until
            && !self.is_sweeping(Some(order.wanted.order.market.pair()))
            && self.leader(order.wanted.exchange).is_some()
    }

    /// Signs the order if it still wants that. So many are `waiting` for its asset.
    pub(super) fn fund_order(&mut self, id: OrderId, waiting: usize) -> Result<(), Obstacle> {
        if !self.orders.get(id).is_some_and(|order| self.wants_note(order)) {
            return Ok(());
        }
        self.inherit_terms(id)?;
        let order = self.orders.get(id).expect("it was just read");
        if waiting > 1 && self.has_waited_too_long(order) {
            return Err(Obstacle::Away);
        }
        let draft = match (order.open_row(), order.work.replacing) {
            (Some(_), _) => self.draft_renewal(order),
            (None, None) => self.draft_first(order, waiting),
            (None, Some(Replacing { order: old, keeps_size })) => {
                let is_open = |old: &&Order| {
                    !old.is_given_up() && old.has_rest() && old.end.is_none_or(|end| !end.is_last)
                };
                let Some(old) = self.orders.get(old).filter(is_open) else {
                    self.fail_signing(id, Failure::NothingToReplace);
                    return Ok(());
                };
                let size = if keeps_size { old.left() } else { order.left() };
                let terms = LimitOrder { size, ..order.wanted.order };
                // The fees that the old stop holds are not available, and so not in the usual share.
                let held = if order.awaits_stop() { old.fills_paid() } else { 0 };
                let (old, fills) = (old.id, self.fills_to_pay(order).max(held));
                self.make_room_to_replace(old, &terms, fills)?;
                self.draft_replacement(
                    self.orders.get(old).expect("it was just read"),
                    terms,
                    fills,
                )
            }
        };
        let order = self.orders.get(id).expect("it was just read");
        // The notes may be out of date, so an order gets one try on them as they are.
        let is_ahead = self.search.finished == 0 && order.row.is_none();
        if is_ahead && (draft.is_err() || order.work.signings > 0) {
            return Err(Obstacle::Away);
        }
        // The exchange has the last word on its rules, unless asking it would cost moves.
        let is_costly =
            matches!(draft, Err(Obstacle::Moves(_) | Obstacle::Crowd(_) | Obstacle::Short(_)));
        match is_costly.then(|| self.misfit_of(order)).flatten() {
            Some(misfit) => self.fail_signing(id, Decline::Misfit(misfit).into()),
            None => {
                let draft = draft?;
                self.waits = self.waits.saturating_add(self.has_waited(order).into());
                self.sign(id, draft);
            }
        }
        Ok(())
    }

    /// Whether it may well reach the log too late, and keep a note from later orders in vain. The
    /// oldest of a long queue is always such an order, so none would get through if it went first.
    fn has_waited_too_long(&self, order: &Order) -> bool {
        order.is_short_lived()
            && order.row.is_none()
            && self.round_trip.has_passed_since(order.work.arrived)
            && self.now + 2 * self.round_trip.mean() > order.work.gives_up
    }

    /// The fills whose fees its note must hold.
    fn fills_to_pay(&self, order: &Order) -> u64 {
        let each = self.fee_of_fill(order).max(1);
        // A fill-or-kill order cannot be signed again when its fees run out.
        let (share, wanted) = if order.wanted.is_fill_or_kill {
            (2, MATCH_FILLS_MAX as u64)
        } else {
            (SHARE, FILLS_USUAL)
        };
        // Calls that come together have a note each, and must leave FEE to pay for the moves.
        let share = share.max(2 * order.work.crowd.max(self.calls.pending.len()) as u128);
        let affordable =
            (self.available(Asset::FEE) / share / u128::from(each)).clamp(1, wanted.into());
        let usual = if order.wanted.pays_from_proceeds() { wanted } else { affordable as u64 };
        let most = ((fee_max() - self.fee()) / each).max(1);
        u64::from(order.work.pays) * order.fills_left().map_or(usual, u64::from).min(most)
    }

    pub(super) fn need_of(&self, order: &Order, terms: &LimitOrder, fills: u64) -> Need {
        let (funds, mut room) = give_and_get(terms, terms.size);
        if terms.side == Side::Sell {
            room.amount = sale_room(room.amount);
        }
        let fees = if room.asset == Asset::FEE { 0 } else { fills * self.fee_of_fill(order) };
        Need { funds, fees, room: Some(room) }
    }

    /// An order waits two round trips for a busy note that fits, and then pays for moves. If no notes come
    /// back, the one that it waits for may be stuck, but in a crowd all answers are more likely slow.
    fn patience(&self, order: &Order, waiting: usize) -> Patience {
        let arrived = order.work.arrived;
        let is_overdue = order.is_short_lived()
            && self.round_trip.has_passed_since(arrived + self.round_trip.mean());
        let is_stuck = waiting == 1 && self.now >= arrived + ROUND_TRIP_MAX;
        if is_overdue || is_stuck { Patience::Gathers } else { Patience::Waits }
    }

    /// The places of those who came with this order, or up to `span` after it. The rest have piled up
    /// because answers are slow, and more notes would only add moves to the exchange's backlog.
    fn crowd_behind(&self, first: &Order, span: Duration) -> impl Iterator<Item = &Place> + Clone {
        let queue = &self.queues[&first.wanted.order.assets().0];
        let end = queue.front().map_or(self.now, |place| place.since) + span;
        queue.iter().take(SOURCES_MAX * SPLITS_A_NOTE).filter(move |place| place.since <= end)
    }

    /// Whether this order, whose turn it is, is short-lived and has waited for another to end.
    fn has_waited(&self, order: &Order) -> bool {
        let queue = self.queues.get(&order.wanted.order.assets().0);
        let place = queue.and_then(|queue| queue.front()).filter(|place| place.chore.is_none());
        order.is_short_lived()
            && place.is_some_and(|place| self.round_trip.has_return_since(place.since))
    }

    /// The split that a short-lived order takes along, if too few notes can serve orders like it.
    fn halving(&self, order: &Order, key: &Key, need: &Need) -> Option<Move> {
        let wanted = self.notes_wanted(order, key, need)?.min(SPREAD_MAX);
        let spread = |wanted| self.planner().spread(key, need, wanted);
        spread(wanted)?;
        spread(wanted.saturating_sub(self.moves_under_way(need.funds)))
    }

    /// The splits for a backlog that has far too few notes, as halving takes a round trip for each
    /// doubling. They go through a gateway, so that must have answered, and no exchange be overloaded.
    fn cutting(&self, key: &Key, need: &Need, waiting: usize) -> Option<Vec<Move>> {
        let wanted = waiting.min(SPREAD_MAX / 2);
        let is_due = waiting > BACKLOG_MIN
            && self.search.finished > 0
            && self.now >= self.doubts_gateways_until
            && self.spacers.is_empty()
            && self.has_plenty_of_fees(wanted as u64 * FEES_A_NOTE * self.fee());
        is_due.then(|| self.planner().cut_up(key, need, wanted))?
    }

    /// How many notes should be able to serve a short-lived order, if there is a sign of too few.
    fn notes_wanted(&self, order: &Order, key: &Key, need: &Need) -> Option<usize> {
        let crowd = self.crowd_behind(order, self.round_trip.mean() * 3 / 2);
        let size = crowd.clone().count();
        // Orders that come one at a time never look like a crowd, however long their queue grows.
        if self.waits + 1 >= CROWD && self.has_waited(order) && self.has_plenty_of_fees(0) {
            return Some(2 * size + SPARE_NOTES);
        }
        let holds = self.notes.pool.get(key).filter(|_| size >= CROWD)?.held(need.funds.asset);
        // Smaller orders have other notes, and larger ones could not use a half.
        let sizes = need.funds.amount / 2..=holds / 2;
        let is_alike = |place: &&Place| {
            let Waiter::Order(id) = place.waiter else { return false };
            self.orders.get(id).is_some_and(|other| sizes.contains(&other.gives().amount))
        };
        let alike = crowd.take(SPREAD_MAX / 2).filter(is_alike).count();
        (alike >= CROWD).then_some(2 * alike)
    }

    /// How many of the busy notes that hold these `funds` are in an order's move, which mostly halves them.
    fn moves_under_way(&self, Slot { asset, amount }: Slot) -> usize {
        let is_moving = |note: &&Entry| {
            let holder = self.notes.get(&note.key).and_then(|kept| kept.holder);
            let Some(Holder::Order(id)) = holder else { return false };
            let attempt = self.orders.get(id).and_then(|order| order.work.attempt.as_ref());
            attempt.is_some_and(|attempt| attempt.has_move)
        };
        let busy = self.notes.pool.fullest(Use::Busy, asset);
        busy.take_while(|note| note.held(asset) >= amount).filter(is_moving).count()
    }

    fn draft_first(&self, order: &Order, waiting: usize) -> Result<Draft, Obstacle> {
        let terms = LimitOrder { size: order.left(), ..order.wanted.order };
        let fills = self.fills_to_pay(order);
        let drafted = match order.is_short_lived() {
            true => self.draft_short_lived(order, terms, fills, waiting),
            false => self.draft_resting(order, terms, fills, waiting),
        };
        let lacks_fees = match drafted {
            Err(Obstacle::Short(Asset::FEE)) => self.sparing(Asset::FEE).next().is_none(),
            _ => matches!(drafted, Err(Obstacle::Beyond(Asset::FEE))),
        };
        if !lacks_fees {
            return drafted;
        }
        // Nothing can pay for another move, so any note that holds enough will have to do.
        let key = self.find_note(&self.need_of(order, &terms, fills.min(1)), Patience::Waits)?;
        let is_fit =
            self.notes.pool.get(&key).is_some_and(|note| note.fitness != Fitness::MustMove);
        if is_fit { Ok(Draft::on(key, terms, fills)) } else { drafted }
    }

    fn draft_short_lived(
        &self,
        order: &Order,
        terms: LimitOrder,
        fills: u64,
        waiting: usize,
    ) -> Result<Draft, Obstacle> {
        let planner = self.planner();
        let need = self.need_of(order, &terms, fills);
        // It holds no more than it must, but may pay for as many fills as the note allows.
        let fills = u64::from(order.work.pays)
            * order.fills_left().map_or(fills.max(FILLS_USUAL), u64::from);
        // Other folders would not know that a quote rests on a hidden note.
        let is_sealed = self.chain.seals_orders() && order.is_immediate();
        let is_ready =
            |key: &Key| self.notes.pool.get(key).is_some_and(|it| it.suits_immediate(is_sealed));
        let found = planner.snug(&need, is_sealed).map(Ok).unwrap_or_else(|| {
            let patience = self.patience(order, waiting);
            match self.find_note(&need, patience)? {
                key if is_ready(&key) => Ok(key),
                _ => self.find_note(&need.and_fees(planner.fee), patience),
            }
        });
        let key = match found {
            // A move that goes with the order takes no round trip of its own.
            Err(Obstacle::Moves(moves))
                if let [step] = moves[..]
                    && planner.completes(&step, &need)
                    && self.may_pay(need.funds.asset) =>
            {
                return Ok(Draft::receiving(step, terms, fills));
            }
            found => found?,
        };
        if let Some(splits) = self.cutting(&key, &need, waiting) {
            return Err(Obstacle::Moves(splits));
        }
        let renewal = (!is_ready(&key)).then(|| Move::renewing(key, planner.fee));
        let draft = Draft::on(key, terms, fills);
        Ok(match self.halving(order, &key, &need).or(renewal) {
            Some(step) => draft.after(step),
            None if order.is_immediate() => draft,
            // A quote can be kept up, so its next row must be split off.
            None => Draft { note: Standing::Whole(key), ..draft },
        })
    }

    fn draft_resting(
        &self,
        order: &Order,
        terms: LimitOrder,
        fills: u64,
        waiting: usize,
    ) -> Result<Draft, Obstacle> {
        let planner = self.planner();
        let need = self.need_of(order, &terms, fills);
        let Slot { asset, amount } = need.funds;
        let room = if order.work.quote.is_some() { QUOTE_ROOM } else { 1 };
        // What else its note holds comes out only by a replacement. So half of what is available must
        // stay in free notes, and so must the FEE that moves and takers need.
        let can_spare = |slot: Slot| {
            let is_its_own = slot.asset == asset && slot.amount <= amount.saturating_mul(room);
            let elsewhere = self.notes.pool.sum(Use::Free, slot.asset) - u128::from(slot.amount);
            // Nothing replaces a mandate's row.
            let can_come_out = slot.asset != Asset::FEE && !order.is_foreign_quote();
            is_its_own || (can_come_out && 2 * elsewhere >= self.available(slot.asset))
        };
        let fitting = planner.to_rest_on(&need, can_spare);
        if let Some(note) = fitting.filter(|_| need.fees == 0) {
            // An order may have nothing left to give.
            let times = note.held(asset).checked_div(amount).unwrap_or(1);
            let size = terms.size.saturating_mul(times.min(room));
            let roomy = LimitOrder { size, ..terms };
            let fits = roomy.total().is_ok()
                && self.need_of(order, &roomy, fills).is_met_by(&note.balances);
            return Ok(Draft::on(note.key, if fits { roomy } else { terms }, fills));
        }
        let may_hold_all = fills == 0 && self.is_brief_and_alone(order);
        if let Some(key) = may_hold_all.then(|| planner.snug(&need, false)).flatten() {
            return Ok(Draft { note: Standing::Whole(key), ..Draft::on(key, terms, fills) });
        }
        if asset != Asset::FEE && need.fees + planner.fee > fee_max() {
            return self.draft_beside_fees(need, terms, fills, self.patience(order, waiting));
        }
        let with_split = Need { room: None, ..need.and_fees(planner.fee) };
        let from = self.find_note(&with_split, self.patience(order, waiting))?;
        if !self.are_gateways_silent
            && let Some(split) = planner.spread(&from, &with_split, self.sources_wanted(order))
        {
            return Err(Obstacle::Crowd(split));
        }
        let terms = self.with_room(order, terms, &from, &with_split);
        let (funds, _) = give_and_get(&terms, terms.size);
        Ok(Draft::receiving(Move::giving(from, None, funds, need.fees, planner.fee), terms, fills))
    }

    /// How many notes there should be for resting orders to be split from. Each serves one in a round trip.
    fn sources_wanted(&self, order: &Order) -> usize {
        let crowd = || self.crowd_behind(order, ROUND_TRIP_MAX);
        let mut arrivals = Vec::from_iter(crowd().take(SPLITS_A_NOTE).map(|place| place.since));
        arrivals.dedup();
        // A batch ends, but orders that keep coming would always find a queue.
        let is_stream = arrivals.len() >= STREAM && self.has_plenty_of_fees(0);
        let least = if is_stream { arrivals.len() } else { 0 };
        (crowd().count() / SPLITS_A_NOTE).clamp(least, SOURCES_MAX)
    }

    /// Whether nothing else is likely to want its note's other funds before it ends. A program with
    /// cancel on disconnect will place more.
    fn is_brief_and_alone(&self, order: &Order) -> bool {
        order.wanted.deadline <= self.clock.at(self.now) + WHOLE_NOTE_LIFETIME_MAX
            && self.orders.len() == 1
            && self.calls.pending.len() <= 1
            && self.guard.is_none()
            && !order.is_foreign_quote()
    }

    /// For fees that are too many to travel with the funds. They get a note first, which the funds then join.
    fn draft_beside_fees(
        &self,
        need: Need,
        terms: LimitOrder,
        fills: u64,
        patience: Patience,
    ) -> Result<Draft, Obstacle> {
        let (planner, fees) = (self.planner(), Slot { asset: Asset::FEE, amount: need.fees });
        let joining = Need { funds: need.funds, fees: planner.fee, room: None };
        let Some(to) = planner.holding_only(fees) else {
            let from = self.find_note(&joining.and_fees(need.fees + planner.fee), patience)?;
            return Err(Obstacle::Moves(vec![Move::giving(from, None, fees, 0, planner.fee)]));
        };
        let from = self.find_note(&joining, patience)?;
        Ok(Draft::receiving(Move::giving(from, Some(to), need.funds, 0, planner.fee), terms, fills))
    }

    /// What a quote that has run out takes from the note `from`, beyond the `amount` that it signs for.
    /// That is up to all that it has traded, so each move lasts twice as long as the one before.
    pub(super) fn stock_for(&self, order: &Order, from: &Key, need: &Need, amount: u64) -> u64 {
        let asset = need.funds.asset;
        if order.work.quote.is_none() || order.traded.gave.asset != asset {
            return 0;
        }
        let taken = Need { funds: Slot { asset, amount }, ..*need };
        // A few quotes need to leave each other less.
        let share = (self.quotes.len() as u128).clamp(2, SHARE);
        self.idle_share(from, asset, &taken, share).min(order.traded.gave.amount)
    }

    /// One part in `share` of the `asset` that is idle in the note `from`, beyond a `need`.
    fn idle_share(&self, from: &Key, asset: Asset, need: &Need, share: u128) -> u64 {
        let surplus = self.notes.pool.get(from).map_or(0, |note| note.held(asset) - need.of(asset));
        (self.available(asset).min(surplus.into()) / share) as u64
    }

    /// A quote's terms at a multiple of their size, as far as the note `from` is idle beyond `need`.
    pub(super) fn with_room(
        &self,
        order: &Order,
        terms: LimitOrder,
        from: &Key,
        need: &Need,
    ) -> LimitOrder {
        let (give, _) = give_and_get(&terms, terms.size);
        let more = (self.idle_share(from, give.asset, need, SHARE) / give.amount.max(1))
            .min(QUOTE_ROOM - 1);
        let size = terms.size.checked_mul(1 + more).filter(|_| order.work.quote.is_some());
        size.map(|size| LimitOrder { size, ..terms })
            .filter(|terms| terms.total().is_ok())
            .unwrap_or(terms)
    }
}
