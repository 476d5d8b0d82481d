//! What to send: the seeded reference traffic, or a trace read from CSV files.

mod arena;
mod arrivals;
mod contest;
mod market;
mod one_market;
mod reference;
mod share;
mod table;
mod trace;
mod trade;

pub use arena::{Arena, Contest};
pub use arrivals::Burst;
pub(crate) use market::zipf;
pub use one_market::one_market;
pub use reference::{Reference, ReferenceError};
pub use share::Share;
pub use table::TraceError;
pub use trace::read_trace;
pub use trade::{Funding, Side, Token, Trade, Trader};

/// It pays for 125,000 actions at the default fee.
pub const FEE_TOKENS: u64 = 1_000_000_000;

/// Enough for a trader who is in all of so many `trades`.
fn fee_tokens_for(trades: f64) -> u64 {
    FEE_TOKENS * (trades / 1e5).ceil().clamp(1.0, 1e6) as u64
}

/// What the makers do on an exchange.
#[derive(Clone)]
pub enum Making {
    /// Each is steered to its taker, requotes ten times for each trade, and signs only when it must.
    Requoting,
    /// Each is steered to its taker, and cancels and signs so many orders for each trade.
    Signing(f64),
    Independent(Arena),
}

/// Traders, their funds and their trades.
pub struct Workload {
    /// The number by which reports name each trader.
    pub traders: Vec<u64>,
    /// Every token named is below this.
    pub tokens: usize,
    pub funding: Vec<Funding>,
    /// The base units of FEE that each trader deposits on top of its funding.
    pub fee_tokens: u64,
    pub making: Making,
    /// In the order in which they fall due.
    pub trades: Box<dyn Iterator<Item = Trade> + Send + Sync>,
}

impl Workload {
    /// The same trades in the tokens from `first` on, and so in other markets.
    pub fn starting_at(mut self, first: Token) -> Self {
        self.funding.iter_mut().for_each(|row| row.token += first);
        if let Making::Independent(arena) = &mut self.making {
            arena.markets.as_flattened_mut().iter_mut().for_each(|token| *token += first);
        }
        let moved = move |side: Side| Side { token: side.token + first, ..side };
        let trades = self.trades.map(move |it| Trade {
            maker: moved(it.maker),
            taker: moved(it.taker),
            ..it
        });
        Self { tokens: self.tokens + usize::from(first), trades: Box::new(trades), ..self }
    }
}
