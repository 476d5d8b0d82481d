//! How much longer than a round trip the log may take over orders, before the window holds them back.
//!
//! A log is slow either behind a queue, or because of far replicas, stalls and checks. A smaller window
//! cures the first, and starves the log in the second. So the window gives way until the log seems
//! full, and gives way again if the rate then falls. See `journal/window.md`.

use std::time::{Duration, Instant};

/// Wallets soon ask after orders that take much longer, which adds to the load.
const SLACK_MAX: Duration = Duration::from_millis(150);
/// Orders that wait this long in their lines are held back by the window.
pub const HELD_BACK: Duration = Duration::from_millis(10);
/// The slack changes by one part in this many of the time that passes. So a burst is seen before the
/// window has taken much of it.
const CHANGE_PARTS: u32 = 4;
/// Slack that is not needed goes this much more slowly.
const FADE_PARTS: u32 = 100;
/// While the slack is taken back, the log counts as starved if it carries less than this share of its
/// capacity, and orders wait this long.
const STARVED_SHARE: f64 = 0.6;
const STARVED_WAIT: Duration = Duration::from_millis(100);
/// A full log has such dips too. So one counts only if it comes this soon, or lasts this long.
const TRIAL: Duration = Duration::from_millis(1200);
/// A smaller window is then not tried again for this long.
const STARVED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Slack {
    pub time: Duration,
    taken_back_since: Option<Instant>,
    low_since: Option<Instant>,
    starved_at: Option<Instant>,
}

impl Slack {
    /// Takes a period of this `length`, in which orders have waited up to `wait`. A log that seems full
    /// has lately carried this `share` of its capacity. Returns whether it has turned out to be starved.
    pub fn adjust(
        &mut self,
        length: Duration,
        wait: Duration,
        share: Option<f64>,
        now: Instant,
    ) -> bool {
        self.starved_at.take_if(|at| now >= *at + STARVED_FOR);
        let Some(share) = share.filter(|_| self.starved_at.is_none()) else {
            (self.taken_back_since, self.low_since) = (None, None);
            self.time = match wait >= HELD_BACK {
                true => (self.time + length.min(wait) / CHANGE_PARTS).min(SLACK_MAX),
                false => self.time.saturating_sub(length / FADE_PARTS),
            };
            return false;
        };
        self.time = self.time.saturating_sub(length / CHANGE_PARTS);
        let is_trial = now < *self.taken_back_since.get_or_insert(now) + TRIAL;
        let is_low = share < STARVED_SHARE && wait >= STARVED_WAIT;
        self.low_since = is_low.then(|| self.low_since.unwrap_or(now));
        let is_starved = self.low_since.is_some_and(|since| is_trial || now > since + TRIAL);
        self.starved_at = is_starved.then_some(now);
        is_starved
    }
}
