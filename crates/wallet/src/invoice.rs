//! The payee's half of a private payment, as it travels to the payer.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_desk::Mark;
use veil_protocol::{ChainId, Encoded, Format, Height, Nullifier, Salt, SealedLeg, Slot, hash_of};

use crate::Timing;

/// A request that anyone who holds it may pay, once, until it expires.
///
/// Its leg spends an empty note that only the payee can sign for, and gives nothing. The payer's
/// order names that note, so the funds can go nowhere else.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invoice {
    /// The only chain on which it is good.
    pub chain: ChainId,
    /// What the payee asks for.
    pub funds: Slot,
    /// The base units of the fee token that the payer adds, so that the payee can spend the funds.
    pub allowance: u32,
    /// The greatest height of a batch that may hold the payment.
    pub expiry: Height,
    /// Its end by the clock, and how the payer dates the payment.
    pub timing: Timing,
    /// That of the empty note.
    pub nullifier: Nullifier,
    /// What the payee's leg will post beside its key.
    pub salt: Salt,
    /// The payee's order, which only the operator can read.
    pub leg: SealedLeg,
}

/// Names an invoice, and its payment in the payee's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InvoiceId([u8; 8]);

impl Encoded for Invoice {
    const FORMAT: Format = Format { name: "invoice", version: 1, bytes_max: 1200 };
}

impl Invoice {
    /// The allowance pays for this many actions: a trade and a withdrawal, each after a move.
    pub(crate) const ACTIONS_ALLOWED: u64 = 4;

    /// Its name.
    pub fn id(&self) -> InvoiceId {
        InvoiceId::of(&self.nullifier, &self.salt)
    }

    /// The mark of a leg that pays it.
    pub(crate) fn payment_mark(&self) -> Mark {
        Mark::DatedAcceptance(hash_of("veil/paid-invoice", &self.leg), self.timing.moment_key)
    }
}

impl InvoiceId {
    /// The salt tells an invoice from an expired one that had the same key.
    pub(crate) fn of(nullifier: &Nullifier, salt: &Salt) -> Self {
        Self(hash_of("veil/invoice-id", &(nullifier, salt)).as_chunks().0[0])
    }
}

/// The prefix keeps a spreadsheet from reading it as a number.
impl std::fmt::Display for InvoiceId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "inv-{}", hex::encode(self.0))
    }
}
