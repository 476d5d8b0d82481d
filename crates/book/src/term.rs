//! A leader's term, and the commands that the log has not judged yet.

use std::collections::VecDeque;

use veil_market::{Command, OffBook, Pair, RowId, SentOpen, Set, Term, Time};
use veil_protocol::{PublicKey, TicketHash};

use crate::order::Usage;

/// What must be undone when the log has judged a command. Its events tell what the command did.
pub enum Pending {
    Nothing,
    /// `order` is `None` for an `Open` that is only passed on, as its id is known already.
    Open {
        order: Option<(RowId, TicketHash)>,
        replaces: Option<RowId>,
    },
    Match(Reservation),
    Trigger(RowId),
    /// A close or a cancel of these orders.
    Closing(Vec<RowId>),
    /// A sweep, or a timer that may fire at once.
    Pause(PublicKey, Option<Pair>),
}

/// The parts of orders that one match has set aside.
pub struct Reservation {
    pub taker: RowId,
    pub taker_usage: Usage,
    pub makers: Vec<(RowId, Usage)>,
    /// Whether the taker was unconfirmed.
    pub is_speculative: bool,
}

/// A `Set` whose answer waits until the log has judged the quote's earlier matches. Its owner adds
/// to the total whatever the answer calls traded, so that must not count a match which may fail.
pub struct Unanswered {
    pub trader: PublicKey,
    pub set: Set,
    pub result: Result<(), OffBook>,
    /// It came before the verdict on the quote's `Open`, and waits for that too.
    pub is_early: bool,
    /// For each of those fills, the number of its command and its taker.
    pub fills: Vec<(u64, RowId)>,
    /// It also waits for the commands below this number, whether or not they have matched the quote.
    pub behind: u64,
}

pub struct Leadership {
    pub term: Term,
    /// Nothing is matched before then.
    pub matches_from: Time,
    /// The orders of a guard that has not been heard by then are closed.
    pub guards_due: Time,
    /// The number of the first of `pending`.
    judged: u64,
    pending: VecDeque<Pending>,
    /// The last commands of `pending`, which the caller has not taken yet.
    pub unsent: Vec<Command>,
    /// The replacements that wait for the verdicts on the commands below a number.
    deferred: VecDeque<(u64, SentOpen)>,
    /// Those count too.
    pub opens_in_flight: u32,
    pub fills_in_flight: u32,
}

impl Leadership {
    pub fn new(term: Term, now: Time) -> Self {
        Self {
            term,
            matches_from: now,
            guards_due: now,
            judged: 0,
            pending: VecDeque::new(),
            unsent: Vec::new(),
            deferred: VecDeque::new(),
            opens_in_flight: 0,
            fills_in_flight: 0,
        }
    }

    /// Returns the command's number.
    pub fn send(&mut self, command: Command, pending: Pending) -> u64 {
        match &pending {
            Pending::Open { .. } => self.opens_in_flight += 1,
            Pending::Match(reservation) => self.fills_in_flight += reservation.taker_usage.fills,
            _ => {}
        }
        self.unsent.push(command);
        self.pending.push_back(pending);
        self.next_number() - 1
    }

    pub fn next_number(&self) -> u64 {
        self.judged + self.pending.len() as u64
    }

    pub fn has_judged_below(&self, number: u64) -> bool {
        number <= self.judged
    }

    /// Keeps `open` until the log has judged all commands so far.
    pub fn defer(&mut self, open: SentOpen) {
        self.opens_in_flight += 1;
        self.deferred.push_back((self.next_number(), open));
    }

    pub fn pop_deferred(&mut self) -> Option<SentOpen> {
        let (_, open) = self.deferred.pop_front_if(|(behind, _)| *behind <= self.judged)?;
        self.opens_in_flight -= 1;
        Some(open)
    }

    pub fn awaits_verdict(&self) -> bool {
        !self.pending.is_empty()
    }

    /// The commands that have not been sent, and the number of the first.
    pub fn take_unsent(&mut self) -> (u64, Vec<Command>) {
        let first = self.judged + (self.pending.len() - self.unsent.len()) as u64;
        (first, std::mem::take(&mut self.unsent))
    }

    /// The next command below the number `next`. One that was never sent cannot have been judged.
    pub fn pop_judged(&mut self, next: u64) -> Option<Pending> {
        if self.judged >= next || self.pending.len() == self.unsent.len() {
            return None;
        }
        let pending = self.withdraw(self.judged);
        self.pending.pop_front();
        self.judged += 1;
        pending
    }

    pub fn pending_mut(&mut self, number: u64) -> Option<&mut Pending> {
        self.pending.get_mut(number.checked_sub(self.judged)? as usize)
    }

    /// For each fill in flight of this `maker`, the number of its command and its taker.
    pub fn unjudged_fills_of(&self, maker: RowId) -> Vec<(u64, RowId)> {
        let mut fills = Vec::new();
        for (number, pending) in (self.judged..).zip(&self.pending) {
            if let Pending::Match(Reservation { taker, makers, .. }) = pending {
                fills
                    .extend(makers.iter().filter(|(id, _)| *id == maker).map(|_| (number, *taker)));
            }
        }
        fills
    }

    /// Whether the command with this `number` is a match that the log may still take.
    pub fn awaits_match(&self, number: u64) -> bool {
        let pending = number.checked_sub(self.judged).and_then(|at| self.pending.get(at as usize));
        matches!(pending, Some(Pending::Match(_)))
    }

    /// Stops counting a command, whose verdict no longer matters.
    pub fn withdraw(&mut self, number: u64) -> Option<Pending> {
        let pending = std::mem::replace(self.pending_mut(number)?, Pending::Nothing);
        match &pending {
            Pending::Open { .. } => self.opens_in_flight -= 1,
            Pending::Match(reservation) => self.fills_in_flight -= reservation.taker_usage.fills,
            _ => {}
        }
        Some(pending)
    }

    pub fn into_pending(self) -> impl Iterator<Item = Pending> {
        self.pending.into_iter()
    }
}
