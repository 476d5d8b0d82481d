//! The swap that makes an order's note. It shows whole balances, so no exchange may read it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Action, SealedAction, SealingKey, SigningKey, UnsealingKey};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum FundingMove {
    /// A desk sends it like this.
    Sealed(SealedAction),
    /// The log keeps it like this, so that a replay needs no key.
    Plain(Box<Action>),
}

/// Opens sealed moves. It follows from the receipt key, so the operator has no other key to keep.
#[derive(Clone)]
pub struct MoveKey(pub(crate) UnsealingKey);

impl MoveKey {
    pub fn of(receipt_key: &SigningKey) -> Self {
        Self(UnsealingKey::from_bytes(&receipt_key.derive("veil/move-key", &())))
    }

    /// Also opens what is sealed to `other`, as desks hear late of a new receipt key.
    pub fn or(self, other: Self) -> Self {
        Self(self.0.or(other.0))
    }

    pub fn public(&self) -> SealingKey {
        self.0.public()
    }
}

impl From<Action> for FundingMove {
    fn from(action: Action) -> Self {
        Self::Plain(Box::new(action))
    }
}
