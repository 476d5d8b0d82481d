//! The worker's WebSockets, as streams of bytes.

use std::collections::BTreeMap;
use std::io::{self, Cursor};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};
use veil_host::Socket;
use wasm_bindgen::prelude::wasm_bindgen;

use crate::host;

/// Within what a node takes.
const MESSAGE_BYTES_MAX: usize = 16 << 10;
/// A socket is read in each turn, so only one that has been given up falls this far behind.
const UNREAD_MESSAGES_MAX: usize = 1024;
/// A browser does not say when a socket has room again.
const ROOM_POLL: Duration = Duration::from_millis(10);

static SOCKETS: Mutex<BTreeMap<u32, mpsc::Sender<Vec<u8>>>> = Mutex::new(BTreeMap::new());

struct Tunnel {
    number: u32,
    arrived: mpsc::Receiver<Vec<u8>>,
    unread: Cursor<Vec<u8>>,
    pause: Pin<Box<Sleep>>,
}

/// Tells a socket what has arrived. Its first message is empty, and says that it is open. `None` is its end.
#[wasm_bindgen]
pub fn deliver(socket: u32, bytes: Option<Vec<u8>>) {
    let mut sockets = SOCKETS.lock();
    if sockets.get(&socket).zip(bytes).is_none_or(|(reader, bytes)| reader.try_send(bytes).is_err())
    {
        sockets.remove(&socket);
    }
}

pub fn dial(address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    let number = NEXT.fetch_add(1, Ordering::Relaxed);
    let (sender, arrived) = mpsc::channel(UNREAD_MESSAGES_MAX);
    SOCKETS.lock().insert(number, sender);
    let pause = Box::pin(sleep(Duration::ZERO));
    let mut tunnel = Tunnel { number, arrived, unread: Cursor::default(), pause };
    host::open_socket(number, address);
    Box::pin(async move {
        // A browser does not tell a script why.
        let refused = || io::Error::other("the browser could not connect");
        tunnel.arrived.recv().await.ok_or_else(refused)?;
        Ok(Box::new(tunnel) as _)
    })
}

impl AsyncRead for Tunnel {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        while self.unread.position() == self.unread.get_ref().len() as u64 {
            match ready!(self.arrived.poll_recv(context)) {
                Some(bytes) => self.unread = Cursor::new(bytes),
                None => return Poll::Ready(Ok(())),
            }
        }
        Pin::new(&mut self.unread).poll_read(context, buffer)
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.arrived.is_closed() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let bytes = &bytes[..bytes.len().min(MESSAGE_BYTES_MAX)];
        while !bytes.is_empty() && !host::send(self.number, bytes) {
            self.pause.set(sleep(ROOM_POLL));
            ready!(self.pause.as_mut().poll(context));
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

impl Socket for Tunnel {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn peer_addr(&self) -> io::Result<SocketAddr> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn descriptor(&self) -> Option<u64> {
        None
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        deliver(self.number, None);
        host::close_socket(self.number);
    }
}
