//! What to send: the seeded reference traffic, or a trace read from CSV files.

mod arrivals;
mod market;
mod one_market;
mod reference;
mod table;
mod trace;

use std::time::Duration;

pub use arrivals::Burst;
pub use one_market::one_market;
pub use reference::{Reference, ReferenceError};
pub use table::TraceError;
pub use trace::read_trace;

/// A trader's position in [`Workload::traders`].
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

/// Traders, their funds and their trades.
pub struct Workload {
    /// The number by which reports name each trader.
    pub traders: Vec<u64>,
    /// Every token named is below this.
    pub tokens: usize,
    pub funding: Vec<Funding>,
    /// Through an exchange, how many quotes a maker cancels and signs anew for each trade. With
    /// `None` it requotes ten times, and signs only when it must.
    pub signed_requotes: Option<f64>,
    /// In the order in which they fall due.
    pub trades: Box<dyn Iterator<Item = Trade> + Send + Sync>,
}

impl Workload {
    /// The same trades in the tokens from `first` on, and so in other markets.
    pub fn starting_at(mut self, first: Token) -> Self {
        self.funding.iter_mut().for_each(|row| row.token += first);
        let moved = move |side: Side| Side { token: side.token + first, ..side };
        let trades = self.trades.map(move |it| Trade {
            maker: moved(it.maker),
            taker: moved(it.taker),
            ..it
        });
        Self { tokens: self.tokens + usize::from(first), trades: Box::new(trades), ..self }
    }
}
