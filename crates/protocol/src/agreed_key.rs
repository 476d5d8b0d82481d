//! A key that a sender agrees once with the holder of an [`UnsealingKey`], and then seals many messages under.

use borsh::{BorshDeserialize, BorshSerialize};
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use hpke::{Deserializable, Kem, Serializable};
use rand::SeedableRng;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

#[cfg(unix)]
use crate::kem::DhKem;
#[cfg(target_family = "wasm")]
use crate::portable::DhKem;
use crate::{SealingKey, UnsealingKey, hash_of, hidden_debug};

/// The sender's public half. Whoever carries two messages can tell whether they share it.
pub type Encapsulated = [u8; 32];

#[derive(Clone)]
pub struct AgreedKey {
    encapsulated: Encapsulated,
    secret: Zeroizing<[u8; 32]>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SealedMessage {
    pub encapsulated: Encapsulated,
    pub nonce: [u8; 16],
    pub ciphertext: Vec<u8>,
}

hidden_debug!(AgreedKey, SealedMessage);

impl SealingKey {
    /// The same secret `material` always gives the same key. `None` if this is not a usable X25519 key.
    pub fn agree(&self, material: &[u8; 32]) -> Option<AgreedKey> {
        let recipient = Deserializable::from_bytes(&self.0).ok()?;
        let random = &mut StdRng::from_seed(*material);
        let (secret, public) = DhKem::encap_with_rng(&recipient, None, random).ok()?;
        let secret = Zeroizing::new(secret.0.into());
        Some(AgreedKey { encapsulated: public.to_bytes().into(), secret })
    }
}

impl UnsealingKey {
    /// One for each key that the sender may have agreed with. Each takes a multiplication on the curve.
    pub fn agreed_with(&self, encapsulated: Encapsulated) -> impl Iterator<Item = AgreedKey> {
        self.0.iter().filter_map(move |key| {
            let public = Deserializable::from_bytes(&encapsulated).ok()?;
            let secret = DhKem::decap(key, None, &public).ok()?;
            Some(AgreedKey { encapsulated, secret: Zeroizing::new(secret.0.into()) })
        })
    }
}

impl AgreedKey {
    /// The `nonce` must be random. The message opens only beside the same `context`.
    pub fn seal(&self, nonce: [u8; 16], context: &[u8], message: &[u8]) -> SealedMessage {
        let payload = Payload { msg: message, aad: context };
        let sealed = self.cipher(nonce).encrypt(&Nonce::default(), payload);
        let ciphertext = sealed.expect("no message is too long for the cipher");
        SealedMessage { encapsulated: self.encapsulated, nonce, ciphertext }
    }

    pub fn open(&self, context: &[u8], sealed: &SealedMessage) -> Option<Vec<u8>> {
        let payload = Payload { msg: &sealed.ciphertext, aad: context };
        self.cipher(sealed.nonce).decrypt(&Nonce::default(), payload).ok()
    }

    /// The cipher's own nonce is too short to be drawn at random, so each message has its own key.
    fn cipher(&self, nonce: [u8; 16]) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(&hash_of("veil/message-key", &(&*self.secret, nonce)).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_opens_only_unchanged_beside_its_context_and_with_the_recipients_key() {
        let [recipient, stranger] = [1, 2].map(|byte| UnsealingKey::from_bytes(&[byte; 32]));
        let agreed = recipient.public().agree(&[3; 32]).unwrap();
        let sealed = agreed.seal([4; 16], b"context", b"message");
        let open = |key: &UnsealingKey, context: &[u8], sealed: &SealedMessage| {
            key.agreed_with(sealed.encapsulated).find_map(|key| key.open(context, sealed))
        };
        assert_eq!(open(&recipient, b"context", &sealed).unwrap(), b"message");
        assert_eq!(open(&recipient, b"other", &sealed), None);
        assert_eq!(open(&stranger, b"context", &sealed), None);
        assert!(open(&stranger.or(recipient.clone()), b"context", &sealed).is_some());

        let changes: [fn(&mut SealedMessage); 4] = [
            |sealed| sealed.encapsulated[0] ^= 1,
            |sealed| sealed.nonce[0] ^= 1,
            |sealed| sealed.ciphertext[0] ^= 1,
            |sealed| sealed.ciphertext.clear(),
        ];
        for change in changes {
            let mut changed = sealed.clone();
            change(&mut changed);
            assert_eq!(open(&recipient, b"context", &changed), None);
        }
        let again = agreed.seal([5; 16], b"context", b"message");
        assert_ne!(again.ciphertext[..7], sealed.ciphertext[..7]);
    }

    #[test]
    fn no_key_is_agreed_with_one_of_small_order() {
        assert!(SealingKey([0; 32]).agree(&[3; 32]).is_none());
        assert_eq!(UnsealingKey::from_bytes(&[1; 32]).agreed_with([0; 32]).count(), 0);
    }
}
