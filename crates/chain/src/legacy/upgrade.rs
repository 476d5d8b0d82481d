//! The call that moves a chain from the first rules to the second.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{ChainId, Governor, Signature, SigningKey};

use crate::{ChainState, Refusal, ensure};

const DOMAIN: &str = "veil/ledger/upgrade";

/// Gives a chain its governor. The operator and the ledger's admin must both agree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upgrade {
    pub governor: Governor,
    by_operator: Signature,
    by_admin: Signature,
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

impl ChainState {
    /// Rule U1.
    pub(crate) fn upgrade(&mut self, upgrade: &Upgrade) -> Result<(), Refusal> {
        let Upgrade { governor, by_operator, by_admin } = upgrade;
        let signed = (self.rules().chain, governor);
        let agreed = self.charter().operator.has_signed(DOMAIN, &signed, by_operator)
            && self.admin.has_signed(DOMAIN, &signed, by_admin);
        ensure(agreed, Refusal::Unapproved)?;
        ensure(governor.is_strong(), Refusal::UnusableKey)?;

        let height = self.header.height;
        let charter = self.rollup.amend_charter();
        (charter.since, charter.governor) = (Some(height), Some(*governor));
        self.rollup.batch_records = Default::default();
        self.rollup.drop_uploads();
        Ok(())
    }
}
