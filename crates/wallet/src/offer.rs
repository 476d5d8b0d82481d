//! One half of a direct swap, as it travels from maker to taker.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::Mark;
use veil_protocol::{ChainId, Encoded, Format, Height, Nullifier, SealedLeg, Slot, hash_of};

/// An exact swap, seen from one side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Swap {
    /// What this side gives.
    pub give: Slot,
    /// What this side gets.
    pub get: Slot,
}

/// A swap that anyone who holds this may take, once, until it expires.
///
/// The taker need not trust the public terms: its own order holds it to them, and the operator
/// refuses the pair if the sealed leg says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Offer<L = SealedLeg> {
    /// The only chain on which the offer is good.
    pub chain: ChainId,
    /// The terms, seen from the maker's side.
    pub swap: Swap,
    /// The greatest height of a batch that may hold the swap.
    pub expiry: Height,
    /// The maker's note. The taker's order names it, so that no two attempts can both succeed.
    pub nullifier: Nullifier,
    /// The maker's order and balances, which only the operator can read once they are sealed.
    pub leg: L,
}

impl Encoded for Offer {
    const FORMAT: Format = Format { name: "offer", version: 1, bytes_max: 1200 };
}

impl Offer {
    /// The mark of a leg that takes it.
    pub(crate) fn acceptance_mark(&self) -> Mark {
        Mark::Acceptance(hash_of("veil/accepted-offer", &self.leg))
    }
}

impl Swap {
    /// The same swap, seen from the other side.
    pub fn mirrored(self) -> Self {
        Self { give: self.get, get: self.give }
    }
}
