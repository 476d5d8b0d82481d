//! A value that many tasks change in turn, with no thread ever waiting for another.
//!
//! Under a lock, a busy trader's purse stops every thread whenever its holder loses its core. Here
//! a task leaves its job in line, and whichever thread is at the value does it.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

/// After this many, a thread goes back to its own work and leaves the line to a new task.
const JOBS_IN_A_ROW: usize = 8;

type Job<T> = Box<dyn FnOnce(&mut T) + Send>;

pub(super) struct Line<T>(Arc<Mutex<Waiting<T>>>);

struct Waiting<T> {
    jobs: VecDeque<Job<T>>,
    /// `None` while a thread is serving the line.
    value: Option<Box<T>>,
}

impl<T: Send + 'static> Line<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Mutex::new(Waiting { jobs: VecDeque::new(), value: Some(Box::new(value)) })))
    }

    /// Does `work` after all that is in line already.
    pub async fn run<R: Send + 'static>(
        &self,
        work: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> R {
        let (job, result) = job(work);
        self.0.lock().jobs.push_back(job);
        self.serve();
        result.await
    }

    /// Joins two different lines at one instant, so that any two such calls are in the same order in both.
    pub async fn run_both<A: Send + 'static, B: Send + 'static>(
        (one, first): (&Self, impl FnOnce(&mut T) -> A + Send + 'static),
        (other, second): (&Self, impl FnOnce(&mut T) -> B + Send + 'static),
    ) -> (A, B) {
        let ((first, a), (second, b)) = (job(first), job(second));
        let mut jobs = [(one, first), (other, second)];
        jobs.sort_by_key(|(line, _)| Arc::as_ptr(&line.0));
        drop(jobs.map(|(line, job)| {
            let mut waiting = line.0.lock();
            waiting.jobs.push_back(job);
            waiting
        }));
        one.serve();
        other.serve();
        (a.await, b.await)
    }

    fn serve(&self) {
        let mut waiting = self.0.lock();
        let Some(mut value) = waiting.value.take() else { return };
        for _ in 0..JOBS_IN_A_ROW {
            let Some(job) = waiting.jobs.pop_front() else { break };
            drop(waiting);
            job(&mut value);
            waiting = self.0.lock();
        }
        waiting.value = Some(value);
        if !waiting.jobs.is_empty() {
            drop(waiting);
            let line = Self(self.0.clone());
            tokio::spawn(async move { line.serve() });
        }
    }
}

fn job<T, R: Send + 'static>(
    work: impl FnOnce(&mut T) -> R + Send + 'static,
) -> (Job<T>, impl Future<Output = R>) {
    let (done, result) = oneshot::channel();
    let job = Box::new(move |value: &mut T| drop(done.send(work(value))));
    (job, async { result.await.expect("a line does every job that joins it") })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn jobs_that_join_two_lines_are_in_one_order_in_both() {
        let lines = Arc::new([(); 2].map(|()| Line::new(Vec::new())));
        let tasks = (0..20_000).map(|number: usize| {
            let (lines, note) = (lines.clone(), move |seen: &mut Vec<usize>| seen.push(number));
            tokio::spawn(async move {
                Line::run_both((&lines[number % 2], note), (&lines[1 - number % 2], note)).await
            })
        });
        for task in Vec::from_iter(tasks) {
            task.await.unwrap();
        }
        let (one, other) = (lines[0].run(std::mem::take).await, lines[1].run(std::mem::take).await);
        assert!(one.len() == 20_000 && one == other);
    }
}
