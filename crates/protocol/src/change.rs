//! What a leg does to a note's balances, and its encrypted form on the ledger.

use std::io::Read;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;

use crate::encoding::invalid;
use crate::{
    Asset, Balances, Breach, Element, Elements, KeyKind, SlotIndex, amount_elements, hidden_debug,
};

/// The widths of a change's words, at which a short leg's ciphertext wraps: 176 bits in all.
pub const CIPHERTEXT_BITS: [u32; 7] = [26, 26, 18, 26, 26, 28, 26];

/// Fee tokens that a leg pays, from -2^25 to 2^25 - 1. A negative fee is paid to the leg.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize)]
pub struct Fee(i32);

/// Encrypts one [`Change`]. A key is spent once, so only one ciphertext under a pad is ever posted.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pad(pub Elements<7>);

pub type Ciphertext = Elements<7>;

/// All that an owner needs to work out a successor's balances from its parent's.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    pub give_slot: SlotIndex,
    pub give: u64,
    pub get_slot: SlotIndex,
    pub get_asset: Asset,
    pub get: u64,
    pub fee: Fee,
}

hidden_debug!(Fee, Pad, Change);

impl Fee {
    /// Added to a fee to make it a 26-bit field element.
    pub const OFFSET: i32 = 1 << 25;
    pub const ZERO: Self = Self(0);
    pub const MIN: Self = Self(-Self::OFFSET);
    pub const MAX: Self = Self(Self::OFFSET - 1);

    pub fn new(units: i64) -> Option<Self> {
        let fee = Self(units.try_into().ok()?);
        (Self::MIN..=Self::MAX).contains(&fee).then_some(fee)
    }

    pub fn units(self) -> i64 {
        self.0.into()
    }

    /// Rule A2: what the other leg pays when this leg pays `self` of the flat fee.
    pub fn rest_of(self, flat_fee: Self) -> Option<Self> {
        Self::new(flat_fee.units() - self.units())
    }

    /// The maker's and the taker's shares of a flat fee. The taker pays any odd unit.
    pub fn halves(self) -> [Self; 2] {
        [Self(self.0 / 2), Self(self.0 - self.0 / 2)]
    }

    pub fn element(self) -> Element {
        Element::from_i32(self.0 + Self::OFFSET)
    }
}

impl BorshDeserialize for Fee {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        Self::new(i32::deserialize_reader(reader)?.into())
            .ok_or_else(|| invalid("a fee is out of range"))
    }
}

impl Change {
    /// The successor's balances (rules L3 and L4). The fee is paid after the trade.
    pub fn apply(&self, before: &Balances) -> Result<Balances, Breach> {
        if self.give_slot == self.get_slot || !before.can_hold(self.get_slot, self.get_asset) {
            return Err(Breach::WrongSlot);
        }
        let (giving, getting) = (before.slot(self.give_slot), before.slot(self.get_slot));
        let mut after = *before;
        let left = giving.amount.checked_sub(self.give).ok_or(Breach::Overdrawn)?;
        after.set(self.give_slot, giving.asset, left);
        let total = getting.amount.checked_add(self.get).ok_or(Breach::Overflow)?;
        after.set(self.get_slot, self.get_asset, total);
        let fee_tokens = after.slot(SlotIndex::FEE).amount.checked_add_signed(-self.fee.units());
        let shortfall = if self.fee > Fee::ZERO { Breach::FeeOverdrawn } else { Breach::Overflow };
        after.set(SlotIndex::FEE, Asset::FEE, fee_tokens.ok_or(shortfall)?);
        Ok(after)
    }

    pub fn elements(&self) -> [Element; 7] {
        let [give_0, give_1, give_2] =
            amount_elements(self.give, slot_bits(self.give_slot, self.get_slot));
        let [get_0, get_1, get_2] = amount_elements(self.get, self.get_asset.0.into());
        [give_0, give_1, give_2, get_0, get_1, get_2, self.fee.element()]
    }

    /// Rule L12, for a note with a key of this `kind`.
    pub fn encrypt(&self, kind: KeyKind, pad: &Pad) -> Ciphertext {
        let plain = self.elements();
        let sum = Elements(std::array::from_fn(|i| plain[i] + pad.0.0[i]));
        if kind == KeyKind::Schnorr { wrapped(sum.words()) } else { sum }
    }

    /// `None` if the result is not a change at all. A short leg gives a change under any pad, so
    /// only the successor's commitment can show whose leg it is.
    pub fn decrypt(kind: KeyKind, ciphertext: &Ciphertext, pad: &Pad) -> Option<Self> {
        let plain = match kind {
            KeyKind::Ed25519 => Elements(std::array::from_fn(|i| ciphertext.0[i] - pad.0.0[i])),
            KeyKind::Schnorr => {
                let (words, pad) = (ciphertext.words(), pad.0.words());
                wrapped(std::array::from_fn(|i| words[i].wrapping_sub(pad[i])))
            }
        };
        let [give_0, give_1, give_2, get_0, get_1, get_2, fee] = plain.words().map(u64::from);
        let change = Self {
            give_slot: SlotIndex::new((give_2 >> 12 & 7) as usize)?,
            give: give_0 | give_1 << 26 | give_2 << 52,
            get_slot: SlotIndex::new((give_2 >> 15) as usize)?,
            get_asset: Asset((get_2 >> 12).try_into().ok()?),
            get: get_0 | get_1 << 26 | get_2 << 52,
            fee: Fee::new(fee as i64 - i64::from(Fee::OFFSET))?,
        };
        (change.elements() == plain.0).then_some(change)
    }
}

/// Cuts each word to its width in a short leg's ciphertext.
pub(crate) fn wrapped(words: [u32; 7]) -> Elements<7> {
    Elements(std::array::from_fn(|i| Element::new(words[i] & ((1 << CIPHERTEXT_BITS[i]) - 1))))
}

/// Whether no word is wider than in a short leg's ciphertext.
pub(crate) fn is_narrow(words: &Elements<7>) -> bool {
    words.words().into_iter().zip(CIPHERTEXT_BITS).all(|(word, bits)| word >> bits == 0)
}

/// Both slot indexes in six bits.
pub(crate) fn slot_bits(give: SlotIndex, get: SlotIndex) -> u32 {
    (give.get() + 8 * get.get()) as u32
}
