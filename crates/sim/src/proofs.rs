//! The proof systems that a run can have.

use veil_prover::Engine;
use veil_settlement::ProofCheck;
use veil_stand_in::{BY_BUILDERS, BY_LEDGERS, ENGINE};

/// Everything in a cluster that makes or checks a proof.
#[derive(Clone, Copy)]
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

    pub const STAND_IN: Self =
        Self { engine: ENGINE, by_builders: BY_BUILDERS, by_ledgers: BY_LEDGERS };

    /// The same, with nodes that accept any proof. This is a planted defect.
    pub fn unchecked(self) -> Self {
        let by_builders =
            ProofCheck { batch: |_, _| Ok(()), group: |_, _| Ok(()), ..self.by_builders };
        Self { by_builders, by_ledgers: |_, _| Ok(()), ..self }
    }
}
