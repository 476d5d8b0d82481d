//! One half of a direct swap, as it travels from maker to taker.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::{Mark, MomentKey};
use veil_protocol::{ChainId, Encoded, Format, Height, Nullifier, SealedLeg, Slot, hash_of};

/// Stands where a stored offer with no timing has its chain's id.
const TIMING_FOLLOWS: ChainId = ChainId(*b"veil/an offer's timing follows..");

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
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// `None` in an offer from before the fifth rules.
    pub timing: Option<Timing>,
}

/// What the two sides of an offer or an invoice tell each other about the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timing {
    /// The Unix second after which the operator refuses it.
    pub until: Option<u64>,
    /// Under this, the taker tells the maker when it signed.
    pub moment_key: MomentKey,
}

impl Encoded for Offer {
    const FORMAT: Format = Format { name: "offer", version: 1, bytes_max: 1200 };
}

/// An offer with no timing has the bytes that every release gave it.
impl BorshSerialize for Offer {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if let Some(timing) = self.timing {
            (TIMING_FOLLOWS, timing).serialize(writer)?;
        }
        (self.chain, self.swap, self.expiry, self.nullifier, &self.leg).serialize(writer)
    }
}

impl BorshDeserialize for Offer {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (timing, chain) = match ChainId::deserialize_reader(reader)? {
            TIMING_FOLLOWS => {
                (Some(Timing::deserialize_reader(reader)?), ChainId::deserialize_reader(reader)?)
            }
            chain => (None, chain),
        };
        let (swap, expiry, nullifier, leg) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { chain, swap, expiry, nullifier, leg, timing })
    }
}

impl Offer {
    /// The mark of a leg that takes it.
    pub(crate) fn acceptance_mark(&self) -> Mark {
        let hash = hash_of("veil/accepted-offer", &self.leg);
        self.timing
            .map_or(Mark::Acceptance(hash), |timing| Mark::DatedAcceptance(hash, timing.moment_key))
    }
}

impl Swap {
    /// The same swap, seen from the other side.
    pub fn mirrored(self) -> Self {
        Self { give: self.get, get: self.give }
    }
}
