//! Holding an order still while its trader prepares what is to replace it. It stays open meanwhile,
//! so whatever cancels it also stops its replacement.

use veil_api::exchange::PAUSE;

use super::command::OrderKey;
use super::order::Standing;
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
