//! Filling a new engine with the book of an earlier release.

use veil_api::exchange::{Fill, Report};
use veil_protocol::{Height, Leg};

use super::Engine;
use super::command::OrderKey;
use super::deal::Deal;
use super::ended::EndedOrder;
use super::flow::{MAKER, Match};
use super::order::{OpenOrder, Standing};

impl Engine {
    /// Comes first. The orders' arrivals must be distinct, and at most `arrivals`.
    pub fn import_counters(&mut self, height: Height, arrivals: u64) {
        (self.height, self.arrivals) = (height, arrivals);
    }

    /// The order's deadline is worked out here.
    pub fn import_open(&mut self, order: OpenOrder) {
        let (place, standing, queued) = (order.place, order.standing, order.is_queued());
        let deadline = self.clock.now() + self.time_until(order.order.expiry);
        let serial = self.book.insert(OpenOrder { deadline, ..order });
        if queued {
            self.book.queue.insert(place, serial);
        }
        // The old book could be crossed, which is what the end of a drain sorts out.
        let flow = self.flow(place.pair);
        flow.draining = true;
        if standing == Standing::Waiting {
            flow.waiting.insert(place.arrival, serial);
        }
    }

    /// The oldest comes first.
    pub fn import_ended(&mut self, key: OrderKey, report: Report, fills: Vec<Fill>) {
        let (signature, renewable_until, revision, self_trade, adopted) = Default::default();
        self.ended.insert(
            key,
            EndedOrder { report, fills, signature, renewable_until, revision, self_trade, adopted },
        );
    }

    /// Comes after its orders, and after the matches before it.
    pub fn import_match(&mut self, keys: [OrderKey; 2], legs: [Leg; 2], deal: Deal, first: usize) {
        let orders = keys.map(|key| self.book.find(&key).expect("an order in flight is open"));
        self.matches += 1;
        let made = Match { number: self.matches, orders, legs, deal, first, answer: None };
        self.flow(self.book[orders[MAKER]].place.pair).in_flight.push_back(made);
    }

    pub fn finish_import(&mut self) {
        for pair in self.flows.keys().copied().collect::<Vec<_>>() {
            self.match_waiting(pair);
        }
        self.take_effects();
    }
}
