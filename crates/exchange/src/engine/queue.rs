//! Price-time priority, for every market at once.

use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{LimitOrder, Market, Rate, Side};
use veil_chain::persistent::Map;
use veil_protocol::Asset;

use super::Serial;

/// A market, whichever way round it is named. The lesser asset is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Pair(Asset, Asset);

/// Where an order stands. Among those that give one asset of a pair, the one that wants less goes
/// first, and then the one that arrived first.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub pair: Pair,
    gives: Asset,
    /// What it wants for each unit that it gives.
    pub wants: Rate,
    pub arrival: u64,
}

/// The orders that can be matched now, by their market and the asset that they give.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Queue(Map<(Pair, Asset), Map<(Rate, u64), Serial>>);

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

    /// Whether it and an order on the other side accept each other's prices.
    pub fn crosses(&self, others_wants: Rate) -> bool {
        others_wants <= self.wants.inverse()
    }

    pub fn gets(&self) -> Asset {
        if self.gives == self.pair.0 { self.pair.1 } else { self.pair.0 }
    }
}

impl Queue {
    pub fn insert(&mut self, place: Place, serial: Serial) {
        self.0
            .entry((place.pair, place.gives))
            .or_default()
            .insert((place.wants, place.arrival), serial);
    }

    pub fn remove(&mut self, place: &Place) {
        let Some(side) = self.0.get_mut(&(place.pair, place.gives)) else { return };
        side.remove(&(place.wants, place.arrival));
        if side.is_empty() {
            self.0.remove(&(place.pair, place.gives));
        }
    }

    /// Moves a queued order along its side.
    pub fn shift(&mut self, from: &Place, to: &Place) {
        let side = self.0.get_mut(&(from.pair, from.gives)).expect("the order is queued");
        let serial = side.remove(&(from.wants, from.arrival)).expect("the order is queued");
        side.insert((to.wants, to.arrival), serial);
    }

    /// The orders that give one asset of `pair`, the best first.
    pub fn side(&self, pair: Pair, gives: Asset) -> impl Iterator<Item = (Place, Serial)> {
        let side = self.0.get(&(pair, gives)).into_iter().flat_map(|side| side.iter());
        side.map(move |(&(wants, arrival), &serial)| {
            (Place { pair, gives, wants, arrival }, serial)
        })
    }

    /// The best order on the other side, if `taker` accepts its price.
    pub fn best_for(&self, taker: &Place) -> Option<Serial> {
        let &((wants, _), serial) = self.0.get(&(taker.pair, taker.gets()))?.get_min()?;
        taker.crosses(wants).then_some(serial)
    }

    /// The best order on some side of the first market after `pair`.
    pub fn first_after(&self, pair: Option<Pair>) -> Option<(Pair, Serial)> {
        let from = pair.map_or(Unbounded, |pair| Excluded((pair, pair.1)));
        let ((pair, _), side) = self.0.range((from, Unbounded)).next()?;
        Some((*pair, side.get_min()?.1))
    }
}
