//! Judging fills, and placing them at the entry's end.

use std::io;
use std::sync::Arc;

use veil_market::{Cause, Event, ExchangeId, FillFault, Kind, MakerFill, Progress, RowId};
use veil_protocol::{Balances, Fee, Fill};

use super::{Entry, PendingLeg};
use crate::applied::News;
use crate::prepared::PreparedParcel;
use crate::row::Row;
use crate::rows::Slot;
use crate::trade::{TradeLeg, hash_successors};
use crate::{Applied, Audience, Rollup, Sender, Told, Trade};

/// Why a fill changes nothing.
enum Refused {
    Unavailable,
    NotOpen(RowId),
    BeyondTerms(RowId),
    NoteSpent(Slot),
    Failed(io::Error),
}

impl From<io::Error> for Refused {
    fn from(error: io::Error) -> Self {
        Self::Failed(error)
    }
}

impl<R: Rollup> Entry<'_, R> {
    /// Rule M18: a fill-or-kill order's fills are one group, and any other fill is a group by itself.
    pub(super) fn trade(
        &mut self,
        taker: &RowId,
        fills: &[MakerFill],
        parcel: &PreparedParcel,
    ) -> io::Result<()> {
        let rows = &self.table.rows;
        let is_whole = rows.find(taker).is_some_and(|slot| rows[slot].ticket().is_fill_or_kill);
        for group in fills.chunks(if is_whole { fills.len().max(1) } else { 1 }) {
            let first = self.trades.len();
            let mut verdict = group.iter().try_for_each(|fill| self.fill(taker, fill, parcel));
            let is_finished = |leg: &PendingLeg| is_filled(&self.table.rows[leg.slot]);
            if verdict.is_ok() && is_whole && !self.legs.last().is_some_and(is_finished) {
                verdict = Err(Refused::BeyondTerms(*taker));
            }
            match verdict {
                Ok(()) => self.confirm_from(first, parcel.exchange),
                Err(refused) => {
                    self.undo_from(first);
                    self.refuse_fills(group.len(), refused, parcel.exchange)?;
                }
            }
        }
        Ok(())
    }

    /// Hashes the notes that the entry's fills made, and puts the fills into the open batch.
    pub(super) fn place_trades(mut self) -> io::Result<Applied> {
        let (successors, nullifiers) = hash_successors(&self.trades);
        let legs = self.trades.iter_mut().flat_map(|trade| &mut trade.legs);
        for (number, (leg, PendingLeg { slot, made_by })) in legs.zip(self.legs).enumerate() {
            leg.after.note = successors[number];
            if let Some(earlier) = made_by {
                leg.before.note = successors[earlier as usize];
            }
            // The row may have ended, and another may have its slot.
            let row = self.table.rows.get_mut(slot);
            if let Some(row) = row.filter(|row| row.shown.unhashed == Some(number as u32)) {
                row.shown.take_note(&successors);
                row.hashed_nullifier = nullifiers[number];
            }
        }
        self.table.ends.take_notes(&successors);
        self.news.iter_mut().for_each(|(_, news)| news.take_note(&successors));
        self.rollup.prefetch(&successors, &[]);
        let mut trades = Vec::with_capacity(self.trades.len());
        for trade in self.trades.into_iter().map(Arc::new) {
            let promise = self.rollup.place_trade(&trade)?;
            trades.push((trade, promise));
        }
        let Self { news, faults, spans, litter, .. } = self;
        let moment = self.table.moment;
        let told = Arc::new(Told { moment, news, trades });
        Ok(Applied { moment, faults, spans, told, _litter: litter })
    }

    fn fill(
        &mut self,
        taker: &RowId,
        fill: &MakerFill,
        parcel: &PreparedParcel,
    ) -> Result<(), Refused> {
        if parcel.refusal.is_some() {
            return Err(Refused::Unavailable);
        }
        let taker = self.fillable(taker, parcel.exchange)?;
        let maker = self.fillable(&fill.maker, parcel.exchange)?;
        self.check_pair(&self.table.rows[maker], &self.table.rows[taker])?;
        // Rule M17: the taker pays the whole flat fee.
        let MakerFill { maker_gives, taker_gives, .. } = *fill;
        let making = Fill { give: maker_gives, get: taker_gives, fee: Fee::ZERO };
        let taking = Fill { give: taker_gives, get: maker_gives, fee: self.rollup.rules().fee };
        let (maker_leg, maker_holds) = self.leg(maker, making)?;
        let (taker_leg, taker_holds) = self.leg(taker, taking)?;
        // One owner can make two of its own nullifiers collide, though at great cost.
        if maker_leg.nullifier == taker_leg.nullifier {
            return Err(Refused::BeyondTerms(self.table.rows[taker].shown.listing.id));
        }
        self.advance(maker, &maker_leg, maker_holds);
        self.advance(taker, &taker_leg, taker_holds);
        self.trades.push(Trade::new([maker_leg, taker_leg], self.now()));
        Ok(())
    }

    /// Rule M15.
    fn fillable(&self, id: &RowId, exchange: ExchangeId) -> Result<Slot, Refused> {
        let can_fill = |slot: &Slot| {
            let row = &self.table.rows[*slot];
            !self.table.is_suspended(row)
                && self.table.lapse_of(row).is_none()
                && (row.ticket().stop.is_none() || row.shown.is_triggered)
        };
        self.row_at(id, exchange).filter(can_fill).ok_or(Refused::NotOpen(*id))
    }

    /// Rule M16.
    fn check_pair(&self, maker: &Row, taker: &Row) -> Result<(), Refused> {
        let (making, taking) = (maker.ticket(), taker.ticket());
        let (gives, gets) = making.order.assets();
        if making.order.kind == Kind::ImmediateOrCancel {
            Err(Refused::BeyondTerms(maker.shown.listing.id))
        } else if taking.order.kind == Kind::PostOnly
            || taking.order.assets() != (gets, gives)
            || (making.trader == taking.trader && !taking.may_self_trade)
        {
            Err(Refused::BeyondTerms(taker.shown.listing.id))
        } else if self.table.is_halted(making.order.market.pair()) {
            Err(Refused::Unavailable)
        } else {
            Ok(())
        }
    }

    /// Rules M17 and M14. Returns the leg, and what its successor holds.
    fn leg(&self, slot: Slot, fill: Fill) -> Result<(TradeLeg, Balances), Refused> {
        let row = &self.table.rows[slot];
        let beyond = || Refused::BeyondTerms(row.shown.listing.id);
        let terms = &row.signed.order.terms;
        let (change, holds) = terms.fill(&row.balances, fill).map_err(|_| beyond())?;
        let after = progress_after(row, fill).ok_or_else(beyond)?;
        let nullifier = row.nullifier();
        let is_live = row.shown.note().map_or(Ok(true), |note| self.rollup.is_live(note))?;
        if !is_live || self.is_spent(&nullifier)? {
            return Err(Refused::NoteSpent(slot));
        }
        let leg = TradeLeg {
            trader: row.ticket().trader,
            id: row.ticket().id,
            signed: row.signed.clone(),
            nullifier,
            balances: row.balances,
            change,
            before: row.shown.progress,
            after,
        };
        Ok((leg, holds))
    }

    fn advance(&mut self, slot: Slot, leg: &TradeLeg, holds: Balances) {
        let row = &mut self.table.rows[slot];
        let made_by = row.shown.unhashed.replace(self.legs.len() as u32);
        row.shown.progress = leg.after;
        row.balances = holds;
        self.legs.push(PendingLeg { slot, made_by });
        self.spending.insert(leg.nullifier);
    }

    fn undo_from(&mut self, first: usize) {
        for leg in self.trades.drain(first..).flat_map(|trade| trade.legs).rev() {
            let PendingLeg { slot, made_by } = self.legs.pop().expect("each leg has its row");
            let row = &mut self.table.rows[slot];
            row.shown.progress = leg.before;
            row.balances = leg.balances;
            row.shown.unhashed = made_by;
            self.spending.remove(&leg.nullifier);
        }
    }

    /// Tells of the trades from number `first` on, and ends the rows that they finished.
    fn confirm_from(&mut self, first: usize, exchange: ExchangeId) {
        let audience = Audience::Only(Sender::Exchange(exchange));
        let trades = (first..self.trades.len()).map(|number| (audience, News::Traded(number)));
        self.news.extend(trades);
        for number in 2 * first..self.legs.len() {
            let slot = self.legs[number].slot;
            let Some(row) = self.table.rows.get_mut(slot) else { continue };
            let trade = &self.trades[number / 2];
            if trade.legs[number % 2].before.fills == 0 {
                row.shown.dated = trade.time;
            }
            if is_filled(row) {
                self.end(slot, Cause::Filled, None);
            } else if row.shown.progress.step == row.shown.listing.last_step {
                self.end(slot, Cause::OutOfSteps, None);
            }
        }
    }

    fn refuse_fills(&mut self, count: usize, why: Refused, exchange: ExchangeId) -> io::Result<()> {
        let (culprit, fault) = match why {
            Refused::Failed(error) => return Err(error),
            Refused::Unavailable => (None, FillFault::Unavailable),
            Refused::NotOpen(id) => (Some(id), FillFault::NotOpen),
            Refused::BeyondTerms(id) => (Some(id), FillFault::BeyondTerms),
            Refused::NoteSpent(slot) => {
                (Some(self.table.rows[slot].shown.listing.id), FillFault::NotOpen)
            }
        };
        let audience = Audience::Only(Sender::Exchange(exchange));
        (0..count).for_each(|_| self.tell(audience, Event::FillRefused { culprit, fault }));
        if let Refused::NoteSpent(slot) = why {
            self.end(slot, Cause::NoteSpent, None);
        }
        Ok(())
    }
}

fn is_filled(row: &Row) -> bool {
    row.shown.progress.filled == row.ticket().order.size
}

/// `None` if `fill` goes beyond the row's size, its budget for fees or its last step.
fn progress_after(row: &Row, fill: Fill) -> Option<Progress> {
    let (ticket, before) = (row.ticket(), row.shown.progress);
    // Sorting them again turns what is given and got back into the base and the quote asset.
    let (base, quote) = ticket.order.side.give_and_get(fill.give, fill.get);
    let after = Progress {
        step: before.step + 1,
        fills: before.fills + 1,
        filled: before.filled.checked_add(base)?,
        value: before.value.checked_add(quote)?,
        fees: before.fees.checked_add_signed(fill.fee.units())?,
        ..before
    };
    let is_within = after.filled <= ticket.order.size
        && after.fees <= ticket.fee_budget
        && after.step <= row.shown.listing.last_step;
    is_within.then_some(after)
}
