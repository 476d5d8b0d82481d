//! Accepting connections, so that callers without the token cannot crowd out the one that has it.

use std::cell::Cell;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, sleep_until};
use veil_wallet::trader::Trader;
use veil_wallet::{Daemon, Error};

use super::limits::Limited;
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
    arrived: Instant,
    has_token: Arc<AtomicBool>,
    socket: RawFd,
    sessions: Sessions,
}

/// The desk, for a call whose deadline counts from its arrival, and which keeps to its token's limits.
pub struct Arrived(pub Trader);

pub async fn serve(listener: TcpListener, routes: Router) -> Infallible {
    let (mut connections, routes) = (JoinSet::new(), TowerToHyperService::new(routes));
    let mut strangers = VecDeque::<(Caller, Instant, AbortHandle)>::new();
    let sessions = Sessions::default();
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
        let Ok((stream, _)) = listener.accept().await else {
            sleep(STRANGER_PATIENCE).await;
            continue;
        };
        let _ = stream.set_nodelay(true);
        let socket = stream.as_raw_fd();
        let connected = last_heard(socket);
        let (has_token, sessions) = (Arc::default(), sessions.clone());
        let caller = Caller { connected, arrived: connected, has_token, socket, sessions };
        let (routes, its, arrived) = (routes.clone(), caller.clone(), Cell::new(connected));
        let service = service_fn(move |mut request: hyper::Request<_>| {
            // The kernel's ticks must not put a call before the one that it has followed.
            arrived.set(last_heard(socket).max(arrived.get()));
            request.extensions_mut().insert(Caller { arrived: arrived.get(), ..its.clone() });
            routes.call(request)
        });
        let served = http1::Builder::new().serve_connection(TokioIo::new(stream), service);
        strangers.push_back((caller, Instant::now(), connections.spawn(served.with_upgrades())));
    }
}

/// A cancel or a session's end may have come while a caller waited for a daemon that was paused.
fn last_heard(socket: RawFd) -> Instant {
    Instant::now() - veil_host::TcpState::of(socket).age_of_last_data
}

impl Caller {
    /// Turns cancel on disconnect on, for the feed that this connection is to become.
    pub async fn open_session(&self, daemon: &Daemon) -> Result<Session, Error> {
        self.sessions.open(daemon, self.socket).await
    }

    pub fn note_token(&self) {
        self.has_token.store(true, Relaxed);
    }
}

impl FromRequestParts<Daemon> for Arrived {
    type Rejection = <Extension<Caller> as FromRequestParts<Daemon>>::Rejection;

    async fn from_request_parts(
        parts: &mut Parts,
        daemon: &Daemon,
    ) -> Result<Self, Self::Rejection> {
        let Extension(caller) = Extension::<Caller>::from_request_parts(parts, daemon).await?;
        caller.sessions.catch_up().await;
        let trader = daemon.trader().for_call(caller.arrived, caller.connected);
        Ok(Self(match parts.extensions.get::<Limited>() {
            Some(limited) => trader.limited_by(limited.permit.clone()),
            None => trader,
        }))
    }
}
