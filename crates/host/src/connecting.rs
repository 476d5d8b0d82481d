//! Opens sockets, real or simulated.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::task::{Context, Poll};

use tokio::io::ReadBuf;
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::simulated::HOST;
use crate::socket::{Accept, Listener, Socket};

/// What the kernel takes from a writer beyond what it can send. With its default of megabytes, an
/// urgent message would wait behind all of them on a slow link.
#[cfg(target_os = "linux")]
pub(crate) const UNSENT_BYTES_MAX: u32 = 128 << 10;
/// The connections that may wait to be accepted.
const BACKLOG: u32 = 1024;

/// Connects to `address`, which is `HOST:PORT`.
pub async fn connect(address: &str) -> io::Result<Box<dyn Socket>> {
    match HOST.get() {
        Some(host) => host.connect(address).await,
        None => prepare(TcpStream::connect(address).await?),
    }
}

/// Takes `address`. `[::]` stands for every interface, of IPv4 too.
pub async fn listen(address: SocketAddr) -> io::Result<Listener> {
    match HOST.get() {
        Some(host) => host.listen(address),
        None if address.ip() == Ipv6Addr::UNSPECIFIED => {
            listen_everywhere(address.port()).await.map(Listener::new)
        }
        None => TcpListener::bind(address).await.map(Listener::new),
    }
}

async fn listen_everywhere(port: u16) -> io::Result<TcpListener> {
    // A kernel without IPv6 has only the other family's interfaces.
    let Ok(socket) = TcpSocket::new_v6() else {
        return TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await;
    };
    socket2::SockRef::from(&socket).set_only_v6(false)?;
    socket.set_reuseaddr(true)?;
    socket.bind((Ipv6Addr::UNSPECIFIED, port).into())?;
    socket.listen(BACKLOG)
}

pub(crate) fn prepare(stream: TcpStream) -> io::Result<Box<dyn Socket>> {
    stream.set_nodelay(true)?;
    // A failure is ignored, because some sandboxes do not have the option.
    #[cfg(target_os = "linux")]
    let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX);
    Ok(Box::new(stream))
}

impl Socket for TcpStream {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }

    fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.peer_addr()
    }

    fn descriptor(&self) -> Option<u64> {
        self.as_raw_fd().try_into().ok()
    }

    fn poll_peek(&self, context: &mut Context<'_>) -> Poll<io::Result<Option<u8>>> {
        let mut byte = [0];
        let peeked = self.poll_peek(context, &mut ReadBuf::new(&mut byte));
        peeked.map_ok(|length| (length > 0).then_some(byte[0]))
    }
}

impl Accept for TcpListener {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.local_addr()
    }

    fn poll_accept(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Box<dyn Socket>>> {
        TcpListener::poll_accept(self, context).map(|accepted| prepare(accepted?.0))
    }
}
