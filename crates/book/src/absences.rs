//! Prices that have left the book, and are likely to come back.
//!
//! An order is off the book while it is signed again for more fees, or stated to a new leader. That is no
//! move of the market, so stops go by its price meanwhile, and takers wait for it. `patience.rs`
//! bounds what that can cost them.
//!
//! A standby keeps an absence for each order that needs its owner. Making them as its term begins would
//! stop every market for about a second.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{Cause, GUARD_LIFETIME, Kind, Misfit, OffBook, Pair, RowId};

use crate::book::Book;
use crate::order::{Order, next_row};
use crate::queue::{Absence, Listing, Off, Outlook, Weight};

/// An owner that is silent for this long has left, as the owner of a guard has.
pub const AWAITED_MAX: Duration = GUARD_LIFETIME;
/// A desk that withdraws a quote in order to sign it anew sends the replacement in this time.
/// Takers wait no longer than the price stood, so one that only flashes up delays nobody.
const WITHDRAWN_MAX: Duration = Duration::from_millis(100);
/// A maker may cancel one quote and set another, which takes it a few round trips.
const LEFT_MAX: Duration = Duration::from_secs(1);

impl Absence {
    /// Whom it holds back at this reading of the watch, and until which.
    fn weight(&self, now: Duration) -> Option<(Weight, Duration)> {
        let awaited = if self.is_passed { Weight::Late } else { Weight::Awaited };
        let weighs = |weight, span| Some((weight, self.since + span)).filter(|(_, end)| now < *end);
        match self.outlook {
            _ if self.is_inherited => Some((awaited, Duration::MAX)),
            Outlook::Due => Some((awaited, Duration::MAX)),
            Outlook::Awaited => weighs(awaited, AWAITED_MAX),
            Outlook::Withdrawn => {
                weighs(awaited, WITHDRAWN_MAX.min(self.stood)).or(weighs(Weight::Left, LEFT_MAX))
            }
            Outlook::Outrun => weighs(Weight::Late, AWAITED_MAX),
            Outlook::Left => weighs(Weight::Left, LEFT_MAX),
            Outlook::Gone => None,
        }
    }
}

impl Book {
    /// Whether an order is to come back, given why it is off the book.
    pub(crate) fn outlook(&self, order: &Order, reason: Off) -> Outlook {
        match reason {
            Off::Parked | Off::Trading => Outlook::Due,
            Off::Paused | Off::Unguarded | Off::Unstated => Outlook::Awaited,
            Off::Ending(Cause::Replaced) | Off::Unset(Some(OffBook::Misfit(Misfit::Halted))) => {
                Outlook::Awaited
            }
            Off::Ending(cause) if self.is_to_go_on(order, cause) => Outlook::Awaited,
            Off::Unset(_) if order.replacements > 0 || order.held_until > self.now => {
                Outlook::Awaited
            }
            Off::Unset(_) | Off::Ending(Cause::Cancelled)
                if order.ticket.is_quote && order.was_overtaken =>
            {
                Outlook::Outrun
            }
            Off::Unset(None) => Outlook::Withdrawn,
            Off::Ending(cause) if order.ticket.is_quote && cause != Cause::Filled => Outlook::Left,
            Off::Unset(Some(_)) | Off::TimingOut => Outlook::Left,
            Off::Ending(_) | Off::Traded | Off::Suspended | Off::Expiring | Off::Unconfirmed => {
                Outlook::Gone
            }
        }
    }

    /// Whether the order ends for lack of fees as it enters. Its desk then signs the rest again.
    fn is_to_go_on(&self, order: &Order, cause: Cause) -> bool {
        let is_entering = |absence: &Absence| absence.outlook != Outlook::Left;
        let lacks_fees = match cause {
            Cause::WouldTake | Cause::OutOfFees => true,
            Cause::OutOfSteps => self.absences.get(&order.id).is_some_and(is_entering),
            _ => false,
        };
        lacks_fees && order.ticket.order.kind == Kind::GoodTillTime
    }

    /// Comes before an order moves to a stage that is not shown. Only a price that has stood can be absent.
    pub(crate) fn note_absence(&mut self, id: RowId, outlook: Outlook) {
        let order = &self.orders[&id];
        if outlook == Outlook::Gone || order.is_immediate() || order.awaits_stop().is_some() {
            return self.end_absence(id);
        }
        if outlook == Outlook::Awaited && self.needs_owner(order) {
            let listing = order.listing();
            if self.absences.get(&id).is_some_and(|it| it.is_inherited && it.listing == listing) {
                return;
            }
            if self.leadership.is_none() {
                let absence = self.absence_of(order, listing);
                self.orders.get_mut(&id).expect("it was just read").is_late = false;
                return self.put_absence(Absence {
                    is_inherited: true,
                    stood: WITHDRAWN_MAX,
                    ..absence
                });
            }
        }
        let new = order.stage.shown().map(|listing| self.absence_of(order, listing));
        let new = new.map(|absence| Absence { was_shown: true, ..absence });
        let Some(absence) = new.or_else(|| self.dated_absence(id)) else { return };
        let listing = if order.has_price() { order.listing() } else { absence.listing };
        // The time for which the exchange kept it waiting is not its owner's.
        let since =
            if absence.outlook == Outlook::Due { self.watch.reading } else { absence.since };
        self.put_absence(Absence { listing, outlook, since, ..absence });
    }

    /// Comes before an order that the log has ended is dropped.
    pub(crate) fn note_end(&mut self, id: RowId, cause: Cause) {
        let Some(order) = self.orders.get(&id).filter(|order| order.is_confirmed()) else { return };
        if self.leadership.is_none() && self.needs_owner(order) {
            return self.end_absence(id);
        }
        let next = || next_row(&order.ticket.trader, order.ticket.id);
        let next = self.is_to_go_on(order, cause).then(next);
        let next = next.filter(|next| self.orders.get(next).is_none_or(|it| !it.is_confirmed()));
        self.note_absence(id, self.outlook(order, Off::Ending(cause)));
        next.into_iter().for_each(|next| self.hand_absence_on(id, next));
    }

    /// From now on it is the row `to` that is to bring the price back.
    pub(crate) fn hand_absence_on(&mut self, from: RowId, to: RowId) {
        if let Some(absence) = self.dated_absence(from) {
            self.end_absence(from);
            self.put_absence(Absence { listing: Listing { id: to, ..absence.listing }, ..absence });
        }
    }

    /// Waits for these orders' owners to state them again. A quote may have stood at any price up
    /// to its limit.
    pub(crate) fn await_orders(&mut self, ids: Vec<RowId>) {
        for id in ids {
            let order = &self.orders[&id];
            self.put_absence(self.absence_of(order, order.listing()));
            self.change(id, |order| order.is_late = false);
            self.watch.restating_until = self.watch.reading + AWAITED_MAX;
        }
    }

    /// No taker waits for it any longer.
    pub(crate) fn pass_absence(&mut self, id: RowId) {
        let absence = self.dated_absence(id).expect("a taker was waiting for it");
        self.put_absence(Absence { is_passed: true, ..absence });
    }

    /// An order's absence, with times of its own.
    pub(crate) fn dated_absence(&self, id: RowId) -> Option<Absence> {
        let absence = *self.absences.get(&id)?;
        let since = self.watch.inherited_at.unwrap_or(self.watch.reading);
        let dated = Absence { since, left_at: since, is_inherited: false, ..absence };
        Some(if absence.is_inherited { dated } else { absence })
    }

    /// From now on the absences that this term has inherited age like any other.
    pub(crate) fn date_inherited(&mut self) {
        let inherited = self.absences.iter().filter(|(_, absence)| absence.is_inherited);
        for id in BTreeSet::from_iter(inherited.map(|(id, _)| *id)) {
            self.put_absence(self.dated_absence(id).expect("it was just listed"));
        }
        self.watch.inherited_at = None;
    }

    pub(crate) fn age_absences(&mut self) {
        if self.watch.inherited_at.is_some_and(|began| began + AWAITED_MAX <= self.watch.reading) {
            self.date_inherited();
        }
        while let Some(&(until, id)) = self.watch.deadlines.first()
            && until <= self.watch.reading
        {
            self.put_absence(self.absences[&id]);
        }
    }

    pub(crate) fn end_absence(&mut self, id: RowId) {
        let Some(absence) = self.absences.remove(&id) else { return };
        let (weight, until) = absence.filed;
        self.queue_of(absence.pair).absent[absence.side][weight as usize].remove(&absence.listing);
        self.watch.deadlines.remove(&(until, id));
        self.touch(absence.pair);
    }

    /// The absent prices of this weight on one side of a market, the best first.
    pub(crate) fn absent(
        &self,
        pair: Pair,
        side: usize,
        weight: Weight,
    ) -> impl Iterator<Item = &Listing> {
        self.queues[&pair].absent[side][weight as usize].iter()
    }

    fn absence_of(&self, order: &Order, listing: Listing) -> Absence {
        Absence {
            pair: order.pair(),
            side: order.side(),
            listing,
            outlook: Outlook::Awaited,
            since: self.watch.reading,
            left_at: self.watch.reading,
            stood: self.watch.reading - order.staged_at,
            was_shown: false,
            is_passed: false,
            is_inherited: false,
            filed: (Weight::Left, Duration::ZERO),
        }
    }

    fn put_absence(&mut self, absence: Absence) {
        let Absence { pair, side, listing, .. } = absence;
        let id = listing.id;
        self.end_absence(id);
        // The row that follows an order may be for anything else.
        let is_other = |order: &Order| (order.pair(), order.side()) != (pair, side);
        if self.orders.get(&id).is_some_and(|order| is_other(order)) || self.rules(pair).is_none() {
            return;
        }
        let Some(filed @ (weight, until)) = absence.weight(self.watch.reading) else {
            // A row that was signed in this term is for a call that may still be waiting.
            let began = self.term().map(|term| term.began);
            return self.change(id, |order| {
                order.is_late = order.is_unstated_quote() && Some(order.ticket.as_of) < began
            });
        };
        self.queue_of(pair).absent[side][weight as usize].insert(listing);
        self.watch.deadlines.extend((until < Duration::MAX).then_some((until, id)));
        self.absences.insert(id, Absence { filed, ..absence });
    }
}
