//! What Plonky3 makes of a table, worked out from its constraints.

use p3_air::symbolic::AirLayout;
use p3_batch_stark::ProverData;
use p3_batch_stark::symbolic::{
    get_log_num_quotient_chunks, get_max_constraint_degree, get_symbolic_constraints,
};
use p3_lookup::{LogUpGadget, Lookups};

use super::scheme::config;
use super::system::{degree_bits, no_masks};
use super::table::TableAir;
use super::{Challenge, F, Scheme, Table};

pub struct Shape {
    pub constraints: usize,
    pub degree: usize,
    pub quotient_chunks: usize,
    /// The bus messages of a row, as they are packed into columns.
    pub lookups: Lookups<F>,
}

/// The shape of each of `tables`.
pub fn shapes<S: Scheme, T: Table>(scheme: &S, tables: &[T]) -> Vec<Shape> {
    let airs: Vec<_> = tables.iter().map(TableAir).collect();
    let config = config(scheme, [0; 32], tables, no_masks());
    let data = ProverData::from_airs_and_degrees(&config, &airs, &degree_bits::<S, _>(tables))
        .expect("only preprocessed columns can fail, and no table has any");
    let (gadget, hiding) = (LogUpGadget::new(), usize::from(S::HIDING));
    let shape = |(air, lookups): (&TableAir<T>, Lookups<F>)| {
        let (layout, height) = (AirLayout::from_air(air), 1 << air.0.log_height());
        let (base, extension) =
            get_symbolic_constraints::<F, Challenge, _, _>(air, layout, &lookups, &gadget);
        let degree =
            get_max_constraint_degree::<F, Challenge, _, _>(air, layout, height, &lookups, &gadget);
        let log_chunks = get_log_num_quotient_chunks::<F, Challenge, _, _>(
            air, layout, height, &lookups, hiding, &gadget,
        );
        let constraints = base.len() + extension.len();
        Shape { constraints, degree, quotient_chunks: 1 << (log_chunks + hiding), lookups }
    };
    airs.iter().zip(data.common.lookups).map(shape).collect()
}
