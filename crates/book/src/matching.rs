//! Matches each market's waiting orders, and keeps it from staying crossed.

use veil_market::{Cause, Command, OffBook, Pair, RowId};

use crate::book::Book;
use crate::order::Order;
use crate::plan::{End, Plan};
use crate::queue::{Listing, Stage};
use crate::term::{Pending, Reservation};

impl Book {
    /// Plays out all that follows from the changed facts. Every input ends with this.
    pub(crate) fn run(&mut self) {
        self.stage_marked();
        while let Some(pair) = self.unmatched.pop_first() {
            while self.may_match()
                && (self.uncross(pair) || self.serve_waiting(pair) || self.trigger(pair))
            {
                self.stage_marked();
            }
            self.unmatched.remove(&pair);
        }
        self.keep_ticking();
    }

    pub(crate) fn may_match(&self) -> bool {
        self.leadership.as_ref().is_some_and(|led| led.matches_from <= self.now)
    }

    /// Why nothing can trade in this market.
    pub(crate) fn hindrance(&self, pair: Pair) -> Option<Cause> {
        if self.queues.get(&pair).is_some_and(|queue| queue.rules.halted) {
            Some(Cause::Halted)
        } else {
            self.credit.refusal.as_ref().map(|_| Cause::Unavailable)
        }
    }

    /// Follows each change to a market's queue.
    pub(crate) fn touch(&mut self, pair: Pair) {
        let Some(queue) = self.queues.get_mut(&pair) else { return };
        if !queue.is_at_rest() {
            self.unmatched.insert(pair);
        }
        if !std::mem::replace(&mut queue.is_unshown, true) {
            self.unshown.push(pair);
        }
    }

    /// Lets the orders that were parked try again, in their order.
    pub(crate) fn unpark(&mut self) {
        for (_, id) in std::mem::take(&mut self.parked) {
            self.change(id, |order| order.is_parked = false);
        }
    }

    /// Orders come back to the book without being matched, as after a refused fill or a failover.
    /// Of two that then cross, the later one enters again, so that the earlier is the maker.
    fn uncross(&mut self, pair: Pair) -> bool {
        let Some(queue) = self.queues.get(&pair).filter(|queue| queue.is_crossed()) else {
            return false;
        };
        let can_trade =
            |order: &Order| order.is_firm() && !order.is_used_up(order.committed(), &queue.rules);
        let best = |side| self.best(pair, side, can_trade);
        let Some((one, other)) = best(0).zip(best(1)).filter(|(one, other)| one.crosses(other))
        else {
            return false;
        };
        let arrival = |listing: Listing| {
            let order = &self.orders[&listing.id];
            (order.has_crossed, order.trigger_rank.unwrap_or(listing.rank))
        };
        let later = if arrival(one) > arrival(other) { one.id } else { other.id };
        if self.orders[&later].ticket.is_quote {
            self.take_off_book(later, OffBook::WouldTake);
        } else {
            self.change(later, |order| order.has_entered = false);
        }
        true
    }

    /// Matches the first waiting order, if it can.
    fn serve_waiting(&mut self, pair: Pair) -> bool {
        let Some(queue) = self.queues.get_mut(&pair) else { return false };
        let Some(&first) = queue.waiting.values().next() else { return false };
        queue.is_overdue = false;
        let has_moved = self.serve(pair, first, first) || self.serve_hurried(pair);
        if !has_moved {
            self.blocked.insert(pair);
        }
        has_moved
    }

    /// Lets the hurried orders pass a line that stands still. Returns whether any did.
    fn serve_hurried(&mut self, pair: Pair) -> bool {
        if !std::mem::take(&mut self.queue_of(pair).has_stalled) {
            return false;
        }
        let mut has_moved = false;
        for id in Vec::from_iter(self.queues[&pair].waiting.values().copied()) {
            if self.is_hurried(&self.orders[&id]) {
                has_moved |= self.serve(pair, id, id);
                self.stage_marked();
            }
        }
        has_moved
    }

    /// Matches the `first` waiting order, or one that it waits for. Returns whether anything changed.
    fn serve(&mut self, pair: Pair, first: RowId, id: RowId) -> bool {
        let taker = &self.orders[&id];
        let Some(plan) = self.certain_plan(taker) else { return false };
        if let End::Awaits(absent) = plan.end {
            return self.wait_for(pair, first, absent);
        }
        match self.hindrance(pair).filter(|_| !plan.fills.is_empty()) {
            Some(cause) if taker.is_immediate() && taker.ticket.stop.is_none() => {
                self.end(id, cause)
            }
            Some(_) if taker.is_confirmed() => {
                self.parked.insert((taker.rank, id));
                self.change(id, |order| order.is_parked = true);
            }
            None if self.has_credit_for(&plan) => self.carry_out(id, plan),
            _ => return false,
        }
        true
    }

    /// Returns whether the `absent` order has been brought back, or given up.
    fn wait_for(&mut self, pair: Pair, first: RowId, absent: RowId) -> bool {
        let now = self.now;
        let order = self.orders.get(&absent).filter(|order| order.is_confirmed());
        let is_held = order.is_some_and(|order| order.held_until > now);
        match order.map(|order| order.stage) {
            Some(Stage::Waiting(_)) if self.serve(pair, first, absent) => {}
            Some(Stage::Waiting(_)) if self.orders[&absent].is_firm() => return false,
            // The log has yet to say what is left of it.
            Some(Stage::Off) if self.orders[&absent].takings > 0 => return false,
            _ if !self.is_out_of_patience(pair, first) => return false,
            // The verdict on its replacement is on its way, and no other is let in.
            Some(Stage::Listed(_) | Stage::Waiting(_)) if !self.orders[&absent].is_firm() => {
                return false;
            }
            _ if is_held => self.change(absent, |order| order.held_until = now),
            _ => self.pass_absence(absent),
        }
        true
    }

    /// A match that is larger than the whole credit goes alone, or it would never go.
    fn has_credit_for(&self, plan: &Plan) -> bool {
        let in_flight = self.leadership.as_ref().map_or(0, |led| led.fills_in_flight);
        let fills = plan.taker_usage.fills;
        fills == 0
            || in_flight + fills <= self.credit.fills
            || (in_flight == 0 && self.credit.fills > 0)
    }

    fn carry_out(&mut self, id: RowId, plan: Plan) {
        for (maker, cause) in plan.dropped {
            if self.orders[&maker].ticket.is_quote {
                self.take_off_book(maker, OffBook::TooSmall);
            } else {
                self.end(maker, cause);
            }
        }
        let taker = &self.orders[&id];
        let is_immediate = taker.is_immediate();
        if !plan.fills.is_empty() {
            let reservation = Reservation {
                taker: id,
                taker_usage: plan.taker_usage,
                makers: plan.fills.iter().map(|(fill, usage)| (fill.maker, *usage)).collect(),
                is_speculative: !taker.is_confirmed(),
            };
            self.reserve(&reservation);
            let fills = plan.fills.into_iter().map(|(fill, _)| fill).collect();
            let number =
                self.send(Command::Match { taker: id, fills }, Pending::Match(reservation));
            self.change(id, |order| {
                if let Some(unconfirmed) = &mut order.unconfirmed {
                    unconfirmed.matched_by = number;
                }
            });
        }
        match plan.end {
            End::Stopped(cause, _) => self.end(id, cause),
            End::Unmatched if is_immediate => self.end(id, Cause::Unmatched),
            End::Unmatched | End::UsedUp => self.change(id, |order| order.has_entered = true),
            End::Cut | End::Awaits(_) => {}
        }
    }

    fn reserve(&mut self, reservation: &Reservation) {
        for &(maker, usage) in &reservation.makers {
            self.change(maker, |order| {
                let share = order.share(reservation.is_speculative);
                *share = *share + usage;
            });
        }
        self.change(reservation.taker, |order| {
            order.reserved = order.reserved + reservation.taker_usage;
            order.takings += 1;
        });
    }

    /// Counts the match with this number as one of a confirmed taker from now on.
    pub(crate) fn confirm_match(&mut self, number: u64) {
        let pending = self.leadership.as_mut().and_then(|led| led.pending_mut(number));
        let Some(Pending::Match(reservation)) = pending else { return };
        reservation.is_speculative = false;
        for &(maker, usage) in &reservation.makers {
            if let Some(order) = self.orders.get_mut(&maker) {
                order.speculated = order.speculated - usage;
                order.reserved = order.reserved + usage;
                self.marked.push(maker);
            }
        }
    }

    /// Gives back what a match set aside. If the log took its fills, they are in `logged` by now.
    pub(crate) fn release(&mut self, reservation: &Reservation) {
        for &(maker, usage) in &reservation.makers {
            self.change(maker, |order| {
                let share = order.share(reservation.is_speculative);
                *share = *share - usage;
            });
        }
        self.change(reservation.taker, |order| {
            order.reserved = order.reserved - reservation.taker_usage;
            order.takings = order.takings.saturating_sub(1);
        });
    }
}
