//! Opening a row, and declining a ticket.

use std::io;

use veil_market::{
    Answer, Cause, Decline, Event, ExchangeId, Kind, Misfit, Progress, RowId, TICKET_LIFETIME,
    Ticket, Time,
};
use veil_protocol::{Breach, Refusal, TicketHash};

use super::Entry;
use super::marks::Mark;
use crate::prepared::{Declining, FundingMove, Opening, PreparedParcel};
use crate::row::{NoteKey, Row, Shown};
use crate::rows::Slot;
use crate::{Audience, Rollup, Sender};

impl<R: Rollup> Entry<'_, R> {
    pub(super) fn open(&mut self, opening: &Opening, parcel: &PreparedParcel) -> io::Result<()> {
        let (listing, sender) = (&opening.listing, Sender::Exchange(parcel.exchange));
        let ticket = &listing.ticket;
        if self.show_if_known(&listing.id, (ticket.trader, ticket.id), sender)? {
            return Ok(());
        }
        let old = opening.replaces.and_then(|id| self.row_at(&id, parcel.exchange));
        let refusal = self.refusal_of_ticket(opening, parcel);
        let refusal = refusal.or_else(|| self.refusal_of_replacement(opening, old));
        let refusal = match refusal {
            None => self.refusal_of_notes(opening, old, parcel)?,
            refusal => refusal,
        };
        match refusal.or_else(|| self.take_ration(opening, sender)) {
            Some(reason) => self.void(ticket, listing.ticket_hash, reason, sender),
            None => self.insert(opening, old, sender)?,
        }
        Ok(())
    }

    pub(super) fn decline(&mut self, declining: &Declining, sender: Sender) -> io::Result<()> {
        let Declining { id, ticket, hash, reason } = declining;
        if !self.show_if_known(id, (ticket.trader, ticket.id), sender)? {
            self.void(ticket, *hash, reason.clone(), sender);
        }
        Ok(())
    }

    /// Rule M19.
    pub(super) fn trigger(&mut self, id: &RowId, exchange: ExchangeId) {
        let Some(slot) = self.row_at(id, exchange) else { return };
        let row = &self.table.rows[slot];
        if row.ticket().stop.is_some() && !row.shown.is_triggered && !self.table.is_suspended(row) {
            self.table.rows[slot].shown.is_triggered = true;
            if self.table.level.second.is_some() {
                self.table.rows[slot].shown.dated = Time(self.take_serial());
            }
            self.tell(Audience::Only(Sender::Exchange(exchange)), Event::Triggered(*id));
        }
    }

    /// Rule M7: the refusals that hold for good with no room taken.
    fn lasting_refusal(&self, ticket: &Ticket, hash: TicketHash) -> Option<Decline> {
        // A break may have lost a sweep that came after the owner's call.
        if ticket.era != self.table.moment.era || ticket.as_of < self.table.era_began() {
            Some(Decline::OtherEra)
        } else if lapses_after(ticket) < self.now() {
            Some(Decline::Late)
        } else {
            let earlier = self.table.declined.get(&(lapses_after(ticket), hash.0.words()));
            earlier.map(|(reason, _)| reason.clone())
        }
    }

    /// Rules M7, M8 and M32.
    fn refusal_of_ticket(&self, opening: &Opening, parcel: &PreparedParcel) -> Option<Decline> {
        let (table, ticket) = (&*self.table, &opening.listing.ticket);
        let is_immediate = ticket.order.kind == Kind::ImmediateOrCancel && ticket.stop.is_none();
        let sender = Sender::Exchange(parcel.exchange);
        let is_rationed =
            table.level.second.is_some() && !is_immediate && opening.replaces.is_none();
        let held = || table.rows.count_of(&opening.listing.trader);
        Some(if let Some(reason) = self.lasting_refusal(ticket, opening.listing.ticket_hash) {
            reason
        } else if ticket.as_of > self.now() || ticket.deadline <= self.now() {
            Decline::Late
        } else if ticket.order.expiry < table.moment.height {
            Decline::Expired
        } else if table.sweeps.came_after(ticket) {
            Decline::Swept
        } else if ticket.exchange != parcel.exchange {
            Decline::OtherExchange
        } else if self.rollup.rules().version < opening.signed.order.least_rules() {
            Decline::Bad(Breach::LineTooNew.into())
        } else if table.is_halted(ticket.order.market.pair()) {
            Misfit::Halted.into()
        } else if let Some(refusal) = &parcel.refusal {
            Decline::Unavailable(refusal.clone())
        } else if !table.room.fits_order(sender, is_immediate, opening.replaces.is_some())
            || (is_rationed && !table.room.fits_trader(sender, held))
        {
            Decline::Full
        } else {
            return None;
        })
    }

    /// Rule M32. To open a row and end it costs nothing, so one note could otherwise fill the whole share.
    fn take_ration(&mut self, opening: &Opening, sender: Sender) -> Option<Decline> {
        let now = self.now();
        let Some(allowances) = &mut self.table.level.second else { return None };
        let fits = !self.table.room.is_crowded(sender) || allowances.spend(opening.key, 1, now);
        (!fits).then_some(Decline::Full)
    }

    /// Rule M10.
    fn refusal_of_replacement(&self, opening: &Opening, old: Option<Slot>) -> Option<Decline> {
        opening.replaces?;
        let old = old.map(|slot| &self.table.rows[slot]);
        let Some(old) = old.filter(|old| self.table.lapse_of(old).is_none()) else {
            return Some(Decline::NothingToReplace);
        };
        let stands_on = |note| match &opening.funding_move {
            Some(funding) => funding.action.spends().iter().any(|spend| spend.input == Some(note)),
            None => opening.note == note,
        };
        (!old.shown.note().copied().is_some_and(stands_on)).then_some(Decline::Overtaken)
    }

    /// Rule M9.
    fn refusal_of_notes(
        &self,
        opening: &Opening,
        old: Option<Slot>,
        parcel: &PreparedParcel,
    ) -> io::Result<Option<Decline>> {
        let is_held =
            |key: &NoteKey| self.table.rows.holder_of(key).is_some_and(|slot| Some(slot) != old);
        let moved_keys = opening.funding_move.iter().flat_map(|funding| &funding.keys);
        if moved_keys.chain([&opening.key]).any(is_held) {
            return Ok(Some(Decline::NoteHeld));
        }
        if let Some(funding) = &opening.funding_move {
            if let Some(refusal) = self.refusal_of_move(funding, parcel)? {
                return Ok(Some(Decline::Move(refusal)));
            }
        } else if !self.rollup.is_live(&opening.note)? {
            return Ok(Some(Decline::NoSuchNote));
        }
        Ok(self.is_spent(&opening.nullifier)?.then_some(Decline::NoSuchNote))
    }

    fn refusal_of_move(
        &self,
        funding: &FundingMove,
        parcel: &PreparedParcel,
    ) -> io::Result<Option<Refusal>> {
        if parcel.rules != *self.rollup.rules() {
            return Ok(Some(Breach::FeeChanged.into()));
        }
        let mut spends = funding.action.spends().iter();
        match spends.position(|spend| self.spending.contains(&spend.nullifier)) {
            Some(leg) => Ok(Some(Refusal::Spent { leg: leg as u8 })),
            None => self.rollup.refusal_of(&funding.action),
        }
    }

    /// Rule M11. The log says that a ticket never opens only if it can make sure of that.
    fn void(&mut self, ticket: &Ticket, hash: TicketHash, reason: Decline, sender: Sender) {
        let Ticket { trader, id, .. } = *ticket;
        let reason = match self.lasting_refusal(ticket, hash) {
            Some(lasting) => lasting,
            None if ticket.as_of > self.now()
                || !self.admit_mark(&trader, sender, Mark::Single) =>
            {
                return self.answer(sender, Answer::Undecided { trader, id });
            }
            None => {
                let key = (lapses_after(ticket), hash.0.words());
                self.table.declined.insert(key, (reason.clone(), sender));
                self.table.room.update(sender, |usage| usage.marks += 1);
                reason
            }
        };
        self.answer(sender, Answer::Declined { trader, id, ticket: hash, reason });
    }

    fn insert(&mut self, opening: &Opening, old: Option<Slot>, sender: Sender) -> io::Result<()> {
        let (ticket, serial) = (&opening.listing.ticket, self.take_serial());
        let kept_place = old.and_then(|slot| place_after(&self.table.rows[slot], ticket));
        if let Some(slot) = old {
            self.end(slot, Cause::Replaced, None);
        }
        if let Some(FundingMove { action, .. }) = &opening.funding_move {
            let promise = self.rollup.place_move(action)?;
            let moved =
                Event::Moved { trader: ticket.trader, action: Box::new(*action.posted()), promise };
            self.tell(Audience::Only(sender), moved);
        }
        let Opening { step, note, .. } = *opening;
        let shown = Shown {
            listing: opening.listing.clone(),
            progress: Progress { step, note, fills: 0, filled: 0, value: 0, fees: 0 },
            dated: self.now(),
            place: kept_place.unwrap_or(serial),
            is_triggered: false,
            unhashed: None,
        };
        let slot = self.table.rows.insert(Row {
            shown,
            serial,
            signed: opening.signed.clone(),
            key: opening.key,
            hashed_nullifier: opening.nullifier,
            balances: opening.balances,
        });
        self.table.room.update(sender, |usage| {
            usage.rows += 1;
            usage.orders += 1;
        });
        self.show(slot, sender);
        Ok(())
    }

    /// Rule M12. A trader sees its row's serial as its place, so that follows the clock and counts nothing.
    pub(super) fn take_serial(&mut self) -> u64 {
        let serial = match self.table.level.second {
            None => self.table.serial,
            Some(_) => self.table.serial.max(self.now().0),
        };
        self.table.serial = serial.saturating_add(1);
        serial
    }
}

/// The last time at which `ticket` may open.
fn lapses_after(ticket: &Ticket) -> Time {
    ticket.open_by.min(ticket.as_of + TICKET_LIFETIME)
}

/// Rule M12: the place of `old`, if its replacement keeps that.
fn place_after(old: &Row, new: &Ticket) -> Option<u64> {
    let (was, order) = (old.ticket(), &new.order);
    let is_alike = was.order.market == order.market
        && was.order.side == order.side
        && was.order.price == order.price
        && was.is_quote == new.is_quote;
    let has_no_stop = was.stop.is_none() && new.stop.is_none();
    let is_no_larger = order.size <= was.order.size - old.shown.progress.filled;
    (is_alike && has_no_stop && is_no_larger).then_some(old.shown.place)
}
