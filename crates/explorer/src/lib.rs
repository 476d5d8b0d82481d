//! The web page that shows a cluster at work, and the two JSON calls behind it.
//!
//! It queries the other nodes only while someone has the page open. It shows only totals, the state
//! of nodes, and what the ledger publishes anyway. `veil cluster status` uses the same list of
//! nodes, the same queries and the same [`Verdict`].

pub mod browser_wallet;
mod files;
mod health;
mod listing;
mod nodes;
mod receipt;
mod state;
mod verdict;
mod view;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use tokio::sync::{Mutex, Semaphore};
use tokio::time::timeout;
use veil_api::orders::OrdersClient;
use veil_api::sequencer::SequencerClient;
use veil_protocol::Genesis;
use veil_rpc::{Identity, NodeUrl};

pub use crate::files::{PageFile, with_page};
pub use crate::health::{Health, ROOM};
pub use crate::listing::{LISTING_FILE, Listed, Listing};
use crate::nodes::Nodes;
pub use crate::state::{Answers, Refused};
pub use crate::verdict::{ExchangeStatus, Verdict};
use crate::view::Explorer;

/// Each look-up of a final receipt reads its whole batch from the ledger.
const LOOKUPS_MAX: usize = 4;
/// How long a look-up waits for its turn.
const TURN_PATIENCE: Duration = Duration::from_secs(8);
const FILES: &[PageFile] = page_files!("cluster": "index.html", "style.css", "batch.js", "deadlines.js",
    "main.js", "panels.js", "receipt.js", "summary.js");

/// The page's routes. `identity` must have the gateway role, and `answers` counts that gateway's.
/// Until it can read the file `listing`, it shows only the `replicas`.
pub fn routes(
    genesis: Genesis,
    listing: PathBuf,
    replicas: &[NodeUrl],
    sequencers: SequencerClient,
    orders: OrdersClient,
    identity: &Identity,
    answers: impl Fn() -> Answers + Send + Sync + 'static,
) -> Router {
    let explorer = Arc::new(Explorer {
        chain: genesis.rules().chain,
        genesis,
        nodes: Nodes::new(listing, replicas, orders, identity).into(),
        sequencers,
        answers: Box::new(answers),
        latest: Mutex::default(),
        lookups: Semaphore::new(LOOKUPS_MAX),
    });
    let routes = Router::new().route("/api/state", get(state));
    with_page(routes.route("/api/receipt", post(look_up)).with_state(explorer), FILES)
}

/// The page from which Prometheus learns of the nodes in the file `listing`.
pub fn targets(listing: PathBuf) -> Router {
    let answer = async move || {
        let read = veil_host::blocking(move || Listing::parse(&std::fs::read(listing)?)).await;
        // Prometheus then keeps the targets that it has.
        let listing = read.ok().and_then(Result::ok).ok_or(StatusCode::SERVICE_UNAVAILABLE);
        listing.map(|listing| Json(listing.targets()))
    };
    Router::new().route("/targets", get(answer))
}

async fn state(State(explorer): State<Arc<Explorer>>) -> Response {
    Json(&*explorer.snapshot().await).into_response()
}

async fn look_up(State(explorer): State<Arc<Explorer>>, text: String) -> Response {
    let Ok(_turn) = timeout(TURN_PATIENCE, explorer.lookups.acquire()).await else {
        let advice = "too many look-ups at once; try again in 1 s";
        return (StatusCode::TOO_MANY_REQUESTS, advice).into_response();
    };
    receipt::look_up(&explorer, &text).await.map(Json).into_response()
}

#[cfg(test)]
mod tests {
    use veil_protocol::Unavailable;

    #[test]
    fn the_page_has_words_for_every_cause_of_unavailability() {
        let causes = (0..=u8::MAX).filter_map(|tag| borsh::from_slice::<Unavailable>(&[tag]).ok());
        let kinds = Vec::from_iter(causes.map(|it| it.retry_after(super::Duration::ZERO).kind()));
        assert!(kinds.contains(&"no_builder"));
        let words = include_str!("../../../web/cluster/summary.js");
        for kind in kinds {
            assert!(words.contains(&format!("  {kind}:")), "{kind}");
        }
    }
}
