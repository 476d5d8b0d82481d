//! Moving an order within its signed limit. The chain stays as it is, so nothing is hashed or checked.

use veil_api::exchange::{LimitOrder, Misfit, Rejection, Repricing};
use veil_protocol::PublicKey;

use super::Engine;
use super::command::OrderKey;
use super::order::Standing;
use super::queue::Place;

impl Engine {
    /// Whether the order, open or ended, has had this revision or a later one.
    pub(super) fn has_made(&self, trader: PublicKey, repricing: &Repricing) -> bool {
        let key = OrderKey { trader, id: repricing.id };
        let open = self.book.get(&key).map(|order| order.revision);
        open.or_else(|| Some(self.ended.get(&key)?.revision)) >= Some(repricing.revision)
    }

    pub(super) fn reprice_whole(
        &mut self,
        trader: PublicKey,
        repricing: Repricing,
    ) -> Result<(), Rejection> {
        let order = self.book.get(&OrderKey { trader, id: repricing.id });
        if order.is_some_and(|it| it.ahead.left < it.order.size) {
            return Err(Rejection::Overtaken);
        }
        self.reprice(trader, repricing)
    }

    pub(super) fn reprice(
        &mut self,
        trader: PublicKey,
        Repricing { id, revision, price }: Repricing,
    ) -> Result<(), Rejection> {
        let serial = self.book.find(&OrderKey { trader, id }).ok_or(Rejection::Overtaken)?;
        let order = &self.book[serial];
        if order.ending.is_some() {
            return Err(Rejection::Overtaken);
        }
        let moved = order.chain.order.improved_to(price).ok_or(Rejection::BeyondLimit)?;
        let (from, is_queued) = (order.place, order.is_queued());
        if price == order.order.price {
            self.book[serial].revision = revision;
            return Ok(());
        }
        if let Some(rules) = self.rules(moved.market) {
            rules.check_price(&moved)?;
            if rules.is_dust(&LimitOrder { size: order.ahead.left, ..moved }) {
                return Err(Misfit::Least.into());
            }
        }
        if self.book.queue.best_for(&Place::new(&moved, 0)).is_some() {
            return Err(Rejection::WouldTake);
        }

        let to = Place::new(&moved, self.next_arrival());
        let order = &mut self.book[serial];
        (order.order.price, order.place, order.revision) = (price, to, revision);
        if order.standing != Standing::Matched {
            self.flow(to.pair).forget(from.arrival);
            self.make_wait(serial);
            self.match_waiting(to.pair);
        } else if is_queued {
            self.book.queue.shift(&from, &to);
            self.effects.markets.push(to.pair);
        }
        Ok(())
    }
}
