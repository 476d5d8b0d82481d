//! How fast the link to the ledger carries posts. Pure.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The quickest of this many rounds counts, because a change of the ledger's leader also slows a
/// round.
const SAMPLES: usize = 3;
/// A smaller transfer says more about the round trip than about the bandwidth.
const TELLING_BYTES: u64 = 32 << 10;
/// What a call may take on any link.
const CALL_TIME: Duration = Duration::from_millis(25);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Uplink {
    /// Seconds for each byte, the latest first.
    samples: VecDeque<f64>,
    sampled_at: Option<Instant>,
}

impl Uplink {
    pub fn record(&mut self, now: Instant, bytes: u64, took: Duration) {
        if bytes >= TELLING_BYTES {
            self.samples.truncate(SAMPLES - 1);
            self.samples.push_front(took.saturating_sub(CALL_TIME).as_secs_f64() / bytes as f64);
            self.sampled_at = Some(now);
        }
    }

    /// Whether to measure the link with a probe. Posts alone would show a slow link only after a
    /// burst had been admitted, and would never show that it had recovered.
    pub fn wants_probe(&self, now: Instant) -> bool {
        self.samples.len() < SAMPLES || self.sampled_at.is_none_or(|at| now - at >= PROBE_INTERVAL)
    }

    pub fn time_for(&self, bytes: u64) -> Duration {
        let quickest = self.samples.iter().copied().reduce(f64::min);
        let measured = quickest.filter(|_| self.samples.len() == SAMPLES);
        Duration::from_secs_f64(measured.unwrap_or(0.0) * bytes as f64)
    }
}
