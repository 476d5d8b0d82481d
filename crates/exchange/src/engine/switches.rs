//! Ending a trader's orders all together: at its word, by a dead man's timer, or with a lease.

use veil_api::exchange::{Ending, LeaseId, LeaseStep, Market, OrderId, Rejection};
use veil_protocol::PublicKey;

use super::Engine;
use super::command::{OrderKey, Step};
use super::queue::Pair;
use super::timers::TimerKey;

/// A clock that goes back further than two machines' clocks differ hides how long a lease has run.
const CLOCKS_DIFFER_MS: u64 = 250;

impl Engine {
    /// Takes the leader's time of day, and ends the orders whose time is up.
    pub fn pass_time(&mut self, wall_ms: u64) {
        let is_set_back = self.clock.is_ahead_of(wall_ms.saturating_add(CLOCKS_DIFFER_MS));
        let now = self.clock.advance(wall_ms);
        while let Some(serial) = self.book.first_overdue(now) {
            self.end(serial, Ending::Expired);
        }
        while let Some(timer) = self.timers.first_due(now) {
            self.timers.stop(timer);
            self.end_all(timer.0, None, Ending::TimerFired);
        }
        let lapsed_by = if is_set_back { u64::MAX } else { now };
        while let Some(lease) = self.leases.deadlines.first_due(lapsed_by) {
            self.end_lease(lease);
        }
    }

    pub(super) fn end_all(
        &mut self,
        trader: PublicKey,
        market: Option<Market>,
        ending: Ending,
    ) -> Vec<OrderId> {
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

    /// Each succeeds or fails by itself.
    pub(super) fn take_steps(
        &mut self,
        trader: PublicKey,
        lease: Option<LeaseId>,
        steps: Vec<Step>,
    ) {
        let leased = lease.map_or(Ok(()), |lease| self.leases.check((trader, lease.0)));
        for step in steps {
            let order = step.reported().map(|id| OrderKey { trader, id });
            self.effects.touched.extend(order);
            // The repeat of a placement gets the first one's report, whatever has happened since.
            if matches!(step, Step::Place(..)) && order.is_some_and(|order| self.knows(&order)) {
                self.effects.steps.push(Ok(()));
                continue;
            }
            let result = leased.clone().and_then(|()| match step {
                Step::Place(placement, conditions, fee) => {
                    self.place(trader, *placement, conditions, fee)
                }
                Step::Renew(renewal, fee) => self.renew(trader, *renewal, fee),
                Step::Reprice(repricing) => self.reprice(trader, repricing),
            });
            if let (Ok(()), Some(order), Some(lease)) = (&result, order, lease) {
                self.cover(order, lease);
            }
            self.effects.steps.push(result);
        }
    }

    fn cover(&mut self, order: OrderKey, lease: LeaseId) {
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
