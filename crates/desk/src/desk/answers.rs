//! Checks the log's signed answers, whoever has carried them, and takes each to its order.

use std::time::Duration;

use veil_market::{
    Answer, Cause, Ended, Era, Row, SignedAnswer, SignedMoment, TICKET_LIFETIME, Time,
};
use veil_protocol::PublicKey;

use super::state::Desk;
use crate::call::Status;
use crate::names::Tag;
use crate::notes::Holder;
use crate::order::{Order, Position, Remedy, generation_of, root_of};
use crate::pace::{Chase, Lateness};

/// The log's clock may run 1% slow, and the log takes no ticket from its future. It catches up in this time.
const CLOCK_LEAD: Duration = Duration::from_millis(10);
const STAMPS_KEPT: usize = 8;
/// No more reads of unknown orders can be under way.
const ENDS_KEPT: usize = 256;

impl Desk {
    /// Returns whether the log signed it, and has not been lost since.
    pub(super) fn take_stamp(&mut self, stamp: &SignedMoment, signer: Option<PublicKey>) -> bool {
        if self.clock.has_lost(stamp.moment.era) {
            return false;
        } else if self.stamps.contains(stamp) {
            return true;
        }
        // A thief of an old key could state the height at which that key was in force.
        let key = self.chain.charter.receipt_key_at(stamp.moment.height);
        let is_in_force = key == self.chain.charter.receipt_key
            || key == self.chain.charter.receipt_key_at(self.chain.height);
        if !is_in_force || !(signer == Some(key) || stamp.is_signed(self.chain_id(), &key)) {
            return false;
        }
        self.stamps.truncate(STAMPS_KEPT - 1);
        self.stamps.push_front(*stamp);
        let era = self.clock.moment().map(|moment| moment.era);
        self.clock.hear(stamp.moment, self.now);
        // A break has suspended every row, and may have lost some.
        if era.is_some() && era != self.clock.moment().map(|moment| moment.era) {
            self.search_anew();
        } else if era.is_some_and(|era| era != stamp.moment.era) || self.clock.is_behind() {
            // It is an old answer, or the log's clock has gone back. Only a reply can tell.
            self.ask_for_clock();
        }
        true
    }

    pub(super) fn take_answer(&mut self, signed: SignedAnswer, signer: Option<PublicKey>) {
        let is_own = *signed.answer.trader() == self.trader.public();
        if !is_own || !signed.is_under_stamp() || !self.take_stamp(&signed.stamp, signer) {
            return;
        }
        let moment = signed.stamp.moment;
        let position = Position { time: moment.time, index: signed.index };
        match signed.answer {
            Answer::Open(mut row) => {
                self.unmask(&mut row);
                self.take_open_row(*row, position, moment.era);
            }
            Answer::Ended(mut ended) => {
                ended.row.iter_mut().for_each(|row| self.unmask(row));
                self.take_end(*ended, position, moment.era);
            }
            Answer::Absent { id, .. } => {
                if let Some(order) = self.orders.stir_by_log_id(id) {
                    order.see_absence(id, moment, position);
                }
            }
            Answer::Declined { id, ticket, reason, .. } => {
                let Some(order) = self.orders.stir_by_log_id(id) else { return };
                let holder = Holder::Order(order.id);
                let Some(remedy) = order.see_decline(ticket, reason, self.now) else { return };
                self.search.is_wanted |= matches!(remedy, Remedy::ListRows);
                self.check_notes_of(holder);
            }
            Answer::Replied { nonce, reply, .. } => {
                self.confirm_clock(nonce, moment);
                self.take_reply(nonce, reply, moment.era);
            }
            // Whatever it was about is still being repeated.
            Answer::Undecided { id, .. } => {
                if let Some(order) = self.orders.stir_by_log_id(id) {
                    order.work.chases.hasten(Chase::Open, self.now + CLOCK_LEAD);
                }
            }
        }
    }

    /// Anyone can put a trader's key in a ticket, but only the seed makes a salt with the id's tag.
    fn is_own_row(&self, row: &Row) -> bool {
        let tag = Tag::in_salt(&self.seed, self.chain_id(), &row.ticket.note, &row.salt);
        tag == Tag::of(root_of(&row.ticket))
    }

    fn take_open_row(&mut self, row: Row, position: Position, era: Era) {
        let id = row.ticket.id;
        let now = self.now;
        if self.search.is_listing {
            self.search.listed.insert(id);
        }
        if !self.is_own_row(&row) {
            if let Some(order) = self.orders.stir_by_log_id(id) {
                order.see_squatter(id);
            }
        } else if let Some(order) = self.take_row(row, position, Some(position.time)) {
            order.look_again(now);
            order.work.era = Some(era);
        }
    }

    fn take_end(&mut self, ended: Ended, position: Position, era: Era) {
        self.see_other_run(ended.id, ended.ended);
        let may_be_behind = self.search.is_under_way();
        let has_seen_break = ended.row.as_ref().is_some_and(|row| row.ticket.era != era);
        let may_lack_fills = has_seen_break && !self.search.has_searched_this_era();
        let open_by = ended.row.as_ref().map_or(Time::NEVER, |row| row.ticket.open_by);
        let order = match ended.row.clone().filter(|row| self.is_own_row(row)) {
            Some(row) => self.take_row(row, position, None).map(|order| {
                // All folders must report the same, whatever an exchange has told them.
                let ended_on_entry = matches!(ended.cause, Cause::SelfTrade | Cause::WouldTake);
                order.has_stood &= !ended_on_entry || order.generation > 0;
                order.has_stood |= order.wanted.stop.is_some() || ended.ended > open_by;
                let is_old = ended.ended + TICKET_LIFETIME < position.time;
                let lacked_fills = is_old && order.stop_awaiting_fills();
                order.see_end(ended.cause, may_lack_fills || lacked_fills);
                order.see_chance_to_go_on(ended.ended);
                order.id
            }),
            None => self.orders.stir_by_log_id(ended.id).and_then(|order| {
                let is_remembered = ended.dated.is_some() && ended.row.is_none();
                let is_news = match is_remembered {
                    true => order.see_remembered_end(&ended, position),
                    false => order.see_bar(&ended, position, may_be_behind),
                };
                is_news.then_some(order.id)
            }),
        };
        if order.is_none() && ended.dated.is_some() && ended.row.is_none() {
            self.search.ended_elsewhere.truncate(ENDS_KEPT - 1);
            self.search.ended_elsewhere.push_front(ended.id);
        }
        if let Some(id) = order {
            self.list_in_sweeps(id, ended.ended);
        }
    }

    /// Returns the order, unless the row is old news. The row was `open_at` that time, or has ended.
    fn take_row(
        &mut self,
        row: Row,
        position: Position,
        open_at: Option<Time>,
    ) -> Option<&mut Order> {
        let id = root_of(&row.ticket);
        // A first generation that replaces a row is a new order, so the old order goes no further.
        if let Some(replaced) = row.ticket.replaces.filter(|_| generation_of(&row.ticket) == 0)
            && let Some(old) = self.orders.stir_by_log_id(replaced)
            && old.log_id() == replaced
        {
            old.rule_out_next_row();
        }
        if self.orders.get(id).is_none() {
            let mut order = self.adopt(&row, open_at)?;
            self.take_found_fills(&mut order);
            self.journal.turn_to_run(Tag::of(id), &mut order.run, row.salt);
            order.see_row(row, position, self.now);
            self.admit(order);
            return self.orders.stir(id);
        }
        let order = self.orders.stir(id)?;
        if order.work.attempt.as_ref().is_some_and(|it| it.open.ticket_hash() == row.ticket_hash)
            && let Some(link) = self.links.get_mut(&row.ticket.exchange)
        {
            link.lateness = Lateness::new(order.work.last_signed.max(link.since), self.now);
        }
        if generation_of(&row.ticket) >= order.generation {
            self.journal.turn_to_run(Tag::of(id), &mut order.run, row.salt);
        }
        order.see_row(row, position, self.now).then_some(order)
    }

    /// The order of a row that another device has opened, or that a crash has made the desk forget.
    /// `None` if the history has the end of that row already.
    fn adopt(&self, row: &Row, open_at: Option<Time>) -> Option<Order> {
        let mut order = Order::new(row.ticket);
        let Some(past) = self.journal.past(order.id) else { return Some(order) };
        let is_later_generation = order.generation > past.generation;
        // Only sequencers that have gone back to a backup show an ended row as open again.
        let is_back =
            open_at.is_some_and(|time| time > past.seen || self.clock.is_in_future(past.seen));
        let was_cancelled = matches!(
            past.summary.status,
            Status::Ended(Some(Cause::Cancelled | Cause::Disconnected))
        );
        order.is_cancelled = !is_later_generation || was_cancelled;
        past.hand_down(&mut order);
        (is_later_generation || is_back).then_some(order)
    }
}
