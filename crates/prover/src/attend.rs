//! Checks in with one builder, and follows its instructions.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::watch;
use tokio::time::timeout;
use tonic::{Code, Status};
use veil_api::proving::{JobId, proto};

use crate::builder::Builder;
use crate::worker::Worker;

/// The time between check-ins with the leading builder, while a slot is free.
const EAGER_INTERVAL: Duration = Duration::from_millis(100);
/// At other times check-ins only renew leases, and should leave a slow link to the work.
const IDLE_INTERVAL: Duration = Duration::from_millis(400);

/// Never returns.
pub(crate) async fn run(builder: Arc<Builder>, worker: Arc<Worker>) {
    let wanted = watch::Sender::new(BTreeSet::new());
    tokio::join!(check_in(&builder, &worker, &wanted), deliver(&builder, &worker, &wanted));
}

async fn check_in(
    builder: &Builder,
    worker: &Arc<Worker>,
    wanted: &watch::Sender<BTreeSet<JobId>>,
) {
    loop {
        let changed = worker.changed.notified();
        if let Some(instructions) = builder.check_in(worker.report()).await
            && let Err(error) = follow(instructions, worker, wanted)
        {
            tracing::error!(reason = error.message(), "cannot read a builder's instructions");
        }
        let is_eager = builder.is_leading() && worker.room() > 0;
        let _ = timeout(if is_eager { EAGER_INTERVAL } else { IDLE_INTERVAL }, changed).await;
    }
}

fn follow(
    proto::Instructions { start, abandon, deliver, final_batches, .. }: proto::Instructions,
    worker: &Arc<Worker>,
    wanted: &watch::Sender<BTreeSet<JobId>>,
) -> Result<(), Status> {
    worker.discard(|job| job.first < final_batches);
    JobId::from_wire::<Vec<_>>(abandon)?.iter().for_each(|job| worker.abandon(job));
    JobId::from_wire::<Vec<_>>(start)?.into_iter().for_each(|job| worker.accept(job));
    wanted.send_replace(JobId::from_wire(deliver)?);
    Ok(())
}

/// One proof at a time, the most urgent first. The builder asks again for any that it still needs.
async fn deliver(builder: &Builder, worker: &Worker, wanted: &watch::Sender<BTreeSet<JobId>>) {
    let mut asked = wanted.subscribe();
    let mut last_taken = None;
    while asked.changed().await.is_ok() {
        let is_due = |job: &JobId| !worker.awaits_voucher(*job, builder.ahead_for(*job));
        // A check-in that crossed the last delivery still asks for it.
        let job = asked
            .borrow_and_update()
            .iter()
            .copied()
            .filter(is_due)
            .find(|job| Some(*job) != last_taken);
        last_taken = None;
        let Some((job, delivery)) = job.and_then(|job| Some((job, worker.delivery(job)?))) else {
            continue;
        };
        match builder.deliver(delivery).await {
            Ok(voucher) => {
                worker.keep_voucher(job, voucher);
                last_taken = Some(job);
            }
            Err(status) if status.code() == Code::InvalidArgument => {
                let (batch, reason) = (job.first, status.message());
                tracing::error!(batch, reason, "a proof was rejected; check this machine");
                worker.failures.inc();
                // The leader must see it too, or it would go on counting on this machine.
                worker.keep_voucher(job, Bytes::new());
                worker.discard(|held| *held == job && builder.is_leading());
            }
            Err(_) => continue,
        }
        worker.changed.notify_waiters();
    }
}
