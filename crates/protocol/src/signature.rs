//! Ed25519 under the rules of ZIP 215, with weak and non-canonical keys ruled out.
//!
//! `ed25519-zebra` decides which signatures are valid. AWS-LC makes keys and signatures, which are
//! the same bytes in any library, in under half the time. Only `ed25519-dalek` can vary a signature.

use std::sync::{Arc, LazyLock};

#[cfg(unix)]
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use curve25519_dalek::constants::EIGHT_TORSION;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use zeroize::Zeroizing;

use crate::encoding::tagged;
#[cfg(target_family = "wasm")]
use crate::portable::Ed25519KeyPair;
use crate::{hash_of, hex_display, hidden_debug};

/// Rule V3. Bytes that end with this are the name of a Schnorr key, and never an Ed25519 key.
pub(crate) const NAME_MARK: [u8; 12] = *b"veil/schnorr";

/// An Ed25519 key. As the key of a note, it may be [the name of a Schnorr key](Self::name) instead.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct PublicKey(pub [u8; 32]);

/// A base-ledger account is named by its key. People read and write it as an [`Address`].
///
/// [`Address`]: crate::Address
pub type AccountId = PublicKey;

/// The two halves of an Ed25519 signature, `R` and `s`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature {
    pub point: [u8; 32],
    pub scalar: [u8; 32],
}

#[derive(Clone)]
pub struct SigningKey {
    pair: Arc<Ed25519KeyPair>,
    secret: Zeroizing<[u8; 32]>,
    public: PublicKey,
}

hex_display!(PublicKey);
hidden_debug!(SigningKey);

impl SigningKey {
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(bytes).expect("any 32 bytes are a key");
        let public = pair.public_key().as_ref().try_into().expect("a public key has 32 bytes");
        Self { pair: Arc::new(pair), secret: Zeroizing::new(*bytes), public: PublicKey(public) }
    }

    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// A secret for another purpose, which tells nothing of this key.
    pub fn derive(&self, domain: &str, value: &impl BorshSerialize) -> Zeroizing<[u8; 32]> {
        Zeroizing::new(*blake3::keyed_hash(&self.secret, &tagged(domain, value)).as_bytes())
    }

    /// Signs `value`. The domain keeps a signature from being used for another purpose.
    pub fn sign(&self, domain: &str, value: &impl BorshSerialize) -> Signature {
        self.sign_bytes(&tagged(domain, value))
    }

    /// [`Self::sign`] with another signature for each `variant`. Nobody without the key can turn one
    /// into another, or tell which variant it is.
    pub fn sign_variant(
        &self,
        variant: [u8; 32],
        domain: &str,
        value: &impl BorshSerialize,
    ) -> Signature {
        let mut key = ExpandedSecretKey::from(&*self.secret);
        // The secret prefix stays in the hash, so a known variant cannot give the key away.
        key.hash_prefix = hash_of("veil/fresh-signature", &(key.hash_prefix, variant));
        let signature = raw_sign::<sha2::Sha512>(&key, &tagged(domain, value), &(&key).into());
        Signature { point: *signature.r_bytes(), scalar: *signature.s_bytes() }
    }

    pub(crate) fn sign_bytes(&self, message: &[u8]) -> Signature {
        let signature = self.pair.sign(message);
        borsh::from_slice(signature.as_ref()).expect("a signature has 64 bytes")
    }
}

impl PublicKey {
    /// Whether `signature` is this key's on `value` in `domain`. A weak key signs nothing.
    pub fn has_signed(
        &self,
        domain: &str,
        value: &impl BorshSerialize,
        signature: &Signature,
    ) -> bool {
        self.has_signed_bytes(&tagged(domain, value), signature)
    }

    pub(crate) fn has_signed_bytes(&self, message: &[u8], signature: &Signature) -> bool {
        self.is_strong()
            && ed25519_zebra::VerificationKey::try_from(self.0)
                .is_ok_and(|key| key.verify(&signature.to_library(), message).is_ok())
    }

    /// Rule S1. ZIP 215 alone admits second encodings, and small-order keys that anyone can sign for.
    pub fn is_strong(&self) -> bool {
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| y_coordinate(point.compress().0)));
        let y = y_coordinate(self.0);
        let reduced = y[0] < 0xed || y[1..31] != [0xff; 30] || y[31] != 0x7f;
        reduced && !SMALL_ORDER.contains(&y) && !self.0.ends_with(&NAME_MARK)
    }

    /// Whether it is strong, and a key at all.
    pub fn can_sign(&self) -> bool {
        self.is_strong() && self.is_on_curve()
    }

    pub(crate) fn is_on_curve(&self) -> bool {
        ed25519_zebra::VerificationKey::try_from(self.0).is_ok()
    }
}

/// Signatures that are checked together. Those of one key cost least.
#[derive(Default)]
pub struct SignatureBatch(Vec<(PublicKey, Vec<u8>, Signature)>);

impl SignatureBatch {
    pub fn add(
        &mut self,
        key: PublicKey,
        domain: &str,
        value: &impl BorshSerialize,
        signature: Signature,
    ) {
        self.0.push((key, tagged(domain, value), signature));
    }

    /// Whether [`PublicKey::has_signed`] holds for all of them.
    pub fn holds(self) -> bool {
        all_signed(self.0)
    }
}

/// Whether each key has signed its message. ZIP 215 makes this agree with checking one at a time,
/// which costs two or three times as much.
pub(crate) fn all_signed(items: impl IntoIterator<Item = (PublicKey, Vec<u8>, Signature)>) -> bool {
    let mut items = items.into_iter().peekable();
    if items.peek().is_none() {
        return true;
    }
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for (key, message, signature) in items {
        if !key.is_strong() {
            return false;
        }
        let key = ed25519_zebra::VerificationKeyBytes::from(key.0);
        verifier.queue((key, signature.to_library(), &message));
    }
    verifier.verify(rand::rng()).is_ok()
}

impl Signature {
    fn to_library(self) -> ed25519_zebra::Signature {
        ed25519_zebra::Signature::from_components(self.point, self.scalar)
    }
}

fn y_coordinate(mut point: [u8; 32]) -> [u8; 32] {
    point[31] &= 0x7f;
    point
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fresh_signatures_of_one_value_differ_and_are_both_good() {
        let key = SigningKey::from_bytes(&[1; 32]);
        let [first, second] = [1, 2].map(|it| key.sign_variant([it; 32], "test", &7u8));
        assert_ne!(first.point, second.point);
        assert!([first, second].iter().all(|it| key.public().has_signed("test", &7u8, it)));
    }

    #[test]
    fn keys_and_signatures_are_those_of_the_library_that_checks_them() {
        for byte in 0..=u8::MAX {
            let (secret, message) = (blake3::hash(&[byte]).into(), vec![byte; byte.into()]);
            let ours = SigningKey::from_bytes(&secret);
            let theirs = ed25519_zebra::SigningKey::from_bytes(&secret);
            assert_eq!(ours.public().0, <[u8; 32]>::from(theirs.verification_key()));
            assert_eq!(ours.sign_bytes(&message).to_library(), theirs.sign(&message));
        }
    }
}
