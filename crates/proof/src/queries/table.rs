//! The one table of a group's STARK. A row is one step of a path: a permutation, a saved digest and
//! the sum so far. The verifier says what each row does, in public columns.

use std::array::from_fn;

use p3_air::WindowAccess;
use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};

use crate::deferred::{Link, Obligation, Step};
use crate::stark::field_hash::{Digest, RATE, State};
use crate::stark::{
    Builder, CHALLENGE_DEGREE, Challenge, F, MIN_LOG_HEIGHT, Table, Trace, log_height_for, poseidon,
};

/// Where the permutation's output, the saved digest and the sum begin. Its input begins the row.
pub(super) const OUTPUT: usize = SAVED - 2 * RATE;
pub(super) const SAVED: usize = poseidon::WIDTH;
pub(super) const SUM: usize = SAVED + RATE;
pub(super) const WIDTH: usize = SUM + CHALLENGE_DEGREE;

/// The public columns begin with the weights of eight cells. A path's last row has no use for
/// those, and holds the root there, and then a constant to add to the sum.
const WEIGHTS: usize = 0;
const ROOT: usize = 0;
const CONSTANT: usize = RATE;
/// A flag for each [`Link`], set on the row before the one that is so linked.
const NEXT_LINK: usize = RATE * CHALLENGE_DEGREE;
const ENDS_PATH: usize = NEXT_LINK + Link::Join as usize + 1;
const BEGINS_OBLIGATION: usize = ENDS_PATH + 1;
const PUBLIC_WIDTH: usize = BEGINS_OBLIGATION + 1;

pub struct Steps {
    log_height: usize,
    columns: Vec<Vec<F>>,
}

/// The public cells of one row.
type Row = [F; PUBLIC_WIDTH];

/// Rows are turned into columns this many at a time. They fit the cache, and divide any height.
const TILE_ROWS: usize = 1 << MIN_LOG_HEIGHT;

/// The rows of `obligation`, each with its own link. That belongs in the row before.
fn rows(obligation: &Obligation) -> impl Iterator<Item = (Link, Row)> {
    obligation.paths.iter().enumerate().flat_map(move |(index, path)| {
        let steps = path.steps();
        let last = steps.len() - 1;
        steps.into_iter().enumerate().map(move |(at, Step { link, weights })| {
            let mut row = [F::ZERO; PUBLIC_WIDTH];
            let mut set = |first: usize, values: &[F]| {
                row[first..][..values.len()].copy_from_slice(values);
            };
            for (cell, weight) in weights.iter().enumerate() {
                set(WEIGHTS + cell * CHALLENGE_DEGREE, cells(weight));
            }
            if at == last {
                let is_last = index + 1 == obligation.paths.len();
                set(ROOT, &path.root);
                set(CONSTANT, cells(if is_last { &obligation.constant } else { &Challenge::ZERO }));
                set(ENDS_PATH, &[F::ONE]);
            }
            set(BEGINS_OBLIGATION, &[F::from_bool(index == 0 && at == 0)]);
            (link, row)
        })
    })
}

fn cells(value: &Challenge) -> &[F] {
    value.as_basis_coefficients_slice()
}

impl Steps {
    /// A table that holds `rows` rows, none of which does anything.
    pub fn blank(rows: usize) -> Self {
        let log_height = log_height_for(rows);
        let columns = (0..PUBLIC_WIDTH).map(|_| F::zero_vec(1 << log_height)).collect();
        Self { log_height, columns }
    }

    /// The steps of `obligations` in order, and then rows that do nothing.
    pub fn new(obligations: &[&Obligation]) -> Self {
        let log_height = log_height_for(obligations.iter().map(|it| it.rows()).sum());
        let mut columns = [(); PUBLIC_WIDTH].map(|()| Vec::with_capacity(1 << log_height));
        let mut rows = obligations.iter().flat_map(|it| rows(it)).peekable();
        while rows.peek().is_some() {
            let mut tile = [[F::ZERO; PUBLIC_WIDTH]; TILE_ROWS];
            for (cells, (link, row)) in tile.iter_mut().zip(&mut rows) {
                *cells = row;
                cells[NEXT_LINK + link as usize] = F::ONE;
            }
            for (index, column) in columns.iter_mut().enumerate() {
                column.extend(tile.iter().map(|row| row[index]));
            }
        }
        columns.iter_mut().for_each(|column| column.resize(1 << log_height, F::ZERO));
        columns[NEXT_LINK..ENDS_PATH].iter_mut().for_each(|column| column.rotate_left(1));
        Self { log_height, columns: columns.into() }
    }

    /// The trace in which the steps have these inputs.
    pub fn trace(&self, inputs: &[State]) -> Trace {
        let mut trace = poseidon::trace(inputs, self.log_height, WIDTH);
        let height = 1 << self.log_height;
        // Row 0 follows the last row, whose output is all that it needs of it.
        for (row, next) in [(height - 1, 0)].into_iter().chain((1..height).map(|at| (at - 1, at))) {
            let public = |column: usize| self.columns[column][row];
            let current = &trace.values[row * WIDTH..][..WIDTH];
            let saved: Digest = from_fn(|i| {
                public(NEXT_LINK + Link::FirstBlock as usize) * current[OUTPUT + i]
                    + public(NEXT_LINK + Link::NextBlock as usize) * current[SAVED + i]
            });
            let sum: [F; CHALLENGE_DEGREE] =
                from_fn(|part| current[SUM + part] + added(part, public, |i| current[i]));
            trace.row_mut(next)[SAVED..SUM].copy_from_slice(&saved);
            if next > 0 {
                trace.row_mut(next)[SUM..].copy_from_slice(&sum);
            }
        }
        trace
    }
}

/// One part of what a row adds to the sum.
fn added<E: PrimeCharacteristicRing>(
    part: usize,
    public: impl Fn(usize) -> E,
    input: impl Fn(usize) -> E,
) -> E {
    let weighted = |cell| public(WEIGHTS + cell * CHALLENGE_DEGREE + part) * input(cell);
    let sum: E = (0..RATE).map(weighted).sum();
    public(ENDS_PATH) * (public(CONSTANT + part) - sum.clone()) + sum
}

impl Table for Steps {
    fn width(&self) -> usize {
        WIDTH
    }

    fn log_height(&self) -> usize {
        self.log_height
    }

    fn reads_next_row(&self) -> bool {
        true
    }

    fn public_columns(&self) -> &[Vec<F>] {
        &self.columns
    }

    /// Every constraint holds on the last row too, whose next row is the first.
    fn eval<B: Builder>(&self, builder: &mut B) {
        poseidon::eval(builder);
        let main = builder.main();
        let (current, next) = (main.current_slice(), main.next_slice());
        let public: [B::Expr; PUBLIC_WIDTH] = from_fn(|i| builder.periodic_values()[i].into());

        // Where the next row is linked so, its eight cells from `to` are this row's from `from`.
        let copied = |link: Link, to: usize, from: usize| -> [B::Expr; RATE] {
            let flag = &public[NEXT_LINK + link as usize];
            from_fn(|i| (next[to + i] - current[from + i]) * flag.clone())
        };
        builder.group("G6 first block");
        let first_block = &public[NEXT_LINK + Link::FirstBlock as usize];
        builder.assert_zeros::<RATE, _>(from_fn(|i| first_block.clone() * next[RATE + i]));
        builder.group("G6 next block");
        builder.assert_zeros(copied(Link::NextBlock, RATE, OUTPUT + RATE));
        builder.group("G6 left child");
        builder.assert_zeros(copied(Link::LeftChild, 0, OUTPUT));
        builder.group("G6 right child");
        builder.assert_zeros(copied(Link::RightChild, RATE, OUTPUT));
        builder.group("G6 save");
        builder.assert_zeros(copied(Link::FirstBlock, SAVED, OUTPUT));
        builder.group("G6 keep saved");
        builder.assert_zeros(copied(Link::NextBlock, SAVED, SAVED));
        builder.group("G6 join saved");
        builder.assert_zeros(copied(Link::Join, 0, SAVED));
        builder.group("G6 join leaf");
        builder.assert_zeros(copied(Link::Join, RATE, OUTPUT));

        builder.group("G6 root");
        for i in 0..RATE {
            let wrong = public[ROOT + i].clone() - current[OUTPUT + i];
            builder.assert_zero(wrong * public[ENDS_PATH].clone());
        }

        for part in 0..CHALLENGE_DEGREE {
            builder.group("G7 sum");
            let added = added(part, |column| public[column].clone(), |i| current[i].into());
            builder.assert_eq(next[SUM + part] - current[SUM + part], added);
            builder.group("G7 each sum is zero");
            builder.assert_zero(public[BEGINS_OBLIGATION].clone() * current[SUM + part]);
        }
    }
}
