//! A browser cannot show that notes were never spent, as it has no room for the nullifier set.

use veil_protocol::{AbsenceProof, Nullifier, RollupState};

use crate::wallet::{Error, Wallet};

impl Wallet {
    pub(super) async fn prove_unspent(
        &self,
        notes: &[Nullifier],
        _: &RollupState,
    ) -> Result<Vec<AbsenceProof>, Error> {
        notes.is_empty().then(Vec::new).ok_or(Error::NeedsProgram)
    }
}
