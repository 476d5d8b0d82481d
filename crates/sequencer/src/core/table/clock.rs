//! The time that a leader puts into the table's entries.
//!
//! Deadlines and timers go by it. So a new leader goes on from the log's time, and only steers towards
//! its own time of day, which may be wrong.

use std::time::{Duration, Instant};

use veil_market::Time;

/// It runs fast or slow by at most one part in this many.
const SLEW_PARTS: u32 = 100;
/// It does not run fast once it is this far past the ledger's latest block.
const LEAD_MAX: Duration = Duration::from_secs(15);

#[derive(Clone, Copy)]
pub struct LogClock {
    pub time: Time,
    pub at: Instant,
}

impl LogClock {
    /// `ledger` is when the ledger's replicas say that they made their latest block. The clock steps
    /// forward to a time that both they and `wall` have passed, as after a machine was suspended.
    /// It also steps into the charter's `cycle`, whatever its own date is. `ledger` is zero if unknown.
    pub fn read(&self, now: Instant, wall: Duration, ledger: Duration, cycle: u32) -> Time {
        let elapsed = now - self.at;
        let steady = self.time + elapsed;
        if steady.cycle() < cycle {
            let date = if ledger.is_zero() { wall } else { wall.clamp(ledger, ledger + LEAD_MAX) };
            return Time(0).in_cycle(cycle) + date;
        }
        let slew = elapsed / SLEW_PARTS;
        let start = Time(0).in_cycle(steady.cycle());
        let goal = (start + wall).min(steady.max(start + ledger + LEAD_MAX));
        let steered = goal.clamp(steady - slew, steady + slew);
        steered.max(start + wall.min(ledger))
    }

    /// It never steps back.
    pub fn step_to(&mut self, time: Time, now: Instant) {
        *self = Self { time: time.max(self.time + (now - self.at)), at: now };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_wall_clock_moves_it_only_slowly_unless_the_ledger_agrees() {
        let seconds = Duration::from_secs;
        let clock = LogClock { time: Time(0) + seconds(5000), at: Instant::now() };
        let after_100_s = |wall, ledger| {
            clock.read(clock.at + seconds(100), seconds(wall), seconds(ledger), 0).millis() / 1000
        };
        assert_eq!(after_100_s(5100, 5090), 5100);
        assert_eq!(after_100_s(9000, 5090), 5101);
        assert_eq!(after_100_s(9000, 5080), 5100);
        assert_eq!(after_100_s(1000, 5090), 5099);
        assert_eq!(after_100_s(5100, 9000), 5100);
        assert_eq!(after_100_s(9000, 8990), 8990);
    }

    #[test]
    fn it_enters_the_charters_cycle_near_the_ledgers_date_and_never_leaves_it() {
        let seconds = Duration::from_secs;
        let time = |date, cycle| Time(0).in_cycle(cycle) + seconds(date);
        let clock = LogClock { time: time(9000, 1), at: Instant::now() };
        let read = |wall, cycle| clock.read(clock.at, seconds(wall), seconds(5000), cycle);
        let stepped = [5003, 9000, 1000].map(|wall| read(wall, 2));
        assert_eq!(stepped, [5003, 5015, 5000].map(|date| time(date, 2)));
        // A ledger that was imported from an export has no time until its next block.
        assert_eq!(clock.read(clock.at, seconds(5003), Duration::ZERO, 2), time(5003, 2));
        assert_eq!([0, 1].map(|cycle| read(5003, cycle)), [clock.time; 2]);
    }
}
