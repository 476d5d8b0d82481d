//! Every trader's purse, and the actions that tie purses together until they are answered.

use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use tokio::sync::Notify;
use veil_protocol::{Height, Refusal, Submission};
use veil_wallet::{
    BadAnswer, GenuineReceipt, Outgoing, Prepared, Purse, PurseError, Rollup, Swap, Ticket,
};

use super::line::Line;
use crate::workload::Trader;

/// An action that is in its purses and has no answer yet.
pub(super) struct Flight {
    /// Each purse that it changes, and its ticket there once that purse has drafted it.
    parts: Vec<(Trader, OnceLock<Ticket>)>,
    /// Signals that it builds on a refused action, and so can never get a receipt.
    pub undone: Notify,
    /// Set before that signal, if the operator was unavailable to the action that it builds on.
    pub inherited: OnceLock<Refusal>,
}

/// A signed move between one trader's notes.
pub(super) struct Move {
    pub trader: Trader,
    pub flight: Arc<Flight>,
    pub submission: Submission,
}

/// What the purses made of a trade. Its moves must be sent even if it cannot be, as other trades may
/// build on them already.
pub(super) struct Signed {
    pub moves: Vec<Move>,
    pub flight: Arc<Flight>,
    pub trade: Result<Submission, PurseError>,
}

struct Holder {
    purse: Purse,
    flights: HashMap<Ticket, Arc<Flight>>,
}

pub(super) struct Purses {
    holders: Vec<Line<Holder>>,
    pub rollup: Arc<Rollup>,
}

impl Purses {
    pub fn new(rollup: Arc<Rollup>, purses: Vec<Purse>) -> Self {
        let holder = |purse| Line::new(Holder { purse, flights: HashMap::default() });
        Self { holders: purses.into_iter().map(holder).collect(), rollup }
    }

    /// Signs a direct swap between two different traders.
    ///
    /// Both purses take trades in the same order. Otherwise two trades between them could each build on the other.
    pub async fn trade(&self, [maker, taker]: [Trader; 2], swap: Swap, expiry: Height) -> Signed {
        let flight = Flight::new(&[maker, taker]);
        let (rollup, making) = (self.rollup.clone(), flight.clone());
        let offer = move |holder: &mut Holder| {
            let offered = holder.purse.draft_offer(&rollup, swap, expiry);
            holder.enter(making, 0, offered, |(ticket, _)| *ticket)
        };
        let (rollup, taking) = (self.rollup.clone(), flight.clone());
        let accept = move |holder: &mut Holder| {
            let accepted = holder.purse.draft_acceptance(&rollup, swap, expiry);
            holder.enter(taking, 1, accepted, |acceptance| acceptance.ticket)
        };
        let ((mut moves, offered), (more_moves, accepted)) =
            Line::run_both((self.holder(maker), offer), (self.holder(taker), accept)).await;
        moves.extend(more_moves);

        // In the purses' lines, this would cap the rate of the busiest traders, and so of the whole run.
        let trade = offered.and_then(|(_, offer)| {
            Ok(accepted?.sign(&self.rollup, offer.seal(&self.rollup)?).submission)
        });
        Signed { moves, flight, trade }
    }

    pub async fn confirm(&self, flight: &Flight, receipt: GenuineReceipt) -> Result<(), BadAnswer> {
        let receipt = Arc::new(receipt);
        for (trader, ticket) in &flight.parts {
            let (ticket, receipt) = (*ticket.get().expect("it was sent"), receipt.clone());
            let confirm = move |holder: &mut Holder| {
                holder
                    .purse
                    .confirm(ticket, &receipt)
                    .map(|()| drop(holder.flights.remove(&ticket)))
            };
            self.holder(*trader).run(confirm).await?;
        }
        Ok(())
    }

    /// Takes an action out of its purses, and with it all that builds on it in anyone's purse.
    ///
    /// Waiting for each of those to be refused would be too slow: meanwhile their traders would build
    /// more trades on them, with yet more traders.
    pub async fn undo(
        &self,
        flight: &Arc<Flight>,
        unavailable: Option<&Refusal>,
    ) -> Result<(), BadAnswer> {
        let mut parts: Vec<_> =
            (0..flight.parts.len()).map(|part| (flight.clone(), part)).collect();
        while let Some((flight, part)) = parts.pop() {
            let trader = flight.parts[part].0;
            for heir in
                self.holder(trader).run(move |holder| holder.take_out(&flight, part)).await?
            {
                let others = (0..heir.parts.len()).filter(|&part| heir.parts[part].0 != trader);
                parts.extend(others.map(|part| (heir.clone(), part)));
                if let Some(refusal) = unavailable {
                    heir.inherited.get_or_init(|| refusal.clone());
                }
                heir.undone.notify_one();
            }
        }
        Ok(())
    }

    fn holder(&self, trader: Trader) -> &Line<Holder> {
        &self.holders[trader as usize]
    }
}

impl Holder {
    /// Takes note of a leg of `flight` that the purse has drafted, and of the moves before it.
    fn enter<T>(
        &mut self,
        flight: Arc<Flight>,
        part: usize,
        drafted: Result<Prepared<T>, PurseError>,
        ticket_of: fn(&T) -> Ticket,
    ) -> (Vec<Move>, Result<T, PurseError>) {
        let Prepared { moves, then } = match drafted {
            Ok(prepared) => prepared,
            Err(error) => return (Vec::new(), Err(error)),
        };
        let trader = flight.parts[part].0;
        self.follow(flight, part, ticket_of(&then));
        let moves = moves.into_iter().map(|Outgoing { ticket, submission, .. }| {
            let flight = Flight::new(&[trader]);
            self.follow(flight.clone(), 0, ticket);
            Move { trader, flight, submission }
        });
        (moves.collect(), Ok(then))
    }

    fn follow(&mut self, flight: Arc<Flight>, part: usize, ticket: Ticket) {
        flight.parts[part].1.get_or_init(|| ticket);
        self.flights.insert(ticket, flight);
    }

    /// Returns every flight that leaves the purse. A draft is ahead of this in the line, so a part
    /// with no ticket is one that the purse turned down.
    fn take_out(&mut self, flight: &Flight, part: usize) -> Result<Vec<Arc<Flight>>, BadAnswer> {
        let Some(&ticket) = flight.parts[part].1.get() else { return Ok(Vec::new()) };
        let undone = self.purse.take_back(ticket)?;
        Ok(undone.iter().filter_map(|ticket| self.flights.remove(ticket)).collect())
    }
}

impl Flight {
    fn new(traders: &[Trader]) -> Arc<Self> {
        let parts = traders.iter().map(|&trader| (trader, OnceLock::new())).collect();
        Arc::new(Self { parts, undone: Notify::new(), inherited: OnceLock::new() })
    }
}
