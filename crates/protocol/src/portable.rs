//! What takes the place of AWS-LC in a browser, where that does not build. It gives the same bytes.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};

pub(crate) type DhKem = hpke::kem::X25519HkdfSha256;

pub(crate) struct Ed25519KeyPair(SigningKey);

impl Ed25519KeyPair {
    pub fn from_seed_unchecked(seed: &[u8; 32]) -> Option<Self> {
        Some(Self(SigningKey::from_bytes(seed)))
    }

    pub fn public_key(&self) -> &VerifyingKey {
        self.0.as_ref()
    }

    pub fn sign(&self, message: &[u8]) -> Box<[u8]> {
        self.0.sign(message).to_bytes().into()
    }
}
