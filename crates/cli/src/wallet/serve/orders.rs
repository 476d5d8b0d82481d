//! The call that places an order, which may take.

use anyhow::Context;
use serde::Deserialize;
use utoipa::ToSchema;
use veil_wallet::{OrderRequest, Request, Rollup};

use super::answers::{Answer, Body, Problems};
use super::commands::run;
use super::connections::Placer;
use crate::wallet::effects::EffectRow;
use crate::wallet::order_rows::{OrderDetails, SideName};
use crate::wallet::orders::{Terms, parts_per_million};
use crate::wallet::outcome::Done;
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

/// Place an order, which may take. The answer comes once it has filled or rests.
#[utoipa::path(
    post, path = "/orders", request_body = OrderCall,
    responses((status = 200, description = "Done", body = Done<OrderDetails>), Problems)
)]
pub async fn place(Placer(quoter): Placer, Body(call): Body<OrderCall>) -> Answer<Done<EffectRow>> {
    quoter.outwait_the_dead().await;
    let request = Request::Place(call.request(&quoter.rollup())?);
    run(&quoter, &call.request_id, false, async |_, _| Ok(request)).await
}

impl OrderCall {
    fn request(&self, rollup: &Rollup) -> anyhow::Result<OrderRequest> {
        let Self { side, ioc, post_only, fills, .. } = *self;
        let (amount, market, price) =
            (self.amount.clone(), self.market.clone(), self.price.clone());
        let slippage =
            self.slippage.as_deref().map(parts_per_million).transpose().context("slippage")?;
        let expires =
            self.expires.as_deref().map_or(Ok(OrderRequest::USUAL_LIFETIME_MS), lifetime_ms);
        let expires = expires.context("expires")?;
        let terms = Terms { amount, market, price, slippage, ioc, post_only, expires, fills };
        terms.request(rollup, side.into())
    }
}
