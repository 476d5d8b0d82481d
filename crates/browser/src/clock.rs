//! Clocks below the standard library, and Tokio's own runtime in turns between the worker's events.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant, SystemTime, SystemTimeError, UNIX_EPOCH};

use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::task::AbortHandle;
use wasm_bindgen::prelude::wasm_bindgen;

use crate::host;

/// An `Instant` cannot go below zero, and the wallet looks into the past.
const FIRST_INSTANT: Duration = Duration::from_hours(24 * 365);
const TURN_AT_LEAST_EVERY: Duration = Duration::from_secs(1);

thread_local! {
    /// How long the runtime has asked to sleep, which it does once no task can run.
    static IDLE: Cell<Option<Duration>> = const { Cell::new(None) };
    static TURN: RefCell<Waker> = RefCell::new(Waker::noop().clone());
    static RUNTIME: LocalRuntime = runtime();
}

fn runtime() -> LocalRuntime {
    let [zero, later] = [Duration::ZERO, Duration::new(2, 3)].map(instant_at);
    assert_eq!(later - zero, Duration::new(2, 3), "an `Instant` is laid out otherwise");
    let end_turn = || IDLE.get().into_iter().for_each(|_| TURN.with_borrow(Waker::wake_by_ref));
    let runtime = Builder::new_current_thread()
        .enable_time()
        .on_thread_unpark(end_turn)
        .build_local(LocalOptions::default())
        .expect("timers need no resources");
    // With no timer at all, it would wait for another thread.
    runtime.spawn_local(async {
        loop {
            tokio::time::sleep(TURN_AT_LEAST_EVERY).await;
        }
    });
    runtime
}

/// The task starts in the next turn.
pub fn spawn(task: impl Future<Output = ()> + 'static) -> AbortHandle {
    RUNTIME.with(|runtime| runtime.spawn_local(task).abort_handle())
}

/// Runs every task that can, and returns the milliseconds until the next timer.
#[wasm_bindgen]
pub fn turn() -> f64 {
    let until_idle = poll_fn(|context| {
        TURN.set(context.waker().clone());
        IDLE.take().map_or(Poll::Pending, Poll::Ready)
    });
    RUNTIME.with(|runtime| runtime.block_on(until_idle)).as_secs_f64() * 1e3
}

fn instant_at(time: Duration) -> Instant {
    // SAFETY: on this target an `Instant` wraps a `Duration`. The library does not promise that, so the
    // compiler is pinned, and `runtime` checks it.
    unsafe { std::mem::transmute(time) }
}

#[unsafe(export_name = env!("SLEEP"))]
fn sleep(time: Duration) {
    IDLE.set(Some(time));
}

#[unsafe(export_name = env!("INSTANT_NOW"))]
fn instant_now() -> Instant {
    instant_at(FIRST_INSTANT + Duration::from_secs_f64(host::steady_ms() / 1e3))
}

#[unsafe(export_name = env!("INSTANT_ELAPSED"))]
fn instant_elapsed(since: &Instant) -> Duration {
    instant_now() - *since
}

#[unsafe(export_name = env!("SYSTEM_NOW"))]
fn system_now() -> SystemTime {
    UNIX_EPOCH + Duration::from_millis(host::unix_ms() as u64)
}

#[unsafe(export_name = env!("SYSTEM_ELAPSED"))]
fn system_elapsed(since: &SystemTime) -> Result<Duration, SystemTimeError> {
    system_now().duration_since(*since)
}
