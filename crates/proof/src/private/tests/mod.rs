//! Honest proofs of the private statement, and what they are bound to.

mod agreement;
mod cheats;
mod forgeries;
mod hiding;
mod scene;
mod search;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Digest, Frontier, InputSource, PostedAction,
};
use veil_sample::{Mix, Sample};

use self::scene::Scene;
use super::*;
use crate::parts::check_if_claimed;
use crate::stark::{F, InvalidProof, Table};

fn verify(statement: &Statement, proof: &[u8]) -> Result<(), InvalidProof> {
    check_if_claimed(stark(statement), proof, |stark, proof| stark.read(proof)?.verdict).map(drop)
}

#[test]
fn batches_of_every_kind_are_proven_one_after_another() {
    let mut sample = Sample::new(1, 5_000, 20).unwrap();
    let most_deposits = Mix { deposits: BATCH_INBOX_MAX - 2, ..Mix::each(1) };
    for mix in [Mix::each(2), Mix::swaps(1), Mix::swaps(127), most_deposits] {
        let witness = sample.batch(mix).unwrap();
        assert_eq!(verify(&witness.statement, &prove(&witness).unwrap()), Ok(()));
    }
}

#[test]
fn the_first_batch_of_a_chain_can_spend_its_own_deposits() {
    let mix = Mix { deposits: 2, swaps: 3, ..Mix::default() };
    let witness = Sample::new(2, 0, 0).unwrap().batch(mix).unwrap();
    assert_eq!(verify(&witness.statement, &prove(&witness).unwrap()), Ok(()));
}

#[test]
fn only_a_batch_without_actions_has_an_empty_proof() {
    let mut sample = Sample::new(3, 100, 10).unwrap();
    let deposits = sample.batch(Mix { deposits: 1, ..Mix::default() }).unwrap();
    assert!(prove(&deposits).unwrap().is_empty());
    assert_eq!(verify(&deposits.statement, &[]), Ok(()));
    assert!(verify(&deposits.statement, &[0]).is_err());
    assert!(verify(&sample.batch(Mix::swaps(1)).unwrap().statement, &[]).is_err());
}

#[test]
fn b6_a_proof_holds_for_no_other_statement() {
    let witness = Sample::new(4, 100, 10).unwrap().batch(Mix::each(1)).unwrap();
    let proof = prove(&witness).unwrap();
    let changes: [fn(&mut Statement); 6] = [
        |s| s.rules.chain.0[0] ^= 1,
        |s| s.parent.actions += 1,
        |s| s.batch.height += 1,
        |s| s.batch.exits_paid[0] ^= true,
        |s| s.batch.actions.swap(0, 1),
        |s| match s.batch.actions.last_mut() {
            Some(PostedAction::Withdrawal(_, withdrawal)) => withdrawal.payee.0[0] ^= 1,
            _ => unreachable!("withdrawals come last"),
        },
    ];
    for change in changes {
        let mut statement = witness.statement.clone();
        change(&mut statement);
        assert!(verify(&statement, &proof).is_err());
    }
}

#[test]
fn a_damaged_witness_is_refused() {
    let witness = Sample::new(5, 100, 10).unwrap().batch(Mix::each(1)).unwrap();
    let changes: [fn(&mut Witness); 7] = [
        |w| w.actions.truncate(1),
        |w| w.actions.swap(0, 1),
        |w| w.inputs.truncate(1),
        |w| w.inputs[0] = InputSource::Parent(u64::MAX),
        |w| w.inputs[0] = InputSource::Batch(u32::MAX),
        |w| w.note_paths.siblings.truncate(1),
        |w| w.note_paths.siblings[0].0[0] += F::ONE,
    ];
    for change in changes {
        let mut witness = witness.clone();
        change(&mut witness);
        assert!(matches!(prove(&witness), Err(ProveError::BadWitness(_))));
    }
}

#[test]
fn hashes_that_overflow_one_table_go_into_a_second() {
    let witness = Sample::new(6, 1_000, 20).unwrap().batch(Mix::each(2)).unwrap();
    let circuit = Circuit { hash_log_heights: vec![8, 7], ..Circuit::new(&witness.statement) };
    let assignment = Assignment::new(&circuit, &witness).unwrap();
    assert!(assignment.openings.len() > 1 << 8);
    let filled = assignment.traces(&circuit, &mut stark::fresh_rng().unwrap());
    let proof = stark::prove(&Hiding::default(), b"", &circuit.tables(), &filled.traces).unwrap();
    assert_eq!(stark::verify(&Hiding::default(), b"", &circuit.tables(), &proof), Ok(()));
}

/// A statement with the counts of a full batch on a note tree of `leaves`.
fn full_batch(leaves: u64) -> Statement {
    let mut statement = Scene::swap().forge().statement;
    let peaks = vec![Digest::ZERO; leaves.count_ones() as usize];
    statement.parent.notes = Frontier::new(leaves, peaks).unwrap();
    statement.batch.actions = statement.batch.actions.repeat(BATCH_ACTIONS_MAX);
    statement.new_notes.resize(1 + 2 * BATCH_ACTIONS_MAX, Digest::ZERO);
    statement
}

#[test]
fn a_full_batch_needs_a_second_hash_table_only_past_a_billion_notes() {
    let heights = |leaves| {
        Vec::from_iter(Circuit::new(&full_batch(leaves)).tables().iter().map(Table::log_height))
    };
    assert_eq!(heights(200_000_000), [12, 17]);
    assert_eq!(heights(900_000_000), [12, 17]);
    assert_eq!(heights(2_000_000_000), [12, 17, 13]);
    assert_eq!(heights(LEAVES_MAX), [12, 17, 16]);
}

#[test]
fn the_smallest_and_the_largest_proofs_have_100_conjectured_bits() {
    for statement in [Scene::withdrawal().forge().statement, full_batch(LEAVES_MAX)] {
        let level = stark(&statement).unwrap().security();
        assert!(level.conjectured_bits >= 100.0, "{level:?}");
    }
}
