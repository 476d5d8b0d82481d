//! Many calls about orders in one request.

use anyhow::{Context, anyhow};
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::ToSchema;
use veil_wallet::Daemon;
use veil_wallet::trader::Trader;

use super::answers::{Answer, Body, Problem, Problems};
use super::arrival::Arrived;
use super::orders::{self, CancelCall, OrderCall, ReplaceCall};
use super::routing::UsualExchange;
use crate::order_rows::OrderDetails;
use crate::outcome::{Done, FailureReport};
use crate::trading::Cancelled;

const CALLS_MAX: usize = 256;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchCall {
    #[schema(value_type = Vec<BatchedCall>, min_items = 1, max_items = 256)]
    calls: Vec<Box<RawValue>>,
}

/// The body of `POST /orders`, `/replace` or `/cancel`, with its own request id.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BatchedCall {
    Place(OrderCall),
    Replace(ReplaceCall),
    Cancel(CancelCall),
}

#[derive(Serialize, ToSchema)]
pub struct BatchReport {
    /// One for each call, in order.
    results: Vec<BatchResult>,
}

/// What the call would have got by itself: its status, and one of the other fields.
#[derive(Default, Serialize, ToSchema)]
pub struct BatchResult {
    status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<Done<OrderDetails>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cancelled: Option<Done<Cancelled>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    failure: Option<FailureReport>,
}

/// Place, replace and cancel orders side by side. Each call is done or refused by itself.
#[utoipa::path(
    post, path = "/batch", request_body = BatchCall,
    responses((status = 200, description = "Each call has an outcome", body = BatchReport), Problems)
)]
pub async fn batch(
    State(daemon): State<Daemon>,
    Arrived(trader): Arrived,
    Extension(usual): Extension<UsualExchange>,
    Body(BatchCall { calls }): Body<BatchCall>,
) -> Answer<BatchReport> {
    if !(1..=CALLS_MAX).contains(&calls.len()) {
        return Err(anyhow!("a batch has 1 to {CALLS_MAX} calls").into());
    }
    let runs = calls.iter().map(|call| run(daemon.clone(), trader.clone(), usual, call));
    let results = join_all(runs).await.into_iter().map(|run| run.unwrap_or_else(Into::into));
    Ok(Json(BatchReport { results: results.collect() }))
}

async fn run(
    daemon: Daemon,
    trader: Trader,
    usual: UsualExchange,
    call: &RawValue,
) -> Result<BatchResult, Problem> {
    let mut result = BatchResult { status: StatusCode::OK.as_u16(), ..BatchResult::default() };
    let trader = Arrived(trader);
    match serde_json::from_str(call.get()).context("calls")? {
        BatchedCall::Place(call) => {
            let placed = orders::place(State(daemon), trader, Extension(usual), Body(call));
            result.order = Some(placed.await?.0);
        }
        BatchedCall::Replace(call) => {
            result.order = Some(orders::replace(State(daemon), trader, Body(call)).await?.0);
        }
        BatchedCall::Cancel(call) => {
            result.cancelled = Some(orders::cancel(trader, Body(call)).await?.0);
        }
    }
    Ok(result)
}

impl From<Problem> for BatchResult {
    fn from(Problem(status, failure): Problem) -> Self {
        Self { status: status.as_u16(), failure: Some(*failure), ..Self::default() }
    }
}
