//! How many orders a leader may have unjudged, so that none waits long for the log.
//!
//! It is what the log has judged in the time that an order should take. While the sequencers keep up,
//! that doubles with each round trip. Otherwise the queue stays here, where cancels overtake it and
//! orders can be turned away unchecked. See `journal/bugs/burst_stops_fills.md`, and
//! [`crate::overload`] for the slack that is added to the round trip.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Each exchange keeps this many more in the sequencers' queue, so busy ones come to equal shares.
const ORDERS_MIN: usize = 64;
/// How long orders may take at the sequencers, beyond a round trip. A busy leader that keeps up needs
/// half of this to check and sign them. A wallet repeats a cancel after 100 ms.
const QUEUE_TIME: Duration = Duration::from_millis(30);

#[derive(Default)]
pub struct Window {
    /// When each recent parcel was judged, and how many orders it had.
    judged: VecDeque<(Instant, usize)>,
    orders: usize,
    /// How long the latest took.
    wait: Duration,
}

impl Window {
    pub fn note_judged(&mut self, orders: usize, wait: Duration, now: Instant) {
        self.judged.push_back((now, orders));
        self.orders += orders;
        self.wait = wait;
    }

    /// A call that waits behind no order gets through the log in `round_trip`.
    pub fn size(&mut self, round_trip: Duration, now: Instant) -> usize {
        let aim = round_trip + QUEUE_TIME;
        // Verdicts come in lumps, so any time shorter than one wait would overstate the rate.
        let period = self.wait.max(aim);
        let is_old = |(at, _): &mut (Instant, usize)| now - *at > period;
        while let Some((_, orders)) = self.judged.pop_front_if(is_old) {
            self.orders -= orders;
        }
        ORDERS_MIN + (self.orders as f64 * aim.div_duration_f64(period)) as usize
    }
}
