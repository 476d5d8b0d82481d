use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::task::{JoinHandle, yield_now};

use crate::run_promptly;
use crate::simulated::HOST;

/// How long a finished thread waits for the [`blocking`] work that it started.
const LINGER: Duration = Duration::from_secs(10);

/// Runs `work`, which may compute or wait for the disk, where it holds up no task.
pub fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> JoinHandle<T> {
    let Some(host) = HOST.get() else {
        return tokio::task::spawn_blocking(|| owning_panics(work));
    };
    let (done, result) = oneshot::channel();
    let task = host.as_task(Box::pin(async move {
        let output = work();
        // The host lets the time that the work took pass here.
        yield_now().await;
        let _ = done.send(output);
    }));
    tokio::spawn(task.then(|()| result.map(|output| output.expect("the task has ended"))))
}

/// Runs `work`, and panics anew if it does. Rayon passes a panic on to the thread that waits for it
/// without calling the panic hook there, and it is the hook that ends a node.
pub(crate) fn owning_panics<T>(work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| panic!("its work has panicked"))
}

/// The result of a [`thread`], or an error if it panicked. Dropping this does not stop the thread.
pub struct Thread<T>(oneshot::Receiver<T>);

impl<T> Future for Thread<T> {
    type Output = io::Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.poll_unpin(context).map_err(|_| io::Error::other("a thread panicked"))
    }
}

/// Runs `work` on a thread of its own, where it may compute or wait for the disk between awaits.
pub fn thread<F>(name: &str, work: F) -> io::Result<Thread<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    start(name, &mut Builder::new_current_thread(), work)
}

/// Like [`thread`], with `workers` more threads for the tasks that `work` spawns. Those must only
/// pass messages on, and so they [`run_promptly`].
pub fn threads<F>(name: &str, workers: usize, work: F) -> io::Result<Thread<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    // Not at their start, which would take in the runtime's blocking pool.
    let mut builder = Builder::new_multi_thread();
    start(name, builder.worker_threads(workers).on_thread_unpark(run_promptly), work)
}

/// Gives the calling [`thread`] a third of an ordinary thread's share of a core, so that those which
/// pass messages on go first. With less, other programs could keep it from a deadline.
pub fn give_way() {
    if HOST.get().is_none() {
        let _ = rustix::process::nice(5);
    }
}

fn start<F>(name: &str, builder: &mut Builder, work: F) -> io::Result<Thread<F::Output>>
where
    F: Future<Output: Send> + Send + 'static,
{
    let (done, result) = oneshot::channel();
    if let Some(host) = HOST.get() {
        tokio::spawn(host.as_task(work.map(|output| drop(done.send(output))).boxed()));
        return Ok(Thread(result));
    }
    let mut runtime = Unstarted(Some(builder.thread_name(name).enable_all().build()?));
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let runtime = runtime.take();
        let output = owning_panics(|| runtime.block_on(work));
        runtime.shutdown_timeout(LINGER);
        let _ = done.send(output);
    })?;
    Ok(Thread(result))
}

/// A runtime on its way to a thread. If that cannot start, it is dropped in a task, which may not wait for it.
struct Unstarted(Option<Runtime>);

impl Unstarted {
    fn take(&mut self) -> Runtime {
        self.0.take().expect("a thread starts once")
    }
}

impl Drop for Unstarted {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_thread_has_its_name_and_its_own_timers() {
        let name = thread("named", async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            std::thread::current().name().map(String::from)
        });
        assert_eq!(name.unwrap().await.unwrap().as_deref(), Some("named"));
    }

    #[tokio::test]
    async fn a_panic_reaches_whoever_waits_for_the_thread() {
        assert!(thread("doomed", async { panic!("planted") }).unwrap().await.is_err());
    }
}
