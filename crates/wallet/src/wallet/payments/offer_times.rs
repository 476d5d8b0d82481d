//! When offers were made, as no taken offer may be dated before that.
//!
//! The move that makes an offer's note shows that time to every device. An offer that needed no move is listed here.

use std::collections::BTreeMap;

use veil_protocol::Nullifier;

use crate::VaultError;
use crate::wallet::Wallet;
use crate::wallet::state::chain_tag;
use crate::wallet::sync::receipts::unix_ms;

/// In milliseconds of Unix time, by the offer's note.
pub(crate) type OfferTimes = BTreeMap<Nullifier, u64>;

impl Wallet {
    pub(crate) fn offer_times(&self) -> Result<OfferTimes, VaultError> {
        Ok(self.vault.load(&self.offer_times_file())?.unwrap_or_default())
    }

    /// Takes note that an offer is being made on `note`. Any earlier one on it may be the one that is taken.
    pub(super) fn date_offer(&self, note: Nullifier) -> Result<(), VaultError> {
        let mut times = self.offer_times()?;
        times.entry(note).or_insert_with(unix_ms);
        self.vault.save(&self.offer_times_file(), &times)
    }

    fn offer_times_file(&self) -> String {
        format!("offer-times-{}", chain_tag(self.rollup()))
    }
}
