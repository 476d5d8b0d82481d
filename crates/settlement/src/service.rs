//! The gRPC service that provers call.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tonic::{Request, Response, Status};
use veil_api::proving::proto::proving_server::Proving;
use veil_api::proving::{CHUNK_BYTES, JobId, LEASE, SLOTS_MAX, Task, proto};
use veil_protocol::SigningKey;
use veil_rpc::{Role, caller_certificate, require_role};

use crate::checks::{Checked, check_batch, check_group};
use crate::dispatch::Report;
use crate::provers::{Claims, WorkerId};
use crate::shared::{Setup, Shared, State};
use crate::stamps::Stamps;

/// Jobs in one report. It is above the batches that can be unsettled within the deadline.
const REPORTED_JOBS_MAX: usize = 16_384;
/// A builder is often a moment behind the one that granted a job.
const CATCH_UP: Duration = Duration::from_millis(250);
const CATCH_UP_POLL: Duration = Duration::from_millis(10);

type Chunks = BoxStream<'static, Result<proto::Chunk, Status>>;

pub(crate) struct Service {
    shared: Arc<Shared>,
    stamps: Stamps,
}

impl Service {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, stamps: Stamps::new(Instant::now()) }
    }

    fn operator_key(&self) -> Option<Arc<SigningKey>> {
        let Setup { statuses, operator_keys, .. } = &self.shared.setup;
        operator_keys.get(&statuses.borrow().as_ref()?.status.operator)
    }

    async fn wait_for<T>(&self, find: impl Fn(&State) -> Option<T>) -> Result<T, Status> {
        let since = Instant::now();
        loop {
            let found = find(&self.shared.state.lock());
            match found {
                Some(found) => return Ok(found),
                None if since.elapsed() < CATCH_UP => tokio::time::sleep(CATCH_UP_POLL).await,
                None => {
                    return Err(Status::not_found("this builder does not have the job's input"));
                }
            }
        }
    }

    async fn witness(&self, job: JobId) -> Result<Chunks, Status> {
        let witness = self.wait_for(|State { tracker, pending_proofs }| {
            pending_proofs.witnesses.get(&job.first).filter(|_| tracker.knows(&job)).cloned()
        });
        Ok(chunks(witness.await?))
    }

    /// Each member is encoded when its turn comes, so a slow reader holds only one.
    async fn members(&self, job: JobId) -> Result<Chunks, Status> {
        let members = self.wait_for(|State { tracker, pending_proofs }| {
            pending_proofs
                .statements_of(&job)
                .zip(pending_proofs.proofs_of(&job))
                .filter(|_| tracker.knows(&job))
        });
        let ((statements, proofs), encoders) = (members.await?, self.shared.encoders.clone());
        let encoded = stream::iter(statements.into_iter().zip(proofs)).then(move |(of, proof)| {
            encoders.clone().run(move || chunks(veil_chain::encode(&(&*of, &proof[..])).into()))
        });
        Ok(encoded.map_err(Status::from).try_flatten().boxed())
    }
}

#[tonic::async_trait]
impl Proving for Service {
    type FetchStream = Chunks;

    async fn check_in(
        &self,
        request: Request<proto::Report>,
    ) -> Result<Response<proto::Instructions>, Status> {
        let now = Instant::now();
        let made_at = request.get_ref().stamp.and_then(|it| self.stamps.date_report(now, it));
        let report =
            read_report(worker_of(&request, request.get_ref().worker)?, request.into_inner())?;
        let leading = self.shared.setup.leads();
        let tracker = &mut self.shared.state.lock().tracker;
        let instructions = match made_at.is_some_and(|at| now - at > LEASE) {
            // The prover may be long gone, and trades would be admitted on its word.
            true => Default::default(),
            false => tracker.check_in(Instant::now(), &report, leading),
        };
        Ok(Response::new(proto::Instructions {
            start: JobId::to_wire(instructions.start),
            abandon: JobId::to_wire(instructions.abandon),
            deliver: JobId::to_wire(instructions.deliver),
            final_batches: tracker.ledger().finalized,
            leading,
            stamp: self.stamps.at(now),
        }))
    }

    async fn fetch(&self, request: Request<proto::Job>) -> Result<Response<Chunks>, Status> {
        require_role(&request, &[Role::Prover])?;
        let job = JobId::try_from(request.into_inner())?;
        Ok(Response::new(match job.task {
            Task::Prove => self.witness(job).await?,
            Task::Aggregate => self.members(job).await?,
        }))
    }

    async fn deliver(
        &self,
        request: Request<proto::Delivery>,
    ) -> Result<Response<proto::Delivered>, Status> {
        let worker = worker_of(&request, request.get_ref().worker)?;
        let proto::Delivery { job, proof, took_ms, voucher, .. } = request.into_inner();
        let job = JobId::try_from(job.unwrap_or_default())?;
        let statements = {
            let State { tracker, pending_proofs } = &*self.shared.state.lock();
            let is_barred = tracker.dispatcher.provers.is_barred(Instant::now(), worker);
            pending_proofs.statements_of(&job).filter(|_| !is_barred && tracker.takes(worker, &job))
        };
        let Some(statements) = statements else { return Ok(Response::new(Default::default())) };
        let (verifier, operator) = (self.shared.setup.verifier, self.operator_key());
        let checking = move || match job.task {
            Task::Prove => {
                check_batch(verifier, operator.as_deref(), &job, &statements[0], &proof, &voucher)
            }
            Task::Aggregate => check_group(verifier, &statements, &proof),
        };
        let checked = self.shared.checks.clone().run(checking).await?;

        let (batch, batches, task) = (job.first, job.end - job.first, job.task);
        let State { tracker, pending_proofs } = &mut *self.shared.state.lock();
        let checked = checked.map_err(|violation| {
            tracing::warn!(batch, ?task, worker = worker.run, %violation, "a prover returned a wrong proof");
            tracker.dispatcher.bar(Instant::now(), worker);
            Status::invalid_argument(violation.to_string())
        })?;
        let voucher = match &checked {
            Checked::Batch { voucher, .. } => voucher.clone(),
            Checked::Group(_) => Bytes::new(),
        };
        if tracker.knows(&job)
            && tracker.proven(Instant::now(), worker, &job, Duration::from_millis(took_ms.into()))
        {
            match checked {
                Checked::Batch { proof, .. } => {
                    tracing::info!(batch, worker = worker.run, took_ms, "proven");
                    pending_proofs.proofs.insert(batch, proof);
                    pending_proofs.witnesses.retain(|batch, _| tracker.needs_witness(*batch));
                }
                Checked::Group(proof) => {
                    tracing::info!(batch, batches, worker = worker.run, took_ms, "aggregated");
                    pending_proofs.groups.insert(job, Arc::new(proof));
                }
            }
            self.shared.news.notify_one();
        }
        Ok(Response::new(proto::Delivered { voucher }))
    }
}

/// Fails unless the caller is a prover.
fn worker_of<T>(request: &Request<T>, run: u64) -> Result<WorkerId, Status> {
    require_role(request, &[Role::Prover])?;
    let fingerprint = caller_certificate(request).expect("a role comes from a certificate");
    let start = fingerprint.first_chunk().expect("a fingerprint has 32 bytes");
    Ok(WorkerId { certificate: u64::from_le_bytes(*start), run })
}

fn read_report(worker: WorkerId, report: proto::Report) -> Result<Report, Status> {
    let proto::Report {
        slots,
        proof_cost_ms,
        working,
        mut finished,
        name,
        room,
        is_short_of_cores,
        ..
    } = report;
    if slots as usize > SLOTS_MAX || working.len() > REPORTED_JOBS_MAX {
        return Err(Status::invalid_argument("the report has too many slots or jobs"));
    }
    // A prover learns which proofs it may drop only from the answer, so it must get one.
    finished.truncate(REPORTED_JOBS_MAX);
    let proof_cost = Duration::from_millis(proof_cost_ms.into());
    Ok(Report {
        worker,
        claims: Claims { name, slots: slots as usize, proof_cost, is_short_of_cores },
        room: room as usize,
        working: JobId::from_wire(working)?,
        finished: JobId::from_wire(finished)?,
    })
}

fn chunks(mut rest: Bytes) -> Chunks {
    let next = move || (!rest.is_empty()).then(|| rest.split_to(rest.len().min(CHUNK_BYTES)));
    stream::iter(std::iter::from_fn(next).map(|bytes| Ok(proto::Chunk { bytes }))).boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prover_that_holds_too_many_proofs_is_still_heard() {
        let jobs = || (0..).map(|number| JobId::of_batch(number, [0; 32]));
        let finished = JobId::to_wire(jobs().take(REPORTED_JOBS_MAX + 1));
        let worker = WorkerId { certificate: 1, run: 1 };
        let report = read_report(worker, proto::Report { finished, ..Default::default() }).unwrap();
        assert!(report.finished.into_iter().eq(jobs().take(REPORTED_JOBS_MAX)));
    }
}
