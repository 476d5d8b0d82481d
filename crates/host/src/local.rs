//! Threads for futures that are not `Send`, as a wallet's are. Where there is only one thread, as
//! in a browser, each becomes a task. The simulator does not replace them.

use tokio::runtime::{Builder, Handle};

/// Dropping this does not stop the thread, and nor does the end of a runtime wait for it.
pub struct LocalThread(std::thread::JoinHandle<()>);

impl LocalThread {
    /// Runs `work`, which may compute or wait for the disk between awaits. It has timers of its own,
    /// so it needs no runtime and may outlast one.
    pub fn start(work: impl AsyncFnOnce() + Send + 'static) -> Self {
        Self(std::thread::spawn(|| {
            let timers = Builder::new_current_thread().enable_time().build();
            timers.expect("timers need no resources").block_on(work());
        }))
    }

    /// Like [`Self::start`], but its timers, sockets and tasks are those of the caller's runtime.
    pub fn in_this_runtime(work: impl AsyncFnOnce() + Send + 'static) -> Self {
        let runtime = Handle::current();
        Self(std::thread::spawn(move || runtime.block_on(work())))
    }

    /// Blocks until it has ended, for a `drop` that cannot await.
    pub fn join(self) {
        let _ = self.0.join();
    }
}
