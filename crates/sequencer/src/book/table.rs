//! A hash table for millions of entries that never stops for long, neither to grow nor to be cloned.

use std::collections::HashMap;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use foldhash::fast::RandomState;

/// With a few million entries, a shard is some kilobytes.
const SHARDS: usize = 1 << 14;

/// Many small tables. Each grows by itself, and clones share it until one of them changes it.
///
/// The hashers are fast rather than strong. They are seeded, and every key is itself the output of
/// a cryptographic hash, which nobody can give a chosen form.
#[derive(Clone)]
pub struct Table<K, V = ()> {
    shards: Vec<Arc<HashMap<K, V, RandomState>>>,
    spread: RandomState,
}

impl<K: Copy + Eq + Hash, V: Copy> Table<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        self.shards[self.shard_of(key)].get(key).copied()
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.shard_mut(&key).insert(key, value);
    }

    pub fn remove(&mut self, key: &K) {
        self.shard_mut(key).remove(key);
    }

    /// In an order that differs between replicas.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.shards.iter().flat_map(|shard| shard.keys())
    }

    fn shard_of(&self, key: &K) -> usize {
        self.spread.hash_one(key) as usize % SHARDS
    }

    fn shard_mut(&mut self, key: &K) -> &mut HashMap<K, V, RandomState> {
        let shard = self.shard_of(key);
        Arc::make_mut(&mut self.shards[shard])
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self { shards: vec![Arc::default(); SHARDS], spread: RandomState::default() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut table = Self::default();
        entries.into_iter().for_each(|(key, value)| table.insert(key, value));
        table
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_table_and_each_earlier_clone_match_their_models() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut table, mut model) = (Table::default(), BTreeMap::new());
        let mut clones = Vec::new();
        for step in 0..200_000_u32 {
            let key = rng.random_range(0..50_000_u32);
            if rng.random() {
                table.insert(key, step);
                model.insert(key, step);
            } else {
                table.remove(&key);
                model.remove(&key);
            }
            if step % 40_000 == 0 {
                clones.push((table.clone(), model.clone()));
            }
        }
        for (table, model) in clones.into_iter().chain([(table, model)]) {
            assert_eq!(table.keys().count(), model.len());
            assert!((0..50_000).all(|key| table.get(&key) == model.get(&key).copied()));
        }
    }
}
