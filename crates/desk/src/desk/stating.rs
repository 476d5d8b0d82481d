//! Tells a quote's exchange where it is to stand, and takes the answers.

use veil_market::{
    EXTENSIONS_MAX, Extension, Misfit, OffBook, OrderId, Rate, Set, Side, Term, ToExchange,
};

use super::state::Desk;
use crate::order::{Offer, Order, Statement};
use crate::pace::Chase;

impl Desk {
    /// A setting that is held up must still leave half of its lifetime.
    pub(super) fn keep_lifetime(&self, order: &mut Order) {
        let Some(quote) = order.work.quote.as_mut().filter(|quote| !quote.is_settled) else {
            return;
        };
        let now = self.clock.at(self.now);
        quote.lasts_until = now + quote.lifetime / 2;
        order.wanted.deadline = now + quote.lifetime;
        order.wanted.order.expiry = self.expiry(quote.lifetime);
    }

    /// Tells the leader where the quote is to stand.
    pub(super) fn state_quote(&mut self, order: &mut Order) {
        let (Some(quote), Some((_, term))) =
            (&order.work.quote, self.leader(order.wanted.exchange))
        else {
            return;
        };
        let Some((ticket, offer)) = order.offer(quote) else { return };
        let signed = ticket.order;
        let (price, size, until) = match offer {
            Some(Offer { price, size, until, .. }) => (price, size, until),
            None => (signed.price, 0, ticket.deadline.min(order.wanted.deadline)),
        };
        let total = size.saturating_sub(order.work.filled_before).min(signed.size);
        let statement = Statement { row: order.log_id(), term, price, total };
        let has_outgrown = order.has_outgrown_row();
        let must_wait = self.predecessor_of(order).is_some() || order.lacks_fills_before_set();

        let quote = order.work.quote.as_mut().expect("it was just read");
        if quote.sent.replace(statement) != Some(statement) {
            quote.revision += 1;
            quote.is_acknowledged = false;
            quote.was_answered_early = false;
            quote.is_off_book &= total == 0;
            if quote.is_offered_by(statement) {
                quote.offered_in.get_or_insert(quote.revision);
            }
            order.work.chases.restart(Chase::Set);
        }
        // A row that was signed for an earlier setting may yet take this one's place.
        let keeps_row = !has_outgrown && order.work.attempt.is_none();
        quote.is_settled |= quote.is_acknowledged && keeps_row && !must_wait;
        let revision = quote.revision;
        let is_acknowledged = quote.is_acknowledged;
        let lateness = self.lateness_of(order.wanted.exchange);
        let is_due = (!is_acknowledged || must_wait)
            && order.work.chases.take_allowing(lateness, Chase::Set, self.now).is_some();
        if is_due && !is_acknowledged {
            let deadline = self.clock.at(quote.deadline);
            let is_short = !quote.is_settled && total > 0 && deadline < until;
            let until = if is_short { deadline } else { until };
            let set = Set { id: statement.row, term, revision, price, total, until };
            quote.short_set = is_short.then_some(set);
            quote.is_extended = false;
            quote.last_offer = offer;
            let before = quote.last_price.replace(price);
            if !order.has_opened {
                // It must not pass the quote's `Open`, which waits for a sync.
                self.tell_leader_once_synced(order.wanted.exchange, ToExchange::Set(set));
            } else if total == 0 || before.is_some_and(|it| backs_away(signed.side, it, price)) {
                self.tell_leader(order.wanted.exchange, ToExchange::Set(set));
            } else {
                self.advancing.push((order.wanted.exchange, set));
            }
        } else if let Some(set) = quote.short_set.filter(|_| quote.is_settled && is_acknowledged)
            && !std::mem::replace(&mut quote.is_extended, true)
        {
            let exchange = order.wanted.exchange;
            if self.is_at_third_level() {
                let extension = Extension { id: set.id, revision: set.revision, until };
                self.extensions.entry(exchange).or_default().push(extension);
            } else {
                quote.revision += 1;
                let extension = Set { revision: quote.revision, until, ..set };
                self.tell_leader(exchange, ToExchange::Set(extension));
            }
        }
    }

    /// Sends what a poll has left for its end.
    pub(super) fn send_settings(&mut self) {
        for (exchange, set) in std::mem::take(&mut self.advancing) {
            self.tell_leader(exchange, ToExchange::Set(set));
        }
        for (exchange, extensions) in std::mem::take(&mut self.extensions) {
            let Some((_, term)) = self.leader(exchange) else { continue };
            for quotes in extensions.chunks(EXTENSIONS_MAX).map(Into::into) {
                self.tell_leader_once_synced(exchange, ToExchange::Extend { term, quotes });
            }
        }
    }

    /// The quote that had the name of `order` before, unless that has gone.
    pub(super) fn predecessor_of(&self, order: &Order) -> Option<&Order> {
        self.orders.get(order.work.follows?)
    }

    pub(super) fn take_stated(
        &mut self,
        id: OrderId,
        term: Term,
        revision: u64,
        filled: u64,
        result: Result<(), OffBook>,
    ) {
        let Some(order) = self.orders.stir_by_log_id(id) else {
            return;
        };
        let has_outgrown = order.has_outgrown_row();
        let is_its_row = order.row.as_ref().is_some_and(|row| row.ticket.id == id);
        let Some(quote) = order.work.quote.as_mut() else { return };
        // Its `Open` has failed or is yet to be heard of, or the exchange is of release 0.6.0.
        if !order.has_opened {
            quote.was_answered_early |= quote.revision == revision;
            return;
        }
        if is_its_row && result != Err(OffBook::NoSuchQuote) {
            // An exchange says in no other way that a quote rests, and the desk would ask the log.
            order.work.rested = Some((id, 0));
        }
        // The answer to any later `Set` counts this setting's own fills too.
        if !quote.is_settled && is_its_row && quote.offered_in == Some(revision) {
            let earlier = order.work.filled_before.saturating_add(filled);
            quote.filled_at_set = quote.filled_at_set.max(Some(earlier));
        }
        let is_short = |set: &mut Set| (set.id, set.term, set.revision) == (id, term, revision);
        // It came late, or its extension did.
        if result == Err(OffBook::Expired) && quote.short_set.take_if(is_short).is_some() {
            quote.revision += 1;
            quote.is_acknowledged = false;
            return;
        }
        let is_latest =
            |sent: &Statement| (sent.row, sent.term, quote.revision) == (id, term, revision);
        let Some(sent) = quote.sent.filter(is_latest) else { return };
        quote.filled_at_set.get_or_insert(0);
        // The same `Set` is sent again to a leader that does not know the row, and may then stand.
        quote.is_off_book =
            sent.total == 0 || result.is_err_and(|reason| reason != OffBook::NoSuchQuote);
        let was_overtaken = sent.total < filled.saturating_add(quote.amount);
        match result {
            // The row has ended or has been replaced, or this leader has not heard of it yet.
            Err(OffBook::NoSuchQuote) => order.work.is_in_doubt = true,
            // Its fills have used up the total, or the next row will have what this one lacks.
            Err(OffBook::TooSmall) if quote.is_acknowledged || has_outgrown || was_overtaken => {
                quote.is_acknowledged = true
            }
            // A halt ends no quote that stood before it. The next revision is sent after a pause.
            Err(OffBook::Misfit(Misfit::Halted)) if quote.is_settled && sent.total > 0 => {
                quote.revision += 1;
                quote.is_acknowledged = false;
            }
            Err(reason) if quote.is_offered_by(sent) && !order.is_cancelled => {
                order.withdraw(reason.into());
            }
            _ => quote.is_acknowledged = true,
        }
    }
}

pub(super) fn backs_away(side: Side, from: Rate, to: Rate) -> bool {
    if side == Side::Buy { to < from } else { to > from }
}
