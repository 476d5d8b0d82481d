//! Lets a browser reach a node's own port, with the usual TLS inside a WebSocket.
//!
//! The WebSocket ends in the node. So nothing is forwarded, and the limits count the browser's own
//! address. See `journal/browser_wallet.md`.

use std::future::poll_fn;
use std::io::{self, Cursor};
use std::net::{IpAddr, SocketAddr};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::{
    Callback, ErrorResponse, Request, Response,
};
use tokio_tungstenite::tungstenite::http::{StatusCode, Uri, header};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::{WebSocketStream, accept_hdr_async_with_config};
use veil_host::Socket;

use crate::traffic::Counted;

/// A message is read only once it is whole, so a long one would look like silence on a slow link.
const MESSAGE_BYTES_MAX: usize = 17 << 10;

/// Whose scripts may open a WebSocket.
#[derive(PartialEq)]
pub(crate) enum Pages {
    Any,
    /// Those that this machine serves. Otherwise any site could call a local cluster's nodes.
    Local,
}

/// What a WebSocket runs over.
pub(crate) trait Carrier: AsyncRead + AsyncWrite + Send + Sync + Unpin + 'static {
    fn socket(&self) -> &dyn Socket;
}

struct Tunnel<C> {
    stream: WebSocketStream<C>,
    unread: Cursor<Bytes>,
}

type Done<T = ()> = Poll<io::Result<T>>;

/// Whether a browser on this machine is calling over `ws`, which needs no public certificate.
pub(crate) async fn is_plain_and_local(socket: &dyn Socket) -> io::Result<bool> {
    // A handshake of TLS starts with byte 22, and that of a WebSocket with `GET`.
    Ok(socket.peer_addr()?.ip().to_canonical().is_loopback()
        && poll_fn(|context| socket.poll_peek(context)).await? == Some(b'G'))
}

/// Returns the bytes of the binary messages as a socket.
pub(crate) async fn accept(carrier: impl Carrier, pages: Pages) -> io::Result<Box<dyn Socket>> {
    let limits = WebSocketConfig::default()
        .max_message_size(Some(MESSAGE_BYTES_MAX))
        .max_frame_size(Some(MESSAGE_BYTES_MAX))
        .read_buffer_size(MESSAGE_BYTES_MAX)
        .write_buffer_size(0)
        .max_write_buffer_size(4 * MESSAGE_BYTES_MAX);
    let stream = Box::pin(accept_hdr_async_with_config(carrier, pages, Some(limits))).await;
    Ok(Box::new(Tunnel { stream: stream.map_err(io::Error::other)?, unread: Cursor::default() }))
}

impl Callback for Pages {
    fn on_request(self, request: &Request, response: Response) -> Result<Response, ErrorResponse> {
        let origin = request.headers().get(header::ORIGIN);
        let origin = origin.and_then(|origin| Uri::try_from(origin.as_bytes()).ok());
        if self == Self::Any || origin.as_ref().and_then(Uri::host).is_some_and(is_this_machine) {
            return Ok(response);
        }
        let mut refusal = ErrorResponse::new(Some("other sites' pages must use wss".into()));
        *refusal.status_mut() = StatusCode::FORBIDDEN;
        Err(refusal)
    }
}

fn is_this_machine(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

impl Carrier for Box<dyn Socket> {
    fn socket(&self) -> &dyn Socket {
        &**self
    }
}

impl Carrier for TlsStream<Counted<Box<dyn Socket>>> {
    fn socket(&self) -> &dyn Socket {
        &*self.get_ref().0.socket
    }
}

impl<C: Carrier> AsyncRead for Tunnel<C> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Done {
        while self.unread.position() == self.unread.get_ref().len() as u64 {
            match ready!(self.stream.poll_next_unpin(cx)).transpose().map_err(io::Error::other)? {
                Some(Message::Binary(bytes)) if !bytes.is_empty() => {
                    self.unread = Cursor::new(bytes)
                }
                // Firefox pings when its network has changed.
                Some(Message::Ping(_) | Message::Pong(_)) => {
                    cx.waker().wake_by_ref();
                    return Poll::Pending;
                }
                Some(Message::Close(_)) | None => return Poll::Ready(Ok(())),
                Some(_) => return Poll::Ready(Err(io::ErrorKind::InvalidData.into())),
            }
        }
        Pin::new(&mut self.unread).poll_read(cx, buffer)
    }
}

impl<C: Carrier> AsyncWrite for Tunnel<C> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Done<usize> {
        ready!(self.stream.poll_ready_unpin(cx)).map_err(io::Error::other)?;
        let bytes = &bytes[..bytes.len().min(MESSAGE_BYTES_MAX)];
        let sent = self.stream.start_send_unpin(Message::binary(bytes.to_vec()));
        Poll::Ready(sent.map(|()| bytes.len()).map_err(io::Error::other))
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Done {
        self.stream.poll_flush_unpin(cx).map_err(io::Error::other)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Done {
        self.stream.poll_close_unpin(cx).map_err(io::Error::other)
    }
}

impl<C: Carrier> Socket for Tunnel<C> {
    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.stream.get_ref().socket().local_addr()
    }

    fn peer_addr(&self) -> io::Result<SocketAddr> {
        self.stream.get_ref().socket().peer_addr()
    }

    fn descriptor(&self) -> Option<u64> {
        self.stream.get_ref().socket().descriptor()
    }
}
