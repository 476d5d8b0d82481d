//! The cores that execute actions, check signatures and sign receipts.

use std::num::NonZero;
use std::sync::Arc;

use tokio::sync::Semaphore;

const IDLE_SHARE: usize = 8;

/// Runs one job on each core, in the order asked. Clones share the cores.
#[derive(Clone)]
pub struct Workers {
    cores: usize,
    idle: Arc<Semaphore>,
}

impl Workers {
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { cores, idle: Arc::new(Semaphore::new(cores)) }
    }

    /// Whether nearly all of the cores are free.
    pub fn are_idle(&self) -> bool {
        (self.cores - self.idle.available_permits()) * IDLE_SHARE < self.cores
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let core = self.idle.clone().acquire_owned().await;
        let done = veil_host::blocking(move || (job(), drop(core)).0).await;
        match done.map_err(|error| error.try_into_panic()) {
            Ok(output) => output,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            // The runtime is stopping, and drops the caller next.
            Err(Err(_)) => std::future::pending().await,
        }
    }
}
