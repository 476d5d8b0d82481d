//! Bounding the memory that holds answers which their clients have not read.
//!
//! An answer counts from when it is encoded until it has gone to the socket. A client that is over
//! its share has new calls refused and its streams paused. One that holds half its share and
//! reads nothing is cut off.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::Frame;
use hyper::Response;
use tokio::time::{Sleep, sleep};
use tonic::Status;
use tonic::body::Body;

use crate::Client;
use crate::liveness::{BULK_BYTES, TICK};
use crate::traffic::Traffic;

/// What all of a node's clients may hold together.
const NODE_BYTES: usize = 512 << 20;
/// A client's share is this fraction of what is left of that, so some is always left for the next.
const SHARES: usize = 8;
/// The least share, so that small answers are given however many clients hoard.
const LEAN_SHARE_BYTES: usize = 256 << 10;
/// An answer up to this size is never dropped, as it may report that something was done.
const SMALL_BYTES: usize = 64 << 10;
/// What a call's buffers cost beside a piece of its answer.
const OVERHEAD_BYTES: usize = 8 << 10;
const STALLED_TICKS_MAX: u32 = 5;
const RECHECK_PAUSE: Duration = Duration::from_millis(10);

/// The bytes held for all of a node's clients.
pub(crate) type Unread = AtomicUsize;

/// The bytes held for one connection.
pub(crate) struct Account {
    node: Arc<Unread>,
    client: Arc<Client>,
    own: AtomicUsize,
}

/// Counts until it is dropped.
struct Charge {
    account: Arc<Account>,
    bytes: usize,
}

impl Account {
    pub fn new(node: Arc<Unread>, client: Arc<Client>) -> Arc<Self> {
        Arc::new(Self { node, client, own: AtomicUsize::new(0) })
    }

    fn counters(&self) -> [&AtomicUsize; 3] {
        [&self.node, &self.client.unread_bytes, &self.own]
    }

    fn charge(self: &Arc<Self>, bytes: usize) -> Charge {
        self.counters().iter().for_each(|counter| _ = counter.fetch_add(bytes, Relaxed));
        Charge { account: self.clone(), bytes }
    }

    fn share(&self) -> usize {
        (NODE_BYTES.saturating_sub(self.node.load(Relaxed)) / SHARES).max(LEAN_SHARE_BYTES)
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        self.client.unread_bytes.load(Relaxed) + bytes < self.share()
    }

    /// Makes `call` if there is room, and counts its answer.
    pub async fn meter(
        self: Arc<Self>,
        call: impl Future<Output = Result<Response<Body>, Infallible>>,
    ) -> Result<Response<Body>, Infallible> {
        if !self.has_room_for(0) {
            return Ok(no_room().into_http());
        }
        let metered = |body| Metered { body, account: self, polled: false, paused: None };
        Ok(call.await?.map(metered).map(Body::new))
    }

    /// Returns once the connection should be closed. One that is stalled also counts for `requests`
    /// bytes, because its calls may have stopped reading too.
    pub async fn hoards(self: &Arc<Self>, traffic: &Traffic, requests: usize) {
        let (mut stalled_ticks, mut stalled) = (0, None::<Charge>);
        while stalled_ticks < STALLED_TICKS_MAX || self.has_room_for(self.share() / 2) {
            let before = traffic.written.load(Relaxed);
            let held = || self.own.load(Relaxed) > stalled.as_ref().map_or(0, |it| it.bytes);
            let held_before = held();
            sleep(TICK).await;
            if held_before && held() && traffic.written.load(Relaxed) - before < BULK_BYTES {
                stalled_ticks += 1;
                stalled.get_or_insert_with(|| self.charge(requests));
            } else {
                (stalled_ticks, stalled) = (0, None);
            }
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account
            .counters()
            .iter()
            .for_each(|counter| _ = counter.fetch_sub(self.bytes, Relaxed));
    }
}

fn no_room() -> Status {
    Status::resource_exhausted("too many answers are unread; read them, or try again in 1 s")
}

/// HTTP/2 drops this once it has written the last byte.
struct Charged {
    data: Bytes,
    _charge: Charge,
}

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.data
    }
}

struct Metered {
    body: Body,
    account: Arc<Account>,
    polled: bool,
    paused: Option<Pin<Box<Sleep>>>,
}

impl http_body::Body for Metered {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        // A single answer is in memory already, so to wait would save nothing.
        let first = !std::mem::replace(&mut self.polled, true);
        while !first && !self.account.has_room_for(0) {
            let pause = self.paused.get_or_insert_with(|| Box::pin(sleep(RECHECK_PAUSE)));
            ready!(pause.as_mut().poll(cx));
            self.paused = None;
        }
        let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)).transpose()? else {
            return Poll::Ready(None);
        };
        let bytes = frame.data_ref().map_or(0, Bytes::len);
        if first && bytes > SMALL_BYTES && !self.account.has_room_for(bytes) {
            self.body = Body::empty();
            let mut trailers = Default::default();
            no_room().add_header(&mut trailers)?;
            return Poll::Ready(Some(Ok(Frame::trailers(trailers))));
        }
        let charged = |data| Charged { data, _charge: self.account.charge(bytes + OVERHEAD_BYTES) };
        Poll::Ready(Some(Ok(frame.map_data(|data| Bytes::from_owner(charged(data))))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
