//! An in-memory map from millions of hashes to numbers. A caller can prefetch many keys at once, so
//! that their cache misses overlap.

use std::hash::{BuildHasher, Hash};
use std::hint::black_box;

use foldhash::quality::RandomState;
use veil_protocol::{Commitment, Nullifier};

/// With a few million keys, a shard grows in about a tenth of a millisecond.
const SHARDS: usize = 1 << 10;

/// A cryptographic hash.
pub trait Key: Copy + Eq + 'static {
    /// What a free slot holds.
    const ANY: Self;

    /// Sixteen of its bytes, which are enough to place it.
    fn start(&self) -> impl Hash;
}

impl Key for Commitment {
    const ANY: Self = Self::ZERO;

    #[inline]
    fn start(&self) -> impl Hash {
        (self.0[0], self.0[1], self.0[2], self.0[3])
    }
}

impl Key for Nullifier {
    const ANY: Self = Self::MIN;

    #[inline]
    fn start(&self) -> impl Hash {
        u128::from_le_bytes(std::array::from_fn(|at| self.0[at]))
    }
}

impl Key for [u8; 16] {
    const ANY: Self = [0; 16];

    #[inline]
    fn start(&self) -> impl Hash {
        u128::from_le_bytes(*self)
    }
}

/// Many small tables, each of which grows by itself. A key is in the first free slot from the one
/// that its hash names, so one read finds it. A library's table would need two, one after the other.
///
/// The hasher is fast rather than strong. It is seeded, and a key is itself a cryptographic hash.
pub struct HashIndex<K> {
    shards: Vec<Shard<K>>,
    hasher: RandomState,
}

struct Shard<K> {
    /// Their number is a power of two, and at most five eighths of them are taken.
    slots: Box<[Slot<K>]>,
    taken: usize,
}

#[derive(Clone, Copy)]
#[repr(C)]
struct Slot<K> {
    value: u64,
    key: K,
}

impl<K: Key> HashIndex<K> {
    pub fn new() -> Self {
        let shards =
            (0..SHARDS).map(|_| Shard { slots: [Slot::FREE; 2].into(), taken: 0 }).collect();
        Self { shards, hasher: RandomState::default() }
    }

    pub fn get(&self, key: &K) -> Option<u64> {
        let (shard, hash) = locate(&self.hasher, key);
        let shard = &self.shards[shard];
        shard.slots[shard.find(key, hash)].value()
    }

    pub fn is_empty(&self) -> bool {
        self.shards.iter().all(|shard| shard.taken == 0)
    }

    /// Brings the slots of `keys` into the processor's cache.
    pub fn prefetch<'a>(&self, keys: impl Iterator<Item = &'a K>) {
        let first_slots = |key| {
            let (shard, hash) = locate(&self.hasher, key);
            let slots = &self.shards[shard].slots;
            [0, 1, 2, 3].map(|step| &slots[(hash + step) & (slots.len() - 1)])
        };
        // With no other work between them, dozens of reads are under way at once.
        let mut slots = Vec::with_capacity(128);
        keys.for_each(|key| slots.push(first_slots(key)));
        black_box(slots.as_flattened().iter().fold(0, |all, slot| all ^ slot.value));
    }

    /// Returns the value that it replaces. A value must not be `u64::MAX`.
    pub fn insert(&mut self, key: K, value: u64) -> Option<u64> {
        let (shard, hash) = locate(&self.hasher, &key);
        let shard = &mut self.shards[shard];
        if (shard.taken + 1) * 8 > shard.slots.len() * 5 {
            let wider = vec![Slot::FREE; 2 * shard.slots.len()].into();
            for slot in std::mem::replace(&mut shard.slots, wider).iter().filter(|it| it.is_taken())
            {
                shard.slots[shard.find(&slot.key, locate(&self.hasher, &slot.key).1)] = *slot;
            }
        }
        let place = shard.find(&key, hash);
        let before = std::mem::replace(&mut shard.slots[place], Slot { key, value });
        shard.taken += usize::from(!before.is_taken());
        before.value()
    }

    pub fn remove(&mut self, key: &K) -> Option<u64> {
        let (shard, hash) = locate(&self.hasher, key);
        let shard = &mut self.shards[shard];
        let (mut gap, mask) = (shard.find(key, hash), shard.slots.len() - 1);
        let value = shard.slots[gap].value()?;
        // A later key moves into the gap if its search would otherwise stop there.
        let mut place = (gap + 1) & mask;
        while shard.slots[place].is_taken() {
            let start = locate(&self.hasher, &shard.slots[place].key).1;
            if place.wrapping_sub(start) & mask >= place.wrapping_sub(gap) & mask {
                (shard.slots[gap], gap) = (shard.slots[place], place);
            }
            place = (place + 1) & mask;
        }
        (shard.slots[gap], shard.taken) = (Slot::FREE, shard.taken - 1);
        Some(value)
    }
}

impl<K: Key> Default for HashIndex<K> {
    fn default() -> Self {
        Self::new()
    }
}

/// The shard of `key`, and where a search starts there.
#[inline]
fn locate(hasher: &RandomState, key: &impl Key) -> (usize, usize) {
    let hash = hasher.hash_one(Key::start(key));
    ((hash >> 32) as usize % SHARDS, hash as u32 as usize)
}

impl<K: Key> Shard<K> {
    /// The slot of `key`, or the free one where it would go.
    #[inline]
    fn find(&self, key: &K, hash: usize) -> usize {
        let mask = self.slots.len() - 1;
        let mut place = hash & mask;
        while self.slots[place].is_taken() && self.slots[place].key != *key {
            place = (place + 1) & mask;
        }
        place
    }
}

impl<K: Key> Slot<K> {
    const FREE: Self = Self { key: K::ANY, value: u64::MAX };

    fn is_taken(&self) -> bool {
        self.value != Self::FREE.value
    }

    fn value(&self) -> Option<u64> {
        self.is_taken().then_some(self.value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn an_index_matches_its_model() {
        let (mut rng, mut stream) =
            (StdRng::seed_from_u64(1), blake3::Hasher::new().finalize_xof());
        let mut notes = Vec::from_iter((0..50_000).map(|_| Commitment::from_stream(&mut stream)));
        // These have one hash, and the first looks like a free slot.
        notes[..40].iter_mut().for_each(|note| note.0[..4].fill(Default::default()));
        notes[0] = Commitment::ZERO;
        let (mut table, mut model) = (HashIndex::new(), HashMap::new());
        for step in 0..400_000 {
            let note = *notes.choose(&mut rng).unwrap();
            if rng.random() {
                assert_eq!(table.insert(note, step), model.insert(note, step));
            } else {
                assert_eq!(table.remove(&note), model.remove(&note));
            }
        }
        assert!(notes.iter().all(|note| table.get(note) == model.get(note).copied()));
    }
}
