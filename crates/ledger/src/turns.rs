//! Runs a few reads at once, off the threads that serve calls.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Semaphore;
use tonic::Status;

/// The most reads at once. Others wait their turn, holding only their small requests.
const READS_MAX: usize = 16;
/// If all turns are taken and no read ends in this time, a disk is hanging, and the callers should
/// ask another replica.
const HUNG_AFTER: Duration = Duration::from_secs(3);
/// A single read is given up after this long. If the disk was only asleep, the next try finds it
/// awake.
const READ_TIME_MAX: Duration = Duration::from_secs(10);

pub struct Turns {
    permits: Arc<Semaphore>,
    begun: AtomicU64,
}

impl Turns {
    pub fn new() -> Self {
        Self { permits: Arc::new(Semaphore::new(READS_MAX)), begun: AtomicU64::new(0) }
    }

    /// The turn goes with the work, which runs on even if the caller hangs up.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Status> {
        let permit = tokio::select! {
            biased;
            permit = self.permits.clone().acquire_owned() => permit.expect("it is never closed"),
            () = self.standstill() => return Err(hanging()),
        };
        self.begun.fetch_add(1, Relaxed);
        let done = veil_host::blocking(move || (work(), permit).0);
        let done = tokio::time::timeout(READ_TIME_MAX, done).await.map_err(|_| hanging())?;
        done.map_err(|crash| Status::unavailable(crash.to_string()))
    }

    async fn standstill(&self) {
        loop {
            let before = self.begun.load(Relaxed);
            tokio::time::sleep(HUNG_AFTER).await;
            if self.begun.load(Relaxed) == before {
                return;
            }
        }
    }
}

fn hanging() -> Status {
    Status::unavailable("this replica's reads hang")
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_read_is_sent_elsewhere_while_every_turn_is_held_by_one_that_hangs() {
        let turns = Turns::new();
        let hanging = [(); READS_MAX].map(|()| {
            let (hold, held) = std::sync::mpsc::channel::<()>();
            let mut read = Box::pin(turns.run(move || held.recv().is_err()));
            assert!((&mut read).now_or_never().is_none());
            (hold, read)
        });
        assert_eq!(turns.run(|| 7).await.unwrap_err().code(), tonic::Code::Unavailable);
        for (hold, read) in hanging {
            drop(hold);
            assert!(read.await.unwrap());
        }
        assert_eq!(turns.run(|| 7).await.unwrap(), 7);
    }

    #[tokio::test]
    async fn a_read_that_hangs_is_itself_sent_elsewhere() {
        let (_hold, held) = std::sync::mpsc::channel::<()>();
        let refusal = Turns::new().run(move || held.recv_timeout(12 * READ_TIME_MAX)).await;
        assert_eq!(refusal.unwrap_err().code(), tonic::Code::Unavailable);
    }
}
