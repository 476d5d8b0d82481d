//! The table of steps, tried on small obligations.

mod cheats;
mod search;

use p3_field::PrimeCharacteristicRing;

use super::*;
use crate::deferred::Link;
use crate::deferred::tests::met_obligation;
use crate::stark::tests::shapes::{for_each_reshaped, whole};
use crate::stark::tests::{STRENGTHS, assert_reaches};
use crate::stark::{F, MIN_LOG_HEIGHT, Trace, audit};

const STRENGTH: Strength = Strength::Proven;

/// The link of each step.
fn links(obligation: &Obligation) -> Vec<Link> {
    obligation.paths.iter().flat_map(|path| path.steps()).map(|step| step.link).collect()
}

#[test]
fn g8_a_proof_holds_only_for_its_context_and_its_obligations_in_their_order() {
    let [(a, of_a), (b, of_b)] = [1, 2].map(met_obligation);
    let proof = prove(STRENGTH, b"one", &[&a, &b], [of_a, of_b].concat()).unwrap();
    assert_eq!(verify(STRENGTH, b"one", &[&a, &b], &proof), Ok(()));
    assert!(verify(STRENGTH, b"two", &[&a, &b], &proof).is_err());
    for others in [&[&b, &a][..], &[&a, &a], &[&a], &[&b], &[&a, &b, &b], &[]] {
        assert!(verify(STRENGTH, b"one", others, &proof).is_err());
    }
    assert!(verify(STRENGTH, b"one", &[&a, &b], &[]).is_err());
    assert_eq!(verify(STRENGTH, b"one", &[], &[]), Ok(()));
}

/// The last row is then followed by the first, with no padding between.
#[test]
fn g7_a_table_that_is_exactly_full_holds_its_last_sum_to_zero() {
    let (mut obligation, inputs) = met_obligation(1);
    // The paths repeat, and the constant is chosen to fit them.
    let sizes = Vec::from_iter(obligation.paths.iter().map(|path| path.steps().len()));
    let starts = Vec::from_iter((0..sizes.len()).map(|path| sizes[..path].iter().sum::<usize>()));
    let mut ways = vec![Some(Vec::new())];
    for rows in 1..=1_usize << 9 {
        let extended = |(path, size): (usize, &usize)| {
            Some([&ways[rows.checked_sub(*size)?].as_ref()?[..], &[path]].concat())
        };
        ways.push(sizes.iter().enumerate().find_map(extended));
    }
    let chosen = ways.pop().flatten().unwrap();
    let inputs =
        Vec::from_iter(chosen.iter().flat_map(|&it| &inputs[starts[it]..][..sizes[it]]).copied());
    obligation.paths = chosen.iter().map(|&path| obligation.paths[path].clone()).collect();
    cheats::balance(&mut obligation, &inputs);

    assert_eq!(
        verify(
            STRENGTH,
            b"",
            &[&obligation],
            &prove(STRENGTH, b"", &[&obligation], inputs.clone()).unwrap()
        ),
        Ok(())
    );
    obligation.constant += F::ONE;
    assert!(
        verify(
            STRENGTH,
            b"",
            &[&obligation],
            &prove(STRENGTH, b"", &[&obligation], inputs).unwrap()
        )
        .is_err()
    );
}

#[test]
fn g1_no_change_to_a_proofs_structure_is_accepted_panics_or_takes_much_memory() {
    let (obligation, inputs) = met_obligation(1);
    let (proof, mut tried) = (prove(STRENGTH, b"", &[&obligation], inputs).unwrap(), 0);
    for_each_reshaped(&whole(&Posted(STRENGTH), &proof), |path, bytes| {
        let used = allocation_counter::measure(|| {
            let error = verify(STRENGTH, b"", &[&obligation], bytes).expect_err(path);
            assert!(!error.to_string().contains("broke the verifier"), "{path}");
        });
        assert!(used.bytes_max < 16 << 20, "{path}: {used:?}");
        tried += 1;
    });
    assert!(tried > 300, "{tried}");
}

#[test]
fn a_table_of_any_height_has_100_bits() {
    for log_height in MIN_LOG_HEIGHT..=ROWS_MAX.ilog2() as usize {
        for strength in STRENGTHS {
            assert_reaches(strength, security(strength, 1 << log_height));
        }
    }
}
