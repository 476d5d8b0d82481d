//! Takes each order's next step. That follows from its state alone, so a lost message is only a delay.

use veil_market::{Decline, OrderId, ToExchange};

use super::state::{Desk, Question, Route, Waiter};
use crate::call::Failure;
use crate::notes::Holder;
use crate::order::{Attempt, Awaits, Order};
use crate::pace::Chase;

#[derive(PartialEq)]
enum Life {
    GoesOn,
    Over,
}

/// When the desk first reads an order from the log.
enum Read {
    Now,
    /// Its exchange should push the answer, so a read is only for when that does not come.
    IfSilent,
    /// The log cannot know it yet. Orders wait for notes when the log is full, and reads would fill it more.
    Never,
}

impl Desk {
    pub(super) fn advance_stirred(&mut self) {
        while let Some(id) = self.orders.next_stirred() {
            let Some(mut order) = self.orders.take(id) else { continue };
            let is_caught_up = self.catch_up(&mut order);
            if is_caught_up && order.work.attempt.is_none() && self.now >= order.work.cools_until {
                self.notes.release(Holder::Order(id));
            }
            if self.advance(&mut order, is_caught_up) == Life::Over
                && self.predecessor_of(&order).is_none()
            {
                self.retire(&mut order);
                continue;
            }
            if is_caught_up {
                self.answer_if_placed(&mut order);
            }
            self.chase_sight(&mut order);
            let deadline = order.setting_deadline();
            let brief_until = order.brief_until();
            let work = &mut order.work;
            let alarms = [work.cools_until, work.gives_up];
            let alarms = alarms
                .into_iter()
                .chain(work.sight.awaited_until)
                .chain(deadline)
                .chain(brief_until)
                .filter(|time| *time > self.now);
            let wake = alarms.chain(work.chases.end_pass()).min();
            self.orders.set_wake(&mut order, wake);
            self.report_order(&mut order, None);
            self.put_back(order);
        }
    }

    fn advance(&mut self, order: &mut Order, is_caught_up: bool) -> Life {
        if !order.is_given_up() {
            order.make_up_for_fills();
            self.keep_within_volume(order);
        }
        if is_caught_up && order.end.is_some_and(|end| !end.is_last) {
            self.settle_next_row(order);
        }
        match order.end {
            None => {}
            Some(end) if !end.is_last => {
                let is_late =
                    order.has_lacked_fees() && !order.may_get_next_row(self.clock.at(self.now));
                let read = if is_late { Read::Now } else { Read::IfSilent };
                self.chase_read(order, order.next_log_id(), read);
                return Life::GoesOn;
            }
            Some(_) if !is_caught_up => return Life::GoesOn,
            Some(_) if order.has_outlasted_row() => order.go_on_quoting(),
            Some(_) => return Life::Over,
        }
        // A setting must not reach the book after its deadline, whatever it has been waiting for.
        let is_late = order.setting_deadline().is_some_and(|deadline| self.now >= deadline);
        if is_late && order.row.is_some() && !order.is_given_up() {
            order.withdraw(Failure::Deadline);
        }
        if !order.is_given_up() {
            self.keep_lifetime(order);
            if order.work.attempt.is_some() {
                self.chase_attempt(order);
            } else if order.row.is_some() {
                self.tend_row(order);
            } else if self.seek_first_row(order) == Life::Over {
                return Life::Over;
            }
        }
        self.state_quote(order);
        // A smaller setting that has just stood frees some volume.
        self.keep_within_volume(order);
        // Any of the steps above may have given it up.
        if order.is_given_up() {
            self.chase_cancel(order);
        }
        Life::GoesOn
    }

    /// Signs or bars the row that may follow one which has run out of fees. The desk that has placed the
    /// order goes first, and any other only once the log has said that there is no such row yet.
    fn settle_next_row(&self, order: &mut Order) {
        let work = &order.work;
        let has_turn =
            work.was_opened_here || work.enters_by_stop || work.is_absent || order.is_cancelled;
        let has_rest = order.has_rest();
        if work.was_opened_here && order.has_lacked_fees() && !has_rest {
            return order.rule_out_next_row();
        } else if !has_turn || !order.may_get_next_row(self.clock.at(self.now)) {
            return;
        }
        let is_awaited = work.callers.iter().any(|caller| {
            matches!(caller.awaits, Awaits::Placed(_))
                && self.calls.pending.contains_key(&caller.call)
        });
        let is_placing = work.is_own && is_awaited && self.now < work.gives_up;
        if order.is_cancelled || (has_rest && is_placing && !order.is_stop_entering()) {
            // A cancel goes on too, to bar the row that another device may be about to open.
            order.go_on_paying();
        } else if has_rest && order.is_stop_entering() {
            order.take_stop_on(self.now);
            order.go_on_paying();
        } else if is_awaited || work.was_opened_here {
            order.go_on_paying();
            order.refuse(Failure::Abandoned);
        }
    }

    fn chase_attempt(&mut self, order: &mut Order) {
        let Some(Attempt { open, has_move }) = order.work.attempt.clone() else { return };
        // A replacement is left to lapse, since a cancel that came too late would end both orders.
        if self.now >= order.work.gives_up && open.ticket().replaces.is_none() {
            order.refuse(Decline::Late.into());
        } else if let Some(tries) = order.work.chases.take(Chase::Open, self.now) {
            if tries > 0 {
                order.work.last_copied = Some(self.now);
                self.read(order, open.ticket().id, tries);
            }
            // The exchange may have dropped the `Set` that followed an earlier copy.
            if let Some(quote) = order.work.quote.as_mut().filter(|_| !order.has_opened) {
                quote.sent = None;
            }
            // Only the folder knows of a permit's charge, and which request a move was signed for.
            if order.work.charge.is_some() || has_move {
                self.tell_leader_once_synced(open.ticket().exchange, ToExchange::Open(open));
            } else {
                self.tell_leader(open.ticket().exchange, ToExchange::Open(open));
            }
        }
    }

    /// It is over if it has failed, or is known only by fills of long ago.
    fn seek_first_row(&mut self, order: &mut Order) -> Life {
        let is_late = self.now >= order.work.gives_up;
        self.queue_if_wanting(order);
        if order.work.failure.is_none() && !is_late {
            // If it has to wait, another folder may have placed it meanwhile.
            let is_unknown = order.work.is_first_call && order.work.signings == 0;
            let read = if is_unknown && !order.has_opened { Read::Never } else { Read::IfSilent };
            self.chase_read(order, order.log_id(), read);
            return Life::GoesOn;
        }
        order.work.failure.get_or_insert(Failure::Deadline);
        if order.generation > 0 {
            order.refuse(Failure::Deadline);
            return Life::GoesOn;
        }
        // A break may have lost the row of a ticket that has traded, and only a round finds that.
        let is_other_era = self.clock.moment().is_some_and(|moment| moment.era != order.wanted.era);
        let may_have_traded = order.work.signings > 0 && is_other_era && self.search.is_under_way();
        // Only the log can rule out that another folder has done what this one would refuse.
        let needs_log = !order.has_random_id()
            && order.work.failure.as_ref().is_some_and(Failure::denies_order)
            && order
                .work
                .callers
                .iter()
                .any(|caller| self.calls.pending.contains_key(&caller.call));
        let has_waited_enough =
            order.work.is_absent || (is_late && !order.has_opened && !needs_log);
        if has_waited_enough && !may_have_traded {
            // No other folder could use a random id.
            let is_to_bar = order.work.is_absent && !order.has_opened && !order.has_random_id();
            let refusal = order.work.failure.take_if(|failure| is_to_bar && failure.bars_id());
            let Some(refusal) = refusal else { return Life::Over };
            order.refuse(refusal);
            return Life::GoesOn;
        }
        self.chase_read(order, order.log_id(), Read::Now);
        Life::GoesOn
    }

    fn tend_row(&mut self, order: &mut Order) {
        let is_late = self.now >= order.work.gives_up;
        // A replacement that its owner did not ask for may fail, and the row then stays as it is.
        // One that has only lapsed, or was shed, is signed again for as long as its call waits.
        let has_lapsed = |failure: &Failure| {
            matches!(
                failure,
                Failure::Deadline | Failure::Declined(Decline::Late | Decline::Overloaded { .. })
            )
        };
        let failure = order
            .work
            .failure
            .take()
            .filter(|failure| !has_lapsed(failure))
            .or(is_late.then_some(Failure::Deadline));
        if let Some(failure) = failure.filter(|_| order.has_outgrown_row()) {
            return order.withdraw(failure);
        }
        // A quote that has traded its whole amount leaves nothing to sign under a guard.
        let is_sold_out = order.work.quote.is_some() && !order.is_being_set() && order.left() == 0;
        if is_sold_out && order.may_escape_guard() {
            order.is_cancelled = true;
            return;
        }
        self.queue_if_wanting(order);
        if order.work.is_in_doubt {
            self.chase_read(order, order.log_id(), Read::Now);
        } else if order.is_suspended() || !order.rests() {
            self.chase_read(order, order.log_id(), Read::IfSilent);
        }
    }

    fn queue_if_wanting(&mut self, order: &mut Order) {
        if !order.work.listing.is_queued && self.wants_note(order) && self.keep_spacing(order) {
            order.work.listing.is_queued = true;
            let (given, _) = order.wanted.order.assets();
            self.enqueue(given, Waiter::Order(order.id));
        }
    }

    fn chase_read(&mut self, order: &mut Order, id: OrderId, first: Read) {
        let due = order.work.chases.take(Chase::Read, self.now);
        let is_wanted = |tries: &u32| match first {
            Read::Now => true,
            Read::IfSilent => *tries > 0,
            Read::Never => false,
        };
        if let Some(tries) = due.filter(is_wanted) {
            self.read(order, id, tries);
        }
    }

    /// Asks the log about `id`, first through a gateway, and then also through the order's own exchange.
    fn read(&mut self, order: &Order, id: OrderId, tries: u32) {
        let everyone = Route::Everyone(Some(order.wanted.exchange));
        let route = if tries > 1 && order.is_described { everyone } else { Route::Gateway };
        self.asks.entry((Question::Read, route)).or_default().push(id);
        // A new leader, or a new stream, does not repeat that a row rests.
        let may_rest = !order.wanted.is_quote && !order.is_immediate();
        if may_rest && order.open_row().is_some() && !order.rests() {
            self.tell_leader(order.wanted.exchange, ToExchange::Look(id));
        }
    }

    fn chase_cancel(&mut self, order: &mut Order) {
        let lateness = self.lateness_of(order.wanted.exchange);
        let due = order.work.chases.take_allowing(lateness, Chase::Cancel, self.now);
        let Some(tries) = due else { return };
        let exchange = order.is_described.then_some(order.wanted.exchange);
        let route = match (tries, exchange) {
            (0, Some(_)) => Route::Leader(exchange),
            (0, None) => Route::Gateway,
            _ => Route::Everyone(exchange),
        };
        let question = match order.refusal.as_ref().and_then(Failure::retry_after_ms) {
            _ if order.is_cancelled => Question::Cancel,
            Some(_) => Question::Abandon,
            None => Question::Bar,
        };
        let ids = self.asks.entry((question, route)).or_default();
        ids.push(order.log_id());
        if order.row.is_some() && order.work.attempt.is_some() {
            ids.push(order.next_log_id());
        }
    }
}
