//! Gives the book what traders send, and bounds the commands that need no credit.

use veil_api::trading::Rejection;
use veil_market::{Kind, Time, ToExchange};
use veil_monitor::Stage;
use veil_protocol::PublicKey;

use super::chunk::{Checked, Chunk, Verdict};
use super::state::Matcher;
use crate::audience::Outgoing;

impl Matcher {
    /// Returns how many items the chunk had.
    pub fn take(&mut self, chunk: Chunk) -> usize {
        let Chunk { items, outbox, client, quota, credit, came, checked_at } = chunk;
        let count = items.len();
        Stage::Inbox.record_since(checked_at, count);
        credit.into_iter().for_each(|permit| self.permits.spend(permit));
        for Checked { number, trader, mut verdict } in items {
            if let Verdict::Sound { message, is_over_limit } = &mut verdict
                && let visits @ 1.. = self.book.visits(&trader, message)
            {
                // Only the book knows what this one costs.
                *is_over_limit |= client.charge(visits, checked_at).is_err();
            }
            let immediate = match &verdict {
                Verdict::Sound { message: ToExchange::Open(open), .. } => {
                    let is_stop = open.ticket().stop.is_some();
                    (open.ticket().order.kind == Kind::ImmediateOrCancel && !is_stop)
                        .then_some(open.ticket().id)
                }
                _ => None,
            };
            let taken = match &quota {
                Some(quota) => self.take_within(quota, trader, verdict, checked_at),
                None => self.take_item(trader, verdict),
            };
            match taken {
                Ok(()) => immediate.into_iter().for_each(|order| self.arrivals.note(order, came)),
                Err(rejection) => {
                    self.shared.counts.reject(rejection);
                    outbox.push(Outgoing::Rejected(number, rejection));
                }
            }
        }
        count
    }

    pub fn take_item(&mut self, trader: PublicKey, verdict: Verdict) -> Result<(), Rejection> {
        match (verdict, self.book.term()) {
            (Verdict::Sound { message: ToExchange::Request(signed), is_over_limit }, term) => {
                let rejection = if is_over_limit {
                    Some(Rejection::RateLimited)
                } else if term.is_none() && !signed.request.ask.ends_orders() {
                    Some(Rejection::NotLeading)
                } else {
                    // Such a question is mostly about a shed order, and costs more than its decline.
                    let is_excess = signed.request.ask.is_question()
                        && !self.shared.overload.lock().take_decline();
                    (is_excess || !self.flight.has_room()).then_some(Rejection::Overloaded)
                };
                // No flood may keep a trader from ending its orders, and each order ends only once.
                match rejection.filter(|_| !self.book.would_end_an_order(&signed.request)) {
                    Some(rejection) => return Err(rejection),
                    None => self.book.receive(trader, ToExchange::Request(signed)),
                }
            }
            (Verdict::Gone(_), None) => {}
            (_, None) => return Err(Rejection::NotLeading),
            (Verdict::Gone(guard), Some(term)) => {
                self.book.receive(trader, ToExchange::Present { guard, term, until: Time(0) });
            }
            (Verdict::Sound { is_over_limit: true, .. }, _) => return Err(Rejection::RateLimited),
            (Verdict::Declined(..), _) if !self.flight.has_room_to_spare() => {
                return Err(Rejection::Overloaded);
            }
            // The book may decline an `Open` too, and that takes no credit.
            (Verdict::Sound { message: ToExchange::Open(_), .. }, _) if !self.flight.has_room() => {
                return Err(Rejection::Overloaded);
            }
            (Verdict::Declined(ticket, reason), _) => self.book.decline(&ticket, reason),
            (Verdict::Delegated(set), _) => self.book.receive_delegated(trader, set),
            (Verdict::Sound { message, .. }, _) => self.book.receive(trader, message),
        }
        Ok(())
    }
}
