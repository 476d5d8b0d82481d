//! A channel for browsers. Tonic's own does not compile without the operating system's sockets.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::{fmt, io};

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::StdError;
use tonic::codegen::http::{Request, Response, Uri};
use tower::Service;

type Attempt = Shared<BoxFuture<'static, Result<SendRequest<Body>, Arc<io::Error>>>>;

/// A connection that opens on first use and reopens by itself. Clones share it.
#[derive(Clone)]
pub struct Channel {
    origin: Uri,
    link: Arc<Mutex<Link>>,
}

struct Link {
    connect: Box<dyn FnMut() -> Attempt + Send>,
    latest: Option<Attempt>,
}

/// The part of tonic's `Endpoint` that is used here.
#[derive(Default)]
pub(crate) struct Endpoint {
    origin: Uri,
    stream_window: u32,
    connection_window: u32,
}

impl Endpoint {
    pub fn origin(self, origin: Uri) -> Self {
        Self { origin, ..self }
    }

    pub fn initial_stream_window_size(self, stream_window: u32) -> Self {
        Self { stream_window, ..self }
    }

    pub fn initial_connection_window_size(self, connection_window: u32) -> Self {
        Self { connection_window, ..self }
    }

    pub fn connect_with_connector_lazy<C>(self, mut connector: C) -> Channel
    where
        C: Service<Uri, Error = io::Error, Future: Send> + Send + 'static,
        C::Response: hyper::rt::Read + hyper::rt::Write + Send + Unpin,
    {
        let Self { origin, stream_window, connection_window } = self;
        let handshake = move |stream| async move {
            let mut settings = Builder::new(TokioExecutor::new());
            settings.initial_stream_window_size(stream_window);
            settings.initial_connection_window_size(connection_window);
            let (sender, connection) =
                settings.handshake(stream).await.map_err(io::Error::other)?;
            tokio::spawn(connection);
            Ok(sender)
        };
        let connect = Box::new(move || {
            connector.call(Uri::default()).and_then(handshake).map_err(Arc::new).boxed().shared()
        });
        Channel { origin, link: Arc::new(Mutex::new(Link { connect, latest: None })) }
    }
}

impl Link {
    fn attempt(&mut self) -> Attempt {
        let is_alive = |attempt: &Attempt| match attempt.peek() {
            Some(ended) => ended.as_ref().is_ok_and(|sender| !sender.is_closed()),
            None => true,
        };
        self.latest.clone().filter(is_alive).unwrap_or_else(|| {
            let attempt = (self.connect)();
            // It goes on without its caller, or a link would never open that is slower than each call.
            tokio::spawn(attempt.clone().map(drop));
            self.latest.insert(attempt).clone()
        })
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Incoming>;
    type Error = StdError;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Self::Error>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        let mut target = self.origin.clone().into_parts();
        let attempt = self.link.lock().attempt();
        Box::pin(async move {
            target.path_and_query = request.uri().path_and_query().cloned();
            *request.uri_mut() = Uri::from_parts(target)?;
            Ok(attempt.await.map_err(unreachable)?.send_request(request).await?)
        })
    }
}

/// As with tonic's channel, the source shows that no server has sent this status.
fn unreachable(cause: Arc<io::Error>) -> Status {
    let mut status = Status::unavailable(cause.to_string());
    status.set_source(cause);
    status
}

impl fmt::Debug for Channel {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.origin.fmt(f)
    }
}
