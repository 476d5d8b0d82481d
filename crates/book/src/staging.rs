//! Works out each order's stage from its facts.

use veil_market::{Cause, Command, FromExchange, OffBook, RowId, Rules, Setting, Time};
use veil_protocol::PublicKey;

use crate::book::{Alarm, Book};
use crate::order::Order;
use crate::queue::{Listing, Off, Outlook, Stage};
use crate::term::Pending;
use crate::trader::DEADLINE_MARGIN;

impl Book {
    /// Lets the time pass. `now` is the caller's estimate of the log's clock.
    pub fn advance(&mut self, now: Time) {
        self.set_time(now);
        self.run();
    }

    pub(crate) fn set_time(&mut self, now: Time) {
        self.run_watch(now);
        self.now = self.now.max(now);
        self.note_time(now);
        self.age_absences();
        while let Some(&(time, alarm)) = self.alarms.first()
            && time <= self.now
        {
            self.alarms.pop_first();
            match alarm {
                Alarm::Order(id) => self.change(id, |order| order.alarm = Time::NEVER),
                Alarm::Trader(key) => self.review_trader(key),
                Alarm::Tick => self.tick(),
                Alarm::Guards => self.mark_unguarded(),
                Alarm::Markets => self.unmatched.extend(self.queues.keys()),
            }
        }
    }

    pub(crate) fn add(&mut self, order: Order) {
        self.traders.entry(order.ticket.trader).or_default().add(order.pair(), order.id);
        self.marked.push(order.id);
        if order.ticket.is_quote || order.ticket.guard.is_some() {
            self.tended.insert(order.id);
        }
        self.orders.insert(order.id, Box::new(order));
    }

    pub(crate) fn remove(&mut self, id: RowId) -> Option<Box<Order>> {
        self.move_to(id, Stage::Off);
        self.end_arrival(id);
        let order = self.orders.remove(&id)?;
        self.alarms.remove(&(order.alarm, Alarm::Order(id)));
        self.parked.remove(&(order.rank, id));
        self.tended.remove(&id);
        if let Some(trader) = self.traders.get_mut(&order.ticket.trader) {
            trader.remove(order.pair(), id);
            if trader.is_idle() {
                self.review_trader(order.ticket.trader);
            }
        }
        Some(order)
    }

    /// Ends the guards that have lapsed, heeds the timers, and forgets a trader that has nothing.
    pub(crate) fn review_trader(&mut self, key: PublicKey) {
        let now = self.now;
        let Some(trader) = self.traders.get_mut(&key) else { return };
        let lapsed = Vec::from_iter(trader.guards.extract_if(.., |_, until| *until <= now));
        let timing_out_from = trader.timing_out_from();
        let is_timing_out = timing_out_from.is_some_and(|from| from <= now);
        if std::mem::replace(&mut trader.is_timing_out, is_timing_out) != is_timing_out {
            self.marked.extend(trader.orders(None));
        }

        let times = trader.guards.values().copied().chain(timing_out_from);
        let next = times.filter(|time| *time > now).min();
        if let Some(old) = std::mem::replace(&mut trader.alarm, next) {
            self.alarms.remove(&(old, Alarm::Trader(key)));
        }
        self.alarms.extend(next.map(|time| (time, Alarm::Trader(key))));

        if trader.is_idle() {
            self.traders.remove(&key);
        } else if !lapsed.is_empty() {
            for id in Vec::from_iter(trader.orders(None)) {
                let guard = self.orders[&id].ticket.guard;
                if lapsed.iter().any(|(lapsed, _)| guard == Some(*lapsed)) {
                    self.end(id, Cause::Disconnected);
                }
            }
        }
    }

    /// Decides that an order must end.
    pub(crate) fn end(&mut self, id: RowId, cause: Cause) {
        self.change(id, |order| order.end(cause));
    }

    /// Moves each marked order to where its facts put it.
    pub(crate) fn stage_marked(&mut self) {
        let mut next = 0;
        while let Some(&id) = self.marked.get(next) {
            self.restage(id);
            next += 1;
        }
        self.marked.clear();
    }

    fn restage(&mut self, id: RowId) {
        let Some(order) = self.orders.get(&id) else { return };
        let Some(rules) = self.rules(order.pair()) else {
            return self.close(id, Cause::Unfillable);
        };
        if order.statement.is_some_and(|statement| statement.until <= self.now) {
            return self.take_off_book(id, OffBook::Expired);
        }
        if order.ending == Some(Cause::Dust) && order.too_small(order.committed()) != Cause::Dust {
            // The log has refused the fills that would have left only dust.
            return self.change(id, |order| order.ending = None);
        }
        match self.reason_to_end(order, &rules) {
            Some(Cause::Dust | Cause::Indivisible | Cause::BelowLeast) if order.ticket.is_quote => {
                self.take_off_book(id, OffBook::TooSmall)
            }
            Some(cause) => self.close(id, cause),
            None if self.owes_trigger(order) => self.fire(id),
            None => {
                self.place(id, self.due_stage(order, &rules));
                self.set_alarm(id);
                self.announce(id);
            }
        }
    }

    /// Only the exchange hears of a trigger, so an owner may copy the stop into a replacement.
    fn owes_trigger(&self, order: &Order) -> bool {
        order.inherits_trigger
            && order.awaits_stop().is_some()
            && !order.is_suspended
            && self.leadership.is_some()
    }

    fn reason_to_end(&self, order: &Order, rules: &Rules) -> Option<Cause> {
        let are_guards_due = self.leadership.as_ref().is_some_and(|led| led.guards_due <= self.now);
        let would_rest = order.has_entered && !order.is_immediate() && order.has_price();
        if order.ending.is_some() {
            // Its owner reads `Dust` as filled, so that waits for the verdicts on its fills.
            order.ending.filter(|cause| *cause != Cause::Dust || !order.has_fills_in_flight())
        } else if are_guards_due && !self.is_guard_present(order) {
            Some(Cause::Disconnected)
        } else if would_rest && !order.has_fills_in_flight() {
            order.unfit_remainder(order.logged, rules)
        } else {
            None
        }
    }

    fn due_stage(&self, order: &Order, rules: &Rules) -> Result<Stage, Off> {
        let is_suspended = order.is_suspended && !order.is_immediate();
        if (is_suspended && order.awaits_stop().is_none()) || order.has_silent_owner() {
            Ok(Stage::Suspended(order.listing()))
        } else if let Some(reason) = self.reason_to_be_off(order, rules) {
            Err(reason)
        } else if let Some(stop) = order.awaits_stop() {
            let listing = Listing { wants: order.wants_at(stop).inverse(), ..order.listing() };
            order.is_confirmed().then_some(Stage::Stop(listing)).ok_or(Off::Unconfirmed)
        } else if order.is_immediate() || !order.has_entered {
            Ok(match order.stage {
                Stage::Waiting(turn) => Stage::Waiting(turn),
                _ => Stage::Waiting(self.last_turn + 1),
            })
        } else {
            Ok(Stage::Listed(order.listing()))
        }
    }

    /// The reasons that last the longest come first.
    fn reason_to_be_off(&self, order: &Order, rules: &Rules) -> Option<Off> {
        let trader = &self.traders[&order.ticket.trader];
        let rests = order.has_entered && !order.is_immediate();
        let is_used_up =
            |used| if rests { order.is_used_up(used, rules) } else { order.room(used) == 0 };
        // A maker stays listed until the log has taken the fills that use it up.
        let used = if order.takings > 0 { order.committed() } else { order.logged };
        Some(if order.is_suspended {
            Off::Suspended
        } else if last_match(order) <= self.now {
            Off::Expiring
        } else if order.is_unstated_quote() {
            Off::Unstated
        } else if !order.has_price() {
            let has_traded = |setting: Setting| (1..=order.logged.size).contains(&setting.total);
            if order.setting.is_some_and(has_traded) {
                Off::Traded
            } else {
                Off::Unset(order.off_book)
            }
        } else if order.takings > 0 && order.room(used) == 0 && used.size < order.ticket.order.size
        {
            Off::Ending(Cause::OutOfSteps)
        } else if is_used_up(used) || order.ending == Some(Cause::Dust) {
            if order.has_fills_in_flight() { Off::Trading } else { Off::Traded }
        } else if trader.is_timing_out {
            Off::TimingOut
        } else if !self.is_guard_present(order) {
            Off::Unguarded
        } else if self.is_paused(order) {
            Off::Paused
        } else if order.is_parked {
            Off::Parked
        } else {
            return None;
        })
    }

    /// Whether a sweep or a timer is in flight, which may end it.
    pub(crate) fn is_paused(&self, order: &Order) -> bool {
        self.traders[&order.ticket.trader].is_paused_in(order.pair())
            || self.unjudged.cover(&order.ticket)
    }

    pub(crate) fn is_guard_present(&self, order: &Order) -> bool {
        let guards = self.traders.get(&order.ticket.trader).map(|trader| &trader.guards);
        order.ticket.guard.is_none_or(|guard| guards.is_some_and(|all| all.contains_key(&guard)))
    }

    /// Takes the order off the book for good, and has the log end it unless that is under way.
    fn close(&mut self, id: RowId, cause: Cause) {
        self.place(id, Err(Off::Ending(cause)));
        let Some(order) = self.orders.get_mut(&id) else { return };
        order.ending = Some(cause);
        self.tended.insert(id);
        let is_under_way =
            order.closings > 0 || self.traders[&order.ticket.trader].is_paused_in(order.pair());
        // An early end would cost nothing, and its time would show what false takers had left.
        let is_early = order.unconfirmed.is_some_and(|state| state.matched_by.is_none());
        if self.leadership.is_some() && !is_under_way && !is_early && !order.is_suspended {
            order.closings += 1;
            self.send(Command::Close { row: id, cause }, Pending::Closing(vec![id]));
        }
    }

    /// Moves an order to its `due` stage, or off the book, and says whether its price still counts.
    fn place(&mut self, id: RowId, due: Result<Stage, Off>) {
        match due {
            Ok(Stage::Suspended(_)) => self.end_absence(id),
            Ok(stage) if stage.shown().is_some() => self.end_absence(id),
            Ok(_) if self.orders[&id].is_confirmed() => self.note_absence(id, Outlook::Due),
            Err(reason) if self.orders[&id].is_confirmed() => {
                self.note_absence(id, self.outlook(&self.orders[&id], reason));
            }
            // An order that may be false moves no price.
            _ => {}
        }
        self.move_to(id, due.unwrap_or(Stage::Off));
    }

    fn move_to(&mut self, id: RowId, stage: Stage) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        let from = std::mem::replace(&mut order.stage, stage);
        let (pair, side, shows) = (order.pair(), order.side(), order.ticket.show.is_some());
        if from != stage {
            order.staged_at = self.watch.reading;
            if let Stage::Waiting(turn) = stage {
                self.last_turn = self.last_turn.max(turn);
            }
            let is_suspended = order.is_suspended && matches!(stage, Stage::Suspended(_));
            let queue = self.queue_of(pair);
            queue.shift(id, side, from, stage);
            queue.best_since_break[side].take_if(|_| is_suspended);
            // Its owner is back, and may be about to give another price.
            if let Stage::Suspended(_) = from {
                self.await_makers(pair);
            }
        }
        if shows && let Some(queue) = self.queues.get_mut(&pair) {
            let order = &self.orders[&id];
            queue.sizes.count(id, &order.ticket, side, order.shows_at());
        }
        // It may have become firm without moving.
        self.touch(pair);
    }

    /// An alarm that is too early only has the stage worked out again. So a later time leaves it
    /// alone, which spares most changes to quotes the work.
    fn set_alarm(&mut self, id: RowId) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        let times = [
            Some(order.held_until),
            Some(last_match(order)),
            order.statement.map(|statement| statement.until),
        ];
        let next = times.into_iter().flatten().filter(|time| *time > self.now).min();
        if let Some(time) = next.filter(|time| *time < order.alarm) {
            self.alarms.remove(&(std::mem::replace(&mut order.alarm, time), Alarm::Order(id)));
            self.alarms.insert((time, Alarm::Order(id)));
        }
    }

    /// For an owner who asks. An order that a new leader has yet to uncross may still take.
    pub(crate) fn announce_again(&mut self, id: RowId) {
        let Some(order) = self.orders.get(&id) else { return };
        let rests = match order.stage {
            Stage::Listed(listing) => {
                let other = self.best(order.pair(), 1 - order.side(), Order::is_confirmed);
                other.is_none_or(|other| !listing.crosses(&other))
            }
            Stage::Stop(_) | Stage::Suspended(_) => true,
            Stage::Waiting(_) | Stage::Off => false,
        };
        if rests {
            self.orders.get_mut(&id).expect("it was just read").is_announced = false;
            self.announce(id);
        }
    }

    /// Tells the owner once the order has taken all that it can.
    fn announce(&mut self, id: RowId) {
        let Some(order) = self.orders.get_mut(&id).filter(|order| !order.is_announced) else {
            return;
        };
        let rests = match order.stage {
            Stage::Waiting(_) => false,
            Stage::Listed(_) | Stage::Stop(_) | Stage::Suspended(_) => true,
            Stage::Off => !order.is_immediate(),
        };
        let is_settled = order.is_confirmed() && order.takings == 0;
        if rests && is_settled && !order.ticket.is_quote && self.leadership.is_some() {
            order.is_announced = true;
            let notice = FromExchange::Rested { id: order.ticket.id, fills: order.logged.fills };
            self.notices.push((order.ticket.trader, notice));
        }
    }
}

/// An order is not matched from this time on.
fn last_match(order: &Order) -> Time {
    order.ticket.deadline - DEADLINE_MARGIN
}
