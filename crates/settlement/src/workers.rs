//! The threads that do settlement's heavy work. They give way to the receipt path.

use std::io;
use std::sync::Arc;

use tokio::sync::Semaphore;
use tonic::Status;
use veil_disk::background::{Pool, pool};

/// Runs a few jobs at once, in the order asked. Clones share the threads.
#[derive(Clone)]
pub struct Workers {
    threads: Arc<Pool>,
    idle: Arc<Semaphore>,
}

impl Workers {
    /// One thread for every two cores.
    pub fn start(name: &'static str) -> io::Result<Self> {
        let count = (std::thread::available_parallelism().map_or(1, usize::from) / 2).clamp(2, 8);
        let threads = pool(name, count)?.into();
        Ok(Self { threads, idle: Semaphore::new(count).into() })
    }

    /// [`Self::run`], for a caller that may block.
    pub fn wait_for<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        self.threads.install(work)
    }

    /// `work` must take no lock that the receipt path needs, as it can be left waiting for a core.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = self.idle.acquire_owned().await.expect("it is never closed");
        let done = veil_host::blocking(move || (self.threads.install(work), permit).0).await;
        done.map_err(|error| Status::internal(error.to_string()))
    }
}
