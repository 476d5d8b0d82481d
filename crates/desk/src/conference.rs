//! What passes between the desk and the rest of the wallet.
//!
//! The rest of the wallet reads the ledger, and makes offers, swaps and withdrawals. It gives the
//! desk a [`Briefing`], and reads back its [`Holdings`] and each [`Spend`] that it has followed.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Market, OrderId, Time};
use veil_protocol::{Height, HeldNote, Nullifier, PostedLeg, PublicKey, Receipt, Salt, Withdrawal};

use crate::call::{Balance, LoanId};
use crate::names::Exposure;

/// Each of its lists of notes replaces that of the briefing before, so a
/// command that dies leaves no loan behind.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Briefing {
    /// They come in the order in which they happened. Repeats do nothing.
    pub sightings: Vec<Sighting>,
    /// The rollup has frozen, and the desk has had every sighting, so no order can have another fill.
    pub is_frozen: bool,
    /// The notes to lend as [`LoanId::BRIEF`].
    pub borrowed: Vec<Nullifier>,
    /// The notes to lend as [`LoanId::LASTING`].
    pub kept: Vec<Nullifier>,
    /// The notes to lend as [`LoanId::LAST_RESORT`].
    pub spared: Vec<Nullifier>,
}

/// Something that the wallet has checked for itself.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Sighting {
    /// As [`crate::Input::Found`].
    Found(Box<HeldNote>, Exposure),
    /// An action's legs, or at least the owner's. One that has no receipt is final.
    Spent(Vec<PostedLeg>, Option<Receipt>),
    /// An exit or a claim has paid the note.
    Exited(Nullifier),
    /// The receipted action with these legs will never settle, and nor will any that came of it.
    Broken(Vec<PostedLeg>),
    /// The leg of one of the owner's invoices, which has been paid. One that has no receipt is final.
    Paid(Box<PostedLeg>, Option<Receipt>),
    /// The legs of a final action, and when its batch opened.
    Settled(Vec<PostedLeg>, Time),
}

/// All that the desk holds, at one moment.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub notes: Vec<Holding>,
    pub balances: Vec<Balance>,
    /// As [`crate::Desk::has_searched`].
    pub has_searched: bool,
    /// The legs of its moves that have not been made, and still could be.
    pub unmade: Vec<UnmadeLeg>,
}

/// Enough of a signed leg to work out the keys of the note that it would make.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct UnmadeLeg {
    pub key: PublicKey,
    pub salt: Salt,
    pub expiry: Height,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    pub nullifier: Nullifier,
    pub exposure: Exposure,
    pub loan: Option<LoanId>,
    /// An order or a move of the desk's has it.
    pub is_in_use: bool,
}

/// A fill, or a receipted action that the wallet did not tell the desk of.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Spend {
    /// It counts from 1 with no gaps.
    pub sequence: u64,
    /// At least the owner's.
    pub legs: Vec<PostedLeg>,
    pub withdrawal: Option<Withdrawal>,
    pub receipt: Option<Receipt>,
    /// The order that it filled, and that order's market, as far as they are known.
    pub order: Option<(OrderId, Option<Market>)>,
    /// When it filled, if that is known exactly.
    pub time: Option<Time>,
}
