//! When a call was made, which only the code that has carried it can know.

use std::sync::Arc;

use axum::Extension;
use axum::extract::FromRequestParts;
use axum::http::HeaderMap;
use axum::http::request::Parts;
use futures::future::BoxFuture;
use veil_wallet::Daemon;
use veil_wallet::trader::Trader;

use super::limits::Limited;

/// With the value `true`, the caller says that no request id in the call has been sent before.
const FIRST_ATTEMPT_HEADER: &str = "veil-first-attempt";

/// Where a call has come from. Each request must have an `Arc<dyn Origin>` among its extensions.
pub trait Origin: Send + Sync {
    /// The `trader` [for the call](Trader::for_call) that has these `headers`.
    fn dated<'a>(&'a self, trader: &'a Trader, headers: &'a HeaderMap) -> BoxFuture<'a, Trader>;
}

/// The desk, for a call whose deadline counts from its arrival, and which keeps to its token's limits.
pub struct Arrived(pub Trader);

impl FromRequestParts<Daemon> for Arrived {
    type Rejection = <Extension<Arc<dyn Origin>> as FromRequestParts<Daemon>>::Rejection;

    async fn from_request_parts(
        parts: &mut Parts,
        daemon: &Daemon,
    ) -> Result<Self, Self::Rejection> {
        let origin = Extension::<Arc<dyn Origin>>::from_request_parts(parts, daemon).await?;
        let trader = origin.dated(daemon.trader(), &parts.headers).await;
        let is_first = parts.headers.get(FIRST_ATTEMPT_HEADER).is_some_and(|it| it == "true");
        let trader = trader.first_attempt(is_first);
        Ok(Self(match parts.extensions.get::<Limited>() {
            Some(limited) => trader.limited_by(limited.permit.clone()),
            None => trader,
        }))
    }
}
