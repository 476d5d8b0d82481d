//! Honest proofs of the private statement, and what they are bound to.

mod agreement;
mod cheats;
mod false_columns;
mod forger;
mod forgeries;
mod hidden_cheats;
mod hiding;
mod pin_cheats;
mod scene;
mod search;
mod standing_cheats;

use std::collections::HashSet;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::tree::LEAVES_MAX;
use veil_protocol::{
    BATCH_ACTIONS_MAX, BATCH_INBOX_MAX, Digest, Frontier, InputSource, PostedAction, RulesVersion,
};
use veil_sample::Mix;

use self::scene::Scene;
use super::*;
use crate::parts::check_if_claimed;
use crate::stark::tests::assert_reaches;
use crate::stark::{F, InvalidProof, Table};
use crate::tests::{newest_sample, sample_under};

fn prove(witness: &Witness) -> Result<Vec<u8>, ProveError> {
    super::prove(witness, Link::of(witness))
}

fn verify(witness: &Witness, proof: &[u8]) -> Result<(), InvalidProof> {
    check_if_claimed(stark(&witness.statement, Link::of(witness)), proof, |stark, proof| {
        stark.read(proof)?.verdict
    })
    .map(drop)
}

#[test]
fn batches_of_every_kind_are_proven_one_after_another() {
    let mut sample = sample_under(RulesVersion::Second, 1, 5_000, 20);
    let most_deposits = Mix { deposits: BATCH_INBOX_MAX - 2, ..Mix::each(1) };
    for version in
        [RulesVersion::Second, RulesVersion::Third, RulesVersion::Fifth, RulesVersion::Sixth]
    {
        sample.upgrade(version);
        for mix in [Mix::each(2), Mix::swaps(1), Mix::swaps(127), most_deposits] {
            let witness = sample.batch(mix).unwrap();
            assert_eq!(verify(&witness, &prove(&witness).unwrap()), Ok(()));
        }
    }
}

#[test]
fn the_first_batch_of_a_chain_can_spend_its_own_deposits() {
    let mix = Mix { deposits: 2, swaps: 3, ..Mix::default() };
    let witness = newest_sample(2, 0, 0).batch(mix).unwrap();
    assert_eq!(verify(&witness, &prove(&witness).unwrap()), Ok(()));
}

#[test]
fn only_a_batch_without_actions_has_an_empty_proof() {
    let mut sample = newest_sample(3, 100, 10);
    let deposits = sample.batch(Mix { deposits: 1, ..Mix::default() }).unwrap();
    assert!(prove(&deposits).unwrap().is_empty());
    assert_eq!(verify(&deposits, &[]), Ok(()));
    assert!(verify(&deposits, &[0]).is_err());
    assert!(verify(&sample.batch(Mix::swaps(1)).unwrap(), &[]).is_err());
}

#[test]
fn b6_a_proof_holds_for_no_other_statement() {
    let witness = newest_sample(4, 100, 10).batch(Mix::each(1)).unwrap();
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
        let stark = stark(&statement, Link::of(&witness)).unwrap();
        assert!(stark.read(&proof).unwrap().verdict.is_err());
    }
}

#[test]
fn a_damaged_witness_is_refused() {
    let witness = newest_sample(5, 100, 10).batch(Mix::each(1)).unwrap();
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
    let witness = newest_sample(6, 1_000, 20).batch(Mix::each(2)).unwrap();
    let circuit = Circuit {
        hash_log_heights: vec![8, 8],
        ..Circuit::new(&witness.statement, Link::of(&witness))
    };
    let rng = &mut stark::fresh_rng().unwrap();
    let assignment = Assignment::new(&circuit, &witness, rng).unwrap();
    assert!(assignment.openings.len() > 1 << 8);
    let filled = assignment.traces(&circuit, rng);
    let proof = stark::prove(&Hiding::default(), b"", &circuit.tables(), &filled.traces).unwrap();
    assert_eq!(stark::verify(&Hiding::default(), b"", &circuit.tables(), &proof), Ok(()));
}

/// A statement with the counts of a full batch on a note tree of `leaves`.
fn full_batch(version: RulesVersion, leaves: u64) -> Statement {
    let mut statement = Scene::swap().short().with(|s| s.version = version).forge().statement;
    let peaks = vec![Digest::ZERO; leaves.count_ones() as usize];
    statement.parent.notes = Frontier::new(leaves, peaks).unwrap();
    statement.batch.actions = statement.batch.actions.repeat(BATCH_ACTIONS_MAX);
    statement.new_notes.resize(1 + 2 * BATCH_ACTIONS_MAX, Digest::ZERO);
    statement
}

/// Each version that hides signatures, with each count of `leaves`.
fn hidden_at(leaves: [u64; 4]) -> Vec<(RulesVersion, u64)> {
    [RulesVersion::Fifth, RulesVersion::Sixth].map(|it| leaves.map(|leaves| (it, leaves))).concat()
}

fn full_heights(version: RulesVersion, leaves: u64) -> Vec<usize> {
    let statement = full_batch(version, leaves);
    let circuit = Circuit::new(&statement, Link::new(&statement, Digest::ZERO));
    circuit.tables().iter().map(Table::log_height).collect()
}

#[test]
fn a_full_batch_of_hidden_signatures_has_two_hash_tables_up_to_270_billion_notes() {
    let heights = |leaves| full_heights(RulesVersion::Fifth, leaves);
    assert_eq!(heights(200_000_000), [12, 17, 15, 12, 17, 12]);
    assert_eq!(heights(1 << 38), [12, 17, 16, 12, 17, 12]);
    assert_eq!(heights(LEAVES_MAX), [12, 18, 12, 17, 12]);
}

#[test]
fn a_full_batch_needs_a_second_hash_table_only_past_400_million_notes() {
    let heights = |leaves| full_heights(RulesVersion::Third, leaves);
    assert_eq!(heights(200_000_000), [12, 17]);
    assert_eq!(heights(400_000_000), [12, 17]);
    assert_eq!(heights(2_000_000_000), [12, 17, 14]);
    assert_eq!(heights(LEAVES_MAX), [12, 17, 16]);
}

#[test]
fn the_smallest_and_the_largest_proofs_have_100_proven_bits() {
    for statement in
        [Scene::withdrawal().short().forge().statement, full_batch(RulesVersion::Third, LEAVES_MAX)]
    {
        let stark = stark(&statement, Link::new(&statement, Digest::ZERO)).unwrap();
        assert_reaches(Strength::Proven, stark.security());
    }
}

/// The deposits make the leg table tall enough, and every other table is padded.
#[test]
fn standing_fills_are_proven_with_short_masks_and_their_head_is_answered() {
    let mix =
        Mix { deposits: 2_100, first_fills: 1, later_fills: 1, withdrawals: 1, ..Mix::default() };
    let witness = sample_under(RulesVersion::Fifth, 7, 100, 4).batch(mix).unwrap();
    let circuit = Circuit::new(&witness.statement, None).with_short_masks();
    assert_eq!(Vec::from_iter(circuit.tables().iter().map(Table::log_height)), [12; 5]);
    let stark = stark_of(&circuit, &witness.statement);
    let reading = stark.read(&prove_with(&circuit, &witness).unwrap()).unwrap();
    assert_eq!(reading.verdict, Ok(()));
    let inputs = stark.check_head(&reading.head).unwrap().answer(&reading.record).unwrap();
    assert_eq!(inputs.len(), stark.rows());
    assert_reaches(Strength::Proven, stark.security());
}

#[test]
fn short_masks_serve_only_large_batches_of_hidden_signatures_and_keep_100_proven_bits() {
    for (version, leaves) in hidden_at([1, 200_000_000, 26_000_000_000, LEAVES_MAX]) {
        for swaps in [1_023, 1_024, 1_100, 1_500, BATCH_ACTIONS_MAX] {
            let mut statement = full_batch(version, leaves);
            statement.batch.actions.truncate(swaps);
            statement.new_notes.truncate(2 * swaps);
            let circuit = Circuit::new(&statement, None).with_short_masks();
            assert_eq!(circuit.has_short_masks, swaps >= 1_024);
            let stark = stark_of(&circuit, &statement);
            assert_reaches(Strength::Proven, stark.security());
        }
    }
    let earlier = full_batch(RulesVersion::Third, 200_000_000);
    assert!(
        !Circuit::new(&earlier, Link::new(&earlier, Digest::ZERO))
            .with_short_masks()
            .has_short_masks
    );
}

/// Deposits, long legs and the tree's age each change some tables' heights and not others. Both the
/// parameters and the number of columns follow from those heights.
#[test]
fn hidden_signatures_have_100_proven_bits_at_many_mixes_of_heights_under_either_mask() {
    let long = Scene::swap().forge().statement.batch.actions[0];
    let mut seen = HashSet::new();
    for (version, leaves) in hidden_at([1, 1 << 12, 200_000_000, LEAVES_MAX]) {
        let full = full_batch(version, leaves);
        let counts = std::iter::successors(Some(1), |swaps| Some(swaps + swaps / 6 + 1));
        for swaps in counts.take_while(|swaps| *swaps < BATCH_ACTIONS_MAX) {
            for (short, deposits) in [(1, 0), (swaps, 0), (1, 2_047), (swaps, BATCH_INBOX_MAX)] {
                let mut statement = full.clone();
                statement.batch.actions.truncate(short);
                statement.batch.actions.resize(swaps, long);
                statement.new_notes.resize(1 + deposits + 2 * swaps, Digest::ZERO);
                let circuit = || Circuit::new(&statement, None);
                for circuit in [circuit(), circuit().with_short_masks()] {
                    let heights = Vec::from_iter(circuit.tables().iter().map(Table::log_height));
                    if seen.insert((version as u8, heights.clone(), circuit.has_short_masks)) {
                        assert_reaches(Strength::Proven, stark_of(&circuit, &statement).security());
                    }
                }
            }
        }
    }
    assert!(seen.len() > 200, "the counts no longer give many sets of heights");
}
