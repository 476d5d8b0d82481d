//! Whose allowance a request is charged to, so that a page's visitors never use up a health check's.

use std::net::IpAddr;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use axum::http::header::CONNECTION;
use axum::http::{Request, Version};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veil_rpc::Clients;

use crate::Config;
use crate::places::{Place, Places};

/// The most connections from all unknown addresses together. It is well under the usual limit of
/// 1,024 open files, which the node's real work needs.
const CONNECTIONS_MAX: usize = 256;
const CONNECTIONS_PER_CLIENT: usize = 64;
/// The proxies and the scrapers share this limit, because one address may be both.
const KNOWN_CONNECTIONS_MAX: usize = 384;
/// The proxies' requests that may wait for an answer at once. The other connections are left for checks.
const PROXIED_REQUESTS_MAX: usize = KNOWN_CONNECTIONS_MAX - CONNECTIONS_PER_CLIENT;
/// A proxy may ask as much as this many clients.
const CLIENTS_PER_PROXY: NonZeroU32 = NonZeroU32::new(20).unwrap();
const CHECKS: [&str; 4] = ["/health", "/ready", "/release", "/metrics"];
const PROXY_HEADERS: [&str; 5] =
    ["forwarded", "via", "x-forwarded-for", "x-forwarded-proto", "x-real-ip"];

pub struct Allowances {
    config: Config,
    checks: Clients,
    visitors: Clients,
    proxies: Clients,
    connections: Places,
    known_connections: Places,
    proxied_requests: Arc<Semaphore>,
}

impl Allowances {
    pub fn new(config: Config) -> Self {
        let rate = config.requests_per_second;
        Self {
            checks: Clients::with_rate(rate, 0),
            visitors: Clients::with_rate(rate, CONNECTIONS_PER_CLIENT),
            proxies: Clients::with_rate(rate.saturating_mul(CLIENTS_PER_PROXY), 0),
            connections: Places::new(CONNECTIONS_MAX),
            known_connections: Places::new(KNOWN_CONNECTIONS_MAX),
            proxied_requests: Arc::new(Semaphore::new(PROXIED_REQUESTS_MAX)),
            config,
        }
    }

    /// A connection's place, and its share of its client's limit. `None` if there is no room for it.
    pub fn connect(&self, peer: IpAddr) -> Option<(Arc<Place>, impl Send + use<>)> {
        if self.config.proxies.contains(&peer) || self.config.scrapers.contains(&peer) {
            return Some((self.known_connections.take()?, None));
        }
        let client = self.visitors.get(peer, Instant::now()).ok()?;
        let own = client.open_stream().ok()?;
        Some((self.connections.take()?, Some((client, own))))
    }

    /// The result is to be kept until the request has been answered. The error says why it is refused.
    pub fn charge<T>(
        &self,
        peer: IpAddr,
        request: &Request<T>,
    ) -> Result<Option<OwnedSemaphorePermit>, String> {
        let now = Instant::now();
        let charge = |clients: &Clients, address| {
            let charged = clients.get(address, now).and_then(|client| client.charge(1, now));
            charged.map_err(|refusal| refusal.message().to_owned())
        };
        if CHECKS.contains(&request.uri().path()) && !is_passed_on(request) {
            return charge(&self.checks, peer).map(|()| None);
        }
        if !self.config.proxies.contains(&peer) {
            return charge(&self.visitors, peer).map(|()| None);
        }
        visitor_of(request).map_or(Ok(()), |visitor| charge(&self.visitors, visitor))?;
        charge(&self.proxies, peer)?;
        let place = self.proxied_requests.clone().try_acquire_owned();
        place.map(Some).map_err(|_| "too many visitors are waiting; try again in 1 s".into())
    }
}

/// A proxy that publishes the page has a scraper's address, if it is on this machine. nginx adds no
/// header by default, but asks HTTP/1.0 to close, which that does anyway.
pub fn is_passed_on<T>(request: &Request<T>) -> bool {
    let has = |name| request.headers().contains_key(name);
    PROXY_HEADERS.into_iter().any(has)
        || (request.version() == Version::HTTP_10 && has(CONNECTION.as_str()))
}

/// The proxy adds the last address. A visitor can make up those before it.
fn visitor_of<T>(request: &Request<T>) -> Option<IpAddr> {
    let last_line = request.headers().get_all("x-forwarded-for").iter().next_back()?;
    last_line.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()
}
