//! The step table: a row for each public node, each inserted key and each void exit's key.

use p3_air::WindowAccess;
use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Digest, IndexedLeaf};

use super::bus::{self, Place, Tree};
use super::cells::Cells;
use super::less::Less;
use crate::stark::{Builder, F, Trace, log_height_for};

const PUBLIC_WIDTH: usize = 15;
pub(super) const WIDTH: usize = PUBLIC_WIDTH + 18 + 2 * Less::<F>::WIDTH;

/// What the verifier knows of a row.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// Puts a known node on the bus (`count` 1) or takes it off (-1).
    Node { place: Place<F>, digest: [F; 8], count: F },
    /// Takes the scratch tree's last root off the bus, whatever it is.
    Discard { depth: u32 },
    /// Splits the leaf `(low, high)` into `(low, key)` and a new leaf `(key, high)` at `index`.
    Insert { key: [F; 8], index: u64 },
    /// Turns the scratch tree's leaf `(key, high)` into `(key, key)`.
    Find { key: [F; 8] },
}

/// The leaf that a step rewrites, as the prover gives it.
#[derive(Clone, Copy)]
pub(crate) struct Gap {
    pub index: u64,
    pub low: Digest,
    pub high: Digest,
}

impl Gap {
    pub(super) fn new(index: u64, leaf: &IndexedLeaf) -> Self {
        Self { index, low: leaf.key.block(), high: leaf.next.block() }
    }
}

/// The cells that copy public columns, because a bus message cannot read those.
#[derive(Clone, Copy)]
pub(super) struct Public<T> {
    /// A key, or a node's digest.
    pub value: [T; 8],
    pub place: Place<T>,
    pub node_count: T,
    pub inserts: T,
    pub finds: T,
}

#[derive(Clone, Copy)]
pub(super) struct Row<T> {
    pub public: Public<T>,
    pub gap_path: [T; 2],
    pub low: [T; 8],
    pub high: [T; 8],
    pub above_low: Less<T>,
    pub below_high: Less<T>,
}

impl<T: Copy> Public<T> {
    fn read(cells: &mut Cells<T>) -> Self {
        Self {
            value: cells.array(),
            place: Place::from_cells(cells.array()),
            node_count: cells.one(),
            inserts: cells.one(),
            finds: cells.one(),
        }
    }

    fn cells(self) -> impl Iterator<Item = T> {
        let counts = [self.node_count, self.inserts, self.finds];
        self.value.into_iter().chain(self.place.cells()).chain(counts)
    }
}

impl<T: Copy> Row<T> {
    pub(super) fn read(cells: &[T]) -> Self {
        let cells = &mut Cells(cells);
        Self {
            public: Public::read(cells),
            gap_path: cells.array(),
            low: cells.array(),
            high: cells.array(),
            above_low: Less::read(cells),
            below_high: Less::read(cells),
        }
    }

    pub(super) fn cells(self) -> impl Iterator<Item = T> {
        let gap = self.gap_path.into_iter().chain(self.low).chain(self.high);
        self.public.cells().chain(gap).chain(self.above_low.cells()).chain(self.below_high.cells())
    }
}

impl Step {
    fn public(self) -> Public<F> {
        let idle = Public::read(&mut Cells(&[F::ZERO; PUBLIC_WIDTH]));
        let scratch = |level| Place::new(Tree::Scratch, level, 0);
        match self {
            Self::Node { place, digest, count } => {
                Public { value: digest, place, node_count: count, ..idle }
            }
            Self::Discard { depth } => {
                Public { place: scratch(depth), node_count: F::NEG_ONE, ..idle }
            }
            Self::Insert { key, index } => Public {
                value: key,
                place: Place::new(Tree::Real, 0, index),
                inserts: F::ONE,
                ..idle
            },
            Self::Find { key } => Public { value: key, place: scratch(0), finds: F::ONE, ..idle },
        }
    }
}

/// The cells of [`Public`], then a flag on the one row whose value the prover chooses.
pub(super) fn public_columns(steps: &[Step], log_height: usize) -> Vec<Vec<F>> {
    let mut columns = vec![F::zero_vec(1 << log_height); PUBLIC_WIDTH + 1];
    for (row, step) in steps.iter().enumerate() {
        let discards = F::from_bool(matches!(step, Step::Discard { .. }));
        for (column, cell) in columns.iter_mut().zip(step.public().cells().chain([discards])) {
            column[row] = cell;
        }
    }
    columns
}

pub(super) fn eval<B: Builder>(builder: &mut B) {
    let row = Row::read(builder.main().current_slice());
    let Public { value, place, node_count, inserts, finds } = row.public;
    let rewrites = inserts + finds;

    builder.group("public copy");
    let columns = builder.periodic_values().to_vec();
    let value_is_public = B::Expr::ONE - columns[PUBLIC_WIDTH].into();
    for (index, (cell, column)) in row.public.cells().zip(columns).enumerate() {
        let gate = if index < value.len() { value_is_public.clone() } else { B::Expr::ONE };
        builder.assert_zero(gate * (cell - column.into()));
    }

    builder.group("found key");
    for (low, key) in row.low.into_iter().zip(value) {
        builder.assert_zero(finds * (low - key));
    }

    row.above_low.eval(builder, [row.low, value], inserts.into());
    // A find needs this too: if its leaf did not change, it would cancel without being in any tree.
    row.below_high.eval(builder, [value, row.high], rewrites.clone());

    builder.group(bus::BALANCE);
    bus::node(builder, place.lift(), value, node_count.into());
    bus::leaf(builder, place.tree, row.gap_path, [row.low, row.high], -rewrites.clone());
    bus::leaf(builder, place.tree, row.gap_path, [row.low, value], rewrites);
    bus::leaf(builder, place.tree, place.path, [value, row.high], inserts.into());
}

/// `gaps` has an entry for each insert and find, in the order of `steps`.
pub(super) fn trace(steps: &[Step], gaps: &[Gap], scratch_root: Digest) -> Trace {
    let log_height = log_height_for(steps.len());
    let mut gaps = gaps.iter();
    let mut cells = Vec::with_capacity(WIDTH << log_height);
    for step in steps {
        let mut row = Row { public: step.public(), ..Row::read(&[F::ZERO; WIDTH]) };
        match step {
            Step::Node { .. } => {}
            Step::Discard { .. } => row.public.value = scratch_root.0,
            Step::Insert { key, .. } | Step::Find { key } => {
                let gap = gaps.next().expect("each key has a gap");
                (row.gap_path, row.low, row.high) = (bus::path(gap.index), gap.low.0, gap.high.0);
                row.below_high = Less::new(key, &row.high);
                if matches!(step, Step::Insert { .. }) {
                    row.above_low = Less::new(&row.low, key);
                }
            }
        }
        cells.extend(row.cells());
    }
    cells.resize(WIDTH << log_height, F::ZERO);
    Trace::new(cells, WIDTH)
}
