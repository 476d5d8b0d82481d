//! How long proofs take, as measured.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use veil_proof::GROUP_ROWS_MAX;
use veil_protocol::BATCH_ACTIONS_MAX;

/// What a full batch is taken to need of a group's proof, until one has been built.
pub const FULL_BATCH_ROWS: usize = 26_200;

const SAMPLES_MIN: usize = 8;
const SAMPLES_MAX: usize = 128;

/// The size of a job. A full batch and a full group are both about 2,000.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Work(u32);

impl Work {
    pub const FULL: Self = Self::of(BATCH_ACTIONS_MAX, 0);
    pub const FULL_GROUP: Self = Self::of_group(GROUP_ROWS_MAX);

    /// The work of proving a batch, in actions. Even the smallest proof costs about as much as 50.
    pub const fn of(actions: usize, inbox_entries: usize) -> Self {
        Self((50 + actions + inbox_entries / 8) as u32)
    }

    /// The work of aggregating one group.
    pub const fn of_group(rows: usize) -> Self {
        Self::of_rows(rows.next_power_of_two())
    }

    /// The work of aggregating `rows`, in groups with no padding.
    pub const fn of_rows(rows: usize) -> Self {
        Self(rows.div_ceil(128) as u32)
    }

    /// Small proofs, above all those of deposits alone, cost far less than their share of a full one.
    fn is_telling(self) -> bool {
        self.0 >= Self::FULL.0 / 2
    }

    pub fn full_batches(self) -> usize {
        (self.0 / Self::FULL.0) as usize
    }
}

impl std::ops::Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// Wall time for each unit of [`Work`], on one slot or in the builder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Pace(Duration);

impl Pace {
    pub fn of(work: Work, took: Duration) -> Self {
        Self(took / work.0)
    }

    pub fn time_for(self, work: Work) -> Duration {
        self.0 * work.0
    }

    pub fn times_slower_than(self, other: Self) -> f64 {
        self.0.div_duration_f64(other.0)
    }

    /// The most actions in one batch that `time` is enough for.
    pub fn actions_in(self, time: Duration) -> usize {
        let work = time.div_duration_f64(self.0) as usize;
        work.saturating_sub(Work::of(0, 0).0 as usize).min(BATCH_ACTIONS_MAX)
    }
}

impl std::ops::Add for Pace {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

/// Recent timings. Old ones expire. Otherwise one slow period could keep admission closed, and no
/// new job would correct the pace.
pub struct Timings {
    samples: VecDeque<(Instant, Work, Pace)>,
    lifetime: Duration,
}

impl Timings {
    pub fn new(lifetime: Duration) -> Self {
        Self { samples: VecDeque::new(), lifetime }
    }

    pub fn record(&mut self, now: Instant, work: Work, took: Duration) {
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        self.samples.push_back((now, work, Pace::of(work, took)));
    }

    /// The median by work of the last `lookback` or so, so that one paused prover does not sway it.
    ///
    /// A small pool takes minutes for that many, so a slowdown counts once it has shown in half a full
    /// batch for each of `lookback` slots.
    pub fn pace(&self, now: Instant, assumed: Pace, lookback: usize) -> Pace {
        let (steady, mut work) = (lookback.max(SAMPLES_MIN), 0);
        let enough = self.samples.iter().rev().take(steady).position(|(_, one, _)| {
            work += one.0 as usize;
            work * 2 >= lookback * Work::FULL.0 as usize
        });
        let latest = enough.filter(|_| lookback > 0).map_or(steady, |place| place + 1);
        self.median(now, assumed, steady).max(self.median(now, assumed, latest))
    }

    /// Whether a recent job was large enough to show the pace of a full one.
    pub fn has_timed(&self, now: Instant) -> bool {
        self.samples.iter().any(|(at, work, _)| now - *at <= self.lifetime && work.is_telling())
    }

    fn median(&self, now: Instant, assumed: Pace, count: usize) -> Pace {
        let assumed = (assumed, Work::of(50, 0));
        let latest = self.samples.iter().rev().take(count);
        let recent = latest.filter(|(at, ..)| now - *at <= self.lifetime);
        let credible = |&(_, work, pace): &(_, Work, Pace)| {
            (if work.is_telling() { pace } else { pace.max(assumed.0) }, work)
        };
        let mut samples: Vec<_> = recent.map(credible).chain([assumed]).collect();
        samples.sort_by_key(|(pace, _)| *pace);
        let mut below = samples.iter().map(|(_, work)| i64::from(work.0)).sum::<i64>() / 2;
        let median = samples.iter().find(|(_, work)| {
            below -= i64::from(work.0);
            below < 0
        });
        median.expect("the weights add up to more than their half").0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COST: Duration = Duration::from_secs(30);

    fn full_batch_s(timings: &Timings, now: Instant) -> u64 {
        timings.pace(now, Pace::of(Work::FULL, COST), 32).time_for(Work::FULL).as_secs_f64().round()
            as u64
    }

    #[test]
    fn measurements_replace_the_assumption_until_they_lapse() {
        let (start, mut timings) = (Instant::now(), Timings::new(Duration::from_secs(600)));
        assert_eq!(full_batch_s(&timings, start), 30);
        for took in [44, 45, 900] {
            timings.record(start, Work::FULL, Duration::from_secs(took));
        }
        assert_eq!(full_batch_s(&timings, start), 45);
        assert_eq!(full_batch_s(&timings, start + Duration::from_secs(601)), 30);
    }

    #[test]
    fn quick_proofs_of_deposits_do_not_make_full_batches_look_quick() {
        let (start, mut timings) = (Instant::now(), Timings::new(Duration::from_secs(600)));
        for _ in 0..20 {
            timings.record(start, Work::of(0, 4096), Duration::from_millis(30));
        }
        assert_eq!(full_batch_s(&timings, start), 30);
        for _ in 0..8 {
            timings.record(start, Work::FULL, Duration::from_secs(11));
        }
        assert_eq!(full_batch_s(&timings, start), 11);
    }

    #[test]
    fn a_lone_slot_that_slows_down_sets_the_pace_with_its_first_slow_batch() {
        let (now, mut timings) = (Instant::now(), Timings::new(Duration::from_secs(600)));
        (0..8).for_each(|_| timings.record(now, Work::FULL, COST));
        timings.record(now, Work::FULL, 5 * COST);
        let pace = |slots| timings.pace(now, Pace::of(Work::FULL, COST), slots);
        assert_eq!([1, 8].map(pace), [5 * COST, COST].map(|took| Pace::of(Work::FULL, took)));
    }
}
