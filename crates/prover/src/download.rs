//! Fetches what jobs work on, and starts them.
//!
//! Downloads run one at a time, the most urgent first. Side by side on a slow link, all would end
//! when the last does.

use std::sync::Arc;
use std::time::Instant;

use veil_api::proving::JobId;

use crate::builder::in_turn;
use crate::builders::Builders;
use crate::engine::Engine;
use crate::worker::Worker;

/// Never returns. A job whose download fails drops out of the next report.
pub(crate) async fn run(builders: &Builders, worker: &Arc<Worker>, engine: Engine) {
    loop {
        let slot = worker.next_download().await;
        let (job, since) = (slot.job, Instant::now());
        let fetching = slot.abandoned.run_until_cancelled(fetch(builders, job));
        let Some(input) = fetching.await.flatten() else { continue };
        let slot = slot.downloaded(since.elapsed());
        let proof_cost = worker.proof_cost;
        let working = async move {
            veil_host::give_way();
            let outcome = engine.work(job, input, proof_cost, &slot.abandoned);
            // A simulated proof takes its time here.
            tokio::task::yield_now().await;
            slot.finish(outcome);
        };
        // It needs a thread of its own, because a lowered priority cannot be raised again.
        if let Err(error) = veil_host::thread("prover", working) {
            tracing::error!(batch = job.first, %error, "cannot start a thread");
        }
    }
}

async fn fetch(builders: &Builders, job: JobId) -> Option<Vec<u8>> {
    let mut failure = None;
    for source in in_turn(builders.all()) {
        match source.fetch(job).await {
            Ok(input) => return Some(input),
            Err(status) => failure = Some(status),
        }
    }
    let reason = failure.as_ref().map_or("none answers", |status| status.message());
    tracing::warn!(batch = job.first, reason, "no builder gave the job's input");
    None
}
