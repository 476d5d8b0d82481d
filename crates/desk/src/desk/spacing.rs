//! Fails the new orders that an overloaded exchange has no room for, before anything is signed for them.

use std::time::Duration;

use rand::RngExt;
use veil_market::OVERLOADED;

use super::state::{Desk, Waiter};
use crate::io::Stream;
use crate::order::Order;

impl Desk {
    pub(super) fn take_spacing(&mut self, stream: Stream, spacing: Duration) {
        if spacing.is_zero() {
            self.spacers.remove(&stream);
            return;
        }
        let is_new = !self.spacers.contains_key(&stream);
        self.spacers.entry(stream).or_default().spacing = spacing;
        if is_new {
            self.space_waiting_orders(stream);
        }
    }

    /// Those that wait for a note are the overload's first, and may be seconds of work for the log.
    fn space_waiting_orders(&mut self, stream: Stream) {
        let waiters = self.queues.values().flatten().map(|place| &place.waiter);
        let ids = Vec::from_iter(waiters.filter_map(|waiter| match waiter {
            Waiter::Order(id) => Some(*id),
            Waiter::Loan(..) | Waiter::HardCancel(_) => None,
        }));
        for id in ids {
            let is_due =
                |order: &Order| order.wanted.exchange == stream.exchange && self.wants_note(order);
            if self.orders.get(id).is_some_and(is_due)
                && let Some(mut order) = self.orders.take(id)
            {
                self.keep_spacing(&mut order);
                self.put_back(order);
                self.orders.stir(id);
            }
        }
    }

    /// Returns whether the order may go on to be signed. One that is under way always may, so that
    /// an overload ends no order halfway.
    pub(super) fn keep_spacing(&mut self, order: &mut Order) -> bool {
        let leader = self.leader(order.wanted.exchange);
        let Some(spacer) = leader.and_then(|(stream, _)| self.spacers.get_mut(&stream)) else {
            return true;
        };
        if order.has_opened || order.work.signings > 0 {
            spacer.owe(self.now);
        } else if !spacer.take(self.now, || self.rng.random()) {
            order.work.failure = Some(OVERLOADED.into());
            // This failure speaks of this call alone, so the log need not be asked.
            order.work.is_absent = true;
            return false;
        }
        true
    }
}
