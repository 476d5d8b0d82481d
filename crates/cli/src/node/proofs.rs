//! The proof system that a program's nodes use.

use veil_prover::Engine;
use veil_settlement::ProofCheck;

/// `veil` has only [`Proofs::REAL`]. Audits and imports check real proofs in every program.
pub struct Proofs {
    pub engine: Engine,
    pub by_builders: ProofCheck,
    pub by_ledgers: veil_chain::Check,
}

impl Proofs {
    pub const REAL: Self = Self {
        engine: Engine::REAL,
        by_builders: ProofCheck::REAL,
        by_ledgers: veil_proof::verify_posted,
    };
}
