//! The one byte encoding of a proof.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{InvalidProof, MAX_PROOF_BYTES, ProverFault};

pub fn encode<P: Serialize>(proof: &P) -> Result<Vec<u8>, ProverFault> {
    postcard::to_allocvec(proof).map_err(ProverFault::library)
}

pub fn decode<P: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<P, InvalidProof> {
    if bytes.len() > MAX_PROOF_BYTES {
        return Err(InvalidProof::TooLong(bytes.len()));
    }
    let proof = postcard::from_bytes(bytes).map_err(|_| InvalidProof::Malformed)?;
    // Postcard forgives trailing bytes and padded lengths.
    match encode(&proof) {
        Ok(canonical) if canonical == bytes => Ok(proof),
        _ => Err(InvalidProof::Malformed),
    }
}
