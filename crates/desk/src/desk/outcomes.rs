//! Tells those who wait for an order what has become of it.

use veil_market::{Cause, Decline, OffBook};

use super::state::Desk;
use crate::call::{Effect, Failure, Outcome, Status, Summary};
use crate::io::Report;
use crate::notes::Holder;
use crate::order::{Awaits, Caller, Order};
use crate::record::{Fact, Past, Subject};

impl Desk {
    /// Answers the calls that wait for it to rest, or to stand as stated.
    pub(super) fn answer_if_placed(&mut self, order: &mut Order) {
        let is_quiet = order.work.attempt.is_none() && !order.is_cancelled;
        let stands = order.rests()
            || ((order.awaits_stop() || order.is_foreign_quote()) && order.open_row().is_some());
        // A row that an earlier start saved as it opened may have been turned away just after that.
        let has_entered = stands && (order.has_stood || order.work.era.is_some());
        order.has_stood |= has_entered;
        // A quote that is set again before each answer comes has thousands of callers. None is due,
        // and looking at each of them for every setting would fill the desk's thread.
        if order.is_being_set() {
            let is_over = |caller: &&Caller| !self.calls.pending.contains_key(&caller.call);
            let over = order.work.callers.iter().take_while(is_over).count();
            order.work.callers.drain(..over);
            return;
        }
        let is_stated = order.work.quote.as_ref().is_some_and(|quote| quote.is_settled);
        let is_short = self.rests_on_takers_row(order);
        let is_due = |caller: &mut Caller| match caller.awaits {
            Awaits::Placed(tag) if order.row.is_some() && order.request_tag != Some(tag) => true,
            Awaits::Placed(_) => is_quiet && has_entered && !is_short,
            Awaits::Stated | Awaits::Superseded | Awaits::Offered | Awaits::Rejoined { .. } => {
                is_quiet && is_stated
            }
            Awaits::Ended => false,
        };
        let mut callers = std::mem::take(&mut order.work.callers);
        let due = Vec::from_iter(callers.extract_if(.., is_due));
        callers.retain(|caller| self.calls.pending.contains_key(&caller.call));
        order.work.callers = callers;
        for caller in due {
            let mut summary = order.summary();
            // A mandate's file is made from these terms, so they must not be its delegate's setting.
            if order.is_foreign_quote() && matches!(caller.awaits, Awaits::Placed(_)) {
                summary.terms = Some((order.wanted.exchange, order.wanted.order));
            }
            let outcome = Outcome::Done(Effect::Order(Box::new(summary)));
            self.answer_caller(caller, order, outcome);
        }
    }

    /// Moves it into the history, unless it has failed, and answers all who wait for it.
    pub(super) fn retire(&mut self, order: &mut Order) {
        self.notes.release(Holder::Order(order.id));
        self.set_claim(order, None);
        let was_taken = order.is_short_lived() && order.traded.fills > 0;
        if (order.is_immediate() || was_taken) && order.work.was_opened_here {
            self.round_trip.note(order.work.last_signed, self.now);
        }
        self.orders.forget(order);
        self.refund(order);
        let is_refused =
            !order.has_opened && order.refusal.as_ref().is_some_and(|reason| !reason.is_cancel());
        let cause = match order.end.and_then(|end| end.cause) {
            Some(Cause::Cancelled) if is_refused => Some(Cause::Unfillable),
            Some(Cause::Cancelled) if order.work.is_disconnected => Some(Cause::Disconnected),
            Some(Cause::Cancelled) if order.work.failure == Some(OffBook::Expired.into()) => {
                Some(Cause::Expired)
            }
            cause => cause,
        };
        let summary = Summary { status: Status::Ended(cause), ..order.summary() };
        let refusal =
            (!order.has_opened).then(|| order.refusal.clone().unwrap_or(Decline::Cancelled.into()));
        let has_failed = order.end.is_none() && !order.has_opened;
        if let Some(row) =
            order.row.as_ref().filter(|_| summary.status == Status::Ended(Some(Cause::Filled)))
        {
            order.signed_on.retain(|name| *name != row.ticket.note);
        }
        if !has_failed {
            let unsettled = order.work.quote.as_ref().filter(|quote| !quote.is_settled);
            let is_orphan = order.name.is_some() && order.work.quote.is_none();
            let past = Past {
                summary: summary.clone(),
                request_tag: order.request_tag.filter(|_| order.has_opened || order.work.is_own),
                generation: order.generation,
                run: order.run,
                seen: order.seen.time,
                refusal: refusal.clone(),
                withdrawn: unsettled
                    .map(|quote| quote.request)
                    .zip(order.setting_failure())
                    .or(is_orphan.then_some((order.id, Failure::Abandoned))),
                may_go_on: false,
                signed_on: std::mem::take(&mut order.signed_on),
            };
            self.journal.put(Subject::Order(order.id), Fact::Order(Box::new(past)));
            self.report_order(order, Some(summary.clone()));
        }
        let name = order.name.as_ref();
        if let Some(name) = name.filter(|name| self.quotes.get(*name) == Some(&order.id)) {
            self.quotes.remove(name);
        }
        if let Some(next) = order.work.followed_by {
            self.orders.stir(next);
        }
        for caller in std::mem::take(&mut order.work.callers) {
            let failure = order.work.failure.clone();
            let awaits = match caller.awaits {
                Awaits::Offered if !order.has_opened => Awaits::Stated,
                awaits => awaits,
            };
            let outcome = match (awaits, failure, &refusal) {
                (Awaits::Rejoined { request, earlier_fills }, ..)
                    if let Some(past) = self.journal.past(order.id) =>
                {
                    past.outcome_of_setting(request, earlier_fills)
                }
                (awaits, Some(failure), _) if has_failed && awaits != Awaits::Superseded => {
                    Outcome::Failed(failure)
                }
                (Awaits::Stated, ..) if let Some(failure) = order.setting_failure() => {
                    Outcome::Failed(failure)
                }
                (Awaits::Placed(_) | Awaits::Stated, _, Some(reason)) => {
                    Outcome::Refused(reason.clone())
                }
                _ => Outcome::Done(Effect::Order(Box::new(summary.clone()))),
            };
            self.answer_caller(caller, order, outcome);
        }
    }

    fn answer_caller(&mut self, caller: Caller, order: &Order, mut outcome: Outcome) {
        if let Awaits::Placed(tag) = caller.awaits
            && order.has_opened
        {
            if order.request_tag != Some(tag) {
                outcome = Outcome::Failed(Failure::OtherTerms);
            } else if let Some(pending) = self.calls.pending.get_mut(&caller.call) {
                pending.is_repeat |= !order.work.was_opened_here;
                // An order that is still open may change, and a repeat must get this first outcome.
                if order.end.is_none() && matches!(outcome, Outcome::Done(_)) {
                    let first = Fact::Call { request_tag: tag, outcome: outcome.clone() };
                    self.journal.put(Subject::Call(order.id), first);
                }
            }
        }
        if let Some(pending) = self.calls.pending.get_mut(&caller.call) {
            pending.is_repeat |= matches!(outcome, Outcome::Refused(Failure::Abandoned));
            outcome = pending.failures.remove(&caller.part).map_or(outcome, Outcome::Failed);
        }
        self.answer_part(caller.call, caller.part, outcome);
    }

    /// Reports it if it has changed. Its `last` summary is the one with which it ends.
    pub(super) fn report_order(&mut self, order: &mut Order, last: Option<Summary>) {
        // An immediate order's end follows at once, and so do the terms of another device's quote.
        let is_passing = order.is_immediate() || order.work.sight.awaited_until.is_some();
        let is_news =
            order.has_opened && (last.is_some() || (order.open_row().is_some() && !is_passing));
        let summary = last.unwrap_or_else(|| order.summary());
        if is_news && order.work.listing.reported.as_ref() != Some(&summary) {
            order.work.listing.reported = Some(summary.clone());
            self.journal.report(Report::Order(Box::new(summary), order.name.clone()));
        }
    }
}
