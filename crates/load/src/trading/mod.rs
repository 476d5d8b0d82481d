//! Sends each trade when it is due, whether or not earlier ones have been answered.

mod direct;
mod gate;
mod line;
mod purses;
mod sender;

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use parking_lot::Mutex;
use tokio::runtime::Builder;
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;
use veil_wallet::{Purse, Rollup};

use self::direct::Direct;
use self::gate::Gate;
use self::purses::Purses;
use self::sender::Sender;
use crate::brokerage::Brokerage;
use crate::events::{Event, Events, Received};
use crate::through_book::{Books, ThroughBook};
use crate::through_exchange::ThroughExchange;
use crate::tokens::Tokens;
use crate::venue::{Operator, Pit, Receipts, Venue};
use crate::workload::{Making, Trade, Workload};

/// Beyond this many unanswered actions, trades are sent late. Their wait still counts from when they
/// were due.
const UNANSWERED_MAX: usize = 1 << 18;
/// Trades that are handed over at once, so that the gate is never held for long.
const ARRIVALS_MAX: usize = 64;
/// With more, the trades of a stall would keep the cluster overloaded after it.
const REPLANS_AT_ONCE: usize = 256;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Funded traders, and all else that it takes to trade.
pub(crate) struct Floor<O> {
    pub operator: O,
    pub way: Way,
    pub rollup: Arc<Rollup>,
    pub tokens: Tokens,
    pub purses: Vec<Purse>,
    /// Kept current by the caller. Orders expire relative to it.
    pub final_height: Arc<AtomicU32>,
}

/// How the trades are made.
pub(crate) enum Way {
    Swaps,
    Steered(Brokerage),
    Matched(Books),
}

/// Trading goes on until it is finished or this is dropped.
pub(crate) struct Trading {
    _stop: mpsc::Sender<()>,
}

impl<O: Operator> Floor<O> {
    /// Starts the run's clock, and trades on threads of its own.
    pub fn trade(self, workload: Workload) -> io::Result<(Trading, Events, Received)> {
        let Self { operator, way, rollup, tokens, purses, final_height } = self;
        let purses_rollup = rollup.clone();
        let pit = move |events, tasks| Pit {
            rollup,
            tokens,
            final_height,
            events,
            tasks,
            receipts: Receipts::default(),
        };
        match way {
            Way::Matched(books) => start(workload, pit, |pit| ThroughBook::new(pit, books)),
            Way::Steered(brokerage) => {
                let traders = purses.len();
                let signed =
                    if let Making::Signing(count) = workload.making { Some(count) } else { None };
                start(workload, pit, |pit| ThroughExchange::new(pit, brokerage, traders, signed))
            }
            Way::Swaps => {
                let purses = Purses::new(purses_rollup, purses);
                start(workload, pit, |pit| Direct::new(pit, operator, purses))
            }
        }
    }
}

/// The clock starts before `venue` is called, so that must be quick.
fn start<V: Venue>(
    workload: Workload,
    pit: impl FnOnce(Events, TaskTracker) -> Pit,
    venue: impl FnOnce(Pit) -> V,
) -> io::Result<(Trading, Events, Received)> {
    let gate = Mutex::new(Gate::new(&workload.funding));
    // Signing would starve the connections if it shared their runtime.
    let runtime = Builder::new_multi_thread().thread_name("wallets").enable_time().build()?;
    let ((events, received), tasks) = (Events::start(), TaskTracker::new());
    let entered = runtime.enter();
    let venue = Arc::new(venue(pit(events.clone(), tasks.clone())));
    venue.open();
    drop(entered);
    let sender = Arc::new(Sender {
        venue,
        gate,
        events: events.clone(),
        tasks,
        replans: Semaphore::new(REPLANS_AT_ONCE),
    });
    let (stop, stopped) = mpsc::channel();
    thread::Builder::new().name("pacer".into()).spawn(move || {
        let _entered = runtime.enter();
        if pace(&sender, workload.trades, &stopped).is_some() {
            sender.events.send(Event::Finished);
        }
    })?;
    Ok((Trading { _stop: stop }, events, received))
}

/// Has a thread to itself, because the runtime's timers are only good to a millisecond. `None` if stopped.
fn pace<V: Venue>(
    sender: &Arc<Sender<V>>,
    trades: impl Iterator<Item = Trade>,
    stopped: &mpsc::Receiver<()>,
) -> Option<()> {
    let pause =
        |length| (stopped.recv_timeout(length) == Err(RecvTimeoutError::Timeout)).then_some(());
    let mut trades = (0..).zip(trades).peekable();
    while let Some((_, next)) = trades.peek() {
        pause(next.due.saturating_sub(sender.events.start.elapsed()))?;
        while sender.tasks.len() >= UNANSWERED_MAX {
            pause(POLL_INTERVAL)?;
        }
        let now = sender.events.start.elapsed();
        let due = std::iter::from_fn(|| trades.next_if(|(_, trade)| trade.due <= now));
        sender.arrive(due.take(ARRIVALS_MAX).collect());
    }
    let await_tasks = || {
        while !sender.tasks.is_empty() {
            pause(POLL_INTERVAL)?;
        }
        Some(())
    };
    await_tasks()?;
    let venue = sender.venue.clone();
    sender.tasks.spawn(async move { venue.close().await });
    await_tasks()
}
