//! Price-time priority, as release 0.2.0 kept it: a book for each way of naming a market.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{LimitOrder, Market, Rate, Side};

use crate::engine::OrderKey;

/// Where an order stands. On either side of a market, a lesser place goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Place {
    market: Market,
    side: Side,
    /// What it wants for each unit that it gives.
    wants: Rate,
    pub arrival: u64,
}

/// The orders that can be matched now.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Queue(BTreeMap<Place, OrderKey>);

impl Place {
    pub fn new(order: &LimitOrder, arrival: u64) -> Self {
        let LimitOrder { market, side, price, .. } = *order;
        let wants = if side == Side::Sell { price } else { price.inverse() };
        Self { market, side, wants, arrival }
    }

    fn front(market: Market, side: Side) -> Self {
        let wants = Rate::new(1, u64::MAX.into()).expect("both terms are in range");
        Self { market, side, wants, arrival: 0 }
    }

    /// The last place on the other side whose price this one accepts.
    fn reach(&self) -> Self {
        let (side, wants) = (self.side.opposite(), self.wants.inverse());
        Self { market: self.market, side, wants, arrival: u64::MAX }
    }
}

impl Queue {
    pub fn insert(&mut self, place: Place, key: OrderKey) {
        self.0.insert(place, key);
    }

    pub fn remove(&mut self, place: &Place) {
        self.0.remove(place);
    }

    /// The orders whose prices `taker` accepts, the best first, leaving out those up to `after`.
    pub fn crossing(
        &self,
        taker: &Place,
        after: Option<Place>,
    ) -> impl Iterator<Item = (Place, OrderKey)> {
        let front = Place::front(taker.market, taker.side.opposite());
        let range = (after.map_or(Included(front), Excluded), Included(taker.reach()));
        self.0.range(range).map(|(place, key)| (*place, *key))
    }

    /// Every order of `market` whose price some order on the other side accepts.
    pub fn crossed(&self, market: Market) -> Vec<OrderKey> {
        let best = [Side::Buy, Side::Sell].map(|side| self.best(market, side));
        let crossed = best.iter().flatten().flat_map(|best| self.crossing(best, None));
        crossed.map(|(_, key)| key).collect()
    }

    fn best(&self, market: Market, side: Side) -> Option<Place> {
        let (first, _) = self.0.range(Place::front(market, side)..).next()?;
        (first.market == market && first.side == side).then_some(*first)
    }
}
