//! What Plonky3 makes of a table, worked out from its constraints. That takes as long as checking a
//! head, so it is done once for each kind of table.

use std::any::TypeId;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use p3_air::symbolic::AirLayout;
use p3_batch_stark::symbolic::get_log_num_quotient_chunks;
use p3_batch_stark::{ProverData, StarkGenericConfig};
use p3_commit::UnivariateStarkPcs;
use p3_lookup::{LogUpGadget, Lookups};
use p3_uni_stark::StarkConfig;

use super::table::TableAir;
use super::transcript::Transcript;
use super::{Challenge, Domain, F, Table};

/// A table's type, width and height, and the height that is committed. There are a few hundred.
type Kind = (TypeId, usize, usize, usize);

static KNOWN: Mutex<BTreeMap<Kind, Arc<Shape>>> = Mutex::new(BTreeMap::new());

pub struct Shape {
    pub quotient_chunks: usize,
    /// The bus messages of a row, as they are packed into columns.
    pub lookups: Lookups<F>,
}

/// The shape of each of `tables`.
pub fn shapes<T: Table, P>(
    config: &StarkConfig<P, Challenge, Transcript>,
    tables: &[T],
) -> Vec<Arc<Shape>>
where
    P: UnivariateStarkPcs<Challenge, Transcript, Domain = Domain> + Clone,
    Transcript: p3_challenger::CanObserve<P::Commitment>,
{
    let (hiding, known) =
        (config.is_zk(), || KNOWN.lock().expect("nothing panics while it is held"));
    let shape = |table: &T| {
        let (air, log_height) = (TableAir(table), table.log_height());
        let kind = (TypeId::of::<T>(), table.width(), log_height, log_height + hiding);
        if let Some(shape) = known().get(&kind) {
            return shape.clone();
        }
        let airs = std::slice::from_ref(&air);
        let mut data = ProverData::from_airs_and_degrees(config, airs, &[log_height + hiding])
            .expect("only preprocessed columns can fail, and no table has any");
        let (lookups, layout) = (data.common.lookups.remove(0), AirLayout::from_air(&air));
        let log_chunks = get_log_num_quotient_chunks::<F, Challenge, _, _>(
            &air,
            layout,
            1 << log_height,
            &lookups,
            hiding,
            &LogUpGadget::new(),
        );
        let shape = Arc::new(Shape { quotient_chunks: 1 << (log_chunks + hiding), lookups });
        known().insert(kind, shape.clone());
        shape
    };
    tables.iter().map(shape).collect()
}
