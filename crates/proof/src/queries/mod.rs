//! The STARK that answers the queries of a group's heads (rules G6 to G8).
//!
//! Its traces are parts of finished proofs, so it has nothing to hide.

mod table;
#[cfg(test)]
mod tests;

use rand::rngs::StdRng;

use self::table::Steps;
use crate::deferred::Obligation;
use crate::stark::field_hash::State;
use crate::stark::parameters::{Grinding, LowDegreeTest, Strength};
use crate::stark::scheme::{ByteTree, Heights, PlainPcs, byte_tree, plain_pcs};
use crate::stark::{self, InvalidProof, ProverFault, Scheme, Security, byte_hash};

/// The most steps that one proof may answer. A prover takes 2.3 GB for them.
pub const ROWS_MAX: usize = 1 << 18;

/// This proof is posted whole, so its parameters trade time and memory for bytes.
struct Posted(Strength);

impl Scheme for Posted {
    const NAME: &'static str = "veilmarket queries stark transcript v1";
    type Root = byte_hash::Digest;
    type Pcs = PlainPcs<ByteTree>;

    fn low_degree_test(&self, heights: Heights) -> LowDegreeTest {
        // A large table gets as great a blow-up as memory allows. There is little grinding, whose
        // time is random, because a group is timed to reach a block.
        let (log_blowup, queries, grinding) = match (self.0, heights.tallest) {
            (Strength::Conjectured, 15..=17) => (4, 21, Grinding::conjectured(19)),
            (Strength::Conjectured, _) => (3, 28, Grinding::conjectured(18)),
            (Strength::Proven, tallest @ 15..=17) => (4, 43, Grinding::proven(20, tallest + 4)),
            (Strength::Proven, tallest) => (3, 58, Grinding::proven(20, tallest + 3)),
        };
        // Sending a few hundred coefficients is cheaper than another round of Merkle paths. With
        // twice the queries, it pays to end on a full round.
        let longest = if self.0 == Strength::Proven { 7 + (heights.tallest + 2) % 3 } else { 8 };
        let log_final_len = (heights.shortest - 1).min(longest);
        LowDegreeTest { log_blowup, queries, grinding, max_log_arity: 3, log_final_len }
    }

    fn pcs(&self, test: LowDegreeTest, _: StdRng) -> Self::Pcs {
        plain_pcs(test, byte_tree())
    }
}

/// Proves that `inputs`, one for each step, meet `obligations`. With none, the proof is empty.
pub fn prove(
    strength: Strength,
    context: &[u8],
    obligations: &[&Obligation],
    inputs: Vec<State>,
) -> Result<Vec<u8>, ProverFault> {
    if obligations.is_empty() {
        return Ok(Vec::new());
    }
    let table = Steps::new(obligations);
    let trace = table.trace(&inputs);
    drop(inputs);
    stark::prove(&Posted(strength), context, &[table], &[trace])
}

/// Checks a proof from [`prove`].
pub fn verify(
    strength: Strength,
    context: &[u8],
    obligations: &[&Obligation],
    proof: &[u8],
) -> Result<(), InvalidProof> {
    if obligations.is_empty() {
        return if proof.is_empty() { Ok(()) } else { Err(InvalidProof::Malformed) };
    }
    stark::verify(&Posted(strength), context, &[Steps::new(obligations)], proof)
}

/// How hard it is to forge a proof that answers `rows` steps.
pub fn security(strength: Strength, rows: usize) -> Security {
    stark::security(&Posted(strength), &[Steps::blank(rows)])
}
