//! The cluster's exchanges, and which of them is each market's home.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Encoded, Format, hash_of};

use crate::{ExchangeId, Pair};

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Directory {
    /// The operator's later directories have greater ones.
    pub revision: u64,
    pub exchanges: BTreeMap<ExchangeId, Vec<Member>>,
    /// Markets are spread over these by a hash. An exchange that is added later is not among them,
    /// so that no market's resting orders are left behind.
    pub spread: Vec<ExchangeId>,
    /// The markets whose home the operator has chosen.
    pub chosen: BTreeMap<Pair, ExchangeId>,
}

/// One of an exchange's nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    /// The name in its certificate.
    pub name: String,
    /// The `HOST:PORT` at which it takes traders' calls.
    pub address: String,
}

impl Encoded for Directory {
    const FORMAT: Format =
        Format { name: "directory of exchanges", version: 1, bytes_max: 64 << 20 };
}

impl Directory {
    /// The exchange that has a member with this name.
    pub fn exchange_of(&self, name: &str) -> Option<ExchangeId> {
        let mut exchanges = self.exchanges.iter();
        exchanges.find_map(|(id, members)| {
            members.iter().any(|member| member.name == name).then_some(*id)
        })
    }

    /// `None` if there is no exchange.
    pub fn home(&self, pair: Pair) -> Option<ExchangeId> {
        // The highest score wins, so removing an exchange moves only its own markets.
        let score = |exchange: &ExchangeId| hash_of("veil/market-home", &(pair, exchange));
        self.chosen.get(&pair).copied().or_else(|| self.spread.iter().copied().max_by_key(score))
    }
}

#[cfg(test)]
mod tests {
    use veil_protocol::Asset;

    use super::*;
    use crate::Market;

    #[test]
    fn markets_spread_evenly_and_only_those_of_a_removed_exchange_move() {
        let pairs = (1..=800).map(|base| Market { base: Asset(base), quote: Asset(0) }.pair());
        let over = |count| Directory {
            spread: (0..count).map(ExchangeId).collect(),
            ..Directory::default()
        };
        let mut counts = [0; 4];
        for pair in pairs {
            let home = over(4).home(pair).unwrap();
            counts[home.0 as usize] += 1;
            assert!(home == ExchangeId(3) || over(3).home(pair) == Some(home));
        }
        assert!(counts.iter().all(|count| (150..250).contains(count)), "{counts:?}");
    }
}
