//! The gadget that proves one call of the protocol's `compress` in the first columns of a row.

use std::sync::LazyLock;

use p3_air::{Air, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use p3_koala_bear::{
    GenericPoseidon2LinearLayersKoalaBear as Layers, KOALABEAR_POSEIDON2_HALF_FULL_ROUNDS as HALF,
    KOALABEAR_POSEIDON2_PARTIAL_ROUNDS_16 as PARTIAL, KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL, KOALABEAR_POSEIDON2_RC_16_INTERNAL,
};
use p3_poseidon2_air::{Poseidon2Air, RoundConstants, generate_trace_rows, num_cols};
use p3_uni_stark::SubAirBuilder;

use super::{Builder, F, Trace, log_height_for};

type Permutation = Poseidon2Air<F, Layers, 16, 3, 0, HALF, PARTIAL>;

/// How many columns the gadget takes. The first 16 are its input and the last 16 the permuted state.
pub const WIDTH: usize = num_cols::<16, 3, 0, HALF, PARTIAL>();

/// The most heights that [`log_heights`] gives.
pub const TABLES_MAX: usize = 2;
/// Up to here the hashes go in one table, because a second adds 3 KB to the head.
const ONE_TABLE_ROWS: usize = 1 << 17;

const CONSTANTS: RoundConstants<F, 16, HALF, PARTIAL> = RoundConstants::new(
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL,
);

static PERMUTATION: LazyLock<Permutation> = LazyLock::new(|| Permutation::new(CONSTANTS));

/// One proven call: `output = compress(left, right)`.
pub struct Compression<E> {
    /// The first argument.
    pub left: [E; 8],
    /// The second argument.
    pub right: [E; 8],
    /// The result, which is linear in the row's cells.
    pub output: [E; 8],
}

impl<E: PrimeCharacteristicRing> Compression<E> {
    /// Reads the call from a row that starts with the gadget.
    pub fn read<V: Copy + Into<E>>(row: &[V]) -> Self {
        Self {
            left: std::array::from_fn(|i| row[i].into()),
            right: std::array::from_fn(|i| row[8 + i].into()),
            output: std::array::from_fn(|i| row[WIDTH - 16 + i].into() + row[i].into()),
        }
    }
}

/// Constrains the first [`WIDTH`] columns of every row, at degree 3, as the group "permutation".
pub fn eval<B: Builder>(builder: &mut B) -> Compression<B::Expr> {
    builder.group("permutation");
    PERMUTATION.eval(&mut SubAirBuilder::<B, Permutation, F>::new(builder, 0..WIDTH));
    Compression::read(builder.main().current_slice())
}

/// The heights of tables that hold `rows` hashes. A second saves at least a quarter of the work.
pub fn log_heights(rows: usize) -> Vec<usize> {
    match rows.checked_sub(ONE_TABLE_ROWS) {
        Some(extra @ 1..) if extra <= ONE_TABLE_ROWS / 2 => {
            vec![log_height_for(ONE_TABLE_ROWS), log_height_for(extra)]
        }
        _ => vec![log_height_for(rows)],
    }
}

/// A trace of `width` columns in which row `i` compresses `inputs[i]`, and further rows compress
/// zeros. The columns after the gadget's are zero.
pub fn trace(inputs: &[[F; 16]], log_height: usize, width: usize) -> Trace {
    // Small pieces stay in the cache between being computed and being copied.
    const PIECE: usize = 64;
    let mut trace = Trace::new(F::zero_vec(width << log_height), width);
    let mut inputs = inputs.iter().copied().chain(std::iter::repeat([F::ZERO; 16]));
    for rows in trace.values.chunks_mut(PIECE * width) {
        let inputs = inputs.by_ref().take(rows.len() / width).collect();
        let piece =
            generate_trace_rows::<F, Layers, 16, 3, 0, HALF, PARTIAL>(inputs, &CONSTANTS, 0);
        for (row, cells) in rows.chunks_mut(width).zip(piece.values.chunks(WIDTH)) {
            row[..WIDTH].copy_from_slice(cells);
        }
    }
    trace
}
