//! A thread that takes the core's jobs in order, as the keeper and the clerk do.

use std::io;

use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

/// Dropping it stops the thread.
pub struct JobThread<J> {
    /// Admission bounds it on the leader, and the state machine on a replica that is catching up.
    pub jobs: mpsc::UnboundedSender<J>,
    /// Set by a failure, too.
    pub stopping: CancellationToken,
    _stop_on_drop: DropGuard,
    thread: veil_host::Thread<io::Result<()>>,
}

impl<J> JobThread<J> {
    pub fn start<F>(
        name: &'static str,
        work: impl FnOnce(mpsc::UnboundedReceiver<J>) -> F,
    ) -> io::Result<Self>
    where
        F: Future<Output = io::Result<()>> + Send + 'static,
    {
        let (jobs, queue) = mpsc::unbounded_channel();
        let working = work(queue);
        let stopping = CancellationToken::new();
        let stop = stopping.clone();
        let thread = veil_host::thread(name, async move {
            let _tell_of_a_failure = stop.drop_guard_ref();
            stop.run_until_cancelled(working).await.unwrap_or(Ok(()))
        })?;
        Ok(Self { jobs, _stop_on_drop: stopping.clone().drop_guard(), stopping, thread })
    }

    /// Drops the queued jobs, which the log will bring back. Returns the failure if there was one.
    pub async fn stop(self) -> io::Result<()> {
        self.stopping.cancel();
        self.thread.await?
    }
}
