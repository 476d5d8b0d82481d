//! An authority's public key, by which a URL names it.

use rustls::pki_types::{Der, TrustAnchor};

/// DER of the name above: a set that holds one common name, as a UTF-8 string.
pub(crate) const AUTHORITY_NAME_DER: &[u8] = b"\x31\x0d\x30\x0b\x06\x03\x55\x04\x03\x0c\x04veil";

/// What precedes the 32 bytes of an Ed25519 key in RFC 8410's public and private encodings.
pub(crate) const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The Ed25519 public key of a cluster's certificate authority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct AuthorityKey(pub(crate) [u8; 32]);

impl AuthorityKey {
    /// The key's standard encoding.
    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    /// Every authority has the same name, so its key alone makes a trust anchor.
    pub(crate) fn trust_anchor(&self) -> TrustAnchor<'static> {
        TrustAnchor {
            subject: Der::from_slice(AUTHORITY_NAME_DER),
            subject_public_key_info: [PUBLIC_KEY_PREFIX, &self.0].concat().into(),
            name_constraints: None,
        }
    }
}
