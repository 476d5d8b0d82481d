//! How the log's answers change an order. They may come late, twice or out of order.

use std::time::Duration;

use veil_market::{BadTicket, Cause, Decline, Ended, Kind, Moment, OrderId, Row};
use veil_protocol::{Breach, PublicKey, Refusal, TicketHash};

use super::facts::{End, Order};
use super::tickets::{LIMITED, fills_signed, generation_of};
use super::work::Position;
use crate::call::Failure;

/// After a decline, an order waits this long for news of its notes before it tries others.
const COOLING: Duration = Duration::from_millis(50);
/// Another device's quote is unknown if its exchange says nothing of it for this long.
const LOOK_TIME: Duration = Duration::from_secs(1);

/// What the desk must find out before it signs a declined order again.
pub(crate) enum Remedy {
    FollowNotes,
    /// Another device's row holds one of the notes.
    ListRows,
}

impl Order {
    /// Takes the log's word on one of its rows. Returns `false` if that is old news.
    pub fn see_row(&mut self, row: Row, position: Position, now: Duration) -> bool {
        let generation = generation_of(&row.ticket);
        let has_ended = generation == self.generation && self.end.is_some();
        if has_ended || (generation, position) <= (self.generation, self.seen) {
            return false;
        }
        if generation > self.generation || self.row.is_none() {
            self.begin_row(&row, now);
        }
        self.generation = generation;
        self.seen = position;
        self.work.row_shown = now;
        self.work.first_fill = (row.progress.fills > 0).then_some((row.salt, row.dated));
        self.row = Some(row);
        self.end = None;
        self.work.is_in_doubt = false;
        true
    }

    fn begin_row(&mut self, row: &Row, now: Duration) {
        let attempt = self.work.attempt.take();
        let is_attempt =
            attempt.is_some_and(|attempt| attempt.open.ticket_hash() == row.ticket_hash);
        if let Some(quote) = &mut self.work.quote {
            quote.sent.take_if(|_| quote.was_answered_early || (!is_attempt && !self.has_opened));
        }
        if is_attempt {
            self.work.was_opened_here |= generation_of(&row.ticket) == 0;
            self.work.filled_before = self.work.filled_at_signing;
            if let Some(quote) = &mut self.work.quote {
                quote.has_own_row = self.work.signings > quote.signings_before;
            }
        } else if self.work.quote.is_none() {
            // Another folder, or an earlier start, has signed the ticket that opened.
            self.wanted = row.ticket;
            self.note_signed_on(row.ticket.note);
            self.add_earlier_rows(row);
            // A replacement stands on the note of the row before it, but an unseen row may not have.
            let last_seen = if self.row.is_some() { self.generation } else { 0 };
            let on_one_note = last_seen + u32::from(row.ticket.replaces.is_some());
            self.work.has_fills_elsewhere |= generation_of(&row.ticket) > on_one_note;
        }
        self.has_opened = true;
        self.refusal = None;
        self.is_described = true;
        // A repeat's own call is later than the one that placed it.
        self.placed = self.placed.into_iter().chain([row.ticket.as_of]).min();
        self.request_tag = Some(row.ticket.request_tag);
        self.work.row_heard = now;
        self.work.rumoured_fills = 0;
        self.work.sight.setting = None;
        self.work.round = None;
        self.work.earlier_cause = None;
        if !self.is_cancelled {
            self.work.failure = None;
        }
    }

    /// A row's size and steps are only what the rows before it have left.
    fn add_earlier_rows(&mut self, row: &Row) {
        self.wanted.order.size = self.traded_before(row).saturating_add(row.ticket.order.size);
        let is_limited = row.ticket.attempt & LIMITED != 0;
        self.fills_max = is_limited.then(|| self.fills_before(row) + fills_signed(row));
    }

    /// It has caught up. A folder that was away sees the row first, and earlier rows' fills after it.
    pub fn see_all_fills(&mut self) {
        // The fills that are not this row's could otherwise be those of a later one.
        let is_latest_row = self.work.attempt.is_none()
            && !self.has_run_out_of_fees()
            && self.end.is_none_or(|end| end.is_last);
        if is_latest_row {
            self.count_earlier_rows();
        }
    }

    /// No later row can have had fills, so all that are not this row's have come before it.
    pub(super) fn count_earlier_rows(&mut self) {
        let is_too_small = |row: &&Row| {
            self.wanted.order.size < self.traded_before(row).saturating_add(row.ticket.order.size)
        };
        if self.work.quote.is_none()
            && let Some(row) = self.row.as_ref().filter(is_too_small).cloned()
        {
            self.add_earlier_rows(&row);
        }
    }

    /// The row that it has just been shown has ended. If it `may_lack_fills`, a backup may have
    /// brought it back without those that it had had since.
    pub fn see_end(&mut self, cause: Cause, may_lack_fills: bool) {
        let is_last = cause != Cause::Replaced;
        self.set_end(End {
            cause: Some(cause),
            is_last,
            needs_round: may_lack_fills || self.work.has_fills_elsewhere,
            was_barred: false,
        });
    }

    /// Drops its row's count of fills that have not been checked, and returns whether there were any.
    /// A rebuild may have taken back the fills of a row that ended long ago, so only a round can tell.
    pub fn stop_awaiting_fills(&mut self) -> bool {
        let (lacked_fills, counted) = (self.lacks_fills(), self.row_fills());
        if let Some(row) = &mut self.row {
            row.progress.fills = row.progress.fills.min(counted);
        }
        lacked_fills
    }

    /// A fill or a remembered end shows that it has opened. Only a row says when, as this call may be a repeat.
    pub fn see_trace(&mut self) {
        self.placed = self.placed.filter(|_| self.has_opened);
        self.has_opened = true;
    }

    /// Takes the end of a row that the log no longer has. Returns whether it was news.
    pub fn see_remembered_end(&mut self, ended: &Ended, position: Position) -> bool {
        if ended.id == self.next_log_id() {
            // Anyone can open a row under that id, so it counts only once this one has ended.
            if self.end.is_none() {
                self.work.is_in_doubt = true;
                return false;
            }
            self.leave_row();
        } else if !self.is_news(ended.id, position) {
            return false;
        }
        // A restored row may lack its first fill.
        let dated = ended.dated.filter(|_| ended.cause != Cause::Restored);
        self.work.first_fill = self.row.as_ref().map(|row| row.salt).zip(dated);
        self.is_described &= self.has_opened || self.request_tag == ended.request_tag;
        self.request_tag = ended.request_tag.or(self.request_tag);
        self.see_trace();
        self.refusal = None;
        self.seen = position;
        let is_last = ended.cause != Cause::Replaced;
        self.set_end(End {
            cause: Some(ended.cause),
            is_last,
            needs_round: true,
            was_barred: false,
        });
        // Another row may have followed it long ago, and still be open.
        if self.has_run_out_of_fees() {
            self.await_next_row();
        }
        true
    }

    /// No ticket of its own can open under the id that has `ended`. Returns whether that ends it.
    ///
    /// The log also bars an id whose row it has forgotten or lost. So a desk that `may_be_behind`
    /// searches for fills before it says that there were none.
    pub fn see_bar(&mut self, ended: &Ended, position: Position, may_be_behind: bool) -> bool {
        let id = ended.id;
        if id == self.next_log_id() {
            self.rule_out_next_row();
            return false;
        }
        if !self.is_news(id, position) {
            return false;
        }
        // It may have been cancelled or refused while no start was placing it.
        let own = self.refusal.take().filter(|refusal| *refusal != Failure::Abandoned);
        self.refusal = own.or(match ended.cause {
            _ if self.is_cancelled => None,
            Cause::Unavailable => Some(Failure::Abandoned),
            Cause::Unfillable => Some(Failure::unrecorded()),
            _ => None,
        });
        self.seen = position;
        self.set_end(End {
            cause: self.work.earlier_cause.or(Some(Cause::Cancelled)),
            is_last: true,
            needs_round: self.row.is_some() || may_be_behind,
            was_barred: true,
        });
        true
    }

    /// A stranger has opened a row under `id`, so none of its own can.
    pub fn see_squatter(&mut self, id: OrderId) {
        if id == self.next_log_id() {
            self.rule_out_next_row();
        } else if id == self.log_id() && self.row.is_none() {
            self.is_cancelled = true;
        }
    }

    /// At `moment`, the log knew nothing of `id`.
    pub fn see_absence(&mut self, id: OrderId, moment: Moment, position: Position) {
        if position < self.seen {
            return;
        }
        let lapsed = self.work.attempt.take_if(|attempt| {
            let ticket = attempt.open.ticket();
            let is_later_era = moment.era != ticket.era && moment.time > ticket.as_of;
            ticket.id == id && (moment.time > ticket.open_by || is_later_era)
        });
        if lapsed.is_some() {
            self.work.failure = Some(Failure::Deadline);
        }
        if id == self.next_log_id() && self.end.is_some() {
            match self.may_get_next_row(moment.time) {
                true => self.work.is_absent = true,
                false => self.rule_out_next_row(),
            }
        } else if self.is_news(id, position) && self.row.is_none() {
            self.work.is_absent = true;
        } else if self.is_news(id, position) {
            // The log has forgotten how the row ended, or has lost it.
            self.set_end(End { cause: None, is_last: false, needs_round: true, was_barred: false });
        }
    }

    /// Returns a remedy if another note may do.
    pub fn see_decline(
        &mut self,
        ticket: TicketHash,
        reason: Decline,
        now: Duration,
    ) -> Option<Remedy> {
        self.work.attempt.take_if(|attempt| attempt.open.ticket_hash() == ticket)?;
        self.work.cools_until = now + COOLING;
        // A break has suspended its row, which the desk may have no list to learn from.
        self.work.is_in_doubt |= self.row.is_some() && reason == Decline::OtherEra;
        match reason {
            Decline::NoteHeld => return Some(Remedy::ListRows),
            // Another device may have given the old order its next row.
            Decline::NothingToReplace if !self.has_opened => return Some(Remedy::ListRows),
            // A quote goes on under a new row once the desk has heard of this one's end.
            Decline::NothingToReplace if self.work.quote.is_some() => self.work.is_in_doubt = true,
            // Takers wait for its next try, and it has seen the fills that came between.
            Decline::Overtaken
                if self.traded.filled(self.wanted.order.side) > self.work.filled_at_signing =>
            {
                // A copy of the old ticket would contest the id until the log has judged that too.
                self.work.cools_until =
                    self.work.last_copied.map_or(now, |it| now.max(it + COOLING));
            }
            Decline::NoSuchNote
            | Decline::Overtaken
            | Decline::Contested
            | Decline::Move(Refusal::Spent { .. } | Refusal::UnknownNote { .. }) => {
                return Some(Remedy::FollowNotes);
            }
            // The old order stays until this one has been signed with the fees to take.
            Decline::TurnedAway(Cause::WouldTake)
                if self.wanted.order.kind == Kind::GoodTillTime
                    && !self.has_opened
                    && !self.work.pays =>
            {
                self.work.pays = true;
                self.work.cools_until = now;
            }
            // A later call with the same id may get through.
            Decline::OtherEra
            | Decline::Late
            | Decline::Full
            | Decline::Overloaded { .. }
            | Decline::Move(_)
            | Decline::Bad(BadTicket::Invalid(Breach::BadSeal)) => {
                self.work.failure = Some(reason.into());
                self.work.is_absent = true;
            }
            _ if self.has_opened => self.work.failure = Some(reason.into()),
            _ => self.refuse(reason.into()),
        }
        None
    }

    /// Has the desk ask its exchange how it stands, if it is another device's quote.
    pub fn look_again(&mut self, now: Duration) {
        if self.is_foreign_quote() && !self.is_cancelled {
            self.work.sight.awaited_until.get_or_insert(now + LOOK_TIME);
        }
    }

    /// Has the log bar its id, so that the refusal binds other folders. A row that has opened first stays.
    pub fn refuse(&mut self, reason: Failure) {
        self.refusal = Some(reason);
        // Any row under a random id is this start's.
        self.is_cancelled |= self.has_random_id();
    }

    /// Gives up a row that an earlier start was placing.
    pub fn abandon(&mut self) {
        self.refuse(Failure::Abandoned);
        // Only a lack of fees leaves an order between two rows.
        let cause = if self.traded.fills == 0 { Cause::WouldTake } else { Cause::OutOfFees };
        self.work.earlier_cause = (self.generation > 0).then_some(cause);
    }

    /// Makes up for the checked fills that overtook a quote's `Set`, so that its amount and its fills are left.
    ///
    /// A row that was signed for the setting stands at the old price until its `Set` comes. Its fills
    /// are not made up for, or steady takers would have it signed again and again.
    pub fn make_up_for_fills(&mut self) {
        let Some(quote) = self.work.quote.as_ref().filter(|quote| !quote.is_settled) else {
            return;
        };
        let filled = self.traded.filled(self.wanted.order.side);
        let mut earlier = filled - quote.share_of(filled);
        let own_fills = if earlier == filled { 0 } else { quote.fills_seen };
        let mut earlier_fills = self.traded.fills.saturating_sub(own_fills);
        if let Some(row) = self.row.as_ref().filter(|_| quote.has_own_row) {
            earlier = earlier.min(self.work.filled_before);
            earlier_fills = earlier_fills.min(self.fills_before(row));
        }
        self.wanted.order.size = self.wanted.order.size.max(earlier.saturating_add(quote.amount));
        self.fills_max = self.fills_max.max(quote.fills.map(|fills| earlier_fills + fills));
    }

    /// Ends a quote that cannot stand as its call asked.
    pub fn withdraw(&mut self, failure: Failure) {
        self.work.failure = Some(failure);
        self.is_cancelled = true;
    }

    /// Its row has run out, and what its setting still wants is to be signed as a new one.
    pub fn go_on_quoting(&mut self) {
        self.leave_row();
        self.work.failure = None;
        self.work.is_absent = false;
    }

    /// No next generation can follow the row that it has.
    pub fn rule_out_next_row(&mut self) {
        if self.work.attempt.take_if(|_| self.row.is_some()).is_some() {
            self.work.failure.get_or_insert(Failure::Cancelled);
        }
        if let Some(end) = &mut self.end {
            end.is_last = true;
        }
    }

    pub fn note_signed_on(&mut self, name: PublicKey) {
        if !self.signed_on.contains(&name) {
            self.signed_on.push(name);
        }
    }

    fn is_news(&self, id: OrderId, position: Position) -> bool {
        id == self.log_id() && self.end.is_none() && position >= self.seen
    }

    pub(super) fn leave_row(&mut self) {
        self.generation += 1;
        self.row = None;
        self.end = None;
    }

    fn set_end(&mut self, end: End) {
        self.end = Some(end);
        // Only a round that begins after the end can vouch for all of its fills.
        self.work.round = None;
        if end.is_last {
            self.work.attempt = None;
        }
    }
}
