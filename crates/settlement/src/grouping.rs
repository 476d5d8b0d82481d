//! Which proven batches share a proof, and when a group stops waiting for more.
//!
//! Only the leader forms groups, and always from the ledger's head. So a new leader, or a reorg, needs
//! nothing but the batches' own proofs.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::proving::{JobId, Task};
use veil_proof::GROUP_ROWS_MAX;

use crate::batches::{Batches, Built};
use crate::jobs::Jobs;
use crate::outlook::OPEN_BLOCKS_MAX;
use crate::speed::{Pace, Work};

/// The most batches in a group. Even with the largest heads, this many fit the ledger's limit for a
/// group's proof.
const BATCHES_MAX: usize = 24;
/// With very short blocks, groups are kept small enough to aggregate in this many.
const AGGREGATING_BLOCKS_MAX: u32 = 3;
/// A batch that is still in no block at this age has met an outage or a backlog.
const BEHIND_BLOCKS: u32 = OPEN_BLOCKS_MAX + 2;
/// The time allowed for a finished group to be checked and sent to the ledger.
const POSTING_MARGIN: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy)]
pub struct Group {
    pub id: JobId,
    pub closed_at: Instant,
    pub proven_at: Option<Instant>,
}

/// When the ledger makes its blocks.
#[derive(Debug, Clone, Copy)]
pub struct Rhythm {
    pub last_block: Instant,
    pub block_time: Duration,
    /// The age of the oldest batch that is in no block.
    pub oldest_age: Duration,
}

impl Rhythm {
    pub fn is_behind(&self) -> bool {
        self.oldest_age > self.block_time * BEHIND_BLOCKS
    }

    /// The most rows that a group should have. When settlement is behind, one long job would keep
    /// the oldest receipts waiting and admission shut, so the work is cut up for several provers.
    pub fn rows_max(&self, pace: Pace) -> usize {
        let mut sizes = (0..4).map(|halvings| GROUP_ROWS_MAX >> halvings);
        let limit = self.block_time * if self.is_behind() { 1 } else { AGGREGATING_BLOCKS_MAX };
        sizes
            .find(|rows| pace.time_for(Work::of_group(*rows)) <= limit)
            .unwrap_or(GROUP_ROWS_MAX >> 4)
    }

    /// The last moment to start `aggregating` for the first block that can be reached from `since`.
    /// Until then, waiting for more batches delays none.
    fn last_call(&self, since: Instant, aggregating: Duration) -> Instant {
        let lead = aggregating + POSTING_MARGIN.min(self.block_time / 4);
        let earliest = (since + lead).saturating_duration_since(self.last_block);
        let blocks = earliest.div_duration_f64(self.block_time).ceil() as u32;
        self.last_block + self.block_time * blocks - lead
    }
}

#[derive(Default)]
pub struct Groups {
    /// By first batch. Those that the ledger's head has passed are kept for a reorg.
    closed: BTreeMap<u64, Group>,
    /// The first batch of the open group, and since when it has been waiting for others.
    gathering: Option<(u64, Instant)>,
}

impl Groups {
    /// The groups that follow one another from batch `first`.
    pub fn line(&self, first: u64) -> impl Iterator<Item = &Group> {
        std::iter::successors(self.closed.get(&first), |group| self.closed.get(&group.id.end))
    }

    /// The first batch from `first` on that is in no group of the line.
    pub fn end_of_line(&self, first: u64) -> u64 {
        self.line(first).last().map_or(first, |group| group.id.end)
    }

    pub fn proven(&mut self, now: Instant, id: &JobId) {
        self.closed.entry(id.first).and_modify(|group| group.proven_at = Some(now));
    }

    /// Forgets the groups that start among the first `batches`, which are final.
    pub fn finalized(&mut self, batches: u64) {
        self.closed = self.closed.split_off(&batches);
    }

    /// Gives up the groups with no proof that `is_stale` picks, and their `jobs`.
    pub fn cancel(&mut self, jobs: &mut Jobs, is_stale: impl Fn(&JobId) -> bool) {
        self.closed.retain(|_, group| group.proven_at.is_some() || !is_stale(&group.id));
        jobs.retain(|id| self.closed.get(&id.first).is_some_and(|group| group.id == *id));
    }

    /// Closes every group that is ready, after the ledger's `included` batches, and adds its job to
    /// `jobs`. `proving` tells when the other batches should be proven.
    pub fn close_ready(
        &mut self,
        now: Instant,
        included: u64,
        rhythm: Rhythm,
        batches: &Batches,
        (proving, jobs): (&Jobs, &mut Jobs),
    ) {
        self.cancel(jobs, |id| id.first < included);
        let rows_max = rhythm.rows_max(jobs.pace());
        let aggregating = jobs.pace().time_for(Work::of_group(rows_max));
        loop {
            let first = self.end_of_line(included);
            let mut members = self.fitting(first, batches, rows_max);
            let unproven = members.iter().position(|built| !batches[&built.id.first].is_proven());
            let next = unproven.and_then(|place| proving.expected(now, &members[place].id));
            members.truncate(unproven.unwrap_or(members.len()));
            let Some(last) = members.last() else { return };

            let gathering = self.gathering.filter(|(open, _)| *open == first);
            let (_, since) = *self.gathering.insert(gathering.unwrap_or((first, now)));
            if next.is_some_and(|next| next.max(now) < rhythm.last_call(since, aggregating)) {
                return;
            }
            let id = JobId { task: Task::Aggregate, first, ..last.id };
            jobs.add(id, Work::of_group(members.iter().map(|built| built.rows).sum()), true);
            self.closed.insert(first, Group { id, closed_at: now, proven_at: None });
            self.gathering = None;
        }
    }

    /// The batches from `first` on that one group has room for. It stops short of a group that exists
    /// already, so that a gap costs only its own proof.
    fn fitting(&self, first: u64, batches: &Batches, rows_max: usize) -> Vec<Built> {
        let end = self.closed.range(first..).next().map_or(u64::MAX, |(next, _)| *next);
        let mut rows = 0;
        let members = (first..end).take(BATCHES_MAX).map_while(|number| {
            let built = batches.get(&number)?.built;
            rows += built.rows;
            (number == first || rows <= rows_max).then_some(built)
        });
        members.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_an_outage_no_group_takes_longer_than_a_block() {
        let pace = Pace::of(Work::FULL_GROUP, Duration::from_secs(5));
        let rows_max = |block_s, age_blocks: u32| {
            let block_time = Duration::from_secs(block_s);
            let oldest_age = block_time * age_blocks;
            Rhythm { last_block: Instant::now(), block_time, oldest_age }.rows_max(pace)
        };
        assert_eq!([rows_max(2, 12), rows_max(2, 21)], [GROUP_ROWS_MAX, GROUP_ROWS_MAX / 4]);
        assert_eq!([rows_max(12, 12), rows_max(12, 21)], [GROUP_ROWS_MAX; 2]);
    }
}
