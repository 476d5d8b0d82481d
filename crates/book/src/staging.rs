//! Works out each order's stage from its facts.

use veil_market::{Cause, Command, FromExchange, OffBook, RowId, Rules, Time};
use veil_protocol::PublicKey;

use crate::book::{Alarm, Book};
use crate::order::Order;
use crate::queue::{Listing, Queue, Stage};
use crate::term::Pending;
use crate::trader::DEADLINE_MARGIN;

impl Book {
    /// Lets the time pass. `now` is the caller's estimate of the log's clock.
    pub fn advance(&mut self, now: Time) {
        self.set_time(now);
        self.run();
    }

    pub(crate) fn set_time(&mut self, now: Time) {
        self.now = self.now.max(now);
        while let Some(&(time, alarm)) = self.alarms.first()
            && time <= self.now
        {
            self.alarms.pop_first();
            match alarm {
                Alarm::Order(id) => self.change(id, |order| order.alarm = Time::NEVER),
                Alarm::Trader(key) => self.review_trader(key),
                Alarm::Absence(id) => self.end_absence(id),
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

    /// Decides that an order must end. Its first cause stays.
    pub(crate) fn end(&mut self, id: RowId, cause: Cause) {
        self.change(id, |order| order.ending = order.ending.or(Some(cause)));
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
        match self.reason_to_end(order, &rules) {
            Some(Cause::Dust | Cause::Indivisible | Cause::BelowLeast) if order.ticket.is_quote => {
                self.take_off_book(id, OffBook::TooSmall)
            }
            Some(cause) => self.close(id, cause),
            None => {
                let stage = self.due_stage(order, &rules);
                if stage == order.stage {
                    // It may have become firm without moving.
                    self.touch(order.pair());
                } else {
                    self.move_to(id, stage);
                }
                self.set_alarm(id);
                self.announce(id);
            }
        }
    }

    fn reason_to_end(&self, order: &Order, rules: &Rules) -> Option<Cause> {
        let are_guards_due = self.leadership.as_ref().is_some_and(|led| led.guards_due <= self.now);
        let would_rest = order.has_entered && !order.is_immediate() && order.has_price();
        if order.ending.is_some() {
            order.ending
        } else if are_guards_due && !self.is_guard_present(order) {
            Some(Cause::Disconnected)
        } else if would_rest && !order.has_fills_in_flight() {
            order.unfit_remainder(order.logged, rules)
        } else {
            None
        }
    }

    fn due_stage(&self, order: &Order, rules: &Rules) -> Stage {
        let used = order.committed();
        if !self.is_free_to_trade(order) || order.room(used) == 0 {
            Stage::Off
        } else if let Some(stop) = order.awaits_stop() {
            let listing = Listing { wants: order.wants_at(stop).inverse(), ..order.listing() };
            if order.is_confirmed() { Stage::Stop(listing) } else { Stage::Off }
        } else if order.is_immediate() || !order.has_entered {
            match order.stage {
                Stage::Waiting(turn) => Stage::Waiting(turn),
                _ => Stage::Waiting(self.last_turn + 1),
            }
        } else if order.unfit_remainder(used, rules).is_some() {
            Stage::Off
        } else {
            Stage::Listed(order.listing())
        }
    }

    fn is_free_to_trade(&self, order: &Order) -> bool {
        let trader = &self.traders[&order.ticket.trader];
        let is_in_time = order.held_until <= self.now && self.now < last_match(order);
        order.has_price()
            && is_in_time
            && !order.is_suspended
            && !order.is_parked
            && !trader.is_timing_out
            && !trader.is_paused_in(order.pair())
            && self.is_guard_present(order)
    }

    pub(crate) fn is_guard_present(&self, order: &Order) -> bool {
        let guards = self.traders.get(&order.ticket.trader).map(|trader| &trader.guards);
        order.ticket.guard.is_none_or(|guard| guards.is_some_and(|all| all.contains_key(&guard)))
    }

    /// Takes the order off the book for good, and has the log end it unless that is under way.
    fn close(&mut self, id: RowId, cause: Cause) {
        self.move_to(id, Stage::Off);
        let Some(order) = self.orders.get_mut(&id) else { return };
        order.ending = Some(cause);
        self.tended.insert(id);
        let is_under_way =
            order.closings > 0 || self.traders[&order.ticket.trader].is_paused_in(order.pair());
        if self.leadership.is_some() && !is_under_way && !order.is_suspended {
            order.closings += 1;
            self.send(Command::Close { row: id, cause }, Pending::Closing(vec![id]));
        }
    }

    pub(crate) fn move_to(&mut self, id: RowId, stage: Stage) {
        let Some(order) = self.orders.get_mut(&id).filter(|order| order.stage != stage) else {
            return;
        };
        let from = std::mem::replace(&mut order.stage, stage);
        let pair = order.pair();
        let side = order.side();
        if let Stage::Waiting(turn) = stage {
            self.last_turn = self.last_turn.max(turn);
        }
        if !self.queues.contains_key(&pair) {
            let rules = self.rules(pair).expect("only an order of a known market has a stage");
            self.queues.insert(pair, Queue::new(rules));
        }
        self.queues.get_mut(&pair).expect("it was just made").shift(id, side, from, stage);
        self.track_absence(id, from, stage);
        self.touch(pair);
    }

    /// An alarm that is too early only has the stage worked out again. So a later time leaves it
    /// alone, which spares most changes to quotes the work.
    fn set_alarm(&mut self, id: RowId) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        let guards_due = self.leadership.as_ref().map(|led| led.guards_due);
        let times = [
            Some(order.held_until),
            Some(last_match(order)),
            order.statement.map(|statement| statement.until),
            order.ticket.guard.and(guards_due),
        ];
        let next = times.into_iter().flatten().filter(|time| *time > self.now).min();
        if let Some(time) = next.filter(|time| *time < order.alarm) {
            self.alarms.remove(&(std::mem::replace(&mut order.alarm, time), Alarm::Order(id)));
            self.alarms.insert((time, Alarm::Order(id)));
        }
    }

    /// Tells the owner once the order has taken all that it can.
    fn announce(&mut self, id: RowId) {
        let Some(order) = self.orders.get_mut(&id).filter(|order| !order.is_announced) else {
            return;
        };
        let rests = match order.stage {
            Stage::Waiting(_) => false,
            Stage::Listed(_) | Stage::Stop(_) => true,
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
