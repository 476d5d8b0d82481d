//! The setting of traffic whose makers and takers act independently.

use std::ops::Range;
use std::time::Duration;

use super::{Token, Trader};

/// Every market's price, in base units of its greater token, and how far it jumps.
const PRICE: u64 = 10_000;
const JUMP: u64 = 200;

/// What happens around the takers' orders.
#[derive(Clone, Copy, Debug)]
pub struct Contest {
    pub markets: usize,
    /// Quotes that the makers change for each taker's order.
    pub changes: f64,
    /// When every price jumps, so that all makers cancel while takers race them.
    pub jump_at: Option<Duration>,
    /// Orders that rest far from the price, from before the run until after it.
    pub resting: u32,
    /// Idle clients, each with a connection of its own.
    pub connections: usize,
    /// When those all hang up and dial again.
    pub reconnect_at: Option<Duration>,
}

/// A [`Contest`] with its markets and its traders' parts.
#[derive(Clone)]
pub struct Arena {
    pub(crate) contest: Contest,
    /// The busiest is first. Each has its base, which is the lesser token, and then its quote.
    pub(crate) markets: Vec<[Token; 2]>,
    pub(crate) makers: Range<Trader>,
    /// They place the orders that only rest.
    pub(crate) bystanders: Range<Trader>,
    pub(crate) changes_per_s: f64,
}

impl Contest {
    /// The price on which everyone agrees, at this time of the run.
    pub(crate) fn price_at(&self, time: Duration) -> u64 {
        if self.jump_at.is_some_and(|jump| jump <= time) { PRICE + JUMP } else { PRICE }
    }
}
