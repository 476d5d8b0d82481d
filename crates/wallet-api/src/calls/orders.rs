//! The calls that place, replace and cancel orders. None of them waits for another call.

use std::time::SystemTime;

use anyhow::{Context, anyhow};
use axum::extract::State;
use axum::{Extension, Json};
use serde::Deserialize;
use utoipa::ToSchema;
use veil_wallet::trader::{Cancel, OrderRequest};
use veil_wallet::{Daemon, RequestId};

use super::answers::{Answer, Body, Problems};
use super::arrival::Arrived;
use super::routing::UsualExchange;
use crate::order_rows::{OrderDetails, SideName};
use crate::order_terms::{Change, Terms, parts_per_million};
use crate::outcome::{Done, Judged};
use crate::terms::lifetime_ms;
use crate::times;
use crate::trading::{self, Cancelled, Resumed};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OrderCall {
    request_id: String,
    /// When this request was first sent, in RFC 3339 to the millisecond. With that, an id that the sequencers
    /// have forgotten is never taken for a new one. A UUID of version 7 has its own date.
    #[schema(format = DateTime)]
    first_sent: Option<String>,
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
    /// Trade the whole amount now, or nothing.
    #[serde(default)]
    fok: bool,
    /// Stay off the book until the best price on the other side has reached this. It needs a `price`.
    stop: Option<String>,
    /// Only rest, and be refused if it would trade at once.
    #[serde(default)]
    post_only: bool,
    /// As in "90s" [default: 24h].
    expires: Option<String>,
    /// The most times that it may fill.
    #[schema(minimum = 1, maximum = 2048)]
    fills: Option<u16>,
    /// How much of the base asset anyone may see at its price, up to `amount`. Fills do not change it [default: nothing].
    show: Option<String>,
    /// As in "exchange-0" [default: the daemon's `--exchange`, or else the market's home].
    exchange: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplaceCall {
    request_id: String,
    /// When this request was first sent, in RFC 3339 to the millisecond. With that, an id that the sequencers
    /// have forgotten is never taken for a new one. A UUID of version 7 has its own date.
    #[schema(format = DateTime)]
    first_sent: Option<String>,
    id: String,
    price: Option<String>,
    amount: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelCall {
    request_id: String,
    /// Give this, `placed_as` or `all`.
    id: Option<String>,
    /// The request id of the call that placed the order. If none has yet, none ever will.
    placed_as: Option<String>,
    /// Every order and quote.
    #[serde(default)]
    all: bool,
    /// With `all`, only those in this market.
    market: Option<String>,
    /// Also spend the orders' notes, for a fee.
    #[serde(default)]
    hard: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ResumeCall {
    /// A repeat with the id of a call that was done resumes nothing, even after another break.
    request_id: Option<String>,
    #[schema(min_items = 1, max_items = 256)]
    ids: Vec<String>,
}

/// Place an order, which may take. The answer comes once it has filled or rests.
#[utoipa::path(
    post, path = "/orders", request_body = OrderCall,
    responses((status = 200, description = "Done", body = Done<OrderDetails>), Problems)
)]
pub async fn place(
    State(daemon): State<Daemon>,
    Arrived(trader): Arrived,
    Extension(usual): Extension<UsualExchange>,
    Body(call): Body<OrderCall>,
) -> Answer<Done<OrderDetails>> {
    let id = request_id(&call.request_id)?;
    let trader = trader.first_sent(first_sent(call.first_sent.as_deref())?);
    let exchange = usual.unless(call.exchange.as_deref())?;
    let side = call.side.into();
    let request = call.into_terms()?.request(&trader.rollup(), side, exchange)?;
    daemon.wait_for_disconnected_clients().await;
    answer(trading::place(&trader, request, Some(&id)).await)
}

/// Change an open order's price or amount. The new order has a new id.
#[utoipa::path(
    post, path = "/replace", request_body = ReplaceCall,
    responses((status = 200, description = "Done", body = Done<OrderDetails>), Problems)
)]
pub async fn replace(
    State(daemon): State<Daemon>,
    Arrived(trader): Arrived,
    Body(call): Body<ReplaceCall>,
) -> Answer<Done<OrderDetails>> {
    let id = request_id(&call.request_id)?;
    let trader = trader.first_sent(first_sent(call.first_sent.as_deref())?);
    let name = call.id.parse().map_err(anyhow::Error::msg)?;
    let change = Change { price: call.price, amount: call.amount };
    daemon.wait_for_disconnected_clients().await;
    answer(trading::replace(&trader, &name, &change, Some(&id)).await)
}

/// Take one order off the book, or every order and quote.
#[utoipa::path(
    post, path = "/cancel", request_body = CancelCall,
    responses((status = 200, description = "Done", body = Done<Cancelled>), Problems)
)]
pub async fn cancel(
    Arrived(trader): Arrived,
    Body(call): Body<CancelCall>,
) -> Answer<Done<Cancelled>> {
    if call.placed_as.is_some() && (call.id.is_some() || call.all) {
        return Err(anyhow!("`placed_as` goes with neither `id` nor `all`").into());
    }
    if call.placed_as.is_none() && call.id.is_some() == call.all {
        return Err(anyhow!("give either `id` or `all`").into());
    }
    if call.market.is_some() && (call.hard || !call.all) {
        return Err(anyhow!("`market` goes with `all`, and not with `hard`").into());
    }
    let id = request_id(&call.request_id)?;
    let order = match call.placed_as {
        Some(placed_as) => {
            let placed_as: RequestId = placed_as.parse().context("placed_as")?;
            Some(trader.order_id(placed_as.as_str())?.into())
        }
        None => call.id.map(|id| id.parse()).transpose().map_err(anyhow::Error::msg)?,
    };
    let market = call.market.map(|market| trader.rollup().market(&market));
    let cancel = Cancel { order, market: market.transpose().context("market")?, hard: call.hard };
    let outcome = trader.cancel(&cancel, Some(&id)).await;
    answer(trading::cancelled(&trader.rollup(), &cancel, outcome))
}

/// Let suspended orders trade again. Name none that you have cancelled on any device.
#[utoipa::path(
    post, path = "/orders/resume", request_body = ResumeCall,
    responses((status = 200, description = "Done", body = Done<Resumed>), Problems)
)]
pub async fn resume(
    Arrived(trader): Arrived,
    Body(call): Body<ResumeCall>,
) -> Answer<Done<Resumed>> {
    if call.ids.is_empty() {
        return Err(anyhow!("`ids` must name an order").into());
    }
    let id = call.request_id.as_deref().map(request_id).transpose()?;
    let names: Result<Vec<_>, _> = call.ids.iter().map(|id| id.parse()).collect();
    answer(trading::resume(&trader, &names.map_err(anyhow::Error::msg)?, id.as_ref()).await)
}

fn request_id(text: &str) -> anyhow::Result<RequestId> {
    text.parse().context("request_id")
}

fn first_sent(text: Option<&str>) -> anyhow::Result<Option<SystemTime>> {
    text.map(times::start_of).transpose().context("first_sent")
}

fn answer<T>(judged: Judged<T>) -> Answer<Done<T>> {
    let (shown, _) = judged?;
    Ok(Json(shown.value))
}

impl OrderCall {
    fn into_terms(self) -> anyhow::Result<Terms> {
        let Self { amount, market, price, ioc, fok, stop, post_only, fills, show, .. } = self;
        let slippage =
            self.slippage.as_deref().map(parts_per_million).transpose().context("slippage")?;
        let expires =
            self.expires.as_deref().map_or(Ok(OrderRequest::USUAL_LIFETIME_MS), lifetime_ms);
        let expires = expires.context("expires")?;
        Ok(Terms {
            amount,
            market,
            price,
            slippage,
            ioc,
            fok,
            stop,
            post_only,
            expires,
            fills,
            show,
        })
    }
}
