use std::io;
use std::net::SocketAddr;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite};

/// One end of a connection.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {
    /// This end's address.
    fn local_addr(&self) -> io::Result<SocketAddr>;

    /// The other end's address.
    fn peer_addr(&self) -> io::Result<SocketAddr>;

    /// The number of its file descriptor, if it uses one.
    fn descriptor(&self) -> Option<u64>;

    /// The next byte, which stays unread. `None` at the end, or if this kind of socket cannot tell.
    fn poll_peek(&self, _: &mut Context<'_>) -> Poll<io::Result<Option<u8>>> {
        Poll::Ready(Ok(None))
    }
}

/// A source of incoming connections.
pub trait Accept: Send + Sync {
    /// The address that was taken.
    fn local_addr(&self) -> io::Result<SocketAddr>;

    /// The next connection.
    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Box<dyn Socket>>>;
}

/// A bound port. Dropping it frees the port.
pub struct Listener(Box<dyn Accept>);

impl Listener {
    /// For a [`Host`](crate::Host).
    pub fn new(source: impl Accept + 'static) -> Self {
        Self(Box::new(source))
    }

    /// The address that was taken.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }

    /// Waits for the next connection.
    pub async fn accept(&mut self) -> io::Result<Box<dyn Socket>> {
        std::future::poll_fn(|context| self.0.poll_accept(context)).await
    }
}
