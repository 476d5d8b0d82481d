//! How much longer than a round trip the log may take over orders, before the window holds them back.
//!
//! A log is slow either behind a queue, or because of far replicas, stalls and checks. A smaller window
//! cures the first, and starves the log in the second. Only the rate that gets through tells them
//! apart, so the window gives way until that has been seen. See `journal/window.md`.

use std::time::{Duration, Instant};

/// Wallets soon ask after orders that take much longer, which adds to the load.
const SLACK_MAX: Duration = Duration::from_millis(150);
/// Orders that wait this long in their lines are held back by the window.
const HELD_BACK: Duration = Duration::from_millis(10);
/// The slack changes by one part in this many of the time that passes. So a burst is seen before the
/// window has taken much of it.
const CHANGE_PARTS: u32 = 4;
/// Slack that is not needed goes this much more slowly.
const FADE_PARTS: u32 = 100;
/// In an overload, the log counts as starved below this share of its capacity.
const STARVED_SHARE: f64 = 0.6;
/// A smaller window is then not tried again for this long.
const STARVED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Slack {
    pub time: Duration,
    starved_at: Option<Instant>,
}

impl Slack {
    /// Takes a period of this `length`, in which orders have waited up to `wait`. In an overload, the
    /// log has lately carried this `share` of its capacity.
    pub fn adjust(&mut self, length: Duration, wait: Duration, share: Option<f64>, now: Instant) {
        let is_held_back = wait >= HELD_BACK;
        if is_held_back && share.is_some_and(|share| share < STARVED_SHARE) {
            self.starved_at = Some(now);
        }
        let was_starved = self.starved_at.is_some_and(|at| now < at + STARVED_FOR);
        self.time = match (share.is_some() && !was_starved, is_held_back) {
            (true, _) => self.time.saturating_sub(length / CHANGE_PARTS),
            (false, true) => (self.time + length.min(wait) / CHANGE_PARTS).min(SLACK_MAX),
            (false, false) => self.time.saturating_sub(length / FADE_PARTS),
        };
    }
}
