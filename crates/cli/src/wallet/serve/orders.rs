//! The calls that place orders, which may take.

use anyhow::Context;
use axum::Json;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;
use veil_api::exchange::BATCH_ITEMS_MAX;
use veil_wallet::{Command, OrderRequest, Quoter, Request, RequestId};

use super::answers::{Answer, Body, Problem, Problems};
use super::commands::report;
use super::connections::Placer;
use crate::wallet::effects::EffectRow;
use crate::wallet::order_rows::{OrderDetails, SideName};
use crate::wallet::orders::{Terms, parts_per_million};
use crate::wallet::outcome::{Done, Failure, FailureReport};
use crate::wallet::session::lifetime_ms;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderCall {
    request_id: String,
    /// As in ETH/USDC.
    market: String,
    side: SideName,
    /// Of the base asset. A sale can be of "all".
    amount: String,
    /// The worst price. Give this or `slippage`.
    price: Option<String>,
    /// Makes it a market order, up to this far from the best price, as in "0.5%".
    slippage: Option<String>,
    /// Trade what can be traded now, and leave nothing on the book.
    #[serde(default)]
    ioc: bool,
    /// Only rest, and be refused if it would trade at once.
    #[serde(default)]
    post_only: bool,
    /// As in "90s" [default: 24h].
    expires: Option<String>,
    /// The most times that it may fill.
    #[schema(minimum = 1, maximum = 2048)]
    fills: Option<u16>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BatchCall {
    #[schema(value_type = Vec<OrderCall>, min_items = 1, max_items = 64)]
    orders: Vec<Value>,
}

#[derive(Serialize, ToSchema)]
pub struct BatchReport {
    /// One for each order, in the order given.
    results: Vec<OrderResult>,
}

/// What `POST /orders` would have answered.
#[derive(Serialize, ToSchema)]
pub struct OrderResult {
    status: u16,
    /// With status 200.
    #[schema(value_type = Option<Done<OrderDetails>>)]
    done: Option<Done<EffectRow>>,
    /// With any other.
    failure: Option<FailureReport>,
}

/// Place an order, which may take. The answer comes once it has filled or rests.
#[utoipa::path(
    post, path = "/orders", request_body = OrderCall,
    responses((status = 200, description = "Done", body = Done<OrderDetails>), Problems)
)]
pub async fn place(Placer(quoter): Placer, Body(call): Body<OrderCall>) -> Answer<Done<EffectRow>> {
    quoter.outwait_the_dead().await;
    Ok(Json(call.place(&quoter).await?))
}

/// Place up to 64 orders side by side. Each has its own request id, and ends by itself.
#[utoipa::path(
    post, path = "/orders/batch", request_body = BatchCall,
    responses((status = 200, description = "Each has a result", body = BatchReport), Problems)
)]
pub async fn place_batch(
    Placer(quoter): Placer,
    Body(call): Body<BatchCall>,
) -> Answer<BatchReport> {
    if !(1..=BATCH_ITEMS_MAX).contains(&call.orders.len()) {
        return Err(anyhow::anyhow!("a batch has 1 to {BATCH_ITEMS_MAX} orders").into());
    }
    quoter.outwait_the_dead().await;
    let place = async |order| {
        OrderCall::deserialize(order).map_err(anyhow::Error::from)?.place(&quoter).await
    };
    let results = join_all(call.orders.into_iter().map(place)).await.into_iter();
    let result = |placed: Result<_, Failure>| match placed.map_err(Problem::from) {
        Ok(done) => OrderResult { status: 200, done: Some(done), failure: None },
        Err(Problem(status, failure)) => {
            OrderResult { status: status.into(), done: None, failure: Some(*failure) }
        }
    };
    Ok(Json(BatchReport { results: results.map(result).collect() }))
}

impl OrderCall {
    async fn place(self, quoter: &Quoter) -> Result<Done<EffectRow>, Failure> {
        let Self {
            request_id,
            market,
            side,
            amount,
            price,
            slippage,
            ioc,
            post_only,
            expires,
            fills,
        } = self;
        let slippage =
            slippage.as_deref().map(parts_per_million).transpose().context("slippage")?;
        let expires = expires.as_deref().map_or(Ok(OrderRequest::USUAL_LIFETIME_MS), lifetime_ms);
        let expires = expires.context("expires")?;
        let terms = Terms { amount, market, price, slippage, ioc, post_only, expires, fills };
        let request = terms.request(&quoter.rollup(), side.into())?;
        let id: RequestId = request_id.parse().context("request_id")?;
        let command =
            Command { request: Request::Place(request), id: Some(id.clone()), wait: false };
        let placed = quoter.place(id.clone(), request).await;
        report(quoter, &id, placed.map(|outcome| (command, outcome)).map_err(Failure::from))
    }
}
