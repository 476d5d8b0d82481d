//! How rows end, and what is said of an id that the log knows.

use std::io;

use veil_market::{Answer, Cause, Event, ExchangeId, OrderId, RowId, Ticket};
use veil_protocol::PublicKey;

use super::Entry;
use crate::applied::News;
use crate::ends::End;
use crate::final_row::Mask;
use crate::row::NoteKey;
use crate::rows::Slot;
use crate::{Audience, EndedRow, Outcome, Rollup, Sender};

impl<R: Rollup> Entry<'_, R> {
    pub(super) fn answer(&mut self, sender: Sender, answer: Answer) {
        self.tell(Audience::Only(sender), Event::Answer(answer));
    }

    pub(super) fn show(&mut self, slot: Slot, sender: Sender) {
        let row = &self.table.rows[slot];
        let ticket = *row.ticket();
        let news =
            News::Open { row: row.shown.clone(), is_suspended: self.table.is_suspended(row) };
        self.show_row(&ticket, news, sender);
    }

    /// Rule M35. The trader asks a gateway about what stays undecided.
    fn show_row(&mut self, ticket: &Ticket, news: News, sender: Sender) {
        if may_see(sender, ticket) {
            self.news.push((Audience::Only(sender), news));
        } else {
            self.answer(sender, Answer::Undecided { trader: ticket.trader, id: ticket.id });
        }
    }

    /// Rule M6. Answers with the id's row or its outcome, and returns whether it has either.
    pub(super) fn show_if_known(
        &mut self,
        row: &RowId,
        (trader, id): (PublicKey, OrderId),
        sender: Sender,
    ) -> io::Result<bool> {
        if let Some(slot) = self.table.rows.find(row) {
            self.show(slot, sender);
        } else if let Some(end) = self.table.ends.find(row) {
            let news = News::Ended { trader, id, end: end.clone() };
            match end.row.as_ref().map(|row| row.listing.ticket) {
                Some(ticket) => self.show_row(&ticket, news, sender),
                None => self.news.push((Audience::Only(sender), news)),
            }
        } else if let Some(outcome) = self.rollup.recall(row)? {
            let mut ended = outcome.ended(trader, id, self.now())?;
            if ended.dated.is_some() {
                let mask = Mask::new((trader, id), outcome);
                let row = self.rollup.recall_row(row, &mask.key)?.map(|kept| mask.uncover(&kept));
                ended.row = row.transpose()?.filter(|row| may_see(sender, &row.ticket));
                ended.dated = ended.row.as_ref().map(|row| row.dated).or(ended.dated);
            }
            self.answer(sender, Answer::Ended(Box::new(ended)));
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Rule M21. `asker` is told too, if it may see the row.
    pub(super) fn end(&mut self, slot: Slot, cause: Cause, asker: Option<Sender>) {
        let row = self.table.rows.remove(slot);
        let (ticket, id) = (*row.ticket(), row.shown.listing.id);
        let sender = Sender::Exchange(ticket.exchange);
        self.table.room.update(sender, |usage| usage.rows -= 1);
        let end = End {
            id,
            cause,
            at: self.now(),
            was_suspended: self.table.is_suspended(&row),
            row: Some(row.shown),
            sender,
        };
        self.table.suspended -= u64::from(end.was_suspended);
        self.litter.orders.push(row.signed);
        if self.is_stored(&ticket, cause) {
            self.remember(id, end.outcome());
        }
        let asker = asker.filter(|asker| may_see(*asker, &ticket));
        let audience = Audience::Both(ticket.exchange, asker.unwrap_or(sender));
        self.record(end, (ticket.trader, ticket.id), audience);
    }

    pub(super) fn remember(&mut self, id: RowId, outcome: Outcome) {
        self.rollup.remember(id, outcome);
        if let Some(third) = &mut self.table.level.third {
            third.horizon.count_id(self.table.moment.time);
        }
    }

    /// A maker may sign its quotes anew hundreds of times a second, which would shorten all other
    /// ids' memory. But a mandate is a quote too, and a repeat of its request has the same id.
    fn is_stored(&self, ticket: &Ticket, cause: Cause) -> bool {
        (self.table.level.second.is_some() && cause != Cause::Replaced) || !ticket.is_quote
    }

    /// Rule M6. The table is about to drop this `end`.
    pub(super) fn keep_row_of(&mut self, end: &End) {
        if let (Some(_), Some(row)) = (&self.table.level.second, &end.row)
            && self.is_stored(&row.listing.ticket, end.cause)
            && let Some(row) = EndedRow::of(end)
        {
            self.rollup.keep_row(row);
        }
    }

    /// [`Self::end`], but a row that has lapsed keeps that cause.
    pub(super) fn end_early(&mut self, slot: Slot, cause: Cause, asker: Option<Sender>) {
        self.end(slot, self.table.lapse_of(&self.table.rows[slot]).unwrap_or(cause), asker);
    }

    /// Rule M24: ends an id that the log does not know.
    pub(super) fn bar(
        &mut self,
        row: RowId,
        name: (PublicKey, OrderId),
        cause: Cause,
        sender: Sender,
    ) {
        let end = End { id: row, cause, at: self.now(), row: None, was_suspended: false, sender };
        self.table.room.update(sender, |usage| usage.marks += 1);
        self.remember(row, end.outcome());
        self.record(end, name, Audience::Only(sender));
    }

    /// The open row with this id, if it is at `exchange`.
    pub(super) fn row_at(&self, id: &RowId, exchange: ExchangeId) -> Option<Slot> {
        self.table.rows.find(id).filter(|slot| self.table.rows[*slot].ticket().exchange == exchange)
    }

    /// Rule M22.
    pub(super) fn close(&mut self, id: &RowId, cause: Cause, exchange: ExchangeId) {
        if let Some(slot) = self.row_at(id, exchange) {
            let cause = if cause.is_for_exchanges() { cause } else { Cause::Unfillable };
            self.end_early(slot, cause, None);
        }
    }

    /// Rule M14.
    pub(super) fn end_if_spent(&mut self, key: &NoteKey) -> io::Result<()> {
        if let Some(slot) = self.table.rows.holder_of(key)
            && self.is_spent(&self.table.rows[slot].nullifier())?
        {
            self.end(slot, Cause::NoteSpent, None);
        }
        Ok(())
    }

    fn record(&mut self, end: End, (trader, id): (PublicKey, OrderId), audience: Audience) {
        self.news.push((audience, News::Ended { trader, id, end: end.clone() }));
        self.table.ends.push(end);
    }
}

/// Rule M35.
fn may_see(sender: Sender, ticket: &Ticket) -> bool {
    sender == Sender::Gateway || sender == Sender::Exchange(ticket.exchange)
}
