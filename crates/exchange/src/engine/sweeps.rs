//! The last times that each trader's orders were all ended at once, so that an order which was on
//! its way then cannot rest afterwards.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::persistent::Map;
use veil_protocol::PublicKey;

use super::queue::Pair;

/// Keys are free, so the oldest are forgotten past this many.
const KEPT: usize = 1 << 18;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum Scope {
    /// The latest of the others.
    Any,
    AllMarkets,
    Market(Pair),
}

type Key = (PublicKey, Scope);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Sweeps {
    numbers: Map<Key, u64>,
    by_age: Map<(u64, Key), ()>,
}

impl Sweeps {
    /// A number comes from the clock, so it says nothing of other traders, and a trader that has
    /// been forgotten never gets a lower one.
    pub fn add(&mut self, trader: PublicKey, pair: Option<Pair>, now: u64) {
        let number = now.max(self.latest(trader) + 1);
        for key in [(trader, Scope::Any), (trader, pair.map_or(Scope::AllMarkets, Scope::Market))] {
            if let Some(earlier) = self.numbers.insert(key, number) {
                self.by_age.remove(&(earlier, key));
            }
            self.by_age.insert((number, key), ());
        }
        while self.numbers.len() > KEPT
            && let Some(&(oldest, ())) = self.by_age.get_min()
        {
            self.by_age.remove(&oldest);
            self.numbers.remove(&oldest.1);
        }
    }

    pub fn latest(&self, trader: PublicKey) -> u64 {
        self.number(trader, Scope::Any)
    }

    /// Whether one that covers `pair` has come after number `known`.
    pub fn has_passed(&self, trader: PublicKey, pair: Pair, known: u64) -> bool {
        [Scope::AllMarkets, Scope::Market(pair)].iter().any(|it| self.number(trader, *it) > known)
    }

    fn number(&self, trader: PublicKey, scope: Scope) -> u64 {
        self.numbers.get(&(trader, scope)).map_or(0, |number| *number)
    }
}
