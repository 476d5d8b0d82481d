//! Peers that are slow, silent or not reading, over real TLS on loopback.

use std::convert::Infallible;
use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use http_body::Body as _;
use tempfile::TempDir;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::server::NamedService;
use tonic::service::{AxumBody, Routes};
use tonic::{Code, Status};
use veil_rpc::{Channel, Role, channel, is_transient};
use veil_testkit::{Flow, Proxy, TestAuthority};

const MIB: usize = 1 << 20;
/// Eight seconds of the slow link, which is longer than a node may be silent.
const BACKLOG_BYTES: usize = 500_000;

/// Reads a request to its end, and answers `/test/COUNT/BYTES` with that many pieces of that size.
#[derive(Clone, Default)]
struct Source {
    /// The bytes of answers that are in memory.
    held: Arc<AtomicUsize>,
}

struct Held(Vec<u8>, Arc<AtomicUsize>);

impl AsRef<[u8]> for Held {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0.len(), Relaxed);
    }
}

impl NamedService for Source {
    const NAME: &str = "test";
}

impl Service<http::Request<Body>> for Source {
    type Response = http::Response<AxumBody>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let asked: Vec<usize> = request.uri().path().split('/').flat_map(str::parse).collect();
        let (held, count, bytes) = (self.held.clone(), asked[0], asked[1]);
        let pieces = stream::iter(0..count).map(move |_| {
            held.fetch_add(bytes, Relaxed);
            Ok::<_, Infallible>(Bytes::from_owner(Held(vec![0; bytes], held.clone())))
        });
        Box::pin(async move {
            if let Err(refusal) = read(request.into_body()).await {
                return Ok(refusal.into_http());
            }
            Ok(http::Response::new(AxumBody::from_stream(pieces)))
        })
    }
}

async fn read(mut body: Body) -> Result<usize, Status> {
    let mut bytes = 0;
    while let Some(frame) = poll_fn(|cx| Pin::new(&mut body).poll_frame(cx)).await.transpose()? {
        bytes += frame.data_ref().map_or(0, Bytes::len);
        if let Some(status) = frame.trailers_ref().and_then(Status::from_header_map) {
            return Err(status);
        }
    }
    Ok(bytes)
}

/// Sends `sent` bytes, and asks for `count` pieces of `bytes`.
async fn ask(channel: &Channel, sent: usize, count: usize, bytes: usize) -> Result<Body, Status> {
    call(channel, AxumBody::from(vec![0; sent]), count, bytes).await
}

async fn call(
    channel: &Channel,
    sent: AxumBody,
    count: usize,
    bytes: usize,
) -> Result<Body, Status> {
    let (mut channel, broken) = (channel.clone(), |error| Status::from_error(Box::new(error)));
    poll_fn(|context| channel.poll_ready(context)).await.map_err(broken)?;
    let request = http::Request::post(format!("/test/{count}/{bytes}"));
    let request = request.body(Body::new(sent)).unwrap();
    let response = channel.call(request).await.map_err(broken)?;
    Status::from_header_map(response.headers()).map_or(Ok(response.into_body()), Err)
}

struct Node {
    authority: TestAuthority,
    address: SocketAddr,
    source: Source,
    _dir: TempDir,
}

impl Node {
    async fn start() -> Self {
        let (dir, source) = (tempfile::tempdir().unwrap(), Source::default());
        let authority = TestAuthority::new(dir.path());
        let listener = veil_rpc::bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
        let (address, identity) =
            (listener.local_addr().unwrap(), authority.identity(Role::Ledger));
        let routes = Routes::new(source.clone());
        tokio::spawn(async move {
            veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()).await
        });
        Self { authority, address, source, _dir: dir }
    }

    fn channel(&self, through: SocketAddr, role: Option<Role>) -> Channel {
        let identity = role.map(|role| self.authority.identity(role));
        channel(&self.authority.url(Role::Ledger, through), identity.as_ref()).unwrap()
    }
}

/// Of 0.5 Mbit/s each way.
fn slow_link(target: SocketAddr) -> Proxy {
    let link = Proxy::to(target);
    link.throttle(62_500);
    link
}

#[tokio::test]
async fn a_backlog_crosses_a_slow_link_in_either_direction_for_nodes_and_for_the_public() {
    let node = Node::start().await;
    let link = slow_link(node.address);
    let ways = [(BACKLOG_BYTES, 1), (1, BACKLOG_BYTES)];
    let cases =
        [None, Some(Role::Gateway)].into_iter().flat_map(|role| ways.map(|way| (role, way)));
    let calls = cases.map(async |(role, (sent, wanted))| {
        let channel = node.channel(link.address, role);
        assert_eq!(read(ask(&channel, sent, 1, wanted).await.unwrap()).await.unwrap(), wanted);
    });
    join_all(calls).await;
}

#[tokio::test]
async fn a_call_to_a_node_that_falls_silent_fails_and_may_be_tried_elsewhere() {
    let node = Node::start().await;
    let link = slow_link(node.address);
    let channel = node.channel(link.address, None);
    let answer = ask(&channel, 1, 1, 100 * BACKLOG_BYTES).await.unwrap();
    [Flow::Requests, Flow::Replies].into_iter().for_each(|flow| link.hold(flow));
    assert!(is_transient(&read(answer).await.unwrap_err()));
}

#[tokio::test]
async fn a_client_that_does_not_read_holds_only_its_share_and_is_then_cut_off() {
    for (count, bytes) in [(1, 4 * MIB), (1000, 60 << 10)] {
        let (node, mut unread, mut refused) = (Node::start().await, Vec::new(), 0);
        let hoarder = node.channel(node.address, None);
        for _ in 0..1000 {
            match ask(&hoarder, 1, count, bytes).await {
                Ok(answer) => unread.push(answer),
                Err(status) => refused += usize::from(status.code() == Code::ResourceExhausted),
            }
            assert!(node.source.held.load(Relaxed) <= 68 * MIB);
        }
        assert!(refused > 0 || count == 1, "{count} of {bytes}");

        let trusted = node.channel(node.address, Some(Role::Sequencer));
        assert_eq!(read(ask(&trusted, 1, 1, 4 * MIB).await.unwrap()).await.unwrap(), 4 * MIB);
        while node.source.held.load(Relaxed) > 0 {
            sleep(Duration::from_millis(50)).await;
        }
        let reader = node.channel(node.address, None);
        assert_eq!(read(ask(&reader, 1, 100, MIB).await.unwrap()).await.unwrap(), 100 * MIB);
    }
}

/// They share an address, so only their reading tells them apart.
#[tokio::test]
async fn a_client_that_reads_its_large_backlog_is_kept_while_those_that_do_not_are_cut_off() {
    const BACKLOG: usize = 40 * MIB;
    let node = Node::start().await;
    let link = Proxy::to(node.address);
    link.throttle(500_000);
    let reader = node.channel(link.address, None);
    let reading = tokio::spawn(read(ask(&reader, 1, 1, BACKLOG).await.unwrap()));
    let (hoarders, mut unread) = ([(); 3].map(|()| node.channel(node.address, None)), Vec::new());
    for hoarder in hoarders.iter().cycle().take(12) {
        unread.extend(ask(hoarder, 1, 1000, 60 << 10).await);
    }
    let held = || node.source.held.load(Relaxed);
    for are_held in [true, false] {
        while (held() > BACKLOG) != are_held {
            sleep(Duration::from_millis(10)).await;
        }
    }
    assert_eq!(held(), BACKLOG);
    link.throttle(u32::MAX);
    assert_eq!(reading.await.unwrap().unwrap(), BACKLOG);
    let ends = join_all(unread.into_iter().map(read)).await;
    assert!(ends.len() >= hoarders.len() && ends.iter().all(Result::is_err));
}

#[tokio::test]
async fn half_sent_requests_hold_only_their_clients_share_until_they_end() {
    let node = Node::start().await;
    let start_of_message =
        || Bytes::from([&[0], &(2 * MIB as u32).to_be_bytes()[..], &[7; 100]].concat());
    let half_sent = || {
        let start = stream::iter([Ok::<_, Infallible>(start_of_message())]);
        AxumBody::from_stream(start.chain(stream::pending()))
    };
    let hoarders = [(); 3].map(|()| node.channel(node.address, None));
    let calls = hoarders.iter().cycle().take(990).map(|hoarder| call(hoarder, half_sent(), 1, 1));
    let mut calls = FuturesUnordered::from_iter(calls);
    while calls.len() * 2 * MIB > 64 * MIB {
        assert_eq!(calls.next().await.unwrap().unwrap_err().code(), Code::ResourceExhausted);
    }

    let trusted = node.channel(node.address, Some(Role::Sequencer));
    assert!(call(&trusted, start_of_message().into(), 1, 1).await.is_ok());
    drop(calls);
    drop(hoarders);
    let sender = node.channel(node.address, None);
    while call(&sender, start_of_message().into(), 1, 1).await.is_err() {
        sleep(Duration::from_millis(50)).await;
    }
}
