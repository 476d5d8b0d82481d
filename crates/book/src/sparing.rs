//! A market's rules bind what an owner newly asks for, and spare what only carries an order on.

use num_integer::Integer;
use veil_market::{Cause, Kind, LimitOrder, Misfit, RowId, Rules, Set, Setting, Ticket};

use crate::book::Book;
use crate::order::{Order, next_row};

impl Book {
    pub(crate) fn check_ticket(&self, ticket: &Ticket, rules: &Rules) -> Result<(), Misfit> {
        // A quote's signed price is only a limit, like that of an immediate order.
        let kind = if ticket.is_quote { Kind::ImmediateOrCancel } else { ticket.order.kind };
        let new = LimitOrder { kind, ..ticket.order };
        if !ticket.is_quote && !rules.halted && self.rests.has(&ticket.row_id(), &new) {
            return Ok(());
        }
        let old = ticket.replaces.and_then(|old| self.orders.get(&RowId::of(&ticket.trader, old)));
        let is_alike = |was: &Ticket| {
            (was.order.market, was.order.side, was.order.kind, was.is_quote)
                == (new.market, new.side, ticket.order.kind, ticket.is_quote)
        };
        let Some(old) = old.filter(|old| is_alike(&old.ticket) && !rules.halted) else {
            return rules.check(&new);
        };
        let was = old.ticket.order;
        // A desk gives each row of an order the next id.
        let is_next_row = ticket.id.0 == old.ticket.id.0.wrapping_add(1);
        let rest = was.size.saturating_sub(old.logged.size);
        // A buyer's total is rounded up, so its next row may be smaller by what two quote units buy.
        let rounding = 2 * was.price.lot().div_ceil(was.price.lot_value()).min(rest / 4);
        let is_rest =
            new.size == rest || (is_next_row && (rest - rounding..=was.size).contains(&new.size));
        // Each setting of a quote is checked by itself.
        if (is_next_row && ticket.is_quote && new.size <= was.size)
            || (is_rest && new.price == was.price)
        {
            Ok(())
        } else if is_rest {
            rules.check_price(&new)
        } else {
            rules.check(&new)
        }
    }

    /// Comes before an order that the log has ended is dropped.
    pub(crate) fn remember_rest(&mut self, id: RowId, cause: Cause) {
        let lacked_fees = matches!(cause, Cause::WouldTake | Cause::OutOfFees | Cause::OutOfSteps);
        if let Some(order) = self.orders.get(&id).filter(|it| lacked_fees && !it.ticket.is_quote) {
            let (ticket, was) = (&order.ticket, order.ticket.order);
            let rest = LimitOrder { size: was.size.saturating_sub(order.logged.size), ..was };
            self.rests.add(next_row(&ticket.trader, ticket.id), rest);
        }
    }

    /// Whether `set` only says again how the quote has stood. A new leader cannot know that, so it
    /// takes the first setting for the old one.
    pub(crate) fn is_restated(&self, order: &Order, set: &Set) -> bool {
        let inherited =
            order.inherited.map(|(old, _)| Setting { price: old.price, total: old.total });
        match order.accepted.or(inherited) {
            Some(before) => (before.price, before.total) == (set.price, set.total),
            None => {
                Some(order.ticket.as_of) < self.term().map(|term| term.began)
                    && self.rules.contains_key(&order.pair())
            }
        }
    }

    /// A new least value ends no order until its next fill.
    pub(crate) fn spare_remainders(&mut self, is_concerned: impl Fn(&Order) -> bool) {
        for order in self.orders.values_mut().filter(|order| is_concerned(order)) {
            order.spared_fills = order.logged.fills;
        }
    }
}

impl Order {
    /// Whether a quote's `total` cannot be whole lots on top of the fills that its owner has seen.
    pub(crate) fn is_off_lot(&self, total: u64, rules: &Rules) -> bool {
        let signed = self.ticket.order;
        // A later row's total also counts the fills of rows that have gone.
        if signed.market != rules.market || self.ticket.replaces.is_some() {
            return false;
        }
        let carries_on = total == signed.size || self.accepted.is_some_and(|it| it.total == total);
        // The owner may hear of a fill before the book has counted it.
        if self.logged.size > 0 && (carries_on || self.has_fills_in_flight()) {
            return false;
        }
        !total.is_multiple_of(self.grain.gcd(&rules.lot.get()))
    }
}
