//! The calls that run one of the wallet's commands.

use anyhow::{Context, bail};
use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;
use veil_protocol::Address;
use veil_wallet::{
    Cancel, Command, Error, Offer, OfferRequest, OrderName, Quoter, Request, RequestId,
    RevokeRequest, Rollup, Swap, Verdict, Wallet,
};

use super::answers::{Answer, Body, Problems};
use super::connections::Placer;
use crate::wallet::effects::{Accepted, Cancelled, EffectRow, Funded, Offered, Revoked, Withdrew};
use crate::wallet::order_rows::OrderDetails;
use crate::wallet::outcome::{Done, Failure, judge};
use crate::wallet::session::lifetime_ms;
use crate::wallet::{funding, orders, swaps};

type Ended = Answer<Done<EffectRow>>;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AmountOf {
    amount: String,
    asset: String,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FundsCall {
    request_id: String,
    /// In a deposit, an amount may be "all".
    #[schema(min_items = 1)]
    funds: Vec<AmountOf>,
    /// Answer only once the funds can be used.
    #[serde(default)]
    wait: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct WithdrawCall {
    request_id: String,
    /// A decimal, or "all".
    amount: String,
    asset: String,
    /// The ledger account to pay [default: a fresh one of the wallet's].
    to: Option<String>,
    /// Answer only once the payment is final.
    #[serde(default)]
    wait: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OfferCall {
    request_id: String,
    give: AmountOf,
    get: AmountOf,
    /// As in "90s" [default: 1h].
    expires: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AcceptCall {
    request_id: String,
    /// An offer's `file`.
    #[schema(value_type = Object)]
    file: Value,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevokeCall {
    request_id: String,
    /// One offer's `file` [default: every open offer].
    #[schema(value_type = Option<Object>)]
    file: Option<Value>,
    /// Every offer, order and quote that the phrase ever signed.
    #[serde(default)]
    all: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReplaceCall {
    request_id: String,
    id: String,
    price: Option<String>,
    amount: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CancelCall {
    request_id: String,
    /// Give this or `all`.
    id: Option<String>,
    /// Every order and quote.
    #[serde(default)]
    all: bool,
    /// With `all`, only those in this market.
    market: Option<String>,
    /// Also spend the orders' notes, for a fee.
    #[serde(default)]
    hard: bool,
}

/// Mint test tokens in the ledger account.
#[utoipa::path(
    post, path = "/faucet", request_body = FundsCall,
    responses((status = 200, description = "Done", body = Done<Funded>), Problems)
)]
pub async fn faucet(State(quoter): State<Quoter>, Body(call): Body<FundsCall>) -> Ended {
    let request = funding::faucet(&quoter.rollup(), &call.words()?)?;
    run(&quoter, &call.request_id, call.wait, async |_, _| Ok(request)).await
}

/// Move tokens from the ledger account into the rollup.
#[utoipa::path(
    post, path = "/deposit", request_body = FundsCall,
    responses((status = 200, description = "Done", body = Done<Funded>), Problems)
)]
pub async fn deposit(State(quoter): State<Quoter>, Body(call): Body<FundsCall>) -> Ended {
    let request = funding::deposit(&quoter.rollup(), &call.words()?)?;
    run(&quoter, &call.request_id, call.wait, async |_, _| Ok(request)).await
}

/// Pay a ledger account.
#[utoipa::path(
    post, path = "/withdraw", request_body = WithdrawCall,
    responses((status = 200, description = "Done", body = Done<Withdrew>), Problems)
)]
pub async fn withdraw(State(quoter): State<Quoter>, Body(call): Body<WithdrawCall>) -> Ended {
    let WithdrawCall { request_id, amount, asset, to, wait } = call;
    let to = to.map(|to| to.parse::<Address>()).transpose().context("to")?;
    let request = async move |wallet: &mut Wallet, _: &_| {
        Ok(funding::withdrawal(wallet, &amount, &asset, to)?)
    };
    run(&quoter, &request_id, wait, request).await
}

/// Make an offer that whoever gets its `file` can accept.
#[utoipa::path(
    post, path = "/offer", request_body = OfferCall,
    responses((status = 200, description = "Done", body = Done<Offered>), Problems)
)]
pub async fn offer(State(quoter): State<Quoter>, Body(call): Body<OfferCall>) -> Ended {
    let rollup = quoter.rollup();
    let funds = |it: &AmountOf| rollup.funds(&it.amount, &it.asset);
    let swap =
        Swap { give: funds(&call.give).context("give")?, get: funds(&call.get).context("get")? };
    let lifetime_ms =
        lifetime_ms(call.expires.as_deref().unwrap_or(swaps::USUAL_LIFETIME)).context("expires")?;
    let request = Request::Offer(OfferRequest { swap, lifetime_ms, label: String::new() });
    run(&quoter, &call.request_id, false, async |_, _| Ok(request)).await
}

/// Take an offer.
#[utoipa::path(
    post, path = "/accept", request_body = AcceptCall,
    responses((status = 200, description = "Done", body = Done<Accepted>), Problems)
)]
pub async fn accept(State(quoter): State<Quoter>, Body(call): Body<AcceptCall>) -> Ended {
    let request = Request::Accept(read_offer(&quoter.rollup(), &call.file)?);
    run(&quoter, &call.request_id, false, async |_, _| Ok(request)).await
}

/// Make offers unusable by spending their notes, or with `all` everything that was ever signed.
#[utoipa::path(
    post, path = "/revoke", request_body = RevokeCall,
    responses((status = 200, description = "Done", body = Done<Revoked>), Problems)
)]
pub async fn revoke(State(quoter): State<Quoter>, Body(call): Body<RevokeCall>) -> Ended {
    let request = Request::Revoke(match (&call.file, call.all) {
        (Some(_), true) => return Err(anyhow::anyhow!("give `file` or `all`, and not both").into()),
        (Some(file), _) => RevokeRequest::Offer(read_offer(&quoter.rollup(), file)?),
        (None, true) => RevokeRequest::Everything,
        (None, false) => RevokeRequest::Offers,
    });
    // A repeat must leave the quotes that have come since.
    if call.all && !quoter.may_have_run(&call.request_id.parse().context("request_id")?) {
        // Their notes are spent whether or not the exchange answers.
        let _ = quoter.cancel_quotes(None).await;
    }
    run(&quoter, &call.request_id, false, async |_, _| Ok(request)).await
}

/// Change an open order's price or amount. The new order has a new id.
#[utoipa::path(
    post, path = "/replace", request_body = ReplaceCall,
    responses((status = 200, description = "Done", body = Done<OrderDetails>), Problems)
)]
pub async fn replace(Placer(quoter): Placer, Body(call): Body<ReplaceCall>) -> Ended {
    let ReplaceCall { request_id, id, price, amount } = call;
    let name: OrderName = id.parse().map_err(anyhow::Error::msg)?;
    let request = async move |wallet: &mut Wallet, id: &RequestId| {
        let order = wallet.identify(&name, Some(id)).await?;
        Ok(orders::replacement(wallet.rollup(), order, amount.as_deref(), price.as_deref())?)
    };
    quoter.outwait_the_dead().await;
    run(&quoter, &request_id, false, request).await
}

/// Take one order off the book, or every order and quote. It waits for no other call.
#[utoipa::path(
    post, path = "/cancel", request_body = CancelCall,
    responses((status = 200, description = "Done", body = Done<Cancelled>), Problems)
)]
pub async fn cancel(State(quoter): State<Quoter>, Body(call): Body<CancelCall>) -> Ended {
    if call.id.is_some() == call.all {
        return Err(anyhow::anyhow!("give either `id` or `all`").into());
    }
    if call.market.is_some() && (call.hard || !call.all) {
        return Err(anyhow::anyhow!("`market` goes with `all`, and not with `hard`").into());
    }
    let (rollup, id) = (quoter.rollup(), call.request_id.parse().context("request_id")?);
    let order = call.id.map(|id| id.parse()).transpose().map_err(anyhow::Error::msg)?;
    let market = call.market.map(|market| rollup.market(&market)).transpose().context("market")?;
    let cancel = Cancel { order, market, hard: call.hard };
    let mut ahead = quoter.cancel_ahead(&cancel, &id).await?;
    if let Some(outcome) = ahead.outcome.take() {
        let command = cancel.request(ahead.order).into();
        return Ok(Json(judge(&rollup, &command, outcome, |_, _| Ok(()))?.0.value));
    }
    let quotes = (call.all && !ahead.is_whole).then(|| quoter.clone());
    let ended = ahead.ended.clone();
    let request = async move |wallet: &mut Wallet, id: &RequestId| {
        // The wallet leaves quotes alone, and a repeat must leave those that have come since.
        if let Some(quoter) = quotes.filter(|_| !wallet.has_outcome(id).unwrap_or(false)) {
            // A hard cancel spends their notes whether or not the exchange answers.
            match quoter.cancel_quotes(market).await {
                Err(error) if !cancel.hard => return Err(error.into()),
                _ => {}
            }
        }
        Ok(wallet.finish_cancel(&cancel, &ahead, Some(id)).await?)
    };
    let ran = carry_out(&quoter, &call.request_id, false, request).await;
    Ok(Json(ran.map_err(|failure| failure.after_ending(&ended))?))
}

pub async fn run(
    quoter: &Quoter,
    id: &str,
    wait: bool,
    request: impl AsyncFnOnce(&mut Wallet, &RequestId) -> Result<Request, Failure> + Send + 'static,
) -> Ended {
    Ok(Json(carry_out(quoter, id, wait, request).await?))
}

async fn carry_out(
    quoter: &Quoter,
    id: &str,
    wait: bool,
    request: impl AsyncFnOnce(&mut Wallet, &RequestId) -> Result<Request, Failure> + Send + 'static,
) -> Result<Done<EffectRow>, Failure> {
    let id: RequestId = id.parse().context("request_id")?;
    let rerun = id.clone();
    let command = async move |wallet: &mut Wallet| {
        let command = Command { request: request(wallet, &id).await?, id: Some(id), wait };
        Ok::<_, Failure>((command.clone(), wallet.run(command).await))
    };
    let ran = quoter.with_wallet(command).await.unwrap_or_else(|error| Err(error.into()));
    quoter.look_again();
    let (command, outcome) = ran.map_err(|mut failure| {
        let is_fault =
            failure.cause.downcast_ref().is_some_and(|it| !matches!(it, Error::AmbiguousOrder));
        if is_fault && failure.verdict == Verdict::Failed && quoter.may_have_run(&rerun) {
            failure.verdict = Verdict::Unknown;
        }
        failure
    })?;
    judge(&quoter.rollup(), &command, outcome, |_, _| Ok(())).map(|(shown, _)| shown.value)
}

fn read_offer(rollup: &Rollup, file: &Value) -> anyhow::Result<Box<Offer>> {
    let text = file.as_str().map_or_else(|| file.to_string(), String::from);
    Ok(Offer::from_text(text.as_bytes(), rollup).context("file")?.into())
}

impl FundsCall {
    fn words(&self) -> anyhow::Result<Vec<String>> {
        if self.funds.is_empty() {
            bail!("give at least one amount in `funds`");
        }
        Ok(self.funds.iter().flat_map(|it| [it.amount.clone(), it.asset.clone()]).collect())
    }
}
