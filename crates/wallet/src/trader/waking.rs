//! The desk's clock. Unlike an `Instant`, it counts the time for which the machine has slept.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The clocks are not read at quite the same time, so a shorter sleep counts only with later ones.
const SLEEP_MIN: Duration = Duration::from_millis(10);
/// No call lies unread through more sleeps than this.
const SLEEPS_KEPT: usize = 64;

pub(super) struct DeskClock {
    epoch: Instant,
    epoch_uptime: Duration,
    /// When each sleep was noticed, and how long the machine had then slept since the epoch.
    sleeps: VecDeque<(Instant, Duration)>,
}

impl DeskClock {
    /// What it shows at first. A call can have arrived before the desk started.
    pub const START: Duration = Duration::from_hours(1);

    pub fn new() -> Self {
        Self { epoch: Instant::now(), epoch_uptime: veil_host::uptime(), sleeps: VecDeque::new() }
    }

    pub fn now(&mut self) -> Duration {
        // In this order, a pause between the two reads does not pass for a sleep.
        let uptime = veil_host::uptime();
        self.read(uptime, Instant::now())
    }

    /// An instant from before a sleep was noticed counts as before it, which can only make a call lapse.
    pub fn at(&self, instant: Instant) -> Duration {
        let later =
            Self::START + self.slept_by(instant) + instant.saturating_duration_since(self.epoch);
        later.saturating_sub(self.epoch.saturating_duration_since(instant))
    }

    /// How long the machine has slept since the desk started, as far as that has been noticed.
    pub fn slept(&self) -> Duration {
        self.sleeps.back().map_or(Duration::ZERO, |(_, slept)| *slept)
    }

    fn read(&mut self, uptime: Duration, now: Instant) -> Duration {
        let slept = uptime.saturating_sub(self.epoch_uptime + (now - self.epoch));
        if slept > self.slept() + SLEEP_MIN {
            self.sleeps.push_back((now, slept));
            self.sleeps.drain(..self.sleeps.len().saturating_sub(SLEEPS_KEPT));
        }
        self.at(now)
    }

    fn slept_by(&self, instant: Instant) -> Duration {
        let latest = self.sleeps.iter().rfind(|(noticed, _)| *noticed <= instant);
        latest.map_or(Duration::ZERO, |(_, slept)| *slept)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sleep_lies_between_the_instants_before_it_and_after_it() {
        let mut clock = DeskClock::new();
        let (epoch, uptime, secs) = (clock.epoch, clock.epoch_uptime, Duration::from_secs);
        assert_eq!(clock.read(uptime + secs(42), epoch + secs(2)), DeskClock::START + secs(42));
        assert_eq!(clock.read(uptime + secs(54), epoch + secs(4)), DeskClock::START + secs(54));
        let since_start = [1, 3, 5].map(|at| clock.at(epoch + secs(at)) - DeskClock::START);
        assert_eq!(since_start, [1, 43, 55].map(secs));
    }
}
