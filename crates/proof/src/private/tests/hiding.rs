//! What a proof shows beyond its statement.

use std::collections::HashSet;

use p3_field::extension::BinomialExtensionField;
use p3_field::{Field, PrimeCharacteristicRing};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veil_protocol::{RulesVersion, Witness};
use veil_sample::Mix;

use super::prove;
use crate::link::Link;
use crate::private::assignment::Assignment;
use crate::private::circuit::{Circuit, Part};
use crate::stark::{F, Table, audit, fresh_rng};
use crate::tests::{newest_sample, sample_under};

type Challenge = BinomialExtensionField<F, 4>;

#[test]
fn two_proofs_of_one_witness_share_no_run_of_12_bytes() {
    let witness = newest_sample(1, 100, 10).batch(Mix::each(1)).unwrap();
    let [first, second] = [(); 2].map(|()| prove(&witness).unwrap());
    // The longest run that is not random is the list of table heights and the lengths around it.
    let runs: HashSet<_> = first.windows(12).collect();
    assert_eq!(second.windows(12).filter(|run| runs.contains(run)).count(), 0);
}

/// Two proofs have different challenges, so their totals differ even without blinding. A watcher
/// who guesses the witness would compute the totals for the proof's own challenges, as here.
#[test]
fn a_right_guess_at_the_witness_predicts_no_sum_of_lookup_totals_but_that_of_all() {
    for version in [RulesVersion::Third, RulesVersion::Fifth, RulesVersion::Sixth] {
        let witness = sample_under(version, 2, 100, 10).batch(Mix::each(1)).unwrap();
        let circuit = Circuit {
            hash_log_heights: vec![8, 8],
            ..Circuit::new(&witness.statement, Link::of(&witness))
        };
        let [real, guessed] = [(); 2].map(|()| lookup_totals(&circuit, &witness));
        assert_eq!(real.iter().copied().sum::<Challenge>(), Challenge::ZERO);
        let shifts = real.iter().zip(&guessed).map(|(real, guessed)| *real - *guessed);
        assert_eq!(shifts.collect::<HashSet<_>>().len(), real.len(), "two tables share a blinding");
        for some in 1..(1 << real.len()) - 1 {
            let tables = (0..real.len()).filter(|table| some >> table & 1 == 1);
            let shift: Challenge = tables.map(|table| real[table] - guessed[table]).sum();
            assert_ne!(shift, Challenge::ZERO, "{version:?}, tables {some:b}");
        }
    }
}

/// Of each table, with fresh blinding and fixed challenges.
fn lookup_totals(circuit: &Circuit, witness: &Witness) -> Vec<Challenge> {
    let [alpha, beta]: [Challenge; 2] = StdRng::seed_from_u64(1).random();
    let fraction = |message: &audit::Message| {
        let digest = message.fields.iter().fold(Challenge::ZERO, |sum, field| sum * beta + *field);
        (alpha - digest).inverse() * message.count
    };
    let rng = &mut fresh_rng().unwrap();
    let traces = Assignment::new(circuit, witness, rng).unwrap().traces(circuit, rng).traces;
    let tables = circuit.tables();
    let total =
        |i| audit::evaluate(&tables[i..=i], &traces[i..=i]).messages.iter().map(fraction).sum();
    (0..tables.len()).map(total).collect()
}

#[test]
fn the_shape_of_a_proof_does_not_show_which_legs_stand_or_continue() {
    let mut sample = sample_under(RulesVersion::Fifth, 4, 1_000, 80);
    let first = Mix { first_fills: 20, ..Mix::default() };
    let later = Mix { later_fills: 20, ..Mix::default() };
    let shapes = [first, later, Mix::swaps(20)].map(|mix| {
        let statement = sample.batch(mix).unwrap().statement;
        let tables = Circuit::new(&statement, None).tables();
        let shape =
            |table: &Part| (table.width(), table.log_height(), table.public_columns().len());
        (Vec::from_iter(tables.iter().map(shape)), crate::group_rows(&statement))
    });
    assert!(shapes.iter().all(|shape| *shape == shapes[0]), "{shapes:?}");
}

#[test]
fn table_heights_do_not_show_where_the_inputs_were() {
    let heights = |mix| {
        let witness = newest_sample(3, 100_000, 40).batch(mix).unwrap();
        let circuit = Circuit::new(&witness.statement, Link::of(&witness));
        let used =
            Assignment::new(&circuit, &witness, &mut fresh_rng().unwrap()).unwrap().openings.len();
        (circuit.hash_log_heights, used)
    };
    let (spread, chained) =
        (heights(Mix::swaps(10)), heights(Mix { splits: 10, ..Mix::default() }));
    assert_eq!(spread.0, chained.0);
    assert_ne!(
        spread.1.next_power_of_two(),
        chained.1.next_power_of_two(),
        "the rows in use would have shown it",
    );
}
