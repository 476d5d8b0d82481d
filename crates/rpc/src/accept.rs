//! Accepting connections without running out of file descriptors, or giving them all to one client.
//!
//! tonic accepts until the process has none left, and then spins. A replica that cannot open its next file stops.

use std::io::{self, IoSlice};
use std::num::{NonZeroU16, NonZeroU32};
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::{Stream, stream};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::OwnedSemaphorePermit;
use tonic::transport::server::{Connected, TcpConnectInfo};

use crate::{Client, Clients};

/// The default for one client. A load generator needs a few dozen, and an office behind one address more.
pub const CONNECTIONS_PER_CLIENT: NonZeroU16 = NonZeroU16::new(1024).unwrap();

/// Whatever the setting, it takes this many clients to use up a node's connections.
const CLIENTS_TO_FILL: u64 = 4;
const FAILURE_PAUSE: Duration = Duration::from_millis(10);

/// A bound listener, and the connections that one client may hold on it.
pub struct Port {
    pub listener: TcpListener,
    pub per_client: NonZeroU16,
}

impl From<TcpListener> for Port {
    fn from(listener: TcpListener) -> Self {
        Self { listener, per_client: CONNECTIONS_PER_CLIENT }
    }
}

/// A socket that counts against its client until it closes.
pub(crate) struct Connection {
    socket: TcpStream,
    /// The client is held too, or it would be forgotten as idle, and its count with it.
    _place: Option<(Arc<Client>, OwnedSemaphorePermit)>,
}

struct Door {
    listener: TcpListener,
    descriptors: u64,
    clients: Clients,
}

/// The connections that there is room for. Others are closed at once, so that their callers try another node.
pub(crate) fn connections(port: Port) -> impl Stream<Item = io::Result<Connection>> {
    let descriptors = raise_descriptor_limit() / 4 * 3;
    let per_client = u64::from(port.per_client.get()).min(descriptors / CLIENTS_TO_FILL);
    let clients = Clients::with_rate(NonZeroU32::MAX, per_client as usize);
    let door = Door { listener: port.listener, descriptors, clients };
    stream::unfold(door, |door| async { Some((Ok(door.next().await), door)) })
}

impl Door {
    async fn next(&self) -> Connection {
        loop {
            match self.listener.accept().await.map(|(socket, _)| self.admit(socket)) {
                Ok(Ok(connection)) => return connection,
                Ok(Err(why)) => tracing::debug!(%why, "closed a new connection"),
                Err(_) => tokio::time::sleep(FAILURE_PAUSE).await,
            }
        }
    }

    fn admit(&self, socket: TcpStream) -> io::Result<Connection> {
        // A new descriptor takes the lowest free number, so the last quarter stays free for files.
        if socket.as_raw_fd() as u64 >= self.descriptors {
            return Err(io::Error::other("too many; raise the hard limit on open files"));
        }
        socket.set_nodelay(true)?;
        let peer = socket.peer_addr()?.ip();
        // The node's own address is shared by a whole local cluster, or by all behind a local proxy.
        if peer == socket.local_addr()?.ip() {
            return Ok(Connection { socket, _place: None });
        }
        let full = |_| io::Error::other("too many from its address; see `limits.connections`");
        let client = self.clients.get(peer, Instant::now()).map_err(full)?;
        let place = client.open_stream().map_err(full)?;
        Ok(Connection { socket, _place: Some((client, place)) })
    }
}

/// The soft limit is usually 1,024, and the hard one far more. Returns the limit in force.
fn raise_descriptor_limit() -> u64 {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

impl Connected for Connection {
    type ConnectInfo = TcpConnectInfo;

    fn connect_info(&self) -> TcpConnectInfo {
        self.socket.connect_info()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::pin::pin;

    use futures::StreamExt;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpSocket;

    use super::*;

    #[tokio::test]
    async fn one_address_gets_only_its_share_and_the_nodes_own_has_no_limit() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut accepted = pin!(connections(Port { listener, per_client: 2.try_into().unwrap() }));
        let mut next = async || accepted.next().await.unwrap().unwrap();
        let call_from = async |host| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
            socket.connect(address).await.unwrap()
        };
        let joins = |caller: &TcpStream, held: &Connection| {
            assert_eq!(held.connect_info().remote_addr(), caller.local_addr().ok());
        };

        let mut callers = Vec::new();
        for host in [2, 2, 2, 3, 1, 1, 1] {
            callers.push(call_from(host).await);
        }
        let mut held = Vec::new();
        for caller in [0, 1, 3, 4, 5, 6] {
            held.push(next().await);
            joins(&callers[caller], held.last().unwrap());
        }
        assert_eq!(callers[2].read(&mut [0]).await.unwrap(), 0);

        held.remove(0);
        joins(&call_from(2).await, &next().await);
    }
}
