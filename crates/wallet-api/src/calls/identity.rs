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

#[derive(Clone, Serialize, ToSchema)]
pub struct WalletReport {
    /// A call may name it in the header `Veil-Account`, and any other wallet then answers 421.
    account: String,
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
    if request.headers().get(ACCOUNT_HEADER).is_some_and(|meant| *meant != served.account) {
        let message = "another wallet is served at this address now";
        return Err(Problem::new(StatusCode::MISDIRECTED_REQUEST, message));
    }
    Ok(next.run(request).await)
}
