//! How orders and fills are shown.

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use veil_market::{Kind, Market, Rate, Side};
use veil_protocol::{Asset, Height};
use veil_wallet::Rollup;
use veil_wallet::trader::{Order, OrderFill, Orders};

use super::funds::Funds;
use super::order_status::Standing;
use super::shown::Shown;
use super::times::shown_exactly;

const FILLS_SHOWN: usize = 10;

#[derive(Serialize, ToSchema)]
pub struct OrderRow {
    id: String,
    /// That of the call that placed it. Only the wallet directory that took the call knows it.
    request_id: Option<String>,
    /// In RFC 3339. An order from release 0.4.0 has none.
    created_at: Option<String>,
    exchange: String,
    market: String,
    side: SideName,
    amount: String,
    /// The owner's limit. A market order has none, so this is what it traded at.
    price: Option<String>,
    /// The worst price that was signed. A late repeat of another folder's market order cannot know it.
    limit: Option<String>,
    /// It enters the book once the best price on the other side has reached this.
    stop: Option<String>,
    /// What anyone may see at its price.
    show: Option<String>,
    average_price: Option<String>,
    filled: String,
    /// What the filled part was traded for, in the quote asset.
    value: String,
    /// What its fills have cost the owner. An order from release 0.4.0 may not know.
    fill_fees: Option<Funds>,
    #[serde(flatten)]
    standing: Standing,
    expires_at_height: Height,
    /// In RFC 3339.
    expires_at: Option<String>,
    /// It was placed with a slippage, and no price.
    at_market: bool,
    ioc: bool,
    fok: bool,
    post_only: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SideName {
    Buy,
    Sell,
}

#[derive(Serialize, ToSchema)]
pub struct FillRow {
    base: Funds,
    quote: Funds,
    price: Option<String>,
    receipt: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct OrderDetails {
    #[serde(flatten)]
    order: Box<OrderRow>,
    fills: Vec<FillRow>,
}

#[derive(Serialize, ToSchema)]
pub struct OrdersReport {
    orders: Vec<OrderRow>,
    /// Orders that had ended by this time may be left out, and can be read by their ids. It is `null` if none is.
    #[schema(format = DateTime)]
    cut_at: Option<String>,
    /// Whether the sequencers answered.
    up_to_date: bool,
}

/// One order, with its fills and their receipts.
pub fn with_fills(rollup: &Rollup, order: &Order) -> Shown<OrderDetails> {
    let fills = order.fills.iter().map(|fill| FillRow::new(rollup, order.terms.market, fill));
    let (order, fills) = (OrderRow::new(rollup, order), Vec::from_iter(fills));
    let mut lines: String =
        fills.iter().take(FILLS_SHOWN).map(|fill| format!("\n  {fill}")).collect();
    if fills.len() > FILLS_SHOWN {
        lines +=
            &format!("\n  and {} more fills; --json lists them all", fills.len() - FILLS_SHOWN);
    }
    Shown { text: format!("{order}{lines}"), value: OrderDetails { order: order.into(), fills } }
}

/// A line for each order.
pub fn listed(rollup: &Rollup, orders: &[Order]) -> Shown<Vec<OrderRow>> {
    let rows: Vec<_> = orders.iter().map(|order| OrderRow::new(rollup, order)).collect();
    let lines: Vec<_> = rows.iter().map(OrderRow::to_string).collect();
    let text = if lines.is_empty() { "No order is open.".into() } else { lines.join("\n") };
    Shown { value: rows, text }
}

pub fn found(rollup: &Rollup, found: &Orders) -> Shown<OrdersReport> {
    let Shown { value: orders, mut text } = listed(rollup, &found.orders);
    if !found.up_to_date && orders.is_empty() {
        text =
            "This directory knows of no open order, but the sequencers could not be asked.".into();
    }
    let cut_at = found.cut_at.map(|time| shown_exactly(time.millis()));
    if let Some(time) = &cut_at {
        text +=
            &format!("\nOrders that had ended by {time} are left out. `history` has their trades.");
    }
    Shown { value: OrdersReport { orders, cut_at, up_to_date: found.up_to_date }, text }
}

impl From<Side> for SideName {
    fn from(side: Side) -> Self {
        if side == Side::Buy { Self::Buy } else { Self::Sell }
    }
}

impl From<SideName> for Side {
    fn from(side: SideName) -> Self {
        if matches!(side, SideName::Buy) { Self::Buy } else { Self::Sell }
    }
}

impl fmt::Display for SideName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(if matches!(self, Self::Buy) { "buy" } else { "sell" })
    }
}

impl OrderRow {
    pub fn new(rollup: &Rollup, order: &Order) -> Self {
        let (terms, market) = (&order.terms, order.terms.market);
        let price = rollup.show_price(terms.price, market);
        let average = Rate::new(order.value.into(), order.filled.into());
        let average_price = average.map(|price| rollup.show_price(price, market));
        Self {
            id: order.id.to_string(),
            request_id: order.request_id.clone(),
            created_at: order.unix_ms.map(shown_exactly),
            exchange: order.exchange.to_string(),
            market: rollup.show_market(market),
            side: terms.side.into(),
            amount: rollup.decimal(market.base, terms.size),
            price: if order.at_market { average_price.clone() } else { Some(price) },
            limit: (!order.is_bound_unknown)
                .then(|| rollup.show_price(order.quote_limit.unwrap_or(terms.price), market)),
            stop: order.stop.map(|stop| rollup.show_price(stop, market)),
            show: order.show.map(|size| rollup.decimal(market.base, size.get())),
            average_price,
            filled: rollup.decimal(market.base, order.filled),
            value: rollup.decimal(market.quote, order.value),
            fill_fees: order.known_fees(rollup).map(|it| Funds::new(rollup, Asset::FEE, it.into())),
            standing: Standing::of(order.status),
            expires_at_height: terms.expiry,
            expires_at: super::times::ends_at(rollup, terms.expiry, order.expires_unix_ms),
            at_market: order.at_market,
            ioc: terms.kind == Kind::ImmediateOrCancel,
            fok: order.is_fill_or_kill,
            post_only: terms.kind == Kind::PostOnly,
        }
    }
}

impl FillRow {
    pub fn new(rollup: &Rollup, market: Market, fill: &OrderFill) -> Self {
        let price = Rate::new(fill.value.into(), fill.size.into());
        Self {
            base: Funds::new(rollup, market.base, fill.size.into()),
            quote: Funds::new(rollup, market.quote, fill.value.into()),
            price: price.map(|price| rollup.show_price(price, market)),
            receipt: fill.receipt.as_ref().map(ToString::to_string),
        }
    }
}

impl fmt::Display for OrderRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, side, amount, market, limit, filled, .. } = self;
        write!(f, "{id}  {side} {amount} {market} at ")?;
        match (self.price.as_ref().filter(|_| !self.at_market), limit) {
            (Some(price), _) => f.write_str(price)?,
            (None, Some(limit)) => write!(f, "the market, no worse than {limit}")?,
            (None, None) => f.write_str("the market")?,
        }
        if let Some(stop) = &self.stop {
            write!(f, ", with a stop at {stop}")?;
        }
        if let Some(show) = &self.show {
            write!(f, ", showing {show}")?;
        }
        write!(f, ", {filled} traded")?;
        if let Some(average) = &self.average_price {
            write!(f, " at {average}")?;
        }
        match &self.standing.reason {
            None => {
                write!(f, ": open until {}", self.expires_at.as_deref().unwrap_or("it expires"))
            }
            Some(reason) => write!(f, ": {reason}"),
        }
    }
}

impl fmt::Display for FillRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} for {}", self.base, self.quote)
    }
}
