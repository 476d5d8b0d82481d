//! Turns committed rows into the vectors that constraints are evaluated on, one row in each lane.
//!
//! Rows are stored in bit-reversed order, so neighbours lie a large power of two apart and compete
//! for one set of the cache. Read a cell at a time, they evict each other at every column. Here each
//! row is read once, whole, and transposed in registers.

use std::ops::Deref;

use p3_field::{PackedFieldPow2, PackedValue, PrimeCharacteristicRing};
use p3_matrix::Matrix;

use super::{F, LANES, Packed};

/// The same matrix, with a faster [`Matrix::vertically_packed_row`]. It has only the methods that
/// the prover calls, since the trait's other ways to read a row need `unsafe` to implement.
pub struct PackedRows<M>(pub M);

impl<M: Matrix<F>> Matrix<F> for PackedRows<M> {
    fn width(&self) -> usize {
        self.0.width()
    }

    fn height(&self) -> usize {
        self.0.height()
    }

    #[inline]
    fn get(&self, row: usize, column: usize) -> Option<F> {
        self.0.get(row, column)
    }

    fn row_slice(&self, row: usize) -> Option<impl Deref<Target = [F]>> {
        self.0.row_slice(row)
    }

    fn vertically_packed_row<P: PackedValue<Value = F>>(
        &self,
        first: usize,
    ) -> impl Iterator<Item = P> {
        const { assert!(P::WIDTH <= LANES) };
        let (width, squares) = (self.width(), self.width().div_ceil(LANES));
        let mut rows = F::zero_vec(LANES * squares * LANES);
        for (lane, copy) in rows.chunks_exact_mut(squares * LANES).enumerate() {
            let row = self.0.row_slice((first + lane) % self.height()).expect("the row exists");
            copy[..width].copy_from_slice(&row);
        }
        let rows = Packed::pack_slice(&rows);
        let mut columns = Vec::with_capacity(rows.len());
        for square in 0..squares {
            columns.extend(transpose(std::array::from_fn(|lane| rows[lane * squares + square])));
        }
        columns.truncate(width);
        columns.into_iter().map(|column| *P::from_slice(&column.as_slice()[..P::WIDTH]))
    }
}

#[inline(always)]
pub(super) fn transpose(mut square: [Packed; LANES]) -> [Packed; LANES] {
    for depth in 0..LANES.ilog2() {
        let half = 1 << depth;
        for pair in 0..LANES / 2 {
            let low = pair / half * half + pair;
            (square[low], square[low + half]) = square[low].interleave(square[low + half], half);
        }
    }
    square
}

#[cfg(test)]
mod tests {
    use p3_matrix::bitrev::BitReversibleMatrix;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::stark::Trace;

    #[test]
    fn rows_pack_as_the_library_packs_them_and_wrap_at_the_end() {
        let mut rng = StdRng::seed_from_u64(1);
        for width in 1..=35 {
            let rows = PackedRows(Trace::rand(&mut rng, 32, width).bit_reverse_rows());
            for first in 0..48 {
                let expected = Vec::from_iter(rows.0.vertically_packed_row::<Packed>(first));
                assert_eq!(Vec::from_iter(rows.vertically_packed_row::<Packed>(first)), expected);
            }
        }
    }
}
