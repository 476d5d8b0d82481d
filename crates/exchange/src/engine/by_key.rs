//! Finds what belongs to a trader's order, and lists a trader's by id.

use std::collections::BTreeMap;

use foldhash::HashMap;
use veil_api::exchange::OrderId;
use veil_protocol::PublicKey;

use super::command::OrderKey;

/// A search compares the trader's 32 bytes once, and then only ids.
#[derive(PartialEq)]
pub struct ByKey<T>(HashMap<PublicKey, BTreeMap<OrderId, T>>);

impl<T> Default for ByKey<T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<T: Copy> ByKey<T> {
    pub fn get(&self, key: &OrderKey) -> Option<T> {
        self.0.get(&key.trader)?.get(&key.id).copied()
    }

    pub fn insert(&mut self, key: OrderKey, value: T) {
        self.0.entry(key.trader).or_default().insert(key.id, value);
    }

    pub fn remove(&mut self, key: &OrderKey) -> Option<T> {
        let traders = self.0.get_mut(&key.trader)?;
        let removed = traders.remove(&key.id);
        if traders.is_empty() {
            self.0.remove(&key.trader);
        }
        removed
    }

    /// Those of `from`, and of its trader's greater ids.
    pub fn onwards(&self, from: OrderKey) -> impl Iterator<Item = T> {
        let traders = self.0.get(&from.trader).into_iter();
        traders.flat_map(move |traders| traders.range(from.id..)).map(|(_, value)| *value)
    }
}
