//! Sends each trade when it is due, whether or not earlier ones have been answered.

mod desk;
mod gate;
mod gateways;
mod line;
mod receipts;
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
use veil_protocol::{Receipt, Refusal, Submission};
use veil_wallet::{Purse, Rollup};

use self::desk::Desk;
use self::gate::Gate;
pub(crate) use self::gateways::Gateways;
use self::receipts::Receipts;
use self::sender::Sender;
use crate::events::{Event, Events, Received, Turn};
use crate::tokens::Tokens;
use crate::workload::{Trade, Workload};

/// Beyond this many unanswered actions, trades are sent late. Their wait still counts from when they
/// were due.
const UNANSWERED_MAX: usize = 1 << 18;
/// More than one, so that a thread has its next trade ready.
const SIGNERS_PER_THREAD: usize = 2;
/// Trades that are handed over at once, so that the gate is never held for long.
const ARRIVALS_MAX: usize = 64;
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Where actions go.
pub(crate) trait Operator: Send + Sync + 'static {
    type Answer: Future<Output = Result<Receipt, Refusal>> + Send + Unpin;

    /// Sends without waiting. The actions of one turn take the same route.
    fn submit(&self, turn: Turn, action: &Submission) -> Self::Answer;
}

/// Funded traders, and all else that it takes to trade.
pub(crate) struct Floor<O> {
    pub operator: O,
    pub rollup: Arc<Rollup>,
    pub tokens: Tokens,
    pub purses: Vec<Purse>,
    /// Kept current by the caller. Orders expire relative to it.
    pub final_height: Arc<AtomicU32>,
}

/// Trading goes on until it is finished or this is dropped.
pub(crate) struct Trading {
    _stop: mpsc::Sender<()>,
}

impl<O: Operator> Floor<O> {
    /// Starts the run's clock, and trades on threads of its own.
    pub fn trade(self, workload: Workload) -> io::Result<(Trading, Events, Received)> {
        let Self { operator, rollup, tokens, purses, final_height } = self;
        let (desk, gate) = (Desk::new(rollup, purses), Mutex::new(Gate::new(&workload.funding)));
        // Signing would starve the connections if it shared their runtime.
        let runtime = Builder::new_multi_thread().thread_name("wallets").enable_time().build()?;
        let ((events, received), tasks) = (Events::start(), TaskTracker::new());
        let sender = Arc::new(Sender {
            operator,
            desk,
            tokens,
            gate,
            receipts: Receipts::default(),
            final_height,
            events: events.clone(),
            tasks,
            signers: Semaphore::new(SIGNERS_PER_THREAD * runtime.metrics().num_workers()),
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
}

/// Has a thread to itself, because the runtime's timers are only good to a millisecond. `None` if stopped.
fn pace<O: Operator>(
    sender: &Arc<Sender<O>>,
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
    while !sender.tasks.is_empty() {
        pause(POLL_INTERVAL)?;
    }
    Some(())
}
