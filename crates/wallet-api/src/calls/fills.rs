//! The record of fills.

use anyhow::ensure;
use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use veil_protocol::Asset;
use veil_wallet::trader::RecordedFill;
use veil_wallet::{Daemon, Rollup};

use super::answers::{Answer, Problems, Query};
use crate::funds::Funds;
use crate::order_rows::{FillRow, SideName};
use crate::times::shown_exactly;

const PAGE_MAX: u64 = 1000;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Page {
    /// The `sequence` of the last fill that you have [default: 0].
    #[serde(default)]
    after: u64,
    /// The most fills to list. A page never has more than 1,000.
    limit: Option<u64>,
}

/// A trade of an order or quote, with the operator's receipt.
#[derive(Serialize, ToSchema)]
pub struct NumberedFill {
    /// Counts this wallet directory's fills from 1, with no gaps, across restarts.
    sequence: u64,
    #[schema(format = DateTime)]
    time: String,
    /// The wallet found the fill late, and knows only that it was made at that `time` or later.
    approximate_time: bool,
    /// It is missing if another device's order had ended before this one heard of it.
    order: Option<String>,
    exchange: Option<String>,
    /// The quote's name, if the order is one of this daemon's quotes.
    name: Option<String>,
    market: String,
    side: SideName,
    fee: Funds,
    /// The batch that the receipt promises. A trade that has none was found on the ledger, and is final already.
    batch: Option<u64>,
    /// The `sequence` of a fill that the operator has given up. This entry is then no trade, but takes
    /// that one back: it has the same amounts and the other `side`. That fill's fee was not paid.
    voids: Option<u64>,
    #[serde(flatten)]
    fill: FillRow,
}

#[derive(Serialize, ToSchema)]
pub struct FillsReport {
    fills: Vec<NumberedFill>,
    /// The `sequence` of the latest fill that there is.
    last: u64,
    /// Ask again, after the last of these.
    more: bool,
    /// If not, an exchange is out of reach or a fill has yet to be checked, so others may follow.
    up_to_date: bool,
}

/// The fills after a `sequence`, oldest first, a page at a time.
#[utoipa::path(
    get, path = "/fills", params(Page),
    responses((status = 200, description = "Done", body = FillsReport), Problems)
)]
pub async fn fills(State(daemon): State<Daemon>, Query(page): Query<Page>) -> Answer<FillsReport> {
    check_after(&daemon, page.after)?;
    let trader = daemon.trader();
    let up_to_date = trader.catch_up().await? && trader.is_up_to_date().await?;
    let last = daemon.last_fill();
    let fills = trader
        .receipted_fills(page.after, page.limit.unwrap_or(PAGE_MAX).min(PAGE_MAX) as usize)
        .await?;
    let (more, rollup) = (page.after + (fills.len() as u64) < last, daemon.trader().rollup());
    let fills = fills.into_iter().map(|fill| NumberedFill::new(&rollup, fill)).collect();
    Ok(Json(FillsReport { fills, last, more, up_to_date }))
}

/// A program that is ahead of the record has another directory's numbers, and would miss fills.
pub fn check_after(daemon: &Daemon, after: u64) -> anyhow::Result<()> {
    let last = daemon.last_fill();
    ensure!(
        after <= last,
        "after: this directory's last fill is {last}; if it is new, start again from 0"
    );
    Ok(())
}

impl NumberedFill {
    pub fn new(rollup: &Rollup, recorded: RecordedFill) -> Self {
        let RecordedFill {
            sequence,
            unix_ms,
            is_time_exact,
            order,
            exchange,
            quote,
            market,
            side,
            fee,
            fill,
            voids,
            ..
        } = recorded;
        Self {
            sequence,
            time: shown_exactly(unix_ms),
            approximate_time: !is_time_exact,
            order: order.map(|order| order.to_string()),
            exchange: exchange.map(|exchange| exchange.to_string()),
            name: quote,
            market: rollup.show_market(market),
            side: side.into(),
            fee: Funds::new(rollup, Asset::FEE, fee.into()),
            batch: fill.receipt.as_ref().map(|receipt| receipt.promise.batch),
            voids,
            fill: FillRow::new(rollup, market, &fill),
        }
    }
}
