//! The host in a browser's worker. It has one thread, whose runtime must be a `LocalRuntime`.

use std::io;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use tokio::task::JoinHandle;

use crate::socket::Socket;

/// Opens a connection to `HOST:PORT`.
pub type Dialer = fn(&str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>>;

static DIALER: OnceLock<Dialer> = OnceLock::new();

/// Gives [`connect`] its sockets. Only the first call counts.
pub fn install_dialer(dialer: Dialer) {
    DIALER.get_or_init(|| dialer);
}

/// Connects to `address`, which is `HOST:PORT`.
pub async fn connect(address: &str) -> io::Result<Box<dyn Socket>> {
    DIALER.get().ok_or(io::ErrorKind::Unsupported)?(address).await
}

/// The time since the first call. A worker's instants count a sleep already.
pub fn uptime() -> Duration {
    static FIRST: OnceLock<Instant> = OnceLock::new();
    FIRST.get_or_init(Instant::now).elapsed()
}

/// Runs `work` as a task, which holds up all others.
pub fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    tokio::spawn(async { work() })
}

/// A task in the place of a thread. Dropping this does not stop it.
pub struct LocalThread;

impl LocalThread {
    pub fn start(work: impl AsyncFnOnce() + Send + 'static) -> Self {
        tokio::task::spawn_local(async { work().await });
        Self
    }

    pub fn in_this_runtime(work: impl AsyncFnOnce() + Send + 'static) -> Self {
        Self::start(work)
    }

    /// It cannot wait. A desk waits for its writers so that the next desk finds the files at rest,
    /// and so a worker must start only one.
    pub fn join(self) {}
}
