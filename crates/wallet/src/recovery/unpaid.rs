//! The keys under which an owner may be paid next.
//!
//! They are the first unspent ones of a series, so every device works out the same from the ledger.
//! A key stays among them until it is spent, and a wallet issues invoices under no other.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, Nullifier, PublicKey, Seed};

/// Every wallet asks about each key whenever it catches up, so one that is never paid has few.
const KEYS_MIN: usize = 64;
/// Each payment adds one, up to this many.
const KEYS_MAX: usize = 1024;

/// The default has no keys until it is [filled](Self::fill).
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct UnpaidKeys {
    /// The number and the nullifier of each.
    keys: BTreeMap<PublicKey, (u64, Nullifier)>,
    /// The first number that is neither among them nor spent.
    next: u64,
}

impl UnpaidKeys {
    pub(crate) fn fill(&mut self, seed: &Seed, chain: &ChainId) {
        let spent = self.next as usize - self.keys.len();
        while self.keys.len() < KEYS_MAX.min(KEYS_MIN + spent) {
            let key = seed.invoice_keys(chain, self.next).key();
            self.keys.insert(key, (self.next, Nullifier::of_key(&key)));
            self.next += 1;
        }
    }

    /// Replaces `key`, if it is one of them, and returns its number.
    pub(crate) fn spend(&mut self, seed: &Seed, chain: &ChainId, key: &PublicKey) -> Option<u64> {
        let (number, _) = self.keys.remove(key)?;
        self.fill(seed, chain);
        Some(number)
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = &PublicKey> {
        self.keys.keys()
    }

    /// They are in the order of their keys.
    pub(crate) fn nullifiers(&self) -> impl Iterator<Item = Nullifier> {
        self.keys.values().map(|&(_, nullifier)| nullifier)
    }

    pub(crate) fn number_of(&self, nullifier: &Nullifier) -> Option<u64> {
        self.keys.values().find(|(_, own)| own == nullifier).map(|&(number, _)| number)
    }

    pub(crate) fn has(&self, nullifier: &Nullifier) -> bool {
        self.number_of(nullifier).is_some()
    }
}
