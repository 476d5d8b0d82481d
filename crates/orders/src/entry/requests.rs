//! Traders' requests: cancels, sweeps, timers and reads.

use std::io;

use veil_market::{
    Answer, Ask, Cause, Event, OrderId, Pair, REQUEST_IDS_MAX, Reply, Request, RequestFault, RowId,
    TICKET_LIFETIME, TIMER_SPAN_MAX, TIMERS_MAX, Timer,
};
use veil_protocol::PublicKey;

use super::Entry;
use crate::prepared::PreparedRequest;
use crate::sweeps::Sweep;
use crate::{Audience, Rollup, Sender};

impl<R: Rollup> Entry<'_, R> {
    pub(super) fn serve(&mut self, prepared: &PreparedRequest, sender: Sender) -> io::Result<()> {
        let request = &prepared.signed.request;
        let Request { trader, nonce, .. } = *request;
        let mut named = request.ask.ids().iter().zip(&prepared.rows);
        let reply = match request.ask {
            _ if request.ask.ids().len() > REQUEST_IDS_MAX => {
                Some(Reply::Rejected(RequestFault::Oversized))
            }
            Ask::Cancel(_) => {
                named.try_for_each(|(id, row)| self.cancel(row, (trader, *id), sender))?;
                Some(Reply::Done)
            }
            Ask::Bar(_) | Ask::Abandon(_) => {
                let is_passing = matches!(request.ask, Ask::Abandon(_));
                let cause = if is_passing { Cause::Unavailable } else { Cause::Cancelled };
                named.try_for_each(|(id, row)| {
                    self.bar_unless_known(row, (trader, *id), cause, sender)
                })?;
                Some(Reply::Done)
            }
            Ask::Read(_) => {
                named.try_for_each(|(id, row)| self.read(row, (trader, *id), sender))?;
                Some(Reply::Done)
            }
            Ask::List { .. } if sender != Sender::Gateway => {
                Some(Reply::Rejected(RequestFault::NeedsGateway))
            }
            Ask::List { from } => Some(self.list(&trader, from, sender)),
            Ask::Sweep(market) => self.sweep(prepared, market, sender),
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

    /// Rule M33.
    pub(super) fn has_room_for_mark(&self, trader: &PublicKey, sender: Sender) -> bool {
        let room = &self.table.room;
        room.fits_mark(sender, false)
            || (room.fits_mark(sender, true) && self.table.rows.any_of(trader).is_some())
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
    ) -> io::Result<()> {
        let Some(slot) = self.table.rows.find(row) else {
            return self.bar_unless_known(row, name, Cause::Cancelled, sender);
        };
        self.end_early(slot, Cause::Cancelled, Some(sender));
        Ok(())
    }

    /// Rule M24.
    fn bar_unless_known(
        &mut self,
        row: &RowId,
        name: (PublicKey, OrderId),
        cause: Cause,
        sender: Sender,
    ) -> io::Result<()> {
        let (trader, id) = name;
        if !self.show_if_known(row, name, sender)? {
            match self.has_room_for_mark(&trader, sender) {
                true => self.bar(*row, name, cause, sender),
                false => self.answer(sender, Answer::Undecided { trader, id }),
            }
        }
        Ok(())
    }

    fn read(&mut self, row: &RowId, name: (PublicKey, OrderId), sender: Sender) -> io::Result<()> {
        if !self.show_if_known(row, name, sender)? {
            let (trader, id) = name;
            self.answer(sender, Answer::Absent { trader, id });
        }
        Ok(())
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
    ) -> Option<Reply> {
        let Request { trader, nonce, .. } = prepared.signed.request;
        if let Some(reply) = self.table.sweeps.reply_to(&prepared.hash) {
            return reply.clone();
        }
        if self.is_stale(&prepared.signed.request) {
            return Some(Reply::Rejected(RequestFault::Stale));
        }
        // No flood may keep a trader from ending its rows, each of which pays for one such sweep.
        let row = self.table.rows.any_of(&trader);
        let ends_a_row =
            market.is_none() && row.is_some_and(|row| self.table.lapse_of(row).is_none());
        if !ends_a_row && !self.has_room_for_mark(&trader, sender) {
            return Some(Reply::Rejected(RequestFault::NoRoom));
        }
        let request = Some((prepared.hash, nonce));
        self.begin_sweep(Sweep { trader, market, at: self.now(), request, sender });
        None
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
        let payer = match self.table.timers.get(&(trader.0, name)) {
            Some(old) if old.rank >= rank => return Ok(()),
            Some(old) => {
                if old.has_run_out(now) {
                    self.fire(trader, name);
                }
                old.sender
            }
            None if self.table.timers.of_trader(&trader).count() >= TIMERS_MAX => {
                return Err(RequestFault::TooManyTimers);
            }
            None if !self.has_room_for_mark(&trader, sender) => return Err(RequestFault::NoRoom),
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
