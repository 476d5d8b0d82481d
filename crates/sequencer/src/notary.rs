//! Signs receipts.

use veil_protocol::{ChainId, PostedAction, Receipt, SigningKey};

use crate::book::Placement;

/// The holder of the receipt key.
pub struct Notary {
    chain: ChainId,
    key: SigningKey,
}

impl Notary {
    pub fn new(chain: ChainId, key: SigningKey) -> Self {
        Self { chain, key }
    }

    /// A placement exists only once a majority has synced the action. Ed25519 is deterministic, so
    /// every replica gives the same bytes for it.
    pub fn receipt(&self, placement: Placement, action: &PostedAction) -> Receipt {
        placement.promise(action).sign(&self.chain, &self.key)
    }
}
