//! Sees each trade through from falling due to a receipt or a final refusal.

use std::sync::Arc;
use std::time::{Duration, Instant};

use backon::{BackoffBuilder, ExponentialBuilder};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;
use veil_protocol::{Breach, Refusal};

use super::gate::{Gate, Release};
use crate::events::{Departure, Event, Events, Reason, Turn};
use crate::venue::Venue;
use crate::workload::Trade;

/// How long a trade goes on being signed again.
const REPLAN_PATIENCE: Duration = Duration::from_secs(60);
/// When more trades wait to be tried again than can be in this time, the rest count as refused. Traders
/// do not send the orders of a whole overload again after it.
const REPLAN_QUEUE_PATIENCE: Duration = Duration::from_secs(10);

/// The pause before a trade is signed again doubles, so that retries cannot keep a queue full.
const REPLAN_PAUSE_MIN: Duration = Duration::from_millis(5);
const REPLAN_PAUSE_MAX: Duration = Duration::from_secs(2);

pub(super) struct Sender<V> {
    pub venue: Arc<V>,
    pub gate: Mutex<Gate>,
    pub events: Events,
    pub tasks: TaskTracker,
    /// A trade holds one of these while it is tried again.
    pub replans: Semaphore,
}

impl<V: Venue> Sender<V> {
    /// Takes in trades that have fallen due. Must be called inside the runtime that is to send them.
    pub fn arrive(self: &Arc<Self>, mut trades: Vec<(Turn, Trade)>) {
        self.events.send(Event::Due(trades.iter().map(|(_, trade)| *trade).collect()));
        for (turn, _) in
            trades.extract_if(.., |(_, trade)| trade.maker.trader == trade.taker.trader)
        {
            self.turn_down(turn, Reason::SameTrader);
        }
        let mut gate = self.gate.lock();
        let released =
            trades.into_iter().flat_map(|(turn, trade)| gate.arrive(turn, trade)).collect();
        drop(gate);
        // From inside, the runtime takes new tasks without a lock, and wakes its threads only once.
        let sender = self.clone();
        self.tasks.spawn(async move { sender.dispatch(released) });
    }

    fn dispatch(self: &Arc<Self>, released: Vec<Release>) {
        for release in released {
            match release {
                Release::Send(turn, trade) => {
                    drop(self.tasks.spawn(self.clone().see_through(turn, trade)))
                }
                Release::Overdrawn(turn) => self.turn_down(turn, Reason::Overdrawn),
            }
        }
    }

    fn turn_down(&self, turn: Turn, reason: Reason) {
        let departure = Departure::default();
        self.events.send(Event::Answered { turn, departure, answer: Err(reason) });
    }

    async fn see_through(self: Arc<Self>, turn: Turn, planned: Trade) {
        let mut trade = planned;
        let began = Instant::now();
        let mut pauses = ExponentialBuilder::new()
            .with_min_delay(REPLAN_PAUSE_MIN)
            .with_max_delay(REPLAN_PAUSE_MAX)
            .without_max_times()
            .build();
        let mut departure = Departure::default();
        let mut permit = None;
        let answer = loop {
            match self.venue.attempt(turn, &mut trade, &mut departure).await {
                Err(reason) if deserves_replan(&reason) && began.elapsed() < REPLAN_PATIENCE => {
                    drop(permit.take());
                    sleep(pauses.next().unwrap_or(REPLAN_PAUSE_MAX)).await;
                    match timeout(REPLAN_QUEUE_PATIENCE, self.replans.acquire()).await {
                        Ok(granted) => permit = granted.ok(),
                        Err(_) => break Err(reason),
                    }
                    self.events.send(Event::Replanned);
                }
                answer => break answer,
            }
        };
        let receipted = answer.is_ok();
        let has_strayed = trade != planned;
        if has_strayed {
            self.events.send(Event::Strayed { turn, made: trade });
        }
        self.events.send(Event::Answered { turn, departure, answer });
        let released = match has_strayed {
            true => self.gate.lock().strayed(turn, &planned, &trade),
            false => self.gate.lock().answered(turn, &trade, receipted),
        };
        self.dispatch(released);
    }
}

/// Whether the fault lay with how the trade was signed, and not with the trade or the operator's health.
fn deserves_replan(reason: &Reason) -> bool {
    use Refusal::{Expired, Invalid, RefusedBefore, UnknownNote};
    matches!(
        reason,
        Reason::Undone
            | Reason::Operator(UnknownNote { .. } | Expired { .. } | RefusedBefore)
            | Reason::Operator(Invalid(Breach::FeeChanged))
    )
}
