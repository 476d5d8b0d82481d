//! Quotes: orders whose price and size their exchange takes from the latest `Set`.

use std::time::Duration;

use rand::RngExt;
use veil_market::{
    Kind, LimitOrder, Misfit, Moment, OffBook, OrderId, Rate, Set, Side, Term, ToExchange,
};

use super::state::{Desk, Shape, Stopped};
use crate::call::{
    Call, Effect, FILLS_MAX, Failure, Outcome, QUOTE_CHANGES_MAX, QUOTE_LIFETIME_MAX,
    QUOTE_NAME_BYTES_MAX, Quote, Wish,
};
use crate::names::{Tag, quote_tag};
use crate::order::{Awaits, Caller, Order, Statement, Stating, give_and_get, plain_ticket};
use crate::pace::Chase;
use crate::planner::Need;
use crate::record::{Fact, Subject};

/// A quote gets a new id after this many signatures, well before its salts run out.
const SIGNINGS_MAX: u16 = 60_000;
/// A setting waits this long for fills that overtook it. The log may refuse them.
const FILLS_PATIENCE: Duration = Duration::from_secs(2);

impl Desk {
    /// Returns `false` if the call has to wait.
    pub(super) fn requote(&mut self, call: &Call, changes: &[(String, Option<Quote>)]) -> bool {
        if changes.len() > QUOTE_CHANGES_MAX {
            self.finish(call.id, Outcome::Failed(Failure::TooManyQuotes));
            return true;
        }
        // A cancel needs neither the clock nor the sequencers, unless it must stay behind another call.
        let only_cancels =
            changes.iter().all(|(_, quote)| quote.is_none()) && self.calls.undecided.is_empty();
        let moment = self.moment_to_decide().filter(|_| !self.must_wait(None));
        if moment.is_none() && !only_cancels {
            return false;
        }
        self.shape(call.id, Shape::Quotes, changes.len());
        if changes.is_empty() {
            self.conclude(call.id);
        }
        // Those that leave or back away go first, so that a bid and an ask can move past each other.
        let mut changes = Vec::from_iter(changes.iter().enumerate());
        changes.sort_by_key(|(_, (name, quote))| {
            quote.is_some_and(|quote| !self.backs_away(name, &quote))
        });
        let mut begun = vec![(None, None); changes.len()];
        for (part, (name, quote)) in changes.iter().copied() {
            let is_repeated = changes.iter().filter(|(_, (other, _))| other == name).count() > 1;
            let is_named_well = !is_repeated && (1..=QUOTE_NAME_BYTES_MAX).contains(&name.len());
            let caller = Caller { call: call.id, part, awaits: Awaits::Stated };
            let set = quote.zip(moment).map(|(quote, moment)| match is_named_well {
                true => self.set_quote(call, moment, name, &quote, caller),
                false => Err(Failure::BadQuoteName),
            });
            begun[part] = (self.quotes.get(name).copied(), set.clone().and_then(Result::err));
            match (set, self.quotes.get(name).copied()) {
                (Some(Ok(())), _) => {}
                (Some(Err(failure)), None) => {
                    self.answer_part(call.id, part, Outcome::Failed(failure))
                }
                (Some(Err(failure)), Some(old)) => {
                    let old = self.orders.stir(old).expect("a name's order has not ended");
                    old.withdraw(failure);
                    old.work.callers.push(caller);
                }
                (None, None) => self.answer_part(call.id, part, Outcome::Done(Effect::Nothing)),
                (None, Some(old)) => self.cancel(old, call.id, part),
            }
        }
        if let Some((id, request_tag)) =
            self.calls.pending.get(&call.id).and_then(|pending| pending.name)
        {
            self.journal.put(Subject::Call(id), Fact::Quoting { request_tag, changes: begun });
        }
        true
    }

    /// Finds out how an earlier call's changes have ended. It changes nothing, as that could undo a
    /// later call or trade an amount twice.
    pub(super) fn rejoin_quotes(
        &mut self,
        call: &Call,
        begun: Vec<(Option<OrderId>, Option<Failure>)>,
    ) {
        let Wish::Quotes(changes) = &call.wish else {
            return self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
        };
        let pending = self.pending(call.id);
        pending.is_repeat = true;
        pending.is_decided = true;
        let request = pending.request;
        self.shape(call.id, Shape::Quotes, changes.len());
        for (part, ((id, failure), (_, quote))) in begun.into_iter().zip(changes).enumerate() {
            if let Some(order) = id.and_then(|id| self.orders.stir(id)) {
                let awaits = if quote.is_some() { Awaits::Stated } else { Awaits::Ended };
                failure.into_iter().for_each(|failure| order.withdraw(failure));
                order.work.callers.push(Caller { call: call.id, part, awaits });
                continue;
            }
            let past = id.and_then(|id| self.journal.past(id));
            let withdrawn = past.as_ref().and_then(|past| past.withdrawn.clone());
            let failure =
                failure.or(withdrawn.and_then(|(its, why)| (its == request).then_some(why)));
            let outcome = match (failure, past) {
                _ if quote.is_none() => Outcome::Done(Effect::Nothing),
                (None, Some(past)) => past.outcome(),
                (failure, _) => Outcome::Failed(failure.unwrap_or(Failure::Deadline)),
            };
            self.answer_part(call.id, part, outcome);
        }
    }

    fn named_quote(&self, name: &str) -> Option<&Order> {
        self.orders.get(*self.quotes.get(name)?)
    }

    fn backs_away(&self, name: &str, quote: &Quote) -> bool {
        let before = self.named_quote(name).and_then(|order| order.work.quote.as_ref());
        before.is_some_and(|before| backs_away(quote.side, before.price, quote.price))
    }

    fn set_quote(
        &mut self,
        call: &Call,
        moment: Moment,
        name: &str,
        quote: &Quote,
        caller: Caller,
    ) -> Result<(), Failure> {
        let Quote { market, side, size, price, limit, .. } = *quote;
        self.check_switches(call, Stopped::Quotes, market)?;
        let lifetime = Duration::from_millis(quote.lifetime_ms);
        if lifetime.is_zero() || lifetime > QUOTE_LIFETIME_MAX {
            return Err(Failure::BadQuoteLifetime);
        } else if quote.fills.is_some_and(|fills| !(1..=FILLS_MAX).contains(&fills)) {
            return Err(Failure::BadFills);
        } else if !self.takes_orders() {
            return Err(Failure::OldRules);
        }
        let terms = LimitOrder {
            market,
            side,
            size,
            price: limit,
            kind: Kind::PostOnly,
            expiry: self.expiry(lifetime),
        };
        terms.total()?;
        terms.improved_to(price).ok_or(Failure::BadLimit)?.total()?;
        let exchange = self.route(market.pair(), quote.exchange)?;
        let new_charge = self.check_permit(call.id, &terms)?;
        let (funds, _) = give_and_get(&terms, size);
        let old = self.named_quote(name);
        let freed = old.map_or(0, |old| self.committed_by(old.id, funds.asset));
        self.shortfall(&Need { funds, fees: 0, room: None }, freed).map_or(Ok(()), Err)?;

        let goes_on = old.is_some_and(|old| {
            let is_live = !old.is_cancelled
                && old.end.is_none_or(|end| !end.is_last)
                && old.work.failure.is_none();
            let was = &old.wanted;
            is_live
                && (was.order.market, was.order.side, was.exchange) == (market, side, exchange)
                && old.work.signings < SIGNINGS_MAX
                && old.work.charge.map(|old| old.meter) == new_charge.map(|new| new.meter)
        });
        let same = old.filter(|_| goes_on);
        let charge = same.map_or(new_charge, |same| same.work.charge);
        let total = size.saturating_add(same.map_or(0, |same| same.traded.filled(side)));
        charge.map_or(Ok(()), |charge| self.check_volume(charge, total))?;
        let old = old.map(|old| old.id);
        let mut order = match old.filter(|_| goes_on).and_then(|id| self.orders.take(id)) {
            Some(order) => order,
            None => {
                if let Some(old) = old.and_then(|id| self.orders.stir(id)) {
                    old.is_cancelled = true;
                }
                let id = Tag::of(OrderId(self.rng.random())).id();
                let mut order = Box::new(Order::new(plain_ticket(self.trader.public(), id, terms)));
                order.wanted.request_tag = quote_tag(self.folder, id);
                order.work.follows = old;
                order
            }
        };
        self.take_on(&mut order, call, moment);
        let start = self.clock.at(call.arrived);
        order.wanted.order = LimitOrder { size: total, ..terms };
        order.name = Some(name.to_owned());
        order.fills_max = quote.fills.map(|fills| order.traded.fills + u32::from(fills));
        order.wanted.is_quote = true;
        order.work.charge = charge;
        order.wanted.exchange = exchange;
        order.wanted.deadline = start + lifetime;
        let before = order.work.quote.take();
        order.work.quote = Some(Stating {
            price,
            request: self.calls.pending[&call.id].request,
            amount: size,
            filled_at_set: None,
            lifetime,
            last_price: before.as_ref().and_then(|before| before.last_price),
            lasts_until: start + lifetime / 2,
            revision: before.map_or(0, |before| before.revision),
            sent: None,
            is_acknowledged: false,
            is_settled: false,
        });
        order.work.callers.push(caller);
        self.keep_within_volume(&mut order);
        let id = order.id;
        self.quotes.insert(name.to_owned(), id);
        self.put_back(order);
        self.orders.stir(id);
        Ok(())
    }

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

    /// Tells the leader where the quote is to stand. A row that does not allow the price, or is being
    /// cancelled, is taken off the book meanwhile.
    pub(super) fn state_quote(&mut self, order: &mut Order) {
        let (Some(row), Some((_, term))) = (order.open_row(), self.leader(order.wanted.exchange))
        else {
            return;
        };
        let Some(quote) = order.work.quote.as_ref().filter(|_| !row.is_suspended) else { return };
        let signed = row.ticket.order;
        // One that has traded its total keeps that, so that other devices can tell.
        let stands = signed.improved_to(quote.price).is_some() && !order.is_cancelled;
        let total =
            order.wanted.order.size.saturating_sub(order.work.filled_before).min(signed.size);
        let (price, total) = if stands { (quote.price, total) } else { (signed.price, 0) };
        let statement = Statement { row: order.log_id(), term, price, total };
        // The quote that it follows under its name must have gone first.
        let follows = order
            .work
            .follows
            .filter(|old| self.orders.get(*old).is_some_and(|old| old.end.is_none()));
        let until = row.ticket.deadline.min(order.wanted.deadline);
        let has_outgrown = order.has_outgrown_row();
        let lacks_fills = quote.filled_at_set > Some(order.traded.filled(signed.side));
        let must_wait =
            follows.is_some() || (lacks_fills && self.now < order.work.arrived + FILLS_PATIENCE);

        let quote = order.work.quote.as_mut().expect("it was just read");
        if quote.sent.replace(statement) != Some(statement) {
            quote.revision += 1;
            quote.is_acknowledged = false;
            order.work.chases.restart(Chase::Set);
        }
        quote.is_settled |= quote.is_acknowledged && !has_outgrown && !must_wait;
        let revision = quote.revision;
        let is_acknowledged = quote.is_acknowledged;
        let is_due = (!is_acknowledged || must_wait)
            && order.work.chases.take(Chase::Set, self.now).is_some();
        if is_due && !is_acknowledged {
            let set = Set { id: statement.row, term, revision, price, total, until };
            let before = quote.last_price.replace(price);
            if total == 0 || before.is_some_and(|before| backs_away(signed.side, before, price)) {
                self.tell_leader(order.wanted.exchange, ToExchange::Set(set));
            } else {
                self.advancing.push((order.wanted.exchange, set));
            }
        }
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
        let Some(quote) = order.work.quote.as_mut().filter(|quote| quote.revision == revision)
        else {
            return;
        };
        let Some(sent) = quote.sent.filter(|sent| (sent.row, sent.term) == (id, term)) else {
            return;
        };
        if !quote.is_settled {
            quote.filled_at_set.get_or_insert(order.work.filled_before.saturating_add(filled));
        }
        if result.is_ok() {
            // An exchange says in no other way that a quote rests, and the desk would ask the log.
            order.work.rests_at = order.work.rests_at.min(self.now);
        }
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
            Err(reason) if sent.total > 0 && !order.is_cancelled => {
                order.withdraw(reason.into());
            }
            _ => quote.is_acknowledged = true,
        }
    }
}

fn backs_away(side: Side, from: Rate, to: Rate) -> bool {
    if side == Side::Buy { to < from } else { to > from }
}
