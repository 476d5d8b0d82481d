//! The call that moves a chain from the first rules to the second.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, Governor, Signature, SigningKey};

pub(super) const DOMAIN: &str = "veil/ledger/upgrade";

/// Gives a chain its governor. The operator and the ledger's admin must both agree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upgrade {
    pub governor: Governor,
    pub(super) by_operator: Signature,
    pub(super) by_admin: Signature,
}

impl Upgrade {
    pub fn sign(
        chain: &ChainId,
        governor: Governor,
        operator: &SigningKey,
        admin: &SigningKey,
    ) -> Self {
        let [by_operator, by_admin] =
            [operator, admin].map(|key| key.sign(DOMAIN, &(chain, governor)));
        Self { governor, by_operator, by_admin }
    }
}
