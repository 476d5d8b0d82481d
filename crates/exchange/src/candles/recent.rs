//! The candles of the latest minutes, until they are on disk and the other members have heard them.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use veil_market::{Pair, Time};

use super::candle::{Candle, Minutes};

/// A candle is told to the other members for this long after its last sample.
pub const FRESH_FOR: Duration = Duration::from_secs(5);
/// It is reached only while the disk hangs.
pub const CANDLES_MAX: usize = 1 << 17;

#[derive(Default)]
pub struct Recent {
    entries: BTreeMap<(Pair, Minutes), Entry>,
    /// A candle has found no room, here or on disk.
    pub has_dropped: bool,
}

struct Entry {
    candle: Candle,
    /// When this member last added a sample of its own.
    sampled: Option<Instant>,
}

impl Recent {
    pub fn add(&mut self, candles: Vec<(Pair, Candle)>, sampled: Option<Instant>) {
        for (pair, candle) in candles {
            let key = (pair, candle.minute());
            if let Some(entry) = self.entries.get_mut(&key) {
                entry.candle = entry.candle.join(candle);
                entry.sampled = sampled.or(entry.sampled);
            } else if self.entries.len() < CANDLES_MAX {
                self.entries.insert(key, Entry { candle, sampled });
            } else {
                self.has_dropped = true;
            }
        }
    }

    /// By market, and then by time.
    pub fn all(&self) -> Vec<(Pair, Candle)> {
        self.entries.iter().map(|((pair, _), entry)| (*pair, entry.candle)).collect()
    }

    pub fn of(&self, pair: Pair) -> Vec<(Pair, Candle)> {
        let entries = self.entries.range((pair, 0)..=(pair, Minutes::MAX));
        entries.map(|(_, entry)| (pair, entry.candle)).collect()
    }

    pub fn fresh(&self, now: Instant) -> Vec<(Pair, Candle)> {
        let fresh = self.entries.iter().filter(|(_, entry)| entry.is_fresh(now));
        fresh.map(|((pair, _), entry)| (*pair, entry.candle)).collect()
    }

    pub fn drop_after(&mut self, time: Time) {
        self.entries.retain(|_, entry| entry.candle.last_sample().date() <= time.date());
    }

    /// Forgets the `saved` candles, unless they are fresh or have changed since.
    pub fn release(&mut self, saved: &[(Pair, Candle)], now: Instant) {
        for (pair, candle) in saved {
            let key = (*pair, candle.minute());
            if self.entries.get(&key).is_some_and(|it| it.candle == *candle && !it.is_fresh(now)) {
                self.entries.remove(&key);
            }
        }
    }
}

impl Entry {
    fn is_fresh(&self, now: Instant) -> bool {
        self.sampled.is_some_and(|sampled| now - sampled < FRESH_FOR)
    }
}
