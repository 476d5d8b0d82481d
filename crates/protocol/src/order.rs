//! What an owner signs (rule L13).

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;

use crate::change::slot_bits;
use crate::encoding::tagged;
use crate::field::{compress_chain, three_blocks};
use crate::note_signature::block_of;
use crate::schnorr::{Claim, Message};
use crate::{
    AccountId, Asset, ChainId, Digest, Element, Elements, Fee, Height, Lock, NoteHead,
    NoteSignature, Nullifier, Pad, SlotIndex, amount_elements, hidden_debug,
};

const ORDER_DOMAIN: &str = "veil/order";

/// What an Ed25519 key signs of an order. 155 bits are enough: only a second preimage would let the operator change an order.
pub type OrderDigest = Elements<5>;

/// Gives each order under one key its own successor keys and pad. It is posted.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Salt(pub [u8; 8]);

/// The worst rate that an order accepts: at least `get` for every `give`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Price {
    pub give: u64,
    pub get: u64,
}

/// The limits within which an order may be filled.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The note is empty and in no tree. Spending it splits a new note off the other leg's.
    pub from_empty: bool,
    pub give_slot: SlotIndex,
    pub give_asset: Asset,
    pub get_slot: SlotIndex,
    pub get_asset: Asset,
    pub price: Price,
    /// The least to get, unless the fill reaches the floor or the ceiling.
    pub least_get: u64,
    /// The least left in the giving slot after the trade, before the fee.
    pub floor: u64,
    /// The most in the receiving slot after the trade, before the fee.
    pub ceiling: u64,
    pub max_fee: Fee,
    /// The greatest height of a batch that may hold the fill.
    pub expiry: Height,
    /// The other leg's nullifier. An order that gives something for nothing must name it.
    pub counterparty: Option<Nullifier>,
}

/// Permission to spend one note. It leaves out the note's balances, so that a chain of orders can
/// be signed before the sizes of their fills are known.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub head: NoteHead,
    pub terms: Terms,
    pub next: Lock,
    pub pad: Pad,
    pub salt: Salt,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: NoteSignature,
}

hidden_debug!(Price, Terms, Order, SignedOrder);

impl Salt {
    /// The bytes that an Ed25519 key signs. A verifier rebuilds them from posted data.
    pub(crate) fn message(
        &self,
        chain: &ChainId,
        digest: &OrderDigest,
        withdrawal: Option<&Withdrawal>,
    ) -> Vec<u8> {
        tagged(ORDER_DOMAIN, &(chain, self, digest, withdrawal))
    }

    /// What a Schnorr key signs beside the order's whole digest (rule V4).
    pub(crate) fn rest_of_message(
        &self,
        chain: &ChainId,
        withdrawal: Option<&Withdrawal>,
    ) -> Digest {
        block_of(ORDER_DOMAIN, &(chain, self, withdrawal))
    }
}

impl SignedOrder {
    /// Whether the note's key signed this order for a swap on `chain`.
    pub fn is_signed(&self, chain: &ChainId) -> bool {
        match &self.signature {
            NoteSignature::Ed25519(signature) => {
                let message = self.order.salt.message(chain, &self.order.digest(), None);
                self.order.head.key.has_signed_bytes(&message, signature)
            }
            NoteSignature::Schnorr(_) => {
                self.claim(self.order.message(chain, None)).is_some_and(|claim| claim.holds())
            }
        }
    }

    /// `None` unless both the key and the signature are of the Schnorr kind.
    pub(crate) fn claim(&self, message: Message) -> Option<Claim<'_>> {
        Some(Claim {
            name: self.order.head.key.name()?,
            message,
            signature: self.signature.schnorr()?,
        })
    }
}

impl Price {
    /// Whether the order asks for something in return for something (rule L15).
    pub fn is_set(&self) -> bool {
        self.give > 0 && self.get > 0
    }

    /// Rule L5.
    pub fn allows(&self, give: u64, get: u64) -> bool {
        u128::from(get) * u128::from(self.give) >= u128::from(give) * u128::from(self.get)
    }
}

impl Terms {
    /// The only nullifier that the other leg may have. The digest writes "anyone" as the zero
    /// nullifier, so one signature fits both ways to say it, and they must mean the same.
    pub fn named(&self) -> Option<Nullifier> {
        self.counterparty.filter(|named| *named != Nullifier::MIN)
    }

    /// The 17 elements that stand for the terms, all but the counterparty.
    pub fn elements(&self) -> impl Iterator<Item = Element> {
        let flags = slot_bits(self.give_slot, self.get_slot) + 64 * u32::from(self.from_empty);
        [
            amount_elements(self.price.give, self.give_asset.0.into()),
            amount_elements(self.price.get, self.get_asset.0.into()),
            amount_elements(self.least_get, flags),
            amount_elements(self.floor, 0),
            amount_elements(self.ceiling, 0),
        ]
        .into_iter()
        .flatten()
        .chain([self.max_fee.element(), Element::from_u32(self.expiry)])
    }
}

impl Order {
    /// The five blocks that follow the note's id in the digest.
    pub fn blocks(&self) -> [Digest; 5] {
        let counterparty = self.terms.counterparty.map_or(Digest::ZERO, |named| named.block());
        let [first, second, third] = three_blocks(self.terms.elements().chain(self.pad.0.0));
        [self.next.0, counterparty, first, second, third]
    }

    pub fn whole_digest(&self) -> Digest {
        compress_chain(self.head.id(), &self.blocks())
    }

    pub fn digest(&self) -> OrderDigest {
        self.whole_digest().start()
    }

    /// What a Schnorr key signs, for a swap or for exactly this withdrawal.
    pub fn message(&self, chain: &ChainId, withdrawal: Option<&Withdrawal>) -> Message {
        [self.whole_digest(), self.salt.rest_of_message(chain, withdrawal)]
    }
}

/// A payment out of escrow. It is public once it is posted.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Withdrawal {
    pub asset: Asset,
    pub amount: u64,
    pub payee: AccountId,
}

hidden_debug!(Withdrawal);
