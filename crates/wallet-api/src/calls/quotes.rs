//! The calls that a market maker lives on.

use std::time::Duration;

use anyhow::Context;
use axum::extract::State;
use axum::{Extension, Json};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};
use veil_market::{LimitOrder, Market};
use veil_protocol::Asset;
use veil_wallet::trader::{Quote, Requote, Requoted, StandingQuote, Status};
use veil_wallet::{Daemon, Rollup, Verdict};

use super::answers::{Answer, Body, Problems, Query};
use super::arrival::Arrived;
use super::routing::UsualExchange;
use crate::error_codes::ErrorCode;
use crate::funds::Funds;
use crate::order_rows::SideName;
use crate::order_status::Standing;
use crate::order_terms::{check_fills, shown_size};
use crate::outcome::describe;
use crate::terms::lifetime_ms;

const USUAL_LIFETIME: &str = "60s";

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuotesCall {
    request_id: String,
    /// Each takes the place of whatever stands under its name.
    #[serde(default)]
    #[schema(value_type = Vec<NewQuote>, max_items = 64)]
    set: Vec<Box<RawValue>>,
    /// The names to take off the book. Together with `set`, 1 to 64.
    #[schema(max_items = 64)]
    #[serde(default)]
    cancel: Vec<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewQuote {
    /// Your own name for this place on a book, as in "eth-bid".
    #[serde(rename = "name")]
    _name: String,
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
    /// The most times that it may fill before it is set again [default: no limit].
    #[schema(minimum = 1, maximum = 2048)]
    fills: Option<u16>,
    /// How much anyone may see at its price [default: nothing]. Fills do not change it. A setting that
    /// does makes a new order, which cannot show more than its `amount`.
    show: Option<String>,
    /// As in "exchange-0" [default: the daemon's `--exchange`, or else the market's home].
    exchange: Option<String>,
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
    code: Option<ErrorCode>,
    retry_after_ms: Option<u32>,
}

#[derive(Serialize, ToSchema)]
pub struct QuoteRow {
    name: String,
    id: String,
    exchange: String,
    market: String,
    side: SideName,
    amount: String,
    price: String,
    /// The worst price that was signed.
    limit: String,
    /// What anyone may see at its price.
    show: Option<String>,
    filled: String,
    #[serde(flatten)]
    standing: Standing,
}

#[derive(Serialize, ToSchema)]
pub struct QuotesReport {
    quotes: Vec<QuoteRow>,
    /// Whether the exchanges and the sequencers are in reach, and no quote's status is `unknown`.
    up_to_date: bool,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// Only the quotes in this market, as in ETH/USDC.
    market: Option<String>,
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
pub async fn set(
    State(daemon): State<Daemon>,
    Arrived(trader): Arrived,
    Extension(usual): Extension<UsualExchange>,
    Body(call): Body<QuotesCall>,
) -> Answer<QuotesDone> {
    let id = call.request_id.parse().context("request_id")?;
    let rollup = trader.rollup();
    let mut changes: Vec<_> =
        call.cancel.into_iter().map(|name| Requote { name, quote: None }).collect();
    // One that cannot be read still takes the old quote of its name off the book.
    let mut unreadable = Vec::new();
    for new in call.set {
        let fields: Value = serde_json::from_str(new.get()).context("set")?;
        let name = fields["name"].as_str().map_or_else(|| fields["name"].to_string(), String::from);
        // It is read from the text, because a `Value` keeps only the last of a field that is given twice.
        let quote = serde_json::from_str::<NewQuote>(new.get());
        let quote = quote.map_err(Into::into).and_then(|quote| quote.read(&rollup, usual));
        let quote = quote.map_err(|cause| unreadable.push((changes.len(), describe(&cause))));
        changes.push(Requote { name, quote: quote.ok() });
    }
    let names: Vec<_> = changes.iter().map(|change| change.name.clone()).collect();
    daemon.wait_for_disconnected_clients().await;
    let mut quoted = trader.requote(&id, changes).await?;
    for (index, cause) in unreadable {
        quoted.results[index] =
            Requoted::Refused { cause: cause.into(), retry_after_ms: None, error: None };
    }
    Ok(Json(QuotesDone {
        outcome: Verdict::Done,
        repeated: quoted.repeated,
        fee: Funds::new(&rollup, Asset::FEE, quoted.fee.into()),
        results: names.into_iter().zip(quoted.results).map(QuoteResult::new).collect(),
    }))
}

/// The quotes that are on the book.
#[utoipa::path(
    get, path = "/quotes", params(Which),
    responses((status = 200, description = "Done", body = QuotesReport), Problems)
)]
pub async fn list(
    State(daemon): State<Daemon>,
    Query(which): Query<Which>,
) -> Answer<QuotesReport> {
    let rollup = daemon.trader().rollup();
    let market = which.market(&rollup)?;
    let has_caught_up = daemon.trader().catch_up().await?;
    let mut quotes = daemon.trader().quotes().await?;
    if let Some(market) = market {
        quotes.retain(|quote| quote.order.terms.market.pair() == market.pair());
    }
    let reach = daemon.reach();
    for quote in &mut quotes {
        if !has_caught_up || reach.silent.contains(&quote.order.exchange) {
            quote.order.status = Status::Unknown;
        }
    }
    let exchanges =
        daemon.trader().listing().await.map_or(0, |listing| listing.directory.exchanges.len());
    let up_to_date = has_caught_up
        && reach.silent.len() < exchanges
        && quotes.iter().all(|quote| quote.order.status != Status::Unknown);
    let quotes = quotes.into_iter().map(|quote| QuoteRow::new(&rollup, quote)).collect();
    Ok(Json(QuotesReport { quotes, up_to_date }))
}

/// Take the quotes off the book at once, with those of calls that are under way.
#[utoipa::path(
    delete, path = "/quotes", params(Which),
    responses((status = 200, description = "Done", body = QuotesCancelled), Problems)
)]
pub async fn cancel_all(
    Arrived(trader): Arrived,
    Query(which): Query<Which>,
) -> Answer<QuotesCancelled> {
    let ended = trader.cancel_quotes(which.market(&trader.rollup())?).await?;
    Ok(Json(QuotesCancelled { ended_orders: ended.iter().map(ToString::to_string).collect() }))
}

/// A dead man's timer: the sequencers cancel every order and quote unless this is called again in time.
#[utoipa::path(
    post, path = "/cancel-after", request_body = Timer,
    responses((status = 200, description = "Done", body = Timer), Problems)
)]
pub async fn cancel_after(Arrived(trader): Arrived, Body(timer): Body<Timer>) -> Answer<Timer> {
    let after = timer.after.as_deref().map(lifetime_ms).transpose().context("after")?;
    trader.cancel_after(after.map(Duration::from_millis)).await?;
    Ok(Json(timer))
}

impl Which {
    fn market(&self, rollup: &Rollup) -> anyhow::Result<Option<Market>> {
        self.market.as_deref().map(|market| rollup.market(market)).transpose().context("market")
    }
}

impl NewQuote {
    fn read(&self, rollup: &Rollup, usual: UsualExchange) -> anyhow::Result<Quote> {
        check_fills(self.fills)?;
        let market = rollup.market(&self.market).context("market")?;
        let price = rollup.price(&self.price, market).context("price")?;
        let limit = self.limit.as_deref().map_or(Ok(price), |it| rollup.price(it, market));
        let lifetime_ms = lifetime_ms(self.expires.as_deref().unwrap_or(USUAL_LIFETIME));
        Ok(Quote {
            market,
            side: self.side.into(),
            size: rollup.funds(&self.amount, rollup.symbol(market.base)).context("amount")?.amount,
            price,
            limit: limit.context("limit")?,
            lifetime_ms: lifetime_ms.context("expires")?,
            fills: self.fills,
            show: shown_size(rollup, self.show.as_deref(), market)?,
            exchange: usual.unless(self.exchange.as_deref())?,
        })
    }
}

impl QuoteResult {
    fn new((name, result): (String, Requoted)) -> Self {
        let done = Self {
            name,
            outcome: Verdict::Done,
            id: None,
            message: None,
            code: None,
            retry_after_ms: None,
        };
        match result {
            Requoted::Placed(id) => Self { id: Some(id.to_string()), ..done },
            Requoted::Cancelled => done,
            Requoted::Refused { cause, retry_after_ms, error } => Self {
                code: Some(error.as_ref().map_or(ErrorCode::InvalidRequest, ErrorCode::of_trade)),
                outcome: Verdict::Refused,
                message: Some(cause.into()),
                retry_after_ms,
                ..done
            },
        }
    }
}

impl QuoteRow {
    pub fn new(rollup: &Rollup, StandingQuote { name, order }: StandingQuote) -> Self {
        let LimitOrder { market, side, size, price, .. } = order.terms;
        Self {
            name,
            id: order.id.to_string(),
            exchange: order.exchange.to_string(),
            market: rollup.show_market(market),
            side: side.into(),
            amount: rollup.decimal(market.base, size),
            price: rollup.show_price(price, market),
            limit: rollup.show_price(order.quote_limit.unwrap_or(price), market),
            show: order.show.map(|size| rollup.decimal(market.base, size.get())),
            filled: rollup.decimal(market.base, order.filled),
            standing: Standing::of(order.status),
        }
    }
}
