//! What settlement needs of the proof system.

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
