//! Does one job, on the calling thread.

use std::time::Duration;

use borsh::BorshDeserialize;
use tokio_util::sync::CancellationToken;
use veil_api::proving::{JobId, Task};
use veil_proof::{AggregateError, GroupProof, ProveError};
use veil_protocol::{DecodeError, Encoded, Statement, Witness};

use crate::meter::{Meter, cost_of};

type Cancelled<'a> = &'a dyn Fn() -> bool;
type Members<'a> = &'a [(&'a Statement, &'a [u8])];

/// The proof system. No released program has any but [`Engine::REAL`].
#[derive(Clone, Copy)]
pub struct Engine {
    pub prove_batch: fn(&Witness, Cancelled) -> Result<Vec<u8>, ProveError>,
    pub aggregate: fn(Members, Cancelled) -> Result<GroupProof, AggregateError>,
    /// Whether the CPU clock shows how its jobs are getting on.
    pub uses_cores: bool,
}

/// Why a job gave no proof.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error(transparent)]
    Witness(#[from] DecodeError),
    #[error("cannot read the group's statements and proofs: {0}")]
    Members(#[from] std::io::Error),
    #[error(transparent)]
    Prove(#[from] ProveError),
    #[error(transparent)]
    Aggregate(#[from] AggregateError),
}

impl Engine {
    pub const REAL: Self = Self {
        prove_batch: |witness, cancelled| veil_proof::prove_batch(witness, cancelled),
        aggregate: |members, cancelled| veil_proof::aggregate(members, cancelled),
        uses_cores: true,
    };

    /// The proof for `job`, as it is delivered.
    pub fn work(
        &self,
        job: JobId,
        input: Vec<u8>,
        proof_cost: Duration,
        abandoned: &CancellationToken,
    ) -> Result<Vec<u8>, Failure> {
        let cancelled = || abandoned.is_cancelled();
        match job.task {
            Task::Prove => self.prove(input, proof_cost, &cancelled),
            Task::Aggregate => self.aggregate(input, job, &cancelled),
        }
    }

    fn prove(
        &self,
        input: Vec<u8>,
        cost: Duration,
        cancelled: Cancelled,
    ) -> Result<Vec<u8>, Failure> {
        let meter = Meter::start();
        let witness = Witness::decode(&input)?;
        drop(input);
        let proof = (self.prove_batch)(&witness, cancelled)?;
        let (batch, actions) = (witness.statement.batch.number, witness.actions.len());
        let real_cpu = meter.used();
        let carry_on = || if cancelled() { Err(ProveError::Cancelled) } else { Ok(()) };
        meter.top_up(cost_of(actions, cost), carry_on)?;
        tracing::info!(batch, actions, ?real_cpu, total_cpu = ?meter.used(), "proven");
        Ok(proof)
    }

    fn aggregate(
        &self,
        input: Vec<u8>,
        job: JobId,
        cancelled: Cancelled,
    ) -> Result<Vec<u8>, Failure> {
        let (meter, mut rest) = (Meter::start(), &input[..]);
        let members = job.batches().map(|_| <(Statement, Vec<u8>)>::deserialize(&mut rest));
        let members = members.collect::<Result<Vec<_>, _>>()?;
        drop(input);
        let borrowed: Vec<_> = members.iter().map(|(of, proof)| (of, &proof[..])).collect();
        let proof = borsh::to_vec(&(self.aggregate)(&borrowed, cancelled)?)?;
        tracing::info!(batch = job.first, batches = members.len(), cpu = ?meter.used(), "aggregated");
        Ok(proof)
    }
}
