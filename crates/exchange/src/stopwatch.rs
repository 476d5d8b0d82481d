//! The engine's time, as one member measures it. Machines disagree on the time of day, and it can
//! be set, so time is measured on the monotonic clock wherever that has seen it pass.

use std::time::{Duration, Instant};

/// Two monotonic clocks drift apart by less than one part in this many.
const DRIFT_PARTS: u64 = 1000;

/// While anything has a deadline, a leader logs the time this often. So the last entry is never
/// much older than a member that has just restarted and found it.
pub const PULSE: Duration = Duration::from_secs(1);

/// The engine's time at one instant.
#[derive(Clone, Copy)]
pub struct Stopwatch {
    pub ms: u64,
    pub at: Instant,
}

/// What a member knows of the engine's time from the entries that it has applied.
#[derive(Default)]
pub struct Witness {
    /// Of the entry that was applied the least late.
    best: Option<Stopwatch>,
    is_caught_up: bool,
    /// An entry was logged while this process ran, or a [pulse](PULSE) before it joined a leader. So
    /// its clock has missed no outage since.
    has_seen_new: bool,
    has_applied_new: bool,
}

impl Stopwatch {
    pub fn read(self) -> u64 {
        self.ms.saturating_add(millis(self.at.elapsed()))
    }

    fn at_least(self, now: Instant) -> u64 {
        let passed = millis(now.saturating_duration_since(self.at));
        self.ms.saturating_add(passed - passed / DRIFT_PARTS)
    }
}

impl Witness {
    /// Every entry from now on is a new one. If it `follows` another member, the last is recent too.
    pub fn note_caught_up(&mut self, follows: bool) {
        (self.is_caught_up, self.has_seen_new) = (true, follows);
    }

    pub fn note_applied(&mut self, entry: Stopwatch) {
        self.has_seen_new |= self.is_caught_up;
        self.has_applied_new |= self.is_caught_up;
        if self.best.is_none_or(|best| best.at_least(entry.at) <= entry.ms) {
            self.best = Some(entry);
        }
    }

    /// Whether it has applied an entry of a leader that has served while this process ran.
    pub fn has_applied_new(&self) -> bool {
        self.has_applied_new
    }

    /// The engine's time, unless only the time of day can tell how long this member was down.
    pub fn time(&self, now: Instant) -> Option<u64> {
        self.best.filter(|_| self.has_seen_new).map(|best| best.at_least(now))
    }
}

fn millis(time: Duration) -> u64 {
    time.as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_counts_the_time_that_it_has_seen_pass_and_no_other() {
        let (start, mut witness) = (Instant::now(), Witness::default());
        let after = |ms| start + Duration::from_millis(ms);
        witness.note_applied(Stopwatch { ms: 500, at: after(0) });
        witness.note_caught_up(false);
        assert_eq!(witness.time(after(100)), None);

        witness.note_applied(Stopwatch { ms: 9000, at: after(200) });
        // The dead leader's last entry is applied only after the outage.
        witness.note_applied(Stopwatch { ms: 9001, at: after(10_200) });
        assert_eq!(witness.time(after(10_200)), Some(18_990));
    }

    #[test]
    fn a_member_that_has_rejoined_a_running_group_needs_no_time_of_day() {
        let (start, mut witness) = (Instant::now(), Witness::default());
        witness.note_applied(Stopwatch { ms: 500, at: start });
        witness.note_caught_up(true);
        assert_eq!(witness.time(start + Duration::from_millis(100)), Some(600));
    }
}
