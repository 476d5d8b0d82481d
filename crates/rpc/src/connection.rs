//! Serving one connection.

use std::error::Error;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper::{Request, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::service::Routes;
use tower::ServiceExt;
use veil_host::Socket;

use crate::accept::Caller;
use crate::acceptor::Acceptor;
use crate::liveness::{Patience, TICK, Watched};
use crate::memory::{Account, Direction, Held, hoards, meter_answer, meter_request};
use crate::peer::{Judge, Peer};

/// Calls in progress on one connection. Further calls wait at the client.
const STREAMS_MAX: u32 = 1024;
/// What a caller with no certificate can make the node buffer of its requests, on one connection.
const PUBLIC_WINDOW_BYTES: u32 = 2 << 20;
/// Pings only prompt other people's clients to speak. [`Watched`] does the judging.
const PING_TIMEOUT: Duration = Duration::from_hours(24 * 365);

#[derive(Clone)]
pub(crate) struct Server {
    pub tls: Arc<Acceptor>,
    pub routes: Routes,
    pub held: Arc<Held>,
    pub shutdown: CancellationToken,
}

impl Server {
    pub async fn converse(self, socket: Box<dyn Socket>, caller: Caller) {
        if let Err(error) = self.serve(socket, &caller).await {
            tracing::debug!(%error, "a connection failed");
        }
    }

    async fn serve(
        self,
        socket: Box<dyn Socket>,
        caller: &Caller,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let stream = timeout(crate::HANDSHAKE_TIMEOUT, Box::pin(self.tls.accept(socket))).await??;
        let traffic = stream.get_ref().0.traffic.clone();
        let peer = match stream.get_ref().1.peer_certificates() {
            Some(chain) => Some(Peer::admit(Judge::Node(self.tls.files.clone()), chain).await?),
            None => None,
        };
        let certified = peer.as_ref().map(Peer::certified);
        let binding = crate::Binding::of(stream.get_ref().1)?;
        let public = certified.is_none();
        let [requests, answers] = [Direction::Requests, Direction::Answers].map(|direction| {
            Account::new(direction, self.held.clone(), caller.client.held.clone())
        });

        let calls = service_fn(|mut request: Request<Incoming>| {
            request.extensions_mut().insert(caller.addresses.clone());
            request.extensions_mut().insert(caller.socket);
            request.extensions_mut().insert(certified.clone());
            request.extensions_mut().insert(binding);
            request.extensions_mut().insert(answers.clone());
            let (routes, requests, answers) =
                (self.routes.clone(), requests.clone(), answers.clone());
            async move {
                let (head, body) = request.map(Body::new).into_parts();
                let call = |body| routes.oneshot(Request::from_parts(head, body));
                if !public {
                    return call(body).await;
                }
                match meter_request(&requests, body) {
                    Ok(body) => meter_answer(answers, call(body)).await,
                    Err(no_room) => Ok(no_room.into_http()),
                }
            }
        });
        let patience = if public { Patience::PUBLIC } else { Patience::NODE };
        let stream = TokioIo::new(Watched::new(stream, traffic.clone(), patience).with_peer(peer));
        let mut connection = pin!(settings(public).serve_connection(stream, calls));
        let hoarding = hoards(&answers, &traffic, PUBLIC_WINDOW_BYTES as usize);
        tokio::select! {
            biased;
            ended = connection.as_mut() => return Ok(ended?),
            () = hoarding, if public => return Err("the client does not read its answers".into()),
            () = self.shutdown.cancelled() => connection.as_mut().graceful_shutdown(),
        }
        Ok(connection.await?)
    }
}

fn settings(public: bool) -> Builder<TokioExecutor> {
    let (stream_window, connection_window) = match public {
        true => (PUBLIC_WINDOW_BYTES / 4, PUBLIC_WINDOW_BYTES),
        false => (crate::STREAM_WINDOW_BYTES, crate::CONNECTION_WINDOW_BYTES),
    };
    let mut settings = Builder::new(TokioExecutor::new());
    settings
        .timer(TokioTimer::new())
        .auto_date_header(false)
        .keep_alive_interval(TICK)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_stream_window_size(stream_window)
        .initial_connection_window_size(connection_window)
        .max_concurrent_streams(STREAMS_MAX)
        // A node that wakes from a pause finds every call that its clients gave up on. By default, more than 20
        // of those close the connection.
        .max_pending_accept_reset_streams(STREAMS_MAX as usize);
    settings
}
