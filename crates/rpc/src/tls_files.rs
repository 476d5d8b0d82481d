//! A node's TLS files in memory, so that no connection reads the disk on a runtime's thread.
//!
//! Another process may replace the files. So they are read again, on a thread that may block, for
//! each new connection and each review of an open one.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rustls::pki_types::PrivateKeyDer;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use zeroize::Zeroizing;

use crate::identity::Chain;
use crate::{Error, Identity, Trust, keyfile};

/// A disk that takes longer than this is not waited for, and what it last gave is used.
const DISK_PATIENCE: Duration = Duration::from_secs(1);

/// All connections of one identity share its files, so a disk that hangs holds only one thread.
static IN_USE: Mutex<BTreeMap<Identity, Weak<TlsFiles>>> = Mutex::new(BTreeMap::new());

pub(crate) struct TlsFiles {
    identity: Identity,
    state: watch::Sender<State>,
}

struct State {
    latest: Arc<Contents>,
    /// How many reads have begun, and the number of the one that gave `latest`.
    reads_begun: u64,
    latest_read: u64,
    /// When the read that is under way began.
    reading_since: Option<Instant>,
}

/// What the files held.
pub(crate) struct Contents {
    /// The last that could be read.
    credentials: Arc<(Chain, PrivateKeyDer<'static>)>,
    pub authorities: Option<Chain>,
    trust: Result<Trust, Arc<Error>>,
    /// The text of [`Identity::for_browsers`].
    pub for_browsers: Option<Zeroizing<Vec<u8>>>,
}

/// The one read that may be under way. Dropping it lets the next begin, even if it never ran.
struct Read(Arc<TlsFiles>);

impl TlsFiles {
    /// It reads the files, unless this process already uses them.
    pub fn of(identity: &Identity) -> Result<Arc<Self>, Error> {
        if let Some(files) = IN_USE.lock().get(identity).and_then(Weak::upgrade) {
            return Ok(files);
        }
        keyfile::warn_if_public(&identity.key);
        let latest = Contents::read(identity, identity.load()?.into()).into();
        let state = State { latest, reads_begun: 0, latest_read: 0, reading_since: None };
        let files = Arc::new(Self { identity: identity.clone(), state: watch::Sender::new(state) });
        let mut in_use = IN_USE.lock();
        in_use.retain(|_, files| files.strong_count() > 0);
        in_use.insert(identity.clone(), Arc::downgrade(&files));
        Ok(files)
    }

    pub fn latest(&self) -> Arc<Contents> {
        self.state.borrow().latest.clone()
    }

    /// What the files hold now, or else what they held before the disk stopped answering.
    ///
    /// Callers that wait together share a read. None holds a lock, as a connection that nobody waits for
    /// may never be polled again.
    pub async fn current(self: Arc<Self>) -> Arc<Contents> {
        let mut states = self.state.subscribe();
        let wanted_read = states.borrow().reads_begun + 1;
        let waiting_since = states.borrow().reading_since.unwrap_or_else(Instant::now);
        let reading = async {
            while states.borrow_and_update().latest_read < wanted_read {
                self.begin_read_if_idle();
                states.changed().await.expect("this holds the sender");
            }
        };
        let _ = timeout_at(waiting_since + DISK_PATIENCE, reading).await;
        self.latest()
    }

    /// The [current](Self::current) list, with the revocations that the disk has yet to take.
    pub async fn trust(self: Arc<Self>) -> Result<Trust, Arc<Error>> {
        let contents = self.clone().current().await;
        Ok(self.identity.with_unstored(contents.trust.as_ref().map_err(Arc::clone)?))
    }

    fn begin_read_if_idle(self: &Arc<Self>) {
        let begin = |state: &mut State| {
            let is_idle = state.reading_since.is_none();
            if is_idle {
                state.reading_since = Some(Instant::now());
                state.reads_begun += 1;
            }
            is_idle
        };
        if self.state.send_if_modified(begin) {
            let read = Read(self.clone());
            veil_host::blocking(move || read.run());
        }
    }
}

impl Read {
    fn run(self) {
        let Self(files) = &self;
        let credentials = files.identity.load().map(Arc::new);
        let credentials = credentials.unwrap_or_else(|_| files.latest().credentials.clone());
        let contents = Contents::read(&files.identity, credentials);
        files.state.send_modify(|state| {
            state.latest = contents.into();
            state.latest_read = state.reads_begun;
        });
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.0.state.send_modify(|state| state.reading_since = None);
    }
}

impl Contents {
    fn read(identity: &Identity, credentials: Arc<(Chain, PrivateKeyDer<'static>)>) -> Self {
        let authorities = identity.authority_certificates().ok();
        let for_browsers = match keyfile::read_bytes(&identity.for_browsers()) {
            Err(Error::Read { cause, .. }) if cause.kind() == std::io::ErrorKind::NotFound => None,
            // One that cannot be read holds no certificate, so the last one stays.
            read => Some(Zeroizing::new(read.unwrap_or_default())),
        };
        Self { credentials, authorities, for_browsers, trust: identity.trust().map_err(Arc::new) }
    }

    pub fn chain_and_key(&self) -> (Chain, PrivateKeyDer<'static>) {
        let (chain, key) = &*self.credentials;
        (chain.clone(), key.clone_key())
    }
}
