//! Everything that an owner derives from the recovery phrase.

use std::io::{Read, Result, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::{Zeroize, Zeroizing};

use crate::change::wrapped;
use crate::curve::Point;
use crate::encoding::keyed_stream;
use crate::note_signature::message_of;
use crate::schnorr::{Scalar, SecretKey, key_hash};
use crate::{
    AccountId, ChainId, Elements, KeyKind, Lock, NoteHead, NoteOrigin, NoteSignature, Nullifier,
    Order, Origin, Pad, PublicKey, RulesVersion, Salt, Secret, SignedOrder, SigningKey, Terms,
    ViewKey, Withdrawal, hash_of, hidden_debug,
};

const SUCCESSOR_DOMAIN: &str = "veil/successor-keys";

/// Stands where stored Ed25519 keys have their material.
const STORED_SCHNORR: [u8; 32] = *b"veil/schnorr note keys follow...";
/// The same for keys that come from a view key.
const STORED_WATCHED: [u8; 32] = *b"veil/watched note keys follow...";

/// An owner's root secret, or else a view key that stands in for it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Seed {
    secret: [u8; 32],
    #[borsh(skip)]
    watched: Option<Arc<ViewKey>>,
}

/// The one-time signing key and the secret of a note.
#[derive(Clone)]
pub struct NoteKeys {
    signer: Signer,
    key: PublicKey,
    secret: Secret,
}

#[derive(Clone)]
enum Signer {
    Ed25519 {
        material: Zeroizing<[u8; 32]>,
        key: SigningKey,
    },
    Schnorr(SecretKey),
    /// A view key gives only what is added to the spending key. Nobody accepts its signatures.
    Watched(SecretKey),
}

hidden_debug!(Seed, NoteKeys);

impl Seed {
    /// The seed of the phrase that encodes `entropy`.
    pub fn from_entropy(entropy: &[u8]) -> Self {
        Self { secret: hash_of("veil/seed", &entropy), watched: None }
    }

    /// Follows the owner's Schnorr notes, and can sign for none of them or of its accounts.
    pub fn watching(view_key: ViewKey) -> Self {
        Self { secret: hash_of("veil/watcher", &view_key.secret), watched: Some(view_key.into()) }
    }

    /// `None` for the seed of a phrase.
    pub fn watched(&self) -> Option<&ViewKey> {
        self.watched.as_deref()
    }

    pub fn view_key(
        &self,
        chain: &ChainId,
        accounts: [AccountId; 2],
        unmarked_accounts: Vec<AccountId>,
    ) -> ViewKey {
        let spending_point = match self.watched() {
            Some(view_key) => view_key.spending_point,
            None => SecretKey::new(*self.spending_key(chain)).point().cells(),
        };
        ViewKey {
            chain: *chain,
            secret: *self.view_secret(chain),
            spending_point,
            accounts,
            unmarked_accounts,
        }
    }

    /// The seed under which a salt tells when its leg was signed. From the fifth rules on, a view key
    /// gives it too.
    pub fn for_dating(&self, chain: &ChainId, version: RulesVersion) -> Self {
        if version < RulesVersion::Fifth {
            return self.clone();
        }
        Self { secret: *read_key(&mut self.viewed(chain, "veil/dating-seed", &())), watched: None }
    }

    /// What a client encrypts its own notes about this wallet with. A view key gives it too.
    pub fn storage_key(&self, chain: &ChainId) -> Zeroizing<[u8; 32]> {
        read_key(&mut self.viewed(chain, "veil/client-storage", &()))
    }

    /// The key of the owner's base-ledger account.
    pub fn account_key(&self) -> SigningKey {
        SigningKey::from_bytes(&read_key(&mut keyed_stream(&self.secret, "veil/account", &())))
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
        self.ladder_keys(chain, key, salt)
    }

    fn ladder_keys(&self, chain: &ChainId, key: &PublicKey, salt: &Salt) -> NoteKeys {
        let view_key = self.view_secret(chain);
        let step =
            Scalar::from_stream(&mut keyed_stream(&view_key, "veil/ladder-key", &(chain, key)));
        let secret = &mut keyed_stream(&view_key, "veil/ladder-secret", &(chain, key, salt));
        self.schnorr_keys(chain, step, Secret(Elements::from_stream(secret)))
    }

    /// Stamps the last three bytes of `salt`. All such salts give the note under `key` the same
    /// Schnorr key for its successor, so one revocation covers them. Its secret still differs.
    pub fn ladder_salt(&self, key: &PublicKey, Salt(mut salt): Salt) -> Salt {
        let (head, stamp) = salt.split_first_chunk_mut::<5>().expect("a salt has 8 bytes");
        keyed_stream(&self.secret, "veil/ladder-salt", &(key, *head)).fill(stamp);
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
    /// ladder, and one of its salts in 2^24 is there by chance. A view key cannot tell which salts are
    /// on the ladder, so for one these are always the ladder's keys.
    pub fn successor_before_ladders(
        &self,
        chain: &ChainId,
        key: &PublicKey,
        salt: &Salt,
    ) -> Option<NoteKeys> {
        let is_on_ladder = self.ladder_salt(key, *salt) == *salt;
        if self.watched.is_some() && !is_on_ladder {
            return Some(self.ladder_keys(chain, key, salt));
        }
        is_on_ladder
            .then(|| self.note_keys(chain, KeyKind::Schnorr, SUCCESSOR_DOMAIN, &(chain, key, salt)))
    }

    /// The one-time pad of the leg posted under `key` and `salt`.
    pub fn pad(&self, chain: &ChainId, key: &PublicKey, salt: &Salt) -> Pad {
        let stream = |secret| keyed_stream(secret, "veil/pad", &(chain, key, salt));
        Pad(match key.kind() {
            KeyKind::Ed25519 => Elements::from_stream(&mut stream(&self.secret)),
            KeyKind::Schnorr => {
                let mut words = [[0; 4]; 7];
                stream(&self.view_secret(chain)).fill(words.as_flattened_mut());
                wrapped(words.map(u32::from_le_bytes))
            }
        })
    }

    /// A recoverable order that fills once on the note `head`, plain or of a line, and the keys of the successor that it creates.
    /// [Pin it](Order::pinned) before signing it.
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
        (Order { head, terms, next: next.lock(), pad, salt, standing: None, pin: None }, next)
    }

    /// The stream for `value` in `domain`, under the view key.
    pub(crate) fn viewed(
        &self,
        chain: &ChainId,
        domain: &str,
        value: &impl BorshSerialize,
    ) -> Zeroizing<blake3::OutputReader> {
        keyed_stream(&self.view_secret(chain), domain, &(chain, value))
    }

    /// With the spending key's point, it gives every Schnorr note's name, secret and pad (rule V10).
    fn view_secret(&self, chain: &ChainId) -> Zeroizing<[u8; 32]> {
        match self.watched() {
            Some(view_key) => view_key.secret.into(),
            None => read_key(&mut keyed_stream(&self.secret, "veil/view-key", chain)),
        }
    }

    /// The keys whose scalar is the spending key plus `offset`.
    fn schnorr_keys(&self, chain: &ChainId, offset: Scalar, secret: Secret) -> NoteKeys {
        let Some(view_key) = self.watched() else {
            return NoteKeys::schnorr(*self.spending_key(chain) + offset, secret);
        };
        let offset = SecretKey::new(offset);
        let point = Point::from_cells(view_key.spending_point).plus(offset.point());
        let key = PublicKey::of_name(&key_hash(&point).start());
        NoteKeys { signer: Signer::Watched(offset), key, secret }
    }

    fn spending_key(&self, chain: &ChainId) -> Zeroizing<Scalar> {
        Scalar::from_stream(&mut keyed_stream(&self.secret, "veil/spending-key", chain)).into()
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
                NoteKeys::from_material(*read_key(&mut keyed_stream(&self.secret, domain, input)))
            }
            KeyKind::Schnorr => {
                let stream = &mut keyed_stream(&self.view_secret(chain), domain, input);
                let offset = Scalar::from_stream(stream);
                self.schnorr_keys(chain, offset, Secret(Elements::from_stream(stream)))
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
            Signer::Schnorr(key) | Signer::Watched(key) => Zeroizing::new(key.scalar().to_bytes()),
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
            Signer::Schnorr(key) | Signer::Watched(key) => {
                NoteSignature::Schnorr(key.sign(&order.message(chain, withdrawal)))
            }
        };
        SignedOrder { order, signature }
    }

    /// Signs anything but an order. The domain keeps the signature from another purpose.
    pub(crate) fn sign_in(&self, domain: &str, value: &impl BorshSerialize) -> NoteSignature {
        match &self.signer {
            Signer::Ed25519 { key, .. } => NoteSignature::Ed25519(key.sign(domain, value)),
            Signer::Schnorr(key) | Signer::Watched(key) => {
                NoteSignature::Schnorr(key.sign(&message_of(domain, value)))
            }
        }
    }
}

/// What a wallet stores in order to make the keys again.
impl BorshSerialize for NoteKeys {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        match &self.signer {
            Signer::Ed25519 { material, .. } => material.serialize(writer),
            Signer::Schnorr(key) => (STORED_SCHNORR, key.scalar(), self.secret).serialize(writer),
            Signer::Watched(offset) => {
                (STORED_WATCHED, offset.scalar(), self.key, self.secret).serialize(writer)
            }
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
            STORED_WATCHED => {
                let (offset, key, secret) = BorshDeserialize::deserialize_reader(reader)?;
                Ok(Self { signer: Signer::Watched(SecretKey::new(offset)), key, secret })
            }
            material => Ok(Self::from_material(material)),
        }
    }
}

impl Drop for Seed {
    fn drop(&mut self) {
        self.secret.zeroize();
    }
}

fn read_key(stream: &mut blake3::OutputReader) -> Zeroizing<[u8; 32]> {
    let mut key = Zeroizing::new([0; 32]);
    stream.fill(&mut *key);
    key
}
