//! The best prices that one exchange shows, and those that it has shown lately.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use veil_market::{Pair, Prices, TICKET_LIFETIME};

/// The most markets whose prices one exchange can make the desk keep.
pub const PRICES_MAX: usize = 1 << 20;
/// The most changes that are remembered.
const PAST_MAX: usize = 1 << 16;

#[derive(Default)]
pub(crate) struct ShownPrices {
    latest: BTreeMap<Pair, Prices>,
    /// Those of a leader that has been lost, until there is another.
    lost: BTreeMap<Pair, Prices>,
    /// Earlier prices, each with when the desk heard that it was over.
    past: VecDeque<(Duration, Pair, Prices)>,
    /// Some that lasted until then have been forgotten.
    forgotten: Duration,
}

impl ShownPrices {
    pub fn latest(&self, pair: Pair) -> Prices {
        self.latest.get(&pair).copied().unwrap_or_default()
    }

    /// All prices that `pair` has had from `time` on, unless some are forgotten.
    pub fn since(&self, pair: Pair, time: Duration) -> Option<impl Iterator<Item = Prices>> {
        let past = self.past.iter().rev().take_while(move |(until, ..)| *until > time);
        let past = past.filter(move |(_, its, _)| *its == pair).map(|(.., prices)| *prices);
        (time >= self.forgotten).then(|| past.chain([self.latest(pair)]))
    }

    pub fn show(&mut self, pair: Pair, prices: Prices, now: Duration) {
        let has_room = self.latest.len() < PRICES_MAX || self.latest.contains_key(&pair);
        if has_room && let Some(before) = self.latest.insert(pair, prices) {
            self.remember(pair, before, now);
        }
    }

    pub fn lose_leader(&mut self) {
        self.lost = std::mem::take(&mut self.latest);
    }

    /// The old leader's prices count until `now`, as a new leader's first ones lack the quotes.
    pub fn find_leader(&mut self, now: Duration) {
        for (pair, prices) in std::mem::take(&mut self.lost) {
            self.remember(pair, prices, now);
        }
    }

    fn remember(&mut self, pair: Pair, prices: Prices, now: Duration) {
        self.past.push_back((now, pair, prices));
        // No call waits for longer than a ticket lasts.
        while let Some(&(until, ..)) = self.past.front()
            && (self.past.len() > PAST_MAX || until + TICKET_LIFETIME < now)
        {
            self.forgotten = until;
            self.past.pop_front();
        }
    }
}
