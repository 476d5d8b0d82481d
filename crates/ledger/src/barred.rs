//! Refused transactions, which must not take effect when a copy arrives later (rule T6).

use std::ops::Bound::{Excluded, Unbounded};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::export::{Refused, RefusedKey};
use veil_chain::persistent::Map;
use veil_chain::{Hash, Refusal, Transaction};
use veil_protocol::{Charter, RulesVersion};

/// That is under a megabyte.
const PAGE_REFUSALS: usize = 8192;

/// Each is kept until its nonce is final, and through reorgs, as its sender has heard the refusal.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Barred(Map<RefusedKey, Refusal>);

impl Barred {
    pub fn get(&self, transaction: &Transaction) -> Option<&Refusal> {
        self.0.get(&key(transaction))
    }

    pub fn record(&mut self, transaction: &Transaction, refusal: &Refusal, charter: &Charter) {
        if charter.version() >= RulesVersion::Fourth
            && transaction.piece().is_none()
            && refusal.is_lasting()
        {
            self.0.insert(key(transaction), refusal.clone());
        }
    }

    pub fn page_after(&self, after: Option<RefusedKey>) -> Vec<Refused> {
        let later = self.0.range((after.map_or(Unbounded, Excluded), Unbounded));
        later.take(PAGE_REFUSALS).map(|(key, refusal)| (*key, refusal.clone())).collect()
    }

    /// Returns whether any is new.
    pub fn import(&mut self, refusals: impl Iterator<Item = Refused>) -> bool {
        let before = self.0.len();
        self.0.extend(refusals);
        self.0.len() > before
    }

    /// Forgets the refused transactions whose nonce `taker` has used in a final block.
    pub fn close_nonce(&mut self, taker: &Transaction) {
        if taker.piece().is_some() {
            return;
        }
        let [first, last] = [0, u8::MAX].map(|it| (taker.sender(), taker.nonce(), Hash([it; 32])));
        for key in Vec::from_iter(self.0.range(first..=last).map(|(key, _)| *key)) {
            self.0.remove(&key);
        }
    }

    #[cfg(test)]
    pub fn all(&self) -> Vec<Refused> {
        self.0.iter().map(|(key, refusal)| (*key, refusal.clone())).collect()
    }
}

/// The hash covers the signature, so that the sender can try again by signing afresh.
fn key(transaction: &Transaction) -> RefusedKey {
    let signed = (transaction.id(), transaction.signature());
    let hash = Hash(veil_protocol::hash_of("veil/ledger/refused", &signed));
    (transaction.sender(), transaction.nonce(), hash)
}
