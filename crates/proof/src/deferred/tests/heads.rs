//! A prover or an aggregator that lies in a head.

use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};

use super::layout::Kind;
use super::*;
use crate::stark::field_hash::RATE;
use crate::stark::tests::shapes::for_each_reshaped;
use crate::stark::{CHALLENGE_DEGREE, Challenge, F, Trace};

fn honest() -> [Proven; 2] {
    [Proven::honest::<Plain>(Cubes::two(), 1), Proven::honest::<Hiding>(Cubes::two(), 1)]
}

#[test]
fn g1_no_change_to_a_heads_structure_is_accepted_panics_or_takes_much_memory() {
    for proven in honest() {
        assert!(proven.accepts(&proven.head));
        let mut tried = 0;
        for_each_reshaped(&proven.head, |path, bytes| {
            let used = allocation_counter::measure(|| match proven.stark.check_head(bytes) {
                Ok(obligation) => assert!(obligation.answer(&proven.trees).is_none(), "{path}"),
                Err(error) => assert!(!error.to_string().contains("broke the verifier"), "{path}"),
            });
            assert!(used.bytes_max < 4 << 20, "{path}: {used:?}");
            tried += 1;
        });
        assert!(tried > 300, "{tried}");
    }
}

#[test]
fn g1_every_byte_of_a_head_is_checked() {
    for proven in honest() {
        let honest = encoding::encode(&proven.head).unwrap();
        let accepts = |bytes: &[u8]| {
            proven.stark.check_head(bytes).is_ok_and(|it| it.answer(&proven.trees).is_some())
        };
        assert!(accepts(&honest) && !accepts(&[&honest[..], &[0]].concat()));
        for at in 0..honest.len() {
            let mut bytes = honest.clone();
            bytes[at] ^= 1 << (at % 7);
            assert!(!accepts(&bytes) && !accepts(&honest[..at]), "byte {at}");
        }
    }
}

#[test]
fn g2_rejects_the_head_of_a_trace_that_breaks_a_constraint() {
    fn check<S: Deferrable + Default + 'static>(tables: Vec<Cubes>, traces: &[Trace]) {
        let proof = stark::prove(&S::default(), &[0; 32], &tables, traces).unwrap();
        let stark = stark(S::default(), [0; 32], tables);
        let error = stark.check_head(&stark.read(&proof).unwrap().head).err().unwrap();
        assert!(error.to_string().contains("OodEvaluationMismatch"), "{error}");
    }
    for table in 0..2 {
        let mut traces = Cubes::traces(&Cubes::two(), &mut StdRng::seed_from_u64(1));
        traces[table].row_mut(5)[1] += F::ONE;
        check::<Plain>(Cubes::two(), &traces);
        check::<Hiding>(Cubes::two(), &traces);
    }
}

/// Such a head would leave its prover to choose among many challenges at no cost.
#[test]
fn g3_rejects_too_little_work_before_any_challenge() {
    for proven in honest() {
        let rounds = proven.head.folding.round_work.len();
        for step in 0..4 + rounds {
            // One value in 1,024 is good work, and then a later step fails.
            let mut named = 0;
            for change in (1..=4).map(F::from_u8) {
                let mut head = proven.head.clone();
                let (work, name) = match step {
                    0 => (&mut head.lookup_work, "Lookup"),
                    1 => (&mut head.point_work, "Ood"),
                    2 => (&mut head.folding.batching_work, "before batching"),
                    3 => (&mut head.folding.query_work, "PowWitness(Query)"),
                    round => (&mut head.folding.round_work[round - 4], "PowWitness(CommitPhase)"),
                };
                *work += change;
                let error = proven.obligation(&head).err().map(|error| error.to_string());
                named += usize::from(error.is_some_and(|error| error.contains(name)));
            }
            assert!(named >= 2, "step {step}");
        }
    }
}

/// The work that follows a value fails once the value changes. So the transcript has taken it in
/// before the next challenge, and a prover cannot choose it afterwards.
#[test]
fn g3_takes_in_each_cell_of_a_commitment_before_the_next_challenge() {
    fn check(proven: &Proven, next_work: &str, change: impl Fn(&mut Head, F)) {
        // One change in 1,024 leaves the work good.
        let spoils = |error| {
            let mut head = proven.head.clone();
            change(&mut head, F::from_u8(error));
            proven.obligation(&head).is_err_and(|error| error.to_string().contains(next_work))
        };
        assert!((1..=4).any(spoils), "{next_work}");
    }
    for proven in &honest() {
        for cell in 0..RATE {
            check(proven, "LookupPow", |head, error| head.trace_root[cell] += error);
            check(proven, "OodPow", |head, error| head.lookup_root[cell] += error);
            check(proven, "OodPow", |head, error| head.quotient_root[cell] += error);
            if proven.head.mask_root.is_some() {
                check(proven, "OodPow", |it, error| it.mask_root.as_mut().unwrap()[cell] += error);
            }
            check(proven, "before batching", |head, error| head.folding.seal[cell] += error);
            for round in 0..proven.head.folding.roots.len() {
                check(proven, "CommitPhase", |it, error| it.folding.roots[round][cell] += error);
            }
        }
        for table in 0..2 {
            check(proven, "OodPow", |head, error| head.tables[table].lookup_total += error);
        }
        for power in 0..proven.head.folding.final_polynomial.len() {
            check(proven, "Query", |head, error| head.folding.final_polynomial[power] += error);
        }
    }
}

#[test]
fn g3_rejects_a_longer_final_polynomial_and_a_round_more_or_less() {
    let edits: [(fn(&mut head::Folding), _); 4] = [
        (|it| it.final_polynomial.push(Challenge::ZERO), "FinalPolyLen"),
        (|it| it.roots.extend_from_within(..1), "CommitRoundCount"),
        (|it| it.roots.truncate(1), "CommitRoundCount"),
        (|it| it.round_work.push(F::ZERO), "CommitPowWitnessCount"),
    ];
    for proven in honest() {
        for (edit, name) in edits {
            let mut head = proven.head.clone();
            edit(&mut head.folding);
            let error = proven.obligation(&head).err().unwrap().to_string();
            assert!(error.contains(name), "{error}");
        }
    }
}

/// With one bit of grinding, half of the changed heads get as far as their queries.
#[test]
fn g4_rejects_a_change_to_any_coefficient_of_the_final_polynomial() {
    let tables = vec![Cubes { log_height: 8, width: 3 }];
    let proven = Proven::honest::<Weak<Hiding>>(tables, 1);
    assert_eq!(proven.head.folding.final_polynomial.len(), 16);
    for coefficient in 0..16 {
        let changed = (1..).map(Challenge::from_u8).find_map(|change| {
            let mut head = proven.head.clone();
            head.folding.final_polynomial[coefficient] += change;
            proven.obligation(&head).ok()
        });
        let obligation = changed.unwrap();
        assert!(obligation.paths.iter().all(|path| path.inputs(&proven.trees).is_some()));
        assert!(obligation.answer(&proven.trees).is_none());
    }
}

/// The constraints and all challenges are as they were, so only the seal can object.
#[test]
fn g5_rejects_a_value_in_the_head_that_is_not_the_sealed_one() {
    for proven in honest() {
        for (table, Cubes { width, .. }) in Cubes::two().into_iter().enumerate() {
            for column in 2..width {
                let mut head = proven.head.clone();
                head.tables[table].trace[column] += Challenge::ONE;
                assert!(proven.obligation(&head).unwrap().answer(&proven.trees).is_none());
            }
        }
    }
}

/// Changes each value after the constraints have had it, as if a forger had found some that pass.
#[test]
fn g5_ties_every_value_that_a_head_can_set_to_the_seal() {
    fn check<S: Deferrable + Default + 'static>() {
        let (tables, proven) = (Cubes::two(), Proven::honest::<S>(Cubes::two(), 1));
        let unopened = constraints::check(&S::default(), &[0; 32], &tables, &proven.head).unwrap();
        let mut tied = 0;
        for (tree, kind) in Kind::all(S::HIDING).iter().enumerate() {
            for (matrix, claimed) in unopened.claims[tree].matrices.iter().enumerate() {
                let points = claimed.points.iter().enumerate();
                let places =
                    points.flat_map(|(point, at)| (0..at.values.len()).map(move |i| (point, i)));
                for (point, index) in places {
                    let mut changed = unopened.clone();
                    let value =
                        &mut changed.claims[tree].matrices[matrix].points[point].values[index];
                    let was_zero = *value == Challenge::ZERO;
                    *value += Challenge::ONE;
                    let obligation = obligation(
                        &S::default(),
                        Heights::of(&tables),
                        changed,
                        &proven.head.folding,
                    );
                    let is_tied = obligation.unwrap().answer(&proven.trees).is_none();
                    let is_left_out =
                        *kind == Kind::Masks || (point == 1 && index >= CHALLENGE_DEGREE);
                    assert!(
                        is_tied != is_left_out && (is_tied || was_zero),
                        "{kind:?} {point} {index}"
                    );
                    tied += usize::from(is_tied);
                }
            }
        }
        assert!(tied > 60, "{tied}");
    }
    check::<Weak<Plain>>();
    check::<Weak<Hiding>>();
}

/// If the weights came before the head's values, two false values could be made to cancel.
#[test]
fn g5_every_weight_changes_with_any_value_of_the_head() {
    let weights = |obligation: Obligation| {
        let leaves = obligation.paths.into_iter().flat_map(|path| path.leaves.into_values());
        Vec::from_iter(leaves.flatten())
    };
    for proven in honest() {
        let mut head = proven.head.clone();
        head.tables[1].trace[18] +=
            <Challenge as BasedVectorSpace<F>>::ith_basis_element(3).unwrap();
        let [before, after] =
            [&proven.head, &head].map(|it| weights(proven.obligation(it).unwrap()));
        assert_eq!(before.len(), after.len());
        assert!(before.iter().zip(&after).all(|(a, b)| a != b || *a == Challenge::ZERO));
    }
}

/// A cell with no weight is bound by nothing but its hash.
#[test]
fn g4_only_salts_and_the_seals_prefix_have_no_weight() {
    fn check<S: Deferrable + Default + 'static>() {
        let (layout, proven) =
            (Layout::of(&S::default(), &Cubes::two()), Proven::honest::<S>(Cubes::two(), 1));
        let paths = proven.obligation(&proven.head).unwrap().paths;
        let cells = paths.iter().flat_map(|path| path.leaves.values()).flatten();
        let matrices = layout.trees.iter().flatten().count() + layout.fri_shape().log_arities.len();
        assert_eq!(
            cells.filter(|weight| **weight == Challenge::ZERO).count(),
            layout.test.queries * matrices * layout.salt() + layout.seal_prefix()
        );
    }
    check::<Plain>();
    check::<Hiding>();
}
