//! A batch that is posted by itself.

use std::time::Duration;

use veil_protocol::{
    Encoded, Format, InboxEntry, PostedBatch, RollupState, Rules, Statement, Violation, Witness,
};

use crate::meter::{self, Meter};
use crate::{GroupProof, ProveError, nullifiers, parts, private, v1, verify_group};

/// No batch's proof is longer than this.
pub const MAX_PROOF_BYTES: usize = v1::PROOF_BYTES_MAX;

impl Encoded for GroupProof {
    const FORMAT: Format = Format { name: "proof", version: 2, bytes_max: MAX_PROOF_BYTES };
}

/// A batch's proof, and the CPU time that it took.
#[derive(Clone, Debug)]
pub struct Proven {
    /// For [`PostedBatch::proof`].
    pub proof: Vec<u8>,
    /// Spent on the STARKs.
    pub real_cpu: Duration,
    /// With the top-up.
    pub total_cpu: Duration,
}

/// A statement that has passed every check. Only [`verify`] makes one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified(Statement);

impl Verified {
    /// What the batch does.
    pub fn statement(&self) -> &Statement {
        &self.0
    }
}

/// Proves a batch on the calling thread, then hashes until that thread has used `cost_per_2000` of
/// CPU time for every 2,000 actions.
///
/// `cancelled` is asked before each STARK, and about every millisecond of the top-up.
pub fn prove(
    witness: &Witness,
    cost_per_2000: Duration,
    cancelled: impl Fn() -> bool,
) -> Result<Proven, ProveError> {
    let (meter, statement) = (Meter::start(), &witness.statement);
    let carry_on = || if cancelled() { Err(ProveError::Cancelled) } else { Ok(()) };
    crate::batch::check_derived(statement)?;
    carry_on()?;
    let nullifiers = nullifiers::prove_v1(witness)?;
    carry_on()?;
    let proof = v1::Proof {
        private: private::prove_with(&v1::Hiding, statement.digest(), witness)?,
        nullifiers,
    };
    let real_cpu = meter.used();

    let cost = meter::cost_of(statement.batch.actions.len(), cost_per_2000);
    meter.top_up(cost, carry_on)?;
    Ok(Proven { proof: proof.encode(), real_cpu, total_cpu: meter.used() })
}

/// Checks only the proof (rule B6), for a statement from [`RollupState::advance`].
pub fn verify_proof(statement: &Statement, proof: &[u8]) -> Result<(), Violation> {
    match proof.first() {
        Some(2) => verify_group(&[statement], &parts::decode(proof)?),
        _ => v1::verify_proof(statement, proof),
    }
}

/// Checks that `posted` is a valid step from `parent` that consumes the entries `inbox`: its header,
/// its signatures and its proof.
pub fn verify(
    rules: &Rules,
    parent: &RollupState,
    inbox: Vec<InboxEntry>,
    posted: &PostedBatch,
) -> Result<Verified, Violation> {
    let statement = parent.advance(rules, inbox, posted.batch.clone())?;
    statement.check_signatures(&posted.signature)?;
    verify_proof(&statement, &posted.proof)?;
    Ok(Verified(statement))
}
