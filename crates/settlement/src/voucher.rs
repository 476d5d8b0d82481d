//! One builder's word to the others that it has verified a batch's proof.
//!
//! The prover carries it, so each proof is verified once. A voucher that does not
//! fit counts for nothing, and the builder then verifies the proof itself.

use bytes::Bytes;
use veil_api::proving::JobId;
use veil_protocol::{Signature, SigningKey};

const DOMAIN: &str = "veil/verified-proof";

/// The statement's digest covers the chain and the batch.
pub fn issue(operator: &SigningKey, job: &JobId, proof: &[u8]) -> Bytes {
    veil_chain::encode(&operator.sign(DOMAIN, &signed(job, proof))).into()
}

pub fn fits(voucher: &[u8], operator: &SigningKey, job: &JobId, proof: &[u8]) -> bool {
    borsh::from_slice::<Signature>(voucher).is_ok_and(|signature| {
        operator.public().has_signed(DOMAIN, &signed(job, proof), &signature)
    })
}

fn signed(job: &JobId, proof: &[u8]) -> ([u8; 32], [u8; 32]) {
    (job.digest, blake3::hash(proof).into())
}
