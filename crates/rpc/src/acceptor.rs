//! A server's TLS settings, which follow its files when they are renewed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::server::{ClientHello, ServerConfig};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsAcceptor};
use veil_host::Socket;

use crate::tls_files::TlsFiles;
use crate::traffic::Counted;
use crate::websocket::{self, Pages};
use crate::{Credentials, Error, Identity, Role, tls};

const RELOAD_AFTER: Duration = Duration::from_millis(100);
/// However many callers arrive at once, only this many are ever ahead of those who are connected.
const HANDSHAKES_AT_ONCE: usize = 4;
/// A caller that has waited longer for its turn might give up before the work was of use.
const TURN_PATIENCE: Duration = Duration::from_secs(3);

type Wire = Counted<Box<dyn Socket>>;

pub(crate) struct Acceptor {
    pub files: Arc<TlsFiles>,
    /// With the time at which they were made.
    settings: Mutex<(TlsAcceptor, Instant)>,
    /// The hash of the file that was read last, and the last settings that could be made.
    for_browsers: Mutex<(Option<blake3::Hash>, Option<Arc<ServerConfig>>)>,
    turns: Semaphore,
}

impl Acceptor {
    /// It reads the files, so that a node with a bad one does not start.
    pub fn new(own: &Identity) -> Result<Self, Error> {
        let files = TlsFiles::of(own)?;
        own.trust()?;
        let settings = tls::acceptor(own.load()?, own.authority_certificates()?)?;
        Ok(Self {
            files,
            settings: Mutex::new((settings, Instant::now())),
            for_browsers: Mutex::default(),
            turns: Semaphore::new(HANDSHAKES_AT_ONCE),
        })
    }

    /// A browser makes the same handshake as any other caller, inside a WebSocket.
    pub async fn accept(&self, socket: Box<dyn Socket>) -> io::Result<TlsStream<Wire>> {
        let greeted = if websocket::is_plain_and_local(&*socket).await? {
            greet(websocket::accept(socket, Pages::Local).await?).await?
        } else {
            let greeted = greet(socket).await?;
            match self.settings_for_browser(&greeted).await {
                None => greeted,
                Some(settings) => {
                    let outer = Box::pin(self.shake_hands(greeted, settings)).await?;
                    greet(websocket::accept(outer, Pages::Any).await?).await?
                }
            }
        };
        let settings = self.current().await.config().clone();
        self.shake_hands(greeted, settings).await
    }

    /// A turn covers only the node's own computing, so no slow caller can hold one.
    async fn shake_hands(
        &self,
        greeted: StartHandshake<Wire>,
        settings: Arc<ServerConfig>,
    ) -> io::Result<TlsStream<Wire>> {
        let turn = timeout(TURN_PATIENCE, self.turns.acquire()).await?;
        tokio::task::yield_now().await;
        let handshake = greeted.into_stream(settings);
        drop(turn);
        handshake.await
    }

    /// `None` for any other caller, and if the node has no certificate for browsers. While its file
    /// holds nothing usable, as in the middle of a renewal, the last settings stay.
    async fn settings_for_browser(
        &self,
        greeted: &StartHandshake<Wire>,
    ) -> Option<Arc<ServerConfig>> {
        if !is_browser(&greeted.client_hello()) {
            return None;
        }
        let pem = self.files.clone().current().await.for_browsers.clone()?;
        let (read, settings) = &mut *self.for_browsers.lock();
        if read.replace(blake3::hash(&pem)) != *read {
            let parsed = Credentials { certificates: pem.to_vec(), key: pem }.parse();
            match parsed.map(tls::for_browsers) {
                Some(Ok(renewed)) => *settings = Some(renewed),
                _ => tracing::warn!(
                    "browsers.pem must be readable, and hold a certificate chain and its key"
                ),
            }
        }
        settings.clone()
    }

    /// Keeps the last settings while the files cannot be read.
    async fn current(&self) -> TlsAcceptor {
        let (last, made_at) = self.settings.lock().clone();
        if made_at.elapsed() < RELOAD_AFTER {
            return last;
        }
        let own = self.files.clone().current().await;
        let mut settings = self.settings.lock();
        if settings.1 == made_at {
            let renew = |authorities| tls::acceptor(own.chain_and_key(), authorities).ok();
            *settings = (own.authorities.clone().and_then(renew).unwrap_or(last), Instant::now());
        }
        settings.0.clone()
    }
}

async fn greet(socket: Box<dyn Socket>) -> io::Result<StartHandshake<Wire>> {
    LazyConfigAcceptor::new(Default::default(), Counted::new(socket, Arc::default())).await
}

/// Other callers ask for a role's name, or for HTTP/2 alone.
fn is_browser(hello: &ClientHello) -> bool {
    hello.server_name().and_then(Role::of_certificate_name).is_none()
        && hello.alpn().is_some_and(|mut offered| offered.any(|name| name == tls::HTTP_1))
}
