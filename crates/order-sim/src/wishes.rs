//! Short ways to write what a trader wants. Amounts are in whole tokens, which have six decimals.

use veil_desk::{Limit, Placement, Quote, Wish};
use veil_market::{Kind, Market, OrderId, Rate, Side};
use veil_protocol::Asset;

pub const UNIT: u64 = 1_000_000;
pub const FEE: Asset = Asset::FEE;
pub const ETH: Asset = Asset(1);
pub const USDC: Asset = Asset(2);
pub const BTC: Asset = Asset(3);
pub const ETH_USDC: Market = Market { base: ETH, quote: USDC };
pub const BTC_USDC: Market = Market { base: BTC, quote: USDC };
pub const FEE_USDC: Market = Market { base: FEE, quote: USDC };

pub fn price(tokens: u64) -> Rate {
    Rate::new(tokens.into(), 1).expect("the price is above zero")
}

/// An order in ETH/USDC that may take, and rests for a day.
pub fn limit(side: Side, tokens: u64, at: u64) -> Placement {
    Placement {
        sells_all: false,
        market: ETH_USDC,
        side,
        size: tokens * UNIT,
        limit: Limit::Price(price(at)),
        kind: Kind::GoodTillTime,
        is_fill_or_kill: false,
        show: None,
        stop: None,
        lifetime_ms: 86_400_000,
        fills: None,
        exchange: None,
    }
}

pub fn immediate(side: Side, tokens: u64, at: u64) -> Placement {
    Placement { kind: Kind::ImmediateOrCancel, ..limit(side, tokens, at) }
}

/// A quote in ETH/USDC that may move by a tenth, and lasts a minute.
pub fn quote(side: Side, tokens: u64, at: u64) -> Quote {
    let worst = if side == Side::Buy { at + at / 10 } else { at - at / 10 };
    let (price, limit) = (price(at), price(worst));
    Quote {
        fills: None,
        market: ETH_USDC,
        side,
        size: tokens * UNIT,
        price,
        limit,
        lifetime_ms: 60_000,
        show: None,
        exchange: None,
    }
}

pub fn set<'a>(changes: impl IntoIterator<Item = (&'a str, Option<Quote>)>) -> Wish {
    Wish::Quotes(changes.into_iter().map(|(name, quote)| (name.to_owned(), quote)).collect())
}

pub fn cancel(order: OrderId) -> Wish {
    Wish::Cancel { order, is_hard: false }
}

pub const CANCEL_ALL: Wish = Wish::Sweep { market: None, is_hard: false };
