//! Lists the unsettled batches and the provers, for operators.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use veil_api::overview::{BATCHES_LISTED, BatchProgress, BatchStage, JobProgress, Overview};
use veil_protocol::DEADLINE_BLOCKS;

use crate::roster::Roster;
use crate::tracker::{Tracker, Unsettled};

pub fn overview<C>(tracker: &mut Tracker<C>, roster: &mut Roster, now: Instant) -> Overview {
    let progress = tracker.progress(now);
    let dispatcher = tracker.dispatcher();
    let (workers, provers): (Vec<_>, _) =
        roster.list(now, |worker| dispatcher.is_barred(worker)).into_iter().unzip();
    let positions: HashMap<_, _> = workers.into_iter().zip(0..).collect();

    let describe = |batch: &Unsettled<C>| {
        let number = batch.id.batch;
        let jobs: Vec<_> = (dispatcher.holders(number))
            .filter_map(|(worker, since, work)| {
                Some(JobProgress {
                    prover: *positions.get(&worker)?,
                    ran_ms: millis(now - since),
                    expected_ms: millis(progress.pace.time_for(work)),
                })
            })
            .collect();
        let stage = match batch.proven_at {
            _ if number < progress.included => BatchStage::Included,
            Some(_) => BatchStage::Proven,
            None if jobs.is_empty() => BatchStage::Sealed,
            None => BatchStage::Proving,
        };
        let (deadline, age_ms) = (batch.height + DEADLINE_BLOCKS, millis(now - batch.sealed_at));
        BatchProgress { number, stage, actions: batch.actions, deadline, age_ms, jobs }
    };
    Overview {
        batches: tracker.unsettled().take(BATCHES_LISTED).map(describe).collect(),
        provers,
        oldest_age_ms: millis(progress.oldest_age),
        full_proof_ms: millis(progress.full_proof()),
        out_of_order: progress.out_of_order,
    }
}

fn millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}
