//! How fast the link to the ledger carries posts. Pure.
//!
//! A shaper may let a short burst through at full speed. So once long transfers have been far slower
//! than short ones, only a long one can show that the link has recovered. And
//! a link that has not lately carried many megabytes is not known to be fast.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use veil_protocol::DEADLINE_BLOCKS;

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
/// A link counts as timed once long transfers have had this many bytes, which is more than shapers let through.
const TIMED_BYTES: u64 = 4 << 20;
/// Until then it is taken to carry at most this much in a block time, which is 1 Mbit/s by default.
/// That limits only how much may wait for it.
const UNTIMED_BLOCK_BYTES: f64 = 1.5e6;

pub struct Uplink {
    block_time: Duration,
    all: Samples,
    long: Samples,
    /// Of the long transfers since the last lull of a whole deadline.
    long_bytes: u64,
}

#[derive(Default)]
struct Samples {
    /// Seconds for each byte, the latest first.
    paces: VecDeque<f64>,
    taken_at: Option<Instant>,
}

impl Uplink {
    pub fn new(block_time: Duration) -> Self {
        Self { block_time, all: Samples::default(), long: Samples::default(), long_bytes: 0 }
    }

    pub fn record(&mut self, now: Instant, bytes: u64, took: Duration) {
        if bytes >= LONG_BYTES {
            self.long_bytes = self.recent_long_bytes(now) + bytes;
        }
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
    /// A long probe would hold up posts, so it waits until the poster `is_idle`. It is needed only if the
    /// link was shaped, or if it is untimed and many bytes are `coming`.
    pub fn probe_bytes(&self, now: Instant, is_idle: bool, coming: u64) -> Option<u64> {
        let is_wanted = match self.shaped_pace() {
            Some(_) => self.long.is_due(now),
            None => !self.is_timed(now) && coming >= TIMED_BYTES / 2,
        };
        let is_long_due = is_idle && is_wanted;
        let long = is_long_due.then_some(LONG_PROBE_BYTES);
        long.or(self.all.is_due(now).then_some(SHORT_PROBE_BYTES))
    }

    pub fn time_for(&self, now: Instant, bytes: u64) -> Duration {
        let mut pace = self.shaped_pace().unwrap_or(self.all.quickest());
        if !self.is_timed(now) {
            pace = pace.max(self.block_time.as_secs_f64() / UNTIMED_BLOCK_BYTES);
        }
        Duration::from_secs_f64(pace * bytes as f64)
    }

    fn is_timed(&self, now: Instant) -> bool {
        self.recent_long_bytes(now) >= TIMED_BYTES
    }

    fn recent_long_bytes(&self, now: Instant) -> u64 {
        let is_recent = |at| now - at <= self.block_time * DEADLINE_BLOCKS;
        if self.long.taken_at.is_some_and(is_recent) { self.long_bytes } else { 0 }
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
