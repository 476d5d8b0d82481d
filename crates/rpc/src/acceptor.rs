//! A server's TLS settings, which follow its files when they are renewed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::server::TlsStream;
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor};

use crate::tls_files::TlsFiles;
use crate::{Error, Identity, tls};

const RELOAD_AFTER: Duration = Duration::from_millis(100);
/// However many callers arrive at once, only this many are ever ahead of those who are connected.
const HANDSHAKES_AT_ONCE: usize = 4;
/// A caller that has waited longer for its turn might give up before the work was of use.
const TURN_PATIENCE: Duration = Duration::from_secs(3);

pub(crate) struct Acceptor {
    pub files: Arc<TlsFiles>,
    /// With the time at which they were made.
    settings: Mutex<(TlsAcceptor, Instant)>,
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
            turns: Semaphore::new(HANDSHAKES_AT_ONCE),
        })
    }

    /// A turn covers only the node's own computing, so no slow caller can hold one.
    pub async fn accept<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let greeted = LazyConfigAcceptor::new(Default::default(), socket).await?;
        let settings = self.current().await.config().clone();
        let turn = timeout(TURN_PATIENCE, self.turns.acquire()).await?;
        tokio::task::yield_now().await;
        let handshake = greeted.into_stream(settings);
        drop(turn);
        handshake.await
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
