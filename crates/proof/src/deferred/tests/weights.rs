//! A prover whose errors cancel within one proof, as they would if two equations shared a weight.

use p3_field::PrimeCharacteristicRing;

use super::*;
use crate::stark::{CHALLENGE_DEGREE, Challenge};

#[test]
fn g5_rejects_two_false_values_whose_errors_cancel() {
    let proven = Proven::honest::<Weak<Hiding>>(Cubes::two(), 1);
    for (table, column) in [(0, 3), (0, 10), (1, 2), (1, 18)] {
        let mut head = proven.head.clone();
        head.tables[0].trace[2] += Challenge::ONE;
        head.tables[table].trace[column] -= Challenge::ONE;
        assert!(proven.obligation(&head).unwrap().answer(&proven.trees).is_none());
    }
}

/// Each equation by itself: the obligation when its weight is one, and all others are zero.
fn each_equation<S: Deferrable + Default>(proven: &Proven, layout: &Layout) -> Vec<Obligation> {
    let Unopened { claims, mut transcript } =
        constraints::check(&S::default(), &[0; 32], &Cubes::two(), &proven.head).unwrap();
    let folding = &proven.head.folding;
    let draws = &replay::replay(layout, folding, &mut transcript).unwrap();
    let equations = Equations { layout, claims: &claims, folding, draws };
    let alone = |wanted| {
        let mut drawn = 0;
        let obligation = equations.weigh(|| {
            drawn += 1;
            Challenge::from_bool(drawn == wanted)
        });
        (wanted <= drawn).then(|| obligation.unwrap())
    };
    (1..).map_while(alone).collect()
}

fn weighted_cells(path: &obligation::Path) -> usize {
    path.leaves.values().flatten().filter(|weight| **weight != Challenge::ZERO).count()
}

#[test]
fn g4_each_round_of_each_query_and_each_value_of_the_head_has_a_weight_of_its_own() {
    fn check<S: Deferrable + Default + 'static>() {
        let (layout, proven) =
            (Layout::of(&S::default(), &Cubes::two()), Proven::honest::<S>(Cubes::two(), 1));
        let equations = each_equation::<S>(&proven, &layout);
        assert!(equations.iter().all(|equation| equation.answer(&proven.trees).is_some()));

        let rounds = proven.head.folding.roots.len();
        let (of_queries, of_values) = equations.split_at(layout.test.queries * (rounds + 1));
        for (index, equation) in of_queries.iter().enumerate() {
            let (query, round) = (index / (rounds + 1), index % (rounds + 1));
            // A query's paths are those of the rounds, and then those of the tables.
            for (other, paths) in
                equation.paths.chunks_exact(rounds + layout.trees.len()).enumerate()
            {
                for (at, path) in paths[..rounds].iter().enumerate() {
                    let is_read = other == query && (at == round || at + 1 == round);
                    assert_eq!(weighted_cells(path) > 0, is_read, "{query}, {round}");
                }
            }
        }

        let values =
            |it: &head::TableValues| it.trace.len() + it.quotient.len() + it.lookups.len() + 1;
        assert_eq!(of_values.len(), proven.head.tables.iter().map(values).sum::<usize>());
        for equation in of_values {
            let cells: usize = equation.paths.iter().map(weighted_cells).sum();
            // One sealed value, or the four that join into one.
            assert!([CHALLENGE_DEGREE, CHALLENGE_DEGREE.pow(2)].contains(&cells), "{cells}");
        }
    }
    check::<Weak<Plain>>();
    check::<Weak<Hiding>>();
}
