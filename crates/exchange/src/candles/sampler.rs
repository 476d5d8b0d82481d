//! Which samples a leader takes of its best prices. It has no I/O.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use veil_market::{Pair, Prices, Term, Time};

use super::candle::{Candle, Midpoints, midpoints, minute_of};

/// A new leader's book lacks its quotes until their makers have stated them again, so its midpoint is false.
const REFILLING: Duration = Duration::from_secs(4);
/// A leader whose log has been silent for longer may have been replaced.
const SILENCE: Duration = Duration::from_millis(1500);
const MARKETS_MAX: usize = 1 << 14;

#[derive(Default)]
pub struct Sampler {
    term: Option<Term>,
    /// The log's time, and when it was heard.
    clock: Option<(Time, Instant)>,
    markets: HashMap<Pair, Midpoints>,
    /// Those whose prices are new since the last sample.
    changed: Vec<Pair>,
    sampled: Option<Time>,
}

impl Sampler {
    pub fn of_term(term: Option<Term>) -> Self {
        Self { term, ..Self::default() }
    }

    pub fn show(&mut self, pair: Pair, prices: Prices) {
        match midpoints(prices) {
            Some(price) if self.markets.len() < MARKETS_MAX || self.markets.contains_key(&pair) => {
                self.markets.insert(pair, price);
                self.changed.push(pair);
            }
            _ => _ = self.markets.remove(&pair),
        }
    }

    pub fn set_clock(&mut self, time: Time, now: Instant) {
        self.clock = Some((time, now));
    }

    /// Every market's price at the start of a minute or after a gap, and otherwise the new ones.
    pub fn sample(&mut self, now: Instant) -> Vec<(Pair, Candle)> {
        let (mut pairs, before) = (std::mem::take(&mut self.changed), self.sampled.take());
        let Some(time) = self.time(now) else { return Vec::new() };
        // A clock that comes late must not put a later price before an earlier one.
        let time = before.map_or(time, |before| time.max(before + Duration::from_micros(1)));
        self.sampled = Some(time);
        if before.map(minute_of) != Some(minute_of(time)) {
            pairs = self.markets.keys().copied().collect();
        }
        let sample = |pair| Some((pair, Candle::of_sample(time, *self.markets.get(&pair)?)));
        pairs.into_iter().filter_map(sample).collect()
    }

    /// `None` while the prices may not be the market's.
    fn time(&self, now: Instant) -> Option<Time> {
        let (time, heard) = self.clock.filter(|(_, heard)| now - *heard < SILENCE)?;
        let time = time + (now - heard);
        (time >= self.term?.began + REFILLING).then_some(time)
    }
}
