//! How many actions the log is taking, and so whether the leader should not pass them on by itself.
//!
//! Broadcasting triples what a gateway sends, and makes a commit depend on more links. So it is
//! asked for only where the leader's own links and cores would soon be the limit.

use std::time::Instant;

use veil_api::limits::{HEAVY_ACTIONS_PER_S, OVERLOAD_MEMORY, PERIOD};

const HEAVY_ACTIONS: usize = HEAVY_ACTIONS_PER_S * PERIOD.as_millis() as usize / 1000;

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
            self.heavy_until = now + OVERLOAD_MEMORY;
        }
    }

    /// The actions applied in the latest period that had any.
    pub fn lately(&self) -> usize {
        self.actions
    }

    pub fn is_heavy(&self, now: Instant) -> bool {
        now < self.heavy_until
    }
}
