//! Posted actions as a string of bits (rule V11). A swap of two short legs takes 161 bytes.

use std::array::from_fn;
use std::io::Result;

use p3_field::integers::QuotientMap;

use crate::encoding::invalid;
use crate::{CIPHERTEXT_BITS, Element, Elements, PostedAction, PostedLeg, PublicKey, Salt};

const ELEMENT_BITS: u32 = 31;
const LONG_LEG_BYTES: usize = 152;
const WITHDRAWAL_BYTES: usize = 42;

/// Bits fill each byte from its least significant one.
#[derive(Default)]
struct Writer {
    bytes: Vec<u8>,
    pending: u64,
    count: u32,
}

struct Reader<'a> {
    bytes: &'a [u8],
    pending: u64,
    count: u32,
}

pub(crate) fn pack(actions: &[PostedAction]) -> Result<Vec<u8>> {
    let mut writer = Writer { bytes: Vec::with_capacity(162 * actions.len()), ..Writer::default() };
    for action in actions {
        let any_long = !action.legs().iter().all(PostedLeg::is_short);
        writer.bits(action.withdrawal().is_some().into(), 1);
        writer.bits(any_long.into(), 1);
        for leg in action.legs() {
            if any_long {
                writer.bits((!leg.is_short()).into(), 1);
            }
            writer.leg(leg)?;
        }
        if let Some(withdrawal) = action.withdrawal() {
            writer.bytes(&borsh::to_vec(withdrawal)?);
        }
    }
    writer.bits(0, 7);
    Ok(writer.bytes)
}

pub(crate) fn unpack(bytes: &[u8], count: u32) -> Result<Vec<PostedAction>> {
    let mut reader = Reader { bytes, pending: 0, count: 0 };
    let actions = (0..count).map(|_| reader.action()).collect::<Result<_>>()?;
    match reader.bytes.is_empty() && reader.pending == 0 {
        true => Ok(actions),
        false => Err(invalid("bits are left over after the actions")),
    }
}

impl Writer {
    fn bits(&mut self, value: u32, count: u32) {
        self.pending |= u64::from(value) << self.count;
        self.count += count;
        let whole = self.count / 8;
        self.bytes.extend(&self.pending.to_le_bytes()[..whole as usize]);
        (self.pending, self.count) = (self.pending >> (8 * whole), self.count % 8);
    }

    fn bytes(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.bits((*byte).into(), 8));
    }

    fn elements<const N: usize>(&mut self, elements: &Elements<N>, widths: [u32; N]) {
        elements.words().into_iter().zip(widths).for_each(|(word, bits)| self.bits(word, bits));
    }

    fn leg(&mut self, leg: &PostedLeg) -> Result<()> {
        if !leg.is_well_formed() {
            return Err(invalid("a short leg holds more than it posts"));
        }
        let Some(name) = leg.key.name() else {
            self.bytes(&borsh::to_vec(leg)?);
            return Ok(());
        };
        self.elements(&name, [ELEMENT_BITS; _]);
        self.bytes(&leg.salt.0);
        self.elements(&leg.commitment, [ELEMENT_BITS; _]);
        self.elements(&leg.ciphertext, CIPHERTEXT_BITS);
        Ok(())
    }
}

impl Reader<'_> {
    fn bits(&mut self, count: u32) -> Result<u32> {
        while self.count < count {
            let byte = self.bytes.split_off_first().ok_or_else(|| invalid("it is cut short"))?;
            self.pending |= u64::from(*byte) << self.count;
            self.count += 8;
        }
        let value = self.pending & ((1 << count) - 1);
        (self.pending, self.count) = (self.pending >> count, self.count - count);
        Ok(value as u32)
    }

    fn flag(&mut self) -> Result<bool> {
        Ok(self.bits(1)? == 1)
    }

    fn bytes<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = from_fn(|_| 0);
        for byte in &mut bytes {
            *byte = self.bits(8)? as u8;
        }
        Ok(bytes)
    }

    fn elements<const N: usize>(&mut self, widths: [u32; N]) -> Result<Elements<N>> {
        let mut elements = Elements::ZERO;
        for (element, bits) in elements.0.iter_mut().zip(widths) {
            *element = Element::from_canonical_checked(self.bits(bits)?)
                .ok_or_else(|| invalid("a field element is not below the modulus"))?;
        }
        Ok(elements)
    }

    fn action(&mut self) -> Result<PostedAction> {
        let (withdraws, any_long) = (self.flag()?, self.flag()?);
        let first = self.leg(any_long)?;
        let action = if withdraws {
            PostedAction::Withdrawal(first, borsh::from_slice(&self.bytes::<WITHDRAWAL_BYTES>()?)?)
        } else {
            PostedAction::Swap([first, self.leg(any_long)?])
        };
        match any_long && action.legs().iter().all(PostedLeg::is_short) {
            true => Err(invalid("an action has no long leg, though it says so")),
            false => Ok(action),
        }
    }

    fn leg(&mut self, may_be_long: bool) -> Result<PostedLeg> {
        if may_be_long && self.flag()? {
            // A short leg would leave some of these bytes over, and so is refused.
            return borsh::from_slice(&self.bytes::<LONG_LEG_BYTES>()?);
        }
        let key = PublicKey::of_name(&self.elements([ELEMENT_BITS; _])?);
        let (salt, commitment) = (Salt(self.bytes()?), self.elements([ELEMENT_BITS; _])?);
        Ok(PostedLeg::short(key, salt, commitment, self.elements(CIPHERTEXT_BITS)?))
    }
}
