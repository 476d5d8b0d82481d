//! Orders on an exchange: `buy`, `sell`, `orders` and `replace`.

use std::time::SystemTime;

use anyhow::anyhow;
use serde::Serialize;
use veil_market::Side;
use veil_protocol::Asset;
use veil_wallet::Amount;
use veil_wallet::trader::{Limit, OrderName, OrderRequest, Trader};
use veil_wallet_api::order_rows::{self, OrderDetails};
use veil_wallet_api::order_terms::{Change, Terms};
use veil_wallet_api::outcome::Done;
use veil_wallet_api::{times, trading};

use super::Session;
use super::outcome::{self, Ended, Naming};

#[derive(clap::Args)]
pub struct Place {
    #[command(flatten)]
    terms: Terms,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    dating: Dating,
}

#[derive(clap::Args)]
pub struct List {
    /// Show this order's fills and their receipts.
    id: Option<OrderName>,
    /// Also list the orders that ended lately.
    #[arg(long, conflicts_with = "id")]
    all: bool,
    /// Sign anew what was left of each order that an upgrade has ended. None is placed twice.
    #[arg(long, conflicts_with_all = ["id", "all"])]
    place_again: bool,
    /// Let these suspended orders trade again. Name none that you have cancelled on any device.
    #[arg(long, value_name = "ID", num_args = 1.., conflicts_with_all = ["id", "all", "place_again"])]
    resume: Vec<OrderName>,
}

#[derive(clap::Args)]
pub struct Replace {
    /// As `veil wallet orders` shows it. The new order gets a new id.
    id: OrderName,
    #[command(flatten)]
    change: Change,
    #[command(flatten)]
    naming: Naming,
    #[command(flatten)]
    dating: Dating,
}

/// The flag of every command that places an order.
#[derive(clap::Args)]
pub struct Dating {
    /// When this request id was first used. The order is then not placed if the sequencers may have had it
    /// and forgotten it. A UUID of version 7 has its own date.
    #[arg(long, value_name = "TIME", requires = "request_id", value_parser = times::start_of)]
    pub first_sent: Option<SystemTime>,
}

#[derive(Serialize)]
struct PlacedAgain {
    /// The id of the order that the upgrade ended.
    replaces: String,
    #[serde(flatten)]
    order: Done<OrderDetails>,
}

impl Place {
    pub async fn run(self, session: &Session, side: Side) -> Ended {
        let verb = if side == Side::Buy { "buy" } else { "sell" };
        let exchange = session.target.named_exchange();
        let exchange = exchange.map_err(|cause| self.naming.unstarted(session, verb, cause))?;
        let trader = self.naming.trader(session, verb).await?.first_sent(self.dating.first_sent);
        let request = self.terms.request(&trader.rollup(), side, exchange)?;
        if may_lack_funds(&trader, &request).await {
            // The desk has the last word, as this may be the rerun of an order that it has placed.
            if let Err(cause) = session.await_deposits(&trader).await {
                notice!("cannot wait for deposits: {}", crate::describe(&cause));
            }
        }
        let placed = trading::place(&trader, request, self.naming.request_id.as_ref()).await;
        trader.release();
        outcome::print(session, placed)
    }
}

impl List {
    pub async fn run(self, session: &Session) -> Ended {
        let trader = session.trader_to_read().await?;
        if self.place_again {
            return place_again(session, &trader).await;
        }
        if !self.resume.is_empty() {
            let resumed = trading::resume(&trader, &self.resume, None).await;
            trader.release();
            return outcome::print(session, resumed);
        }
        if let Some(name) = &self.id {
            let shown = order_rows::with_fills(&trader.rollup(), &trader.order(name).await?);
            trader.release();
            return Ok(session.output.print(&shown.value, shown.text)?);
        }
        let shown = order_rows::found(&trader.rollup(), &trader.orders(self.all).await?);
        trader.release();
        Ok(session.output.print(&shown.value, shown.text)?)
    }
}

impl Replace {
    pub async fn run(self, session: &Session) -> Ended {
        let trader =
            self.naming.trader(session, "replace").await?.first_sent(self.dating.first_sent);
        let id = self.naming.request_id.as_ref();
        let placed = trading::replace(&trader, &self.id, &self.change, id).await;
        trader.release();
        outcome::print(session, placed)
    }
}

/// Whether the order should wait for any deposit that is on its way. A market order never does, as
/// its price would be another by then.
async fn may_lack_funds(trader: &Trader, request: &OrderRequest) -> bool {
    let OrderRequest { market, side, size, limit: Limit::Price(price), .. } = *request else {
        return false;
    };
    let Ok(balances) = trader.balances().await else { return false };
    let available = |asset| {
        balances
            .iter()
            .find(|balance| balance.asset == asset)
            .map_or(0, |balance| balance.available)
    };
    let size = if let Amount::Units(units) = size { units } else { 1 };
    let is_short = match side {
        Side::Sell => available(market.base) < size.into(),
        Side::Buy => available(market.quote) < price.value(size, side),
    };
    // It may have to pay for a move and a fill.
    is_short || available(Asset::FEE) < 2 * u128::from(trader.rollup().fee())
}

/// Places all that it can, and fails with the least certain outcome if any is left.
async fn place_again(session: &Session, trader: &Trader) -> Ended {
    let outcomes = trader.place_again(session.target.named_exchange()?).await?;
    trader.release();
    let mut orders = Vec::new();
    let mut lines = Vec::new();
    let mut failures = Vec::new();
    for (old, outcome) in outcomes {
        match trading::placed(&trader.rollup(), outcome) {
            Ok((shown, _)) => {
                lines.push(shown.text);
                orders.push(PlacedAgain { replaces: old.id.to_string(), order: shown.value });
            }
            Err(failure) => {
                let cause = crate::describe(&failure.cause);
                lines.push(format!("Order {} is not back: {cause}", old.id));
                failures.push(failure);
            }
        }
    }
    if let Some(mut failure) = failures.into_iter().max_by_key(|failure| failure.is_unknown()) {
        let lines = lines.join("\n");
        failure.cause = anyhow!("not every order was placed; run this again for the rest\n{lines}");
        return Err(failure);
    }
    if lines.is_empty() {
        lines.push("No upgrade has ended an order that had time left.".into());
    } else {
        notice!(
            "this folder cannot know of a cancel on a device that has run no command since the \
             upgrade; if there is one, check these orders"
        );
    }
    Ok(session.output.print(&serde_json::json!({ "orders": orders }), lines.join("\n"))?)
}
