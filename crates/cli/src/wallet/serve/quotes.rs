//! The calls that a market maker lives on.

use std::time::Duration;

use anyhow::Context;
use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use veil_protocol::Asset;
use veil_wallet::{OrderState, Quote, Quoter, Requote, Requoted, Rollup, StandingQuote, Verdict};

use super::answers::{Answer, Body, Problems};
use super::commands::SideName;
use crate::wallet::order_rows::{side_name, status};
use crate::wallet::session::{Funds, lifetime_ms};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotesCall {
    request_id: String,
    /// Each takes the place of whatever stands under its name.
    #[serde(default)]
    set: Vec<NewQuote>,
    /// The names to take off the book. Together with `set`, up to 64.
    #[serde(default)]
    cancel: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQuote {
    /// Your own name for this place on a book, as in "eth-bid".
    name: String,
    /// As in ETH/USDC.
    market: String,
    side: SideName,
    /// How much of the base asset is to be open.
    amount: String,
    price: String,
    /// The worst price to sign [default: `price`]. Within it, a later price needs no signature.
    limit: Option<String>,
    /// As in "30s", and up to 50 minutes [default: 60s]. Each setting leaves it at least half of that.
    expires: Option<String>,
    /// The most times that it may fill before it is set again [default: 4].
    fills: Option<u16>,
}

#[derive(Serialize, ToSchema)]
pub struct QuotesDone {
    #[schema(value_type = String, example = "done")]
    outcome: Verdict,
    /// An earlier call with this request id did the work.
    repeated: bool,
    /// What the moves that made its notes cost.
    fee: Funds,
    /// Those of `cancel`, and then those of `set`.
    results: Vec<QuoteResult>,
}

/// Whatever stood under the name before is gone, even if this is refused.
#[derive(Serialize, ToSchema)]
pub struct QuoteResult {
    name: String,
    /// `done` or `refused`.
    #[schema(value_type = String)]
    outcome: Verdict,
    /// The order's id, if one was placed.
    id: Option<String>,
    /// Why it was refused.
    message: Option<String>,
    retry_after_ms: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct QuoteRow {
    name: String,
    id: String,
    market: String,
    side: &'static str,
    amount: String,
    price: String,
    /// The worst price that was signed.
    limit: String,
    filled: String,
    /// As an order's.
    status: &'static str,
    reason: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct QuotesReport {
    quotes: Vec<QuoteRow>,
}

#[derive(Serialize, ToSchema)]
pub struct QuotesCancelled {
    ended_orders: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Timer {
    /// As in "5s". `null` stops the timer.
    #[serde(deserialize_with = "Option::deserialize")]
    #[schema(required)]
    after: Option<String>,
}

/// Place, replace and cancel quotes, in one batch. A quote only rests, and never takes.
#[utoipa::path(
    post, path = "/quotes", request_body = QuotesCall,
    responses((status = 200, description = "Done", body = QuotesDone), Problems)
)]
pub async fn set(State(quoter): State<Quoter>, Body(call): Body<QuotesCall>) -> Answer<QuotesDone> {
    let (rollup, id) = (quoter.rollup(), call.request_id.parse().context("request_id")?);
    let mut changes: Vec<_> =
        call.cancel.into_iter().map(|name| Requote { name, quote: None }).collect();
    for (index, new) in call.set.into_iter().enumerate() {
        let quote = new.read(&rollup).with_context(|| format!("set[{index}]"))?;
        changes.push(Requote { name: new.name, quote: Some(quote) });
    }
    let names: Vec<_> = changes.iter().map(|change| change.name.clone()).collect();
    let quoted = quoter.requote(id, changes).await?;
    Ok(Json(QuotesDone {
        outcome: Verdict::Done,
        repeated: quoted.repeated,
        fee: Funds::new(&rollup, Asset::FEE, quoted.fee.into()),
        results: names.into_iter().zip(quoted.results).map(QuoteResult::new).collect(),
    }))
}

/// The quotes that are on the book.
#[utoipa::path(
    get, path = "/quotes",
    responses((status = 200, description = "Done", body = QuotesReport))
)]
pub async fn list(State(quoter): State<Quoter>) -> Json<QuotesReport> {
    let rollup = quoter.rollup();
    Json(QuotesReport {
        quotes: quoter.quotes().iter().map(|it| QuoteRow::new(&rollup, it)).collect(),
    })
}

/// Take every quote off the book at once, with those of calls that are under way.
#[utoipa::path(
    delete, path = "/quotes",
    responses((status = 200, description = "Done", body = QuotesCancelled), Problems)
)]
pub async fn cancel_all(State(quoter): State<Quoter>) -> Answer<QuotesCancelled> {
    let ended = quoter.cancel_quotes().await?;
    Ok(Json(QuotesCancelled { ended_orders: ended.iter().map(ToString::to_string).collect() }))
}

/// A dead man's timer: the exchange cancels every order and quote unless this is called again in time.
#[utoipa::path(
    post, path = "/cancel-after", request_body = Timer,
    responses((status = 200, description = "Done", body = Timer), Problems)
)]
pub async fn cancel_after(State(quoter): State<Quoter>, Body(timer): Body<Timer>) -> Answer<Timer> {
    let after = timer.after.as_deref().map(lifetime_ms).transpose().context("after")?;
    quoter.cancel_after(after.map(Duration::from_millis)).await?;
    Ok(Json(timer))
}

impl NewQuote {
    fn read(&self, rollup: &Rollup) -> anyhow::Result<Quote> {
        let market = rollup.market(&self.market).context("market")?;
        let price = rollup.price(&self.price, market).context("price")?;
        let limit = self.limit.as_deref().map_or(Ok(price), |it| rollup.price(it, market));
        let lifetime_ms = self.expires.as_deref().map_or(Ok(Quote::USUAL_LIFETIME_MS), lifetime_ms);
        Ok(Quote {
            market,
            side: self.side.into(),
            size: rollup.funds(&self.amount, rollup.symbol(market.base)).context("amount")?.amount,
            price,
            limit: limit.context("limit")?,
            lifetime_ms: lifetime_ms.context("expires")?,
            fills: self.fills.unwrap_or(Quote::USUAL_FILLS),
        })
    }
}

impl QuoteResult {
    fn new((name, result): (String, Requoted)) -> Self {
        let done =
            Self { name, outcome: Verdict::Done, id: None, message: None, retry_after_ms: None };
        match result {
            Requoted::Placed(id) => Self { id: Some(id.to_string()), ..done },
            Requoted::Cancelled => done,
            Requoted::Refused { cause, retry_after_ms } => Self {
                outcome: Verdict::Refused,
                message: Some(cause.into()),
                retry_after_ms,
                ..done
            },
        }
    }
}

impl QuoteRow {
    pub fn new(rollup: &Rollup, standing: &StandingQuote) -> Self {
        let Quote { market, side, size, price, limit, .. } = standing.quote;
        let (status, reason) =
            status(&standing.ending.clone().map_or(OrderState::Open, OrderState::Ended));
        Self {
            name: standing.name.clone(),
            id: standing.id.to_string(),
            market: rollup.show_market(market),
            side: side_name(side),
            amount: rollup.decimal(market.base, size),
            price: rollup.show_price(price, market),
            limit: rollup.show_price(limit, market),
            filled: rollup.decimal(market.base, standing.filled),
            status,
            reason,
        }
    }
}
