//! The commitment schemes and their parameters. Changing any of this changes the proof format.

use p3_challenger::{HashChallenger, SerializingChallenger32};
use p3_commit::ExtensionMmcs;
use p3_field::extension::BinomialExtensionField;
use p3_fri::{FriParameters, HidingFriPcs, TwoAdicFriPcs};
use p3_keccak::Keccak256Hash;
use p3_merkle_tree::{MerkleTreeHidingMmcs, MerkleTreeMmcs};
use p3_symmetric::{CompressionFunctionFromHasher, SerializingHasher};
use p3_uni_stark::StarkConfig;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::dft::Dft;
use super::merkle_hash::{DIGEST_BYTES, MerkleHash};
use super::pcs::WithPackedRows;
use super::{F, Table};

/// Every table has at least 2^7 rows. A column is masked by one random value a row, and hiding
/// needs twice as many of those as a proof reveals of the column.
pub const MIN_LOG_HEIGHT: usize = 7;

pub(super) const CHALLENGE_DEGREE: usize = 4;
/// Random columns added to each committed matrix; the least that masks a challenge-field value.
pub(super) const RANDOM_CODEWORDS: usize = CHALLENGE_DEGREE;
/// Random elements in each Merkle leaf: 124 bits.
const SALT_ELEMENTS: usize = 4;

/// Work before the lookup, out-of-domain, batching and folding challenges. Each of those steps
/// loses about 25 of the challenge field's 124 bits on a large table, and this buys some back.
pub(super) const CHALLENGE_GRINDING_BITS: usize = 10;

/// Whether a proof hides its traces.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Zero-knowledge, at about four times the cost.
    Hiding,
    /// For statements whose traces are public anyway.
    Plain,
}

impl Mode {
    /// Hiding doubles every table with random rows.
    pub(super) fn extra_log_height(self) -> usize {
        usize::from(self == Self::Hiding)
    }
}

pub(super) type Challenge = BinomialExtensionField<F, CHALLENGE_DEGREE>;
pub(super) type Challenger = SerializingChallenger32<F, HashChallenger<u8, Keccak256Hash, 32>>;

type LeafHash = SerializingHasher<MerkleHash>;
type NodeHash = CompressionFunctionFromHasher<MerkleHash, 2, DIGEST_BYTES>;
type PlainTree = MerkleTreeMmcs<F, u8, LeafHash, NodeHash, 2, DIGEST_BYTES>;
type SaltedTree =
    MerkleTreeHidingMmcs<F, u8, LeafHash, NodeHash, StdRng, 2, DIGEST_BYTES, SALT_ELEMENTS>;
type PlainPcs = TwoAdicFriPcs<F, Dft, PlainTree, ExtensionMmcs<F, Challenge, PlainTree>>;
type HidingPcs = HidingFriPcs<F, Dft, SaltedTree, ExtensionMmcs<F, Challenge, SaltedTree>, StdRng>;

pub(super) type Config<Pcs> = StarkConfig<WithPackedRows<Pcs>, Challenge, Challenger>;

/// The base-2 logarithms of the heights of a proof's shortest and tallest tables.
#[derive(Clone, Copy)]
pub(super) struct Heights {
    shortest: usize,
    tallest: usize,
}

impl Heights {
    pub(super) fn of<T: Table>(tables: &[T]) -> Self {
        let heights = || tables.iter().map(Table::log_height);
        let shortest = heights().min().unwrap_or(MIN_LOG_HEIGHT);
        Self { shortest, tallest: heights().max().unwrap_or(shortest) }
    }
}

/// The low-degree test's parameters.
pub(super) fn fri_parameters<M>(mode: Mode, heights: Heights, mmcs: M) -> FriParameters<M> {
    // Twice the blow-up takes a quarter off the proof and adds two thirds to the work, so it is
    // used where the work is small. Two more bits of grinding stand in for a query, at a fixed cost
    // that is worth paying where the work is large.
    let (log_blowup, num_queries, query_proof_of_work_bits) = match (mode, heights.tallest) {
        (Mode::Plain, ..=16) | (Mode::Hiding, ..=11) => (3, 28, 18),
        (_, ..=14) => (2, 42, 18),
        (_, ..=16) => (2, 41, 20),
        _ => (2, 40, 22),
    };
    FriParameters {
        log_blowup,
        // Sending 256 coefficients is cheaper than another round of Merkle paths, but folding
        // cannot stop before every table has joined.
        log_final_poly_len: (heights.shortest + mode.extra_log_height() - 1).min(8),
        max_log_arity: 3,
        num_queries,
        batch_proof_of_work_bits: CHALLENGE_GRINDING_BITS,
        commit_proof_of_work_bits: CHALLENGE_GRINDING_BITS,
        query_proof_of_work_bits,
        mmcs,
    }
}

/// Evaluates `$body` with the configuration of `$mode`. The two configurations are different
/// types, and the library's bounds on them are too tangled to state on a generic function.
macro_rules! with_config {
    ($mode:expr, $statement:expr, $heights:expr, $rng:expr, |$config:ident| $body:expr) => {
        match $mode {
            Mode::Plain => {
                let $config = super::config::plain($statement, $heights);
                $body
            }
            Mode::Hiding => {
                let $config = super::config::hiding($statement, $heights, $rng);
                $body
            }
        }
    };
}
pub(super) use with_config;

/// The configuration of a plain proof whose transcript starts from `statement`.
pub(super) fn plain(statement: [u8; 32], heights: Heights) -> Config<PlainPcs> {
    let tree = PlainTree::new(LeafHash::new(MerkleHash), NodeHash::new(MerkleHash), 0);
    let fri = fri_parameters(Mode::Plain, heights, ExtensionMmcs::new(tree.clone()));
    with_transcript(PlainPcs::new(Dft, tree, fri), statement)
}

/// The configuration of a hiding proof. All masks and salts come from `rng`.
pub(super) fn hiding(statement: [u8; 32], heights: Heights, mut rng: StdRng) -> Config<HidingPcs> {
    let mut salted_tree = || {
        let salts = StdRng::from_rng(&mut rng);
        SaltedTree::new(LeafHash::new(MerkleHash), NodeHash::new(MerkleHash), 0, salts)
    };
    let tree = salted_tree();
    let fri = fri_parameters(Mode::Hiding, heights, ExtensionMmcs::new(salted_tree()));
    with_transcript(HidingPcs::new(Dft, tree, fri, RANDOM_CODEWORDS, rng), statement)
}

fn with_transcript<Pcs: Clone>(pcs: Pcs, statement: [u8; 32]) -> Config<Pcs> {
    Config::new(WithPackedRows(pcs), Challenger::from_hasher(statement.to_vec(), Keccak256Hash))
        .with_lookup_proof_of_work_bits(CHALLENGE_GRINDING_BITS)
        .with_ood_proof_of_work_bits(CHALLENGE_GRINDING_BITS)
}
