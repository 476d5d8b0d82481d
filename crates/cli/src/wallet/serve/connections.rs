//! Accepting connections, so that callers without the token cannot crowd out the one that has it.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::Router;
use axum::http::HeaderMap;
use futures::future::BoxFuture;
use hyper::body::{Body, Incoming};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, sleep_until, timeout};
use veil_wallet::trader::Trader;
use veil_wallet::{Daemon, Error};
use veil_wallet_api::calls::{Limited, Origin};

use super::arrivals::{self, Arrival, LOOK_PERIOD, last_heard};
use super::connection_quotas::{ConnectionQuotas, CountedConnection};
use super::sessions::{Session, Sessions};

/// Well under the usual limit of 1,024 open files. Past it, the oldest is closed.
const STRANGERS_MAX: usize = 256;
/// Even then, each has this long to show the token.
const STRANGER_PATIENCE: Duration = Duration::from_millis(100);

/// Among the extensions of each request.
#[derive(Clone)]
pub struct Caller {
    connected: Instant,
    /// When the request reached this machine.
    arrived: Arrival,
    quotas: ConnectionQuotas,
    counted: Arc<OnceLock<CountedConnection>>,
    has_token: Arc<AtomicBool>,
    socket: RawFd,
    sessions: Sessions,
}

pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let (mut connections, routes) = (JoinSet::new(), TowerToHyperService::new(routes));
    let mut strangers = VecDeque::<(Caller, Instant, AbortHandle)>::new();
    let sessions = Sessions::default();
    let quotas = ConnectionQuotas::default();
    let mut empty_at = Instant::now();
    loop {
        while connections.try_join_next().is_some() {}
        strangers
            .retain(|(caller, _, task)| !caller.has_token.load(Relaxed) && !task.is_finished());
        if strangers.len() >= STRANGERS_MAX
            && let Some((oldest, accepted, task)) = strangers.pop_front()
        {
            sleep_until((accepted + STRANGER_PATIENCE).into()).await;
            if !oldest.has_token.load(Relaxed) {
                task.abort();
            }
        }
        arrivals::look(listener.as_raw_fd(), &mut empty_at);
        let Ok(accepted) = timeout(LOOK_PERIOD, listener.accept()).await else { continue };
        let Ok((stream, _)) = accepted else {
            sleep(STRANGER_PATIENCE).await;
            continue;
        };
        let _ = stream.set_nodelay(true);
        let socket = stream.as_raw_fd();
        let connected = last_heard(socket);
        let (has_token, sessions) = (Arc::default(), sessions.clone());
        let (quotas, counted) = (quotas.clone(), Arc::default());
        let arrived = Arrival { earliest: connected, latest: connected };
        let caller = Caller { connected, arrived, quotas, counted, has_token, socket, sessions };
        let (reader, writer) = stream.into_split();
        let (reader, dater) = arrivals::watch(reader, empty_at, caller.counted.clone());
        let stream = tokio::io::join(reader, writer);
        let (routes, its, dater) = (routes.clone(), caller.clone(), RefCell::new(dater));
        let service = service_fn(move |mut request: hyper::Request<Incoming>| {
            let arrived = dater.borrow_mut().date(request.body().size_hint().exact());
            let caller = Caller { arrived, ..its.clone() };
            request.extensions_mut().insert::<Arc<dyn Origin>>(Arc::new(caller.clone()));
            request.extensions_mut().insert(caller);
            routes.call(request)
        });
        let served = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        strangers.push_back((caller, Instant::now(), connections.spawn(served.with_upgrades())));
    }
}

impl Caller {
    /// Turns cancel on disconnect on, for the feed that this connection is to become.
    pub async fn open_session(
        &self,
        daemon: &Daemon,
        headers: &HeaderMap,
    ) -> Result<Session, Error> {
        self.sessions.open(daemon, self.socket, headers).await
    }

    /// Whether this connection counts, or can be counted, within the quota of a `limited` token.
    pub fn fits_quota(&self, limited: &Limited) -> bool {
        self.counted.get().is_some()
            || self
                .quotas
                .take(limited.permit.id)
                .is_some_and(|counted| self.counted.set(counted).is_ok())
    }

    pub fn note_token(&self) {
        self.has_token.store(true, Relaxed);
    }
}

impl Origin for Caller {
    fn dated<'a>(&'a self, trader: &'a Trader, headers: &'a HeaderMap) -> BoxFuture<'a, Trader> {
        Box::pin(async move {
            let Arrival { earliest, latest } = self.arrived;
            let (since, feed) = self.sessions.feed_of(headers, self.connected, latest).await;
            trader.for_call(latest, since, feed).waiting_since(earliest)
        })
    }
}
