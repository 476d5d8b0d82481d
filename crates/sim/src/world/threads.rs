//! Stands in for the operating system's threads, sockets and disk sizes.
//!
//! Work that would have a thread becomes a task. When it sleeps or syncs a file, the call returns at
//! once, and the task is held back for that long at its next `await`.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::task::ready;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, select};
use veil_host::{Host, Listener, Socket};

use super::spending::{SLOWED_NS, SPENT_NS};
use super::{clock, machine, socket};

/// One wake-up in this many finds no free core, so that threads overtake each other.
const DELAYED_ONE_IN: u32 = 8;
const DELAY_MAX: Duration = Duration::from_millis(2);
/// The real disk's free space changes from run to run, and builders send theirs to the sequencers.
const DISK_BYTES: u64 = 100 << 30;
/// Nodes size their caches and slots by their memory, which must not be that of the real machine.
const MEMORY_BYTES: u64 = 64 << 30;

pub(super) struct SimulatedHost;

impl Host for SimulatedHost {
    fn as_task(&self, mut work: BoxFuture<'static, ()>) -> BoxFuture<'static, ()> {
        let mut held = None;
        Box::pin(std::future::poll_fn(move |context| {
            if held.is_none() && rand::random_ratio(1, DELAYED_ONE_IN) {
                held = Some(clock::sleep(DELAY_MAX.mul_f64(rand::random())).map(drop).boxed());
            }
            if let Some(hold) = &mut held {
                ready!(hold.poll_unpin(context));
            }
            SPENT_NS.store(0, Relaxed);
            SLOWED_NS.store(0, Relaxed);
            let polled = work.poll_unpin(context);
            held = wait_for_spent_time();
            if held.is_some() {
                context.waker().wake_by_ref();
            }
            polled
        }))
    }

    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Socket>>> {
        let address = address.parse().map_err(io::Error::other);
        Box::pin(async move { socket::connect(address?).await })
    }

    fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        socket::listen(address)
    }

    fn disk_bytes(&self) -> u64 {
        machine::free_bytes().unwrap_or(DISK_BYTES)
    }

    fn memory_bytes(&self) -> u64 {
        MEMORY_BYTES
    }
}

/// `None` if the running task has spent no time.
fn wait_for_spent_time() -> Option<BoxFuture<'static, ()>> {
    let [spent, slowed] = [&SPENT_NS, &SLOWED_NS].map(|ns| Duration::from_nanos(ns.load(Relaxed)));
    if slowed.is_zero() {
        return (!spent.is_zero()).then(|| clock::sleep(spent).map(drop).boxed());
    }
    let slowdown = select(clock::sleep(slowed), machine::disk_recovers());
    Some(slowdown.then(move |_| clock::sleep(spent)).map(drop).boxed())
}
