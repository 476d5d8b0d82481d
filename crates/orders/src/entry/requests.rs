//! Traders' requests: cancels, sweeps, timers and reads.

use std::io;
use std::time::Duration;

use veil_market::{
    Answer, Ask, Cause, Event, OrderId, Pair, REQUEST_IDS_MAX, Reply, Request, RequestFault, RowId,
    TICKET_LIFETIME, TIMER_SPAN_MAX, TIMERS_MAX, Timer,
};
use veil_protocol::PublicKey;

use super::Entry;
use super::marks::Mark;
use crate::prepared::PreparedRequest;
use crate::row::Row;
use crate::sweeps::Sweep;
use crate::{Audience, Outcome, Rollup, Sender, Table};

/// A named sweep that comes this soon ends all rows, so that a busy device cannot keep its owner from getting out.
const PROMPT: Duration = Duration::from_secs(5);
/// The most rows that one entry looks at to judge the sweeps that come later.
const LATE_VISITS_MAX: usize = 1 << 16;

impl<R: Rollup> Entry<'_, R> {
    pub(super) fn serve(&mut self, prepared: &PreparedRequest, sender: Sender) -> io::Result<()> {
        let request = &prepared.signed.request;
        let Request { trader, nonce, .. } = *request;
        let mut named = request.ask.ids().iter().zip(&prepared.rows);
        let marks = self.table.room.total.marks;
        let reply = match request.ask {
            _ if request.ask.ids().len() > REQUEST_IDS_MAX => {
                Some(Reply::Rejected(RequestFault::Oversized))
            }
            Ask::Cancel(_) => {
                named.try_for_each(|(id, row)| self.cancel(row, (trader, *id), sender, marks))?;
                Some(Reply::Done)
            }
            Ask::Bar(ref ids) if self.is_lost_claim(ids, &prepared.rows)? => {
                named.try_for_each(|(id, row)| self.read(row, (trader, *id), sender))?;
                Some(Reply::Done)
            }
            Ask::Bar(_) | Ask::Abandon(_) => {
                let cause = match (&request.ask, &self.table.level.second) {
                    (Ask::Abandon(_), _) => Cause::Unavailable,
                    (_, None) => Cause::Cancelled,
                    (_, Some(_)) => Cause::Unfillable,
                };
                named.try_for_each(|(id, row)| {
                    self.bar_unless_known(row, (trader, *id), cause, sender, marks)
                })?;
                Some(Reply::Done)
            }
            // Rule M27.
            Ask::Read(ref ids)
                if *ids == [OrderId::HORIZON]
                    && let Some(third) = &self.table.level.third =>
            {
                Some(Reply::Horizon(third.horizon.time.max(third.era_began)))
            }
            Ask::Read(_) => {
                named.try_for_each(|(id, row)| self.read(row, (trader, *id), sender))?;
                Some(Reply::Done)
            }
            Ask::Resume(_) if self.is_stale(request) || request.as_of < self.table.era_began() => {
                Some(Reply::Rejected(RequestFault::Stale))
            }
            Ask::Resume(_) => {
                named.try_for_each(|(id, row)| self.resume(row, (trader, *id), sender))?;
                Some(Reply::Done)
            }
            Ask::List { .. } if sender != Sender::Gateway => {
                Some(Reply::Rejected(RequestFault::NeedsGateway))
            }
            Ask::List { from } => Some(self.list(&trader, from, sender)),
            Ask::Sweep(market) => self.sweep(prepared, market, sender)?,
            Ask::Timer { name, deadline } => {
                let set = self.set_timer(request, Timer { trader, name, deadline }, sender);
                Some(set.map_or_else(Reply::Rejected, |()| Reply::Done))
            }
        };
        if let Some(reply) = reply {
            self.answer(sender, Answer::Replied { trader, nonce, reply });
        }
        Ok(())
    }

    pub(super) fn begin_sweep(&mut self, sweep: Sweep) {
        self.table.room.update(sweep.sender, |usage| usage.marks += 1);
        self.table.sweeps.begin(sweep, self.table.serial);
    }

    /// Rule M26. The timer must be set.
    pub(super) fn fire(&mut self, trader: PublicKey, name: u64) {
        let (timer, now) = (Timer { trader, name, deadline: None }, self.now());
        let setting = self.table.timers.get(&(trader.0, name)).expect("the timer is set");
        self.table.timers.set(&timer, setting.rank, setting.sender, now);
        self.tell(Audience::Exchanges, Event::Timer(timer));
        self.begin_sweep(Sweep {
            trader,
            market: None,
            at: now,
            request: None,
            sender: setting.sender,
        });
    }

    /// Rule M24.
    fn cancel(
        &mut self,
        row: &RowId,
        name: (PublicKey, OrderId),
        sender: Sender,
        marks_before: u64,
    ) -> io::Result<()> {
        let Some(slot) = self.table.rows.find(row) else {
            return self.bar_unless_known(row, name, Cause::Cancelled, sender, marks_before);
        };
        self.end_early(slot, Cause::Cancelled, Some(sender));
        Ok(())
    }

    /// Rule M24. The table had `marks_before` when it came to this request.
    fn bar_unless_known(
        &mut self,
        row: &RowId,
        name: (PublicKey, OrderId),
        cause: Cause,
        sender: Sender,
        marks_before: u64,
    ) -> io::Result<()> {
        let (trader, id) = name;
        if !self.show_if_known(row, name, sender)? {
            let is_first = self.table.room.total.marks == marks_before;
            let mark = if is_first { Mark::Single } else { Mark::Bulk };
            match self.admit_mark(&trader, sender, mark) {
                true => self.bar(*row, name, cause, sender),
                false => self.answer(sender, Answer::Undecided { trader, id }),
            }
        }
        Ok(())
    }

    /// Rule M24: whether a `Bar` of these `ids` and their `rows` claims an id that is known already.
    fn is_lost_claim(&mut self, ids: &[OrderId], rows: &[RowId]) -> io::Result<bool> {
        let ([OrderId::CLAIM, ..], [_, claimed, ..], Some(_)) =
            (ids, rows, &self.table.level.third)
        else {
            return Ok(false);
        };
        Ok(self.table.rows.find(claimed).is_some()
            || self.table.ends.find(claimed).is_some()
            || self.rollup.recall(claimed)?.is_some())
    }

    fn read(&mut self, row: &RowId, name: (PublicKey, OrderId), sender: Sender) -> io::Result<()> {
        if !self.show_if_known(row, name, sender)? {
            let (trader, id) = name;
            self.answer(sender, Answer::Absent { trader, id });
        }
        Ok(())
    }

    /// Rule M29.
    fn resume(&mut self, id: &RowId, name: (PublicKey, OrderId), sender: Sender) -> io::Result<()> {
        if let Some(slot) = self.table.rows.find(id)
            && let row = &self.table.rows[slot]
            && self.table.is_suspended(row)
        {
            // A new serial would also take it out of a sweep that has yet to reach it.
            if let Some(cause) = self.table.lapse_of(row) {
                self.end(slot, cause, Some(sender));
                return Ok(());
            }
            let exchange = Sender::Exchange(row.ticket().exchange);
            self.table.rows[slot].serial = self.take_serial();
            self.table.suspended -= 1;
            self.show(slot, exchange);
        }
        self.read(id, name, sender)
    }

    /// Rule M27.
    fn list(&mut self, trader: &PublicKey, from: OrderId, sender: Sender) -> Reply {
        let mut page =
            Vec::from_iter(self.table.rows.of_trader(trader, from).take(REQUEST_IDS_MAX + 1));
        let next = page.get(REQUEST_IDS_MAX).map(|(id, _)| *id);
        page.truncate(REQUEST_IDS_MAX);
        page.iter().for_each(|(_, slot)| self.show(*slot, sender));
        Reply::Page { rows: page.into_iter().map(|(id, _)| id).collect(), next }
    }

    /// Rule M25. The reply is `None` until the sweep has ended all of its rows.
    fn sweep(
        &mut self,
        prepared: &PreparedRequest,
        market: Option<Pair>,
        sender: Sender,
    ) -> io::Result<Option<Reply>> {
        let Request { trader, nonce, .. } = prepared.signed.request;
        if let Some(reply) = self.table.sweeps.reply_to(&prepared.hash) {
            return Ok(reply.clone());
        }
        let name = prepared.signed.request.sweep_id().map(|id| (RowId::of(&trader, id), id));
        if let Some((row, id)) = name.filter(|_| self.table.level.third.is_some())
            && let Some(first) = self.rollup.recall(&row)?
        {
            return Ok(Some(Reply::SweptBefore { at: first.ended(trader, id, self.now())?.ended }));
        }
        // Its id shows a replay, so an exchange can bring it after an outage that its desk did not outlive.
        let is_stale = match (name, &self.table.level.third) {
            (Some(_), Some(_)) => self.is_overtaken(prepared, market),
            _ => self.is_stale(&prepared.signed.request),
        };
        if is_stale {
            return Ok(Some(Reply::Rejected(RequestFault::Stale)));
        }
        // No flood may keep a trader from ending its rows, each of which pays for one such sweep.
        if !self.would_end_a_row(&trader, market) && !self.admit_mark(&trader, sender, Mark::Single)
        {
            return Ok(Some(Reply::Rejected(RequestFault::NoRoom)));
        }
        let request = Some((prepared.hash, nonce));
        self.begin_sweep(Sweep { trader, market, at: self.now(), request, sender });
        if let Some((row, _)) = name.filter(|_| self.table.level.second.is_some()) {
            self.remember_sweep(row)?;
        }
        Ok(None)
    }

    /// Rule M23: whether a late sweep may end a row that was asked for after it. To spare that row and
    /// bar the id would let a slow clock, or a node that holds the sweep up, leave orders open after `done`.
    fn is_overtaken(&mut self, prepared: &PreparedRequest, market: Option<Pair>) -> bool {
        let sweep = &prepared.signed.request;
        let as_of = sweep.as_of_beside(self.now()).min(prepared.asked_by);
        self.now() > as_of + PROMPT
            && self.table.rows.all_of(&sweep.trader).any(|row| {
                self.late_visits += 1;
                self.late_visits > LATE_VISITS_MAX
                    || (row.ticket().as_of > as_of && self.table.would_sweep(row, market))
            })
    }

    /// The id goes straight to the disk, so it needs no room beside that of its sweep.
    fn remember_sweep(&mut self, id: RowId) -> io::Result<()> {
        let is_in_table =
            self.table.rows.find(&id).is_some() || self.table.ends.find(&id).is_some();
        if !is_in_table && self.rollup.recall(&id)?.is_none() {
            self.remember(id, Outcome::new(Cause::Cancelled, None, self.now()));
        }
        Ok(())
    }

    /// Whether a sweep would. It looks at no more than a page of the trader's rows.
    fn would_end_a_row(&self, trader: &PublicKey, market: Option<Pair>) -> bool {
        let rows_tried = match self.table.level.second {
            None => usize::from(market.is_none()),
            Some(_) => REQUEST_IDS_MAX,
        };
        self.table
            .rows
            .all_of(trader)
            .take(rows_tried)
            .any(|row| self.table.would_sweep(row, market))
    }

    /// Rule M26.
    fn set_timer(
        &mut self,
        request: &Request,
        timer: Timer,
        sender: Sender,
    ) -> Result<(), RequestFault> {
        let (Timer { trader, name, deadline }, now) = (timer, self.now());
        let rank = (request.as_of, request.nonce);
        if self.is_stale(request) {
            return Err(RequestFault::Stale);
        }
        if deadline.is_some_and(|deadline| deadline > now + TIMER_SPAN_MAX) {
            return Err(RequestFault::TimerTooLong);
        }
        let old = self.table.timers.get(&(trader.0, name));
        let is_long = |due| due > now + TICKET_LIFETIME;
        let becomes_long =
            deadline.is_some_and(is_long) && !old.is_some_and(|old| is_long(old.due));
        let payer = match old {
            Some(old) if old.rank >= rank => return Ok(()),
            _ if becomes_long
                && !self.admit_long_timer(&trader, old.map_or(sender, |old| old.sender)) =>
            {
                return Err(RequestFault::NoRoom);
            }
            Some(old) => {
                if old.has_run_out(now) {
                    self.fire(trader, name);
                }
                old.sender
            }
            None if self.table.timers.of_trader(&trader).count() >= TIMERS_MAX => {
                return Err(RequestFault::TooManyTimers);
            }
            None if !self.admit_mark(&trader, sender, Mark::Single) => {
                return Err(RequestFault::NoRoom);
            }
            None => {
                self.table.room.update(sender, |usage| usage.marks += 1);
                sender
            }
        };
        self.table.timers.set(&timer, rank, payer, now);
        self.tell(Audience::Exchanges, Event::Timer(timer));
        Ok(())
    }

    /// Rule M23. The log could not tell such a request from a replay.
    fn is_stale(&self, request: &Request) -> bool {
        let lifetime = request.as_of..=request.as_of + TICKET_LIFETIME;
        request.era != self.table.moment.era || !lifetime.contains(&self.now())
    }
}

impl Table {
    /// Whether a sweep of its trader's orders in `market` would end `row`.
    fn would_sweep(&self, row: &Row, market: Option<Pair>) -> bool {
        market.is_none_or(|market| market == row.ticket().order.market.pair())
            && self.lapse_of(row).is_none()
    }
}
