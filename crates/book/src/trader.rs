//! What holds for all of one trader's orders.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use veil_market::{GuardId, Pair, RowId, Time};

/// Matching stops this long before a deadline or a timer, so that the log need refuse no fill for it.
pub const DEADLINE_MARGIN: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Trader {
    orders: BTreeSet<(Pair, RowId)>,
    /// How many of them each market has.
    counts: BTreeMap<Pair, usize>,
    /// The deadline of each timer, by its name.
    pub timers: BTreeMap<u64, Time>,
    /// Until when each guard is present, as heard in this term.
    pub guards: BTreeMap<GuardId, Time>,
    /// The scope of each request in flight that may end its orders. `None` is every market.
    pub pauses: Vec<Option<Pair>>,
    /// Whether one of its timers is about to fire.
    pub is_timing_out: bool,
    pub alarm: Option<Time>,
}

impl Trader {
    pub fn add(&mut self, pair: Pair, id: RowId) {
        *self.counts.entry(pair).or_default() += usize::from(self.orders.insert((pair, id)));
    }

    pub fn remove(&mut self, pair: Pair, id: RowId) {
        let count = self.counts.entry(pair).or_default();
        *count -= usize::from(self.orders.remove(&(pair, id)));
        if *count == 0 {
            self.counts.remove(&pair);
        }
    }

    pub fn order_count(&self, scope: Option<Pair>) -> usize {
        scope.map_or(self.orders.len(), |pair| self.counts.get(&pair).copied().unwrap_or(0))
    }

    /// Its orders in one market, or in all.
    pub fn orders(&self, scope: Option<Pair>) -> impl Iterator<Item = RowId> {
        let orders = match scope {
            Some(pair) => self.orders.range((pair, RowId([0; 16]))..=(pair, RowId([u8::MAX; 16]))),
            None => self.orders.range(..),
        };
        orders.map(|(_, id)| *id)
    }

    pub fn is_paused_in(&self, pair: Pair) -> bool {
        self.pauses.iter().any(|scope| scope.is_none_or(|paused| paused == pair))
    }

    /// When matching must stop for its first timer.
    pub fn timing_out_from(&self) -> Option<Time> {
        self.timers.values().min().map(|deadline| *deadline - DEADLINE_MARGIN)
    }

    pub fn is_idle(&self) -> bool {
        self.orders.is_empty()
            && self.timers.is_empty()
            && self.guards.is_empty()
            && self.pauses.is_empty()
    }
}
