//! Which wallet is served, as another may later get the same port and token.

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use axum::{Extension, Json};
use serde::Serialize;
use utoipa::ToSchema;
use veil_protocol::Address;
use veil_wallet::Owner;

use super::answers::{Problem, Problems};
use super::limits::Limited;

const ACCOUNT_HEADER: &str = "veil-account";
const CHAIN_HEADER: &str = "veil-chain";

#[derive(Clone, Serialize, ToSchema)]
pub struct WalletReport {
    /// A call may name it in the header `Veil-Account`, and any other wallet then answers 421.
    account: String,
    /// The same holds for the header `Veil-Chain`, as an owner has one account on all chains.
    chain: String,
    /// A secret of this owner on this chain, in hex, for a client to encrypt its own notes with.
    storage_key: String,
    watch_only: bool,
    /// Whether the caller's token can place and cancel orders.
    may_trade: bool,
    /// Whether it can deposit, withdraw and pay.
    may_move_funds: bool,
}

impl WalletReport {
    pub fn new(owner: Owner, trade_only: bool) -> Self {
        Self {
            account: Address(owner.account).to_string(),
            chain: owner.chain.to_string(),
            storage_key: owner.storage_key.map(|byte| format!("{byte:02x}")).concat(),
            watch_only: owner.is_watched,
            may_trade: !owner.is_watched,
            may_move_funds: !owner.is_watched && !trade_only,
        }
    }
}

/// Which wallet this is, and what the caller may do. It needs no node.
#[utoipa::path(
    get, path = "/wallet",
    responses((status = 200, description = "Done", body = WalletReport), Problems)
)]
pub async fn wallet(
    Extension(mut report): Extension<WalletReport>,
    limited: Option<Extension<Limited>>,
) -> Json<WalletReport> {
    if let Some(limited) = limited {
        report.may_trade &= limited.check_trading().is_ok();
        report.may_move_funds = false;
    }
    Json(report)
}

pub async fn refuse_misdirected(
    State(served): State<WalletReport>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let headers = request.headers();
    let names = [(ACCOUNT_HEADER, &served.account), (CHAIN_HEADER, &served.chain)];
    if names.iter().any(|(header, name)| headers.get(*header).is_some_and(|meant| meant != *name)) {
        let message = "another wallet is served at this address now";
        return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, message));
    }
    Ok(next.run(request).await)
}
