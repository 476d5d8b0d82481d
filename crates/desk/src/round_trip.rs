//! How long a short-lived order keeps its note, by which the desk judges every wait for one.

use std::time::Duration;

/// It is taken to be this long until one has been measured, and never longer.
pub(crate) const ROUND_TRIP_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct RoundTrip {
    mean: Option<Duration>,
    last_return: Duration,
}

impl RoundTrip {
    /// Takes note of an order that was `signed` then, and gives its note back `now`.
    pub fn note(&mut self, signed: Duration, now: Duration) {
        let took = now.saturating_sub(signed).min(ROUND_TRIP_MAX);
        self.mean = Some(self.mean.map_or(took, |mean| (7 * mean + took) / 8));
        self.last_return = now;
    }

    pub fn mean(&self) -> Duration {
        self.mean.unwrap_or(ROUND_TRIP_MAX)
    }

    /// Whether any note has come back after `time`.
    pub fn has_return_since(&self, time: Duration) -> bool {
        self.last_return > time
    }

    /// Whether a note has come back a round trip or more after `time`. The clock alone would also
    /// say so in a stall, when moves can only add to the backlog.
    pub fn has_passed_since(&self, time: Duration) -> bool {
        self.last_return > time + self.mean()
    }
}
