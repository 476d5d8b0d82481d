//! What an owner signs (rules L13, L16 and O6).

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::{PrimeCharacteristicRing, PrimeField32};

use crate::change::slot_bits;
use crate::encoding::{read_with_addition, tagged, write_with_addition};
use crate::field::{block_from, compress_chain, three_blocks};
use crate::note_signature::block_of;
use crate::rules::ensure;
use crate::schnorr::{Claim, Message};
use crate::{
    AccountId, Asset, Balances, Breach, ChainId, Commitment, Digest, Element, Elements, Fee,
    Height, Lock, Note, NoteHead, NoteSignature, Nullifier, Pad, RulesVersion, Run, STEP_LIMIT,
    SlotIndex, Trail, amount_elements, hidden_debug,
};

const ORDER_DOMAIN: &str = "veil/order";
const STANDING_DOMAIN: &str = "veil/standing-order";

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

/// Permission to spend one note.
#[derive(Clone, PartialEq, Eq)]
pub struct Order {
    pub head: NoteHead,
    pub terms: Terms,
    /// The successor's lock. A standing order has its [`Course`] here.
    pub next: Lock,
    pub pad: Pad,
    /// What the leg posts.
    pub salt: Salt,
    /// `None` for an order that fills once.
    pub standing: Option<Standing>,
    /// The commitment of the note that it was signed on. With none, it holds for any balances.
    pub pin: Option<Commitment>,
}

/// Binds a standing order to its ticket, which only the sequencers enforce.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TicketHash(pub Elements<5>);

/// What each fill of a standing order repeats of its first, so that one signature serves them all.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    /// The id of the order's first note. Only a fill that continues a run reads it.
    pub first_id: Digest,
    /// The same for the salt of its first fill.
    pub first_salt: Salt,
    pub ticket: TicketHash,
}

/// Where a standing order's successors go, and how far.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Course {
    pub trail: Trail,
    pub run: Run,
    pub last_step: u32,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedOrder {
    pub order: Order,
    pub signature: NoteSignature,
}

hidden_debug!(Price, Terms, Order, SignedOrder, TicketHash, Standing, Course);

impl Standing {
    /// What a standing order adds to the flags of its terms.
    pub const FLAG: u32 = 128;

    /// Rule O6: the second block of every standing order's message.
    pub fn rest_of_message(chain: &ChainId) -> Digest {
        block_of(STANDING_DOMAIN, chain)
    }
}

impl Course {
    pub fn next(&self) -> Lock {
        let last_step = Element::from_u32(self.last_step);
        Lock(block_from(self.trail.0.0.into_iter().chain(self.run.0.0).chain([last_step])))
    }

    fn of(Lock(next): &Lock) -> Self {
        let [.., run_0, run_1, last_step] = next.0;
        Self {
            trail: Trail(next.start()),
            run: Run(Elements([run_0, run_1])),
            last_step: last_step.as_canonical_u32(),
        }
    }
}

impl Salt {
    /// Rule O6: how a standing order's digest holds it.
    pub fn elements(&self) -> [Element; 3] {
        amount_elements(u64::from_le_bytes(self.0), 0)
    }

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
    pub fn elements(&self, stands: bool, is_pinned: bool) -> impl Iterator<Item = Element> {
        let flags = slot_bits(self.give_slot, self.get_slot)
            + 64 * u32::from(self.from_empty)
            + Standing::FLAG * u32::from(stands)
            + Order::PIN_FLAG * u32::from(is_pinned);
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
    /// What a pin adds to the flags of its terms.
    pub const PIN_FLAG: u32 = 256;

    /// Makes it void unless its note holds `balances`, if `version` has pins. The operator could
    /// otherwise settle the note with other balances, and so move the floor and the ceiling.
    pub fn pinned(self, version: RulesVersion, balances: Balances) -> Self {
        let pin = version.has_pins().then(|| Note { head: self.head, balances }.commitment());
        Self { pin, ..self }
    }

    /// Rule L16, for a leg that spends the note with the commitment `input`.
    pub(crate) fn check_pin(&self, input: impl FnOnce() -> Commitment) -> Result<(), Breach> {
        ensure(self.continues() || self.pin.is_none_or(|pin| pin == input()), Breach::Unsigned)
    }

    /// `None` unless it stands.
    pub fn course(&self) -> Option<Course> {
        self.standing.map(|_| Course::of(&self.next))
    }

    /// Rule O6: whether it stands, and its note was made by its own run.
    pub fn continues(&self) -> bool {
        self.continued().is_some()
    }

    fn continued(&self) -> Option<Standing> {
        let (place, course) = (self.head.place()?, self.course()?);
        self.standing.filter(|_| place.run == course.run)
    }

    /// The pin or the id that its digest starts from.
    pub fn signed_id(&self) -> Digest {
        self.carried_id().unwrap_or_else(|| self.head.id())
    }

    /// [`Self::signed_id`], unless that is the id of the note that it spends.
    pub(crate) fn carried_id(&self) -> Option<Digest> {
        self.pin.or_else(|| Some(self.continued()?.first_id))
    }

    /// The only nullifier that the other leg may have. A standing order names none.
    pub fn named(&self) -> Option<Nullifier> {
        self.terms.named().filter(|_| self.standing.is_none())
    }

    /// The five blocks that follow [`Self::signed_id`] in the digest.
    pub fn blocks(&self) -> [Digest; 5] {
        let counterparty = match self.standing {
            Some(Standing { ticket, .. }) => {
                let salt = self.continued().map_or(self.salt, |standing| standing.first_salt);
                block_from(salt.elements().into_iter().chain(ticket.0.0))
            }
            None => self.terms.counterparty.map_or(Digest::ZERO, |named| named.block()),
        };
        let terms = self.terms.elements(self.standing.is_some(), self.pin.is_some());
        let [first, second, third] = three_blocks(terms.chain(self.pad.0.0));
        [self.next.0, counterparty, first, second, third]
    }

    pub fn whole_digest(&self) -> Digest {
        compress_chain(self.signed_id(), &self.blocks())
    }

    pub fn digest(&self) -> OrderDigest {
        self.whole_digest().start()
    }

    /// What a Schnorr key signs, for a swap or for exactly this withdrawal.
    pub fn message(&self, chain: &ChainId, withdrawal: Option<&Withdrawal>) -> Message {
        [self.whole_digest(), self.rest_of_message(chain, withdrawal)]
    }

    pub(crate) fn rest_of_message(
        &self,
        chain: &ChainId,
        withdrawal: Option<&Withdrawal>,
    ) -> Digest {
        match self.standing {
            Some(_) => Standing::rest_of_message(chain),
            None => self.salt.rest_of_message(chain, withdrawal),
        }
    }

    /// Whether only the fifth rules have it, because it stands or its note is of a line.
    pub fn needs_lines(&self) -> bool {
        self.standing.is_some() || self.head.place().is_some()
    }

    /// Rules O1 to O3, as far as they concern one leg, for an order that [needs lines](Self::needs_lines).
    pub(crate) fn check_line_rules(&self) -> Result<(), Breach> {
        ensure(self.head.key.name().is_some() && self.head.is_well_formed(), Breach::NoLine)?;
        ensure(!self.terms.from_empty, Breach::NoLine)?;
        let Some(Course { trail, last_step, .. }) = self.course() else {
            return Ok(());
        };
        ensure(self.head.step() < last_step && last_step < STEP_LIMIT, Breach::PastLastStep)?;
        ensure(self.head.place().is_none_or(|place| place.trail == trail), Breach::WrongTrail)?;
        ensure(self.terms.price.is_set(), Breach::Unpriced)
    }
}

/// What makes an order stand comes before `next`, and a pin before the pad, so other orders keep their encoding.
impl BorshSerialize for Order {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.head, self.terms).serialize(writer)?;
        write_with_addition(self.standing, self.next, writer)?;
        write_with_addition(self.pin, (self.pad, self.salt), writer)
    }
}

impl BorshDeserialize for Order {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (head, terms) = BorshDeserialize::deserialize_reader(reader)?;
        let (standing, next) = read_with_addition(reader)?;
        let (pin, (pad, salt)) = read_with_addition(reader)?;
        Ok(Self { head, terms, next, pad, salt, standing, pin })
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
