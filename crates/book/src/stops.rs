//! When a stop is triggered.
//!
//! A stop is reached when the best listed order on the other side is at its price. But that shows a
//! move of the market only if the book is whole, so a stop waits while prices are missing that
//! their owners have not withdrawn.

use std::time::Duration;

use veil_market::{Command, Pair, RowId};

use crate::absences::AWAITED_MAX;
use crate::book::Book;
use crate::order::Order;
use crate::patience::SHORT_WAIT;
use crate::queue::{Listing, Queue, Weight};
use crate::term::Pending;

/// How long absences of each weight can hold back one stop.
const STOP_WAITS: [(Weight, Duration); 3] = [
    (Weight::Awaited, AWAITED_MAX),
    (Weight::Late, AWAITED_MAX),
    (Weight::Left, Duration::from_secs(1)),
];

impl Book {
    /// Makers may have been kept out of this market until now, and nobody knows at which prices.
    pub(crate) fn await_makers(&mut self, pair: Pair) {
        if let Some(queue) = self.queues.get_mut(&pair) {
            queue.refills_until = self.watch.reading + AWAITED_MAX;
        }
        self.touch(pair);
    }

    /// Holds every market's stops back for a while, as makers may have been kept out.
    pub fn await_all_makers(&mut self) {
        Vec::from_iter(self.markets()).into_iter().for_each(|pair| self.await_makers(pair));
    }

    /// Triggers one stop whose price the other side has reached.
    pub(crate) fn trigger(&mut self, pair: Pair) -> bool {
        for side in [0, 1] {
            self.queues.get_mut(&pair).into_iter().for_each(|queue| queue.note_best(1 - side));
            let Some(stop) = self.reached_stops(pair, side).next() else { continue };
            if !self.is_held_back(&stop) {
                self.fire(stop.id);
                return true;
            }
            self.watch.holding_stops.insert(pair);
        }
        false
    }

    pub(crate) fn fire(&mut self, stop: RowId) {
        self.send(Command::Trigger(stop), Pending::Trigger(stop));
        self.change(stop, |order| {
            order.is_triggering = true;
            order.has_entered = false;
        });
    }

    /// A stop's wait grows while makers could come back and do not, and shrinks as fast while it is
    /// not reached. So a price that is away more than it is there holds no stop for long.
    pub(crate) fn charge_stops(&mut self, pair: Pair, last_tick: Duration) {
        let now = self.watch.reading;
        if now < self.watch.restating_until {
            return;
        }
        for stop in Vec::from_iter([0, 1].into_iter().flat_map(|it| self.reached_stops(pair, it))) {
            if self.is_as_good_as_there(&stop) {
                continue;
            }
            let charge = if self.has_no_market(&stop) { Duration::ZERO } else { now - last_tick };
            let order = self.orders.get_mut(&stop.id).expect("a stop is an order");
            order.held_back_until = now + order.held_back_until.saturating_sub(last_tick) + charge;
            if !self.is_held_back(&stop) {
                self.fire(stop.id);
            }
        }
    }

    /// The stops on one side whose prices the listed orders have reached. An empty side has no price.
    fn reached_stops(&self, pair: Pair, side: usize) -> impl Iterator<Item = Listing> {
        let may_trigger = |queue: &&Queue| self.may_match() && !queue.rules.halted;
        let queue = self.queues.get(&pair).filter(may_trigger);
        let stops = queue.map(|queue| &queue.stops[side]).filter(|stops| !stops.is_empty());
        let best = stops.and_then(|_| self.best(pair, 1 - side, Order::is_confirmed));
        let is_reached = move |stop: &Listing| best.is_some_and(|best| best.wants >= stop.wants);
        // The log would refuse the fills of a stop whose replacement is ahead of them.
        let is_firm = |stop: &Listing| self.orders[&stop.id].is_firm();
        stops.into_iter().flatten().copied().take_while(is_reached).filter(is_firm)
    }

    /// Whether missing prices keep this `stop` from being triggered.
    fn is_held_back(&self, stop: &Listing) -> bool {
        let order = &self.orders[&stop.id];
        let now = self.watch.reading;
        let waited = order.held_back_until.saturating_sub(now);
        let holds = |(weight, most)| waited < most && self.absent_before(stop, weight).is_some();
        self.has_no_market(stop)
            || (waited < AWAITED_MAX && now < self.queues[&order.pair()].refills_until)
            || STOP_WAITS.into_iter().any(holds)
            || self.is_as_good_as_there(stop)
    }

    /// Whether the operator keeps prices away from `stop`, which no trader can bring about.
    ///
    /// An owner may never resume a suspended order, or state a quote to a new leader. So its price
    /// counts only until the market shows where it is: above a stop that sells, or with an ask at
    /// that stop's price.
    fn has_no_market(&self, stop: &Listing) -> bool {
        let order = &self.orders[&stop.id];
        let (pair, side) = (order.pair(), order.side());
        let queue = &self.queues[&pair];
        let is_passed =
            || self.best(pair, side, Order::is_firm).is_some_and(|it| stop.crosses(&it));
        self.hindrance(pair).is_some()
            || (queue.suspended[1 - side].first().is_some_and(|best| best.wants < stop.wants)
                && queue.best_since_break[1 - side].is_none_or(|best| best >= stop.wants)
                && !is_passed())
    }

    /// Whether the price that holds `stop` back has left so lately that every taker still waits for it.
    fn is_as_good_as_there(&self, stop: &Listing) -> bool {
        let best = self.absent_before(stop, Weight::Awaited);
        let absence = best.and_then(|best| self.dated_absence(best.id));
        absence.is_some_and(|absence| self.watch.reading < absence.left_at + SHORT_WAIT)
    }

    /// The best absent price of this weight, if `stop` would not be reached with it.
    fn absent_before(&self, stop: &Listing, weight: Weight) -> Option<&Listing> {
        let order = &self.orders[&stop.id];
        let best = self.absent(order.pair(), 1 - order.side(), weight).next();
        best.filter(|best| best.wants < stop.wants)
    }
}
