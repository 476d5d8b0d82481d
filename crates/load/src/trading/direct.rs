//! Makes each trade as a direct swap between two purses.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::timeout;
use veil_protocol::{Receipt, Refusal};

use super::purses::{Flight, Move, Purses, Signed};
use crate::events::{Departure, Event, Reason, Turn};
use crate::venue::{ORDER_LIFETIME_BLOCKS, Operator, Pit, Venue};
use crate::workload::{Trade, Trader};

/// More than one, so that a thread has its next trade ready.
const SIGNERS_PER_THREAD: usize = 2;

/// How long an undone action waits for its own answer. An overloaded operator refuses it as well,
/// and signing every such trade again would only multiply the load.
const OWN_ANSWER_WAIT: Duration = Duration::from_millis(20);

pub(super) struct Direct<O> {
    pit: Pit,
    operator: O,
    purses: Purses,
    /// Keeps trades that wait to be signed out of the runtime's queue, so that answers overtake them.
    /// Otherwise a late sender builds all of them on an action that is refused already, signs them
    /// all again, and never catches up.
    signers: Semaphore,
}

impl<O: Operator> Venue for Direct<O> {
    async fn attempt(
        self: &Arc<Self>,
        turn: Turn,
        trade: &mut Trade,
        departure: &mut Departure,
    ) -> Result<Receipt, Reason> {
        let trade @ Trade { maker, taker, .. } = &*trade;
        departure.asked.get_or_insert_with(|| self.pit.events.start.elapsed());
        let signer = self.signers.acquire().await;
        // Without this, a free thread would always find a permit, and no trade would ever wait for one.
        tokio::task::yield_now().await;
        let (swap, expiry) = (self.pit.swap(trade), self.pit.expiry(ORDER_LIFETIME_BLOCKS));
        let Signed { moves, flight, trade } =
            self.purses.trade([maker.trader, taker.trader], swap, expiry).await;
        for Move { trader, flight, submission } in moves {
            let answer = self.operator.submit(turn, &submission);
            self.pit.tasks.spawn(self.clone().see_move_through(trader, flight, answer));
        }
        let answer = trade.map(|submission| self.operator.submit(turn, &submission));
        drop(signer);
        match answer {
            Ok(answer) => {
                departure.sent.get_or_insert_with(|| self.pit.events.start.elapsed());
                self.resolve(&flight, answer).await
            }
            Err(error) => Err(self.roll_back(&flight, error.into()).await),
        }
    }
}

impl<O: Operator> Direct<O> {
    pub fn new(pit: Pit, operator: O, purses: Purses) -> Self {
        let threads = tokio::runtime::Handle::current().metrics().num_workers();
        Self { pit, operator, purses, signers: Semaphore::new(SIGNERS_PER_THREAD * threads) }
    }

    /// A refused move undoes the trade that needed it, and that trade plans another.
    async fn see_move_through(
        self: Arc<Self>,
        trader: Trader,
        flight: Arc<Flight>,
        answer: O::Answer,
    ) {
        if let Ok(receipt) = self.resolve(&flight, answer).await {
            self.pit.events.send(Event::Moved { trader, receipt });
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
            let genuine = self.pit.verify(receipt.clone()).await?;
            self.purses.confirm(flight, genuine).await
        };
        match confirmed.await {
            Ok(()) => Ok(receipt),
            Err(bad) => {
                self.pit.events.send(Event::Broken(bad.to_string()));
                Err(Reason::BadReceipt)
            }
        }
    }

    async fn roll_back(&self, flight: &Arc<Flight>, reason: Reason) -> Reason {
        let mut unavailable = None;
        match &reason {
            Reason::Operator(refusal @ Refusal::Unavailable { .. }) => unavailable = Some(refusal),
            Reason::Operator(Refusal::Expired { height }) => {
                self.pit.final_height.fetch_max(*height, Ordering::Relaxed);
            }
            // Only this process holds the keys, and it reuses a note only after a refusal.
            Reason::Operator(Refusal::Spent { .. }) => {
                self.pit.events.send(Event::Broken(
                    "a note was spent by an action that had no receipt".into(),
                ));
            }
            _ => {}
        }
        if let Err(bad) = self.purses.undo(flight, unavailable).await {
            self.pit.events.send(Event::Broken(bad.to_string()));
        }
        reason
    }
}
