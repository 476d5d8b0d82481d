//! Tables and schemes that are cheap enough to prove thousands of times.

use p3_air::WindowAccess;
use p3_batch_stark::PcsProof;
use p3_field::PrimeCharacteristicRing;
use p3_lookup::Count;
use rand::RngExt;
use rand::rngs::StdRng;

use crate::deferred::schemes::{Deferrable, Fri};
use crate::stark::field_hash::{Digest, FieldHash};
use crate::stark::parameters::{Grinding, LowDegreeTest};
use crate::stark::scheme::{Config, Heights};
use crate::stark::{Builder, F, MIN_LOG_HEIGHT, Scheme, Table, Trace};

/// Says that its second column is the cube of its first, and passes both round a bus. No constraint
/// reads the other columns.
#[derive(Clone, Copy, Debug)]
pub struct Cubes {
    pub log_height: usize,
    pub width: usize,
}

impl Table for Cubes {
    fn width(&self) -> usize {
        self.width
    }

    fn log_height(&self) -> usize {
        self.log_height
    }

    fn eval<B: Builder>(&self, builder: &mut B) {
        let main = builder.main();
        let [x, cube] = [0, 1].map(|column| main.current_slice()[column]);
        builder.assert_eq(x * x * x, cube);
        builder.push_interaction("cubes", [cube], 1);
        builder.push_interaction("cubes", [cube], Count::provided(B::Expr::NEG_ONE));
    }
}

impl Cubes {
    /// One to three tables, whose heights may repeat and come in any order.
    pub fn some(rng: &mut StdRng) -> Vec<Self> {
        let table = |rng: &mut StdRng| Self {
            log_height: MIN_LOG_HEIGHT + [0, 0, 0, 1, 1, 2][rng.random_range(0..6)],
            width: rng.random_range(3..20),
        };
        (0..rng.random_range(1..=3)).map(|_| table(rng)).collect()
    }

    /// The second table's leaves join the paths of the first's, and have more than one block.
    pub fn two() -> Vec<Self> {
        vec![Self { log_height: 9, width: 11 }, Self { log_height: 7, width: 19 }]
    }

    pub fn traces(tables: &[Self], rng: &mut StdRng) -> Vec<Trace> {
        let trace = |table: &Self| {
            let mut trace = Trace::rand(rng, 1 << table.log_height, table.width);
            trace.rows_mut().for_each(|row| row[1] = row[0].cube());
            trace
        };
        tables.iter().map(trace).collect()
    }
}

/// `S` with three queries and little grinding, so that some cheats get past them. The other
/// parameters vary with the tables' heights.
#[derive(Clone, Default)]
pub struct Weak<S>(S);

impl<S: Deferrable> Scheme for Weak<S> {
    const NAME: &'static str = S::NAME;
    type Root = Digest;
    type Pcs = S::Pcs;

    fn low_degree_test(&self, heights: Heights) -> LowDegreeTest {
        LowDegreeTest {
            log_blowup: 2,
            queries: 3,
            grinding: Grinding::conjectured(1),
            max_log_arity: 1 + (heights.tallest + heights.shortest) % 4,
            log_final_len: heights.tallest % 3 * 2,
        }
    }

    fn pcs(&self, test: LowDegreeTest, rng: StdRng) -> Self::Pcs {
        self.0.pcs(test, rng)
    }

    fn sealing(&self) -> Option<FieldHash> {
        self.0.sealing()
    }
}

impl<S: Deferrable> Deferrable for Weak<S> {
    type Tree = S::Tree;

    fn with_hash(&self, hash: FieldHash) -> Self {
        Self(self.0.with_hash(hash))
    }

    fn fri(proof: &PcsProof<Config<Self>>) -> &Fri<S::Tree> {
        S::fri(proof)
    }
}

/// A cell that is not zero.
pub fn error(rng: &mut StdRng) -> F {
    F::from_u32(rng.random_range(1..1 << 30))
}
