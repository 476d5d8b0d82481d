//! Price-time priority, for every market at once.

use std::ops::Bound::{Excluded, Included, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{LimitOrder, Market, Rate, Side};
use veil_chain::persistent::Map;
use veil_protocol::Asset;

use super::Serial;

/// A market, whichever way round it is named. The lesser asset is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pair(Asset, Asset);

/// Where an order stands. Among those that give one asset of a pair, a lesser place goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub pair: Pair,
    gives: Asset,
    /// What it wants for each unit that it gives.
    pub wants: Rate,
    pub arrival: u64,
}

/// The orders that can be matched now.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Queue(Map<Place, Serial>);

impl Pair {
    pub const FIRST: Self = Self(Asset(0), Asset(0));
    pub const LAST: Self = Self(Asset(u16::MAX), Asset(u16::MAX));

    pub fn of(Market { base, quote }: Market) -> Self {
        Self(base.min(quote), base.max(quote))
    }

    /// Spreads markets over gateways. One market's matches build on each other, so they share one.
    pub fn route(self) -> u64 {
        u64::from(self.0.0) + u64::from(self.1.0)
    }

    pub fn assets(self) -> [Asset; 2] {
        [self.0, self.1]
    }
}

impl Place {
    pub fn new(order: &LimitOrder, arrival: u64) -> Self {
        let wants = if order.side == Side::Sell { order.price } else { order.price.inverse() };
        Self { pair: Pair::of(order.market), gives: order.assets().0, wants, arrival }
    }

    /// Whether each accepts the other's price. They must be on opposite sides of one market.
    pub fn crosses(&self, other: &Self) -> bool {
        other.wants <= self.wants.inverse()
    }

    pub fn gets(&self) -> Asset {
        if self.gives == self.pair.0 { self.pair.1 } else { self.pair.0 }
    }

    fn front(pair: Pair, gives: Asset) -> Self {
        let wants = Rate::new(1, u64::MAX.into()).expect("both terms are in range");
        Self { pair, gives, wants, arrival: 0 }
    }

    fn back(pair: Pair, gives: Asset) -> Self {
        Self { pair, gives, wants: Self::front(pair, gives).wants.inverse(), arrival: u64::MAX }
    }
}

impl Queue {
    pub fn insert(&mut self, place: Place, serial: Serial) {
        self.0.insert(place, serial);
    }

    pub fn remove(&mut self, place: &Place) {
        self.0.remove(place);
    }

    /// The orders that give one asset of `pair`, the best first.
    pub fn side(&self, pair: Pair, gives: Asset) -> impl Iterator<Item = (Place, Serial)> {
        let side = self.0.range(Place::front(pair, gives)..=Place::back(pair, gives));
        side.map(|(place, serial)| (*place, *serial))
    }

    /// The best order on the other side, if `taker` accepts its price.
    pub fn best_for(&self, taker: &Place) -> Option<Serial> {
        let (best, serial) = self.side(taker.pair, taker.gets()).next()?;
        taker.crosses(&best).then_some(serial)
    }

    /// The best order on some side of the first market after `pair`.
    pub fn first_after(&self, pair: Option<Pair>) -> Option<(Pair, Serial)> {
        let from = match pair {
            Some(pair) => Excluded(Place::back(pair, pair.1)),
            None => Included(Place::front(Pair::FIRST, Pair::FIRST.0)),
        };
        self.0.range((from, Unbounded)).next().map(|(place, serial)| (place.pair, *serial))
    }
}
