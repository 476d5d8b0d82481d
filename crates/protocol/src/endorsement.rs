//! The receipt key's signature on a batch (rule P8), without which the operator's key cannot settle it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, ChainId, Charter, Height, PostedAction, Signature, SigningKey, hash_of};

const DOMAIN: &str = "veil/endorsement";

/// All that the sequencers decide of a batch. The rest follows from it and the state before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchOutline {
    pub number: u64,
    pub height: Height,
    /// The hash of its actions, and of how many inbox entries it takes.
    contents: [u8; 32],
}

impl BatchOutline {
    pub fn new<'a>(
        number: u64,
        height: Height,
        inbox_entries: u32,
        actions: impl IntoIterator<Item = &'a PostedAction>,
    ) -> Self {
        let contents = hash_of("veil/outline", &(inbox_entries, Vec::from_iter(actions)));
        Self { number, height, contents }
    }

    pub fn endorse(&self, chain: &ChainId, receipt_key: &SigningKey) -> Signature {
        receipt_key.sign(DOMAIN, &(chain, self))
    }

    /// Whether `endorsement` is by a key that may endorse this batch.
    pub fn is_endorsed(&self, charter: &Charter, endorsement: &Signature) -> bool {
        let signed = (charter.chain(), self);
        charter.endorsers_at(self.height).any(|key| key.has_signed(DOMAIN, &signed, endorsement))
    }
}

impl Batch {
    pub fn outline(&self) -> BatchOutline {
        BatchOutline::new(self.number, self.height, self.inbox_entries, &self.actions)
    }
}
