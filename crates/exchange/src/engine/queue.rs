//! Price-time priority, for every market at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veil_api::exchange::{LimitOrder, Market, Rate, Side};
use veil_protocol::Asset;

/// Names an open order inside the engine, whoever owns it. Once it has closed, another gets it.
pub type Serial = usize;

/// A market, whichever way round it is named. The lesser asset is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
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

/// By what they want, and then by arrival.
type Ranking = BTreeMap<(Rate, u64), Serial>;

/// The orders that can be matched now.
#[derive(Default, PartialEq)]
pub struct Queue {
    /// Of each market, the orders that give its lesser asset and those that give its greater.
    sides: HashMap<Pair, [Ranking; 2]>,
    markets: BTreeSet<Pair>,
}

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

    fn side(&self) -> usize {
        usize::from(self.gives != self.pair.0)
    }
}

impl Queue {
    pub fn insert(&mut self, place: Place, serial: Serial) {
        let sides = self.sides.entry(place.pair).or_insert_with(|| {
            self.markets.insert(place.pair);
            Default::default()
        });
        sides[place.side()].insert((place.wants, place.arrival), serial);
    }

    pub fn remove(&mut self, place: &Place) {
        let Some(sides) = self.sides.get_mut(&place.pair) else { return };
        sides[place.side()].remove(&(place.wants, place.arrival));
        if sides.iter().all(BTreeMap::is_empty) {
            self.sides.remove(&place.pair);
            self.markets.remove(&place.pair);
        }
    }

    /// Moves a queued order along its side.
    pub fn shift(&mut self, from: &Place, to: &Place) {
        let side = &mut self.sides.get_mut(&from.pair).expect("the order is queued")[from.side()];
        let serial = side.remove(&(from.wants, from.arrival)).expect("the order is queued");
        side.insert((to.wants, to.arrival), serial);
    }

    /// The orders that give one asset of `pair`, the best first.
    pub fn side(&self, pair: Pair, gives: Asset) -> impl Iterator<Item = (Place, Serial)> {
        let side = self.sides.get(&pair).map(|sides| &sides[usize::from(gives != pair.0)]);
        let place = move |(wants, arrival)| Place { pair, gives, wants, arrival };
        side.into_iter().flatten().map(move |(&rank, &serial)| (place(rank), serial))
    }

    /// The best order on the other side, if `taker` accepts its price.
    pub fn best_for(&self, taker: &Place) -> Option<Serial> {
        let (&(wants, _), &serial) =
            self.sides.get(&taker.pair)?[1 - taker.side()].first_key_value()?;
        taker.crosses(wants).then_some(serial)
    }

    /// The best order on some side of each market after `pair`.
    pub fn markets_after(&self, pair: Option<Pair>) -> impl Iterator<Item = Serial> {
        let markets = self.markets.range((pair.map_or(Unbounded, Excluded), Unbounded));
        markets
            .filter_map(|pair| self.sides[pair].iter().flatten().next())
            .map(|(_, serial)| *serial)
    }
}
