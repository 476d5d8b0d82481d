//! How many bytes may be on their way to a follower. Pure.
//!
//! Heartbeats share the link, and wait behind whatever is queued on it. So no more is sent than the
//! link delivered in the latest `horizon` for which it was busy. That doubles with each round trip
//! until the link is full, and from then on holds the queue to about `horizon`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// What may always be on its way: a sixteenth of a second at 0.5 Mbit/s.
const BYTES_MIN: u64 = 4 << 10;
const BYTES_MAX: u64 = 32 << 20;

pub(super) struct Window {
    horizon: Duration,
    sent: u64,
    received: u64,
    /// For how long bytes have been on their way, in all, up to `counted_at`.
    busy: Duration,
    counted_at: Instant,
    /// `busy` and `received` at each delivery within the horizon, and at the one before those.
    deliveries: VecDeque<(Duration, u64)>,
}

impl Window {
    pub fn new(horizon: Duration, now: Instant) -> Self {
        let (busy, deliveries) = (Duration::ZERO, VecDeque::from([(Duration::ZERO, 0)]));
        Self { horizon, sent: 0, received: 0, busy, counted_at: now, deliveries }
    }

    pub fn bytes(&self) -> u64 {
        let ((since, before), (until, _)) =
            (self.deliveries[0], self.deliveries[self.deliveries.len() - 1]);
        let share = self.horizon.div_duration_f64((until - since).max(self.horizon));
        let lately = ((self.received - before) as f64 * share) as u64;
        (BYTES_MIN + lately).min(BYTES_MAX)
    }

    /// The largest piece that may be sent now, or zero. One piece never fills the window, or the link
    /// would stand idle until the news of its arrival came.
    pub fn room(&self) -> usize {
        let window = self.bytes();
        let room = window.saturating_sub(self.sent - self.received);
        if room < BYTES_MIN / 4 { 0 } else { room.min(window / 4) as usize }
    }

    pub fn send(&mut self, bytes: usize, now: Instant) {
        self.count_time(now);
        self.sent += bytes as u64;
    }

    /// Notes that the first `total` bytes have arrived, and returns how many of them are new.
    pub fn deliver(&mut self, total: u64, now: Instant) -> u64 {
        self.count_time(now);
        let total = total.min(self.sent);
        let new = total.saturating_sub(self.received);
        if new > 0 {
            self.deliveries.push_back((self.busy, total));
            self.received = total;
        }
        while self.deliveries.get(1).is_some_and(|(at, _)| *at + self.horizon < self.busy) {
            self.deliveries.pop_front();
        }
        new
    }

    fn count_time(&mut self, now: Instant) {
        if self.sent > self.received {
            self.busy += now - self.counted_at;
        }
        self.counted_at = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HORIZON: Duration = Duration::from_millis(100);

    /// Sends without end for 10 s. Returns the share of the link used, and the longest wait for it.
    fn saturate(bytes_per_s: f64, round_trip: Duration) -> (f64, Duration) {
        let start = Instant::now();
        let (mut window, mut on_the_way) = (Window::new(HORIZON, start), VecDeque::new());
        let (mut now, mut link_free_at, mut longest) = (start, start, Duration::ZERO);
        while now < start + Duration::from_secs(10) {
            while let bytes @ 1.. = window.room().min(64 << 10) {
                window.send(bytes, now);
                let on_the_link = Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                link_free_at = link_free_at.max(now) + on_the_link;
                longest = longest.max(link_free_at - now);
                on_the_way.push_back((link_free_at + round_trip, window.sent));
            }
            let (arrival, total) = on_the_way.pop_front().unwrap();
            now = arrival;
            window.deliver(total, now);
        }
        (window.received as f64 / bytes_per_s / (now - start).as_secs_f64(), longest)
    }

    #[test]
    fn a_link_of_any_speed_is_filled_while_its_queue_stays_shorter_than_a_lease() {
        for bytes_per_s in [62_500.0, 1e6, 100e6] {
            for round_trip in [2, 50].map(Duration::from_millis) {
                let (used, wait) = saturate(bytes_per_s, round_trip);
                assert!(used > 0.85, "{used} of {bytes_per_s} at {round_trip:?}");
                assert!(wait < 3 * HORIZON, "{wait:?} at {bytes_per_s} and {round_trip:?}");
            }
        }
    }

    #[test]
    fn a_quiet_spell_does_not_shrink_the_window() {
        let start = Instant::now();
        let mut window = Window::new(HORIZON, start);
        for (second, total) in [(0, 1 << 20), (60, (1 << 20) + 1)] {
            let now = start + Duration::from_secs(second);
            window.send((total - window.sent) as usize, now);
            window.deliver(total, now + HORIZON / 50);
        }
        assert!(window.room() > (1 << 20) / 4);
    }
}
