//! The calls that change nothing.

use anyhow::Context;
use axum::extract::{Path, State};
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veil_wallet::trader::{OrderName, Orders, Status};
use veil_wallet::{Daemon, Selection};

use super::answers::{Answer, Problems, Query};
use super::routing::UsualExchange;
use crate::balance::BalanceReport;
use crate::history_rows::{HistoryReport, Row};
use crate::market_rules::RulesRow;
use crate::markets::{BookReport, MarketsReport};
use crate::order_rows::{self, OrderDetails, OrdersReport};
use crate::times;

const USUAL_ENTRIES: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Latest {
    /// How many of the latest entries to list [default: 1000, or all if a date is given].
    last: Option<u64>,
    /// Start with this day in UTC, as in 2027-01-31, or with this time in RFC 3339.
    since: Option<String>,
    /// End with this day or time, and include it.
    until: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// Also list the quotes, and the last 1,024 orders and quotes that have ended.
    #[serde(default)]
    all: bool,
    /// Whether to list quotes [default: the same as `all`].
    quotes: Option<bool>,
    /// List only the order that the call with this id has placed, even if it has ended.
    request_id: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OfRequest {
    request_id: String,
}

#[derive(Serialize, ToSchema)]
pub struct OutcomeReport {
    /// If so, a repeat of the call reports or finishes it. If not, the call may still take effect.
    known: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct InMarket {
    /// As in ETH/USDC.
    market: String,
    /// As in "exchange-0" [default: the daemon's `--exchange`, or else the market's home].
    exchange: Option<String>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OfMarket {
    /// As in ETH/USDC.
    market: String,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AtExchange {
    /// As in "exchange-0" [default: the daemon's `--exchange`, or else each market's home].
    exchange: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[schema(as = HistoryReport)]
pub struct LatestHistory {
    history: Vec<Row>,
    /// `last` has left out earlier entries.
    more: bool,
    /// If not, later entries may be missing. A busy daemon lists a fill once it is final, and `/fills` has it at once.
    up_to_date: bool,
}

/// What the wallet holds, and how much of that is available.
#[utoipa::path(
    get, path = "/balance",
    responses((status = 200, description = "Done", body = BalanceReport), Problems)
)]
pub async fn balance(State(daemon): State<Daemon>) -> Answer<BalanceReport> {
    let balance = daemon.balance().await?;
    Ok(Json(BalanceReport::new(&daemon.trader().rollup(), &balance)))
}

/// Deposits, trades and withdrawals, oldest first.
#[utoipa::path(
    get, path = "/history", params(Latest),
    responses((status = 200, description = "Done", body = LatestHistory), Problems)
)]
pub async fn history(
    State(daemon): State<Daemon>,
    Query(latest): Query<Latest>,
) -> Answer<LatestHistory> {
    let (since, before) = times::range(latest.since.as_deref(), latest.until.as_deref())?;
    let usual = since.or(before).is_none().then_some(USUAL_ENTRIES);
    let count = latest.last.map(|last| last as usize).or(usual);
    let last = count.map(|count| count.saturating_add(1));
    let (lines, up_to_date) =
        daemon.history(Selection { since, before, moves: true, last }).await?;
    let first = count.map_or(0, |count| lines.len().saturating_sub(count));
    let HistoryReport { history } = HistoryReport::new(&daemon.trader().rollup(), &lines[first..]);
    Ok(Json(LatestHistory { history, more: first > 0, up_to_date }))
}

/// The tokens, and the markets that have resting orders.
#[utoipa::path(
    get, path = "/markets", params(AtExchange),
    responses((status = 200, description = "Done", body = MarketsReport), Problems)
)]
pub async fn markets(
    State(daemon): State<Daemon>,
    Extension(usual): Extension<UsualExchange>,
    Query(asked): Query<AtExchange>,
) -> Answer<MarketsReport> {
    let markets = daemon.trader().markets(usual.unless(asked.exchange.as_deref())?).await;
    Ok(Json(MarketsReport::new(&daemon.trader().rollup(), markets.ok(), &daemon.reach().delayed)))
}

/// The best prices at which a market can be traded, and its rules.
#[utoipa::path(
    get, path = "/book", params(InMarket),
    responses((status = 200, description = "Done", body = BookReport), Problems)
)]
pub async fn book(
    State(daemon): State<Daemon>,
    Extension(usual): Extension<UsualExchange>,
    Query(asked): Query<InMarket>,
) -> Answer<BookReport> {
    let market = daemon.trader().rollup().market(&asked.market).map_err(anyhow::Error::from)?;
    let exchange = usual.unless(asked.exchange.as_deref())?;
    Ok(Json(BookReport::read(daemon.trader(), market, exchange).await?))
}

/// A market's rules. Unlike its book, they need no exchange.
#[utoipa::path(
    get, path = "/rules", params(OfMarket),
    responses((status = 200, description = "Done", body = RulesRow), Problems)
)]
pub async fn rules(
    State(daemon): State<Daemon>,
    Query(asked): Query<OfMarket>,
) -> Answer<RulesRow> {
    let rollup = daemon.trader().rollup();
    let market = rollup.market(&asked.market).map_err(anyhow::Error::from)?;
    Ok(Json(RulesRow::new(&rollup, &daemon.trader().rules(market).await?)))
}

/// The open orders. By default, quotes are among them only with `all`.
#[utoipa::path(
    get, path = "/orders", params(Which),
    responses((status = 200, description = "Done", body = OrdersReport), Problems)
)]
pub async fn orders(
    State(daemon): State<Daemon>,
    Query(which): Query<Which>,
) -> Answer<OrdersReport> {
    let found = if let Some(id) = which.request_id {
        let order = daemon.trader().order_placed_as(&id.parse().context("request_id")?).await?;
        let up_to_date = order.as_ref().is_none_or(|order| order.status != Status::Unknown);
        Orders { orders: Vec::from_iter(order), cut_at: None, up_to_date }
    } else {
        let mut found = daemon.trader().orders(which.all).await?;
        found.orders.retain(|order| which.quotes.unwrap_or(which.all) || !order.is_named_quote());
        found
    };
    Ok(Json(order_rows::found(&daemon.trader().rollup(), &found).value))
}

/// One order or quote, with its fills and their receipts.
#[utoipa::path(
    get, path = "/orders/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "Done", body = OrderDetails), Problems)
)]
pub async fn order(State(daemon): State<Daemon>, Path(id): Path<String>) -> Answer<OrderDetails> {
    let name: OrderName = id.parse().map_err(anyhow::Error::msg)?;
    let order = daemon.trader().order(&name).await?;
    Ok(Json(order_rows::with_fills(&daemon.trader().rollup(), &order).value))
}

/// Whether a call that moves funds is known to have an outcome. Unlike a repeat, this starts nothing.
#[utoipa::path(
    get, path = "/outcome", params(OfRequest),
    responses((status = 200, description = "Done", body = OutcomeReport), Problems)
)]
pub async fn outcome(
    State(daemon): State<Daemon>,
    Query(asked): Query<OfRequest>,
) -> Answer<OutcomeReport> {
    let id = asked.request_id.parse().context("request_id")?;
    Ok(Json(OutcomeReport { known: daemon.has_known_outcome(id).await? }))
}
