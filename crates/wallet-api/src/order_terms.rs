//! Reading an order's terms, as the command line and the API both give them.

use std::num::NonZeroU64;

use anyhow::{Context, ensure};
use veil_market::{ExchangeId, Kind, Market, OrderId, Side};
use veil_wallet::trader::{Limit, OrderRequest, ReplaceRequest};
use veil_wallet::{Amount, Rollup, parse_amount};

use super::terms::{amount, lifetime_ms};

/// The greatest limit that an owner can set on the fills of an order.
const FILLS_MAX: u16 = 2048;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").required(true).args(["price", "slippage"]))]
pub struct Terms {
    /// How much of the base asset. A sale can be of "all".
    #[arg(allow_negative_numbers = true)]
    pub amount: String,
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    pub market: String,
    /// The worst price, in the quote asset for one of the base asset.
    #[arg(long, allow_negative_numbers = true)]
    pub price: Option<String>,
    /// Make it a market order: trade now, up to this far from the best price, as in 0.5%.
    #[arg(long, value_name = "PERCENT", value_parser = parts_per_million)]
    pub slippage: Option<u32>,
    /// Immediate or cancel: trade what can be traded now, and leave nothing on the book.
    #[arg(long)]
    pub ioc: bool,
    /// Fill or kill: trade the whole amount now, or nothing.
    #[arg(long)]
    pub fok: bool,
    /// Stay off the book until the best price on the other side has reached this.
    #[arg(long, value_name = "PRICE", allow_negative_numbers = true, conflicts_with = "slippage")]
    pub stop: Option<String>,
    /// Only rest on the book, and fail if the order would trade at once.
    #[arg(long, conflicts_with_all = ["ioc", "fok", "slippage", "stop"])]
    pub post_only: bool,
    /// How long the order may rest, or wait for its stop.
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = lifetime_ms)]
    pub expires: u64,
    /// The most times that it may fill [default: no limit].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=i64::from(FILLS_MAX)))]
    pub fills: Option<u16>,
    /// Let anyone see this much at its price, while that is the best. Fills do not change it [default: nothing].
    #[arg(long, value_name = "AMOUNT", allow_negative_numbers = true)]
    pub show: Option<String>,
}

/// What a replacement changes.
#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Change {
    /// The new price.
    #[arg(long, allow_negative_numbers = true)]
    pub price: Option<String>,
    /// The new amount [default: what is left of the old one].
    #[arg(long, allow_negative_numbers = true)]
    pub amount: Option<String>,
}

impl Terms {
    pub fn request(
        &self,
        rollup: &Rollup,
        side: Side,
        exchange: Option<ExchangeId>,
    ) -> anyhow::Result<OrderRequest> {
        let kind = self.kind()?;
        check_fills(self.fills)?;
        let market = rollup.market(&self.market)?;
        let size = amount(rollup, &self.amount, market.base)?;
        ensure!(
            side == Side::Sell || size != Amount::All,
            "say how much to buy; only a sale can be of all"
        );
        let limit = match &self.price {
            Some(price) => Limit::Price(rollup.price(price, market).context("the price")?),
            None => Limit::Slippage(self.slippage.unwrap_or(0)),
        };
        let stop = self.stop.as_deref().map(|price| rollup.price(price, market));
        Ok(OrderRequest {
            market,
            side,
            size,
            limit,
            kind,
            is_fill_or_kill: self.fok,
            stop: stop.transpose().context("the stop")?,
            lifetime_ms: self.expires,
            fills: self.fills,
            show: shown_size(rollup, self.show.as_deref(), market)?,
            exchange,
        })
    }

    fn kind(&self) -> anyhow::Result<Kind> {
        ensure!(
            self.price.is_some() != self.slippage.is_some(),
            "give either a price or a slippage"
        );
        let is_immediate = self.ioc || self.fok || self.slippage.is_some();
        ensure!(
            !(self.post_only && is_immediate),
            "an order that only rests cannot also be immediate"
        );
        ensure!(
            self.show.is_none() || !is_immediate,
            "an immediate order never rests, so it cannot show a size"
        );
        if self.stop.is_some() {
            ensure!(self.price.is_some(), "an order with a stop needs a price, as its worst");
            ensure!(!self.post_only, "an order that only rests cannot also have a stop");
        }
        Ok(match (is_immediate, self.post_only) {
            (true, _) => Kind::ImmediateOrCancel,
            (_, true) => Kind::PostOnly,
            _ => Kind::GoodTillTime,
        })
    }
}

impl Change {
    pub fn request(
        &self,
        rollup: &Rollup,
        order: OrderId,
        market: Market,
    ) -> anyhow::Result<ReplaceRequest> {
        let (amount, price) = (self.amount.as_deref(), self.price.as_deref());
        ensure!(amount.or(price).is_some(), "give a new price, a new amount or both");
        let funds = amount.map(|amount| rollup.funds(amount, rollup.symbol(market.base)));
        let size = funds.transpose().context("the amount")?.map(|funds| funds.amount);
        let price = price.map(|price| rollup.price(price, market));
        Ok(ReplaceRequest { order, size, price: price.transpose().context("the price")? })
    }
}

pub fn shown_size(
    rollup: &Rollup,
    text: Option<&str>,
    market: Market,
) -> anyhow::Result<Option<NonZeroU64>> {
    let funds = text.map(|text| rollup.funds(text, rollup.symbol(market.base)));
    Ok(funds.transpose().context("the shown size")?.and_then(|funds| NonZeroU64::new(funds.amount)))
}

pub fn check_fills(fills: Option<u16>) -> anyhow::Result<()> {
    let is_allowed = |fills| (1..=FILLS_MAX).contains(&fills);
    ensure!(fills.is_none_or(is_allowed), "an order can fill 1 to 2,048 times");
    Ok(())
}

/// Reads a percentage, with or without its sign.
pub fn parts_per_million(text: &str) -> anyhow::Result<u32> {
    let number = text.trim().trim_end_matches('%');
    let is_zero = number.trim().parse() == Ok(0.0);
    let parts = if is_zero { Some(0) } else { parse_amount(number, 4).ok() };
    let parts = parts.filter(|parts| *parts < 1_000_000);
    Ok(parts.context("write a percentage below 100, such as 0.5%")? as u32)
}
