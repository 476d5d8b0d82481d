//! How long a replica's steps take, so that an operator can tell what a slow commit waited for.

use std::time::{Duration, Instant};

use veil_monitor::{Histogram, Monitor};

const BUCKET_SECONDS: [f64; 12] =
    [0.001, 0.002, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1.0, 5.0, 25.0, 100.0];
/// A step that takes this long is also logged, at debug level, to show when it happened.
const SLOW: Duration = Duration::from_millis(20);

/// The durations of one kind of step. Clones share them.
#[derive(Clone)]
pub(crate) struct Timer {
    step: &'static str,
    seconds: Histogram,
}

impl Timer {
    pub fn new(step: &'static str) -> Self {
        Self { step, seconds: Histogram::new(BUCKET_SECONDS) }
    }

    pub fn record_since(&self, start: Instant) {
        let took = start.elapsed();
        self.seconds.observe(took.as_secs_f64());
        if took >= SLOW {
            tracing::debug!(step = self.step, ms = took.as_millis() as u64, "slow");
        }
    }
}

pub(crate) struct Timers {
    pub commit: Timer,
    pub log_sync: Timer,
    pub apply: Timer,
    pub snapshot: Timer,
    pub pause: Timer,
}

impl Timers {
    pub fn new() -> Self {
        Self {
            commit: Timer::new("commit"),
            log_sync: Timer::new("log_sync"),
            apply: Timer::new("apply"),
            snapshot: Timer::new("snapshot"),
            pause: Timer::new("pause"),
        }
    }

    pub fn report_to(&self, monitor: &Monitor) {
        for (timer, help) in [
            (&self.commit, "From a proposal to its output"),
            (&self.log_sync, "From a write to this member's log to its sync"),
            (&self.apply, "Applying a run of committed commands"),
            (&self.snapshot, "Saving a snapshot, beside the commands"),
            (&self.pause, "How late a timer fires, as when the machine stalls"),
        ] {
            monitor.register(&format!("replica_{}_seconds", timer.step), help, &timer.seconds);
        }
    }
}
