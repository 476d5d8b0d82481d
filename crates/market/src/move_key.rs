//! The sequencers' key for what desks seal: orders, and the moves that come with them.

use std::sync::Arc;

use quick_cache::sync::Cache;
use veil_protocol::{
    Action, AgreedKey, Breach, Encapsulated, SealedAction, SealedMessage, SealingKey, SigningKey,
    UnsealingKey,
};

/// These take about 60 MB. A trader who is not among them costs one key agreement.
const AGREED_KEYS_MAX: usize = 1 << 19;

/// It follows from the receipt key, so the operator has no other key to keep.
#[derive(Clone)]
pub struct MoveKey {
    key: UnsealingKey,
    /// Those that have lately opened an order. They change no result.
    agreed: Arc<Cache<Encapsulated, AgreedKey>>,
}

impl MoveKey {
    pub fn of(receipt_key: &SigningKey) -> Self {
        Self::new(UnsealingKey::from_bytes(&receipt_key.derive("veil/move-key", &())))
    }

    /// Also opens what is sealed to `other`, as desks hear late of a new receipt key.
    pub fn or(self, other: Self) -> Self {
        Self::new(self.key.or(other.key))
    }

    pub fn public(&self) -> SealingKey {
        self.key.public()
    }

    pub(crate) fn open_move(&self, sealed: &SealedAction) -> Result<Action, Breach> {
        self.key.unseal_action(sealed)
    }

    pub(crate) fn open(&self, context: &[u8], sealed: &SealedMessage) -> Option<Vec<u8>> {
        // A sender may have used one half with two of the keys.
        let known = self.agreed.get(&sealed.encapsulated);
        known.and_then(|key| key.open(context, sealed)).or_else(|| {
            self.key.agreed_with(sealed.encapsulated).find_map(|key| {
                let message = key.open(context, sealed)?;
                self.agreed.insert(sealed.encapsulated, key);
                Some(message)
            })
        })
    }

    fn new(key: UnsealingKey) -> Self {
        Self { key, agreed: Arc::new(Cache::new(AGREED_KEYS_MAX)) }
    }
}
