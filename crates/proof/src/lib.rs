//! Proves and verifies batches.
//!
//! A batch's proof is two STARKs: a zero-knowledge one for its legs, and a plain one for the
//! nullifier set. [`verify`] checks both, with everything that needs no proof. It holds no secret
//! and is a pure function of public data. `docs/circuit.md` describes the circuits.

mod meter;
mod nullifiers;
mod private;
mod stark;
#[cfg(test)]
mod tests;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{
    Encoded, Format, InboxEntry, PostedBatch, RollupState, Rules, Statement, Violation, Witness,
};

use crate::meter::Meter;
pub use crate::stark::{ProverFault, Security};

/// No batch's proof is longer than this.
pub const MAX_PROOF_BYTES: usize = 2 * stark::MAX_PROOF_BYTES;

/// A batch's proof, and the CPU time that it took.
#[derive(Clone, Debug)]
pub struct Proven {
    /// For [`PostedBatch::proof`].
    pub proof: Vec<u8>,
    /// Spent on the two STARKs.
    pub real_cpu: Duration,
    /// With the top-up.
    pub total_cpu: Duration,
}

/// Why [`prove`] gave no proof.
#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    /// Trying again with the same witness cannot help.
    #[error("the witness does not fit its batch: {0}")]
    BadWitness(&'static str),
    /// The caller asked to stop.
    #[error("proving was cancelled")]
    Cancelled,
    /// The machine or the proof library failed.
    #[error(transparent)]
    Fault(#[from] ProverFault),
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

#[derive(BorshSerialize, BorshDeserialize)]
struct Proof {
    private: Vec<u8>,
    nullifiers: Vec<u8>,
}

impl Encoded for Proof {
    const FORMAT: Format = Format { name: "proof", version: 1, bytes_max: MAX_PROOF_BYTES };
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
    let meter = Meter::start();
    let statement = &witness.statement;
    let carry_on = || if cancelled() { Err(ProveError::Cancelled) } else { Ok(()) };
    check_derived(statement)?;

    carry_on()?;
    let nullifiers = nullifiers::prove(statement, &witness.nullifiers)?;
    carry_on()?;
    let private = private::prove(witness)?;
    let proof = Proof { private, nullifiers }.encode();
    let real_cpu = meter.used();

    let cost = meter::cost_of(statement.batch.actions.len(), cost_per_2000);
    meter.top_up(cost, carry_on)?;
    Ok(Proven { proof, real_cpu, total_cpu: meter.used() })
}

/// Checks only the two STARKs (rule B6), for a statement from [`RollupState::advance`].
pub fn verify_proof(statement: &Statement, proof: &[u8]) -> Result<(), Violation> {
    let proof = Proof::decode(proof).map_err(|error| Violation::BadProof(error.to_string()))?;
    let rejected = |part| move |error| Violation::BadProof(format!("{part}: {error}"));
    nullifiers::verify(statement, &proof.nullifiers).map_err(rejected("nullifiers"))?;
    private::verify(statement, &proof.private).map_err(rejected("legs"))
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
    verify_posted(&statement, posted)?;
    Ok(Verified(statement))
}

/// Checks the signatures and the proof of `posted`, whose statement came from [`RollupState::advance`].
pub fn verify_posted(statement: &Statement, posted: &PostedBatch) -> Result<(), Violation> {
    statement.check_signatures(&posted.signature)?;
    verify_proof(statement, &posted.proof)
}

/// How hard it is to forge a proof of `statement`: the level of the weaker STARK.
pub fn security(statement: &Statement) -> Result<Security, ProverFault> {
    let (private, nullifiers) = (private::security(statement)?, nullifiers::security(statement)?);
    Ok(Security {
        conjectured_bits: private.conjectured_bits.min(nullifiers.conjectured_bits),
        proven_bits: private.proven_bits.min(nullifiers.proven_bits),
    })
}

/// A decoded statement could hold any counts, and those size the prover's tables.
fn check_derived(statement: &Statement) -> Result<(), ProveError> {
    let Statement { rules, parent, inbox, batch, .. } = statement;
    match parent.advance(rules, inbox.clone(), batch.clone()) {
        Ok(derived) if derived == *statement => Ok(()),
        _ => Err(ProveError::BadWitness("its statement does not follow from the batch")),
    }
}
