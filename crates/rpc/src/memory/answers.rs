//! The memory that holds answers which their clients have not read.
//!
//! An answer counts from when it is queued or encoded until it has gone to the socket. A client that is over
//! its share has new calls refused and its streams paused. One that holds half its share and
//! reads nothing is cut off.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use http_body::Frame;
use hyper::Response;
use tokio::time::{Sleep, sleep};
use tonic::body::Body;
use tonic::{Request, Status};

use super::account::{Account, Charge, OVERHEAD_BYTES};
use crate::liveness::{BULK_BYTES, TICK};
use crate::traffic::Traffic;

/// An answer up to this size is never dropped, as it may report that something was done.
const SMALL_BYTES: usize = 64 << 10;
const STALLED_TICKS_MAX: u32 = 5;
const RECHECK_PAUSE: Duration = Duration::from_millis(10);

/// The answers that a service has queued for one stream. They count against the caller until this is dropped.
pub struct Unsent(Charge);

impl Unsent {
    /// For the stream that `request` opens.
    pub fn of<T>(request: &Request<T>) -> Result<Self, Status> {
        let account = request.extensions().get::<Arc<Account>>();
        Ok(Self(account.ok_or_else(|| Status::internal("the call has no account"))?.charge(0)))
    }

    /// Counts more. If it fails, end the stream: to stop reading from it would only move the pile elsewhere.
    pub fn add(&mut self, bytes: usize) -> Result<(), Status> {
        self.0.raise_to(self.0.bytes() + bytes)
    }

    /// Stops counting what has left the queue.
    pub fn remove(&mut self, bytes: usize) {
        self.0.set(self.0.bytes() - bytes);
    }
}

/// Makes `call` if there is room, and counts its answer.
pub(crate) async fn meter_answer(
    account: Arc<Account>,
    call: impl Future<Output = Result<Response<Body>, Infallible>>,
) -> Result<Response<Body>, Infallible> {
    if !account.has_room_for(0) {
        return Ok(account.no_room().into_http());
    }
    let metered = |body| Metered { body, account, polled: false, paused: None };
    Ok(call.await?.map(metered).map(Body::new))
}

/// Returns once the connection should be closed. One that is stalled also counts for `requests`
/// bytes, because its calls may have stopped reading too.
pub(crate) async fn hoards(account: &Arc<Account>, traffic: &Traffic, requests: usize) {
    let (mut stalled_ticks, mut stalled) = (0, None::<Charge>);
    while stalled_ticks < STALLED_TICKS_MAX || account.has_room_for(account.share() / 2) {
        let before = traffic.written.load(Relaxed);
        let held = || account.own_bytes() > stalled.as_ref().map_or(0, Charge::bytes);
        let held_before = held();
        sleep(TICK).await;
        if held_before && held() && traffic.written.load(Relaxed) - before < BULK_BYTES {
            stalled_ticks += 1;
            stalled.get_or_insert_with(|| account.charge(requests));
        } else {
            (stalled_ticks, stalled) = (0, None);
        }
    }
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
            self.account.no_room().add_header(&mut trailers)?;
            return Poll::Ready(Some(Ok(Frame::trailers(trailers))));
        }
        let charged = |data| Charged { data, _charge: self.account.charge(bytes + OVERHEAD_BYTES) };
        Poll::Ready(Some(Ok(frame.map_data(|data| Bytes::from_owner(charged(data))))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;
    use std::time::Instant;

    use super::super::{ClientHeld, Direction, Held};
    use super::*;
    use crate::{ClientLimits, Clients};

    const MIB: usize = 1 << 20;

    fn stream(node: &Arc<Held>, client: &Arc<ClientHeld>) -> Unsent {
        Unsent(Account::new(Direction::Answers, node.clone(), client.clone()).charge(0))
    }

    fn fill(mut stream: Unsent) -> Unsent {
        while stream.add(1024).is_ok() {}
        stream
    }

    #[test]
    fn one_clients_streams_share_a_bound_that_leaves_other_clients_alone() {
        let (node, hoarder, other) = Default::default();
        let (mut first, mut second) = (fill(stream(&node, &hoarder)), stream(&node, &hoarder));
        assert!((32 * MIB..=64 * MIB).contains(&first.0.bytes()));
        assert!(second.add(MIB).is_err() && stream(&node, &other).add(MIB).is_ok());
        first.remove(2 * MIB);
        assert!(second.add(MIB).is_ok());
    }

    #[test]
    fn many_hoarders_are_bounded_together_and_leave_room_for_one_who_reads() {
        let node = Arc::default();
        let hoarders = Vec::from_iter((0..200).map(|_| fill(stream(&node, &Arc::default()))));
        assert!(hoarders.iter().map(|it| it.0.bytes()).sum::<usize>() < 550 * MIB);
        assert!(stream(&node, &Arc::default()).add(200_000).is_ok());
        drop(hoarders);
        assert!(node.iter().all(|bytes| bytes.load(Relaxed) == 0));
    }

    #[test]
    fn many_hoarders_leave_room_for_a_full_message() {
        let node = Arc::default();
        let _hoarders = Vec::from_iter((0..60).map(|_| fill(stream(&node, &Arc::default()))));
        let fits = stream(&node, &Arc::default()).add(4 * MIB).is_ok();
        assert!(fits, "a crowd has left no room for a full message");
    }

    #[test]
    fn the_networks_of_one_ipv6_site_have_one_share_and_each_can_make_small_calls() {
        let (node, clients) = (Arc::default(), Clients::new(ClientLimits::default()));
        let stream_from = |site, network| {
            let address = Ipv6Addr::new(0x2001, 0xdb8, site, network, 0, 0, 0, 1);
            stream(&node, &clients.get(address.into(), Instant::now()).unwrap().held)
        };
        let _hoarders = Vec::from_iter((0..256).map(|network| fill(stream_from(1, network))));
        assert!(stream_from(2, 0).add(32 * MIB).is_ok());
        assert!(stream_from(1, 256).add(200_000).is_ok());
    }
}
