//! What a purse hands out to be sent, and why it may not.

use veil_protocol::{Breach, Nullifier, Submission};

use super::pending::Ticket;
use crate::planner::Shortfall;

/// A signed action that is ready for a gateway.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// How to tell the purse what became of it.
    pub ticket: Ticket,
    /// What to send.
    pub submission: Submission,
    /// The owner's notes that it spends.
    pub spends: Vec<Nullifier>,
}

/// A result, and the moves between the owner's notes that must be sent before it is used.
#[derive(Clone, Debug)]
pub struct Prepared<T> {
    /// Splits, merges and fee top-ups. Usually there are none.
    pub moves: Vec<Outgoing>,
    /// What they make possible.
    pub then: T,
}

/// Why a purse signed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PurseError {
    /// The notes do not hold enough.
    #[error(transparent)]
    Short(#[from] Shortfall),
    /// A swap of nothing would be a gift to whoever finds it.
    #[error("both amounts must be greater than zero")]
    ZeroAmount,
    /// A leg cannot give and get in one slot.
    #[error("a swap needs two different assets")]
    SameAsset,
    /// The offer is for another chain.
    #[error("the offer was made on another chain")]
    WrongChain,
    /// The offer has the zero nullifier, which in the taker's order would mean anyone.
    #[error("the offer names no note; ask the maker for a new one")]
    NamesNoNote,
    /// An invoice asks for far more fee tokens than its payee needs.
    #[error("the invoice's allowance is far above today's fees; ask the payee for a new one")]
    AllowanceTooHigh,
    /// The note named is not in the purse.
    #[error("the note is already spent")]
    NoSuchNote,
    /// A payment that was refused may still settle, so another could pay twice.
    #[error("a refused action may still settle; void it first")]
    InDoubt,
    /// The action would break a rule.
    #[error(transparent)]
    Invalid(#[from] Breach),
}

impl<T> Prepared<T> {
    pub(super) fn map<U>(self, map: impl FnOnce(T) -> U) -> Prepared<U> {
        Prepared { moves: self.moves, then: map(self.then) }
    }
}

impl Prepared<Outgoing> {
    /// Every action, in the order in which to send them.
    pub fn into_actions(mut self) -> Vec<Outgoing> {
        self.moves.push(self.then);
        self.moves
    }
}
