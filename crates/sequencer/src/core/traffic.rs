//! Whether so many actions are arriving that the leader should not pass them on by itself.
//!
//! Broadcasting triples what a gateway sends, and makes a commit depend on more links. So it is
//! asked for only where the leader's own links and cores would soon be the limit.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(50);
/// 12,000 a second, which is 9 MB/s to each follower.
const HEAVY_ACTIONS: usize = 600;
const MEMORY: Duration = Duration::from_secs(1);

pub struct Traffic {
    period_start: Instant,
    actions: usize,
    heavy_until: Instant,
}

impl Traffic {
    pub fn new(now: Instant) -> Self {
        Self { period_start: now, actions: 0, heavy_until: now }
    }

    pub fn count(&mut self, actions: usize, now: Instant) {
        if now >= self.period_start + PERIOD {
            (self.period_start, self.actions) = (now, 0);
        }
        self.actions += actions;
        if self.actions >= HEAVY_ACTIONS {
            self.heavy_until = now + MEMORY;
        }
    }

    pub fn is_heavy(&self, now: Instant) -> bool {
        now < self.heavy_until
    }
}
