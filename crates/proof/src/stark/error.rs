//! Why proving or verifying fails.

use std::fmt::Debug;

use super::MAX_PROOF_BYTES;

/// Why no proof was made. None of these depends on whether the traces satisfy their tables.
#[derive(Debug, thiserror::Error)]
pub enum ProverFault {
    /// Without fresh randomness a proof would not hide anything.
    #[error("the operating system gave no randomness: {0}")]
    Randomness(String),
    /// A trace was built for another table.
    #[error("a trace does not have its table's width and height")]
    TraceShape,
    /// Plonky3 refused the tables.
    #[error("the proof library failed: {0}")]
    Library(String),
}

impl ProverFault {
    pub(crate) fn library(error: impl Debug) -> Self {
        Self::Library(format!("{error:?}"))
    }
}

/// Why a proof was rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidProof {
    /// Refused before decoding.
    #[error("the proof has {0} bytes; the limit is {MAX_PROOF_BYTES}")]
    TooLong(usize),
    /// Not the canonical encoding of any proof.
    #[error("the proof is not canonically encoded")]
    Malformed,
    /// Made for tables of other heights.
    #[error("the proof's table heights do not match the batch")]
    WrongHeights,
    /// A check of the STARK verifier failed.
    #[error("the proof does not prove the statement: {0}")]
    Rejected(String),
}

impl InvalidProof {
    pub fn rejected(error: impl Debug) -> Self {
        Self::Rejected(format!("{error:?}"))
    }
}
