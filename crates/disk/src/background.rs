//! Threads that give way to those that answer requests.
//!
//! A busy machine can leave such a thread waiting for a long time, so it must not take a lock that a
//! request needs.

use std::io;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// About a tenth of an ordinary thread's share of a contested core, and seven times a prover's.
const NICENESS: i32 = 10;

/// Lowers the priority of the calling thread for good, and of the threads that it starts.
pub fn lower_priority() {
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "could not lower a background thread's priority");
    }
}

/// Threads of low priority. Parallel work that is started on one of them stays among them.
pub struct Pool(Option<ThreadPool>);

impl Pool {
    /// Runs `work` there, and waits for it.
    pub fn install<T: Send>(&self, work: impl FnOnce() -> T + Send) -> T {
        match &self.0 {
            Some(threads) => threads.install(work),
            None => work(),
        }
    }
}

/// A simulator gets a pool with no threads.
pub fn pool(name: &'static str, threads: usize) -> io::Result<Pool> {
    if veil_host::is_simulated() {
        return Ok(Pool(None));
    }
    let pool = ThreadPoolBuilder::new().num_threads(threads);
    let pool = pool.thread_name(move |n| format!("{name}-{n}")).start_handler(|_| lower_priority());
    pool.build().map(Some).map(Pool).map_err(io::Error::other)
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
