//! What an owner can ask about orders.

use std::num::NonZeroU64;
use std::str::FromStr;

use veil_desk::{Limit, Placement, Wish};
use veil_market::{ExchangeId, Kind, Market, OrderId, Rate, Side};

use crate::Amount;

const ID_DIGITS: usize = 16;

/// An order to place.
#[derive(Clone, Copy)]
pub struct OrderRequest {
    pub market: Market,
    /// Whether to buy or sell the base asset.
    pub side: Side,
    /// Of the base asset. Only a sale can be of all.
    pub size: Amount,
    /// The worst price.
    pub limit: Limit,
    /// Whether it may take, rest or both.
    pub kind: Kind,
    /// It fills whole or not at all, and must be immediate.
    pub is_fill_or_kill: bool,
    /// It enters the book once the best price on the other side has reached this.
    pub stop: Option<Rate>,
    /// How long it may rest, or wait for its stop.
    pub lifetime_ms: u64,
    /// The most times that it may fill. `None` leaves that to the wallet.
    pub fills: Option<u16>,
    /// The base units that others may see at its price, however much is left.
    pub show: Option<NonZeroU64>,
    /// `None` is the exchange whose URLs the connection has, or else the market's home.
    pub exchange: Option<ExchangeId>,
}

/// A change to an open order.
#[derive(Clone, Copy)]
pub struct ReplaceRequest {
    pub order: OrderId,
    /// `None` for what is left of it.
    pub size: Option<u64>,
    /// `None` for its price.
    pub price: Option<Rate>,
}

/// Which orders to end.
#[derive(Clone, Default)]
pub struct Cancel {
    /// `None` for every order of the phrase.
    pub order: Option<OrderName>,
    /// Of those, only the ones in this market.
    pub market: Option<Market>,
    /// Their notes are spent too, which costs fees and binds a dishonest operator.
    pub hard: bool,
}

/// An order's id, or its first few digits.
#[derive(Clone)]
pub struct OrderName(pub(super) String);

impl OrderRequest {
    /// How long an order rests unless its owner says otherwise: a day.
    pub const USUAL_LIFETIME_MS: u64 = 24 * 60 * 60 * 1000;
    /// A century. A deadline must stay among the dates of its cycle, or it would read as a past one.
    const LIFETIME_MS_MAX: u64 = 36_525 * Self::USUAL_LIFETIME_MS;

    /// A limit order for `size` base units, which trades what it can and rests at its market's home.
    pub fn limit(market: Market, side: Side, size: u64, price: Rate) -> Self {
        Self {
            market,
            side,
            size: Amount::Units(size),
            limit: Limit::Price(price),
            kind: Kind::GoodTillTime,
            is_fill_or_kill: false,
            show: None,
            stop: None,
            lifetime_ms: Self::USUAL_LIFETIME_MS,
            fills: None,
            exchange: None,
        }
    }

    pub(super) fn wish(self) -> Wish {
        Wish::Place(Placement {
            market: self.market,
            side: self.side,
            size: if let Amount::Units(units) = self.size { units } else { 0 },
            sells_all: self.size == Amount::All,
            limit: self.limit,
            kind: self.kind,
            is_fill_or_kill: self.is_fill_or_kill,
            stop: self.stop,
            lifetime_ms: self.lifetime_ms.min(Self::LIFETIME_MS_MAX),
            fills: self.fills,
            show: self.show,
            exchange: self.exchange,
        })
    }
}

impl ReplaceRequest {
    pub(super) fn wish(self) -> Wish {
        Wish::Replace { order: self.order, price: self.price, size: self.size }
    }
}

impl Cancel {
    /// The wish, once its name has been found to mean `order`.
    pub(super) fn wish(&self, order: Option<OrderId>) -> Wish {
        match order {
            Some(order) => Wish::Cancel { order, is_hard: self.hard },
            None => Wish::Sweep { market: self.market.map(Market::pair), is_hard: self.hard },
        }
    }
}

impl OrderName {
    pub(super) fn fits(&self, id: OrderId) -> bool {
        id.to_string().starts_with(&self.0)
    }

    pub(super) fn whole(&self) -> Option<OrderId> {
        self.0.parse().ok().filter(|_| self.0.len() == ID_DIGITS)
    }
}

impl From<OrderId> for OrderName {
    fn from(id: OrderId) -> Self {
        Self(id.to_string())
    }
}

impl FromStr for OrderName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim_matches(|c: char| !c.is_alphanumeric()).to_ascii_lowercase();
        let digits = text.strip_prefix("0x").unwrap_or(&text);
        let is_id = (1..=ID_DIGITS).contains(&digits.len())
            && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
        let name = is_id.then(|| Self(digits.into()));
        name.ok_or("an order's id is 16 hex digits, or the first few; see `veil wallet orders`")
    }
}
