//! The proofs in the ledger that release 0.2.0 wrote.

use std::sync::Mutex;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_chain::{ChainState, Verifier, export};
use veil_protocol::{PostedBatch, PostedProof, RulesVersion};

use super::*;

const EXPORT: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures/0.2.0/ledger.export");

/// Each batch that has legs, as the ledger's rules put it to the verifier.
static SETTLED: LazyLock<Vec<(Statement, PostedBatch)>> = LazyLock::new(|| {
    static SEEN: Mutex<Vec<(Statement, PostedBatch)>> = Mutex::new(Vec::new());
    let verifier = Verifier::without_threads(|statements, proof| {
        let PostedProof::Single(posted) = proof else { panic!("that release had no groups") };
        SEEN.lock().unwrap().push((statements[0].clone(), *posted.clone()));
        verify_posted(statements, proof)
    });
    let bytes = std::fs::read(EXPORT).unwrap();
    let (genesis, blocks) = export::Reader::new(&bytes[..]).unwrap();
    let mut state = ChainState::genesis(&genesis);
    for block in blocks {
        state.replay(&block.unwrap(), &verifier).unwrap();
    }
    let mut settled = std::mem::take(&mut *SEEN.lock().unwrap());
    settled.retain(|(statement, _)| !statement.batch.actions.is_empty());
    assert!(!settled.is_empty());
    settled
});

fn verdict(statement: &Statement, posted: PostedBatch) -> Result<(), Violation> {
    verify_posted(std::slice::from_ref(statement), &PostedProof::Single(posted.into()))
}

#[test]
fn b6_an_old_proof_holds_only_for_the_circuit_of_the_first_rules() {
    for (mut statement, posted) in SETTLED.clone() {
        assert_eq!(verdict(&statement, posted.clone()), Ok(()));
        statement.rules.version = RulesVersion::Second;
        assert!(matches!(verdict(&statement, posted), Err(Violation::BadProof(_))));
    }
}

#[test]
fn s3_rejects_an_old_batch_that_the_operator_did_not_sign() {
    let (statement, mut posted) = SETTLED[0].clone();
    posted.signature.scalar[0] ^= 1;
    assert_eq!(verdict(&statement, posted), Err(Violation::UnsignedBatch));
}

#[test]
fn b6_rejects_a_damaged_old_proof_without_a_panic() {
    let ((statement, honest), mut rng) = (&SETTLED[0], StdRng::seed_from_u64(1));
    for round in 0..300 {
        let mut posted = honest.clone();
        let at = rng.random_range(0..posted.proof.len());
        match round % 4 {
            0 => posted.proof.truncate(at),
            1 => posted.proof.insert(at, rng.random()),
            _ => posted.proof[at] ^= 1 << rng.random_range(0..8),
        }
        let error = verdict(statement, posted).unwrap_err().to_string();
        assert!(!error.contains("broke the verifier"), "round {round}");
    }
}
