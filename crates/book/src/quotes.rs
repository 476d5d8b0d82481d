//! Quotes, whose prices and totals only the leader knows.

use veil_market::{
    Extension, FromExchange, LimitOrder, Misfit, OffBook, OrderId, RowId, Set, Setting, Trade,
};
use veil_protocol::PublicKey;

use crate::book::Book;
use crate::order::{Legacy, Order, Statement, next_row};
use crate::queue::Listing;
use crate::term::Unanswered;

impl Book {
    /// States a quote of the signed-in `trader`. A refused `Set` still takes the old price away.
    pub(crate) fn set(&mut self, trader: PublicKey, set: Set) {
        let id = RowId::of(&trader, set.id);
        let result = match self.orders.get(&id) {
            Some(order) if !order.ticket.is_quote || order.ending.is_some() => {
                Err(OffBook::NoSuchQuote)
            }
            // A delegate does not hear of a suspension, and would take its price for a standing one.
            Some(order) if order.is_suspended && set.total > 0 => Err(OffBook::NoSuchQuote),
            Some(_) if set.revision == 0 => Err(OffBook::BeyondLimit),
            // A later revision has the last word, and its own result.
            Some(order) if set.revision < order.revision => return,
            Some(order) if set.revision == order.revision => {
                if self.unanswered.contains_key(&id) {
                    return;
                }
                order.off_book.map_or(Ok(()), Err)
            }
            Some(order) => {
                let result = self.check_statement(order, &set);
                let leadership = self.leadership.as_ref().filter(|_| order.has_fills_in_flight());
                let fills = leadership.map_or(Vec::new(), |led| led.unjudged_fills_of(id));
                let is_early = !order.is_confirmed();
                let behind = self.verdicts_due_before_answer(order);
                self.state(id, &set, result);
                if is_early || !fills.is_empty() || behind > 0 {
                    let unanswered = Unanswered { trader, set, result, is_early, fills, behind };
                    self.unanswered.insert(id, unanswered);
                    return;
                }
                result
            }
            None => {
                let heir = next_row(&trader, set.id);
                let legacy = self.orders.get(&heir).and_then(|heir| heir.legacy);
                if let Some(legacy) = legacy.filter(|legacy| legacy.revision < set.revision) {
                    self.state_heir(heir, Legacy { revision: set.revision, ..legacy }, set);
                }
                Err(OffBook::NoSuchQuote)
            }
        };
        self.answer_set(trader, set, result);
    }

    /// The number below which the log must have judged all commands, or zero. An answer that waited
    /// only for real matches would show for free how far a false taker had got.
    fn verdicts_due_before_answer(&self, quote: &Order) -> u64 {
        let may_be_taken = quote.has_price() && self.arriving_across(quote).next().is_some();
        match &self.leadership {
            Some(leadership) if may_be_taken => leadership.next_number(),
            _ => self.unanswered.get(&quote.id).map_or(0, |earlier| earlier.behind),
        }
    }

    /// It moves nothing on the book, and the alarm at the earlier end only sets the next one.
    pub(crate) fn extend(&mut self, trader: PublicKey, extension: &Extension) {
        let Extension { id, revision, until } = *extension;
        let order = match self.orders.get_mut(&RowId::of(&trader, id)) {
            Some(order) => Some(order).filter(|order| order.revision == revision),
            None => self
                .orders
                .get_mut(&next_row(&trader, id))
                .filter(|heir| heir.legacy.is_some_and(|legacy| legacy.revision == revision)),
        };
        if let Some(statement) = order.and_then(|order| order.statement.as_mut()) {
            statement.until = statement.until.max(until);
        }
    }

    /// Comes before a replaced row is dropped. A quote's next row stands by the old one's settings
    /// for the round trip that its owner needs to hear of it and state it.
    pub(crate) fn hand_down(&mut self, id: RowId) {
        let is_live = |old: &&Order| old.ticket.is_quote && old.ending.is_none();
        let old = self.orders.get(&id).map(Box::as_ref).filter(is_live);
        let Some((old, term)) = old.zip(self.term()) else { return };
        let heir = next_row(&old.ticket.trader, old.ticket.id);
        let is_heir = |heir: &Order| {
            heir.is_unstated_quote()
                && heir.ticket.replaces == Some(old.ticket.id)
                && heir.is_alike(old)
        };
        if !self.orders.get(&heir).is_some_and(|heir| is_heir(heir)) {
            return;
        }
        let revision = old.legacy.map_or(old.revision, |legacy| legacy.revision);
        let legacy =
            Legacy { revision, filled: old.logged.size, fills_left: old.fills_left(old.logged) };
        match old.statement {
            Some(Statement { price, total, until }) => {
                let set = Set { id: old.ticket.id, term, revision, price, total, until };
                self.state_heir(heir, legacy, set);
            }
            None => self.change(heir, |heir| heir.legacy = Some(legacy)),
        }
    }

    /// Applies a `set` of the row before `heir`. It uses up none of the heir's own revisions.
    fn state_heir(&mut self, heir: RowId, legacy: Legacy, set: Set) {
        let order = &self.orders[&heir];
        let total = set.total.saturating_sub(legacy.filled).min(order.ticket.order.size);
        let set = Set { revision: 0, total, ..set };
        self.state(heir, &set, self.check_statement(order, &set));
        self.change(heir, |heir| heir.legacy = Some(legacy));
    }

    /// Counts a logged `trade` for its maker's latest `Set`, if it was matched before that came.
    /// The maker must not have counted it yet.
    pub(crate) fn count_before_set(&mut self, Trade { maker, taker, .. }: &Trade) {
        if self.unanswered.is_empty() {
            return;
        }
        let [id, taker] = [maker, taker].map(|fill| RowId::of(&fill.trader, fill.id));
        if let Some(Unanswered { fills, .. }) = self.unanswered.get_mut(&id)
            && let Some(at) = fills.iter().position(|(_, earlier)| *earlier == taker)
            && let Some(order) = self.orders.get_mut(&id)
        {
            fills.remove(at);
            order.filled_at_revision += maker.after.filled.saturating_sub(order.logged.size);
        }
    }

    /// Answers each `Set` whose `Open` and earlier matches have been judged.
    pub(crate) fn answer_judged_sets(&mut self) {
        let Some(leadership) = &self.leadership else { return };
        let judged = self.unanswered.extract_if(.., |id, Unanswered { fills, behind, .. }| {
            fills.retain(|(number, _)| leadership.awaits_match(*number));
            fills.is_empty()
                && leadership.has_judged_below(*behind)
                && self.orders.get(id).is_none_or(|order| order.is_confirmed())
        });
        for (id, Unanswered { trader, set, result, .. }) in Vec::from_iter(judged) {
            self.answer_set(trader, set, result);
            let off_book = self.orders.get(&id).and_then(|order| order.off_book);
            if let Some(reason) = off_book.filter(|_| result.is_ok()) {
                self.answer_set(trader, set, Err(reason));
            }
        }
    }

    fn answer_set(&mut self, trader: PublicKey, set: Set, result: Result<(), OffBook>) {
        let Set { id, term, revision, .. } = set;
        let (filled, result) = match self.orders.get(&RowId::of(&trader, id)) {
            Some(order) => (order.filled_at_revision, result),
            None => (0, Err(OffBook::NoSuchQuote)),
        };
        self.notices.push((trader, FromExchange::Stated { id, term, revision, filled, result }));
    }

    /// Tells the trader's other devices how one of its quotes stands.
    pub(crate) fn look(&mut self, trader: PublicKey, id: OrderId) {
        let quote = self.orders.get(&RowId::of(&trader, id));
        let setting = quote.and_then(|quote| quote.setting.filter(|_| quote.off_book.is_none()));
        self.notices.push((trader, FromExchange::Seen(id, setting)));
        self.announce_again(RowId::of(&trader, id));
    }

    /// Withdraws a quote's statement, and tells its owner. Its row stays.
    pub(crate) fn take_off_book(&mut self, id: RowId, reason: OffBook) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        order.statement = None;
        order.off_book = Some(reason);
        self.marked.push(id);
        if let Some(unanswered) = self.unanswered.get_mut(&id) {
            // A quote that would take as it opens has never stood.
            if unanswered.is_early && reason == OffBook::WouldTake {
                unanswered.result = Err(reason);
            }
        } else if let Some(leadership) = &self.leadership {
            let notice = FromExchange::Stated {
                id: order.ticket.id,
                term: leadership.term,
                revision: order.revision,
                filled: order.filled_at_revision,
                result: Err(reason),
            };
            self.notices.push((order.ticket.trader, notice));
        }
    }

    fn check_statement(&self, order: &Order, set: &Set) -> Result<(), OffBook> {
        let signed = order.ticket.order;
        let stated = signed.improved_to(set.price).filter(|_| set.total <= signed.size);
        let size = set.total.saturating_sub(order.logged.size);
        let stated = LimitOrder { size, ..stated.ok_or(OffBook::BeyondLimit)? };
        if size == 0 {
            return Ok(());
        }
        let rules = self.rules(order.pair()).ok_or(OffBook::NoSuchQuote)?;
        let is_new = !self.is_restated(order, set);
        if is_new || rules.halted {
            rules.check_price(&stated)?;
        }
        if set.until <= self.now {
            Err(OffBook::Expired)
        } else if is_new && order.is_off_lot(set.total, &rules) {
            Err(Misfit::Lot.into())
        } else if is_new && rules.is_dust(&stated) {
            Err(OffBook::TooSmall)
        } else if self.would_cross(order, set, Order::is_firm) {
            Err(OffBook::WouldTake)
        } else {
            Ok(())
        }
    }

    fn would_cross(&self, quote: &Order, set: &Set, counts: impl Fn(&Order) -> bool) -> bool {
        let listing = Listing { wants: quote.wants_at(set.price), ..quote.listing() };
        let Some(queue) = self.queues.get(&quote.pair()) else { return false };
        let others = queue.listed[1 - quote.side()].iter();
        others
            .take_while(|other| listing.crosses(other))
            .any(|other| counts(&self.orders[&other.id]))
    }

    /// A quote keeps its rank if it has the same price and is no larger.
    fn state(&mut self, id: RowId, set: &Set, result: Result<(), OffBook>) {
        self.last_rank = self.last_rank.next();
        let last_rank = self.last_rank;
        let has_crossed = self.would_cross(&self.orders[&id], set, |other| !other.is_confirmed());
        self.change(id, |order| {
            order.has_crossed = has_crossed;
            let own = order.statement.map(|statement| (statement, order.rank));
            let before = own.or(order.inherited.take());
            let kept = before.filter(|(old, _)| old.price == set.price && set.total <= old.total);
            let statement = Statement { price: set.price, total: set.total, until: set.until };
            order.rank = kept.map_or(last_rank, |(_, rank)| rank);
            order.revision = set.revision;
            order.legacy = None;
            order.filled_at_revision = order.logged.size;
            order.off_book = result.err();
            order.setting = Some(Setting { price: set.price, total: set.total });
            order.accepted =
                order.setting.filter(|_| result.is_ok() && set.total > 0).or(order.accepted);
            order.statement =
                (result.is_ok() && set.total > order.logged.size).then_some(statement);
        });
    }
}
