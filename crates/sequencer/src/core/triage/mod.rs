//! The leader's first look at each action: answer it now, park it, or pass it to the log.
//!
//! An action may spend the successor of one that is still on its way to the log, so triage runs
//! ahead of the ordering state. It only chooses the order: the ordering state checks everything again when it applies.

mod parking;
mod rations;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Instant;

use foldhash::HashMap;
use veil_api::limits::{HELD_ACTIONS_MAX, LOGGED_REFUSALS_MAX, PARKING_TIME};
use veil_index::HashIndex;
use veil_market::Era;
use veil_monitor::Stage;
use veil_protocol::{Commitment, Height, Refusal, Unavailable};

use self::parking::{Parking, Place};
use self::rations::Rations;
use super::messages::{Request, StreamId};
use crate::ordering::{Entry, OrderingState, PREFETCHED_ACTIONS, Verdict};
use crate::parcel::{ActionId, ActionRef, LegHeader};

/// How many refusals may be in a log that is behind, before parked resends get no more. Those take no
/// credit and fall due together, so they would hold up every receipt for seconds.
const REFUSALS_IN_SLOW_LOG: usize = 16;

/// What is kept of a request until it is answered.
pub struct Ticket {
    pub stream: StreamId,
    pub id: u64,
    pub action: ActionRef,
}

/// The ticket of an action in the log.
pub struct Logged {
    pub ticket: Ticket,
    /// The action's id, and what the entry asks for it.
    entry: (ActionId, bool, Option<Refusal>),
    /// It is a resend, but had no room for a tombstone. So a refusal would not cover its other copies.
    lacks_tombstone: bool,
}

struct Unsorted {
    ticket: Ticket,
    resend: bool,
    until: Option<u64>,
    decline: Option<Refusal>,
    era: Option<Era>,
    fence: Height,
    place: Option<Place>,
    parked_at: Option<Instant>,
}

/// Says whether one more action can be promised, after this many that the ordering state does not have yet.
pub type Admit<'a> = &'a mut dyn FnMut(usize) -> Result<(), Refusal>;

pub struct Triage {
    to_sort: VecDeque<Unsorted>,
    parking: Parking<Unsorted>,
    parked_max: usize,
    parked_by_stream: BTreeMap<StreamId, usize>,
    /// The successors of admitted actions that the ordering state has not applied, with their copies.
    expected: HashIndex<Commitment>,
    admitted: usize,
    declined: usize,
    rations: Rations,
    /// The successors of lately refused actions, in two generations. Nothing waits for these.
    /// A refusal that says when to retry is kept, for the actions built on them.
    doomed: [HashMap<Commitment, Option<Refusal>>; 2],
    doomed_since: Instant,
    /// While it is set, the log may not be the chain's, so nothing is decided from it.
    pub doubt: Option<Refusal>,
    /// Whether entries wait long for the log.
    pub is_log_behind: bool,
    /// For the log, in order. Each must come back through [`Self::logged`].
    pub for_log: VecDeque<(Entry, Logged)>,
    /// Ready to be answered.
    pub decided: Vec<(Ticket, Verdict)>,
}

impl Logged {
    /// Whether the verdict on `entry` is one on this ticket.
    pub fn is_for(&self, entry: &Entry) -> bool {
        let (id, resend, decline) = &self.entry;
        (id, resend, decline) == (&entry.action.id, &entry.resend, &entry.decline)
            && self.ticket.action.parcel.rules == entry.action.parcel.rules
    }
}

impl Triage {
    pub fn new(now: Instant) -> Self {
        Self {
            to_sort: VecDeque::new(),
            parking: Parking::new(),
            parked_max: HELD_ACTIONS_MAX,
            parked_by_stream: BTreeMap::new(),
            expected: HashIndex::new(),
            admitted: 0,
            declined: 0,
            rations: Rations::default(),
            doomed: Default::default(),
            doomed_since: now,
            doubt: None,
            is_log_behind: false,
            for_log: VecDeque::new(),
            decided: Vec::new(),
        }
    }

    pub fn arrive(&mut self, stream: StreamId, request: Request) {
        let Request { id, action, resend, until, decline, era, fence } = request;
        let ticket = Ticket { stream, id, action };
        let (place, parked_at) = (None, None);
        self.to_sort.push_back(Unsorted {
            ticket,
            resend,
            until,
            decline,
            era,
            fence,
            place,
            parked_at,
        });
    }

    /// The actions that are admitted and not yet applied.
    pub fn admitted(&self) -> usize {
        self.admitted
    }

    pub fn parked_of(&self, stream: StreamId) -> usize {
        self.parked_by_stream.get(&stream).copied().unwrap_or(0)
    }

    /// Takes back the actions of one entry, with the verdicts of the log.
    pub fn logged(&mut self, group: Vec<Logged>, verdicts: Vec<Verdict>) {
        let legs = group.iter().flat_map(|it| it.ticket.action.legs());
        self.expected.prefetch(legs.map(|leg| &leg.successor));
        group.into_iter().zip(verdicts).for_each(|(it, verdict)| self.take_back(it, verdict));
    }

    fn take_back(&mut self, logged: Logged, mut verdict: Verdict) {
        let Logged { ticket, entry: (_, _, decline), lacks_tombstone } = logged;
        let may_pass =
            matches!(verdict, Verdict::Refused(Refusal::UnknownNote { .. } | Refusal::Held { .. }));
        if lacks_tombstone && may_pass {
            verdict = Verdict::Undecided;
        }
        self.declined -= usize::from(decline.is_some());
        if decline.is_none() {
            self.admitted -= 1;
            for leg in ticket.action.legs() {
                if let Some(copies @ 2..) = self.expected.remove(&leg.successor) {
                    self.expected.insert(leg.successor, copies - 1);
                }
            }
        }
        self.decide(ticket, verdict);
    }

    /// Sorts all that has arrived, been woken or waited long enough.
    pub fn sort(
        &mut self,
        ordering: &OrderingState,
        admit: Admit,
        now: Instant,
        unix_seconds: u64,
    ) -> io::Result<()> {
        if now >= self.doomed_since + PARKING_TIME {
            self.doomed.swap(0, 1);
            self.doomed[0].clear();
            self.doomed_since = now;
            self.parked_by_stream.retain(|_, parked| *parked > 0);
        }
        loop {
            let next = self.to_sort.iter().take(PREFETCHED_ACTIONS);
            let legs = next.flat_map(|it| it.ticket.action.legs());
            self.expected.prefetch(legs.clone().flat_map(LegHeader::notes));
            ordering.prefetch(legs.flat_map(|leg| &leg.input));
            for _ in 0..self.to_sort.len().clamp(1, PREFETCHED_ACTIONS) {
                let next = self.to_sort.pop_front().or_else(|| self.parking.pop_overdue(now));
                let Some(mut next) = next else { return Ok(()) };
                if let Some(parked_at) = next.parked_at.take() {
                    Stage::Parked.record(now - parked_at, 1);
                    self.parked_by_stream.entry(next.ticket.stream).and_modify(|it| *it -= 1);
                }
                let mut signed = next.ticket.action.lapses.iter().flatten();
                let has_lapsed = signed.any(|lapse| lapse.has_passed(unix_seconds));
                if has_lapsed || next.until.is_some_and(|until| unix_seconds > until) {
                    next.decline = Some(Refusal::Lapsed);
                }
                self.sort_one(ordering, admit, next, now)?;
            }
        }
    }

    fn sort_one(
        &mut self,
        ordering: &OrderingState,
        admit: Admit,
        mut request: Unsorted,
        now: Instant,
    ) -> io::Result<()> {
        if let Some(refusal) = self.doubt.clone() {
            let has_copies = self.has_copies(&request);
            let verdict = if has_copies { Verdict::Undecided } else { Verdict::Refused(refusal) };
            self.decide(request.ticket, verdict);
            return Ok(());
        }
        if !ordering.takes_era(request.era) {
            // A lost batch may still settle, even one that has expired by now.
            let verdict = ordering.lasting_verdict(&request.ticket.action)?;
            let verdict =
                verdict.filter(|it| !matches!(it, Verdict::Refused(Refusal::Expired { .. })));
            self.decide(request.ticket, verdict.unwrap_or(Verdict::OtherEra));
            return Ok(());
        }
        let (action, is_expected) =
            (&request.ticket.action, |it: &_| self.expected.get(it).is_some());
        let missing = ordering.missing_input(action, is_expected)?;
        // With no era, only its notes can show that it is new. A first copy from before the fence may
        // have been held up while a resend of it was refused.
        let may_be_old = request.resend || request.fence != ordering.state().lineage.fence;
        if request.era.is_none() && may_be_old && ordering.may_predate_fence(action)? {
            request.decline.get_or_insert(Refusal::RefusedBefore);
        }
        let refusal = request.decline.take().or_else(|| ordering.hold_on(action));
        let admitted = refusal.map_or_else(|| admit(self.admitted), Err);
        // Nearly every action goes straight to the log, which looks its nullifiers up anyway.
        let is_plain = admitted.is_ok() && missing.is_none() && ordering.looks_fresh(action);
        // A retry gets its receipt even while all else is refused.
        if !is_plain && let Some(verdict) = ordering.lasting_verdict(action)? {
            self.decide(request.ticket, verdict);
            return Ok(());
        }
        let may_wait = request.place.is_none_or(|place| place.until > now);
        match (admitted, missing) {
            (Err(refusal), _) => self.decline(ordering, request, refusal)?,
            (Ok(()), None) => self.admit(ordering, request),
            (Ok(()), Some((leg, note))) => match (self.doom_of(&note), may_wait) {
                (Some(Some(inherited)), _) => self.decline(ordering, request, inherited)?,
                (Some(None), _) | (_, false) => {
                    self.decline(ordering, request, Refusal::UnknownNote { leg })?;
                }
                _ if self.parking.len() >= self.parked_max => {
                    self.decline(
                        ordering,
                        request,
                        Unavailable::Overloaded.retry_after(PARKING_TIME),
                    )?;
                }
                (None, true) => {
                    request.parked_at = Some(now);
                    *self.parked_by_stream.entry(request.ticket.stream).or_default() += 1;
                    let place = *request.place.get_or_insert_with(|| self.parking.new_place(now));
                    self.parking.park(note, place, request);
                }
            },
        }
        Ok(())
    }

    fn admit(&mut self, ordering: &OrderingState, request: Unsorted) {
        self.admitted += 1;
        for leg in request.ticket.action.legs() {
            if let Some(copies) = self.expected.insert(leg.successor, 1) {
                self.expected.insert(leg.successor, copies + 1);
            }
            self.wake(&leg.successor);
        }
        let has_room = ordering.has_room_for_tombstone(request.ticket.action.expiry);
        self.log(request, None, has_room);
    }

    /// Refuses for a cause that may pass. Only the log can do that to an action with other copies.
    fn decline(
        &mut self,
        ordering: &OrderingState,
        mut request: Unsorted,
        refusal: Refusal,
    ) -> io::Result<()> {
        request.resend = self.has_copies(&request);
        let must_give_way = self.is_log_behind && request.place.is_some();
        let most = if must_give_way { REFUSALS_IN_SLOW_LOG } else { LOGGED_REFUSALS_MAX };
        if !request.resend {
            self.decide(request.ticket, Verdict::Refused(refusal));
        } else if self.declined < most && self.rations.grant(ordering, &request.ticket.action)? {
            self.declined += 1;
            self.log(request, Some(refusal), true);
        } else {
            self.decide(request.ticket, Verdict::Undecided);
        }
        Ok(())
    }

    fn has_copies(&self, request: &Unsorted) -> bool {
        let legs = request.ticket.action.legs();
        request.resend || legs.iter().any(|leg| self.expected.get(&leg.successor).is_some())
    }

    fn log(&mut self, request: Unsorted, decline: Option<Refusal>, has_room: bool) {
        let Unsorted { ticket, resend, .. } = request;
        let lacks_tombstone = resend && !has_room;
        let resend = resend && !lacks_tombstone;
        let entry = Entry { action: ticket.action.clone(), resend, decline: decline.clone() };
        let logged = Logged { entry: (ticket.action.id, resend, decline), ticket, lacks_tombstone };
        self.for_log.push_back((entry, logged));
    }

    fn decide(&mut self, ticket: Ticket, verdict: Verdict) {
        if let Verdict::Refused(refusal) = &verdict {
            let passing = matches!(refusal, Refusal::Unavailable { .. }).then_some(refusal);
            for leg in ticket.action.legs() {
                self.doomed[0].insert(leg.successor, passing.cloned());
                self.wake(&leg.successor);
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
