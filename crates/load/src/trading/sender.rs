//! Sees each trade through from falling due to a receipt or a final refusal.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::task::TaskTracker;
use veil_protocol::{Receipt, Refusal};
use veil_wallet::Swap;

use super::Operator;
use super::desk::{Desk, Flight, Move, Signed};
use super::gate::{Gate, Release};
use super::receipts::Receipts;
use crate::events::{Event, Events, Reason, Turn};
use crate::tokens::Tokens;
use crate::workload::{Trade, Trader};

/// Long enough for an order to outlast an outage of three minutes.
const ORDER_LIFETIME_BLOCKS: u32 = 25;

/// How long a trade goes on being signed again.
const REPLAN_PATIENCE: Duration = Duration::from_secs(60);

/// How long an undone action waits for its own answer. An overloaded operator refuses it as well,
/// and signing every such trade again would only multiply the load.
const OWN_ANSWER_WAIT: Duration = Duration::from_millis(20);

/// The pause before a trade is signed again doubles, so that retries cannot keep a queue full.
const REPLAN_PAUSE_MIN: Duration = Duration::from_millis(5);
const REPLAN_PAUSE_MAX: Duration = Duration::from_secs(2);

pub(super) struct Sender<O> {
    pub operator: O,
    pub desk: Desk,
    pub tokens: Tokens,
    pub gate: Mutex<Gate>,
    pub receipts: Receipts,
    pub final_height: Arc<AtomicU32>,
    pub events: Events,
    pub tasks: TaskTracker,
    /// Keeps trades that wait to be signed out of the runtime's queue, so that answers overtake them.
    /// Otherwise a late sender builds all of them on an action that is refused already, signs them
    /// all again, and never catches up.
    pub signers: Semaphore,
}

impl<O: Operator> Sender<O> {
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
        self.events.send(Event::Answered { turn, sent: None, answer: Err(reason) });
    }

    async fn see_through(self: Arc<Self>, turn: Turn, trade: Trade) {
        let (began, mut pause, mut sent) = (Instant::now(), REPLAN_PAUSE_MIN, None);
        let answer = loop {
            match self.attempt(turn, &trade, &mut sent).await {
                Err(reason) if deserves_replan(&reason) && began.elapsed() < REPLAN_PATIENCE => {
                    self.events.send(Event::Replanned);
                    sleep(pause).await;
                    pause = REPLAN_PAUSE_MAX.min(2 * pause);
                }
                answer => break answer,
            }
        };
        let receipted = answer.is_ok();
        self.events.send(Event::Answered { turn, sent, answer });
        let released = self.gate.lock().answered(turn, &trade, receipted);
        self.dispatch(released);
    }

    async fn attempt(
        self: &Arc<Self>,
        turn: Turn,
        Trade { maker, taker, .. }: &Trade,
        first_sent: &mut Option<Duration>,
    ) -> Result<Receipt, Reason> {
        let signer = self.signers.acquire().await;
        // Without this, a free thread would always find a permit, and no trade would ever wait for one.
        tokio::task::yield_now().await;
        let rollup = &self.desk.rollup;
        let lifetime = rollup.genesis().block_time() * ORDER_LIFETIME_BLOCKS;
        let expiry = rollup.expiry(self.final_height.load(Ordering::Relaxed), lifetime);
        let swap = Swap { give: self.tokens.slot(maker), get: self.tokens.slot(taker) };
        let Signed { moves, flight, trade } =
            self.desk.trade([maker.trader, taker.trader], swap, expiry).await;
        for Move { trader, flight, submission } in moves {
            let answer = self.operator.submit(turn, &submission);
            self.tasks.spawn(self.clone().see_move_through(trader, flight, answer));
        }
        let answer = trade.map(|submission| self.operator.submit(turn, &submission));
        drop(signer);
        match answer {
            Ok(answer) => {
                first_sent.get_or_insert_with(|| self.events.start.elapsed());
                self.resolve(&flight, answer).await
            }
            Err(error) => Err(self.roll_back(&flight, error.into()).await),
        }
    }

    /// A refused move undoes the trade that needed it, and that trade plans another.
    async fn see_move_through(
        self: Arc<Self>,
        trader: Trader,
        flight: Arc<Flight>,
        answer: O::Answer,
    ) {
        if let Ok(receipt) = self.resolve(&flight, answer).await {
            self.events.send(Event::Moved { trader, receipt });
        }
    }

    /// Waits for an action's fate, and tells its purses.
    async fn resolve(
        &self,
        flight: &Arc<Flight>,
        mut answer: O::Answer,
    ) -> Result<Receipt, Reason> {
        let answer = tokio::select! {
            biased;
            () = flight.undone.notified() => match flight.inherited.get() {
                Some(refusal) => Err(Reason::Operator(refusal.clone())),
                None => match timeout(OWN_ANSWER_WAIT, answer).await {
                    Ok(Ok(receipt)) => Ok(receipt),
                    Ok(Err(refusal @ Refusal::Unavailable { .. })) => Err(Reason::Operator(refusal)),
                    _ => Err(Reason::Undone),
                },
            },
            answer = &mut answer => answer.map_err(Reason::Operator),
        };
        let outcome = match answer {
            Ok(receipt) => self.accept(flight, receipt).await,
            refused => refused,
        };
        match outcome {
            Ok(receipt) => Ok(receipt),
            Err(reason) => Err(self.roll_back(flight, reason).await),
        }
    }

    async fn accept(&self, flight: &Flight, receipt: Receipt) -> Result<Receipt, Reason> {
        let confirmed = async {
            let genuine = self.receipts.verify(&self.desk.rollup, receipt.clone()).await?;
            self.desk.confirm(flight, genuine).await
        };
        match confirmed.await {
            Ok(()) => Ok(receipt),
            Err(bad) => {
                self.events.send(Event::Broken(bad.to_string()));
                Err(Reason::BadReceipt)
            }
        }
    }

    async fn roll_back(&self, flight: &Arc<Flight>, reason: Reason) -> Reason {
        let mut unavailable = None;
        match &reason {
            Reason::Operator(refusal @ Refusal::Unavailable { .. }) => unavailable = Some(refusal),
            Reason::Operator(Refusal::Expired { height }) => {
                self.final_height.fetch_max(*height, Ordering::Relaxed);
            }
            // Only this process holds the keys, and it reuses a note only after a refusal.
            Reason::Operator(Refusal::Spent { .. }) => {
                self.events.send(Event::Broken(
                    "a note was spent by an action that had no receipt".into(),
                ));
            }
            _ => {}
        }
        if let Err(bad) = self.desk.undo(flight, unavailable).await {
            self.events.send(Event::Broken(bad.to_string()));
        }
        reason
    }
}

/// Whether the fault lay with how the trade was signed, and not with the trade or the operator's health.
fn deserves_replan(reason: &Reason) -> bool {
    use Refusal::{Expired, RefusedBefore, UnknownNote};
    matches!(
        reason,
        Reason::Undone | Reason::Operator(UnknownNote { .. } | Expired { .. } | RefusedBefore)
    )
}
