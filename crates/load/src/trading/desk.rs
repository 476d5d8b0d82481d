//! Every trader's purse, and the actions that tie purses together until they are answered.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use veil_protocol::{Height, Refusal, Submission};
use veil_wallet::{
    BadAnswer, GenuineReceipt, Outgoing, Prepared, Purse, PurseError, Rollup, Swap, Ticket,
};

use crate::workload::Trader;

/// How long a thread waits for a seat before it sleeps.
const STAY_AWAKE: Duration = Duration::from_micros(500);

/// An action that has been sent and not answered.
pub(super) struct Flight {
    /// Its ticket in each purse that it changes.
    tickets: Vec<(Trader, Ticket)>,
    /// Signals that it builds on a refused action, and so can never get a receipt.
    pub undone: Notify,
    /// Set before that signal, if the operator was unavailable to the action that it builds on.
    pub inherited: OnceLock<Refusal>,
}

/// A trade's actions, each with the `A` that sending it gave.
pub(super) struct Sent<A> {
    pub moves: Vec<(Trader, Arc<Flight>, A)>,
    pub trade: (Arc<Flight>, A),
}

struct Seat {
    purse: Purse,
    flights: HashMap<Ticket, Arc<Flight>>,
}

pub(super) struct Desk {
    seats: Vec<Mutex<Seat>>,
    pub rollup: Arc<Rollup>,
}

impl Desk {
    pub fn new(rollup: Arc<Rollup>, purses: Vec<Purse>) -> Self {
        let seat = |purse| Mutex::new(Seat { purse, flights: HashMap::new() });
        Self { seats: purses.into_iter().map(seat).collect(), rollup }
    }

    /// Makes a direct swap between two different traders, and sends it after any moves that it needs.
    ///
    /// Both purses stay locked until both have drafted their legs. Otherwise two trades between them could each build on the other.
    pub fn trade<A>(
        &self,
        [maker, taker]: [Trader; 2],
        swap: Swap,
        expiry: Height,
        send: impl Fn(&Submission) -> A,
    ) -> Result<Sent<A>, PurseError> {
        let offer = |purse: &mut Purse| purse.draft_offer(&self.rollup, swap, expiry);
        let accept = |purse: &mut Purse| purse.draft_acceptance(&self.rollup, swap, expiry);
        // Locks are taken from the highest number down, so the busiest traders, who have the lowest,
        // are held only for their own legs.
        let (mut making, offered, mut taking, accepted);
        if maker > taker {
            making = self.seat(maker);
            offered = offer(&mut making.purse)?;
            taking = self.seat(taker);
            accepted = accept(&mut taking.purse)
                .inspect_err(|_| making.take_back(&offered.moves, offered.then.0))?;
        } else {
            taking = self.seat(taker);
            accepted = accept(&mut taking.purse)?;
            making = self.seat(maker);
            offered = offer(&mut making.purse)
                .inspect_err(|_| taking.take_back(&accepted.moves, accepted.then.ticket))?;
        }
        let Prepared { moves: maker_moves, then: (offered, offer) } = offered;

        let mut moves = Vec::new();
        for (trader, seat, own) in
            [(maker, &mut making, maker_moves), (taker, &mut taking, accepted.moves)]
        {
            for Outgoing { ticket, submission, .. } in own {
                let flight = Flight::new(vec![(trader, ticket)]);
                seat.flights.insert(ticket, flight.clone());
                moves.push((trader, flight, send(&submission)));
            }
        }
        let flight = Flight::new(vec![(maker, offered), (taker, accepted.then.ticket)]);
        making.flights.insert(offered, flight.clone());
        taking.flights.insert(accepted.then.ticket, flight.clone());
        drop((making, taking));

        // Under the locks, this would cap the rate of the busiest traders, and so of the whole run.
        let offer = offer.seal(&self.rollup).inspect_err(|_| {
            self.undo(&flight, None).expect("an unsent action has no receipted heirs");
        })?;
        Ok(Sent {
            moves,
            trade: (flight, send(&accepted.then.sign(&self.rollup, offer).submission)),
        })
    }

    pub fn confirm(&self, flight: &Flight, receipt: &GenuineReceipt) -> Result<(), BadAnswer> {
        flight.tickets.iter().try_for_each(|&(trader, ticket)| {
            let mut seat = self.seat(trader);
            seat.purse.confirm(ticket, receipt)?;
            seat.flights.remove(&ticket);
            Ok(())
        })
    }

    /// Takes an action out of its purses, and with it all that builds on it in anyone's purse.
    ///
    /// Waiting for each of those to be refused would be too slow: meanwhile their traders would build
    /// more trades on them, with yet more traders.
    pub fn undo(&self, flight: &Flight, unavailable: Option<&Refusal>) -> Result<(), BadAnswer> {
        let mut tickets = flight.tickets.clone();
        while let Some((trader, ticket)) = tickets.pop() {
            let mut seat = self.seat(trader);
            for undone in seat.purse.refuse(ticket)? {
                if let Some(heir) = seat.flights.remove(&undone) {
                    tickets.extend(heir.tickets.iter().filter(|(other, _)| *other != trader));
                    if let Some(refusal) = unavailable {
                        heir.inherited.get_or_init(|| refusal.clone());
                    }
                    heir.undone.notify_one();
                }
            }
        }
        Ok(())
    }

    /// Locks a trader's seat. A thread that sleeps takes longer to wake than a seat is ever held, and
    /// a busy trader's seat would stand idle meanwhile.
    fn seat(&self, trader: Trader) -> MutexGuard<'_, Seat> {
        let (seat, began) = (&self.seats[trader as usize], Instant::now());
        loop {
            match seat.try_lock() {
                Some(locked) => return locked,
                None if began.elapsed() > STAY_AWAKE => return seat.lock(),
                None => std::thread::yield_now(),
            }
        }
    }
}

impl Seat {
    fn take_back(&mut self, moves: &[Outgoing], leg: Ticket) {
        for ticket in moves.iter().map(|unsent| unsent.ticket).chain([leg]) {
            self.purse.refuse(ticket).expect("nothing builds on an unsent action");
        }
    }
}

impl Flight {
    fn new(tickets: Vec<(Trader, Ticket)>) -> Arc<Self> {
        Arc::new(Self { tickets, undone: Notify::new(), inherited: OnceLock::new() })
    }
}
