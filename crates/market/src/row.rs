//! An open order, as the log shows it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Commitment, Salt, TicketHash};

use crate::{Ticket, Time};

/// It leaves out the note's balances, trail and pad. Its owner can work those out, and another
/// exchange that carries the row must not learn them.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Row {
    pub ticket: Ticket,
    pub ticket_hash: TicketHash,
    /// The salt that its first fill posts.
    pub salt: Salt,
    /// It can fill while its note's step is below this.
    pub last_step: u32,
    pub progress: Progress,
    /// The time of its first fill, which no leg posts. Until then, it is the time at which it opened.
    /// From the second format level on, a stop's trigger also sets it.
    pub dated: Time,
    /// Among orders at one price, the lesser place goes first. A replacement keeps the old order's
    /// if it has the same price and is no larger.
    pub place: u64,
    /// After a break it can only be cancelled or replaced, until the operator decides.
    pub is_suspended: bool,
    /// Whether its stop has been reached.
    pub is_triggered: bool,
}

impl Row {
    /// Where its stop's trigger, or else its first fill, stands among the places of other rows.
    /// `None` if it opened below the second format level, whose places are counts and not times.
    pub fn place_of_trigger(&self) -> Option<u64> {
        (self.is_triggered && self.place >= self.ticket.as_of.0).then_some(self.dated.0)
    }
}

/// How far an order has come.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// The step of the note that holds its funds, and that note. If the ticket masks its note, the
    /// commitment is shown as zero until the first fill, since it may be a public deposit's.
    pub step: u32,
    pub note: Commitment,
    pub fills: u32,
    /// The base units traded.
    pub filled: u64,
    /// The quote units that they were traded for.
    pub value: u64,
    /// The fee tokens paid.
    pub fees: u64,
}
