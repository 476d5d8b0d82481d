//! The call for a market's past prices.

use anyhow::Context;
use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::IntoParams;
use veil_api::candles::PAGE_MAX;
use veil_wallet::Daemon;
use veil_wallet::trader::CandleQuery;

use super::answers::{Answer, Problems, Query};
use super::routing::UsualExchange;
use crate::candles::CandlesReport;
use crate::times;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// As in ETH/USDC.
    market: String,
    /// Each candle's length: 1m, 3m, 5m, 15m, 30m, 1h, 2h, 4h, 6h, 8h, 12h or 1d [default: 1m].
    every: Option<String>,
    /// Start with this day in UTC, or with this time in RFC 3339 [default: give the latest candles].
    since: Option<String>,
    /// End with this day or time, and include it.
    until: Option<String>,
    /// The most candles to list. A page never has more than 1,000.
    limit: Option<u64>,
    /// As in "exchange-0" [default: the daemon's `--exchange`, or else the market's home].
    exchange: Option<String>,
}

/// Candles of the midpoint of a market's best prices, a page at a time.
#[utoipa::path(
    get, path = "/candles", params(Wanted),
    responses((status = 200, description = "Done", body = CandlesReport), Problems)
)]
pub async fn candles(
    State(daemon): State<Daemon>,
    Extension(usual): Extension<UsualExchange>,
    Query(wanted): Query<Wanted>,
) -> Answer<CandlesReport> {
    let (since, before) = times::range(wanted.since.as_deref(), wanted.until.as_deref())?;
    let query = CandleQuery {
        market: daemon.trader().rollup().market(&wanted.market).context("market")?,
        interval: wanted.every.as_deref().unwrap_or("1m").parse().context("every")?,
        since,
        before,
        limit: wanted.limit.unwrap_or(u64::MAX).min(PAGE_MAX.into()) as u32,
        exchange: usual.unless(wanted.exchange.as_deref())?,
    };
    Ok(Json(CandlesReport::read(daemon.trader(), query).await?))
}
