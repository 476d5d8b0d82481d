//! A candle. Joining candles gives the same result in any order, and however often one is repeated.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Prices, Rate, Time};

/// A time in whole minutes since 1970, or a span of them.
pub type Minutes = u64;

pub const HOUR: Minutes = 60;
pub const DAY: Minutes = 24 * HOUR;
pub const MINUTE_MS: u64 = 60_000;

/// One for each way round that a market can be named, as the midpoint of the inverse prices is not
/// the inverse of the midpoint. That of [`veil_market::Pair::market`] comes first.
pub type Midpoints = [f64; 2];

#[derive(Clone, Copy, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Candle {
    /// The times of its first and last samples.
    first: Time,
    last: Time,
    pub open: Midpoints,
    pub high: Midpoints,
    pub low: Midpoints,
    pub close: Midpoints,
}

/// `None` unless the market has both a bid and an ask.
pub fn midpoints(prices: Prices) -> Option<Midpoints> {
    let value = |price: Rate| price.lot_value() as f64 / price.lot() as f64;
    let of = |Prices { bid, ask, .. }| Some(value(bid?).midpoint(value(ask?)));
    Some([of(prices)?, of(prices.inverse())?])
}

pub fn minute_of(time: Time) -> Minutes {
    time.millis() / MINUTE_MS
}

/// When the span of this `length` that holds `minute` starts.
pub fn start_of(minute: Minutes, length: Minutes) -> Minutes {
    minute - minute % length
}

impl Candle {
    pub fn of_sample(time: Time, price: Midpoints) -> Self {
        Self { first: time, last: time, open: price, high: price, low: price, close: price }
    }

    pub fn minute(&self) -> Minutes {
        minute_of(self.first)
    }

    pub fn last_sample(&self) -> Time {
        self.last
    }

    pub fn join(self, other: Self) -> Self {
        let opening = |it: &Self| (it.first, it.open.map(f64::to_bits));
        let closing = |it: &Self| (it.last, it.close.map(f64::to_bits));
        let Self { first, open, .. } = std::cmp::min_by_key(self, other, opening);
        let Self { last, close, .. } = std::cmp::max_by_key(self, other, closing);
        let high = [0, 1].map(|way| self.high[way].max(other.high[way]));
        let low = [0, 1].map(|way| self.low[way].min(other.low[way]));
        Self { first, last, open, high, low, close }
    }
}
