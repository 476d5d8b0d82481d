//! Each stream's share of the news that a member can send.
//!
//! The work grows with the streams times the markets that change, and must leave room for trading.

use std::time::Duration;

use tokio::time::Instant;

/// All streams together get two million prices a second, or about 90 MB.
const PRICE_COST: Duration = Duration::from_nanos(500);
/// A stream may be this far ahead of its share.
const SLACK: Duration = Duration::from_millis(250);
/// All streams together get 20,000 messages a second that have only news.
const MESSAGE_COST: Duration = Duration::from_micros(50);
const PAUSE_MIN: Duration = Duration::from_millis(5);
/// A wallet gives a leader up after 2 s of silence.
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// A stream is told if its prices can be older than this.
pub const FRESH: Duration = Duration::from_millis(25);

pub struct Ration {
    /// When the stream will have earned all of the prices that it has had.
    earned_at: Instant,
}

impl Ration {
    pub fn new(now: Instant) -> Self {
        Self { earned_at: now }
    }

    /// News alone is sent no sooner than this after the last message. With an answer it goes at once.
    pub fn pause(streams: usize) -> Duration {
        MESSAGE_COST.mul_f64(streams as f64).clamp(PAUSE_MIN, PAUSE_MAX)
    }

    pub fn take(&mut self, prices: usize, streams: usize, now: Instant) {
        self.earned_at = self.earned_at.max(now) + PRICE_COST.mul_f64((prices * streams) as f64);
    }

    pub fn makes_prices_old(&self, streams: usize, now: Instant) -> bool {
        self.is_spent(now) || Self::pause(streams) > FRESH
    }

    pub fn is_spent(&self, now: Instant) -> bool {
        self.earned_at > now + SLACK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How often in ten seconds a stream gets all prices, if 1,500 change every 20 ms.
    fn readings(streams: usize) -> usize {
        let start = Instant::now();
        let mut ration = Ration::new(start);
        let mut readings = 0;
        for now in (0..500).map(|step| start + step * Duration::from_millis(20)) {
            if !ration.is_spent(now) {
                ration.take(1500, streams, now);
                readings += 1;
            }
        }
        readings
    }

    #[test]
    fn a_few_streams_get_every_price_and_a_crowd_shares_a_fixed_number() {
        assert_eq!([20, 200, 2000].map(readings), [500, 69, 7]);
    }
}
