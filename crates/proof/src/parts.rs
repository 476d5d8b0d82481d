//! A batch has two STARKs, and so its proof and its head each have two parts.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Encoded, Format, Statement, Violation, hash_of};

use crate::stark::{self, InvalidProof};

/// No batch's proof is longer than this.
pub const BATCH_PROOF_BYTES_MAX: usize = 2 * stark::MAX_PROOF_BYTES;
/// No batch's head is longer than this.
pub const HEAD_BYTES_MAX: usize = 64 << 10;

/// What the parts are called in errors.
pub const NAMES: [&str; 2] = ["legs", "nullifiers"];

/// The whole proof of each STARK. It is empty if the batch claims nothing there.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Proof(pub [Vec<u8>; 2]);

/// The head of each STARK, or nothing likewise.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Heads(pub [Vec<u8>; 2]);

impl Encoded for Proof {
    const FORMAT: Format = Format { name: "proof", version: 2, bytes_max: BATCH_PROOF_BYTES_MAX };
}

impl Encoded for Heads {
    const FORMAT: Format = Format { name: "head", version: 1, bytes_max: HEAD_BYTES_MAX };
}

/// What both transcripts start from. A statement's digest leaves out which rules apply.
pub fn context(statement: &Statement) -> [u8; 32] {
    hash_of("veil/proof", &(statement.digest(), statement.rules.version))
}

pub fn decode<T: Encoded>(bytes: &[u8]) -> Result<T, Violation> {
    T::decode(bytes).map_err(|error| Violation::BadProof(error.to_string()))
}

/// Names the part that is rejected.
pub fn rejected(part: &'static str) -> impl Fn(InvalidProof) -> Violation {
    move |error| Violation::BadProof(format!("{part}: {error}"))
}

/// Runs `check` on `bytes` if there is something to prove. Otherwise there must be no bytes.
pub fn check_if_claimed<C, T>(
    claim: Option<C>,
    bytes: &[u8],
    check: impl FnOnce(C, &[u8]) -> Result<T, InvalidProof>,
) -> Result<Option<T>, InvalidProof> {
    match claim {
        Some(claim) => check(claim, bytes).map(Some),
        None if bytes.is_empty() => Ok(None),
        None => Err(InvalidProof::Malformed),
    }
}
