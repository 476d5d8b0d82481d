//! Callers that come as a browser does, with the usual TLS inside a WebSocket.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, RootCertStore};
use tempfile::TempDir;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::{WebSocketStream, client_async};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use veil_rpc::{Identity, NodeUrl, Port, Role, answers, channel};
use veil_testkit::TestAuthority;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}
impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}
type WebSocket = WebSocketStream<Box<dyn Stream>>;

const NAME: &str = "gateway.example";

struct Node {
    dir: TempDir,
    authority: TestAuthority,
    identity: Identity,
    address: SocketAddr,
}

impl Node {
    /// It takes two connections from each address.
    async fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let authority = TestAuthority::new(dir.path());
        let listener = veil_rpc::bind((Ipv4Addr::LOCALHOST, 0).into()).await.unwrap();
        let (address, identity) =
            (listener.local_addr().unwrap(), authority.identity(Role::Gateway));
        let (port, own) = (Port { listener, per_client: 2.try_into().unwrap() }, identity.clone());
        tokio::spawn(async move {
            veil_rpc::serve_on(port, &own, Routes::default(), CancellationToken::new()).await
        });
        Self { dir, authority, identity, address }
    }

    /// Gives it a new public certificate.
    fn certify(&self) -> CertificateDer<'static> {
        let made = rcgen::generate_simple_self_signed([NAME.into()]).unwrap();
        let pem = made.cert.pem() + &made.signing_key.serialize_pem();
        std::fs::write(self.identity.for_browsers(), pem).unwrap();
        made.cert.into()
    }

    async fn dial(&self, host: u8) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((Ipv4Addr::new(127, 0, 0, host), 0).into()).unwrap();
        socket.connect(self.address).await.unwrap()
    }

    #[expect(deprecated, reason = "it is the provider that nodes have")]
    async fn wss(&self, host: u8, trusted: &CertificateDer<'static>) -> Option<WebSocket> {
        let mut roots = RootCertStore::empty();
        roots.add(trusted.clone()).unwrap();
        let mut config =
            ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_no_client_auth();
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let tls = TlsConnector::from(Arc::new(config));
        let stream = tls.connect(NAME.try_into().unwrap(), self.dial(host).await).await.ok()?;
        upgrade(Box::new(stream), "https://wallet.example").await
    }

    async fn answers_through(&self, socket: Option<WebSocket>) -> bool {
        is_answered(socket.unwrap(), |address| self.authority.url(Role::Gateway, address)).await
    }
}

async fn upgrade(stream: Box<dyn Stream>, origin: &str) -> Option<WebSocket> {
    let mut request = format!("ws://{NAME}/").into_client_request().unwrap();
    request.headers_mut().insert("origin", origin.parse().unwrap());
    client_async(request, stream).await.ok().map(|(socket, _)| socket)
}

/// Makes a call with the usual client, whose bytes go through `socket`.
async fn is_answered(mut socket: WebSocket, url: impl Fn(SocketAddr) -> NodeUrl) -> bool {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    let channel = channel(&url(listener.local_addr().unwrap()), None).unwrap();
    tokio::spawn(async move {
        let (mut client, mut bytes) = (listener.accept().await.ok()?.0, [0; 4096]);
        socket.send(Message::Ping("".into())).await.ok()?;
        loop {
            tokio::select! {
                read = client.read(&mut bytes) => match read.ok()? {
                    0 => return Some(()),
                    read => socket.send(Message::binary(bytes[..read].to_vec())).await.ok()?,
                },
                message = socket.next() => client.write_all(&message?.ok()?.into_data()).await.ok()?,
            }
        }
    });
    answers(channel).await
}

#[tokio::test]
async fn wss_needs_the_public_certificate_and_follows_its_renewals() {
    let node = Node::start().await;
    let first = node.certify();
    assert!(node.answers_through(node.wss(1, &first).await).await);
    let url = node.authority.url(Role::Gateway, node.address);
    assert!(answers(channel(&url, None).unwrap()).await, "other callers are served as before");

    std::fs::write(node.identity.for_browsers(), "half written").unwrap();
    assert!(node.wss(1, &first).await.is_some());
    let second = node.certify();
    assert!(node.wss(1, &first).await.is_none());
    assert!(node.wss(1, &second).await.is_some());
    std::fs::remove_file(node.identity.for_browsers()).unwrap();
    assert!(node.wss(1, &second).await.is_none());
}

#[tokio::test]
async fn a_public_certificate_does_not_stand_in_for_the_authority() {
    let node = Node::start().await;
    let (socket, other) = (node.wss(1, &node.certify()).await, TestAuthority::new(node.dir.path()));
    assert!(!is_answered(socket.unwrap(), |address| other.url(Role::Gateway, address)).await);
}

#[tokio::test]
async fn each_browser_is_limited_by_its_own_address() {
    let node = Node::start().await;
    let (trusted, mut sockets) = (node.certify(), Vec::new());
    for host in [2, 2, 2, 3] {
        sockets.push(node.wss(host, &trusted).await);
    }
    assert_eq!(Vec::from_iter(sockets.iter().map(Option::is_some)), [true, true, false, true]);
}

#[tokio::test]
async fn plain_ws_is_only_for_pages_of_this_machine() {
    let node = Node::start().await;
    let from = async |origin| upgrade(Box::new(node.dial(1).await), origin).await;
    for origin in ["http://127.0.0.1:8000", "http://localhost", "http://[::1]:8000"] {
        assert!(node.answers_through(from(origin).await).await, "{origin}");
    }
    for origin in ["https://wallet.example", "http://localhost.example", "null"] {
        assert!(from(origin).await.is_none(), "{origin}");
    }
}
