//! What the log says: rows, verdicts, terms and breaks.

use std::collections::BTreeSet;
use std::time::Duration;

use veil_market::{
    Answer, Cause, ChainTerms, Credit, Decline, Entry, Era, Event, ExchangeId, FillFault,
    GUARD_LIFETIME, Image, MemberId, Misfit, Moment, OffBook, OrderFill, Pair, Row, RowId, Term,
    Time, Timer,
};
use veil_protocol::{Fee, TicketHash};

use crate::absences::AWAITED_MAX;
use crate::book::{Alarm, Book};
use crate::order::Order;
use crate::patience::SHORT_WAIT;
use crate::queue::{Queue, Rank};
use crate::term::{Leadership, Pending};

/// How long takers wait for an order's next replacement, once a fill has overtaken one. A taker that
/// runs out of patience ends this sooner.
const REPLACEMENT_HOLD: Duration = Duration::from_secs(2);
/// How long desks take to repeat whatever a new leader may lack.
const REPEATING: Duration = Duration::from_secs(1);

impl Book {
    /// A standby's book. `started_without_log` says that this member started while the sequencers
    /// were down. It may then have forgotten cancels that they never got, and waits for those to be
    /// repeated before it first matches.
    pub fn new(
        exchange: ExchangeId,
        member: MemberId,
        image: &Image,
        started_without_log: bool,
    ) -> Self {
        let mut book = Self::empty(exchange, member, image);
        book.may_have_missed_cancels = started_without_log;
        book.load(image);
        book
    }

    /// The book of a member that has just started. It can only hear cancels until it is [reset](Self::reset).
    pub fn without_image(exchange: ExchangeId) -> Self {
        let nothing = Image {
            moment: Moment { era: Era(0), time: Time(0), height: 0 },
            chain: ChainTerms { fee: Fee::ZERO, decimals: Vec::new() },
            rules: Vec::new(),
            timers: Vec::new(),
            rows: Vec::new(),
        };
        Self::new(exchange, MemberId(0), &nothing, true)
    }

    /// Desks have had the time to repeat any cancel that this member lost when it started.
    pub fn note_cancels_repeated(&mut self) {
        self.may_have_missed_cancels = false;
    }

    /// Gives up any term, as when its stream has broken. A claim by `member` is now this book's own.
    pub fn stand_as(&mut self, member: MemberId) {
        self.member = member;
        self.step_down(false);
        self.run();
    }

    /// Starts again as a standby, after a gap in the entries. Only the heard cancels stay.
    pub fn reset(&mut self, image: &Image) {
        let old = std::mem::replace(self, Self::empty(self.exchange, self.member, image));
        self.heard = old.heard;
        self.unjudged = old.unjudged;
        self.heard.renew(image.moment);
        for order in old.orders.values().filter(|order| order.is_cancelled) {
            self.heard.cancel(order.id, self.now);
        }
        self.may_have_missed_cancels = old.may_have_missed_cancels;
        self.load(image);
    }

    /// Takes the entry after the image, or after the last one.
    pub fn follow(&mut self, entry: &Entry) {
        self.unjudged.correct_clock(entry.moment.time);
        self.set_time(entry.moment.time);
        for event in &entry.events {
            self.apply(event);
        }
        self.heard.forget(entry.moment.time);
        self.forget_sweeps();
        self.unmatched.append(&mut self.blocked);
        self.run();
        self.open_deferred();
        self.answer_judged_sets();
    }

    pub fn set_credit(&mut self, credit: Credit) {
        if self.credit.refusal.is_some() && credit.refusal.is_none() {
            self.unpark();
            self.await_all_makers();
        }
        self.credit = credit;
        self.unmatched.append(&mut self.blocked);
        self.run();
    }

    fn load(&mut self, image: &Image) {
        self.unjudged.set_clock(image.moment.time);
        image.timers.iter().for_each(|timer| self.set_timer(timer));
        self.orders.reserve(image.rows.len());
        let mut rows = Vec::from_iter(&image.rows);
        rows.sort_by_cached_key(|row| row.place);
        rows.iter().for_each(|row| self.learn(row));
        // An image does not say whether a least value is older than an order's last fill.
        let with_least = image.rules.iter().filter(|rules| rules.least.is_some());
        let with_least = BTreeSet::from_iter(with_least.map(|rules| rules.market.pair()));
        self.spare_remainders(|order| with_least.contains(&order.pair()));
        for row in rows.iter().filter(|row| row.is_triggered) {
            let id = row.ticket.row_id();
            if let Some(rank) = row.place_of_trigger().map(Rank::logged) {
                self.last_rank = self.last_rank.max(rank);
                self.change(id, |order| order.trigger_rank = Some(rank));
            } else if row.progress.fills == 0 {
                // It may still be waiting to enter.
                self.note_trigger(id);
            }
        }
        self.run();
    }

    fn apply(&mut self, event: &Event) {
        match event {
            Event::Answer(Answer::Open(row)) => self.learn(row),
            Event::Answer(Answer::Ended(ended)) => {
                let id = RowId::of(&ended.trader, ended.id);
                if ended.cause == Cause::Replaced {
                    self.hand_down(id);
                }
                self.note_end(id, ended.cause);
                self.remember_end(id);
                self.remember_rest(id, ended.cause);
                self.forget(id);
            }
            Event::Answer(Answer::Declined { trader, id, ticket, reason: Decline::Overtaken }) => {
                self.hold_for_replacement(RowId::of(trader, *id), ticket)
            }
            Event::Answer(Answer::Replied { trader, nonce, reply }) => {
                self.judge_sweep(*trader, *nonce, reply)
            }
            Event::Answer(_) | Event::Moved { .. } => {}
            Event::Traded(trade) => {
                self.count_before_set(trade);
                self.count(&trade.maker);
                self.count(&trade.taker);
            }
            // The two would otherwise meet again and again.
            Event::FillRefused { culprit: Some(id), fault } if *fault != FillFault::Unavailable => {
                if self.orders.get(id).is_some_and(|order| order.is_confirmed()) {
                    self.end(*id, Cause::Unfillable);
                }
            }
            Event::FillRefused { .. } => {}
            Event::Triggered(id) => self.note_trigger(*id),
            Event::Judged { term, next } => {
                while let Some(leadership) =
                    self.leadership.as_mut().filter(|led| led.term == *term)
                    && let Some(pending) = leadership.pop_judged(*next)
                {
                    self.watch.log_heard = self.now;
                    self.conclude(pending);
                }
            }
            Event::Claimed { term, member, .. } => {
                let is_own = *member == self.member;
                self.step_down(is_own);
                if is_own {
                    self.lead(*term);
                }
            }
            Event::Break => {
                // It may have lost fills.
                self.ended_quotes = Default::default();
                self.step_down(false);
                self.change_all(in_rank_order(self.orders.values().map(Box::as_ref)), |order| {
                    order.is_suspended = true
                });
            }
            Event::Resumed => {
                let suspended =
                    self.orders.values().map(Box::as_ref).filter(|order| order.is_suspended);
                let suspended = in_rank_order(suspended);
                let awaited = suspended.iter().filter(|id| self.needs_owner(&self.orders[id]));
                self.await_orders(awaited.copied().collect());
                self.change_all(suspended, |order| order.is_suspended = false)
            }
            Event::Timer(timer) => self.set_timer(timer),
            Event::Rules(rules) => {
                let pair = rules.market.pair();
                let before = self.rules.insert(pair, *rules);
                if let Some(queue) = self.queues.get_mut(&pair) {
                    queue.rules = *rules;
                    // What its fills in flight leave of an order may have become too small.
                    self.marked.extend(queue.listed.iter().flatten().map(|listing| listing.id));
                }
                if before.and_then(|before| before.least) != rules.least {
                    self.spare_remainders(|order| order.pair() == pair);
                }
                if before.is_some_and(|before| before.halted) && !rules.halted {
                    self.await_halted_quotes(pair);
                }
                self.unpark();
                self.await_makers(pair);
            }
            Event::Chain(chain) => self.chain = chain.clone(),
        }
    }

    /// Takes a row that has opened, or that the log has shown again.
    fn learn(&mut self, row: &Row) {
        if row.ticket.exchange != self.exchange {
            return;
        }
        let id = row.ticket.row_id();
        if self.orders.get(&id).is_some_and(|order| order.ticket_hash != row.ticket_hash) {
            self.forget(id);
        }
        if !self.orders.contains_key(&id) {
            let Ok(mut order) = Order::new(row.ticket, row.ticket_hash, 0) else { return };
            // A standby lists it at once, and so has little left to do when it takes over.
            order.has_entered |= self.leadership.is_none();
            order.is_announced = self.leadership.is_none();
            if self.heard.covers(&id, &row.ticket) {
                order.cancel();
            }
            self.add(order);
        }
        if let Some(number) = self.orders[&id].unconfirmed.and_then(|state| state.matched_by) {
            self.confirm_match(number);
        }
        self.last_rank = self.last_rank.max(Rank::logged(row.place));
        if !self.orders[&id].is_confirmed() {
            self.end_arrival(id);
            let now = self.watch.reading;
            self.change(id, |order| order.staged_at = now);
            if let Some(old) = row.ticket.replaces {
                let old = RowId::of(&row.ticket.trader, old);
                self.hand_absence_on(old, id);
                if row.ticket.stop.is_some_and(|stop| self.ended_stop == Some((old, stop))) {
                    self.change(id, |order| order.inherits_trigger = true);
                    self.tended.insert(id);
                }
            }
        }
        self.change(id, |order| order.confirm(row));
    }

    fn remember_end(&mut self, id: RowId) {
        let Some(order) = self.orders.get(&id) else { return };
        let has_fired = order.is_triggered || order.inherits_trigger;
        self.ended_stop = order.ticket.stop.filter(|_| has_fired).map(|stop| (id, stop));
        if order.ticket.is_quote {
            self.ended_quotes.add(id, order.logged.size);
        }
    }

    /// Drops an order that has ended, or that never opened. The fills of a false taker go back to
    /// their makers at once, as the next taker may be confirmed before they are judged.
    fn forget(&mut self, id: RowId) {
        let unconfirmed = self.remove(id).and_then(|order| order.unconfirmed);
        if let Some(number) = unconfirmed.and_then(|state| state.matched_by)
            && let Some(pending) = self.leadership.as_mut().and_then(|led| led.withdraw(number))
        {
            self.conclude(pending);
        }
    }

    fn hold_for_replacement(&mut self, id: RowId, ticket_hash: &TicketHash) {
        let order = self.orders.get(&id).filter(|order| order.ticket_hash == *ticket_hash);
        if let Some(ticket) = order.map(|order| order.ticket)
            && let Some(old) = ticket.replaces
        {
            let until = self.now + REPLACEMENT_HOLD;
            self.change(RowId::of(&ticket.trader, old), |order| {
                (order.held_until, order.was_overtaken) = (until, true)
            });
        }
    }

    /// A quote that was stated again during a halt was refused, and its desk keeps trying.
    fn await_halted_quotes(&mut self, pair: Pair) {
        let halted = Some(OffBook::Misfit(Misfit::Halted));
        let is_awaited = |order: &&Order| order.pair() == pair && order.off_book == halted;
        self.await_orders(in_rank_order(self.tended_orders().filter(is_awaited)));
    }

    fn note_trigger(&mut self, id: RowId) {
        self.last_rank = self.last_rank.next();
        let rank = self.last_rank;
        self.change(id, |order| (order.is_triggered, order.trigger_rank) = (true, Some(rank)));
    }

    fn count(&mut self, fill: &OrderFill) {
        self.change(RowId::of(&fill.trader, fill.id), |order| order.count(&fill.after));
    }

    fn set_timer(&mut self, timer: &Timer) {
        let timers = &mut self.traders.entry(timer.trader).or_default().timers;
        match timer.deadline {
            Some(deadline) => timers.insert(timer.name, deadline),
            None => timers.remove(&timer.name),
        };
        self.review_trader(timer.trader);
    }

    /// Undoes what the book assumed of a command that has been judged, or never will be.
    fn conclude(&mut self, pending: Pending) {
        match pending {
            Pending::Nothing => {}
            Pending::Open { order, replaces } => {
                if let Some(old) = replaces {
                    self.change(old, |old| old.replacements = old.replacements.saturating_sub(1));
                }
                if let Some((id, ticket_hash)) = order
                    && let Some(order) = self.orders.get(&id)
                    && order.ticket_hash == ticket_hash
                    && !order.is_confirmed()
                {
                    self.forget(id);
                }
            }
            Pending::Match(reservation) => self.release(&reservation),
            Pending::Trigger(id) => self.change(id, |order| order.is_triggering = false),
            Pending::Closing(ids) => {
                for id in ids {
                    self.change(id, |order| order.closings = order.closings.saturating_sub(1));
                }
            }
            Pending::Pause(key, scope) => {
                if let Some(trader) = self.traders.get_mut(&key)
                    && let Some(at) = trader.pauses.iter().position(|paused| *paused == scope)
                {
                    trader.pauses.swap_remove(at);
                }
                self.mark_trader(&key, scope);
                self.review_trader(key);
            }
        }
    }

    /// Ends this member's term. Another leader may hear later settings and guards, so those stay
    /// only if the term that `continues` it is this member's too.
    fn step_down(&mut self, continues: bool) {
        let Some(leadership) = self.leadership.take() else { return };
        self.watch.roll = None;
        self.date_inherited();
        leadership.into_pending().for_each(|pending| self.conclude(pending));
        // It may have decided these after another member had taken over, or for fills that were lost.
        let is_stale = |order: &&Order| order.ending.is_some() && !order.is_cancelled;
        let stale = in_rank_order(self.tended_orders().filter(is_stale));
        self.change_all(stale, |order| order.ending = None);
        // Its owner states a quote again to each new term.
        self.unanswered.clear();
        if continues {
            return;
        }
        self.change_all(in_rank_order(self.tended_orders()), Order::forget_statements);
        let mut guarded = Vec::new();
        for (key, trader) in self.traders.iter_mut().filter(|(_, one)| !one.guards.is_empty()) {
            trader.guards.clear();
            guarded.push(*key);
        }
        guarded.into_iter().for_each(|key| self.review_trader(key));
    }

    fn lead(&mut self, term: Term) {
        let mut leadership = Leadership::new(term, self.now);
        leadership.guards_due = self.now + GUARD_LIFETIME;
        if std::mem::take(&mut self.may_have_missed_cancels) {
            leadership.matches_from = self.now + REPEATING;
        }
        self.alarms.insert((leadership.matches_from, Alarm::Markets));
        self.alarms.insert((leadership.guards_due, Alarm::Guards));
        self.leadership = Some(leadership);
        self.queues.values_mut().for_each(Queue::begin_term);
        self.inherit();
        self.ask_for_verdicts();
        self.await_all_makers();
    }

    /// Every market waits for this, so it looks at each quote once and stages few.
    fn inherit(&mut self) {
        let (mut awaited, mut unready, mut due) = (Vec::new(), Vec::new(), Vec::new());
        for order in self.tended_orders() {
            let is_ready = self.absences.get(&order.id).is_some_and(|it| it.is_inherited);
            if is_ready || self.needs_owner(order) {
                awaited.push(order.id);
                unready.extend((!is_ready).then_some(order));
            }
            due.extend((order.ending.is_some() || order.inherits_trigger).then_some(order));
        }
        let [unready, due] = [unready, due].map(|orders| in_rank_order(orders.into_iter()));
        self.await_orders(unready);
        self.marked.extend(due);
        let watch = &mut self.watch;
        watch.inherited_at = Some(watch.reading);
        if !awaited.is_empty() {
            watch.restating_until = watch.reading + AWAITED_MAX;
            watch.roll = Some((watch.reading + SHORT_WAIT, awaited));
            watch.has_called_roll = false;
        }
    }

    pub(crate) fn mark_unguarded(&mut self) {
        let unguarded = self.tended_orders().filter(|order| !self.is_guard_present(order));
        self.marked.extend(in_rank_order(unguarded));
    }

    /// Whether it cannot stand until its owner has spoken to this leader.
    pub(crate) fn needs_owner(&self, order: &Order) -> bool {
        order.is_unstated_quote() || !self.is_guard_present(order)
    }

    fn tended_orders(&self) -> impl Iterator<Item = &Order> {
        self.tended.iter().map(|id| &*self.orders[id])
    }

    fn change_all(&mut self, ids: Vec<RowId>, change: impl Fn(&mut Order)) {
        ids.into_iter().for_each(|id| self.change(id, &change));
    }
}

/// What the book does must not depend on hashing.
fn in_rank_order<'a>(orders: impl Iterator<Item = &'a Order>) -> Vec<RowId> {
    let mut ranked = Vec::from_iter(orders.map(|order| (order.rank, order.id)));
    ranked.sort_unstable();
    ranked.into_iter().map(|(_, id)| id).collect()
}
