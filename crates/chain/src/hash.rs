use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// A BLAKE3 hash. Each kind of thing is hashed under its own domain.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    pub(crate) fn of(domain: &str, value: &impl BorshSerialize) -> Self {
        Self(veil_protocol::hash_of(domain, value))
    }

    /// Names an encoded batch or group in its [`Piece`](crate::Piece)s.
    pub fn of_upload(encoded: &[u8]) -> Self {
        Self::of("veil/ledger/batch", &encoded)
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
