//! A maker's quote, and the terms at which its desk is asked to show it.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use veil_desk::Desk;
use veil_market::{Kind, LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::Slot;
use veil_wallet::Swap;

use crate::workload::Trader;

/// A standing quote is signed for this many thousandths of its first price, and needs no new
/// signature for any price above that.
const SIGNED_LIMIT: u64 = 970;
/// Far enough below 2^64 that no fill can overflow a slot.
const VALUE_MAX: u128 = 1 << 56;
/// A quote for one trade has no cancel on disconnect, so a run that is killed leaves it this long.
/// A desk lets so brief a quote stand on a whole note.
const BRIEF_LIFETIME: Duration = Duration::from_secs(10);

/// One trade, as the maker's sale of the base of a market.
#[derive(Clone, Copy)]
pub(super) struct Sale {
    pub maker: Trader,
    pub taker: Trader,
    pub market: Market,
    pub price: Rate,
    pub sold: Slot,
    pub paid: Slot,
    /// It has been counted against an overloaded exchange's spacing.
    pub is_spaced: bool,
}

/// What a quote is signed for.
#[derive(Clone)]
pub(super) struct Terms {
    pub name: String,
    market: Market,
    pub size: u64,
    limit: Rate,
    /// Where it stands between trades, or a little above.
    ask: Rate,
    lifetime: Duration,
    fills: Option<u16>,
}

/// A quote that its exchange has acknowledged.
pub(super) struct Quote {
    pub terms: Terms,
    pub id: OrderId,
    /// The base units that its order will have traded once its size is used up.
    pub total: u64,
    /// The part of its size that no trade has claimed.
    pub unclaimed: AtomicU64,
}

/// A market maker's place on one side of one market.
#[derive(Default)]
pub(super) struct Stand {
    pub quote: Option<std::sync::Arc<Quote>>,
    pub signings: u32,
    /// When its maker last had too little to keep a quote here.
    pub lacked_funds: Option<std::time::Instant>,
    pub turns: std::sync::Arc<tokio::sync::Mutex<()>>,
}

impl Sale {
    /// Neither amount may be zero.
    pub fn new(maker: Trader, taker: Trader, Swap { give, get }: Swap) -> Self {
        Self {
            maker,
            taker,
            market: Market { base: give.asset, quote: get.asset },
            price: Rate::new(get.amount.into(), give.amount.into()).expect("both are above zero"),
            sold: give,
            paid: get,
            is_spaced: false,
        }
    }
}

impl Terms {
    /// For `sale` alone. `None` if it is too large to stand at `ask`.
    pub fn brief(name: String, sale: &Sale, ask: Rate) -> Option<Self> {
        let Sale { market, price, sold, .. } = *sale;
        rounded(ask, sold.amount, Side::Sell)?;
        Some(Self {
            name,
            market,
            size: sold.amount,
            limit: price,
            ask,
            lifetime: BRIEF_LIFETIME,
            fills: Some(1),
        })
    }

    /// For `size` in trades like `sale`, or for as much as is safe. `None` if `sale` itself is not.
    pub fn standing(sale: &Sale, size: u64, ask: Rate) -> Option<Self> {
        let most = ask.inverse().value(VALUE_MAX as u64, Side::Buy).min(VALUE_MAX) as u64;
        let size = Some(size.min(most)).filter(|size| *size >= sale.sold.amount)?;
        Some(Self {
            name: format!("{}/{}", sale.market.base.0, sale.market.quote.0),
            market: sale.market,
            size,
            limit: rounded(scaled(sale.price, SIGNED_LIMIT)?, size, Side::Buy)?,
            ask,
            lifetime: veil_desk::QUOTE_LIFETIME_MAX,
            fills: None,
        })
    }

    /// Shows `size` out of any taker's reach, at so many `thousandths` of its ask.
    pub fn away(&self, size: u64, thousandths: u64) -> Option<veil_desk::Quote> {
        let price = scaled(self.ask, thousandths).unwrap_or(self.ask);
        Some(self.showing(size, rounded(price, size, Side::Sell)?))
    }

    /// Shows `size` at the price of `sale`, or as much of it as has a value that a desk takes.
    pub fn at(&self, size: u64, sale: &Sale) -> veil_desk::Quote {
        let excess = if self.has_value(size, sale.price) { 0 } else { size % sale.price.lot() };
        self.showing(size - excess, sale.price)
    }

    pub fn allows(&self, sale: &Sale) -> bool {
        sale.price >= self.limit
    }

    fn showing(&self, size: u64, price: Rate) -> veil_desk::Quote {
        veil_desk::Quote {
            market: self.market,
            show: None,
            side: Side::Sell,
            size,
            price,
            // The desk would sign a tighter limit, and later trades could then not be shown.
            limit: match self.has_value(size, self.limit) {
                true => self.limit,
                false => rounded(self.limit, size, Side::Buy).unwrap_or(price),
            },
            lifetime_ms: self.lifetime.as_millis() as u64,
            fills: self.fills,
            exchange: None,
        }
    }

    fn has_value(&self, size: u64, price: Rate) -> bool {
        let market = self.market;
        let order =
            LimitOrder { market, side: Side::Sell, size, price, kind: Kind::PostOnly, expiry: 0 };
        order.total().is_ok()
    }
}

impl Quote {
    /// Sets some of its size aside for `sale`, if it can make that.
    pub fn claim(&self, sale: &Sale) -> bool {
        let less = |unclaimed: u64| unclaimed.checked_sub(sale.sold.amount);
        self.terms.allows(sale)
            && self.unclaimed.fetch_update(Ordering::Relaxed, Ordering::Relaxed, less).is_ok()
    }

    /// Shows what no trade has claimed, out of any taker's reach. `None` if that is nothing.
    pub fn away(&self, thousandths: u64) -> Option<veil_desk::Quote> {
        self.terms.away(self.unclaimed.load(Ordering::Relaxed), thousandths)
    }

    /// Its size, less the fills that the `desk` has checked. `None` unless it can still trade.
    pub fn left(&self, desk: &Desk) -> Option<u64> {
        let order = desk.order(self.id)?;
        let left = self.total.saturating_sub(order.traded.filled(Side::Sell));
        (desk.has_live_row(self.id) && left > 0).then_some(left)
    }
}

/// So many thousandths of `price`, if that can be written.
pub(super) fn scaled(price: Rate, thousandths: u64) -> Option<Rate> {
    let times = |term: u64, factor: u64| u128::from(term) * u128::from(factor);
    Rate::new(times(price.lot_value(), thousandths), times(price.lot(), 1000))
}

/// The nearest price, in favour of `side`, at which `size` is worth a whole amount that fits a slot.
pub(super) fn rounded(price: Rate, size: u64, side: Side) -> Option<Rate> {
    let value = u64::try_from(price.value(size, side)).ok()?;
    Rate::new(value.into(), size.into())
}
