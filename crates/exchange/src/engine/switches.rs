//! Ending a trader's orders all together: at its word, by a dead man's timer, or with a lease.

use veil_api::exchange::{Ending, LeaseId, LeaseStep, Market, OrderId, Rejection};
use veil_protocol::PublicKey;

use super::Engine;
use super::command::OrderKey;
use super::queue::Pair;
use super::timers::{TimerKey, Timers};

/// A clock that goes back further than two machines' clocks differ hides how long a lease has run.
const CLOCKS_DIFFER_MS: u64 = 250;

impl Engine {
    /// Moves the clock by the gap between two times of day, for lack of a better measure.
    pub fn pass_time(&mut self, wall_ms: u64) {
        let is_set_back = self.clock.is_ahead_of(wall_ms.saturating_add(CLOCKS_DIFFER_MS));
        self.set_time(self.clock.at(wall_ms), wall_ms);
        if is_set_back {
            self.end_leases_due_by(u64::MAX);
        }
    }

    /// Moves the clock on to `now`, and ends the orders whose time is up.
    pub fn set_time(&mut self, now: u64, wall_ms: u64) {
        let now = self.clock.set(now, wall_ms);
        while let Some(serial) = self.book.first_overdue(now) {
            self.end(serial, Ending::Expired);
        }
        while let Some(timer) = self.timers.first_due(now) {
            self.timers.stop(timer);
            self.end_all(timer.0, None, Ending::TimerFired);
        }
        self.end_leases_due_by(now);
        self.end_pauses_due_by(now);
    }

    pub(super) fn end_every_order(&mut self, ending: Ending) {
        self.lapsed = Timers::default();
        for serial in Vec::from_iter(self.book.orders(0).map(|(serial, _)| serial)) {
            self.end(serial, ending.clone());
        }
    }

    fn end_leases_due_by(&mut self, time: u64) {
        while let Some(lease) = self.leases.deadlines.first_due(time) {
            self.end_lease(lease);
        }
    }

    pub(super) fn end_all(
        &mut self,
        trader: PublicKey,
        market: Option<Market>,
        ending: Ending,
    ) -> Vec<OrderId> {
        self.sweeps.add(trader, market.map(Pair::of), self.clock.now());
        self.effects.swept.push(trader);
        self.forget_lapsed(trader, market.map(Pair::of));
        let serials = self.book.live_orders(trader, market.map(Pair::of));
        let ids = serials.iter().map(|serial| self.book[*serial].key.id).collect();
        serials.into_iter().for_each(|serial| self.end(serial, ending.clone()));
        ids
    }

    pub(super) fn set_timer(&mut self, timer: TimerKey, ms: Option<u64>) -> Result<(), Rejection> {
        let due = ms.map(|ms| self.clock.now().saturating_add(ms));
        self.timers.set(timer, due, self.book.weight_of(&timer.0) > 0)
    }

    pub(super) fn step_lease(
        &mut self,
        trader: PublicKey,
        id: LeaseId,
        step: LeaseStep,
    ) -> Result<(), Rejection> {
        let (lease, now) = ((trader, id.0), self.clock.now());
        match step {
            LeaseStep::Open => self.leases.open(lease, now, self.book.weight_of(&trader) > 0),
            LeaseStep::Renew { until, .. } => self.leases.renew(lease, now, until),
            LeaseStep::End(_) => {
                self.end_lease(lease);
                Ok(())
            }
            LeaseStep::Cover(_, orders) => {
                orders.into_iter().for_each(|order| self.cover(OrderKey { trader, id: order }, id));
                self.leases.check(lease).inspect_err(|_| self.end_lease(lease))
            }
        }
    }

    pub(super) fn cover(&mut self, order: OrderKey, lease: LeaseId) {
        if self.book.find(&order).is_some() {
            self.leases.cover(order, lease);
        }
    }

    fn end_lease(&mut self, lease: TimerKey) {
        for order in self.leases.end(lease) {
            self.book.find(&order).into_iter().for_each(|it| self.end(it, Ending::Disconnected));
        }
    }
}
