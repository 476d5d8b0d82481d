//! The batches that wait for the sequencer's tree builder, and how fast it gets through them.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use crate::posting_cost::PostingCost;
use crate::speed::{Pace, Work};

/// For a full batch. It counts as one more sample, so that a few small batches do not set the pace.
const ASSUMED: Duration = Duration::from_millis(400);
/// Several seconds of a busy builder, so that one slow write does not shut admission.
const SAMPLES: usize = 64;

/// A batch that takes no more actions, and has no statement yet.
#[derive(Debug, Clone, Copy)]
pub struct Unbuilt {
    pub work: Work,
    pub cost: PostingCost,
    pub since: Instant,
}

#[derive(Default)]
pub struct Building {
    queue: BTreeMap<u64, Unbuilt>,
    last_built: Option<Instant>,
    samples: VecDeque<(Work, Duration)>,
}

impl Building {
    pub fn add(&mut self, number: u64, batch: Unbuilt) {
        self.queue.entry(number).or_insert(batch);
    }

    /// Returns when the batch began to wait, unless it came from a snapshot.
    pub fn built(&mut self, now: Instant, number: u64) -> Option<Instant> {
        // A snapshot from the leader can skip some.
        self.queue = self.queue.split_off(&number);
        let batch = self.queue.remove(&number)?;
        self.samples.truncate(SAMPLES - 1);
        self.samples.push_front((batch.work, self.turn_so_far(now, &batch)));
        self.last_built = Some(now);
        Some(batch.since)
    }

    /// Forgets the first `batches`, which are final.
    pub fn finalized(&mut self, batches: u64) {
        self.queue = self.queue.split_off(&batches);
    }

    /// The batches from `first` on, the oldest first.
    pub fn waiting(&self, first: u64) -> impl Iterator<Item = &Unbuilt> {
        self.queue.range(first..).map(|(_, batch)| batch)
    }

    /// The mean, with the batch in hand, so that a builder that hangs looks ever slower.
    pub fn pace(&self, now: Instant) -> Pace {
        let in_hand = self.waiting(0).next().map(|batch| self.turn_so_far(now, batch));
        let start = (Work::FULL, ASSUMED + in_hand.unwrap_or_default());
        let (work, took) = self.samples.iter().fold(start, |a, b| (a.0 + b.0, a.1 + b.1));
        Pace::of(work, took)
    }

    /// How long the oldest `batch` has been first in line.
    fn turn_so_far(&self, now: Instant, batch: &Unbuilt) -> Duration {
        now.saturating_duration_since(self.last_built.unwrap_or(batch.since).max(batch.since))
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
        let cost = PostingCost::of(0);
        for burst in [0..50, 50..100] {
            now += Duration::from_secs(60);
            let batch = Unbuilt { work: Work::FULL, cost, since: now };
            burst.clone().for_each(|number| building.add(number, batch));
            for number in burst {
                now += Duration::from_millis(100);
                assert_eq!(building.built(now, number), Some(batch.since));
            }
        }
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(65)), 104);
        building.add(100, Unbuilt { work: Work::FULL, cost, since: now });
        assert_eq!(full_batch_ms(&building, now + Duration::from_secs(65)), 1104);
    }
}
