//! Fails the new orders that an overloaded exchange has no room for, before anything is signed for them.

use std::time::Duration;

use rand::RngExt;
use veil_market::{OVERLOADED, OrderId};

use super::state::Desk;
use crate::io::Stream;
use crate::order::Order;

impl Desk {
    pub(super) fn take_spacing(&mut self, stream: Stream, spacing: Duration) {
        if spacing.is_zero() {
            self.spacers.remove(&stream);
        } else {
            self.spacers.entry(stream).or_default().spacing = spacing;
        }
    }

    /// Returns whether the order may go on to be signed. One that is under way always may, so that
    /// an overload ends no order halfway.
    pub(super) fn keep_spacing(&mut self, order: &mut Order) -> bool {
        let leader = self.leader(order.wanted.exchange).filter(|_| !order.work.is_spaced);
        let Some(spacer) = leader.and_then(|(stream, _)| self.spacers.get_mut(&stream)) else {
            return true;
        };
        if order.has_opened || order.work.signings > 0 {
            spacer.owe(self.now);
        } else if !spacer.take(self.now, || self.rng.random()) {
            order.work.failure = Some(OVERLOADED.into());
            // This failure denies no other folder's order, so the log need not be asked.
            order.work.is_absent = true;
            return false;
        }
        order.work.is_spaced = true;
        true
    }

    /// The same for an order that may have begun to wait for its note before the overload.
    pub(super) fn keep_spacing_of(&mut self, id: OrderId) {
        let is_due =
            !self.spacers.is_empty() && self.orders.get(id).is_some_and(|it| self.wants_note(it));
        if let Some(mut order) = is_due.then(|| self.orders.take(id)).flatten() {
            self.keep_spacing(&mut order);
            self.put_back(order);
        }
    }
}
