//! Orders on an exchange: `buy`, `sell`, `orders`, `cancel` and `replace`.

use anyhow::{Context, ensure};
use veil_api::exchange::{Kind, LINKS_MAX, Market, OrderId, Side};
use veil_wallet::{
    Amount, Effect, Limit, OrderName, OrderRequest, ReplaceRequest, Request, Rollup, Wallet,
    parse_amount,
};

use super::outcome::{Ended, Failure, Naming, Shown, other_effect, report};
use super::session::{amount, lifetime_ms};
use super::{Session, order_rows};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").required(true).args(["price", "slippage"]))]
pub struct Place {
    /// How much of the base asset. A sale can be of "all".
    #[arg(allow_negative_numbers = true)]
    amount: String,
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
    /// The worst price, in the quote asset for one of the base asset.
    #[arg(long, allow_negative_numbers = true)]
    price: Option<String>,
    /// Make it a market order: trade now, up to this far from the best price, as in 0.5%.
    #[arg(long, value_name = "PERCENT", value_parser = parts_per_million)]
    slippage: Option<u32>,
    /// Immediate or cancel: trade what can be traded now, and leave nothing on the book.
    #[arg(long)]
    ioc: bool,
    /// Only rest on the book, and fail if the order would trade at once.
    #[arg(long, conflicts_with_all = ["ioc", "slippage"])]
    post_only: bool,
    /// How long the order may rest.
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = lifetime_ms)]
    expires: u64,
    /// The most times that it may fill. Their fees are set aside with it [default: up to 256].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=LINKS_MAX as i64))]
    fills: Option<u16>,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
pub struct List {
    /// Show this order's fills and their receipts.
    id: Option<OrderName>,
    /// Also list the orders that ended lately.
    #[arg(long, conflicts_with = "id")]
    all: bool,
}

#[derive(clap::Args)]
pub struct Cancel {
    /// As `veil wallet orders` shows it, or its first few digits.
    #[arg(required_unless_present = "all")]
    id: Option<OrderName>,
    /// Cancel every open order, on every exchange.
    #[arg(long, conflicts_with = "id")]
    all: bool,
    /// Also spend the order's note, so that not even a dishonest exchange can fill it. Costs one fee.
    #[arg(long)]
    hard: bool,
    #[command(flatten)]
    naming: Naming,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["price", "amount"]))]
pub struct Replace {
    /// As `veil wallet orders` shows it. The new order gets a new id.
    id: OrderName,
    /// The new price.
    #[arg(long, allow_negative_numbers = true)]
    price: Option<String>,
    /// The new amount [default: what is left of the old one].
    #[arg(long, allow_negative_numbers = true)]
    amount: Option<String>,
    #[command(flatten)]
    naming: Naming,
}

impl Place {
    pub async fn run(self, session: &Session, side: Side) -> Ended {
        let verb = if side == Side::Buy { "buy" } else { "sell" };
        let mut wallet = self.naming.open(session, verb).await?;
        let request = self.request(wallet.rollup(), side)?;
        let outcome = wallet.run(self.naming.command(Request::Place(request), false)).await;
        report(session, wallet.rollup(), outcome, |effect| placed(wallet.rollup(), effect))
    }

    fn request(&self, rollup: &Rollup, side: Side) -> anyhow::Result<OrderRequest> {
        let market = rollup.market(&self.market)?;
        let size = amount(rollup, &self.amount, market.base)?;
        ensure!(
            side == Side::Sell || size != Amount::All,
            "say how much to buy; only a sale can be of all"
        );
        let (limit, immediate) = match (&self.price, self.slippage) {
            (Some(price), _) => {
                (Limit::Price(rollup.price(price, market).context("--price")?), self.ioc)
            }
            (None, parts) => (Limit::Slippage(parts.unwrap_or(0)), true),
        };
        let kind = match (immediate, self.post_only) {
            (true, _) => Kind::ImmediateOrCancel,
            (_, true) => Kind::PostOnly,
            _ => Kind::GoodTillTime,
        };
        let (lifetime_ms, fills) = (self.expires, self.fills);
        Ok(OrderRequest { market, side, size, limit, kind, lifetime_ms, fills })
    }
}

impl List {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let mut wallet = session.open().await?;
        let Shown { json, text } = match &self.id {
            Some(name) => {
                let order = wallet.order(name).await?;
                order_rows::with_fills(wallet.rollup(), &order)?
            }
            None => {
                let found = wallet.orders(self.all).await?;
                let mut shown = order_rows::listed(wallet.rollup(), &found.orders);
                shown.json["up_to_date"] = found.up_to_date.into();
                if !found.up_to_date && found.orders.is_empty() {
                    shown.text = "This directory knows of no open order, but not every exchange could be asked.".into();
                }
                shown
            }
        };
        session.output.print(&json, text)
    }
}

impl Cancel {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "cancel").await?;
        let order = match &self.id {
            Some(name) => {
                Some(identify(session, &mut wallet, name, &self.naming, "cancel").await?.0)
            }
            None => None,
        };
        let request = Request::Cancel { order, hard: self.hard };
        let outcome = wallet.run(self.naming.command(request, false)).await;
        report(session, wallet.rollup(), outcome, |effect| {
            let Effect::Cancelled { orders, hard } = effect else { return Err(other_effect()) };
            if hard && !self.hard {
                eprintln!(
                    "an exchange did not answer, so its orders were ended by spending their notes"
                );
            }
            let mut shown = match &orders[..] {
                [order] if !self.all => order_rows::with_fills(wallet.rollup(), order)?,
                orders => order_rows::listed(wallet.rollup(), orders),
            };
            shown.json["hard"] = hard.into();
            Ok(shown)
        })
    }
}

impl Replace {
    pub async fn run(self, session: &Session) -> Ended {
        let mut wallet = self.naming.open(session, "replace").await?;
        let (order, market) =
            identify(session, &mut wallet, &self.id, &self.naming, "replace").await?;
        let rollup = wallet.rollup();
        let funds = self.amount.map(|amount| rollup.funds(&amount, rollup.symbol(market.base)));
        let size = funds.transpose().context("--amount")?.map(|funds| funds.amount);
        let price =
            self.price.map(|it| rollup.price(&it, market)).transpose().context("--price")?;
        let request = Request::Replace(ReplaceRequest { order, size, price });
        let outcome = wallet.run(self.naming.command(request, false)).await;
        report(session, wallet.rollup(), outcome, |effect| placed(wallet.rollup(), effect))
    }
}

async fn identify(
    session: &Session,
    wallet: &mut Wallet,
    name: &OrderName,
    naming: &Naming,
    verb: &str,
) -> Result<(OrderId, Market), Failure> {
    let found = wallet.identify(name, naming.request_id.as_ref()).await;
    found.map_err(|error| naming.unstarted(session, verb, error.into()))
}

fn placed(rollup: &Rollup, effect: Effect) -> anyhow::Result<Shown> {
    let Effect::Placed(order) = effect else { return Err(other_effect()) };
    order_rows::with_fills(rollup, &order)
}

/// Reads a percentage, with or without its sign.
fn parts_per_million(text: &str) -> anyhow::Result<u32> {
    let number = text.trim().trim_end_matches('%');
    let is_zero = number.trim().parse() == Ok(0.0);
    let parts = if is_zero { Some(0) } else { parse_amount(number, 4).ok() };
    let parts = parts.filter(|parts| *parts < 1_000_000);
    Ok(parts.context("write a percentage below 100, such as 0.5%")? as u32)
}
