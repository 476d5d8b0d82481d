//! Keeps an order whose replacement would end on arrival.
//!
//! The replacement may be false, and is answered before the log has seen it. So nothing here reads an
//! amount, and no order that may be false turns another away.

use veil_market::{Cause, Decline, Kind, RowId, SentOpen};

use crate::book::Book;
use crate::order::{Order, Statement, Usage};
use crate::queue::{Rank, Stage};

impl Book {
    /// Why `new` is not to replace `old` just now.
    pub(crate) fn reason_to_keep(&self, old: &Order, new: &Order) -> Option<Decline> {
        // The line waits for the verdict on each, so they must not overlap for ever.
        let holds_up_line = old.replacements > 0 && matches!(old.stage, Stage::Waiting(_));
        let line = self.queues.get(&new.pair()).into_iter().flat_map(|it| it.waiting.values());
        let mut in_line = line.map(|id| &*self.orders[id]).filter(|other| other.is_confirmed());
        if self.is_wanted_now(old) {
            Some(Decline::Overtaken)
        } else if holds_up_line || (enters(new) && in_line.any(|other| would_end(old, new, other)))
        {
            // Its desk tries again once that order has been served.
            Some(Decline::Contested)
        } else {
            self.reason_to_turn_away(new).map(Decline::TurnedAway)
        }
    }

    /// Whether `new` would end on meeting an order that the log has yet to judge.
    pub(crate) fn may_meet_unconfirmed(&self, old: &Order, new: &Order) -> bool {
        let listing = new.listing();
        let listed = self.queues.get(&new.pair()).map(|queue| &queue.listed[1 - new.side()]);
        let crossing = listed.into_iter().flatten().take_while(|other| listing.crosses(other));
        let unconfirmed = crossing.filter(|it| !it.is_confirmed).map(|it| &*self.orders[&it.id]);
        let mut others = self.arriving_across(new).chain(unconfirmed);
        enters(new) && others.any(|other| would_end(old, new, other))
    }

    /// Passes on the replacements that have waited for such verdicts. Each waits once, or a stream
    /// of false orders would keep it back for ever.
    pub(crate) fn open_deferred(&mut self) {
        while let Some(open) = self.leadership.as_mut().and_then(|led| led.pop_deferred()) {
            self.open(open, false);
            self.run();
        }
    }

    pub(crate) fn defer(&mut self, open: SentOpen) {
        self.leadership.as_mut().expect("only a leader takes orders").defer(open);
    }

    /// Keeps later fills from overtaking the replacement of `old`, and gives what that may inherit.
    pub(crate) fn hand_over(&mut self, old: RowId, new: &Order) -> Option<(Statement, Rank)> {
        self.change(old, |order| order.replacements += 1);
        let old = &self.orders[&old];
        let total = old.room(old.logged);
        let statement = old.statement.filter(|_| old.is_alike(new))?;
        Some((Statement { total, ..statement }, old.rank))
    }

    /// Why `new` could not take the best order. One that holds no fees is also turned away by a
    /// price that is about to return, as its desk can then sign it with some.
    fn reason_to_turn_away(&self, new: &Order) -> Option<Cause> {
        if !enters(new) || !self.queues.contains_key(&new.pair()) {
            return None;
        }
        match self.best(new.pair(), 1 - new.side(), Order::is_firm) {
            Some(best) if new.listing().crosses(&best) => {
                self.reason_not_to_take(new, &self.orders[&best.id], Usage::default())
            }
            _ => self.awaited_by(new).filter(|_| new.lacks_only_fees()).map(|_| Cause::WouldTake),
        }
    }
}

fn enters(order: &Order) -> bool {
    order.has_price() && order.awaits_stop().is_none()
}

/// Whether `new` would end if `other` came to rest first. One that could meet `old` too waits for the
/// replacement.
fn would_end(old: &Order, new: &Order, other: &Order) -> bool {
    let is_own = other.ticket.trader == new.ticket.trader && !new.ticket.may_self_trade;
    let crosses = |order: &Order| order.listing().crosses(&other.listing());
    (is_own || new.ticket.order.kind == Kind::PostOnly || new.lacks_only_fees())
        && !other.is_immediate()
        && other.side() != new.side()
        && crosses(new)
        && !crosses(old)
}
