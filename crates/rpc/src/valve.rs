//! Decides when a queue takes more work, so that it absorbs bursts and stalls but lets no delay stand.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The wait that an overloaded queue is held to, on top of the least time that service takes.
const DELAY_MAX: Duration = Duration::from_millis(40);
/// So few may always wait: turning work away would not make them much quicker.
const WAITING_MIN: usize = 32;
/// A queue with too long a delay is looked at this often. One stall makes it grow once, and a burst
/// leaves it shrinking, so it is overloaded if it grows twice running or stands for a second.
const PERIOD: Duration = Duration::from_millis(60);
const GROWING_PERIODS: u32 = 2;
const STANDING_PERIODS: u32 = 16;
/// An overload is over when nothing has been turned away for this long.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);
/// What can be served is judged by the best of one to two of these. The latest figure would fall with
/// each hiccup and each time that the valve shut, and so keep it shutting.
const PEAK_MEMORY: Duration = Duration::from_millis(500);
/// The least service time is remembered for one to two of these, so that it follows a longer route.
const BASE_MEMORY: Duration = Duration::from_secs(30);
/// Keeps a queue that never drains from passing off its own delay as distance.
const BASE_MAX: Duration = Duration::from_millis(200);

/// The door of one queue.
///
/// It shuts and opens in stretches, and turns away only the newest work. Actions build on each other,
/// so refusing one here and there would doom nearly all of those that were let in.
pub struct Valve {
    /// What left the queue within the allowed delay, and its sum.
    served: VecDeque<(Instant, usize)>,
    served_sum: usize,
    /// The greatest such sum: as much as may wait.
    peak: Greatest<usize>,
    /// The least service time.
    base: Greatest<Reverse<Duration>>,
    excess: Option<Excess>,
    overloaded_until: Instant,
    shut: bool,
}

/// How a queue has gone since it was last short enough.
struct Excess {
    looked: Instant,
    waiting: usize,
    periods: u32,
    growing_periods: u32,
}

/// The greatest value seen in this generation and the one before.
struct Greatest<T> {
    generations: [Option<T>; 2],
    since: Instant,
    memory: Duration,
}

impl Valve {
    /// An open valve.
    pub fn new(now: Instant) -> Self {
        Self {
            served: VecDeque::new(),
            served_sum: 0,
            peak: Greatest::new(PEAK_MEMORY, now),
            base: Greatest::new(BASE_MEMORY, now),
            excess: None,
            overloaded_until: now,
            shut: false,
        }
    }

    /// Whether one more may join those `waiting`.
    pub fn admits(&mut self, waiting: usize, now: Instant) -> bool {
        self.shut = match self.shut {
            true => waiting > self.allowance() / 4,
            false => now < self.overloaded_until && waiting > self.allowance(),
        };
        if self.shut {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
        !self.shut
    }

    /// Records that `count` have left the queue, and that `waiting` remain.
    pub fn served(&mut self, count: usize, waiting: usize, now: Instant) {
        self.served.push_back((now, count));
        self.served_sum += count;
        let horizon = DELAY_MAX + self.base.get().unwrap_or_default().0.min(BASE_MAX);
        while let Some((_, old)) = self.served.pop_front_if(|(at, _)| *at + horizon <= now) {
            self.served_sum -= old;
        }
        self.peak.see(self.served_sum, now);
        if waiting <= self.allowance() {
            self.excess = None;
        } else if self.excess.get_or_insert(Excess::new(waiting, now)).is_overload(waiting, now) {
            self.overloaded_until = now + OVERLOAD_MEMORY;
        }
    }

    /// Records how long a whole service took. Only a queue whose server is far away needs this.
    pub fn took(&mut self, time: Duration, now: Instant) {
        self.base.see(Reverse(time), now);
    }

    fn allowance(&self) -> usize {
        self.peak.get().unwrap_or(0).max(WAITING_MIN)
    }
}

impl<T: Copy + Ord> Greatest<T> {
    fn new(memory: Duration, now: Instant) -> Self {
        Self { generations: [None; 2], since: now, memory }
    }

    fn see(&mut self, value: T, now: Instant) {
        if now >= self.since + self.memory {
            (self.generations, self.since) = ([None, self.generations[0]], now);
        }
        self.generations[0] = self.generations[0].max(Some(value));
    }

    fn get(&self) -> Option<T> {
        self.generations[0].max(self.generations[1])
    }
}

impl Excess {
    fn new(waiting: usize, now: Instant) -> Self {
        Self { looked: now, waiting, periods: 0, growing_periods: 0 }
    }

    fn is_overload(&mut self, waiting: usize, now: Instant) -> bool {
        if now >= self.looked + PERIOD {
            let growing_periods = if waiting > self.waiting { self.growing_periods + 1 } else { 0 };
            *self = Self { looked: now, waiting, periods: self.periods + 1, growing_periods };
        }
        self.growing_periods >= GROWING_PERIODS || self.periods >= STANDING_PERIODS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, Default)]
    struct Run {
        served: usize,
        refused: usize,
        /// How often the valve shut.
        stretches: usize,
        /// The longest wait of those served in the last second.
        last_wait_ms: u64,
    }

    /// Ten seconds of offering and serving so many each millisecond, none sooner than `distance_ms`.
    fn simulate(
        offered: impl Fn(u64) -> usize,
        capacity: impl Fn(u64) -> usize,
        distance_ms: u64,
    ) -> Run {
        let start = Instant::now();
        let (mut valve, mut queue, mut run) = (Valve::new(start), VecDeque::new(), Run::default());
        for milli in 0..10_000 {
            let now = start + Duration::from_millis(milli);
            for _ in 0..offered(milli) {
                let was_shut = valve.shut;
                if valve.admits(queue.len(), now) {
                    queue.push_back(milli);
                } else {
                    run.refused += 1;
                    run.stretches += usize::from(!was_shut);
                }
            }
            for _ in 0..capacity(milli) {
                let Some(since) = queue.pop_front_if(|since| *since + distance_ms <= milli) else {
                    break;
                };
                valve.took(Duration::from_millis(milli - since), now);
                valve.served(1, queue.len(), now);
                run.served += 1;
                if milli >= 9000 {
                    run.last_wait_ms = run.last_wait_ms.max(milli - since);
                }
            }
        }
        run
    }

    #[test]
    fn a_burst_that_drains_within_a_second_is_not_refused() {
        let run = simulate(|milli| if milli % 2000 == 0 { 8000 } else { 1 }, |_| 10, 0);
        assert_eq!((run.refused, run.last_wait_ms), (0, 0), "{run:?}");
    }

    #[test]
    fn a_stall_as_long_as_an_election_is_not_refused() {
        let run = simulate(|_| 10, |milli| if milli % 3000 < 2300 { 20 } else { 0 }, 4);
        assert_eq!(run.refused, 0, "{run:?}");
    }

    #[test]
    fn distance_is_not_taken_for_a_queue() {
        let run = simulate(|milli| if milli / 1000 == 5 { 30 } else { 10 }, |_| 40, 80);
        assert_eq!((run.refused, run.last_wait_ms), (0, 80), "{run:?}");
    }

    #[test]
    fn a_lasting_overload_uses_all_the_capacity_and_leaves_only_a_short_delay() {
        for offered in [11, 13, 20, 100] {
            let run = simulate(|_| offered, |_| 10, 4);
            assert!(run.refused > 0 && run.served >= 99_000, "{offered}: {run:?}");
            assert!(run.last_wait_ms <= 50, "{offered}: {run:?}");
            assert!(run.refused / run.stretches > 300, "{offered} flickers: {run:?}");
        }
    }

    #[test]
    fn a_slow_server_has_no_long_queue_either() {
        let run = simulate(|_| 1, |milli| usize::from(milli % 10 == 0), 0);
        assert!(run.served >= 990 && run.last_wait_ms <= 500, "{run:?}");
    }

    #[test]
    fn light_traffic_is_not_refused_for_a_stall_or_a_distance() {
        let light = |milli| usize::from(milli % 5 == 0);
        let stalls = simulate(light, |milli| if milli % 3000 < 2300 { 20 } else { 0 }, 4);
        assert_eq!((stalls.refused, simulate(light, |_| 20, 180).refused), (0, 0));
    }

    #[test]
    fn a_server_that_works_in_fits_is_seen_to_be_overloaded() {
        let run = simulate(|_| 20, |milli| if milli % 200 < 20 { 50 } else { 0 }, 0);
        assert!(run.refused >= 145_000 && run.last_wait_ms <= 400, "{run:?}");
    }

    #[test]
    fn hiccups_do_not_keep_an_overload_going() {
        let hiccups = |milli| if milli % 100 < 30 { 0 } else { 20 };
        let refused =
            |later| simulate(|milli| if milli < 1000 { 50 } else { later }, hiccups, 4).refused;
        assert!(refused(10) <= refused(0) + 1000, "{} against {}", refused(10), refused(0));
    }

    #[test]
    fn bursts_are_absorbed_again_once_an_overload_is_over() {
        let overload = |milli| if milli < 3000 { 30 } else { 1 };
        let then_a_burst = |milli| if milli == 6000 { 5000 } else { overload(milli) };
        let refused = |run: Run| run.refused;
        assert_eq!(
            refused(simulate(then_a_burst, |_| 10, 0)),
            refused(simulate(overload, |_| 10, 0))
        );
    }
}
