//! The leader's first look at each action: answer it now, park it, or pass it to the log.
//!
//! An action may spend the successor of one that is still on its way to the log, so triage runs
//! ahead of the book. It only chooses the order: the book checks everything again when it applies.

mod parking;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use veil_protocol::{CheckedAction, Commitment, PostedAction, Refusal, Unavailable};

use self::parking::{Deadline, Parking};
use crate::book::{Book, Clearance, PREFETCHED_ACTIONS, Verdict};
use crate::command::Entry;

/// How long an action waits for its input, which may be coming through a slower gateway.
pub const PARKING_TIME: Duration = Duration::from_secs(1);
/// About 100 MB.
const PARKED_MAX: usize = if cfg!(test) { 64 } else { 1 << 16 };

/// An action from a gateway. `A` is where its answer goes.
pub struct Request<A> {
    pub action: Box<CheckedAction>,
    pub resend: bool,
    pub clearance: Clearance,
    pub asker: A,
}

/// What is kept of a request while it is in the log's hands, or on its way back.
pub struct Ticket<A> {
    pub posted: PostedAction,
    pub asker: A,
}

/// Says whether one more action can be promised, after this many that the book does not have yet.
pub type Admit<'a> = &'a dyn Fn(usize) -> Result<(), Refusal>;

/// The state of one term of leadership.
pub struct Triage<A> {
    arrivals: u64,
    to_sort: VecDeque<(Deadline, Request<A>)>,
    parking: Parking<(Deadline, Request<A>)>,
    /// The successors of admitted actions that the book has not applied, with their copies.
    expected: HashMap<Commitment, usize>,
    admitted: usize,
    /// The successors of lately refused actions, in two generations. Nothing waits for these.
    /// A refusal that says when to retry is kept, for the actions built on them.
    doomed: [HashMap<Commitment, Option<Refusal>>; 2],
    doomed_since: Instant,
    /// For the log, in order. Each must come back through [`Self::logged`].
    pub for_log: VecDeque<(Entry, Logged<A>)>,
    /// Ready to be answered.
    pub decided: Vec<(Ticket<A>, Verdict)>,
    /// To be told that their wait is no longer the queue's.
    pub newly_parked: Vec<A>,
}

/// The ticket of an action in the log.
pub struct Logged<A> {
    ticket: Ticket<A>,
    admitted: bool,
}

impl<A: Clone> Triage<A> {
    pub fn new(now: Instant) -> Self {
        Self {
            arrivals: 0,
            to_sort: VecDeque::new(),
            parking: Parking::new(),
            expected: HashMap::default(),
            admitted: 0,
            doomed: Default::default(),
            doomed_since: now,
            for_log: VecDeque::new(),
            decided: Vec::new(),
            newly_parked: Vec::new(),
        }
    }

    pub fn arrive(&mut self, request: Request<A>, now: Instant) {
        self.arrivals += 1;
        self.to_sort.push_back(((now + PARKING_TIME, self.arrivals), request));
    }

    /// Takes back an action with the verdict of the log.
    pub fn logged(&mut self, Logged { ticket, admitted }: Logged<A>, verdict: Verdict) {
        if admitted {
            self.admitted -= 1;
            for leg in ticket.posted.legs() {
                match self.expected.get_mut(&leg.commitment) {
                    Some(copies) if *copies > 1 => *copies -= 1,
                    _ => drop(self.expected.remove(&leg.commitment)),
                }
            }
        }
        self.decide(ticket, verdict);
    }

    /// Sorts all that has arrived, been woken or waited long enough.
    pub fn sort(&mut self, book: &Book, admit: Admit, now: Instant) -> io::Result<()> {
        if now >= self.doomed_since + PARKING_TIME {
            self.doomed.swap(0, 1);
            self.doomed[0].clear();
            self.doomed_since = now;
        }
        loop {
            book.prefetch(self.to_sort.iter().map(|(_, request)| &*request.action));
            for _ in 0..self.to_sort.len().clamp(1, PREFETCHED_ACTIONS) {
                let next = self.to_sort.pop_front().or_else(|| self.parking.pop_overdue(now));
                let Some((deadline, request)) = next else { return Ok(()) };
                self.sort_one(book, admit, request, (deadline.0 > now).then_some(deadline))?;
            }
        }
    }

    fn sort_one(
        &mut self,
        book: &Book,
        admit: Admit,
        request: Request<A>,
        may_wait: Option<Deadline>,
    ) -> io::Result<()> {
        // This comes before admission, so that a retry gets its receipt even while all else is refused.
        if let Some(verdict) = book.lasting_verdict(&request.action, request.clearance)? {
            self.decide(request.into_ticket(), verdict);
            return Ok(());
        }
        let missing = book.missing_input(&request.action, |note| self.expected.contains_key(note));
        match (admit(self.admitted), missing) {
            (Err(refusal), _) => self.decline(book, request, refusal),
            (Ok(()), None) => self.admit(request),
            (Ok(()), Some((leg, note))) => match (self.doom_of(&note), may_wait) {
                (Some(Some(inherited)), _) => self.decline(book, request, inherited),
                (Some(None), _) | (_, None) => {
                    self.decline(book, request, Refusal::UnknownNote { leg });
                }
                _ if self.parking.len() >= PARKED_MAX => {
                    self.decline(book, request, Unavailable::Overloaded.retry_after(PARKING_TIME));
                }
                (None, Some(deadline)) => {
                    self.newly_parked.push(request.asker.clone());
                    self.parking.park(note, deadline, (deadline, request));
                }
            },
        }
        Ok(())
    }

    fn admit(&mut self, request: Request<A>) {
        self.admitted += 1;
        for leg in request.action.posted().legs() {
            *self.expected.entry(leg.commitment).or_default() += 1;
            self.wake(&leg.commitment);
        }
        self.log(request, None);
    }

    /// Refuses for a cause that may pass. Only the log can do that to an action with other copies.
    fn decline(&mut self, book: &Book, mut request: Request<A>, refusal: Refusal) {
        let legs = request.action.posted().legs();
        request.resend |= legs.iter().all(|leg| self.expected.contains_key(&leg.commitment));
        if !request.resend {
            self.decide(request.into_ticket(), Verdict::Refused(refusal));
        } else if book.has_room_for_tombstone() {
            self.log(request, Some(refusal));
        } else {
            self.decide(request.into_ticket(), Verdict::Undecided);
        }
    }

    fn log(&mut self, request: Request<A>, decline: Option<Refusal>) {
        let Request { action, resend, asker, .. } = request;
        let ticket = Ticket { posted: *action.posted(), asker };
        let logged = Logged { ticket, admitted: decline.is_none() };
        self.for_log.push_back((Entry::new(action, resend, decline), logged));
    }

    fn decide(&mut self, ticket: Ticket<A>, verdict: Verdict) {
        if let Verdict::Refused(refusal) = &verdict {
            let passing = matches!(refusal, Refusal::Unavailable { .. }).then_some(refusal);
            for leg in ticket.posted.legs() {
                self.doomed[0].insert(leg.commitment, passing.cloned());
                self.wake(&leg.commitment);
            }
        }
        self.decided.push((ticket, verdict));
    }

    fn wake(&mut self, note: &Commitment) {
        self.to_sort.extend(self.parking.release(note));
    }

    fn doom_of(&self, note: &Commitment) -> Option<Option<Refusal>> {
        self.doomed.iter().find_map(|generation| generation.get(note)).cloned()
    }
}

impl<A> Request<A> {
    fn into_ticket(self) -> Ticket<A> {
        Ticket { posted: *self.action.posted(), asker: self.asker }
    }
}
