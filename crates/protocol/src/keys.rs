//! Everything that an owner derives from the recovery phrase.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::{Zeroize, Zeroizing};

use crate::change::wrapped;
use crate::encoding::keyed_stream;
use crate::note_signature::message_of;
use crate::schnorr::{Scalar, SecretKey};
use crate::{
    ChainId, Elements, KeyKind, Lock, NoteHead, NoteOrigin, NoteSignature, Nullifier, Order,
    Origin, Pad, PublicKey, Salt, Secret, SignedOrder, SigningKey, Terms, Withdrawal, hash_of,
    hidden_debug,
};

const SUCCESSOR_DOMAIN: &str = "veil/successor-keys";

/// Stands where stored Ed25519 keys have their material.
const STORED_SCHNORR: [u8; 32] = *b"veil/schnorr note keys follow...";

/// An owner's root secret.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Seed([u8; 32]);

/// The one-time signing key and the secret of a note.
#[derive(Clone)]
pub struct NoteKeys {
    signer: Signer,
    key: PublicKey,
    secret: Secret,
}

#[derive(Clone)]
enum Signer {
    Ed25519 { material: Zeroizing<[u8; 32]>, key: SigningKey },
    Schnorr(SecretKey),
}

hidden_debug!(Seed, NoteKeys);

impl Seed {
    /// The seed of the phrase that encodes `entropy`.
    pub fn from_entropy(entropy: &[u8]) -> Self {
        Self(hash_of("veil/seed", &entropy))
    }

    /// The key of the owner's base-ledger account.
    pub fn account_key(&self) -> SigningKey {
        SigningKey::from_bytes(&read_key(&mut keyed_stream(&self.0, "veil/account", &())))
    }

    pub fn deposit_keys(&self, chain: &ChainId, kind: KeyKind, origin: &Origin) -> NoteKeys {
        self.note_keys(chain, kind, "veil/deposit-keys", &(chain, origin))
    }

    /// The keys of the empty note that an invoice spends. Each `number` can be paid once.
    pub fn invoice_keys(&self, chain: &ChainId, number: u64) -> NoteKeys {
        self.note_keys(chain, KeyKind::Schnorr, "veil/invoice-keys", &(chain, number))
    }

    /// The keys of the note that follows the one spent under `key` and `salt`, which are both posted.
    /// The successor of a Schnorr key has one too, whatever `kind` is.
    pub fn successor_keys(
        &self,
        chain: &ChainId,
        kind: KeyKind,
        key: &PublicKey,
        salt: &Salt,
    ) -> NoteKeys {
        let kind = if key.kind() == KeyKind::Schnorr { KeyKind::Schnorr } else { kind };
        let input = (chain, key, salt);
        if kind == KeyKind::Ed25519 || self.ladder_salt(key, *salt) != *salt {
            return self.note_keys(chain, kind, SUCCESSOR_DOMAIN, &input);
        }
        let view_key = self.view_key(chain);
        let step =
            Scalar::from_stream(&mut keyed_stream(&view_key, "veil/ladder-key", &(chain, key)));
        let secret = &mut keyed_stream(&view_key, "veil/ladder-secret", &input);
        NoteKeys::schnorr(*self.spending_key(chain) + step, Secret(Elements::from_stream(secret)))
    }

    /// Stamps the last three bytes of `salt`. All such salts give the note under `key` the same
    /// Schnorr key for its successor, so one revocation covers them. Its secret still differs.
    pub fn ladder_salt(&self, key: &PublicKey, Salt(mut salt): Salt) -> Salt {
        let (head, stamp) = salt.split_first_chunk_mut::<5>().expect("a salt has 8 bytes");
        keyed_stream(&self.0, "veil/ladder-salt", &(key, *head)).fill(stamp);
        Salt(salt)
    }

    /// The keys that such a successor may have. Nothing posted says whether an Ed25519 note's order
    /// was signed before its chain's upgrade, or after.
    pub fn possible_successors(
        &self,
        chain: &ChainId,
        key: &PublicKey,
        salt: &Salt,
    ) -> impl Iterator<Item = NoteKeys> {
        let kinds: &[_] = match key.kind() {
            KeyKind::Ed25519 => &[KeyKind::Ed25519, KeyKind::Schnorr],
            KeyKind::Schnorr => &[KeyKind::Schnorr],
        };
        kinds.iter().map(|kind| self.successor_keys(chain, *kind, key, salt))
    }

    /// The keys that an earlier release gave the successor, if `salt` is on the ladder. It knew no
    /// ladder, and one of its salts in 2^24 is there by chance.
    pub fn successor_before_ladders(
        &self,
        chain: &ChainId,
        key: &PublicKey,
        salt: &Salt,
    ) -> Option<NoteKeys> {
        (self.ladder_salt(key, *salt) == *salt)
            .then(|| self.note_keys(chain, KeyKind::Schnorr, SUCCESSOR_DOMAIN, &(chain, key, salt)))
    }

    /// The one-time pad of the leg posted under `key` and `salt`.
    pub fn pad(&self, chain: &ChainId, key: &PublicKey, salt: &Salt) -> Pad {
        let stream = |secret| keyed_stream(secret, "veil/pad", &(chain, key, salt));
        Pad(match key.kind() {
            KeyKind::Ed25519 => Elements::from_stream(&mut stream(&self.0)),
            KeyKind::Schnorr => {
                let mut words = [[0; 4]; 7];
                stream(&self.view_key(chain)).fill(words.as_flattened_mut());
                wrapped(words.map(u32::from_le_bytes))
            }
        })
    }

    /// A recoverable order that fills once on the note `head`, plain or of a line, and the keys of the successor that it creates.
    pub fn order(
        &self,
        chain: &ChainId,
        kind: KeyKind,
        head: NoteHead,
        terms: Terms,
        salt: Salt,
    ) -> (Order, NoteKeys) {
        let key = head.posted_key();
        let next = self.successor_keys(chain, kind, &key, &salt);
        let pad = self.pad(chain, &key, &salt);
        (Order { head, terms, next: next.lock(), pad, salt, standing: None }, next)
    }

    /// The stream for `value` in `domain`, under the view key.
    pub(crate) fn viewed(
        &self,
        chain: &ChainId,
        domain: &str,
        value: &impl BorshSerialize,
    ) -> Zeroizing<blake3::OutputReader> {
        keyed_stream(&self.view_key(chain), domain, &(chain, value))
    }

    /// With the spending key's point, it gives every Schnorr note's name, secret and pad (rule V10).
    fn view_key(&self, chain: &ChainId) -> Zeroizing<[u8; 32]> {
        read_key(&mut keyed_stream(&self.0, "veil/view-key", chain))
    }

    fn spending_key(&self, chain: &ChainId) -> Zeroizing<Scalar> {
        Scalar::from_stream(&mut keyed_stream(&self.0, "veil/spending-key", chain)).into()
    }

    fn note_keys(
        &self,
        chain: &ChainId,
        kind: KeyKind,
        domain: &str,
        input: &impl BorshSerialize,
    ) -> NoteKeys {
        match kind {
            KeyKind::Ed25519 => {
                NoteKeys::from_material(*read_key(&mut keyed_stream(&self.0, domain, input)))
            }
            KeyKind::Schnorr => {
                let stream = &mut keyed_stream(&self.view_key(chain), domain, input);
                let scalar = *self.spending_key(chain) + Scalar::from_stream(stream);
                NoteKeys::schnorr(scalar, Secret(Elements::from_stream(stream)))
            }
        }
    }
}

impl NoteKeys {
    /// Expands 32 secret bytes. Random ones make the keys of an empty note.
    pub fn new(kind: KeyKind, material: [u8; 32]) -> Self {
        let material = Zeroizing::new(material);
        if kind == KeyKind::Schnorr {
            let stream = &mut keyed_stream(&material, "veil/schnorr-keys", &());
            return Self::schnorr(
                Scalar::from_stream(stream),
                Secret(Elements::from_stream(stream)),
            );
        }
        let stream = &mut keyed_stream(&material, "veil/note-keys", &());
        let key = SigningKey::from_bytes(&read_key(stream));
        let secret = Secret(Elements::from_stream(stream));
        Self { key: key.public(), signer: Signer::Ed25519 { material, key }, secret }
    }

    /// [`Self::new`] for an Ed25519 key.
    pub fn from_material(material: [u8; 32]) -> Self {
        Self::new(KeyKind::Ed25519, material)
    }

    fn schnorr(scalar: Scalar, secret: Secret) -> Self {
        let key = SecretKey::new(scalar);
        Self { key: PublicKey::of_name(&key.name()), signer: Signer::Schnorr(key), secret }
    }

    /// The secret bytes that sign.
    pub fn material(&self) -> Zeroizing<[u8; 32]> {
        match &self.signer {
            Signer::Ed25519 { material, .. } => material.clone(),
            Signer::Schnorr(key) => Zeroizing::new(key.scalar().to_bytes()),
        }
    }

    pub fn key(&self) -> PublicKey {
        self.key
    }

    pub fn head(&self, origin: Origin) -> NoteHead {
        NoteHead { key: self.key, secret: self.secret, origin: NoteOrigin::Plain(origin) }
    }

    pub fn lock(&self) -> Lock {
        Lock::new(&Nullifier::of_key(&self.key), &self.secret)
    }

    /// Signs `order` for a swap, or for exactly this withdrawal.
    pub fn sign(
        &self,
        chain: &ChainId,
        order: Order,
        withdrawal: Option<&Withdrawal>,
    ) -> SignedOrder {
        let signature = match &self.signer {
            Signer::Ed25519 { key, .. } => {
                let message = order.salt.message(chain, &order.digest(), withdrawal);
                NoteSignature::Ed25519(key.sign_bytes(&message))
            }
            Signer::Schnorr(key) => {
                NoteSignature::Schnorr(key.sign(&order.message(chain, withdrawal)))
            }
        };
        SignedOrder { order, signature }
    }

    /// Signs anything but an order. The domain keeps the signature from another purpose.
    pub(crate) fn sign_in(&self, domain: &str, value: &impl BorshSerialize) -> NoteSignature {
        match &self.signer {
            Signer::Ed25519 { key, .. } => NoteSignature::Ed25519(key.sign(domain, value)),
            Signer::Schnorr(key) => NoteSignature::Schnorr(key.sign(&message_of(domain, value))),
        }
    }
}

/// What a wallet stores in order to make the keys again.
impl BorshSerialize for NoteKeys {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        match &self.signer {
            Signer::Ed25519 { material, .. } => material.serialize(writer),
            Signer::Schnorr(key) => (STORED_SCHNORR, key.scalar(), self.secret).serialize(writer),
        }
    }
}

impl BorshDeserialize for NoteKeys {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        match <[u8; 32]>::deserialize_reader(reader)? {
            STORED_SCHNORR => {
                let (scalar, secret) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self::schnorr(scalar, secret))
            }
            material => Ok(Self::from_material(material)),
        }
    }
}

impl Drop for Seed {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

fn read_key(stream: &mut blake3::OutputReader) -> Zeroizing<[u8; 32]> {
    let mut key = Zeroizing::new([0; 32]);
    stream.fill(&mut *key);
    key
}
