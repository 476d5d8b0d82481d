use std::future::ready;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::OptionFuture;
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use tokio::time::timeout;
use tokio_rustls::client::TlsStream;
use tonic::Status;
use tonic::body::Body;
use tonic::client::GrpcService;
use tonic::codegen::http::{Request, Uri};
#[cfg(unix)]
use tonic::transport::Endpoint;
use veil_host::Socket;

#[cfg(target_family = "wasm")]
use crate::browser_channel::Endpoint;
use crate::liveness::{Patience, Watched, has_moved};
use crate::peer::{Judge, Peer};
use crate::tls_files::TlsFiles;
use crate::traffic::{Counted, Traffic};
use crate::{Binding, Channel, Error, Handshake, Identity, NodeUrl, Route, tls};

/// A browser opens its WebSockets in turn, with two more handshakes, and pauses after failures.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(if cfg!(unix) { 2 } else { 10 });

type Stream = TlsStream<Counted<Box<dyn Socket>>>;

/// A connection to `url` that opens on first use and reopens by itself. Clones share it.
///
/// Public methods need no `identity`. Must be called inside a Tokio runtime.
pub fn channel(url: &NodeUrl, identity: Option<&Identity>) -> Result<Channel, Error> {
    Route::new(url).channel(identity)
}

/// A public channel that has connected, and has sent nothing yet. Once its one connection has closed,
/// every call fails.
pub async fn connect_once(url: &NodeUrl) -> Result<(Channel, Handshake), Status> {
    let unreachable =
        |cause: &dyn std::fmt::Display| Status::unavailable(format!("{url:?}: {cause}"));
    let connected = connect(Route::new(url), None, Arc::default()).await;
    let (connection, handshake) = connected.map_err(|error| unreachable(&error))?;
    let mut connection = Some(connection);
    let connector = tower::service_fn(move |_| {
        ready(connection.take().ok_or_else(|| io::Error::other("its connection has closed")))
    });
    let endpoint = endpoint(url).map_err(|error| unreachable(&error))?;
    Ok((endpoint.connect_with_connector_lazy(connector), handshake))
}

/// A [`channel`] to a machine whose certificate may have been revoked. Tell it nothing private, and
/// believe nothing that it says.
#[cfg(unix)]
pub fn channel_to_revoked(url: &NodeUrl, identity: &Identity) -> Result<Channel, Error> {
    let (route, own) = (Route::new(url), Some(TlsFiles::of(identity)?));
    let connector = tower::service_fn(move |_| {
        let stream = shake_hands(route.clone(), own.clone(), Arc::default());
        stream.map_ok(TokioIo::new)
    });
    Ok(endpoint(url)?.connect_with_connector_lazy(connector))
}

/// A [`channel`] whose connections add to `traffic`.
pub(crate) fn counted_channel(
    route: &Route,
    identity: Option<&Identity>,
    traffic: Arc<Traffic>,
) -> Result<Channel, Error> {
    let url = route.url();
    let own = identity.map(TlsFiles::of).transpose()?;
    // This only reports bad files early. Each connection reads the files again, as they may have
    // been renewed.
    if !route.is_vacant() {
        tls::connector(url.authority(), own.as_ref().map(|files| files.latest().chain_and_key()))?;
    }
    let node = route.clone();
    let connector = tower::service_fn(move |_| {
        connect(node.clone(), own.clone(), traffic.clone()).map_ok(|(connection, _)| connection)
    });
    Ok(endpoint(&url)?.connect_with_connector_lazy(connector))
}

fn endpoint(url: &NodeUrl) -> Result<Endpoint, Error> {
    let origin =
        Uri::builder().scheme("https").authority(url.address()).path_and_query("/").build();
    // With "https" here, tonic would add TLS of its own.
    #[cfg(unix)]
    let endpoint = Endpoint::from_shared(format!("http://{}", url.address()))?;
    #[cfg(target_family = "wasm")]
    let endpoint = Endpoint::default();
    let endpoint = endpoint
        .origin(origin.expect("a node's URL has a valid address"))
        .initial_stream_window_size(crate::STREAM_WINDOW_BYTES)
        .initial_connection_window_size(crate::CONNECTION_WINDOW_BYTES);
    Ok(endpoint)
}

async fn shake_hands(
    route: Route,
    own: Option<Arc<TlsFiles>>,
    traffic: Arc<Traffic>,
) -> io::Result<Stream> {
    let mut moves = route.url.subscribe();
    if route.is_vacant() {
        return Err(io::Error::other("its group has no such member"));
    }
    let url = moves.borrow().clone();
    let socket = tokio::select! {
        socket = timeout(CONNECT_TIMEOUT, veil_host::connect(url.address())) => socket,
        _ = moves.changed() => return Err(has_moved()),
    };
    let socket = socket.map_err(io::Error::from).flatten();
    let socket = Counted::new(socket.inspect_err(|_| route.note_attempt(true))?, traffic);
    let contents = OptionFuture::from(own.map(TlsFiles::current)).await;
    let tls = tls::connector(url.authority(), contents.map(|own| own.chain_and_key()))
        .map_err(io::Error::other)?;
    let name = ServerName::try_from(url.role().certificate_name()).map_err(io::Error::other)?;
    let stream = timeout(crate::HANDSHAKE_TIMEOUT, tls.connect(name, socket)).await;
    // Something else may have taken the address of a node that has moved or left.
    route.note_attempt(!matches!(stream, Ok(Ok(_))));
    stream?
}

async fn connect(
    route: Route,
    own: Option<Arc<TlsFiles>>,
    traffic: Arc<Traffic>,
) -> io::Result<(TokioIo<Watched<Stream>>, Handshake)> {
    let moves = route.url.subscribe();
    let judge = own.clone().map_or(Judge::Client(moves.borrow().authority()), Judge::Node);
    let stream = shake_hands(route, own, traffic.clone()).await?;
    let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
    let peer = Peer::admit(judge, chain).await?;
    let binding = Binding::of(stream.get_ref().1).map_err(io::Error::other)?;
    let handshake = Handshake { binding, name: peer.certified().name.to_string() };
    let watched = Watched::new(stream, traffic, Patience::NODE).with_peer(Some(peer)).until(moves);
    Ok((TokioIo::new(watched), handshake))
}

/// Whether the node, of any role, answers a call. A paused process still accepts connections.
pub async fn answers(mut channel: Channel) -> bool {
    std::future::poll_fn(|context| channel.poll_ready(context)).await.is_ok()
        && channel.call(Request::new(Body::empty())).await.is_ok()
}

impl Route {
    /// A [`channel`](crate::channel) that follows the node.
    pub fn channel(&self, identity: Option<&Identity>) -> Result<Channel, Error> {
        counted_channel(self, identity, Arc::default())
    }
}
