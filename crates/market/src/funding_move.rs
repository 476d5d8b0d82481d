//! The swap that makes an order's note. It shows whole balances, so no exchange may read it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Action, SealedAction};

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum FundingMove {
    /// A desk sends it like this, unless the whole order is sealed.
    Sealed(SealedAction),
    /// The log keeps it like this, so that a replay needs no key.
    Plain(Box<Action>),
}

impl From<SealedAction> for FundingMove {
    fn from(sealed: SealedAction) -> Self {
        Self::Sealed(sealed)
    }
}

impl From<Action> for FundingMove {
    fn from(action: Action) -> Self {
        Self::Plain(Box::new(action))
    }
}
