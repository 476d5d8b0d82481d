//! The prices that a market shows.
//!
//! A market order takes its bound from them, and then waits for any price that is awaited. So a worse
//! price is not shown meanwhile.

use veil_market::{Pair, Prices, Rate, Size, Sizes};

use crate::book::Book;
use crate::order::Order;
use crate::queue::{Absence, Outlook, Queue, Weight};

impl Book {
    /// The best prices of [`Pair::market`]. Only the leader's are whole, as only it has the quotes.
    pub fn prices(&self, pair: Pair) -> Prices {
        let Some(queue) = self.queues.get(&pair) else { return Prices::default() };
        let uncrossed = |listed: [Option<Rate>; 2]| {
            let [ask, bid] = [0, 1].map(|side| self.best_shown(pair, queue, side, listed[side]));
            let bid = bid.map(Rate::inverse);
            bid.zip(ask).is_none_or(|(bid, ask)| bid < ask).then_some((bid, ask))
        };
        let prices = uncrossed([0, 1].map(|side| queue.best_confirmed(side).map(|it| it.wants)))
            .or_else(|| uncrossed([0, 1].map(|side| self.best_at_rest(pair, queue, side))));
        // An order is about to be replaced, or a new leader is about to match.
        let Some((bid, ask)) = prices else { return queue.shown };
        let at = |side, price: Option<Rate>| {
            price.map_or(Size::default(), |price| queue.sizes.at(side, price))
        };
        Prices { bid, ask, sizes: Sizes { bid: at(1, bid), ask: at(0, ask) } }
    }

    pub(crate) fn take_prices(&mut self) -> Vec<(Pair, Prices)> {
        let mut changed = Vec::new();
        self.unshown.sort_unstable();
        for at in 0..self.unshown.len() {
            let pair = self.unshown[at];
            let prices = self.prices(pair);
            let Some(queue) = self.queues.get_mut(&pair) else { continue };
            queue.is_unshown = false;
            if std::mem::replace(&mut queue.shown, prices) != prices && self.leadership.is_some() {
                changed.push((pair, prices));
            }
            if queue.is_empty() {
                self.queues.remove(&pair);
            }
        }
        self.unshown.clear();
        changed
    }

    /// What is left of a taker crosses its makers until the log has judged those fills. It may have
    /// replaced the best order, so its side gets no worse meanwhile.
    fn best_at_rest(&self, pair: Pair, queue: &Queue, side: usize) -> Option<Rate> {
        let best = queue.best_confirmed(side)?;
        let rests = |order: &Order| order.is_confirmed() && order.takings == 0;
        let before = queue.last_shown(side).filter(|_| !rests(&self.orders[&best.id]));
        self.best(pair, side, rests).map(|it| it.wants).into_iter().chain(before).min()
    }

    /// What the best order of a `side` wants. `None` if there is none, or if nobody knows yet.
    fn best_shown(
        &self,
        pair: Pair,
        queue: &Queue,
        side: usize,
        listed: Option<Rate>,
    ) -> Option<Rate> {
        let beats_listed = |wants: &Rate| listed.is_none_or(|listed| *wants < listed);
        let better =
            self.absent(pair, side, Weight::Awaited).take_while(|it| beats_listed(&it.wants));
        // An owner that has taken its price away must not see it again.
        let is_taken_away = |it: &Absence| {
            it.outlook == Outlook::Withdrawn
                || self.orders.get(&it.listing.id).is_some_and(|order| self.is_paused(order))
        };
        let mut awaited = better.map(|it| &self.absences[&it.id]).filter(|it| !is_taken_away(it));
        match self
            .leadership
            .as_ref()
            .and_then(|_| awaited.next())
            .filter(|_| self.hindrance(pair).is_none())
        {
            None => listed,
            Some(absence) if absence.was_shown => {
                // It may come back at a price that has never stood.
                let before = queue.last_shown(side)?;
                Some(before.max(absence.listing.wants)).filter(beats_listed).or(listed)
            }
            Some(_) => None,
        }
    }
}
