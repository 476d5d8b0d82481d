//! How release 0.2.0 made matches, and took the operator's answers for them.

use std::ops::ControlFlow::{self, Break, Continue};

use veil_api::exchange::{Ending, Fill, Kind};
use veil_protocol::{Breach, Leg, Receipt, Refusal};

use super::deal::Deal;
use super::engine::{Engine, Match};
use crate::engine::{OrderKey, posted_leg};

const TAKER: usize = 1;

impl Engine {
    pub(super) fn match_waiting(&mut self) {
        if self.draining && !self.in_flight.is_empty() {
            return;
        }
        if std::mem::take(&mut self.draining) {
            for key in self.waiting.values() {
                self.open.entry(*key).and_modify(|order| order.ahead = order.receipted);
            }
        }
        if self.paused.is_none() && !self.unsettled.is_empty() {
            self.requeue_crossed();
        }
        while let Some((_, key)) = self.waiting.pop_first() {
            self.take(key);
        }
    }

    /// Makes all orders that cross arrive again in their first order, so that the earlier is the maker.
    fn requeue_crossed(&mut self) {
        for key in self.waiting.values() {
            if self.open[key].may_rest() {
                self.queue.insert(self.open[key].place, *key);
            }
        }
        let markets = std::mem::take(&mut self.unsettled).into_iter();
        let crossed: Vec<_> = markets.flat_map(|market| self.queue.crossed(market)).collect();
        let waiting: Vec<_> = self.waiting.values().copied().collect();
        crossed.into_iter().chain(waiting).for_each(|key| self.make_wait(key));
    }

    /// Matches an order against those that rest, and rests what is left.
    fn take(&mut self, key: OrderKey) {
        let (place, mut passed) = (self.open[&key].place, None);
        while self.open[&key].can_fill() {
            let Some((next, maker)) = self.queue.crossing(&place, passed).next() else { break };
            passed = Some(next);
            if let Break(ending) = self.meet(maker, key) {
                self.order_mut(&key).ending = ending;
                break;
            }
        }
        let order = self.order_mut(&key);
        order.waiting = false;
        if order.may_rest() {
            self.queue.insert(place, key);
        }
        self.close_if_over(key);
    }

    /// Trades if the two can. Breaks if the taker must go no further, with its ending if it has one.
    fn meet(&mut self, maker: OrderKey, taker: OrderKey) -> ControlFlow<Option<Ending>> {
        if maker.trader == taker.trader {
            return Break(Some(Ending::SelfTrade));
        }
        let Some(deal) = Deal::between(&self.open[&maker], &self.open[&taker], self.rules.fee)
        else {
            return Continue(());
        };
        let order = self.open[&taker].chain.order;
        if order.kind == Kind::PostOnly {
            return Break(Some(Ending::WouldTake));
        }
        if let Some(refusal) = &self.paused {
            self.unsettled.insert(order.market);
            let ends = order.kind == Kind::ImmediateOrCancel;
            return Break(ends.then(|| Ending::Refused(refusal.clone())));
        }
        let unsigned = Ending::Refused(Breach::Unsigned.into());
        match (self.signed_leg(&maker), self.signed_leg(&taker)) {
            (Some(makers), Some(takers)) => self.send([maker, taker], [makers, takers], deal),
            (_, None) => return Break(Some(unsigned)),
            (None, _) => self.end(maker, unsigned),
        }
        Continue(())
    }

    /// Most links are never used, so each after the first is checked only when its turn comes.
    fn signed_leg(&self, key: &OrderKey) -> Option<Leg> {
        let order = &self.open[key];
        let leg = order.leg(self.rules.fee)?;
        (order.ahead.link == 0 || leg.signed.is_signed(&self.rules.chain)).then_some(leg)
    }

    fn send(&mut self, orders: [OrderKey; 2], legs: [Leg; 2], deal: Deal) {
        for (key, after) in orders.iter().zip(deal.after) {
            let order = self.order_mut(key);
            order.ahead = after;
            order.in_flight += 1;
            if !order.can_fill() {
                self.queue.remove(&self.open[key].place);
            }
        }
        let taker = self.order_mut(&orders[TAKER]);
        taker.taking += 1;
        // With its legs swapped, an action that was refused for good is a new one.
        let made = Match { orders, legs, deal, first: usize::from(taker.barred) };
        self.in_flight.push_back(made);
    }

    pub(super) fn answer(&mut self, answer: Result<Receipt, Refusal>) {
        let answered = self.in_flight.pop_front().expect("each match is answered once");
        match answer {
            Ok(receipt) => {
                (0..2).for_each(|side| self.lookup_allowance(&answered, side, receipt.clone()))
            }
            Err(refusal) => self.undo(&answered, refusal),
        }
        self.order_mut(&answered.orders[TAKER]).taking -= 1;
        for key in answered.orders {
            self.order_mut(&key).in_flight -= 1;
            self.close_if_over(key);
        }
    }

    fn lookup_allowance(&mut self, answered: &Match, side: usize, receipt: Receipt) {
        let (key, Deal { size, value, fills, after }) = (answered.orders[side], &answered.deal);
        let leg = posted_leg(&answered.legs[side], fills[side]);
        self.release_note(key);
        let order = self.order_mut(&key);
        let (index, fee) = (order.fills.len() as u32, fills[side].fee);
        let fill = Fill { order: key.id, index, size: *size, value: *value, fee, receipt, leg };
        (order.receipted, order.barred) = (after[side], false);
        order.fills.push(fill);
        if let Some(note) = order.note() {
            self.by_note.entry(note).or_insert(key);
        }
    }

    /// Ends the order at fault, if there is one. The other waits to be matched again.
    fn undo(&mut self, answered: &Match, refusal: Refusal) {
        self.draining = true;
        self.unsettled.insert(self.open[&answered.orders[TAKER]].chain.order.market);
        answered.orders.into_iter().for_each(|key| self.make_wait(key));
        let side_of = |leg: u8| usize::from(leg > 0) ^ answered.first;
        let taker = answered.orders[TAKER];
        match refusal {
            Refusal::Spent { leg } => self.end(answered.orders[side_of(leg)], Ending::NoteSpent),
            Refusal::UnknownNote { leg } => {
                let (key, after) =
                    (answered.orders[side_of(leg)], answered.deal.after[side_of(leg)]);
                // Otherwise the note is missing only because an earlier match was refused.
                if after.link == self.open[&key].receipted.link + 1 {
                    self.end(key, Ending::NoteSpent);
                }
            }
            Refusal::Expired { height } => self.expire(height),
            Refusal::Unavailable { .. } => self.paused = Some(refusal),
            Refusal::RefusedBefore if answered.first == 0 => self.order_mut(&taker).barred = true,
            _ => self.end(taker, Ending::Refused(refusal)),
        }
    }
}
