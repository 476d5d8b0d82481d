//! What the base ledger sees of an action.

use std::io::{Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::change::is_narrow;
use crate::encoding::invalid;
use crate::order::Withdrawal;
use crate::{
    ChainId, Ciphertext, Commitment, Digest, Elements, KeyKind, Nullifier, OrderDigest, PublicKey,
    Salt, SignedItem, hash_of,
};

/// Bytes that look random to all but the note's owner.
///
/// A leg is *short* if its key is the name of a Schnorr key. Its `order` and `signature_point` are
/// then zero and are not posted, because the proof checks the signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PostedLeg {
    /// The spent note's one-time key. Its hash is the nullifier.
    pub key: PublicKey,
    pub salt: Salt,
    pub order: OrderDigest,
    /// The successor's commitment.
    pub commitment: Commitment,
    pub ciphertext: Ciphertext,
    pub signature_point: [u8; 32],
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum PostedAction {
    Swap([PostedLeg; 2]),
    Withdrawal(PostedLeg, Withdrawal),
}

impl PostedLeg {
    pub fn short(
        key: PublicKey,
        salt: Salt,
        commitment: Commitment,
        ciphertext: Ciphertext,
    ) -> Self {
        Self { key, salt, order: Elements::ZERO, commitment, ciphertext, signature_point: [0; 32] }
    }

    pub fn is_short(&self) -> bool {
        self.key.kind() == KeyKind::Schnorr
    }

    /// The second block of what a short leg's key signed. The first is the order's whole digest.
    pub fn rest_of_message(&self, chain: &ChainId, withdrawal: Option<&Withdrawal>) -> Digest {
        self.salt.rest_of_message(chain, withdrawal)
    }

    /// Whether posting it loses nothing.
    pub(crate) fn is_well_formed(&self) -> bool {
        let Self { key, salt, commitment, ciphertext, .. } = *self;
        let is_bare = || *self == Self::short(key, salt, commitment, ciphertext);
        !self.is_short() || (key.name().is_some() && is_narrow(&ciphertext) && is_bare())
    }

    pub fn nullifier(&self) -> Nullifier {
        Nullifier::of_key(&self.key)
    }
}

impl PostedAction {
    pub fn legs(&self) -> &[PostedLeg] {
        match self {
            Self::Swap(legs) => legs,
            Self::Withdrawal(leg, _) => std::slice::from_ref(leg),
        }
    }

    pub fn withdrawal(&self) -> Option<&Withdrawal> {
        match self {
            Self::Swap(_) => None,
            Self::Withdrawal(_, withdrawal) => Some(withdrawal),
        }
    }

    /// Equal for an action and its retries.
    pub fn id(&self) -> [u8; 32] {
        hash_of("veil/action", self)
    }

    /// What each Ed25519 key must have signed.
    pub fn signed_items(&self, chain: &ChainId) -> impl Iterator<Item = SignedItem> {
        self.legs().iter().filter(|leg| !leg.is_short()).map(|leg| SignedItem {
            key: leg.key,
            point: leg.signature_point,
            message: leg.salt.message(chain, &leg.order, self.withdrawal()),
        })
    }
}

impl BorshSerialize for PostedLeg {
    fn serialize<W: Write>(&self, writer: &mut W) -> std::io::Result<()> {
        let Self { key, salt, order, commitment, ciphertext, signature_point } = self;
        match self.is_short() {
            true => (key, salt, commitment, ciphertext).serialize(writer),
            false => (key, salt, order, commitment, ciphertext, signature_point).serialize(writer),
        }
    }
}

impl BorshDeserialize for PostedLeg {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (key, salt): (PublicKey, _) = BorshDeserialize::deserialize_reader(reader)?;
        if key.kind() == KeyKind::Ed25519 {
            let (order, commitment, ciphertext, signature_point) =
                BorshDeserialize::deserialize_reader(reader)?;
            return Ok(Self { key, salt, order, commitment, ciphertext, signature_point });
        }
        let (commitment, ciphertext) = BorshDeserialize::deserialize_reader(reader)?;
        let leg = Self::short(key, salt, commitment, ciphertext);
        leg.is_well_formed().then_some(leg).ok_or_else(|| invalid("a short leg is out of range"))
    }
}
