//! What a quoter tells of.

use veil_api::exchange::{Market, Prices};
use veil_protocol::Height;

use super::quote::StandingQuote;
use super::record::RecordedFill;
use crate::Order;

/// Something that has happened to the owner's orders, or to the markets that are watched.
#[derive(Clone)]
pub enum News {
    /// The next fill of the record.
    Fill(Box<RecordedFill>),
    /// A quote has been placed, has moved, or has ended other than by being replaced in one step.
    Quote(StandingQuote),
    /// Another order has been placed, has traded or has ended.
    Order(Order),
    /// The best prices have changed.
    Prices(Market, Prices),
    /// The batches below this number are final, as of the ledger's block `height`.
    Final { height: Height, batches: u64 },
    /// The exchange or the ledger has stopped answering, or answers again.
    Reach(Reach),
}

/// Which nodes answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Reach {
    /// Without it, quotes and prices are as they were last heard of.
    pub exchange: bool,
    /// Without it, nothing becomes final, and only quotes that have notes can be set.
    pub ledger: bool,
}
