//! An HTTP server that a flood or a slow client cannot turn against the node.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use axum::extract::DefaultBodyLimit;
use axum::http::header::{CONNECTION, RETRY_AFTER};
use axum::http::{Request, StatusCode, Version};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, any};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use veil_rpc::{Client, Clients, Descriptors, Listener};

use crate::Config;

/// Well under the usual limit of 1,024 open files, which the node's real work needs.
const CONNECTIONS_MAX: usize = 256;
const CONNECTIONS_PER_CLIENT: usize = 64;
const HEAD_BYTES_MAX: usize = 16 << 10;
const BODY_BYTES_MAX: usize = 4 << 10;
/// For a request's head to arrive, and again for its body and its answer.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const NOT_A_SCRAPER: &str =
    "add your address to `monitor.scrapers` in this node's node.toml, and ask through no proxy\n";
const PROXY_HEADERS: [&str; 5] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-proto", "x-real-ip"];

pub async fn serve(config: Config, pages: Router, metrics: MethodRouter) {
    let pages = pages.layer(DefaultBodyLimit::max(BODY_BYTES_MAX));
    let for_scrapers = pages.clone().route("/metrics", metrics);
    let for_others = match config.is_public {
        true => for_scrapers.clone(),
        false => pages.route("/metrics", any((StatusCode::FORBIDDEN, NOT_A_SCRAPER))),
    };
    let clients = Clients::with_rate(config.requests_per_second, CONNECTIONS_PER_CLIENT);
    let mut listener = listen(config.listen).await;
    let (mut connections, descriptors) = (JoinSet::new(), Descriptors::for_connections());
    loop {
        let Ok(stream) = listener.accept().await else {
            sleep(RETRY_PAUSE).await;
            continue;
        };
        while connections.try_join_next().is_some() {}
        if connections.len() < CONNECTIONS_MAX
            && descriptors.allow(&*stream)
            && let Ok(peer) = stream.peer_addr()
            && let Ok(client) = clients.get(peer.ip(), Instant::now())
            && let Ok(place) = client.open_stream()
        {
            let is_scraper = config.scrapers.contains(&peer.ip().to_canonical());
            let routes = if is_scraper { &for_scrapers } else { &for_others };
            let conversation = converse(stream, client, [routes, &for_others].map(Router::clone));
            connections.spawn(async move { (conversation.await, place).0 });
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

/// A proxy that publishes the page has a scraper's address, if it is on this machine. nginx adds no
/// header by default, but asks HTTP/1.0 to close, which that does anyway.
fn is_passed_on<T>(request: &Request<T>) -> bool {
    let has = |name| request.headers().contains_key(name);
    PROXY_HEADERS.into_iter().any(has)
        || (request.version() == Version::HTTP_10 && has(CONNECTION.as_str()))
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    client: Arc<Client>,
    routes: [Router; 2],
) {
    let [direct, passed_on] = routes.map(TowerToHyperService::new);
    let service = service_fn(|request| {
        let routes = if is_passed_on(&request) { &passed_on } else { &direct };
        let answer = client.charge(1, Instant::now()).map(|()| routes.call(request));
        async move {
            Ok::<_, Infallible>(match answer {
                Ok(answer) => match timeout(PATIENCE, answer).await {
                    Ok(response) => response?,
                    Err(_) => StatusCode::REQUEST_TIMEOUT.into_response(),
                },
                Err(refusal) => {
                    let text = refusal.message().to_owned();
                    (StatusCode::TOO_MANY_REQUESTS, [(RETRY_AFTER, "1")], text).into_response()
                }
            })
        }
    });
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(PATIENCE).max_buf_size(HEAD_BYTES_MAX);
    // A broken connection is the client's concern.
    let _ = http.serve_connection(TokioIo::new(stream), service).await;
}
