//! The cold keys that govern a chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{PublicKey, Signature};

/// Three keys, of which any two govern. So one can be lost or stolen, and then replaced.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Governor(pub [PublicKey; 3]);

/// The signatures of two of a governor's keys.
pub type Approval = [(PublicKey, Signature); 2];

impl Governor {
    /// Whether its keys are three different ones that only their holders can sign for.
    pub fn is_strong(&self) -> bool {
        let [a, b, c] = self.0;
        a != b && b != c && a != c && self.0.iter().all(PublicKey::can_sign)
    }

    /// Whether two of its keys signed `value` in `domain`.
    pub fn has_approved(
        &self,
        domain: &str,
        value: &impl BorshSerialize,
        approval: &Approval,
    ) -> bool {
        let counts = |(key, signature): &(PublicKey, Signature)| {
            self.0.contains(key) && key.has_signed(domain, value, signature)
        };
        approval[0].0 != approval[1].0 && approval.iter().all(counts)
    }
}
