//! An index of the notes by their use and by what they hold, so that no choice needs a scan.

use std::collections::{BTreeMap, BTreeSet};

use veil_protocol::{Asset, Balances, PublicKey, Slot, SlotIndex};

/// The key that signs for a note. All the notes of a line share one.
pub(crate) type Key = PublicKey;

const FIRST_KEY: Key = PublicKey([0; 32]);
const LAST_KEY: Key = PublicKey([u8::MAX; 32]);

/// What stands between a note and its next use.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Use {
    Free,
    /// A move or an immediate order has it, and will give it back within a round trip or two.
    Busy,
    /// A resting order holds it.
    Resting,
    /// It may back another device's offer, and is used only if no other note will do.
    LastResort,
    /// The rest of the wallet has borrowed it.
    Lent,
}

/// Whether an order may stand on a note as it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fitness {
    Ready,
    /// Only a sealed immediate order stands on it, if anything can pay for a move. A plain one would tie it
    /// to a ledger account, and other folders would not know that a resting one may hold it.
    Hidden,
    /// It has an Ed25519 key, it may back an offer, or its line nears the last step.
    MustMove,
}

#[derive(Clone, Copy)]
pub(crate) struct Entry {
    pub key: Key,
    pub balances: Balances,
    pub fitness: Fitness,
    pub usage: Use,
}

#[derive(Default)]
pub(crate) struct Pool {
    entries: BTreeMap<Key, Entry>,
    /// Equal amounts go by their notes' FEE. A move changes a note's key, so that must decide no plan.
    ranked: BTreeSet<(Use, Asset, u64, u64, Key)>,
    sums: BTreeMap<(Use, Asset), u128>,
}

/// The slot that holds `asset`, or else the first that is free to.
pub fn slot_for(balances: &Balances, asset: Asset) -> Option<SlotIndex> {
    let holding = SlotIndex::all().find(|&index| balances.slot(index).asset == asset);
    holding.or_else(|| SlotIndex::all().find(|&index| balances.can_hold(index, asset)))
}

/// The base units of `asset` in `balances`.
pub(crate) fn held(balances: &Balances, asset: Asset) -> u64 {
    balances.held().find(|slot| slot.asset == asset).map_or(0, |slot| slot.amount)
}

/// The `balances` with so much more of `asset`, unless no note can hold that.
pub(crate) fn changed(balances: &Balances, asset: Asset, by: i128) -> Option<Balances> {
    let amount = (i128::from(held(balances, asset)) + by).try_into().ok()?;
    let mut slots = *balances.slots();
    slots[slot_for(balances, asset)?.get()] = Slot::holding(asset, amount);
    Balances::new(slots)
}

impl Entry {
    pub fn held(&self, asset: Asset) -> u64 {
        held(&self.balances, asset)
    }

    /// Whether an immediate order can stand on it as it is.
    pub fn suits_immediate(&self, is_sealed: bool) -> bool {
        self.fitness == Fitness::Ready || (is_sealed && self.fitness == Fitness::Hidden)
    }

    fn rank(&self, slot: Slot) -> (Use, Asset, u64, u64, Key) {
        (self.usage, slot.asset, slot.amount, self.held(Asset::FEE), self.key)
    }
}

impl Pool {
    /// Adds `entry`, in the place of any that has its key.
    pub fn put(&mut self, entry: Entry) {
        self.remove(&entry.key);
        for slot in entry.balances.held() {
            self.ranked.insert(entry.rank(slot));
            *self.sums.entry((entry.usage, slot.asset)).or_default() += u128::from(slot.amount);
        }
        self.entries.insert(entry.key, entry);
    }

    pub fn remove(&mut self, key: &Key) {
        let Some(entry) = self.entries.remove(key) else { return };
        for slot in entry.balances.held() {
            self.ranked.remove(&entry.rank(slot));
            *self.sums.entry((entry.usage, slot.asset)).or_default() -= u128::from(slot.amount);
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.entries.keys()
    }

    pub fn get(&self, key: &Key) -> Option<&Entry> {
        self.entries.get(key)
    }

    /// The notes in this use that hold any of `asset`, the fullest first.
    pub fn fullest(&self, usage: Use, asset: Asset) -> impl Iterator<Item = &Entry> {
        let all = (usage, asset, 0, 0, FIRST_KEY)..=(usage, asset, u64::MAX, u64::MAX, LAST_KEY);
        self.ranked.range(all).rev().map(|(.., key)| &self.entries[key])
    }

    /// The free notes that hold at least these `funds`, the smallest first.
    pub fn holding(&self, Slot { asset, amount }: Slot) -> impl Iterator<Item = &Entry> {
        let enough = (Use::Free, asset, amount, 0, FIRST_KEY)
            ..=(Use::Free, asset, u64::MAX, u64::MAX, LAST_KEY);
        self.ranked.range(enough).map(|(.., key)| &self.entries[key])
    }

    pub fn is_ready(&self, key: &Key) -> bool {
        self.get(key).is_some_and(|note| note.fitness == Fitness::Ready)
    }

    pub fn sum(&self, usage: Use, asset: Asset) -> u128 {
        self.sums.get(&(usage, asset)).copied().unwrap_or(0)
    }

    /// Every asset that a note holds or has held.
    pub fn assets(&self) -> BTreeSet<Asset> {
        self.sums.keys().map(|(_, asset)| *asset).collect()
    }
}
