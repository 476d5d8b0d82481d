//! A builder's metrics. They are read at each scrape.

use std::sync::Arc;

use veil_monitor::{Monitor, Samples};
use veil_settlement::{Pipeline, Progress};

use crate::sequencers::Sequencers;

pub fn report_to(monitor: &Monitor, pipeline: Pipeline, sequencers: Arc<Sequencers>) {
    monitor.sample(move |samples| {
        let progress = pipeline.status();
        let unbuilt = sequencers.stored_batches().saturating_sub(progress.built);
        samples.gauge("unbuilt_batches", "Batches waiting for this builder", unbuilt);
        samples.flag("posting", "Whether this builder grants jobs and posts", pipeline.leads());
        samples.gauge(
            "unsettled_bytes",
            "Of witnesses, statements and proofs",
            pipeline.unsettled_bytes(),
        );
        report_settlement(&progress, samples);
    });
}

fn report_settlement(progress: &Progress, samples: &mut Samples) {
    let Progress { provers, proving, out_of_order, .. } = *progress;
    samples.gauge("pool_slots", "Batches that the provers can work on at once", provers as u64);
    let trusted = progress.trusted_provers as u64;
    samples.gauge("pool_trusted_slots", "The slots that admission counts on", trusted);
    samples.seconds("full_build_seconds", "Time to build a full batch", progress.full_build());
    samples.gauge("pool_proving", "Batches being proven", proving as u64);
    samples.seconds("full_proof_seconds", "Time to prove a full batch", progress.full_proof());
    samples.gauge("pool_aggregating", "Groups being aggregated", progress.aggregating as u64);
    samples.seconds("full_group_seconds", "Time to aggregate a full group", progress.full_group());
    samples.counter("proofs_out_of_order", "Proofs that overtook an earlier one", out_of_order);
}
