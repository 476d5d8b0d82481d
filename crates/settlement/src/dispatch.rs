//! Who works on what, and the pool's capacity.
//!
//! Every builder runs this on the provers' own reports, so a new leader starts with the full picture.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use veil_api::proving::{JobId, REAL_PROVING, Task};

use crate::jobs::Jobs;
use crate::provers::{Claims, Provers, WorkerId};
use crate::speed::{Pace, Work};

/// Assumed for a full group until groups have been timed.
const AGGREGATING: Duration = Duration::from_secs(5);
/// An idle prover takes over another's job after this many times the reported cost of a full batch.
const PATIENCE_BATCHES: u32 = 3;
/// A prover's slots count in full unless it reports a cost of over this many times the pool's.
const SLOWNESS_BORNE: u32 = 2;

pub struct Report {
    pub worker: WorkerId,
    pub claims: Claims,
    /// The most jobs that it can start now.
    pub room: usize,
    pub working: BTreeSet<JobId>,
    pub finished: BTreeSet<JobId>,
}

/// The state of the pool, for admission and for operators.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct Pool {
    /// The slots of the workers that answer.
    pub slots: usize,
    /// Those that admission can count on: not stuck, and mostly seen to deliver.
    pub trusted_slots: usize,
    pub pace: Pace,
    pub group_pace: Pace,
    /// The slot time that the open jobs still need.
    pub backlog: Duration,
}

pub struct Dispatcher {
    pub provers: Provers,
    pub batches: Jobs,
    pub groups: Jobs,
    /// When a pool in which nobody delivered last gave its first proof.
    first_proof_at: Option<Instant>,
}

impl Dispatcher {
    /// For receipts that are due within `deadline`.
    pub fn new(deadline: Duration) -> Self {
        Self {
            provers: Provers::default(),
            batches: Jobs::new(deadline),
            groups: Jobs::new(deadline),
            first_proof_at: None,
        }
    }

    pub fn wants(&self, id: &JobId) -> bool {
        self.batches.get(id).or_else(|| self.groups.get(id)).is_some()
    }

    /// Ends the leases of workers that are down or barred, and updates the paces.
    pub fn refresh(&mut self, now: Instant) {
        let up: BTreeSet<_> = self.provers.up(now).map(|(worker, _)| worker).collect();
        self.batches.end_leases(now, |worker| !up.contains(&worker));
        self.groups.end_leases(now, |worker| !up.contains(&worker));
        let cost = self.assumed_cost(now);
        for jobs in [&mut self.batches, &mut self.groups] {
            jobs.set_patience(cost.saturating_mul(PATIENCE_BATCHES));
        }
        let assumed = Pace::of(Work::FULL, cost);
        // One proof for each slot, to notice a slowdown within a round.
        self.batches.estimate(now, assumed, self.slots(now));
        // Provers that are slow at batches will be as slow at their first groups.
        let slowness = self.batches.pace().times_slower_than(assumed).max(1.0);
        self.groups.estimate(now, Pace::of(Work::FULL_GROUP, AGGREGATING.mul_f64(slowness)), 0);
    }

    /// Returns whether the worker may work.
    pub fn take_report(&mut self, now: Instant, report: &Report) -> bool {
        let Report { worker, claims, working, finished, .. } = report;
        let is_up = self.provers.check_in(now, *worker, claims);
        let holds = |id: &JobId| is_up && (working.contains(id) || finished.contains(id));
        self.batches.take_report(now, *worker, holds);
        self.groups.take_report(now, *worker, holds);
        is_up
    }

    /// Up to `count` jobs from batch `first` on. Groups come first, since settlement is in order and
    /// they are of older batches.
    pub fn grant(
        &mut self,
        now: Instant,
        worker: WorkerId,
        first: u64,
        count: usize,
    ) -> Vec<JobId> {
        let mut granted = Vec::new();
        if self.provers.may_aggregate(now, worker) {
            granted = self.groups.grant(now, worker, first, count);
        } else if count > 0 {
            // The prover that overtook this one may have done so only to get all the groups for
            // itself.
            granted.extend(self.groups.grant_if_kept(now, worker, first));
        }
        granted.extend(self.batches.grant(now, worker, first, count - granted.len()));
        granted
    }

    /// Records a verified proof, which the worker says `took` this long. Returns whether it is the
    /// job's first.
    pub fn finish(&mut self, now: Instant, worker: WorkerId, id: &JobId, took: Duration) -> bool {
        let is_batch = id.task == Task::Prove;
        if is_batch && !self.any_delivers(now) {
            self.first_proof_at = Some(now);
        }
        if let Some(job) = self.batches.get(id) {
            let round = self.batches.pace().time_for(Work::FULL);
            self.provers.note_proof(now, worker.certificate, job.work, round);
        }
        let jobs = if is_batch { &mut self.batches } else { &mut self.groups };
        let beaten = jobs.finish(now, worker, id, took, self.provers.get(worker));
        for &slower in beaten.iter().flatten() {
            self.provers.update(slower, |prover| match id.task {
                Task::Prove => prover.delivers = false,
                Task::Aggregate => prover.held_up_group(now),
            });
        }
        self.provers.update(worker, |prover| {
            prover.delivers |= is_batch;
            prover.proofs += u64::from(is_batch && beaten.is_some());
        });
        // The worker asks for its next job at once, and others' jobs must not look overdue by the old pace.
        self.refresh(now);
        beaten.is_some()
    }

    /// Takes all jobs from a worker whose proof was wrong.
    pub fn bar(&mut self, now: Instant, worker: WorkerId) {
        self.provers.bar(now, worker);
        self.refresh(now);
    }

    /// The pool, counting the jobs from batch `first` on.
    pub fn pool(&self, now: Instant, first: u64) -> Pool {
        let any_delivers = self.any_delivers(now);
        let believed = |worker| !any_delivers || self.provers.delivers(worker);
        let working = self.working_slots(now, first);
        // A slow prover is still better than none.
        let any_slot = self.trusted_slots(now, first, working.clone()).min(1);
        let trusted_slots =
            self.trusted_slots(now, first, self.at_pace(now, working)).max(any_slot);
        Pool {
            slots: self.slots(now),
            trusted_slots: trusted_slots.min(self.provers.credible_slots(now)),
            pace: self.batches.pace(),
            group_pace: self.groups.pace(),
            backlog: self.batches.backlog(now, first, believed)
                + self.groups.backlog(now, first, believed),
        }
    }

    fn trusted_slots(&self, now: Instant, first: u64, working: BTreeMap<WorkerId, usize>) -> usize {
        let slots_where = |delivers| {
            let chosen = working.iter().filter(|(id, _)| self.provers.delivers(**id) == delivers);
            chosen.map(|(_, slots)| slots).sum::<usize>()
        };
        let (shown, claimed) = (slots_where(true), slots_where(false));
        // A prover's slots are only its own claim until it returns a proof. With this cap, receipts
        // are still on time if every such claim is false.
        match self.any_delivers(now) {
            true => (shown + claimed.min(shown / 2)).max(self.first_round(now, first, working)),
            false => self.plausible_slots(now, &working),
        }
    }

    /// What the `working` slots are worth at the pool's pace. That is a median, so it hides a starved half.
    fn at_pace(
        &self,
        now: Instant,
        mut working: BTreeMap<WorkerId, usize>,
    ) -> BTreeMap<WorkerId, usize> {
        let usual = self.assumed_cost(now).max(self.batches.pace().time_for(Work::FULL));
        let borne = usual.saturating_mul(SLOWNESS_BORNE);
        for (worker, prover) in self.provers.up(now) {
            let speed = borne.div_duration_f64(prover.claims.proof_cost.max(borne));
            working
                .entry(worker)
                .and_modify(|slots| *slots = (*slots as f64 * speed).round() as usize);
        }
        working
    }

    fn assumed_cost(&self, now: Instant) -> Duration {
        self.provers.claimed_cost(now).max(REAL_PROVING)
    }

    fn any_delivers(&self, now: Instant) -> bool {
        self.provers.up(now).any(|(_, prover)| prover.delivers)
    }

    /// The slots of a new pool that still count after its first proof. That proof says nothing against
    /// the others, so each counts for as long as the batch that it then held is on schedule. A prover
    /// with one slot may have been spared its trial, so it has a round in which to deliver.
    fn first_round(
        &self,
        now: Instant,
        first: u64,
        mut working: BTreeMap<WorkerId, usize>,
    ) -> usize {
        let early = self.batches.on_schedule(now, first);
        let early = early.filter(|lease| Some(lease.since) <= self.first_proof_at);
        let mut early = BTreeSet::from_iter(early.map(|lease| lease.worker));
        let round = self.batches.pace().time_for(Work::FULL);
        if let Some(proven_at) = self.first_proof_at.filter(|at| now - *at <= round) {
            let provers = self.provers.up(now);
            let spared =
                provers.filter(|(_, it)| it.claims.slots == 1 && it.known_since <= proven_at);
            early.extend(spared.map(|(worker, _)| worker));
        }
        working.retain(|worker, _| early.contains(worker) || self.provers.delivers(*worker));
        self.plausible_slots(now, &working)
    }

    /// A new pool has only claims to go by, so none counts for more than twice the usual one.
    fn plausible_slots(&self, now: Instant, working: &BTreeMap<WorkerId, usize>) -> usize {
        let (most, working) = (2 * self.provers.usual_slots(now), Vec::from_iter(working));
        let by_certificate = working.chunk_by(|a, b| a.0.certificate == b.0.certificate);
        by_certificate.map(|runs| most.min(runs.iter().map(|(_, slots)| **slots).sum())).sum()
    }

    /// Each worker's slots that are not stuck.
    fn working_slots(&self, now: Instant, first: u64) -> BTreeMap<WorkerId, usize> {
        let mut working: BTreeMap<_, _> =
            self.provers.up(now).map(|(worker, prover)| (worker, prover.claims.slots)).collect();
        for worker in self.batches.stuck(now, first).chain(self.groups.stuck(now, first)) {
            working.entry(worker).and_modify(|slots| *slots = slots.saturating_sub(1));
        }
        working
    }

    fn slots(&self, now: Instant) -> usize {
        self.provers.up(now).map(|(_, prover)| prover.claims.slots).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prover_that_was_beaten_to_a_group_gets_one_that_the_winner_leaves() {
        let (mut dispatcher, start) = (Dispatcher::new(Duration::from_secs(50)), Instant::now());
        let [honest, thief] = [1, 2].map(WorkerId::from);
        let id = JobId { task: Task::Aggregate, ..JobId::of_batch(0, [0; 32]) };
        dispatcher.groups.add(id, Work::FULL_GROUP, true);
        let granted_at = (0..120).find(|&second| {
            let now = start + Duration::from_secs(second);
            for worker in [honest, thief] {
                dispatcher.provers.check_in(now, worker, &Claims::default());
            }
            dispatcher.provers.update(thief, |prover| prover.delivers = true);
            dispatcher.provers.update(honest, |prover| prover.held_up_group(start));
            dispatcher.refresh(now);
            dispatcher.grant(now, honest, 0, 1) == [id]
        });
        assert_eq!(granted_at, Some(26));
    }
}
