//! The API's calls. The caller carries them, and decides who may make them.

mod answers;
mod arrival;
mod batch;
mod candles;
mod clock;
mod commands;
mod document;
pub mod feed;
mod fills;
mod identity;
mod inputs;
mod limits;
mod orders;
mod quotes;
mod reading;
mod routing;

use std::sync::Arc;

use axum::extract::Request;
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::{Router, middleware};
use serde_json::Value;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;
use veil_wallet::{Daemon, Owner};

pub use self::answers::{Problem, Problems, Query};
pub use self::arrival::Origin;
use self::identity::WalletReport;
pub use self::limits::Limited;
pub use self::routing::UsualExchange;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Veilmarket wallet",
        description = "One owner's wallet. Amounts and prices are decimals in strings. Every call that \
                       moves money takes a `request_id`, and a repeat with that id only reports the \
                       first outcome."
    ),
    security(("token" = [])),
    components(schemas(feed::Message, crate::outcome::FailureReport))
)]
struct Api;

/// Every call, and the OpenAPI document. `own` has the calls that depend on how they are carried, such
/// as the feed's. Each request needs an [`Origin`].
pub fn router(
    daemon: &Daemon,
    owner: Owner,
    exchange: UsualExchange,
    trade_only: bool,
    own: OpenApiRouter<Daemon>,
) -> serde_json::Result<(Router<Daemon>, Value)> {
    let mut beyond_trading = OpenApiRouter::new()
        .routes(routes!(commands::fund))
        .routes(routes!(commands::faucet))
        .routes(routes!(commands::deposit))
        .routes(routes!(commands::withdraw))
        .routes(routes!(commands::invoice))
        .routes(routes!(commands::read_invoice))
        .routes(routes!(commands::pay))
        .routes(routes!(commands::offer))
        .routes(routes!(commands::accept));
    if trade_only {
        beyond_trading = beyond_trading.route_layer(middleware::from_fn(forbid));
    }
    let (routes, mut api) = OpenApiRouter::with_openapi(Api::openapi())
        .routes(routes!(identity::wallet))
        .routes(routes!(reading::balance))
        .routes(routes!(reading::history))
        .routes(routes!(reading::markets))
        .routes(routes!(reading::book))
        .routes(routes!(reading::rules))
        .routes(routes!(candles::candles))
        .routes(routes!(reading::order))
        .routes(routes!(reading::outcome))
        .routes(routes!(reading::orders, orders::place))
        .routes(routes!(orders::replace))
        .routes(routes!(orders::cancel))
        .routes(routes!(orders::resume))
        .routes(routes!(batch::batch))
        .routes(routes!(commands::revoke))
        .routes(routes!(quotes::list, quotes::set, quotes::cancel_all))
        .routes(routes!(quotes::cancel_after))
        .routes(routes!(fills::fills))
        .merge(own)
        .merge(beyond_trading)
        .split_for_parts();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components.get_or_insert_default().add_security_scheme("token", scheme);
    api.info.version = env!("CARGO_PKG_VERSION").into();
    let document = document::finish(serde_json::to_value(api)?);
    let inputs = middleware::from_fn_with_state(Arc::new(document.clone()), inputs::refuse_unread);
    let served = WalletReport::new(owner, trade_only);
    let routes = routes
        .route_layer(inputs)
        .fallback(answers::no_such_path)
        .method_not_allowed_fallback(answers::no_such_method)
        .layer(axum::Extension(exchange))
        .layer(axum::Extension(served.clone()))
        .layer(middleware::from_fn_with_state(served, identity::refuse_misdirected))
        .layer(middleware::map_response_with_state(daemon.clone(), clock::tell_time));
    Ok((routes, document))
}

async fn forbid(_: Request, _: Next) -> Problem {
    Problem::new(
        StatusCode::FORBIDDEN,
        "this wallet is served with --trade-only; use `veil wallet` for that",
    )
}
