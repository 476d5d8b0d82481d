//! How far the builder has come, and how fast it gets through batches.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::speed::{Pace, Work};

/// For a full batch. It counts as one more sample, so that a few small batches do not set the pace.
const ASSUMED: Duration = Duration::from_millis(400);
/// Several seconds of a busy builder, so that one slow batch does not shut admission.
const SAMPLES: usize = 64;

#[derive(Default)]
pub struct Building {
    /// The number after the last batch that is built.
    pub built: u64,
    /// The same for those that it could be building.
    started: u64,
    /// Since when the next batch has been first in line.
    busy_since: Option<Instant>,
    samples: VecDeque<(Work, Duration)>,
}

impl Building {
    /// The trees are those after `batches`.
    pub fn resume(&mut self, batches: u64) {
        (self.built, self.started, self.busy_since) = (batches, batches, None);
    }

    /// Batch `number` is sealed, and there is room for its witness. Its download counts from here.
    pub fn start(&mut self, now: Instant, number: u64) {
        self.started = self.started.max(number + 1);
        self.busy_since.get_or_insert(now);
    }

    pub fn finish(&mut self, now: Instant, number: u64, work: Work) {
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front((work, self.in_hand(now)));
        self.built = number + 1;
        self.busy_since = (self.started > self.built).then_some(now);
    }

    /// The mean, with the batch in hand, so that a builder that hangs looks ever slower.
    pub fn pace(&self, now: Instant) -> Pace {
        let start = (Work::FULL, ASSUMED + self.in_hand(now));
        let (work, took) = self.samples.iter().fold(start, |a, b| (a.0 + b.0, a.1 + b.1));
        Pace::of(work, took)
    }

    /// How long the next batch has been first in line.
    pub fn in_hand(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.busy_since.unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn full_batch_ms(building: &Building, now: Instant) -> u128 {
        building.pace(now).time_for(Work::FULL).as_millis()
    }

    #[test]
    fn the_pace_counts_neither_queueing_nor_idling_but_does_count_a_hang() {
        let (mut building, mut now) = (Building::default(), Instant::now());
        for burst in [0..50, 50..100] {
            now += Duration::from_secs(60);
            burst.clone().for_each(|number| building.start(now, number));
            for number in burst {
                now += Duration::from_millis(100);
                building.finish(now, number, Work::FULL);
            }
        }
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(65)), 104);
        building.start(now, 100);
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(65)), 1104);
    }
}
