//! How fast the link to the ledger carries posts. Pure.
//!
//! A shaper may let a short burst through at full speed. So once long transfers have been far slower
//! than short ones, only a long one can show that the link has recovered.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The quickest of this many rounds counts, because a change of the ledger's leader also slows a
/// round.
const SAMPLES: usize = 3;
/// A smaller transfer says more about the round trip than about the bandwidth.
const TELLING_BYTES: u64 = 32 << 10;
const LONG_BYTES: u64 = 256 << 10;
const SHORT_PROBE_BYTES: u64 = 64 << 10;
const LONG_PROBE_BYTES: u64 = 1 << 20;
/// Long transfers are held back if they take this many times as long for each byte as short ones.
const SHAPED_FACTOR: f64 = 4.0;
/// Above this many bytes a second, the work at both ends could explain that too.
const SHAPED_RATE_MAX: f64 = 2e6;
/// What a call may take on any link.
const CALL_TIME: Duration = Duration::from_millis(25);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Uplink {
    all: Samples,
    long: Samples,
}

#[derive(Default)]
struct Samples {
    /// Seconds for each byte, the latest first.
    paces: VecDeque<f64>,
    taken_at: Option<Instant>,
}

impl Uplink {
    pub fn record(&mut self, now: Instant, bytes: u64, took: Duration) {
        for (samples, least) in [(&mut self.all, TELLING_BYTES), (&mut self.long, LONG_BYTES)] {
            if bytes >= least {
                samples.paces.truncate(SAMPLES - 1);
                samples
                    .paces
                    .push_front(took.saturating_sub(CALL_TIME).as_secs_f64() / bytes as f64);
                samples.taken_at = Some(now);
            }
        }
    }

    /// The size of the probe that should measure the link now, if any. Posts alone would show a slow
    /// link only after a burst had been admitted, and would never show that it had recovered.
    ///
    /// A long probe would hold up posts, so it waits until the poster `is_idle`.
    pub fn probe_bytes(&self, now: Instant, is_idle: bool) -> Option<u64> {
        let is_long_due = is_idle && self.shaped_pace().is_some() && self.long.is_due(now);
        let long = is_long_due.then_some(LONG_PROBE_BYTES);
        long.or(self.all.is_due(now).then_some(SHORT_PROBE_BYTES))
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        let pace = self.shaped_pace().unwrap_or(self.all.quickest());
        Duration::from_secs_f64(pace * bytes as f64)
    }

    fn shaped_pace(&self) -> Option<f64> {
        let usual = (self.all.quickest() * SHAPED_FACTOR).max(SHAPED_RATE_MAX.recip());
        Some(self.long.quickest()).filter(|pace| *pace > usual)
    }
}

impl Samples {
    /// Zero until there are enough.
    fn quickest(&self) -> f64 {
        let quickest = self.paces.iter().copied().reduce(f64::min);
        quickest.filter(|_| self.paces.len() == SAMPLES).unwrap_or(0.0)
    }

    fn is_due(&self, now: Instant) -> bool {
        self.paces.len() < SAMPLES || self.taken_at.is_none_or(|at| now - at >= PROBE_INTERVAL)
    }
}
