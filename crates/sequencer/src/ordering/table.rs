//! A hash table for millions of entries that never stops for long to grow.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// With a few million entries, a shard grows in about a tenth of a millisecond.
const SHARDS: usize = 1 << 10;

/// Many small tables, each of which grows by itself.
///
/// The hasher is fast rather than strong. It is seeded, and every key is itself the output of a
/// cryptographic hash, which nobody can give a chosen form.
pub struct Table<K, V> {
    shards: Vec<HashTable<(K, V)>>,
    hasher: RandomState,
}

impl<K: Copy + Eq + Hash, V: Copy> Table<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        let (shard, hash) = self.locate(key);
        self.shards[shard].find(hash, |(other, _)| other == key).map(|(_, value)| *value)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    /// Returns the value that it replaces.
    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let (shard, hash) = self.locate(&key);
        let rehash = |(key, _): &(K, V)| self.hasher.hash_one(key);
        match self.shards[shard].entry(hash, |(other, _)| *other == key, rehash) {
            Entry::Occupied(mut entry) => Some(std::mem::replace(&mut entry.get_mut().1, value)),
            Entry::Vacant(entry) => {
                entry.insert((key, value));
                None
            }
        }
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let (shard, hash) = self.locate(key);
        let entry = self.shards[shard].find_entry(hash, |(other, _)| other == key).ok()?;
        Some(entry.remove().0.1)
    }

    /// A shard uses the lowest and the highest bits of the hash, so it is chosen by the middle ones.
    fn locate(&self, key: &K) -> (usize, u64) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash)
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        let shards = (0..SHARDS).map(|_| HashTable::new()).collect();
        Self { shards, hasher: RandomState::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_table_matches_its_model() {
        let mut rng = StdRng::seed_from_u64(1);
        let (mut table, mut model) = (Table::default(), BTreeMap::new());
        for step in 0..200_000_u32 {
            let key = rng.random_range(0..50_000_u32);
            if rng.random() {
                assert_eq!(table.insert(key, step), model.insert(key, step));
            } else {
                assert_eq!(table.remove(&key), model.remove(&key));
            }
        }
        assert!((0..50_000).all(|key| table.get(&key) == model.get(&key).copied()));
    }
}
