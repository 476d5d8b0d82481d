//! When each immediate order came, until the log has answered it.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use veil_market::OrderId;

/// An order that the book drops gets no answer. No other waits this long.
const WAIT_MAX: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Arrivals(HashMap<OrderId, Instant>);

impl Arrivals {
    /// A copy that is sent again counts from the first.
    pub fn note(&mut self, order: OrderId, at: Instant) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, came| *came + WAIT_MAX > at);
            // So the next search for old ones is as many orders away as this one looked at.
            self.0.reserve(self.0.len());
        }
        self.0.entry(order).or_insert(at);
    }

    /// How long it has waited, unless it has been answered before.
    pub fn answer(&mut self, order: OrderId) -> Option<Duration> {
        Some(self.0.remove(&order)?.elapsed())
    }
}
