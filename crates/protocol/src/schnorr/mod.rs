//! Schnorr signatures on the [curve](crate::curve), shaped so that a proof can check them cheaply.
//!
//! `docs/spec/signatures.md` has the rules and the argument.

mod checking;
mod scalar;
mod scheme;
mod signing;
#[cfg(test)]
mod tests;

pub use checking::verdicts;
pub use scalar::Scalar;
pub use scheme::{
    Claim, DIGIT_BITS, KEY_MARK, Message, NAME_CELLS, NONCE_MARK, OFFSET, RUNGS, Signature, TERMS,
    bits, blocks, challenge, key_hash,
};
pub use signing::SecretKey;
