//! What a quote may offer on the ticket that it has.

use veil_market::Ticket;

use super::facts::Order;
use super::stating::{Offer, Stating};

impl Order {
    /// The ticket to state, and its offer unless it is to be off the book. `None` if there is nothing to say.
    ///
    /// If the row does not allow the price, the old price is better for its owner, and stands until the
    /// next row opens. A row that allows too many fills, or is being cancelled, offers nothing.
    pub fn offer(&self, quote: &Stating) -> Option<(&Ticket, Option<Offer>)> {
        let Some(row) = self.open_row() else { return self.first_offer(quote) };
        let wanted = self.wanted_offer(quote, &row.ticket);
        // The row may have been signed for a later setting, with more fills than the old one has left.
        let old = quote.last_offer.filter(|old| !self.can_fill_beyond(old.fills_max));
        let old = old.map(|old| Offer {
            size: old.size.min(wanted.size),
            until: old.until.min(wanted.until),
            ..old
        });
        let must_leave =
            self.is_cancelled || (self.has_outgrown_row() && self.can_fill_beyond(self.fills_max));
        let is_allowed = |offer: &Offer| row.ticket.order.improved_to(offer.price).is_some();
        let offer = [wanted].into_iter().chain(old).find(|offer| !must_leave && is_allowed(offer));
        (!row.is_suspended).then_some((&row.ticket, offer))
    }

    /// A new quote's `Set` follows its `Open`. A later setting or a cancel only takes that offer back,
    /// as its row will tell what it allows.
    fn first_offer(&self, quote: &Stating) -> Option<(&Ticket, Option<Offer>)> {
        let ticket = self.work.attempt.as_ref().filter(|_| !self.has_opened)?.open.ticket();
        let is_wanted = self.work.signings > quote.signings_before && !self.is_given_up();
        let offer = is_wanted.then(|| self.wanted_offer(quote, ticket));
        (is_wanted || quote.last_price.is_some()).then_some((ticket, offer))
    }

    /// One that has traded its total keeps that, so that other devices can tell.
    fn wanted_offer(&self, quote: &Stating, ticket: &Ticket) -> Offer {
        Offer {
            price: quote.price,
            size: self.wanted.order.size,
            fills_max: self.fills_max,
            until: ticket.deadline.min(self.wanted.deadline),
        }
    }
}
