//! What settlement needs of the proof system, and its checks on what provers return.

use std::sync::Arc;

use bytes::Bytes;
use veil_proof::GroupProof;
use veil_protocol::{Statement, Violation};

/// The checks on what provers return. Only a simulator has any but [`ProofCheck::REAL`], and the
/// ledger makes its own.
#[derive(Clone, Copy)]
pub struct ProofCheck {
    pub batch: fn(&Statement, &[u8]) -> Result<(), Violation>,
    pub group: fn(&[&Statement], &GroupProof) -> Result<(), Violation>,
    /// The rows that a batch takes in its group's proof.
    pub rows: fn(&Statement) -> usize,
}

impl ProofCheck {
    pub const REAL: Self = Self {
        batch: veil_proof::verify_batch,
        group: veil_proof::verify_group,
        rows: veil_proof::group_rows,
    };
}

pub(crate) enum Checked {
    Batch(Bytes),
    Group(GroupProof),
}

pub(crate) fn check_batch(
    verifier: ProofCheck,
    statement: &Statement,
    proof: &[u8],
) -> Result<Checked, Violation> {
    (verifier.batch)(statement, proof)?;
    // A copy, or the proof would keep its request's whole buffer until it is final.
    Ok(Checked::Batch(Bytes::copy_from_slice(proof)))
}

pub(crate) fn check_group(
    verifier: ProofCheck,
    statements: &[Arc<Statement>],
    proof: &[u8],
) -> Result<Checked, Violation> {
    let proof = borsh::from_slice(proof).map_err(|error| Violation::BadProof(error.to_string()))?;
    (verifier.group)(&Vec::from_iter(statements.iter().map(Arc::as_ref)), &proof)?;
    Ok(Checked::Group(proof))
}
