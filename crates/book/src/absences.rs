//! Prices that have left the book, and are likely to come back.
//!
//! A quote is off the book while its owner signs it anew. That is no move of the market, so stops go by
//! its old price meanwhile (journal/bugs/requote_fires_stops.md).

use std::time::Duration;

use veil_market::RowId;

use crate::book::{Alarm, Book};
use crate::queue::{Absence, Listing, Stage};

/// A desk needs a few round trips to sign an order again. A quote that stays away delays stops this long.
const ABSENCE_MAX: Duration = Duration::from_secs(1);

impl Book {
    /// Follows each change of an order's stage.
    pub(crate) fn track_absence(&mut self, id: RowId, from: Stage, to: Stage) {
        match (from.shown(), to.shown()) {
            (Some(listing), None) => self.begin_absence(listing),
            (None, Some(_)) => {
                let ticket = &self.orders[&id].ticket;
                let replaced = ticket.replaces.map(|old| RowId::of(&ticket.trader, old));
                [id].into_iter().chain(replaced).for_each(|id| self.end_absence(id));
            }
            _ => {}
        }
    }

    fn begin_absence(&mut self, listing: Listing) {
        let order = &self.orders[&listing.id];
        let is_used_up = order.statement.is_some_and(|it| it.total <= order.committed().size);
        if is_used_up || !(order.ticket.is_quote || order.held_until > self.now) {
            return;
        }
        let (pair, side, until) = (order.pair(), order.side(), self.now + ABSENCE_MAX);
        self.queues.get_mut(&pair).expect("it was listed there").absent[side].insert(listing);
        self.alarms.insert((until, Alarm::Absence(listing.id)));
        self.absences.insert(listing.id, Absence { pair, side, listing, until });
    }

    pub(crate) fn end_absence(&mut self, id: RowId) {
        let Some(Absence { pair, side, listing, until }) = self.absences.remove(&id) else {
            return;
        };
        self.queues.get_mut(&pair).expect("an absence keeps its queue").absent[side]
            .remove(&listing);
        self.alarms.remove(&(until, Alarm::Absence(id)));
        self.touch(pair);
    }
}
