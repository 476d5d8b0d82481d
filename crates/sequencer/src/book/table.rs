//! A hash table for millions of entries that never stops for long, neither to grow nor to be cloned.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use foldhash::quality::RandomState;
use hashbrown::HashTable;

/// With a few million entries, a shard is some kilobytes.
const SHARDS: usize = 1 << 14;

/// Many small tables, each of which grows by itself.
///
/// The hasher is fast rather than strong. It is seeded, and every key is itself the output of a
/// cryptographic hash, which nobody can give a chosen form.
#[derive(Clone)]
pub struct Table<K, V = ()> {
    shards: Vec<Shard<(K, V)>>,
    hasher: RandomState,
}

/// Not always an `Arc`: its atomic check makes each change wait for the cache misses of the last.
#[derive(Clone)]
enum Shard<T> {
    Own(HashTable<T>),
    Shared(Arc<HashTable<T>>),
}

impl<K: Copy + Eq + Hash, V: Copy> Table<K, V> {
    pub fn get(&self, key: &K) -> Option<V> {
        let (shard, hash) = self.locate(key);
        self.shards[shard].entries().find(hash, |(other, _)| other == key).map(|(_, value)| *value)
    }

    pub fn contains(&self, key: &K) -> bool {
        self.get(key).is_some()
    }

    pub fn insert(&mut self, key: K, value: V) {
        let (shard, hash) = self.locate(&key);
        let rehash = |(key, _): &(K, V)| self.hasher.hash_one(key);
        let entries = self.shards[shard].entries_mut();
        entries.entry(hash, |(other, _)| *other == key, rehash).insert((key, value));
    }

    pub fn remove(&mut self, key: &K) {
        let (shard, hash) = self.locate(key);
        let entries = self.shards[shard].entries_mut();
        if let Ok(entry) = entries.find_entry(hash, |(other, _)| other == key) {
            entry.remove();
        }
    }

    /// In an order that differs between replicas.
    pub fn keys(&self) -> impl Iterator<Item = &K> {
        self.shards.iter().flat_map(Shard::entries).map(|(key, _)| key)
    }

    /// Makes the next clone quick. Each shard is then copied when it first changes.
    pub fn share(&mut self) {
        for shard in &mut self.shards {
            if let Shard::Own(entries) = shard {
                *shard = Shard::Shared(Arc::new(std::mem::take(entries)));
            }
        }
    }

    /// A shard uses the lowest and the highest bits of the hash, so it is chosen by the middle ones.
    fn locate(&self, key: &K) -> (usize, u64) {
        let hash = self.hasher.hash_one(key);
        ((hash >> 32) as usize % SHARDS, hash)
    }
}

impl<T: Clone> Shard<T> {
    fn entries(&self) -> &HashTable<T> {
        match self {
            Self::Own(entries) => entries,
            Self::Shared(entries) => entries,
        }
    }

    fn entries_mut(&mut self) -> &mut HashTable<T> {
        if let Self::Shared(shared) = self {
            *self = Self::Own(std::mem::take(Arc::make_mut(shared)));
        }
        let Self::Own(entries) = self else { unreachable!("it was made so above") };
        entries
    }
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        let shards = (0..SHARDS).map(|_| Shard::Own(HashTable::new())).collect();
        Self { shards, hasher: RandomState::default() }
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
                table.share();
                clones.push((table.clone(), model.clone()));
            }
        }
        for (table, model) in clones.into_iter().chain([(table, model)]) {
            assert_eq!(table.keys().count(), model.len());
            assert!((0..50_000).all(|key| table.get(&key) == model.get(&key).copied()));
        }
    }
}
