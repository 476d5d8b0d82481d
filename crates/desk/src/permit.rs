//! What an owner lets a program trade.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{LimitOrder, Market, Rate, Side};

/// It allows orders within these limits, and any cancel that costs nothing.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Permit {
    /// A random number, under which the desk counts the permit's volume.
    pub id: u64,
    pub markets: Vec<MarketPermit>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct MarketPermit {
    /// An order must name it this way round.
    pub market: Market,
    /// The highest price to buy at. `None` allows no buying.
    pub max_buy: Option<Rate>,
    /// The lowest price to sell at. `None` allows no selling.
    pub min_sell: Option<Rate>,
    /// The base units that all of its orders may ever buy and sell together.
    pub volume: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Forbidden {
    #[error("this token may not trade on that side of that market; see `veil wallet token list`")]
    Market,
    #[error("the order's worst price is outside this token's band; see `veil wallet token list`")]
    Price,
    #[error("this token has too little of its volume left; see `veil wallet token list`")]
    Volume,
    #[error("this token may not make that call")]
    Call,
}

/// Names the count of one permit's volume in one market.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Meter {
    pub permit: u64,
    pub market: Market,
}

/// The part of a permit's volume that one order may trade. What it leaves goes back when it ends.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Charge {
    pub(crate) meter: Meter,
    pub(crate) volume: u64,
    pub(crate) size: u64,
}

impl Permit {
    /// Checks all but the size. Returns an empty charge if the market's volume is limited.
    pub(crate) fn check(&self, order: &LimitOrder) -> Result<Option<Charge>, Forbidden> {
        let allowed = self.markets.iter().find(|allowed| allowed.market == order.market);
        let allowed = allowed.ok_or(Forbidden::Market)?;
        let is_in_band = match order.side {
            Side::Buy => order.price <= allowed.max_buy.ok_or(Forbidden::Market)?,
            Side::Sell => order.price >= allowed.min_sell.ok_or(Forbidden::Market)?,
        };
        if !is_in_band {
            return Err(Forbidden::Price);
        }
        let meter = Meter { permit: self.id, market: order.market };
        Ok(allowed.volume.map(|volume| Charge { meter, volume, size: 0 }))
    }
}
