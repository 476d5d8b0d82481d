//! Holding an order still while its trader prepares what is to replace it. It stays open meanwhile,
//! so whatever cancels it also stops its replacement.

use veil_api::exchange::{OrderId, PAUSE};
use veil_protocol::PublicKey;

use super::command::OrderKey;
use super::order::Standing;
use super::queue::Pair;
use super::{Engine, Serial};

impl Engine {
    /// An order that is about to end, or one too many of its trader's, goes on as it was.
    pub(super) fn pause(&mut self, key: OrderKey) {
        self.effects.touched.push(key);
        let Some(serial) = self.book.find(&key).filter(|it| self.book[*it].may_rest()) else {
            return;
        };
        let until = self.clock.now() + PAUSE.as_millis() as u64;
        // One that waits has refused matches to undo first.
        if self.pauses.set(key.timer(), Some(until), true).is_ok()
            && self.book[serial].standing != Standing::Waiting
        {
            self.set_aside(serial);
        }
    }

    /// It arrives again, so that a pause cannot be used to end or take the orders that came meanwhile
    /// at other prices than theirs.
    pub(super) fn resume_order(&mut self, key: OrderKey) {
        self.effects.touched.push(key);
        self.pauses.stop(key.timer());
        let paused = self.book.find(&key).filter(|it| self.book[*it].standing == Standing::Paused);
        if let Some(serial) = paused {
            self.make_wait(serial);
            self.match_waiting(self.book[serial].place.pair);
        }
    }

    pub(super) fn end_pauses_due_by(&mut self, now: u64) {
        while let Some(timer @ (trader, id)) = self.pauses.first_due(now) {
            let key = OrderKey { trader, id: OrderId(id) };
            let deadline =
                self.book.get(&key).filter(|it| it.ending.is_none()).map(|it| it.deadline);
            // Without room, a late replacement is only rejected.
            let _ = self.lapsed.set(timer, deadline, false);
            self.resume_order(key);
        }
        while let Some(timer) = self.lapsed.first_due(now) {
            self.lapsed.stop(timer);
        }
    }

    /// The deadline of an order that has ended after so many `fills`, only because its trader spent
    /// its note for a replacement and then took too long.
    pub(super) fn late_replacement(&self, key: OrderKey, fills: Option<u32>) -> Option<u64> {
        self.lapsed
            .due(key.timer())
            .filter(|_| fills.is_some() && self.ended.get(&key).map(|it| it.report.fills) == fills)
    }

    pub(super) fn forget_lapsed(&mut self, trader: PublicKey, pair: Option<Pair>) {
        for timer @ (_, id) in Vec::from_iter(self.lapsed.of(trader)) {
            let key = OrderKey { trader, id: OrderId(id) };
            let market = self.ended.get(&key).map(|it| it.report.order.market);
            let market = market.or(self.book.get(&key).map(|it| it.order.market));
            if pair.is_none() || pair == market.map(Pair::of) {
                self.lapsed.stop(timer);
            }
        }
    }

    pub(super) fn is_order_paused(&self, serial: Serial) -> bool {
        self.pauses.due(self.book[serial].key.timer()).is_some()
    }

    pub(super) fn set_aside(&mut self, serial: Serial) {
        let place = self.book[serial].place;
        self.book[serial].standing = Standing::Paused;
        self.book.queue.remove(&place);
        if let Some(flow) = self.flows.get_mut(&place.pair) {
            flow.forget(place.arrival);
        }
        self.close_if_over(serial);
    }
}
