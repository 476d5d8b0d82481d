//! Withdrawals that have their receipts, and that nobody has been told of yet.
//!
//! A withdrawal has no counterparty to make it unique, so a rerun of a killed command looks like a new
//! request. Each therefore keeps a file from its receipt until its result is shown. A live command
//! has a claim on its file, so one that nobody claims belongs to a command that died.

use veil_protocol::hash_of;

use super::flight::Landed;
use super::{Error, Wallet, WithdrawRequest, state_file};
use crate::vault::Claim;

/// Makes the same request count as a repeat, once this is dropped without [`Self::reported`].
#[must_use = "until it is reported, the same request does not pay again"]
pub struct Unreported(Claim);

impl Unreported {
    /// Call it when the result has been shown or stored. The same request then pays again.
    pub fn reported(self) -> Result<(), Error> {
        Ok(self.0.delete()?)
    }
}

impl Wallet {
    /// Must come before the flight is forgotten. Saving it twice is harmless.
    pub(super) fn save_unreported(&self, landed: &Landed) -> Result<(), Error> {
        Ok(self.vault.save(&self.unreported_file(landed), landed)?)
    }

    /// Takes charge of a withdrawal that this command has just made.
    pub(super) fn claim_own(&self, landed: &Landed) -> Result<Unreported, Error> {
        let name = self.unreported_file(landed);
        let gone = || crate::VaultError::Damaged(self.vault.dir().join(&name));
        Ok(Unreported(self.vault.claim::<Landed>(&name)?.ok_or_else(gone)?.0))
    }

    /// Takes charge of a withdrawal for `request` whose command died.
    pub(super) fn claim_abandoned(
        &self,
        request: WithdrawRequest,
    ) -> Result<Option<(Unreported, Landed)>, Error> {
        for name in self.vault.names(&self.unreported_prefix())? {
            if let Some((claim, landed)) = self.vault.claim::<Landed>(&name)?
                && landed.flight.request == Some(request)
            {
                return Ok(Some((Unreported(claim), landed)));
            }
        }
        Ok(None)
    }

    /// The seed keeps the name from showing which of the ledger's withdrawals this is.
    fn unreported_file(&self, landed: &Landed) -> String {
        let id = hash_of("veil/unreported", &(&self.seed, &landed.flight));
        self.unreported_prefix() + &hex::encode(&id[..8])
    }

    fn unreported_prefix(&self) -> String {
        state_file(self.rollup()) + "-withdrawal-"
    }
}
