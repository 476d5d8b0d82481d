//! Making matches.
//!
//! A match builds on the ones before it without waiting for their receipts, so one order can fill
//! many times in a round trip. No order is ever passed over: each meeting makes a fill or stops one
//! of the two. So the book is never crossed, and the work is in proportion to what happens.

use std::time::Duration;

use veil_api::exchange::{Ending, Kind};
use veil_protocol::Unavailable;

use super::command::Swap;
use super::deal::{Deal, Obstacle, TAKER};
use super::flow::{Flow, Match};
use super::order::Standing;
use super::queue::Pair;
use super::{Engine, Serial};

const DOUBT_RETRY: Duration = Duration::from_secs(1);

impl Engine {
    pub(super) fn match_waiting(&mut self, pair: Pair) {
        let flow = self.flow(pair);
        if flow.draining && !flow.in_flight.is_empty() {
            return;
        }
        if std::mem::take(&mut flow.draining) {
            self.put_back(pair);
        }
        while let Some((_, serial)) = self.flow(pair).waiting.pop_first() {
            self.take(serial);
        }
        if self.flow(pair).is_idle() {
            self.flows.remove(&pair);
        }
    }

    pub(super) fn resume(&mut self, pair: Pair) {
        let flow = self.flow(pair);
        flow.paused = None;
        for serial in std::mem::take(&mut flow.held).into_values() {
            self.make_wait(serial);
        }
        self.match_waiting(pair);
    }

    /// Takes an order out of the queue, to be matched as if it had just arrived. It keeps its place.
    pub(super) fn make_wait(&mut self, serial: Serial) {
        let order = &mut self.book[serial];
        order.standing = Standing::Waiting;
        let place = order.place;
        self.book.queue.remove(&place);
        self.flow(place.pair).waiting.insert(place.arrival, serial);
    }

    pub(super) fn flow(&mut self, pair: Pair) -> &mut Flow {
        self.flows.entry(pair).or_default()
    }

    /// Returns the orders of refused matches to the book. Where it is then crossed, the later order
    /// arrives again, so that the earlier one is the maker.
    fn put_back(&mut self, pair: Pair) {
        for serial in self.flow(pair).waiting.values().copied().collect::<Vec<_>>() {
            let is_paused = self.is_order_paused(serial);
            let order = &mut self.book[serial];
            (order.ahead, order.stop) = (order.receipted, None);
            if order.may_rest() && !is_paused {
                let arrival = order.place.arrival;
                self.flow(pair).waiting.remove(&arrival);
                self.rest(serial);
            }
        }
        while let [Some(one), Some(other)] =
            pair.assets().map(|gives| self.book.queue.side(pair, gives).next())
            && one.0.crosses(other.0.wants)
        {
            self.make_wait(if one.0.arrival > other.0.arrival { one.1 } else { other.1 });
        }
    }

    /// Matches an order against those that rest, and rests what is left.
    fn take(&mut self, taker: Serial) {
        if self.is_order_paused(taker) {
            return self.set_aside(taker);
        }
        let place = self.book[taker].place;
        while let Some(maker) = self.book.queue.best_for(&place) {
            let order = &mut self.book[taker];
            if !order.can_fill() {
                if order.ahead.left > 0 {
                    order.stop.get_or_insert(Ending::OutOfLinks);
                }
                break;
            }
            if self.is_in_doubt() {
                let refusal = Unavailable::Unreachable.retry_after(DOUBT_RETRY);
                self.flow(place.pair).paused.get_or_insert(refusal);
            }
            if let Some(ending) = self.reason_not_to_take(maker, taker) {
                self.book[taker].stop = Some(ending);
            } else if self.flow(place.pair).paused.is_some() {
                self.book[taker].standing = Standing::Held;
                self.flow(place.pair).held.insert(place.arrival, taker);
                return self.close_if_over(taker);
            } else {
                self.meet([maker, taker]);
            }
        }
        self.own_up_to_refusal(taker);
        self.rest(taker);
    }

    fn rest(&mut self, serial: Serial) {
        self.stop_if_dust(serial);
        let order = &mut self.book[serial];
        order.standing = Standing::Matched;
        if order.may_rest() {
            let place = order.place;
            self.book.queue.insert(place, serial);
        }
        self.close_if_over(serial);
    }

    fn reason_not_to_take(&self, maker: Serial, taker: Serial) -> Option<Ending> {
        let taker = &self.book[taker];
        if self.is_halted(taker.place.pair) {
            return Some(Ending::Halted);
        }
        if self.book[maker].key.trader == taker.key.trader && !taker.self_trade {
            return Some(Ending::SelfTrade);
        }
        match taker.order.kind {
            Kind::PostOnly => Some(Ending::WouldTake),
            Kind::ImmediateOrCancel => {
                self.flows.get(&taker.place.pair)?.paused.clone().map(Ending::Refused)
            }
            Kind::GoodTillTime => None,
        }
    }

    fn meet(&mut self, orders: [Serial; 2]) {
        let deal =
            |halvings| Deal::between(orders.map(|serial| &self.book[serial]), self.fee, halvings);
        let deal = deal(self.halvings(orders[TAKER])).or_else(|_| deal(0));
        match deal.and_then(|deal| self.check_links(orders, deal)) {
            Ok(deal) => self.send(orders, deal),
            Err(Obstacle(side, ending)) => self.book[orders[side]].stop = Some(ending),
        }
        let [maker, _] = orders;
        self.stop_if_dust(maker);
        if !self.book[maker].can_fill() {
            let place = self.book[maker].place;
            self.book.queue.remove(&place);
            self.close_if_over(maker);
        }
    }

    fn send(&mut self, orders: [Serial; 2], deal: Deal) {
        let legs = orders.map(|serial| self.book[serial].leg());
        let parties = orders.map(|serial| self.book[serial].party(self.book[serial].in_flight));
        for (serial, after) in orders.into_iter().zip(deal.after) {
            let order = &mut self.book[serial];
            order.ahead = after;
            order.in_flight += 1;
            if after.left > 0 && order.is_remnant() {
                order.stop = Some(order.too_small());
            }
        }
        let taker = &mut self.book[orders[TAKER]];
        taker.taking += 1;
        // With its legs swapped, an action that was refused for good is a new one.
        let (pair, first) = (taker.place.pair, usize::from(taker.refused_before));
        self.matches += 1;
        let made = Match { number: self.matches, orders, legs, deal, first, answer: None };
        let parties = Some([parties[first], parties[1 - first]]);
        self.effects.swaps.push(Swap { parties, ..made.swap(pair) });
        self.flow(pair).in_flight.push_back(made.into());
    }
}
