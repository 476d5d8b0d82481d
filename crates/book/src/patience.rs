//! How long takers wait for absent orders.
//!
//! Any trader can make absences, one after another and under new keys. So the bounds go by who waits,
//! and not by who is absent.

use std::time::Duration;

use veil_market::{Pair, RowId, Time};
use veil_protocol::{Fee, PublicKey};

use crate::book::{Alarm, Book};
use crate::order::Order;

/// Waits are looked at this often, so that no flood of messages can make the book visit every stop.
const TICK: Duration = Duration::from_millis(20);
/// The watch stops once the log has owed a verdict for this long.
const LOG_SILENCE: Duration = Duration::from_millis(50);
/// Makers may have given up on a member that has been paused for this long.
const LONG_PAUSE: Duration = Duration::from_secs(1);
/// Every taker may wait this long, which is a few round trips to a desk.
pub const SHORT_WAIT: Duration = Duration::from_millis(200);
/// A market's takers wait this much longer for a slow desk, once in each period.
const LONG_WAIT: Duration = Duration::from_secs(1);
const LONG_WAIT_PERIOD: Duration = Duration::from_secs(5);

impl Book {
    /// The caller has not run until `now`, so no owner could have brought an order back meanwhile.
    pub fn skip_to(&mut self, now: Time) {
        if self.now + LONG_PAUSE < now {
            self.await_all_makers();
        }
        self.now = self.now.max(now);
    }

    /// Nor can an owner do that while the log is silent, and nobody could trade then.
    pub(crate) fn run_watch(&mut self, now: Time) {
        let is_owed = self.leadership.as_ref().is_some_and(|led| led.awaits_verdict());
        let until = if is_owed { now.min(self.watch.log_heard + LOG_SILENCE) } else { now };
        self.watch.reading += Duration::from_micros(until.0.saturating_sub(self.now.0));
    }

    /// Whether the term has only just begun, so that no order may yet rest across an awaited quote.
    pub(crate) fn is_before_roll(&self) -> bool {
        !self.watch.has_called_roll
            && self.watch.roll.as_ref().is_some_and(|(due, _)| self.watch.reading < *due)
    }

    /// A new leader's takers wait long only for a maker that `is_there`, which is slow and not gone.
    /// A delegate signs in with its price, so a mandate that has none by now is not in use. Stops
    /// still wait for them all. This does nothing but a few times in a term, so call it as time passes.
    pub fn call_roll(&mut self, mut is_there: impl FnMut(&PublicKey) -> bool) {
        let now = self.watch.reading;
        let Some((_, mut awaited)) = self.watch.roll.take_if(|(due, _)| *due <= now) else {
            return;
        };
        let is_awaited = |id: &RowId| {
            self.absences.contains_key(id)
                && self.orders.get(id).is_some_and(|order| self.needs_owner(order))
        };
        awaited.retain(is_awaited);
        let is_gone = |id: &mut RowId| {
            let order = &self.orders[id];
            order.is_mandate() || !is_there(&order.ticket.trader)
        };
        let mut gone = Vec::from_iter(awaited.extract_if(.., is_gone));
        gone.sort_unstable();
        gone.into_iter().for_each(|id| self.pass_absence(id));
        self.watch.roll = (!awaited.is_empty()).then_some((now + SHORT_WAIT, awaited));
        self.watch.has_called_roll = true;
        self.run();
    }

    pub(crate) fn keep_ticking(&mut self) {
        let is_waiting = !self.absences.is_empty()
            || !self.blocked.is_empty()
            || !self.watch.holding_stops.is_empty();
        if self.watch.last_tick.is_none() && is_waiting {
            self.watch.last_tick = Some(self.watch.reading);
            self.alarms.insert((self.now + TICK, Alarm::Tick));
        }
    }

    pub(crate) fn tick(&mut self) {
        let last_tick = self.watch.last_tick.take().expect("the alarm was set with it");
        for pair in std::mem::take(&mut self.watch.holding_stops) {
            // A quote whose time has just run out holds stops in another way.
            self.stage_marked();
            self.charge_stops(pair, last_tick);
            self.unmatched.insert(pair);
        }
        for pair in &self.blocked {
            self.queues.get_mut(pair).into_iter().for_each(|queue| queue.has_stalled = true);
        }
        self.unmatched.append(&mut self.blocked);
    }

    /// Whether an order with no fees must enter now, even out of turn. It can take nothing from anyone.
    /// Its desk soon reports it as open, and would then no longer sign it again if it turned out to cross.
    pub(crate) fn is_hurried(&self, order: &Order) -> bool {
        order.ticket.max_fee == Fee::ZERO
            && order.is_confirmed()
            && order.staged_at + SHORT_WAIT <= self.watch.reading
    }

    /// Whether the market's `first` waiting order has waited all that it may.
    pub(crate) fn is_out_of_patience(&mut self, pair: Pair, first: RowId) -> bool {
        let now = self.watch.reading;
        let order = &self.orders[&first];
        let due = self.watch.restating_until.max(order.staged_at + SHORT_WAIT);
        if now < due {
            return false;
        }
        let queue = self.queue_of(pair);
        queue.long_wait.take_if(|began| *began + LONG_WAIT_PERIOD <= now);
        queue.is_overdue = due.min(*queue.long_wait.get_or_insert(now)) + LONG_WAIT <= now;
        queue.is_overdue
    }

    /// Whether a taker that has waited all that it may could meet `maker`. It goes before any further
    /// replacement, so that a maker who replaces without pause can neither keep it waiting nor dodge it.
    pub(crate) fn is_wanted_now(&self, maker: &Order) -> bool {
        let Some(queue) = self.queues.get(&maker.pair()) else { return false };
        let first = queue.waiting.values().next().filter(|_| queue.is_overdue);
        first.is_some_and(|first| self.orders[first].side() != maker.side())
    }
}
