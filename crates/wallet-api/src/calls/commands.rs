//! The calls that run one of the wallet's commands, and take turns.

use std::time::Duration;

use anyhow::{Context, bail};
use axum::Json;
use axum::extract::State;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::timeout;
use utoipa::ToSchema;
use veil_protocol::{Address, Asset};
use veil_wallet::{
    Command, Daemon, Error, Invoice, InvoiceRequest, Offer, OfferRequest, Request, RequestId,
    RevokeRequest, Rollup, Swap, Wallet,
};

use super::answers::{Answer, Body, Problems};
use crate::balance::InvoiceTerms;
use crate::effects::{Accepted, EffectRow, Funded, Invoiced, Offered, Paid, Revoked, Withdrew};
use crate::funds::Funds;
use crate::outcome::{Done, Failure, judge_command};
use crate::terms::{self, lifetime_ms};

/// An invoice's terms are shown after this long, even if the operator has not said whether it is open.
const INVOICE_PATIENCE: Duration = Duration::from_secs(5);

type Ended = Answer<Done<EffectRow>>;

#[derive(Serialize, ToSchema)]
pub struct InvoiceReport {
    #[serde(flatten)]
    terms: InvoiceTerms,
    /// The payer's own fee. Each move that has to gather the funds first costs as much again.
    fee: Funds,
    /// False if it has been paid or revoked, or has expired. `null` if the wallet could not find out.
    payable: Option<bool>,
}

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
    /// The `file` of one offer or invoice [default: every open offer].
    #[schema(value_type = Option<Object>)]
    file: Option<Value>,
    /// Every offer, order and quote that the phrase ever signed.
    #[serde(default)]
    all: bool,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvoiceCall {
    request_id: String,
    amount: String,
    asset: String,
    /// As in "90s" [default: 7d].
    expires: Option<String>,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadInvoiceCall {
    /// An invoice's `file`, or a string that holds its text.
    file: Value,
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PayCall {
    request_id: String,
    /// An invoice's `file`, or a string that holds its text.
    file: Value,
}

/// Mint test tokens, and deposit them with enough FEE.
#[utoipa::path(
    post, path = "/fund", request_body = FundsCall,
    responses((status = 200, description = "Done", body = Done<Funded>), Problems)
)]
pub async fn fund(State(daemon): State<Daemon>, Body(call): Body<FundsCall>) -> Ended {
    let request = terms::fund(&daemon.trader().rollup(), &call.words()?)?;
    run(&daemon, &call.request_id, call.wait, |_| Ok(request)).await
}

/// Mint test tokens in the ledger account.
#[utoipa::path(
    post, path = "/faucet", request_body = FundsCall,
    responses((status = 200, description = "Done", body = Done<Funded>), Problems)
)]
pub async fn faucet(State(daemon): State<Daemon>, Body(call): Body<FundsCall>) -> Ended {
    let request = terms::faucet(&daemon.trader().rollup(), &call.words()?)?;
    run(&daemon, &call.request_id, call.wait, |_| Ok(request)).await
}

/// Move tokens from the ledger account into the rollup.
#[utoipa::path(
    post, path = "/deposit", request_body = FundsCall,
    responses((status = 200, description = "Done", body = Done<Funded>), Problems)
)]
pub async fn deposit(State(daemon): State<Daemon>, Body(call): Body<FundsCall>) -> Ended {
    let request = terms::deposit(&daemon.trader().rollup(), &call.words()?)?;
    run(&daemon, &call.request_id, call.wait, |_| Ok(request)).await
}

/// Pay a ledger account.
#[utoipa::path(
    post, path = "/withdraw", request_body = WithdrawCall,
    responses((status = 200, description = "Done", body = Done<Withdrew>), Problems)
)]
pub async fn withdraw(State(daemon): State<Daemon>, Body(call): Body<WithdrawCall>) -> Ended {
    let WithdrawCall { request_id, amount, asset, to, wait } = call;
    let to = to.map(|to| to.parse::<Address>()).transpose().context("to")?;
    let request = move |wallet: &mut Wallet| terms::withdrawal(wallet, &amount, &asset, to);
    run(&daemon, &request_id, wait, request).await
}

/// Make an offer that whoever gets its `file` can accept.
#[utoipa::path(
    post, path = "/offer", request_body = OfferCall,
    responses((status = 200, description = "Done", body = Done<Offered>), Problems)
)]
pub async fn offer(State(daemon): State<Daemon>, Body(call): Body<OfferCall>) -> Ended {
    let rollup = daemon.trader().rollup();
    let funds = |it: &AmountOf| rollup.funds(&it.amount, &it.asset);
    let swap =
        Swap { give: funds(&call.give).context("give")?, get: funds(&call.get).context("get")? };
    let lifetime_ms = lifetime_ms(call.expires.as_deref().unwrap_or(terms::USUAL_OFFER_LIFETIME))
        .context("expires")?;
    let request = Request::Offer(OfferRequest { swap, lifetime_ms, label: String::new() });
    run(&daemon, &call.request_id, false, |_| Ok(request)).await
}

/// Take an offer.
#[utoipa::path(
    post, path = "/accept", request_body = AcceptCall,
    responses((status = 200, description = "Done", body = Done<Accepted>), Problems)
)]
pub async fn accept(State(daemon): State<Daemon>, Body(call): Body<AcceptCall>) -> Ended {
    let request = Request::Accept(read_offer(&daemon.trader().rollup(), &call.file)?);
    run(&daemon, &call.request_id, false, |_| Ok(request)).await
}

/// Issue an invoice, which whoever gets its `file` can pay in private.
#[utoipa::path(
    post, path = "/invoice", request_body = InvoiceCall,
    responses((status = 200, description = "Done", body = Done<Invoiced>), Problems)
)]
pub async fn invoice(State(daemon): State<Daemon>, Body(call): Body<InvoiceCall>) -> Ended {
    let funds = daemon.trader().rollup().funds(&call.amount, &call.asset).context("amount")?;
    let lifetime = call.expires.as_deref().unwrap_or(terms::USUAL_INVOICE_LIFETIME);
    let lifetime_ms = lifetime_ms(lifetime).context("expires")?;
    let request = Request::Invoice(InvoiceRequest { funds, lifetime_ms, label: String::new() });
    run(&daemon, &call.request_id, false, |_| Ok(request)).await
}

/// Check that an invoice is whole, and show what it asks for. It has no effect.
#[utoipa::path(
    post, path = "/invoice/read", request_body = ReadInvoiceCall,
    responses((status = 200, description = "Its terms", body = InvoiceReport), Problems)
)]
pub async fn read_invoice(
    State(daemon): State<Daemon>,
    Body(call): Body<ReadInvoiceCall>,
) -> Answer<InvoiceReport> {
    let rollup = daemon.trader().rollup();
    let invoice = invoice_in(&rollup, &call.file)?;
    let terms = InvoiceTerms::of(&rollup, &invoice);
    let asked = daemon.read(async move |wallet| wallet.is_payable(&invoice).await);
    let payable = timeout(INVOICE_PATIENCE, asked).await.ok().and_then(Result::ok);
    let fee = Funds::new(&rollup, Asset::FEE, rollup.fee().into());
    Ok(Json(InvoiceReport { terms, fee, payable }))
}

/// Pay an invoice.
#[utoipa::path(
    post, path = "/pay", request_body = PayCall,
    responses((status = 200, description = "Done", body = Done<Paid>), Problems)
)]
pub async fn pay(State(daemon): State<Daemon>, Body(call): Body<PayCall>) -> Ended {
    let request = Request::Pay(invoice_in(&daemon.trader().rollup(), &call.file)?.into());
    run(&daemon, &call.request_id, false, |_| Ok(request)).await
}

/// Make offers unusable by spending their notes, or with `all` everything that was ever signed.
#[utoipa::path(
    post, path = "/revoke", request_body = RevokeCall,
    responses((status = 200, description = "Done", body = Done<Revoked>), Problems)
)]
pub async fn revoke(State(daemon): State<Daemon>, Body(call): Body<RevokeCall>) -> Ended {
    let request = match (&call.file, call.all) {
        (Some(_), true) => return Err(anyhow::anyhow!("give `file` or `all`, and not both").into()),
        (Some(file), _) => terms::revocation(text_of(file).as_bytes(), &daemon.trader().rollup())
            .context("file")?,
        (None, true) => Request::Revoke(RevokeRequest::Everything),
        (None, false) => Request::Revoke(RevokeRequest::Offers),
    };
    run(&daemon, &call.request_id, false, |_| Ok(request)).await
}

async fn run(
    daemon: &Daemon,
    id: &str,
    wait: bool,
    request: impl FnOnce(&mut Wallet) -> anyhow::Result<Request> + Send + 'static,
) -> Ended {
    let id: RequestId = id.parse().context("request_id")?;
    let rerun = id.clone();
    let command = async move |wallet: &mut Wallet| {
        let command = Command { request: request(wallet)?, id: Some(id), wait };
        anyhow::Ok((command.clone(), wallet.run(command).await))
    };
    let unstarted = |error: Error| Failure::unstarted(error.into(), || daemon.may_have_run(&rerun));
    let (command, outcome) =
        daemon.run(rerun.clone(), wait, command).await.map_err(unstarted)??;
    let (shown, _) = judge_command(&daemon.trader().rollup(), &command, outcome, |_, _| Ok(()))?;
    Ok(Json(shown.value))
}

fn read_offer(rollup: &Rollup, file: &Value) -> anyhow::Result<Box<Offer>> {
    Ok(Offer::from_text(text_of(file).as_bytes(), rollup).context("file")?.into())
}

fn invoice_in(rollup: &Rollup, file: &Value) -> anyhow::Result<Invoice> {
    Invoice::from_text(text_of(file).as_bytes(), rollup).context("file")
}

fn text_of(file: &Value) -> String {
    file.as_str().map_or_else(|| file.to_string(), String::from)
}

impl FundsCall {
    fn words(&self) -> anyhow::Result<Vec<String>> {
        if self.funds.is_empty() {
            bail!("give at least one amount in `funds`");
        }
        Ok(self.funds.iter().flat_map(|it| [it.amount.clone(), it.asset.clone()]).collect())
    }
}
