//! RFC 9180's DHKEM(X25519, HKDF-SHA256), with the curve arithmetic of AWS-LC.
//!
//! The `hpke` crate's own takes over twice as long, and sealing is the dearest step of a trade. Key
//! derivation, the key schedule and the cipher are still that crate's. Only base mode is supported.

use std::sync::Arc;

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519, agree};
use hpke::kdf::{HkdfSha256, Kdf};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Reference};
use hpke::rand_core::CryptoRng;
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

type PublicKey = <Reference as Kem>::PublicKey;
type StoredKey = <Reference as Kem>::PrivateKey;

/// `"KEM"` and the KEM's id.
const SUITE_ID: &[u8] = b"KEM\x00\x20";

pub(crate) struct DhKem;

/// Keeps its public half, which every exchange hashes.
#[derive(Clone)]
pub(crate) struct PrivateKey {
    stored: StoredKey,
    loaded: Arc<agreement::PrivateKey>,
    public: PublicKey,
}

impl Kem for DhKem {
    type PublicKey = PublicKey;
    type PrivateKey = PrivateKey;
    type EncappedKey = PublicKey;
    type NSecret = <Reference as Kem>::NSecret;

    const KEM_ID: u16 = Reference::KEM_ID;

    fn sk_to_pk(key: &PrivateKey) -> PublicKey {
        key.public.clone()
    }

    fn derive_keypair(material: &[u8]) -> (PrivateKey, PublicKey) {
        let (stored, public) = Reference::derive_keypair(material);
        let bytes = Zeroizing::new(<[u8; 32]>::from(stored.to_bytes()));
        (PrivateKey::from_bytes(&*bytes).expect("any 32 bytes are a key"), public)
    }

    fn encap_with_rng(
        recipient: &PublicKey,
        sender: Option<(&PrivateKey, &PublicKey)>,
        random: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, PublicKey), HpkeError> {
        let mut bytes = Zeroizing::new([0; 32]);
        random.fill_bytes(&mut *bytes);
        let ephemeral = PrivateKey::from_bytes(&*bytes)?;
        let secret = ephemeral.exchange(recipient, [&ephemeral.public, recipient]);
        Ok((secret.filter(|_| sender.is_none()).ok_or(HpkeError::EncapError)?, ephemeral.public))
    }

    fn decap(
        recipient: &PrivateKey,
        sender: Option<&PublicKey>,
        ephemeral: &PublicKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let secret = recipient.exchange(ephemeral, [ephemeral, &recipient.public]);
        secret.filter(|_| sender.is_none()).ok_or(HpkeError::DecapError)
    }
}

impl PrivateKey {
    /// `None` if `peer` has small order, which AWS-LC refuses as the RFC demands.
    fn exchange(&self, peer: &PublicKey, context: [&PublicKey; 2]) -> Option<SharedSecret<DhKem>> {
        let context = context.map(|key| <[u8; 32]>::from(key.to_bytes()));
        let derive = |point: &[u8]| {
            let mut secret = SharedSecret::<DhKem>::default();
            HkdfSha256::extract_and_expand(point, SUITE_ID, context.as_flattened(), &mut secret.0)
                .map_or(Err(()), |()| Ok(secret))
        };
        agree(&self.loaded, UnparsedPublicKey::new(&X25519, peer.to_bytes()), (), derive).ok()
    }
}

impl Deserializable for PrivateKey {
    fn from_bytes(bytes: &[u8]) -> Result<Self, HpkeError> {
        let loaded = agreement::PrivateKey::from_private_key(&X25519, bytes)
            .map_err(|_| HpkeError::ValidationError)?;
        let public = loaded.compute_public_key().map_err(|_| HpkeError::ValidationError)?;
        let public = PublicKey::from_bytes(public.as_ref())?;
        Ok(Self { stored: StoredKey::from_bytes(bytes)?, loaded: Arc::new(loaded), public })
    }
}

impl Serializable for PrivateKey {
    type OutputSize = <StoredKey as Serializable>::OutputSize;

    fn write_exact(&self, buffer: &mut [u8]) {
        self.stored.write_exact(buffer);
    }
}

impl ConstantTimeEq for PrivateKey {
    fn ct_eq(&self, other: &Self) -> Choice {
        self.stored.ct_eq(&other.stored)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// What each implementation makes of an encapsulated key, which anyone may choose.
    fn decapsulate(material: &[u8], bytes: [u8; 32]) -> [Option<[u8; 32]>; 2] {
        let (ours, theirs) = (DhKem::derive_keypair(material), Reference::derive_keypair(material));
        let ours = DhKem::decap(&ours.0, None, &Deserializable::from_bytes(&bytes).unwrap());
        let theirs =
            Reference::decap(&theirs.0, None, &Deserializable::from_bytes(&bytes).unwrap());
        [ours.ok().map(|secret| secret.0.into()), theirs.ok().map(|secret| secret.0.into())]
    }

    #[test]
    fn the_reference_opens_what_is_encapsulated_here() {
        let mut random = StdRng::seed_from_u64(1);
        for material in 0..50 {
            let public = DhKem::derive_keypair(&[material]).1;
            let (secret, sent) = DhKem::encap_with_rng(&public, None, &mut random).unwrap();
            assert_eq!(
                decapsulate(&[material], sent.to_bytes().into()),
                [Some(secret.0.into()); 2]
            );
        }
    }

    #[test]
    fn any_bytes_decapsulate_as_in_the_reference() {
        let mut random = StdRng::seed_from_u64(2);
        // Half of these are on the twist, and half have the top bit set.
        for bytes in std::iter::repeat_with(|| random.random()).take(200).chain([[0xff; 32]]) {
            let [ours, theirs] = decapsulate(b"operator", bytes);
            assert!(ours.is_some());
            assert_eq!(ours, theirs);
        }
    }

    #[test]
    fn keys_of_small_order_are_refused() {
        for bytes in EIGHT_TORSION.map(|point| point.to_montgomery().0) {
            assert_eq!(decapsulate(b"operator", bytes), [None, None]);
            let recipient = PublicKey::from_bytes(&bytes).unwrap();
            assert!(DhKem::encap(&recipient, None).is_err());
        }
    }
}
