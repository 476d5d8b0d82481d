//! Verifies the proofs of releases 0.1.0 and 0.2.0, so that their chains can be audited.
//!
//! Such a proof is both of a batch's STARKs, whole, with BLAKE3 trees. Nothing here may change.

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::StdRng;
use veil_protocol::{Encoded, Format, Statement, Violation};

use crate::nullifiers::{self, Claim};
use crate::parts::{self, check_if_claimed, rejected};
use crate::private::Circuit;
use crate::stark::parameters::{Grinding, LowDegreeTest};
use crate::stark::scheme::{
    ByteTree, Heights, HidingPcs, PlainPcs, SaltedByteTree, byte_tree, hiding_pcs, plain_pcs,
    salted_byte_tree,
};
use crate::stark::{self, Scheme, byte_hash, log_height_for};

const TRANSCRIPT: &str = "veilmarket stark transcript v1";

#[derive(BorshSerialize, BorshDeserialize)]
struct Proof {
    private: Vec<u8>,
    nullifiers: Vec<u8>,
}

impl Encoded for Proof {
    const FORMAT: Format = Format { name: "proof", version: 1, bytes_max: 1 << 20 };
}

/// Checks the two STARKs (rule B6), for a statement from `RollupState::advance`.
pub fn verify_proof(statement: &Statement, proof: &[u8]) -> Result<(), Violation> {
    let (proof, context) = (parts::decode::<Proof>(proof)?, statement.digest());
    let claim = Some(Claim::of(statement)).filter(|claim| !claim.is_empty());
    check_if_claimed(claim, &proof.nullifiers, |claim, proof| {
        let tables = nullifiers::tables_with(&claim, &hash_log_heights(claim.hashes_max()));
        stark::verify(&Plain, &context, &tables, proof)
    })
    .map_err(rejected("nullifiers"))?;

    let circuit = (!statement.batch.actions.is_empty()).then(|| Circuit::new(statement, None));
    check_if_claimed(circuit, &proof.private, |circuit, proof| {
        stark::verify(&Hiding, &context, &circuit.tables(), proof)
    })
    .map_err(rejected("legs"))?;
    Ok(())
}

/// A tall table of nullifier hashes was split in two, where that saved a quarter of its rows.
fn hash_log_heights(rows: usize) -> Vec<usize> {
    let whole = log_height_for(rows);
    if whole >= 17 {
        let rest = log_height_for(rows - (1 << (whole - 1)));
        if rest < whole - 1 {
            return vec![whole - 1, rest];
        }
    }
    vec![whole]
}

fn low_degree_test(heights: Heights, hiding: bool) -> LowDegreeTest {
    let (log_blowup, queries, query_grinding_bits) = match (hiding, heights.tallest) {
        (false, ..=16) | (true, ..=11) => (3, 28, 18),
        (_, ..=14) => (2, 42, 18),
        (_, ..=16) => (2, 41, 20),
        _ => (2, 40, 22),
    };
    let log_final_len = (heights.shortest + usize::from(hiding) - 1).min(8);
    let grinding = Grinding::conjectured(query_grinding_bits);
    LowDegreeTest { log_blowup, queries, grinding, max_log_arity: 3, log_final_len }
}

struct Plain;

impl Scheme for Plain {
    const NAME: &'static str = TRANSCRIPT;
    type Root = byte_hash::Digest;
    type Pcs = PlainPcs<ByteTree>;

    fn low_degree_test(&self, heights: Heights) -> LowDegreeTest {
        low_degree_test(heights, false)
    }

    fn pcs(&self, test: LowDegreeTest, _: StdRng) -> Self::Pcs {
        plain_pcs(test, byte_tree())
    }
}

struct Hiding;

impl Scheme for Hiding {
    const NAME: &'static str = TRANSCRIPT;
    type Root = byte_hash::Digest;
    type Pcs = HidingPcs<SaltedByteTree>;

    fn low_degree_test(&self, heights: Heights) -> LowDegreeTest {
        low_degree_test(heights, true)
    }

    fn pcs(&self, test: LowDegreeTest, rng: StdRng) -> Self::Pcs {
        hiding_pcs(test, rng, salted_byte_tree)
    }
}
