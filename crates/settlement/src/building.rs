//! How far the builder has come, and how fast it gets through batches.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use veil_protocol::DEADLINE_BLOCKS;

use crate::speed::{Pace, Work};

/// The assumed time to build a full batch. It counts as one more sample, so that a few small
/// batches do not set the pace.
const ASSUMED: Duration = Duration::from_millis(400);
/// Several seconds of a busy builder, so that one slow batch does not shut admission.
const SAMPLES: usize = 64;

pub struct Building {
    /// The number after the last batch that is built.
    pub built: u64,
    /// The number after the last batch that the builder could be working on.
    started: u64,
    /// Since when the next batch has been first in line.
    busy_since: Option<Instant>,
    samples: VecDeque<(Instant, Work, Duration)>,
    /// A receipt's deadline. A sample expires after this long, and is capped at it. Otherwise one
    /// stall could keep admission closed, and no new batch would ever be timed.
    deadline: Duration,
}

impl Building {
    pub fn new(deadline: Duration) -> Self {
        Self { built: 0, started: 0, busy_since: None, samples: VecDeque::new(), deadline }
    }

    /// Starts again from trees that hold the first `batches`.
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
        self.samples.push_front((now, work, self.in_hand(now).min(self.deadline)));
        self.built = number + 1;
        self.busy_since = (self.started > self.built).then_some(now);
    }

    /// The mean pace, unless the latest batches were slower. It includes the batch that is being
    /// built, so that a builder that hangs looks ever slower.
    pub fn pace(&self, now: Instant) -> Pace {
        let start = (Work::FULL, ASSUMED + self.in_hand(now));
        let recent = self.samples.iter().filter(|(at, ..)| now - *at <= self.deadline);
        let (work, took) = recent.clone().fold(start, |a, b| (a.0 + b.1, a.1 + b.2));
        // The mean takes dozens of batches to follow a slowdown. No batch is more than a full one.
        let mut times = recent.map(|(.., took)| *took);
        let last_two = times.next().min(times.next()).unwrap_or_default();
        Pace::of(work, took).max(Pace::of(Work::FULL, last_two.max(self.holdup(now))))
    }

    /// What one batch takes, if that is over a block and others wait for it. An idle builder has
    /// none, as a stall that has ended would keep out the batch that could show so.
    fn holdup(&self, now: Instant) -> Duration {
        let last = self.samples.front().filter(|(at, ..)| self.busy_since == Some(*at));
        let took = last.map_or(Duration::ZERO, |(.., took)| *took).max(self.in_hand(now));
        if took > self.deadline / DEADLINE_BLOCKS { took } else { Duration::ZERO }
    }

    /// How long the next batch has been first in line.
    pub fn in_hand(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.busy_since.unwrap_or(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE: Duration = Duration::from_secs(600);

    #[test]
    fn a_stall_that_has_ended_counts_for_one_deadline_at_most() {
        let (mut building, start) = (Building::new(DEADLINE), Instant::now());
        let mended = start + 100 * DEADLINE;
        building.start(start, 0);
        building.finish(mended, 0, Work::FULL);
        assert_eq!(full_batch_ms(&building, mended) / 1000, 300);
        assert_eq!(full_batch_ms(&building, mended + 2 * DEADLINE), 399);
    }

    fn full_batch_ms(building: &Building, now: Instant) -> u128 {
        building.pace(now).time_for(Work::FULL).as_millis()
    }

    #[test]
    fn the_pace_counts_neither_queueing_nor_idling_but_does_count_a_hang() {
        let (mut building, mut now) = (Building::new(DEADLINE), Instant::now());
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
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(12)), 289);
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(65)), 64_999);
    }
}
