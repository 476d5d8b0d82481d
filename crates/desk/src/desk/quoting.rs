//! Quotes: orders whose price and size their exchange takes from the latest `Set`.

use std::time::Duration;

use rand::RngExt;
use veil_market::{Era, Kind, LimitOrder, OrderId, TICKET_LIFETIME, Time};

use super::state::{Desk, Shape, Stopped};
use super::stating::backs_away;
use crate::call::{
    Call, CallId, Effect, FILLS_MAX, Failure, Outcome, QUOTE_CHANGES_MAX, QUOTE_LIFETIME_MAX,
    QUOTE_NAME_BYTES_MAX, Quote, Wish,
};
use crate::names::{Tag, quote_tag};
use crate::order::{Awaits, Caller, Order, QUOTE_ROOM, Stating, give_and_get, plain_ticket};
use crate::planner::Need;
use crate::record::{BegunChange, Fact, Subject};

/// A quote gets a new id after this many signatures, well before its generations run out.
const SIGNINGS_MAX: u16 = 30_000;
/// The times of names that are no longer in use are dropped in batches of about this many.
const NAMES_SLACK: usize = 1024;
/// Settings wait no longer for news of payments, as their old prices stand meanwhile.
const PAYMENT_PATIENCE: Duration = Duration::from_secs(1);

impl Desk {
    /// Has a smaller amount keep its quote's row. It is for a host that chooses a size to sign, and
    /// then shows parts of that.
    pub fn keep_signed_sizes(&mut self) {
        self.keeps_signed_sizes = true;
    }

    /// Returns `false` if the call has to wait.
    pub(super) fn requote(&mut self, call: &Call, changes: &[(String, Option<Quote>)]) -> bool {
        if changes.len() > QUOTE_CHANGES_MAX {
            self.finish(call.id, Outcome::Failed(Failure::TooManyQuotes));
            return true;
        }
        // A cancel needs neither the clock nor the sequencers, unless it must stay behind another call.
        let only_cancels =
            changes.iter().all(|(_, quote)| quote.is_none()) && self.calls.undecided.is_empty();
        let moment =
            self.moment_to_decide().filter(|_| self.can_quote() && !self.is_sweeping(None));
        let dated = moment.and_then(|it| Some((it.era, self.date_of(call, it.era)?)));
        if dated.is_none() && !only_cancels {
            let has_ended_quote = self.end_named_quotes(call, Option::is_none);
            self.pending(call.id).has_changed_ahead |= has_ended_quote;
            return false;
        }
        self.change_quotes(call, changes, dated)
    }

    /// A call that is still undecided at its deadline fails each setting, which ends the old quote.
    pub(super) fn lapse_settings(&mut self, call: &Call) {
        let is_due = self.calls.pending.get(&call.id).is_some_and(|it| it.deadline <= self.now);
        let Some(changes) = call.wish.changes().filter(|_| is_due) else { return };
        if changes.iter().any(|(name, _)| self.quotes.contains_key(name)) {
            self.change_quotes(call, changes, None);
            self.calls.pending.entry(call.id).and_modify(|pending| pending.is_decided = true);
        } else {
            // An earlier call may have more patience, and must not set its price after this answer.
            changes.iter().for_each(|(name, _)| _ = self.is_latest_change(name, call.arrived));
        }
    }

    /// Each setting fails unless the call is `dated`. Returns whether every change has begun.
    fn change_quotes(
        &mut self,
        call: &Call,
        changes: &[(String, Option<Quote>)],
        dated: Option<(Era, Time)>,
    ) -> bool {
        let mut begun = std::mem::take(&mut self.pending(call.id).begun);
        if begun.is_empty() {
            self.shape(call.id, Shape::Quotes, changes.len());
            begun = vec![None; changes.len()];
        }
        let mut due = Vec::from_iter(changes.iter().enumerate());
        due.retain(|(part, _)| begun[*part].is_none());
        if changes.is_empty() {
            self.conclude(call.id);
        }
        // Those that leave or back away go first, so that a bid and an ask can move past each other.
        due.sort_by_key(|(_, (name, quote))| {
            quote.is_some_and(|quote| !self.backs_away(name, &quote))
        });
        let (mut has_changed, mut holds_rest) = (false, false);
        for (part, (name, quote)) in due {
            // What a setting lacks depends on the changes before it, which can free funds or take them.
            let setting = quote.filter(|_| dated.is_some());
            if setting.is_some_and(|quote| holds_rest || self.awaits_payment(call, name, &quote)) {
                // A quote that stands may have to move before the next can. A sold-out side holds up none.
                holds_rest |= self.named_quote(name).is_some();
                continue;
            }
            has_changed = true;
            if !self.is_latest_change(name, call.arrived) {
                let change = (self.quotes.get(name).copied(), quote.map(|_| Failure::Cancelled));
                self.await_successor(call.id, part, begun[part].insert(change).clone());
                continue;
            }
            let is_repeated = changes.iter().filter(|(other, _)| other == name).count() > 1;
            let is_named_well = !is_repeated && (1..=QUOTE_NAME_BYTES_MAX).contains(&name.len());
            let caller = Caller { call: call.id, part, awaits: Awaits::Stated };
            let set = quote.map(|quote| match dated {
                _ if !is_named_well => Err(Failure::BadQuoteName),
                Some(dated) => self.set_quote(call, dated, name, &quote, caller),
                None => Err(Failure::Deadline),
            });
            let change = (self.quotes.get(name).copied(), set.clone().and_then(Result::err));
            begun[part] = Some(change.clone());
            match (set, self.quotes.get(name).copied()) {
                (Some(Ok(())), _) => {}
                (Some(Err(_)), old) => {
                    let old = old.and_then(|id| self.orders.stir(id));
                    if let Some(old) = old.filter(|old| !old.is_cancelled) {
                        old.withdraw(Failure::Cancelled);
                    }
                    self.await_successor(call.id, part, change);
                }
                (None, None) => self.answer_part(call.id, part, Outcome::Done(Effect::Nothing)),
                (None, Some(old)) => self.cancel(old, call.id, part),
            }
        }
        let Some(pending) = self.calls.pending.get_mut(&call.id) else { return true };
        pending.has_changed_ahead |= has_changed;
        let is_decided = begun.iter().all(Option::is_some);
        if let Some((id, request_tag)) = pending.name.filter(|_| is_decided || has_changed) {
            let as_it_stands =
                |it: &Option<_>| it.clone().unwrap_or((None, Some(Failure::Deadline)));
            let begun = Vec::from_iter(begun.iter().map(as_it_stands));
            let orders = begun.iter().map(|(id, _)| id.and_then(|id| self.orders.get(id)));
            let fills = orders.map(|order| order.map_or(0, |order| order.traded.fills)).collect();
            self.journal.put(Subject::Call(id), Fact::quoting(request_tag, begun, fills));
        }
        pending.begun = begun;
        is_decided
    }

    /// Only the folder knows a quote's name, so a first round can only correct the orders that it began with.
    /// Once a quote has gone ahead of that round, all may, or its first price would stand meanwhile.
    fn can_quote(&self) -> bool {
        let any_quote = || self.quotes.values().next().and_then(|id| self.orders.get(*id));
        self.search.finished > 0
            || (self.search.is_starting() && self.orders.len() == 0)
            || any_quote().is_some_and(|order| order.work.is_own)
    }

    /// Ends the quotes whose changes in `call` are `chosen`, without deciding it. Returns whether it has any.
    pub(super) fn end_named_quotes(
        &mut self,
        call: &Call,
        chosen: fn(&Option<Quote>) -> bool,
    ) -> bool {
        let mut has_ended = false;
        for (name, _) in call.wish.changes().into_iter().flatten().filter(|(_, it)| chosen(it)) {
            let is_latest = self.calls.changed.get(name) <= Some(&call.arrived);
            let standing = self.named_quote(name).filter(|order| is_latest && !order.is_cancelled);
            if let Some(order) = standing.map(|order| order.id).and_then(|id| self.orders.stir(id))
            {
                order.is_cancelled = true;
                has_ended = true;
            }
        }
        has_ended
    }

    /// Notes a change of `name`, unless one that `arrived` later has reached the desk first.
    fn is_latest_change(&mut self, name: &str, arrived: Duration) -> bool {
        let calls = &mut self.calls;
        if calls.changed.len() > 2 * calls.changed_kept + NAMES_SLACK {
            // A call that is older than this is past its deadline, so it can place nothing.
            calls.changed.retain(|name, latest| {
                self.quotes.contains_key(name) || self.now < *latest + TICKET_LIFETIME
            });
            calls.changed_kept = calls.changed.len();
        }
        if name.len() > QUOTE_NAME_BYTES_MAX {
            return true;
        }
        let latest = calls.changed.entry(name.to_owned()).or_default();
        *latest = arrived.max(*latest);
        *latest == arrived
    }

    /// Answers a change that sets nothing, once no earlier setting of its name's order can trade.
    fn await_successor(&mut self, call: CallId, part: usize, (id, failure): BegunChange) {
        let Some(order) = id.and_then(|id| self.orders.stir(id)) else {
            let outcome = failure.map_or(Outcome::Done(Effect::Nothing), Outcome::Failed);
            return self.answer_part(call, part, outcome);
        };
        order.work.callers.push(Caller { call, part, awaits: Awaits::Superseded });
        self.pending(call).failures.extend(failure.map(|failure| (part, failure)));
    }

    /// Finds out how an earlier call's changes have ended. It changes nothing, as that could undo a
    /// later call or trade an amount twice.
    pub(super) fn rejoin_quotes(&mut self, call: &Call, begun: Vec<BegunChange>, fills: &[u32]) {
        let Wish::Quotes(changes) = &call.wish else {
            return self.finish(call.id, Outcome::Failed(Failure::OtherTerms));
        };
        let pending = self.pending(call.id);
        pending.is_repeat = true;
        pending.is_decided = true;
        let request = pending.request;
        self.shape(call.id, Shape::Quotes, changes.len());
        for (part, ((id, failure), (_, quote))) in begun.into_iter().zip(changes).enumerate() {
            if quote.is_none() || failure.is_some() {
                self.await_successor(call.id, part, (id, failure));
                continue;
            }
            let earlier_fills = fills.get(part).copied().unwrap_or(0);
            if let Some(order) = id.and_then(|id| self.orders.stir(id)) {
                let is_latest = order.work.quote.as_ref().is_some_and(|it| it.request == request);
                let awaits = if is_latest || !order.has_opened {
                    Awaits::Stated
                } else {
                    Awaits::Rejoined { request, earlier_fills }
                };
                order.work.callers.push(Caller { call: call.id, part, awaits });
                continue;
            }
            let past = id.and_then(|id| self.journal.past(id));
            let outcome = past.map_or(Outcome::Failed(Failure::Deadline), |past| {
                past.outcome_of_setting(request, earlier_fills)
            });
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

    fn terms_to_sign(&self, quote: &Quote) -> LimitOrder {
        let Quote { market, side, size, limit, .. } = *quote;
        let expiry = self.expiry(Duration::from_millis(quote.lifetime_ms));
        LimitOrder { market, side, size, price: limit, kind: Kind::PostOnly, expiry }
    }

    fn shortfall_of_quote(&self, name: &str, terms: &LimitOrder) -> Option<Failure> {
        let (funds, _) = give_and_get(terms, terms.size);
        let freed = self.named_quote(name).map_or(0, |old| self.committed_by(old.id, funds.asset));
        self.shortfall(&Need { funds, fees: 0, room: None }, freed)
    }

    /// Whether the setting lacks funds that may have arrived unseen.
    fn awaits_payment(&mut self, call: &Call, name: &str, quote: &Quote) -> bool {
        // No old price may stand for as long as a first round can take.
        let is_ahead = self.search.finished == 0 && self.named_quote(name).is_none();
        let can_wait = self.payments.read.is_some() && self.now < call.arrived + PAYMENT_PATIENCE;
        (is_ahead || can_wait)
            && self.shortfall_of_quote(name, &self.terms_to_sign(quote)).is_some()
            && (is_ahead || self.may_have_been_paid(call.id))
    }

    fn set_quote(
        &mut self,
        call: &Call,
        (era, date): (Era, Time),
        name: &str,
        quote: &Quote,
        caller: Caller,
    ) -> Result<(), Failure> {
        let Quote { market, side, size, price, .. } = *quote;
        self.check_switches(call, Stopped::Quotes, market)?;
        let lifetime = Duration::from_millis(quote.lifetime_ms);
        if lifetime.is_zero() || lifetime > QUOTE_LIFETIME_MAX {
            return Err(Failure::BadQuoteLifetime);
        } else if quote.fills.is_some_and(|fills| !(1..=FILLS_MAX).contains(&fills)) {
            return Err(Failure::BadFills);
        } else if !self.takes_orders() {
            return Err(Failure::OldRules);
        } else if quote.show.is_some() && !self.can_show() {
            return Err(Failure::CannotShow);
        }
        let terms = self.terms_to_sign(quote);
        terms.total()?;
        let setting = terms.improved_to(price).ok_or(Failure::BadLimit)?;
        setting.total()?;
        self.chain.rules_of(market).map_or(Ok(()), |rules| rules.check_setting(&setting))?;
        let exchange = self.route(market.pair(), quote.exchange)?;
        let new_charge = self.check_permit(call.id, &terms)?;
        self.shortfall_of_quote(name, &terms).map_or(Ok(()), Err)?;
        let old = self.named_quote(name);

        let goes_on = old.is_some_and(|old| {
            let is_live = !old.is_cancelled
                && old.end.is_none_or(|end| !end.is_last)
                && old.work.failure.is_none();
            let was = &old.wanted;
            is_live
                && (was.order.market, was.order.side, was.exchange) == (market, side, exchange)
                && was.show == quote.show
                && old.work.signings < SIGNINGS_MAX
                && old.work.charge.map(|old| old.meter) == new_charge.map(|new| new.meter)
        });
        let same = old.filter(|_| goes_on);
        // A quote that goes on keeps its shown size, or that would follow its fills down.
        if same.is_none() && quote.show.is_some_and(|show| show.get() > size) {
            return Err(Failure::ShowsTooMuch);
        }
        let charge = same.map_or(new_charge, |same| same.work.charge);
        let total = size.saturating_add(same.map_or(0, |same| same.traded.filled(side)));
        charge.map_or(Ok(()), |charge| self.check_volume(charge, total))?;
        let old = old.map(|old| old.id);
        let mut order = match old.filter(|_| goes_on).and_then(|id| self.orders.take(id)) {
            Some(order) => order,
            None => {
                let id = Tag::of(OrderId(self.rng.random())).id();
                if let Some(old) = old.and_then(|id| self.orders.stir(id)) {
                    old.is_cancelled = true;
                    old.work.followed_by = Some(id);
                }
                let mut order = Box::new(Order::new(plain_ticket(self.trader.public(), id, terms)));
                order.wanted.request_tag = quote_tag(self.folder, id);
                order.work.follows = old;
                order
            }
        };
        let start = self.clock.at(call.arrived);
        order.wanted.order = LimitOrder { size: total, ..terms };
        order.name = Some(name.to_owned());
        order.fills_max = quote.fills.map(|fills| order.traded.fills + u32::from(fills));
        order.wanted.is_quote = true;
        order.wanted.show = quote.show;
        order.work.charge = charge;
        order.wanted.exchange = exchange;
        order.wanted.deadline = start + lifetime;
        self.take_on(&mut order, call, era, date);
        let before = order.work.quote.take();
        // The setting before may have traded, so a failure of this one is not also its failure.
        if before.as_ref().is_some_and(|before| before.offered_in.is_some()) {
            let callers = order.work.callers.iter_mut().rev();
            let since_last = callers.take_while(|it| it.awaits != Awaits::Offered);
            let waiting = since_last.filter(|it| it.awaits == Awaits::Stated);
            waiting.for_each(|caller| caller.awaits = Awaits::Offered);
        }
        let last_price = before.as_ref().and_then(|before| before.last_price);
        order.work.quote = Some(Stating {
            price,
            request: self.calls.pending[&call.id].request,
            amount: size,
            deadline: self.calls.pending[&call.id].deadline,
            signed_max: if self.keeps_signed_sizes {
                u64::MAX
            } else {
                size.saturating_mul(QUOTE_ROOM)
            },
            signings_before: order.work.signings,
            has_own_row: false,
            offered_in: None,
            filled_at_set: None,
            old_price: last_price,
            traded_max: 0,
            fills_seen: 0,
            fills: quote.fills.map(u32::from),
            lifetime,
            last_price,
            last_offer: before.as_ref().and_then(|before| before.last_offer),
            is_off_book: before.as_ref().is_none_or(|before| before.is_off_book),
            lasts_until: start + lifetime / 2,
            revision: before.map_or(0, |before| before.revision),
            sent: None,
            short_set: None,
            is_extended: false,
            is_acknowledged: false,
            was_answered_early: false,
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
}
