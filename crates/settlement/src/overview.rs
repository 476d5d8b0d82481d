//! What operators see: counts for status and metrics, and a list of the batches and the provers.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_api::overview::{BATCHES_LISTED, BatchProgress, BatchStage, JobProgress, Overview};
use veil_protocol::DEADLINE_BLOCKS;

use crate::batches::Unsettled;
use crate::jobs::Jobs;
use crate::speed::{Pace, Work};
use crate::tracker::{LedgerView, Tracker};

/// Counts of batches from genesis, and the state of the prover pool.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    pub built: u64,
    pub proven: u64,
    pub included: u64,
    pub finalized: u64,
    /// Jobs that the pool can work on at once.
    pub provers: usize,
    /// The part of that which admission counts on.
    pub trusted_provers: usize,
    /// Batches being proven now.
    pub proving: usize,
    /// Groups being aggregated now. Only the leader knows of any.
    pub aggregating: usize,
    /// Proofs that arrived before an earlier batch's, since this builder started.
    pub out_of_order: u64,
    /// The blocks that the oldest batch not yet included has used of its deadline, as time.
    pub oldest_age: Duration,
    pace: Pace,
    group_pace: Pace,
    build_pace: Pace,
}

impl Progress {
    pub(crate) fn of(tracker: &Tracker, now: Instant) -> Self {
        let LedgerView { included, finalized, .. } = tracker.ledger();
        let (dispatcher, pool) = (&tracker.dispatcher, tracker.dispatcher.pool(now, included));
        let held = |jobs: &Jobs| jobs.from(included).filter(|job| !job.leases.is_empty()).count();
        Self {
            built: tracker.building.built,
            proven: included + tracker.waiting().filter(|batch| batch.is_proven()).count() as u64,
            included,
            finalized,
            provers: pool.slots,
            trusted_provers: pool.trusted_slots,
            proving: held(&dispatcher.batches),
            aggregating: held(&dispatcher.groups),
            out_of_order: tracker.out_of_order,
            oldest_age: tracker.deadline_used(),
            pace: pool.pace,
            group_pace: pool.group_pace,
            build_pace: tracker.building.pace(now),
        }
    }

    /// What a full batch takes to prove, as measured.
    pub fn full_proof(&self) -> Duration {
        self.pace.time_for(Work::FULL)
    }

    /// What a full group takes to aggregate, as measured.
    pub fn full_group(&self) -> Duration {
        self.group_pace.time_for(Work::FULL_GROUP)
    }

    /// What a full batch takes to build, as measured.
    pub fn full_build(&self) -> Duration {
        self.build_pace.time_for(Work::FULL)
    }
}

pub(crate) fn overview(tracker: &mut Tracker, now: Instant) -> Overview {
    let progress = Progress::of(tracker, now);
    let (workers, provers): (Vec<_>, _) = tracker.dispatcher.provers.list(now).into_iter().unzip();
    let positions: BTreeMap<_, _> = workers.into_iter().zip(0..).collect();
    let groups: Vec<_> = tracker.groups.line(progress.included).map(|group| group.id).collect();

    let describe = |(&number, batch): (&u64, &Unsettled)| {
        let (jobs, id) = match groups.iter().find(|group| group.batches().contains(&number)) {
            Some(group) => (&tracker.dispatcher.groups, group),
            None => (&tracker.dispatcher.batches, &batch.built.id),
        };
        let leases = jobs.get(id).into_iter().flat_map(|job| {
            job.leases.iter().filter_map(|lease| {
                Some(JobProgress {
                    prover: *positions.get(&lease.worker)?,
                    ran_ms: millis(now - lease.since),
                    expected_ms: millis(jobs.pace().time_for(job.work)),
                })
            })
        });
        let jobs: Vec<_> = leases.collect();
        let stage = match batch.is_proven() {
            _ if number < progress.included => BatchStage::Included,
            true => BatchStage::Proven,
            false if jobs.is_empty() => BatchStage::Sealed,
            false => BatchStage::Proving,
        };
        let (actions, deadline) =
            (batch.built.actions as u32, batch.built.height + DEADLINE_BLOCKS);
        BatchProgress {
            number,
            stage,
            actions,
            deadline,
            age_ms: millis(now - batch.built_at),
            jobs,
        }
    };
    Overview {
        batches: tracker.batches.iter().take(BATCHES_LISTED).map(describe).collect(),
        provers,
        oldest_age_ms: millis(progress.oldest_age),
        full_proof_ms: millis(progress.full_proof()),
        out_of_order: progress.out_of_order,
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
