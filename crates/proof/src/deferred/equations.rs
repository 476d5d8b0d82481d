//! Rules G4 and G5: the equations that Plonky3's FRI verifier checks at each query, and those that
//! tie a head's values to its seal. All are linear in committed cells, so they are added up with
//! random weights, and what comes out is the weight of each cell.

use std::collections::BTreeMap;

use p3_challenger::FieldChallenger;
use p3_field::{BasedVectorSpace, Field, PrimeCharacteristicRing, TwoAdicField};

use super::constraints::Claim;
use super::head::{Folding, join};
use super::layout::{Kind, Layout};
use super::obligation::{Obligation, Path};
use super::replay::Draws;
use crate::stark::transcript::Transcript;
use crate::stark::{CHALLENGE_DEGREE, Challenge, F, InvalidProof};

/// One STARK's low-degree test, with everything drawn.
pub struct Equations<'a> {
    pub layout: &'a Layout,
    pub claims: &'a [Claim],
    pub folding: &'a Folding,
    pub draws: &'a Draws,
}

/// A matrix at one of its out-of-domain points.
struct Opening {
    /// The power of the batching challenge that each column gets.
    powers: Vec<Challenge>,
    /// The weight, over all queries so far, of the claimed values as combined by `powers`.
    weight: Challenge,
}

impl Equations<'_> {
    /// `transcript` has just drawn the positions, so it holds every root and the seal.
    pub fn combine(&self, mut transcript: Transcript) -> Result<Obligation, InvalidProof> {
        // The seal stood in for these. A forger who knew the weights could solve for them.
        let matrices = self.claims.iter().flat_map(|claim| &claim.matrices);
        for point in matrices.flat_map(|matrix| &matrix.points) {
            transcript.observe_algebra_slice(&point.values);
        }
        self.weigh(|| transcript.sample_algebra_element())
    }

    /// The sum of the equations, each times a weight of its own from `draw`.
    pub fn weigh(&self, mut draw: impl FnMut() -> Challenge) -> Result<Obligation, InvalidProof> {
        let mut obligation = Obligation { paths: Vec::new(), constant: Challenge::ZERO };
        let mut openings = self.openings();
        for &position in &self.draws.positions {
            let weights = self.folds(position, &mut draw, &mut obligation);
            self.rows(position, &weights, &mut openings, &mut obligation)?;
        }
        self.seal(&openings, &mut draw, &mut obligation);
        Ok(obligation)
    }

    /// In the order of the claims. Each height counts its own powers.
    fn openings(&self) -> Vec<Opening> {
        let (mut openings, mut powers_by_height) = (Vec::new(), BTreeMap::new());
        for matrix in self.layout.trees.iter().flatten() {
            let powers = (powers_by_height.entry(matrix.log_height))
                .or_insert_with(|| self.draws.batching.powers());
            for _ in 0..matrix.points {
                let powers = powers.by_ref().take(matrix.width).collect();
                openings.push(Opening { powers, weight: Challenge::ZERO });
            }
        }
        openings
    }

    /// One query's equations: in each round's leaf, and at last in the final polynomial, the value
    /// at the query is the fold of the leaf before, plus the columns of that height.
    ///
    /// Returns the weight that the combined columns of each height have in those equations.
    fn folds(
        &self,
        mut position: usize,
        draw: &mut impl FnMut() -> Challenge,
        obligation: &mut Obligation,
    ) -> BTreeMap<usize, Challenge> {
        let shape = self.layout.fri_shape();
        let (mut log_height, mut weight) = (shape.index_bits, draw());
        let mut by_height = BTreeMap::from([(log_height, -weight)]);
        let rounds = shape.log_arities.iter().zip(&self.draws.folding).zip(&self.folding.roots);
        for ((&log_arity, &challenge), &root) in rounds {
            let (own, next_weight) = (position % (1 << log_arity), draw());
            (position, log_height) = (position >> log_arity, log_height - log_arity);

            let mut values = fold_weights(-next_weight, position, log_height, log_arity, challenge);
            values[own] += weight;
            let mut cells = Vec::from_iter(values.into_iter().flat_map(cell_weights));
            cells.resize(cells.len() + self.layout.salt(), Challenge::ZERO);
            let leaves = BTreeMap::from([(log_height, cells)]);
            obligation.paths.push(Path { root, index: position, leaves });

            by_height.insert(log_height, -next_weight * challenge.exp_power_of_2(log_arity));
            weight = next_weight;
        }
        let (x, coefficients) = (point(log_height, position), self.folding.final_polynomial.iter());
        obligation.constant += weight * coefficients.rfold(Challenge::ZERO, |sum, c| sum * x + *c);
        by_height
    }

    /// Opens each tree at one query. The combined columns of a height are the sum of
    /// `power * (claimed value - cell) / (out-of-domain point - x)`.
    fn rows(
        &self,
        position: usize,
        by_height: &BTreeMap<usize, Challenge>,
        openings: &mut [Opening],
        obligation: &mut Obligation,
    ) -> Result<(), InvalidProof> {
        let (&top, _) = by_height.last_key_value().expect("folding starts at some height");
        let mut openings = openings.iter_mut();
        for (claim, tree) in self.claims.iter().zip(&self.layout.trees) {
            let mut leaves = BTreeMap::<usize, Vec<Challenge>>::new();
            for (claimed, matrix) in claim.matrices.iter().zip(tree) {
                let log_height = matrix.log_height;
                let x = F::GENERATOR * point(log_height, position >> (top - log_height));
                let mut cells = Challenge::zero_vec(matrix.width + self.layout.salt());
                for (at, opening) in claimed.points.iter().zip(&mut openings) {
                    let inverse = (at.point - x).try_inverse().ok_or_else(|| {
                        InvalidProof::Rejected("a query is at the out-of-domain point".into())
                    })?;
                    let weight = by_height[&log_height] * inverse;
                    opening.weight += weight;
                    for (cell, power) in cells.iter_mut().zip(&opening.powers) {
                        *cell -= weight * *power;
                    }
                }
                leaves.entry(log_height).or_default().extend(cells);
            }
            let (&tallest, _) = leaves.last_key_value().expect("a tree holds some matrix");
            let (root, index) = (claim.commitment.roots()[0], position >> (top - tallest));
            obligation.paths.push(Path { root, index, leaves });
        }
        Ok(())
    }

    /// Opens the seal. The queries read the claimed values from it, and each value that the
    /// constraints were given must agree with it.
    fn seal(
        &self,
        openings: &[Opening],
        draw: &mut impl FnMut() -> Challenge,
        obligation: &mut Obligation,
    ) {
        let mut cells = Challenge::zero_vec(self.layout.seal_prefix());
        let mut openings = openings.iter();
        for (claim, kind) in self.claims.iter().zip(Kind::all(self.layout.hiding)) {
            let points = claim.matrices.iter().flat_map(|matrix| matrix.points.iter().enumerate());
            for ((index, at), opening) in points.zip(&mut openings) {
                let mut weights =
                    Vec::from_iter(opening.powers.iter().map(|p| *p * opening.weight));
                let given = match (kind, index) {
                    (Kind::Masks, _) => &[][..],
                    (Kind::Lookups, 1) => &at.values[..CHALLENGE_DEGREE],
                    _ => &at.values,
                };
                obligation.constant -= match kind {
                    Kind::Trace => agree(given, &mut weights, draw),
                    _ => agree_when_joined(given, &mut weights, draw),
                };
                cells.extend(weights.into_iter().flat_map(cell_weights));
            }
        }
        let leaves = BTreeMap::from([(1, cells)]);
        obligation.paths.push(Path { root: self.folding.seal, index: 0, leaves });
    }
}

/// Adds the equation that each sealed value is the one `given`. Returns their weighted right sides.
fn agree(
    given: &[Challenge],
    sealed: &mut [Challenge],
    draw: &mut impl FnMut() -> Challenge,
) -> Challenge {
    let equation = |(given, sealed): (&Challenge, &mut Challenge)| {
        let weight = draw();
        *sealed += weight;
        weight * *given
    };
    given.iter().zip(sealed).map(equation).sum()
}

/// As [`agree`], for each four values after they are joined.
fn agree_when_joined(
    given: &[Challenge],
    sealed: &mut [Challenge],
    draw: &mut impl FnMut() -> Challenge,
) -> Challenge {
    let equation = |(given, sealed): (&[Challenge], &mut [Challenge])| {
        let weight = draw();
        sealed.iter_mut().zip(cell_weights(weight)).for_each(|(sealed, part)| *sealed += part);
        weight * join(given).expect("Plonky3 has checked that they come in fours")
    };
    given.chunks(CHALLENGE_DEGREE).zip(sealed.chunks_mut(CHALLENGE_DEGREE)).map(equation).sum()
}

/// The weights of the four parts of a value that has `weight`.
fn cell_weights(weight: Challenge) -> [Challenge; CHALLENGE_DEGREE] {
    let basis = <Challenge as BasedVectorSpace<F>>::ith_basis_element;
    std::array::from_fn(|i| weight * basis(i).expect("the degree is the dimension"))
}

/// The weights of a leaf's values, when their fold has `weight`. The leaf is row `index` of
/// `2^log_height`. A fold is `log_arity` halvings, and this undoes them from the last.
fn fold_weights(
    weight: Challenge,
    index: usize,
    log_height: usize,
    log_arity: usize,
    challenge: Challenge,
) -> Vec<Challenge> {
    let mut weights = vec![weight];
    for undone in 0..log_arity {
        let challenge = challenge.exp_power_of_2(log_arity - 1 - undone);
        // The values at x and -x fold to (low + high) / 2 + challenge * (low - high) / 2x.
        let unfold = |(pair, weight): (usize, &Challenge)| {
            let x = point(log_height + undone + 1, 2 * ((index << undone) + pair));
            let (even, odd) = (weight.halve(), weight.halve() * challenge * x.inverse());
            [even + odd, even - odd]
        };
        weights = weights.iter().enumerate().flat_map(unfold).collect();
    }
    weights
}

/// The point of row `index` in the subgroup of order `2^log_height`. Rows are in bit-reversed order.
fn point(log_height: usize, index: usize) -> F {
    F::two_adic_generator(log_height).exp_u64(p3_util::reverse_bits_len(index, log_height) as u64)
}

#[cfg(test)]
mod tests {
    use std::marker::PhantomData;

    use p3_fri::{FriFoldingStrategy, TwoAdicFriFolding};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn g4_the_weights_of_a_fold_give_what_the_library_folds_to() {
        let (mut rng, library) =
            (StdRng::seed_from_u64(1), TwoAdicFriFolding::<(), ()>(PhantomData));
        for _ in 0..2_000 {
            let (log_height, log_arity) = (rng.random_range(1..20), rng.random_range(1..=5));
            let (index, challenge) = (rng.random_range(0..1 << log_height), rng.random());
            let values: Vec<Challenge> = (0..1 << log_arity).map(|_| rng.random()).collect();
            let weights = fold_weights(Challenge::ONE, index, log_height, log_arity, challenge);
            let folded: Challenge = weights.iter().zip(&values).map(|(w, v)| *w * *v).sum();
            let expected = FriFoldingStrategy::<F, _>::fold_row(
                &library,
                index,
                log_height,
                log_arity,
                challenge,
                values.into_iter(),
            );
            assert_eq!(folded, expected);
        }
    }
}
