//! An HTTP server that a flood or a slow client cannot turn against the node.

use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::StatusCode;
use axum::http::header::RETRY_AFTER;
use axum::response::IntoResponse;
use axum::routing::any;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use veil_rpc::{Descriptors, Listener};

use crate::Config;
use crate::allowances::{Allowances, is_passed_on};
use crate::places::Place;

const HEAD_BYTES_MAX: usize = 16 << 10;
const BODY_BYTES_MAX: usize = 4 << 10;
/// The time allowed for a request's head to arrive, and again for its body and its answer.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const NOT_A_SCRAPER: &str =
    "add your address to `monitor.scrapers` in this node's node.toml, and ask through no proxy\n";

pub async fn serve(config: Config, pages: Router, private: Router) {
    let pages = pages.layer(DefaultBodyLimit::max(BODY_BYTES_MAX));
    let for_scrapers = pages.clone().merge(private);
    let for_others = match config.is_public {
        true => for_scrapers.clone(),
        false => pages.route("/metrics", any((StatusCode::FORBIDDEN, NOT_A_SCRAPER))),
    };
    let allowances = Arc::new(Allowances::new(config.clone()));
    let mut listener = listen(config.listen).await;
    let (mut connections, descriptors) = (JoinSet::new(), Descriptors::for_connections());
    loop {
        let Ok(stream) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if descriptors.allow(&*stream)
            && let Ok(peer) = stream.peer_addr().map(|address| address.ip().to_canonical())
            && let Some((place, share)) = allowances.connect(peer)
        {
            let routes = if config.scrapers.contains(&peer) { &for_scrapers } else { &for_others };
            let routes = [routes, &for_others].map(Router::clone);
            let conversation = converse(stream, peer, place, allowances.clone(), routes);
            connections.spawn(async move { (conversation.await, share).0 });
        }
    }
}

/// A busy port is no reason to stop trading, so the node carries on and keeps trying.
async fn listen(address: SocketAddr) -> Listener {
    let mut warned = false;
    loop {
        match veil_rpc::bind(address).await {
            Ok(listener) => return listener,
            Err(error) if !warned => tracing::warn!("no metrics or health checks yet: {error}"),
            Err(_) => {}
        }
        warned = true;
        sleep(RETRY_PAUSE).await;
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    peer: IpAddr,
    place: Arc<Place>,
    allowances: Arc<Allowances>,
    routes: [Router; 2],
) {
    let [direct, passed_on] = routes.map(TowerToHyperService::new);
    let service = service_fn(|request| {
        let routes = if is_passed_on(&request) { &passed_on } else { &direct };
        let answer = allowances.charge(peer, &request).map(|turn| (routes.call(request), turn));
        place.while_busy(async move {
            Ok::<_, Infallible>(match answer {
                Ok((answer, _turn)) => match timeout(PATIENCE, answer).await {
                    Ok(response) => response?,
                    Err(_) => StatusCode::REQUEST_TIMEOUT.into_response(),
                },
                Err(text) => {
                    (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, "1")], text).into_response()
                }
            })
        })
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(HEAD_BYTES_MAX);
    // A broken connection is the client's concern.
    place.hold(http.serve_connection(TokioIo::new(stream), service)).await;
}
