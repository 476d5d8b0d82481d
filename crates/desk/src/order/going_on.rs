//! What follows a row that has run out of fees, and what a replacement takes over.
//!
//! The log's word on that row fixes the last time at which the next one can open, for every folder.
//! Until then the order has not ended, unless the log has barred the next id.

use std::time::Duration;

use veil_market::{Cause, Row, TICKET_LIFETIME, Ticket, Time};

use super::facts::{End, Order};
use super::tickets::generation_of;

/// How long the rest of a triggered stop has to open, after each row that runs out of fees.
const STOP_RENEWAL_TIME: Duration = Duration::from_secs(10);
/// It is dated so long before that end, as any sweep since then must stop it.
const INSTANT: Duration = Duration::from_micros(1);

/// The terms that can change while a replacement waits to be signed.
#[derive(Clone, Copy)]
pub(crate) struct Bequest {
    fills: Option<u32>,
    awaits_stop: bool,
}

/// Only its times show that a ticket is for the rest of a stop, as it must wait for no price.
fn is_rest_of_stop(ticket: &Ticket) -> bool {
    ticket.open_by == ticket.as_of + INSTANT + STOP_RENEWAL_TIME
}

/// Whether it is a stop's row that has traded, so that its rest needs no call.
fn is_entering_stop(row: &Row) -> bool {
    let is_rest = generation_of(&row.ticket) > 0 && is_rest_of_stop(&row.ticket);
    (row.ticket.stop.is_some() || is_rest) && row.progress.fills > 0
}

impl Order {
    /// Its row `ended` then. Any folder may have gone on with another.
    pub fn see_chance_to_go_on(&mut self, ended: Time) {
        if !self.has_rest_without_fees() {
            return;
        }
        if self.row.as_ref().is_some_and(is_entering_stop) {
            self.wanted.as_of = ended - INSTANT;
            self.wanted.open_by = ended + STOP_RENEWAL_TIME;
            self.wanted.era = self.work.era.unwrap_or(self.wanted.era);
        }
        self.await_next_row();
    }

    pub(super) fn await_next_row(&mut self) {
        self.end = self.end.map(|end| End { is_last: false, ..end });
        self.work.is_absent = false;
    }

    /// Whether some folder can still open a row for its rest, at the log's time `now`.
    pub fn may_get_next_row(&self, now: Time) -> bool {
        self.has_rest_without_fees() && now <= self.next_row_opens_by()
    }

    /// Only the folder that placed it knows if its owner allows more fills than the row had steps.
    fn has_rest_without_fees(&self) -> bool {
        let has_rest = |row: &Row| row.progress.filled < row.ticket.order.size;
        self.has_lacked_fees() && self.row.as_ref().is_some_and(has_rest)
    }

    fn next_row_opens_by(&self) -> Time {
        let pattern = self.row.as_ref().filter(|row| !is_entering_stop(row));
        // The log's clock may have gone back since.
        let latest = self.seen.time + TICKET_LIFETIME;
        pattern.map_or(self.wanted.open_by, |row| row.ticket.open_by).min(latest)
    }

    pub fn is_stop_entering(&self) -> bool {
        self.row.as_ref().is_some_and(is_entering_stop)
    }

    /// Whether an earlier start has left it between two rows of a stop.
    pub fn is_stop_between_rows(&self) -> bool {
        self.row.is_none() && self.generation > 0 && is_rest_of_stop(&self.wanted)
    }

    /// Has this start sign the rest of a stop, whoever has placed it.
    pub fn take_stop_on(&mut self, now: Duration) {
        self.count_earlier_rows();
        let work = &mut self.work;
        // This start's guard does not cover another's order.
        work.is_visit |= !work.is_own;
        work.is_own = true;
        work.enters_by_stop = true;
        work.pays = true;
        work.gives_up = now + STOP_RENEWAL_TIME;
        work.earlier_cause.get_or_insert(Cause::OutOfFees);
    }

    /// Its row has ended for lack of fees, and what is left is to be signed as a row that pays them.
    pub fn go_on_paying(&mut self) {
        self.work.earlier_cause = self.end.and_then(|end| end.cause);
        self.wanted.open_by = self.wanted.open_by.min(self.next_row_opens_by());
        self.leave_row();
        self.wanted.stop = None;
        self.work.pays = true;
        self.work.replacing = None;
        self.work.is_absent = false;
    }

    pub fn bequest(&self) -> Bequest {
        Bequest { fills: self.fills_left(), awaits_stop: self.awaits_stop() }
    }

    /// Takes what the order that it replaces has left. A stop that has been triggered stays so.
    pub fn inherit(&mut self, old: Bequest) {
        self.fills_max = old.fills;
        self.wanted.stop.take_if(|_| !old.awaits_stop);
    }
}
