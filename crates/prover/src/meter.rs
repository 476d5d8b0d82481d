//! Raises the cost of a proof to a calibrated figure, with work metered on the CPU clock.
//!
//! The work is real hashing, so a prover that shares its core or is paused takes longer, as a
//! costlier proof system would. A sleep would let one core serve any number of batches at once.

use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The number of actions that a proof cost is quoted for.
const REFERENCE_ACTIONS: u32 = 2_000;

/// Hashes between looks at the clock and at the caller's wish to stop: well under a millisecond.
const HASHES_PER_ROUND: usize = 4_096;

/// Measures the CPU time of the thread that started it.
pub struct Meter {
    start: Duration,
}

impl Meter {
    /// Starts at zero.
    pub fn start() -> Self {
        Self { start: thread_cpu_time() }
    }

    /// The CPU time so far.
    pub fn used(&self) -> Duration {
        thread_cpu_time() - self.start
    }

    /// Hashes until the thread has used `cost` in all, or until `carry_on` fails.
    pub fn top_up<E>(&self, cost: Duration, carry_on: impl Fn() -> Result<(), E>) -> Result<(), E> {
        let mut link = [0; blake3::OUT_LEN];
        while self.used() < cost {
            carry_on()?;
            for _ in 0..HASHES_PER_ROUND {
                link = black_box(blake3::hash(&link).into());
            }
        }
        Ok(())
    }
}

/// What the proof of a batch of `actions` is topped up to. A thirtieth of `cost_per_2000` is left for
/// its share of its group's proof, which costs about that much.
pub fn cost_of(actions: usize, cost_per_2000: Duration) -> Duration {
    (cost_per_2000 - cost_per_2000 / 30).saturating_mul(u32::try_from(actions).unwrap_or(u32::MAX))
        / REFERENCE_ACTIONS
}

fn thread_cpu_time() -> Duration {
    cpu_time(ClockId::ThreadCPUTime)
}

pub(crate) fn process_cpu_time() -> Duration {
    cpu_time(ClockId::ProcessCPUTime)
}

fn cpu_time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("CPU time is never negative")
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_smaller_batch_pays_in_proportion() {
        let cost = Duration::from_secs(30);
        assert_eq!(cost_of(2_000, cost), Duration::from_secs(29));
        assert_eq!(cost_of(1, cost), Duration::from_micros(14_500));
        assert_eq!(cost_of(0, cost), Duration::ZERO);
    }

    #[test]
    fn time_off_the_processor_does_not_count_toward_the_cost() {
        let cost = Duration::from_millis(50);
        let meter = Meter::start();
        std::thread::sleep(2 * cost);
        assert!(meter.used() < cost);
        meter.top_up(cost, || Ok::<_, ()>(())).unwrap();
        assert!(meter.used() >= cost);
    }

    #[test]
    fn the_top_up_stops_when_cancelled() {
        let rounds = Cell::new(0);
        let carry_on = || if rounds.replace(rounds.get() + 1) < 3 { Ok(()) } else { Err("stop") };
        assert_eq!(Meter::start().top_up(Duration::MAX, carry_on), Err("stop"));
    }
}
