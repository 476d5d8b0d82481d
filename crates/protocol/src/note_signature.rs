//! The two kinds of note key, and what each signs (rules V3, V4 and V9).

use std::array::from_fn;
use std::cell::Cell;
use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::curve::Point;
use crate::encoding::tagged;
use crate::schnorr::{self, Claim, Message, NAME_CELLS};
use crate::signature::{NAME_MARK, all_signed};
use crate::{Digest, Elements, PublicKey, Signature};

/// Stands where an Ed25519 signature has the top of `s`, and is too large to be that.
const SCHNORR_MARK: [u8; 8] = *b"schnorr1";

thread_local! {
    static IS_BEFORE_SCHNORR: Cell<bool> = const { Cell::new(false) };
}

/// Runs `decode` on what a release before 0.4.0 stored. Those kept signatures that nobody had checked,
/// and any sender could put the mark in one. So here every signature is 64 bytes, and keeps them all.
pub fn before_schnorr<T>(decode: impl FnOnce() -> T) -> T {
    let outer = IS_BEFORE_SCHNORR.replace(true);
    let decoded = decode();
    IS_BEFORE_SCHNORR.set(outer);
    decoded
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum KeyKind {
    /// The ledger checks its signatures, so a leg posts the key and half of the signature.
    Ed25519,
    /// The proof checks its signatures, so a leg posts only the key's name. It needs the third rules.
    Schnorr,
}

/// A signature by a note's key. An Ed25519 one is encoded as it always was.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NoteSignature {
    Ed25519(Signature),
    Schnorr(schnorr::Signature),
}

impl PublicKey {
    /// The name of a Schnorr key, in the place of an Ed25519 key.
    pub fn of_name(name: &Elements<NAME_CELLS>) -> Self {
        let words = name.words().map(u32::to_le_bytes);
        let mut bytes = words.as_flattened().iter().chain(&NAME_MARK);
        Self(from_fn(|_| *bytes.next().expect("a name and its mark fill a key")))
    }

    pub fn kind(&self) -> KeyKind {
        if self.0.ends_with(&NAME_MARK) { KeyKind::Schnorr } else { KeyKind::Ed25519 }
    }

    /// `None` for an Ed25519 key, and for marked bytes that are no elements.
    pub fn name(&self) -> Option<Elements<NAME_CELLS>> {
        borsh::from_slice(self.0.strip_suffix(&NAME_MARK)?).ok()
    }
}

impl NoteSignature {
    pub fn ed25519(&self) -> Option<&Signature> {
        match self {
            Self::Ed25519(signature) => Some(signature),
            Self::Schnorr(_) => None,
        }
    }

    pub fn schnorr(&self) -> Option<&schnorr::Signature> {
        match self {
            Self::Ed25519(_) => None,
            Self::Schnorr(signature) => Some(signature),
        }
    }

    /// Whether `key` made it on `value` in `domain`, which is not that of orders.
    pub(crate) fn is_on(&self, key: &PublicKey, domain: &str, value: &impl BorshSerialize) -> bool {
        Self::are_on([(key, self)], domain, value)
    }

    /// [`Self::is_on`] for each key and its signature.
    pub(crate) fn are_on<'a>(
        signed: impl IntoIterator<Item = (&'a PublicKey, &'a Self)>,
        domain: &str,
        value: &impl BorshSerialize,
    ) -> bool {
        let (bytes, message) = (tagged(domain, value), message_of(domain, value));
        let (mut items, mut claims) = (Vec::new(), Vec::new());
        for (key, signature) in signed {
            match (signature, key.name()) {
                (Self::Ed25519(signature), _) => items.push((*key, bytes.clone(), *signature)),
                (Self::Schnorr(signature), Some(name)) => {
                    claims.push(Claim { name, message, signature });
                }
                (Self::Schnorr(_), None) => return false,
            }
        }
        all_signed(items) && !schnorr::verdicts(&claims).contains(&false)
    }
}

/// What a Schnorr key signs for anything but an order.
pub(crate) fn message_of(domain: &str, value: &impl BorshSerialize) -> Message {
    [Digest::ZERO, block_of(domain, value)]
}

/// The second block of a message.
pub(crate) fn block_of(domain: &str, value: &impl BorshSerialize) -> Digest {
    Elements::from_stream(&mut blake3::Hasher::new().update(&tagged(domain, value)).finalize_xof())
}

impl BorshSerialize for NoteSignature {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        match self {
            // One from `before_schnorr`. These bytes sign nothing either, and can be read back.
            Self::Ed25519(it) if it.scalar.ends_with(&SCHNORR_MARK) && !IS_BEFORE_SCHNORR.get() => {
                writer.write_all(&[u8::MAX; 64])
            }
            Self::Ed25519(signature) => signature.serialize(writer),
            Self::Schnorr(schnorr::Signature { key, challenge, s }) => {
                (key.cells(), SCHNORR_MARK, challenge, s).serialize(writer)
            }
        }
    }
}

impl BorshDeserialize for NoteSignature {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        let start = <[u8; 64]>::deserialize_reader(reader)?;
        let Some(key) = start.strip_suffix(&SCHNORR_MARK).filter(|_| !IS_BEFORE_SCHNORR.get())
        else {
            return borsh::from_slice(&start).map(Self::Ed25519);
        };
        let key = Point::from_cells(borsh::from_slice(key)?);
        let (challenge, s) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::Schnorr(schnorr::Signature { key, challenge, s }))
    }
}
