//! The threads for short jobs that compute, such as checking and making signatures.
//!
//! Each thread's allocator holds megabytes. So there is at most one for each core, and the one that
//! finished last gets the next job.

use std::collections::VecDeque;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::thread::{give_way, owning_panics};

/// Jobs come in bunches, so a shorter lull than this is no sign of room.
const LULL: Duration = Duration::from_millis(15);

type Job = Box<dyn FnOnce() + Send>;

/// Runs one job on each core, in the order asked. Clones share the threads, which end with the last.
#[derive(Clone)]
pub struct Workers {
    cores: usize,
    pool: Arc<Mutex<Pool>>,
}

#[derive(Default)]
struct Pool {
    threads: usize,
    resting: Vec<oneshot::Sender<Job>>,
    /// Those that [go first](Workers::run_first), and the others.
    waiting: [VecDeque<Job>; 2],
    /// When a job last found three quarters of the cores taken.
    crowded_at: Option<Instant>,
}

impl Default for Workers {
    fn default() -> Self {
        Self::new()
    }
}

impl Workers {
    /// Threads start as they are needed.
    pub fn new() -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self { cores, pool: Arc::default() }
    }

    /// How many jobs can run at once.
    pub fn cores(&self) -> usize {
        self.cores
    }

    /// Returns once the cores have room for work that can wait, or at `deadline`.
    pub async fn until_lull(&self, deadline: Instant) {
        let lull_at = || self.pool.lock().crowded_at.map(|at| deadline.min(at + LULL));
        while let Some(wait) = lull_at().and_then(|at| at.checked_duration_since(Instant::now()))
            && !wait.is_zero()
        {
            tokio::time::sleep(wait).await;
        }
    }

    /// Queues `job` at once. Dropping the result does not withdraw it.
    pub fn run<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.run_from(1, job)
    }

    /// Like [`Self::run`], but ahead of the jobs which that has queued. It is for work that earlier
    /// jobs have brought about, which so cannot keep those out for long.
    pub fn run_first<T, F>(&self, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        self.run_from(0, job)
    }

    fn run_from<T, F>(&self, queue: usize, job: F) -> impl Future<Output = T> + Send + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        let (done, result) = oneshot::channel();
        let job = || owning_panics(job);
        self.start(queue, Box::new(move || drop(done.send(catch_unwind(AssertUnwindSafe(job))))));
        async {
            match result.await {
                Ok(ended) => ended.unwrap_or_else(|panic| resume_unwind(panic)),
                // The runtime is stopping, and drops the caller next.
                Err(_) => std::future::pending().await,
            }
        }
    }

    fn start(&self, queue: usize, job: Job) {
        let mut pool = self.pool.lock();
        if 4 * (pool.threads - pool.resting.len()) >= 3 * self.cores {
            pool.crowded_at = Some(Instant::now());
        }
        if let Some(thread) = pool.resting.pop() {
            drop(pool);
            let _ = thread.send(job);
        } else if pool.threads < self.cores {
            pool.threads += 1;
            drop(pool);
            let started = crate::thread("worker", work(Arc::downgrade(&self.pool), job));
            started.expect("the system allows a thread for each core");
        } else {
            pool.waiting[queue].push_back(job);
        }
    }
}

async fn work(pool: Weak<Mutex<Pool>>, mut job: Job) -> Option<()> {
    give_way();
    loop {
        job();
        // A simulated host lets the time that the job took pass here.
        tokio::task::yield_now().await;
        let next = next_job(&*pool.upgrade()?);
        job = next.await.ok()?;
    }
}

/// It has no hold on the pool, whose end must end the wait.
fn next_job(pool: &Mutex<Pool>) -> oneshot::Receiver<Job> {
    let ((give, next), mut pool) = (oneshot::channel(), pool.lock());
    match pool.waiting.iter_mut().find_map(VecDeque::pop_front) {
        Some(job) => drop(give.send(job)),
        None => pool.resting.push(give),
    }
    next
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn jobs_that_go_first_overtake_the_others_and_keep_their_own_order() {
        let (workers, order) =
            (Workers { cores: 1, ..Workers::new() }, Arc::new(Mutex::new(vec![])));
        let (release, released) = std::sync::mpsc::channel();
        drop(workers.run(move || released.recv()));
        let job = |number: u8| {
            let order = order.clone();
            move || order.lock().push(number)
        };
        let last = workers.run(job(3));
        drop([1, 2].map(|number| workers.run_first(job(number))));
        release.send(()).unwrap();
        last.await;
        assert_eq!(*order.lock(), [1, 2, 3]);
    }

    #[tokio::test]
    async fn a_flood_of_jobs_and_a_panic_use_no_more_threads_than_cores() {
        let workers = Workers { cores: 3, ..Workers::new() };
        let doomed = AssertUnwindSafe(workers.run(|| panic!("planted")));
        assert!(doomed.catch_unwind().await.is_err());
        let jobs = (0..2000).map(|_| workers.run(|| std::thread::current().id()));
        let threads: HashSet<_> = futures::future::join_all(jobs).await.into_iter().collect();
        assert!(threads.len() <= 3, "{}", threads.len());
    }
}
