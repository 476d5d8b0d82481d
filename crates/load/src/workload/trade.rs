//! Traders, their funds and their trades, by number.

use std::time::Duration;

/// A trader's position in a workload's list of traders.
pub type Trader = u32;

/// `n` stands for the token `Tn`.
pub type Token = u16;

/// What a trader holds before the first trade. Several may name one trader and token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Funding {
    pub trader: Trader,
    pub token: Token,
    pub amount: u64,
}

/// One party to a trade, and what it gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    pub trader: Trader,
    pub token: Token,
    pub amount: u64,
}

/// A swap: each side gets what the other gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trade {
    /// Its number in the workload, from 1.
    pub row: u64,
    /// When to send it, from the start of the run.
    pub due: Duration,
    pub maker: Side,
    pub taker: Side,
}
