use std::{net::SocketAddr, time::Duration};

use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::transport::{Certificate, Server, ServerTlsConfig};

use crate::{Error, Identity, Port, accept, keyfile};

/// Calls in progress on one connection. Further calls wait at the client.
const STREAMS_MAX: u32 = 1024;
/// How long calls may run on after shutdown. Watch streams never end by themselves.
const DRAIN_TIME: Duration = Duration::from_millis(500);

/// Takes `address`, so that a node can fail on a busy port before it opens its data.
pub async fn bind(address: SocketAddr) -> Result<TcpListener, Error> {
    TcpListener::bind(address).await.map_err(|cause| Error::Listen { address, cause })
}

/// Serves `routes` on `address` until `shutdown`.
///
/// Callers need no certificate, but one that is presented must come from the node's own authority. Methods that
/// are not public check it with [`require_role`](crate::require_role).
pub async fn serve(
    address: SocketAddr,
    identity: &Identity,
    routes: Routes,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    serve_on(bind(address).await?, identity, routes, shutdown).await
}

/// [`serve`] on a listener that is already bound.
pub async fn serve_on(
    port: impl Into<Port>,
    identity: &Identity,
    routes: Routes,
    shutdown: CancellationToken,
) -> Result<(), Error> {
    let tls = ServerTlsConfig::new()
        .identity(identity.load()?)
        .client_ca_root(Certificate::from_pem(keyfile::read_bytes(&identity.authority)?))
        .client_auth_optional(true)
        .timeout(crate::HANDSHAKE_TIMEOUT);
    let serving = Server::builder()
        .tls_config(tls)?
        .http2_keepalive_interval(Some(crate::KEEPALIVE_INTERVAL))
        .http2_keepalive_timeout(Some(crate::KEEPALIVE_TIMEOUT))
        .initial_stream_window_size(crate::STREAM_WINDOW_BYTES)
        .initial_connection_window_size(crate::CONNECTION_WINDOW_BYTES)
        .max_frame_size(crate::FRAME_BYTES)
        .max_concurrent_streams(STREAMS_MAX)
        // A node that wakes from a pause finds every call that its clients gave up on. By default, more than 20
        // of those close the connection.
        .http2_max_pending_accept_reset_streams(Some(STREAMS_MAX as usize))
        .add_routes(routes)
        .serve_with_incoming_shutdown(accept::connections(port.into()), shutdown.cancelled());
    let drained = async {
        shutdown.cancelled().await;
        tokio::time::sleep(DRAIN_TIME).await;
    };
    tokio::select! {
        served = serving => Ok(served?),
        () = drained => Ok(()),
    }
}
