//! The orders that are on their way to the log.
//!
//! Anyone can send false ones, and their stages depend on the amounts that they have met. So whatever
//! waits for them goes by their tickets alone, and its wait shows nothing.

use veil_market::{Pair, RowId};

use crate::book::Book;
use crate::order::Order;

impl Book {
    pub(crate) fn note_arrival(&mut self, order: &Order) {
        if !order.ticket.is_quote && order.ticket.stop.is_none() {
            self.queue_of(order.pair()).arriving[order.side()].insert(order.listing());
        }
    }

    /// Comes before an order is confirmed or dropped.
    pub(crate) fn end_arrival(&mut self, id: RowId) {
        if let Some(order) = self.orders.get(&id).filter(|order| !order.is_confirmed())
            && let Some(queue) = self.queues.get_mut(&order.pair())
        {
            queue.arriving[order.side()].remove(&order.listing());
        }
    }

    pub(crate) fn has_arrivals(&self, pair: Pair) -> bool {
        self.queues[&pair].arriving.iter().any(|side| !side.is_empty())
    }

    /// Those on the other side that accept the price of `order`.
    pub(crate) fn arriving_across(&self, order: &Order) -> impl Iterator<Item = &Order> {
        let listing = order.listing();
        let others = self.queues.get(&order.pair()).map(|queue| &queue.arriving[1 - order.side()]);
        let crossing = others.into_iter().flatten().take_while(move |other| listing.crosses(other));
        crossing.map(|other| &*self.orders[&other.id])
    }
}
