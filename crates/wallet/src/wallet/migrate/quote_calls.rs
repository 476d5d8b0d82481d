//! The results of the calls for quotes that a daemon of release 0.4.0 or earlier kept in a log.
//!
//! The log has only hashes of their request ids, so the desk cannot take them over.

use std::collections::HashMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::{ChainId, Nullifier, hash_of};

use crate::{RequestId, Vault, VaultError};

/// A call's key is a multiple of this, as its orders' ids counted up from it.
const CHANGES_MAX: u64 = 64;
const USUAL_FILLS: u16 = 4;

pub struct QuoteCalls {
    salt: [u8; 16],
    by_key: HashMap<u64, Call>,
}

#[derive(Default)]
pub struct Call {
    terms: [u8; 16],
    /// By the number of each change. An interrupted call lacks some.
    pub results: HashMap<usize, Requoted>,
    pub fee: u64,
}

#[derive(Clone, BorshDeserialize)]
pub enum Requoted {
    Placed(OrderId),
    Cancelled,
    Refused { cause: Box<str>, retry_after_ms: Option<u32> },
}

#[derive(BorshDeserialize)]
struct Record {
    key: u64,
    terms: [u8; 16],
    fact: Fact,
}

#[derive(BorshDeserialize)]
enum Fact {
    Begun { _before: Vec<Option<OrderId>> },
    Ended { results: Vec<Requoted>, fee: u64 },
    Names { _names: Vec<String> },
    Result(u8, Requoted),
    Signed { _id: OrderId, _terms: LimitOrder, _notes: Vec<Nullifier> },
    Moving { _change: u8 },
}

#[derive(BorshSerialize)]
struct Quote {
    market: Market,
    side: Side,
    size: u64,
    price: Rate,
    limit: Rate,
    lifetime_ms: u64,
    fills: u16,
}

impl QuoteCalls {
    pub fn read(vault: &Vault, chain: &ChainId) -> Result<Self, VaultError> {
        let newer = format!("quotes-{}", hex::encode(&chain.0[..8]));
        let mut by_key = HashMap::<_, Call>::new();
        for file in [format!("{newer}-old"), newer] {
            for Record { key, terms, fact } in vault.read_log(&file)? {
                let call = by_key.entry(key).or_default();
                call.terms = terms;
                match fact {
                    Fact::Ended { results, fee } => {
                        call.results.extend(results.into_iter().enumerate());
                        call.fee = fee;
                    }
                    Fact::Result(change, result) => call.results.extend([(change.into(), result)]),
                    _ => {}
                }
            }
        }
        Ok(Self { salt: vault.identity(), by_key })
    }

    pub fn get(&self, id: &RequestId) -> Option<&Call> {
        let key = u64::from_le_bytes(hash_of("veil/quote-call", &(self.salt, id)).as_chunks().0[0]);
        self.by_key.get(&(key - key % CHANGES_MAX))
    }
}

impl Call {
    pub fn has_terms(
        &self,
        id: &RequestId,
        changes: &[(String, Option<veil_desk::Quote>)],
    ) -> bool {
        let old = |quote: veil_desk::Quote| Quote {
            market: quote.market,
            side: quote.side,
            size: quote.size,
            price: quote.price,
            limit: quote.limit,
            lifetime_ms: quote.lifetime_ms,
            fills: quote.fills.unwrap_or(USUAL_FILLS),
        };
        let shows = changes.iter().any(|(_, quote)| quote.is_some_and(|it| it.show.is_some()));
        let changes = Vec::from_iter(changes.iter().map(|(name, quote)| (name, quote.map(old))));
        !shows && hash_of("veil/quote-terms", &(id, changes)).starts_with(&self.terms)
    }
}
