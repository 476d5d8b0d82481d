//! Who can reach whom, over real TLS on loopback.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;

use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::server::NamedService;
use tonic::service::Routes;
use tonic::transport::Channel;
use tonic::{Code, Request, Status};
use veil_rpc::{
    Authority, Failover, Identity, NodeUrl, Role, Trust, channel, is_transient, keyfile,
    require_role,
};
use veil_testkit::{TestAuthority, free_address};

/// Lets gateways through, and answers them with `ALREADY_EXISTS`, which needs no message type.
#[derive(Clone)]
struct GatewaysOnly;

impl NamedService for GatewaysOnly {
    const NAME: &str = "test";
}

impl Service<http::Request<Body>> for GatewaysOnly {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = Ready<Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let allowed = require_role(&Request::from_http(request), &[Role::Gateway]);
        ready(Ok(allowed.err().unwrap_or(Status::already_exists("")).into_http()))
    }
}

async fn call(mut channel: Channel) -> Result<(), Status> {
    let broken = |error| Status::from_error(Box::new(error));
    std::future::poll_fn(|context| channel.poll_ready(context)).await.map_err(broken)?;
    let request = http::Request::post("/test/call").body(Body::empty()).unwrap();
    let response = channel.call(request).await.map_err(broken)?;
    let status = Status::from_header_map(response.headers()).unwrap();
    if status.code() == Code::AlreadyExists { Ok(()) } else { Err(status) }
}

async fn call_as(url: &NodeUrl, identity: Option<&Identity>) -> Result<(), Status> {
    call(channel(url, identity).unwrap()).await
}

async fn sequencer() -> (TempDir, TestAuthority, SocketAddr) {
    let dir = tempfile::tempdir().unwrap();
    let authority = TestAuthority::new(dir.path());
    let listener = veil_rpc::bind("127.0.0.1:0".parse().unwrap()).await.unwrap();
    let (address, identity) = (listener.local_addr().unwrap(), authority.identity(Role::Sequencer));
    tokio::spawn(async move {
        let routes = Routes::new(GatewaysOnly);
        veil_rpc::serve_on(listener, &identity, routes, CancellationToken::new()).await.unwrap();
    });
    (dir, authority, address)
}

#[tokio::test]
async fn a_private_call_needs_a_certificate_with_the_right_role() {
    let (_dir, authority, address) = sequencer().await;
    let url = authority.url(Role::Sequencer, address);
    call_as(&url, Some(&authority.identity(Role::Gateway))).await.unwrap();
    let as_prover = call_as(&url, Some(&authority.identity(Role::Prover))).await.unwrap_err();
    assert_eq!(as_prover.code(), Code::PermissionDenied);
    assert_eq!(call_as(&url, None).await.unwrap_err().code(), Code::Unauthenticated);
}

#[tokio::test]
async fn no_connection_is_made_across_clusters_or_to_a_node_with_another_role() {
    let (dir, authority, address) = sequencer().await;
    let other = TestAuthority::new(dir.path());
    for (url, identity) in [
        (authority.url(Role::Sequencer, address), other.identity(Role::Gateway)),
        (other.url(Role::Sequencer, address), authority.identity(Role::Gateway)),
        (authority.url(Role::Ledger, address), authority.identity(Role::Gateway)),
    ] {
        assert!(is_transient(&call_as(&url, Some(&identity)).await.unwrap_err()));
    }
}

#[tokio::test]
async fn failover_passes_a_dead_node_and_stays_with_the_live_one() {
    let (_dir, authority, address) = sequencer().await;
    let urls = [free_address(), address].map(|address| authority.url(Role::Sequencer, address));
    let gateway = authority.identity(Role::Gateway);
    let nodes = Failover::new(&urls, Some(&gateway), |channel| channel).unwrap();
    nodes.call(Duration::ZERO, call).await.unwrap();
    assert_eq!(nodes.current().0, 1);

    let anonymous = Failover::new(&urls, None, |channel| channel).unwrap();
    let refusal = anonymous.call(Duration::from_secs(60), call).await.unwrap_err();
    assert_eq!(refusal.code(), Code::Unauthenticated);

    let dead = Failover::new(&urls[..1], None, |channel| channel).unwrap();
    let failure = dead.call(Duration::from_millis(50), call).await.unwrap_err();
    assert!(failure.message().contains(urls[0].address()), "{failure}");
}

#[tokio::test]
async fn a_hedged_call_passes_a_node_that_never_answers() {
    let (_dir, authority, address) = sequencer().await;
    let urls = [free_address(), address].map(|address| authority.url(Role::Sequencer, address));
    let made = std::cell::Cell::new(0);
    let numbered = |channel| (made.replace(made.get() + 1), channel);
    let nodes = Failover::new(&urls, Some(&authority.identity(Role::Gateway)), numbered).unwrap();
    let first_hangs = |(position, channel)| async move {
        if position == 0 { std::future::pending().await } else { call(channel).await }
    };
    nodes.call_hedged(Duration::ZERO, first_hangs).await.unwrap();
    assert_eq!(nodes.current().0, 1);
}

/// A sequencer, and the key file of its authority.
struct Governed {
    dir: TempDir,
    server: Identity,
    address: SocketAddr,
}

impl Governed {
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (server, address) = (Identity::in_dir(&dir.path().join("server")), free_address());
        let governed = Self { dir, server: server.clone(), address };
        governed.issue(&governed.next_authority(), Role::Sequencer, "server");
        let listener = veil_rpc::bind(address).await.unwrap();
        let (routes, shutdown) = (Routes::new(GatewaysOnly), CancellationToken::new());
        tokio::spawn(async move { veil_rpc::serve_on(listener, &server, routes, shutdown).await });
        governed
    }

    fn next_authority(&self) -> Authority {
        keyfile::add_or_create(&self.dir.path().join("authority.key"), &rand::random()).unwrap();
        self.authority()
    }

    fn authority(&self) -> Authority {
        Authority::from_key_file(&self.dir.path().join("authority.key")).unwrap()
    }

    fn issue(&self, authority: &Authority, role: Role, name: &str) -> Identity {
        authority.issue(role, name, &self.dir.path().join(name)).unwrap()
    }

    fn url(&self, authority: &Authority) -> NodeUrl {
        authority.url(Role::Sequencer, self.address).unwrap()
    }
}

fn revoking(own: &Identity) -> Trust {
    Trust { revision: 2, revoked: vec![own.fingerprint().unwrap()], ..Trust::default() }
}

async fn call_until_cut_off(open: Channel) {
    let calls = async {
        while call(open.clone()).await.is_ok() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), calls).await.unwrap();
}

#[tokio::test]
async fn a_revoked_certificate_loses_its_open_connections_and_gets_no_new_ones() {
    let node = Governed::start().await;
    let (authority, url) = (node.authority(), node.url(&node.authority()));
    let [retired, other] = ["a", "b"].map(|name| node.issue(&authority, Role::Gateway, name));
    let open = [&retired, &other].map(|own| channel(&url, Some(own)).unwrap());
    futures::future::try_join_all(open.clone().map(call)).await.unwrap();

    node.server.adopt(&revoking(&retired)).unwrap();
    node.server.adopt(&Trust { revision: 1, ..Trust::default() }).unwrap();
    assert!(call_as(&url, Some(&retired)).await.is_err());
    call_until_cut_off(open[0].clone()).await;
    call(open[1].clone()).await.unwrap();

    // A caller leaves a server that is revoked, too.
    other.adopt(&revoking(&node.server)).unwrap();
    call_until_cut_off(open[1].clone()).await;
    assert!(call_as(&url, Some(&other)).await.is_err());
}

#[tokio::test]
async fn the_thief_of_a_replaced_authority_is_shut_out_and_old_urls_go_on_working() {
    let node = Governed::start().await;
    let first = node.authority();
    let [kept, stolen] = ["a", "b"].map(|name| node.issue(&first, Role::Gateway, name));
    let (second, third) = (node.next_authority(), node.next_authority());
    let new = node.issue(&third, Role::Gateway, "c");
    call_as(&node.url(&first), Some(&new)).await.unwrap();

    node.server.renew(&third.certify(Role::Sequencer, "server").unwrap()).unwrap();
    let (authority, fingerprint) = (Some(third.key().to_bytes()), kept.fingerprint().unwrap());
    let trust = Trust { revision: 1, authority, kept: vec![fingerprint], ..Trust::default() };
    node.server.adopt(&trust).unwrap();
    tokio::time::sleep(Duration::from_millis(200)).await;
    let forged = node.issue(&second, Role::Gateway, "d");
    for url in [&first, &second, &third].map(|authority| node.url(authority)) {
        for (own, works) in [(&kept, true), (&new, true), (&stolen, false), (&forged, false)] {
            assert_eq!(call_as(&url, Some(own)).await.is_ok(), works, "{own:?}");
        }
    }
    assert_eq!(call_as(&node.url(&third), None).await.unwrap_err().code(), Code::Unauthenticated);

    let stranger = Authority::from_seed(&[9; 32]).unwrap();
    let mismatched = veil_rpc::Credentials {
        key: third.certify(Role::Sequencer, "other").unwrap().key,
        ..third.certify(Role::Sequencer, "server").unwrap()
    };
    let wrong = [(&first, Role::Sequencer), (&stranger, Role::Sequencer), (&third, Role::Prover)];
    let wrong = wrong.map(|(authority, role)| authority.certify(role, "server").unwrap());
    assert!(wrong.iter().chain([&mismatched]).all(|it| node.server.renew(it).is_err()));
}

/// A pipe that nobody writes to stands for a disk that hangs. The node has one thread, so a read in
/// any poll would stop it.
#[test]
fn connections_work_until_they_are_revoked_while_a_read_of_the_trust_file_hangs() {
    let (passed, verdict) = std::sync::mpsc::channel();
    let scenario = async move {
        let node = Governed::start().await;
        let url = node.url(&node.authority());
        let caller = node.issue(&node.authority(), Role::Gateway, "caller");
        let open = channel(&url, Some(&caller)).unwrap();
        call(open.clone()).await.unwrap();
        for own in [&node.server, &caller] {
            let mut make_pipe = std::process::Command::new("mkfifo");
            make_pipe.arg(own.certificate.with_file_name("trust"));
            assert!(make_pipe.status().unwrap().success());
        }
        call_as(&url, Some(&caller)).await.unwrap();
        // An open connection is reviewed every second.
        tokio::time::sleep(Duration::from_millis(1500)).await;
        call(open.clone()).await.unwrap();

        node.server.hold(&revoking(&caller));
        assert!(call_as(&url, Some(&caller)).await.is_err());
        call_until_cut_off(open).await;
        passed.send(()).unwrap();
    };
    std::thread::spawn(|| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(scenario);
        runtime.shutdown_background();
    });
    verdict.recv_timeout(Duration::from_secs(60)).unwrap();
}
