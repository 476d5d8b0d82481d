//! Each trader's rows, in the order of their ids.

use std::collections::BTreeMap;

use veil_index::HashIndex;
use veil_market::OrderId;
use veil_protocol::{PublicKey, hash_of};

use crate::pages::Pages;

/// Stands for a trader's key. Anyone can choose keys that are nearly alike, which would crowd an index.
pub type TraderHash = [u8; 16];

/// It has only the traders who have a row.
pub struct Traders<T> {
    numbers: HashIndex<TraderHash>,
    rows: Pages<BTreeMap<OrderId, T>>,
    free: Vec<u64>,
}

pub fn hash_trader(trader: &PublicKey) -> TraderHash {
    let hash = hash_of("veil/trader", trader);
    std::array::from_fn(|at| hash[at])
}

impl<T> Traders<T> {
    pub fn rows_of(&self, trader: &TraderHash) -> Option<&BTreeMap<OrderId, T>> {
        self.numbers.get(trader).map(|number| &self.rows[number])
    }

    pub fn insert(&mut self, trader: TraderHash, id: OrderId, row: T) {
        let number = self.numbers.get(&trader).unwrap_or_else(|| {
            let number = self.free.pop().unwrap_or_else(|| self.rows.push(BTreeMap::new()));
            self.numbers.insert(trader, number);
            number
        });
        self.rows[number].insert(id, row);
    }

    pub fn remove(&mut self, trader: &TraderHash, id: OrderId) {
        let Some(number) = self.numbers.get(trader) else { return };
        self.rows[number].remove(&id);
        if self.rows[number].is_empty() {
            self.numbers.remove(trader);
            self.free.push(number);
        }
    }

    /// Brings the first node of each trader's rows into the processor's cache, one step at a time.
    pub fn prefetch(&self, traders: &[TraderHash]) {
        self.numbers.prefetch(traders.iter());
        let maps = Vec::from_iter(traders.iter().filter_map(|trader| self.rows_of(trader)));
        std::hint::black_box(maps.iter().map(|rows| rows.len()).sum::<usize>());
        let firsts = maps.iter().filter_map(|rows| rows.keys().next());
        std::hint::black_box(firsts.fold(0, |all, id| all ^ id.0));
    }
}

impl<T> Default for Traders<T> {
    fn default() -> Self {
        Self { numbers: HashIndex::new(), rows: Pages::default(), free: Vec::new() }
    }
}
