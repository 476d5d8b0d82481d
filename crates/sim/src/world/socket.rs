//! Sockets and listeners on the simulated network.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, IoSlice, Read};
use std::net::SocketAddr;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use veil_host::{Accept, Listener};

use super::network::{End, NETWORK, PipeId};
use super::{Machine, clock, identity, trace};

/// As the real sockets are set up.
const UNSENT_BYTES_MAX: usize = 128 << 10;
const CONNECT_RETRY: Duration = Duration::from_secs(1);

static PORTS: Mutex<BTreeMap<SocketAddr, UnboundedSender<Socket>>> = Mutex::new(BTreeMap::new());

/// It writes to this pipe, and reads from the opposite one.
struct Socket(PipeId);

struct Port {
    address: SocketAddr,
    callers: UnboundedReceiver<Socket>,
}

pub(super) fn listen(address: SocketAddr) -> io::Result<Listener> {
    let address = SocketAddr::new(identity::current().ip(), address.port());
    let (sender, callers) = unbounded_channel();
    let mut ports = PORTS.lock();
    if ports.get(&address).is_some_and(|earlier| !earlier.is_closed()) {
        return Err(ErrorKind::AddrInUse.into());
    }
    ports.insert(address, sender);
    Ok(Listener::new(Port { address, callers }))
}

pub(super) async fn connect(address: SocketAddr) -> io::Result<Box<dyn veil_host::Socket>> {
    let (caller, callee) = (identity::current(), Machine::at(address.ip()));
    let callee = callee.ok_or(ErrorKind::HostUnreachable)?;
    while !(crosses(caller, callee).await && crosses(callee, caller).await) {
        let _ = clock::sleep(CONNECT_RETRY).await;
    }
    let port = PORTS.lock().get(&address).filter(|port| !port.is_closed()).cloned();
    let port = port.ok_or(ErrorKind::ConnectionRefused)?;
    let id = NETWORK.lock().connect(caller, callee);
    let _ = port.send(Socket(id ^ 1));
    callee.wake();
    Ok(Box::new(Socket(id)))
}

/// Whether an empty packet gets through.
async fn crosses(from: Machine, to: Machine) -> bool {
    let arrival = NETWORK.lock().transmit(from, to, 0);
    let _ = clock::sleep(arrival - clock::now()).await;
    NETWORK.lock().is_passable(from, to)
}

impl Accept for Port {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(self.address)
    }

    fn poll_accept(&mut self, cx: &mut Context) -> Poll<io::Result<Box<dyn veil_host::Socket>>> {
        let socket =
            std::task::ready!(self.callers.poll_recv(cx)).ok_or(ErrorKind::NotConnected)?;
        Poll::Ready(Ok(Box::new(socket)))
    }
}

impl veil_host::Socket for Socket {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        Ok(SocketAddr::new(NETWORK.lock().pipe(self.0).from.ip(), 0))
    }

    fn peer_addr(&self) -> io::Result<SocketAddr> {
        Ok(SocketAddr::new(NETWORK.lock().pipe(self.0).to.ip(), 0))
    }

    fn descriptor(&self) -> Option<u64> {
        None
    }
}

impl AsyncRead for Socket {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (id, mut network) = (self.0 ^ 1, NETWORK.lock());
        let pipe = network.pipe(id);
        match (pipe.end, pipe.received.len().min(to.remaining())) {
            (Some(End::Reset), 0) => return Poll::Ready(Err(ErrorKind::ConnectionReset.into())),
            (None, 0) => {
                pipe.reader = Some(cx.waker().clone());
                return Poll::Pending;
            }
            (_, length) => {
                pipe.received.read_exact(to.initialize_unfilled_to(length))?;
                to.advance(length);
            }
        }
        network.send(id);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let mut network = NETWORK.lock();
        if network.pipe(self.0 ^ 1).end == Some(End::Reset) {
            return Poll::Ready(Err(ErrorKind::BrokenPipe.into()));
        }
        let pipe = network.pipe(self.0);
        let before = pipe.unsent.len();
        if before >= UNSENT_BYTES_MAX {
            pipe.writer = Some(cx.waker().clone());
            return Poll::Pending;
        }
        for slice in slices {
            trace::note((self.0, &**slice));
            pipe.unsent.extend(&**slice);
        }
        let written = pipe.unsent.len() - before;
        network.send(self.0);
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        let mut network = NETWORK.lock();
        network.pipe(self.0).last_word = Some(End::Closed);
        network.send(self.0);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        NETWORK.lock().close(self.0);
    }
}
