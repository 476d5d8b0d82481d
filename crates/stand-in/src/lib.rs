//! A stand-in for the proof system, which would otherwise take nearly all of a run's time.
//!
//! A proof is a hash of its statement, so one that is damaged or is for another batch is still
//! rejected. It shows nothing about the witness. Only `veil-sim` and `veil-unproven` may contain it.

use std::time::Duration;

use veil_proof::GroupProof;
use veil_protocol::{PostedProof, Statement, Violation, hash_of};
use veil_prover::Engine;
use veil_settlement::ProofCheck;

/// Large enough to be posted in pieces when the post limit is low.
const QUERIES_BYTES: usize = 12 << 10;
const PROVING_TIME: Duration = Duration::from_millis(400);

pub const ENGINE: Engine = Engine {
    prove_batch: |witness, _| Ok(take_time(proof_of(&witness.statement))),
    aggregate: |members, _| {
        let heads = members.iter().map(|(_, proof)| proof.to_vec()).collect();
        Ok(take_time(GroupProof { heads, queries: vec![0; QUERIES_BYTES] }))
    },
    uses_cores: false,
};

/// A prover whose every proof is wrong.
pub const LIAR: Engine = Engine {
    prove_batch: |_, _| Ok(take_time(vec![0; 32])),
    aggregate: |members, _| {
        let heads = vec![vec![0; 32]; members.len()];
        Ok(take_time(GroupProof { heads, queries: vec![0; QUERIES_BYTES] }))
    },
    uses_cores: false,
};

pub const BY_BUILDERS: ProofCheck = ProofCheck {
    batch: check,
    group: |statements, proof| check_heads(statements.iter().copied(), &proof.heads),
    rows: |_| veil_proof::GROUP_ROWS_MAX / 16,
};

pub const BY_LEDGERS: veil_chain::Check = |statements, proof| {
    let PostedProof::Group(group) = proof else { return Err(wrong()) };
    statements.iter().try_for_each(Statement::check_leg_signatures)?;
    check_heads(statements.iter(), &group.heads)
};

fn take_time<T>(proof: T) -> T {
    std::thread::sleep(PROVING_TIME.mul_f64(rand::random_range(0.25..1.0)));
    proof
}

fn proof_of(statement: &Statement) -> Vec<u8> {
    hash_of("veil/simulator/proof", statement).into()
}

fn check(statement: &Statement, proof: &[u8]) -> Result<(), Violation> {
    (proof == proof_of(statement)).then_some(()).ok_or_else(wrong)
}

fn check_heads<'a>(
    statements: impl Iterator<Item = &'a Statement>,
    heads: &[Vec<u8>],
) -> Result<(), Violation> {
    statements.map(proof_of).eq(heads.iter().cloned()).then_some(()).ok_or_else(wrong)
}

fn wrong() -> Violation {
    Violation::BadProof("it is not the hash of its statement".into())
}
