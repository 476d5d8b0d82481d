//! Orders on an exchange: `buy`, `sell`, `orders`, `cancel`, `replace` and `prices`.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use veil_api::exchange::{Ending, Kind, LINKS_MAX, OrderId, Report, Side};
use veil_rpc::NodeUrl;
use veil_wallet::{Error, Limit, OrderRequest, Wallet, parse_amount};

use super::Session;
use super::order_rows::{FillRow, OrderRow};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").required(true).args(["price", "slippage"]))]
pub struct Place {
    /// How much of the base asset.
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
    #[arg(long, value_name = "DURATION", default_value = "24h", value_parser = humantime::parse_duration)]
    expires: Duration,
    /// The most times that it may fill. Their fees are set aside with it [default: up to 256].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=LINKS_MAX as i64))]
    fills: Option<u16>,
}

#[derive(clap::Args)]
pub struct List {
    /// Show this order's fills and their receipts.
    id: Option<OrderId>,
    /// Also list the orders that ended lately.
    #[arg(long, conflicts_with = "id")]
    all: bool,
}

#[derive(clap::Args)]
pub struct Cancel {
    /// As `veil wallet orders` shows it.
    id: OrderId,
    /// Also spend the order's note, so that not even a dishonest exchange can fill it. Costs one fee.
    #[arg(long)]
    hard: bool,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true).args(["price", "amount"]))]
pub struct Replace {
    /// As `veil wallet orders` shows it. The new order gets a new id.
    id: OrderId,
    /// The new price.
    #[arg(long, allow_negative_numbers = true)]
    price: Option<String>,
    /// The new amount [default: what is left of the old one].
    #[arg(long, allow_negative_numbers = true)]
    amount: Option<String>,
}

#[derive(clap::Args)]
pub struct Prices {
    /// The market, as in ETH/USDC.
    #[arg(value_name = "BASE/QUOTE")]
    market: String,
}

impl Place {
    pub async fn run(self, session: &Session, side: Side) -> anyhow::Result<()> {
        ensure!(!self.expires.is_zero(), "--expires must be longer than zero");
        let (exchange, mut wallet) = (session.target.exchange_url()?, session.open().await?);
        let rollup = wallet.rollup();
        let market = rollup.market(&self.market)?;
        let size = rollup.funds(&self.amount, rollup.symbol(market.base))?.amount;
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
        let (lifetime, fills) = (self.expires, self.fills.map(usize::from));
        let request = OrderRequest { market, side, size, limit, kind, lifetime, fills };
        let placed = match wallet.place(&exchange, request).await {
            Err(Error::DepositArriving) => {
                let deposits = wallet.balance().await?.deposits;
                drop(wallet);
                deposits.wait().await?;
                wallet = session.open().await?;
                wallet.place(&exchange, request).await?
            }
            placed => placed?,
        };
        if placed.repeated {
            eprintln!("an interrupted command placed this same order, so it is not placed again");
        }
        print_placed(session, &wallet, &exchange, &placed.report).await
    }
}

impl List {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (exchange, mut wallet) = (session.target.exchange_url()?, session.open().await?);
        if let Some(id) = self.id {
            let report = find(&mut wallet, &exchange, id).await?;
            return print_with_fills(session, &wallet, &exchange, &report).await;
        }
        let reports = wallet.orders(&exchange, self.all).await?;
        let rows: Vec<_> = reports.iter().map(|it| OrderRow::new(wallet.rollup(), it)).collect();
        let lines: Vec<_> = rows.iter().map(OrderRow::to_string).collect();
        let text = if lines.is_empty() { "No order is open.".into() } else { lines.join("\n") };
        session.output.print(&json!({ "orders": rows }), text)
    }
}

impl Cancel {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (exchange, mut wallet) = (session.target.exchange_url()?, session.open().await?);
        let cancelled = wallet.cancel(&exchange, self.id, self.hard).await?;
        if cancelled.hard && !self.hard {
            eprintln!("the exchange did not answer, so the order's note was spent, for one fee");
        }
        let row = OrderRow::new(wallet.rollup(), &cancelled.report);
        let mut report = serde_json::to_value(&row)?;
        report["hard"] = cancelled.hard.into();
        session.output.print(&report, row)
    }
}

impl Replace {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (exchange, mut wallet) = (session.target.exchange_url()?, session.open().await?);
        let market = find(&mut wallet, &exchange, self.id).await?.order.market;
        let rollup = wallet.rollup();
        let funds = self.amount.map(|amount| rollup.funds(&amount, rollup.symbol(market.base)));
        let size = funds.transpose().context("--amount")?.map(|funds| funds.amount);
        let price =
            self.price.map(|it| rollup.price(&it, market)).transpose().context("--price")?;
        let report = wallet.replace(&exchange, self.id, size, price).await?;
        print_placed(session, &wallet, &exchange, &report).await
    }
}

impl Prices {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (exchange, wallet) = (session.target.exchange_url()?, session.open().await?);
        let (rollup, market) = (wallet.rollup(), wallet.rollup().market(&self.market)?);
        let prices = wallet.prices(&exchange, market).await?;
        let [bid, ask] =
            [prices.bid, prices.ask].map(|best| best.map(|price| rollup.show_price(price, market)));
        let market = rollup.show_market(market);
        let [bid_text, ask_text] = [&bid, &ask].map(|best| best.as_deref().unwrap_or("none"));
        let text = format!("{market}: bid {bid_text}, ask {ask_text}");
        session.output.print(&json!({ "market": market, "bid": bid, "ask": ask }), text)
    }
}

async fn find(wallet: &mut Wallet, exchange: &NodeUrl, id: OrderId) -> anyhow::Result<Report> {
    let found = wallet.order(exchange, id).await?;
    found.context("the exchange knows no such order of this wallet; see `veil wallet orders`")
}

/// An order that neither traded nor rests has failed, unless it was told not to rest.
async fn print_placed(
    session: &Session,
    wallet: &Wallet,
    exchange: &NodeUrl,
    report: &Report,
) -> anyhow::Result<()> {
    match &report.ending {
        Some(ending) if report.fills == 0 && *ending != Ending::Unmatched => {
            bail!("nothing was traded, and the order is not on the book: {ending}")
        }
        _ => print_with_fills(session, wallet, exchange, report).await,
    }
}

async fn print_with_fills(
    session: &Session,
    wallet: &Wallet,
    exchange: &NodeUrl,
    report: &Report,
) -> anyhow::Result<()> {
    // The order stands whatever happens here, so a failure must not invite a second one.
    let fills = wallet.fills(exchange, report.id).await.unwrap_or_else(|error: Error| {
        eprintln!("cannot list the fills: {error}; `veil wallet history` has their receipts");
        Vec::new()
    });
    let (rollup, counted) = (wallet.rollup(), fills.iter().take(report.fills as usize));
    let fills: Vec<_> =
        counted.map(|fill| FillRow::new(rollup, report.order.market, fill)).collect();
    let row = OrderRow::new(rollup, report);
    let lines: String = fills.iter().map(|fill| format!("\n  {fill}")).collect();
    let mut value = serde_json::to_value(&row)?;
    value["fills"] = serde_json::to_value(fills)?;
    session.output.print(&value, format!("{row}{lines}"))
}

/// Reads a percentage, with or without its sign.
fn parts_per_million(text: &str) -> anyhow::Result<u32> {
    let number = text.trim().trim_end_matches('%');
    let is_zero = number.trim().parse() == Ok(0.0);
    let parts = if is_zero { Some(0) } else { parse_amount(number, 4).ok() };
    let parts = parts.filter(|parts| *parts < 1_000_000);
    Ok(parts.context("write a percentage below 100, such as 0.5%")? as u32)
}
