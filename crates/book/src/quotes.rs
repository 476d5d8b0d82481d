//! Quotes, whose prices and totals only the leader knows.

use veil_market::{FromExchange, LimitOrder, OffBook, OrderId, RowId, Set, Setting};
use veil_protocol::PublicKey;

use crate::book::Book;
use crate::order::{Order, Statement};
use crate::queue::Listing;

impl Book {
    /// States a quote of the signed-in `trader`. A refused `Set` still takes the old price away.
    pub(crate) fn set(&mut self, trader: PublicKey, set: Set) {
        let id = RowId::of(&trader, set.id);
        let result = match self.orders.get(&id) {
            Some(order) if !order.ticket.is_quote || order.ending.is_some() => {
                Err(OffBook::NoSuchQuote)
            }
            Some(_) if set.revision == 0 => Err(OffBook::BeyondLimit),
            // A later revision has the last word, and its own result.
            Some(order) if set.revision < order.revision => return,
            Some(order) if set.revision == order.revision => order.off_book.map_or(Ok(()), Err),
            Some(order) => {
                let result = self.check_statement(order, &set);
                self.state(id, &set, result);
                result
            }
            None => Err(OffBook::NoSuchQuote),
        };
        let filled = self.orders.get(&id).map_or(0, |order| order.filled_at_revision);
        let Set { id, term, revision, .. } = set;
        self.notices.push((trader, FromExchange::Stated { id, term, revision, filled, result }));
    }

    /// Tells the trader's other devices how one of its quotes stands.
    pub(crate) fn look(&mut self, trader: PublicKey, id: OrderId) {
        let quote = self.orders.get(&RowId::of(&trader, id));
        let setting = quote.and_then(|quote| quote.setting.filter(|_| quote.off_book.is_none()));
        self.notices.push((trader, FromExchange::Seen(id, setting)));
    }

    /// Withdraws a quote's statement, and tells its owner. Its row stays.
    pub(crate) fn take_off_book(&mut self, id: RowId, reason: OffBook) {
        let Some(order) = self.orders.get_mut(&id) else { return };
        order.statement = None;
        order.off_book = Some(reason);
        self.marked.push(id);
        if let Some(leadership) = &self.leadership {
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
        rules.check_price(&stated)?;
        if set.until <= self.now {
            Err(OffBook::Expired)
        } else if rules.is_dust(&stated) {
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
            order.filled_at_revision = (order.logged + order.reserved + order.speculated).size;
            order.off_book = result.err();
            order.setting = Some(Setting { price: set.price, total: set.total });
            order.statement =
                (result.is_ok() && set.total > order.logged.size).then_some(statement);
        });
    }
}
