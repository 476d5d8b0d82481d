//! Threads that give way to those that answer requests.
//!
//! A busy machine can leave such a thread waiting for a long time, so it must not take a lock that a
//! request needs.

use std::io;
use std::sync::Arc;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::Semaphore;

/// About a tenth of an ordinary thread's share of a contested core, and seven times a prover's.
const NICENESS: i32 = 10;

/// Lowers the priority of the calling thread for good, and of the threads that it starts.
fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "could not lower a background thread's priority");
    }
}

/// Threads of low priority. Parallel work that is started on one of them stays among them. Clones
/// share them.
#[derive(Clone)]
pub struct Pool {
    threads: Option<Arc<ThreadPool>>,
    idle: Arc<Semaphore>,
}

impl Pool {
    /// Runs `work` there, and waits for it.
    pub fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.threads {
            Some(threads) => threads.install(work),
            None => work(),
        }
    }

    /// [`Self::install`] for a caller that may not block. Jobs wait their turn for a thread, and one
    /// that is dropped meanwhile is never run.
    pub async fn run<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let permit = self.idle.clone().acquire_owned().await.map_err(io::Error::other)?;
        crate::blocking(move || (self.install(work), permit).0).await.map_err(io::Error::other)
    }
}

/// A simulator gets a pool with no threads.
pub fn pool(name: &'static str, threads: usize) -> io::Result<Pool> {
    let pool = ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(move |n| format!("{name}-{n}")).start_handler(|_| lower_priority());
    let started = (!crate::is_simulated()).then(|| pool.build().map(Arc::new));
    let idle = Arc::new(Semaphore::new(threads));
    Ok(Pool { threads: started.transpose().map_err(io::Error::other)?, idle })
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_pool_runs_below_the_thread_that_made_it() {
        let niceness = || rustix::process::getpriority_process(None).unwrap();
        let own = niceness();
        let theirs = pool("test", 2).unwrap().install(|| rayon::broadcast(|_| niceness()));
        assert_eq!(theirs, [(own + NICENESS).min(19); 2]);
        assert_eq!(niceness(), own);
    }
}
