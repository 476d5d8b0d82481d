//! The calls that change nothing.

use axum::Json;
use axum::extract::{Path, State};
use serde::Deserialize;
use utoipa::IntoParams;
use veil_wallet::{OrderName, Quoter, Selection};

use super::answers::{Answer, Problems, Query};
use crate::wallet::balance::BalanceReport;
use crate::wallet::history_rows::HistoryReport;
use crate::wallet::markets::{BookReport, MarketsReport};
use crate::wallet::order_rows::{self, OrderDetails, OrdersReport};

const USUAL_ENTRIES: usize = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Latest {
    /// How many of the latest entries to list [default: 1000].
    last: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// Also list the quotes, and all that ended lately.
    #[serde(default)]
    all: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct InMarket {
    /// As in ETH/USDC.
    market: String,
}

/// What the wallet holds. The notes of quotes count under `in_orders`.
#[utoipa::path(
    get, path = "/balance",
    responses((status = 200, description = "Done", body = BalanceReport), Problems)
)]
pub async fn balance(State(quoter): State<Quoter>) -> Answer<BalanceReport> {
    let read = quoter.with_wallet(async |wallet| {
        wallet.balance().await.map(|balance| BalanceReport::new(wallet, &balance))
    });
    Ok(Json(read.await??))
}

/// Deposits, trades and withdrawals, oldest first.
#[utoipa::path(
    get, path = "/history", params(Latest),
    responses((status = 200, description = "Done", body = HistoryReport), Problems)
)]
pub async fn history(
    State(quoter): State<Quoter>,
    Query(latest): Query<Latest>,
) -> Answer<HistoryReport> {
    let count = latest.last.map_or(USUAL_ENTRIES, |last| last as usize);
    let selection = Selection { moves: true, last: Some(count), ..Selection::default() };
    let read = quoter.with_wallet(async move |wallet| {
        let mut lines = Vec::new();
        let keep = |part| {
            lines = part;
            Ok::<_, veil_wallet::Error>(())
        };
        wallet.statement(selection, keep).await.map(|()| lines)
    });
    Ok(Json(HistoryReport::new(&quoter.rollup(), &read.await??)))
}

/// The tokens, and the markets that have resting orders.
#[utoipa::path(
    get, path = "/markets",
    responses((status = 200, description = "Done", body = MarketsReport), Problems)
)]
pub async fn markets(State(quoter): State<Quoter>) -> Answer<MarketsReport> {
    Ok(Json(MarketsReport::new(&quoter.rollup(), quoter.markets().await.ok())))
}

/// The best prices at which a market can be traded, and its rules.
#[utoipa::path(
    get, path = "/book", params(InMarket),
    responses((status = 200, description = "Done", body = BookReport), Problems)
)]
pub async fn book(
    State(quoter): State<Quoter>,
    Query(asked): Query<InMarket>,
) -> Answer<BookReport> {
    let rollup = quoter.rollup();
    let market = rollup.market(&asked.market).map_err(anyhow::Error::from)?;
    let (prices, rules) = tokio::try_join!(quoter.prices(market), quoter.rules(market))?;
    Ok(Json(BookReport::new(&rollup, market, prices, &rules)))
}

/// The open orders. Quotes are among them only with `all`.
#[utoipa::path(
    get, path = "/orders", params(Which),
    responses((status = 200, description = "Done", body = OrdersReport), Problems)
)]
pub async fn orders(
    State(quoter): State<Quoter>,
    Query(which): Query<Which>,
) -> Answer<OrdersReport> {
    let found = quoter.with_wallet(async move |wallet| wallet.orders(which.all).await).await??;
    Ok(Json(order_rows::found(&quoter.rollup(), &found).value))
}

/// One order or quote, with its fills and their receipts.
#[utoipa::path(
    get, path = "/orders/{id}", params(("id" = String, Path)),
    responses((status = 200, description = "Done", body = OrderDetails), Problems)
)]
pub async fn order(State(quoter): State<Quoter>, Path(id): Path<String>) -> Answer<OrderDetails> {
    let name: OrderName = id.parse().map_err(anyhow::Error::msg)?;
    let order = quoter.with_wallet(async move |wallet| wallet.order(&name).await).await??;
    Ok(Json(order_rows::with_fills(&quoter.rollup(), &order).value))
}
