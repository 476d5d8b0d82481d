//! What lets someone follow an owner's notes, and sign for none of them.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use zeroize::Zeroize;

use crate::curve::Point;
use crate::pasted::bare;
use crate::{
    AccountId, ChainId, DecodeError, Elements, Encoded, Format, checked_hex, hidden_debug,
    pasted_checked_hex,
};

const PREFIX: &str = "veilview";

/// Shows one owner's past and future on one chain. It cannot be revoked.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ViewKey {
    pub chain: ChainId,
    /// With `spending_point`, it gives every Schnorr note's name, secret and pad (rule V10).
    pub(crate) secret: [u8; 32],
    pub(crate) spending_point: Elements<14>,
    /// The owner's first ledger account, and that of its exits.
    pub accounts: [AccountId; 2],
    /// The owner's other accounts that no posted leg points out.
    pub unmarked_accounts: Vec<AccountId>,
}

/// Why some text is not a view key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ViewKeyError {
    #[error("a view key starts with `{PREFIX}`, as its owner's `veil wallet view-key` shows it")]
    NotAViewKey,
    #[error("the view key fails its checksum, so characters are wrong or missing; copy it again")]
    Checksum,
    #[error(transparent)]
    Undecodable(#[from] DecodeError),
}

hidden_debug!(ViewKey);

impl Encoded for ViewKey {
    const FORMAT: Format = Format { name: "view key", version: 1, bytes_max: 1 << 19 };
}

impl ViewKey {
    /// Whether `text` is meant as one, even if it is damaged.
    pub fn is_meant_by(text: &str) -> bool {
        text.contains(PREFIX)
    }
}

impl fmt::Display for ViewKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{}", checked_hex(&self.encode()))
    }
}

impl FromStr for ViewKey {
    type Err = ViewKeyError;

    fn from_str(pasted: &str) -> Result<Self, ViewKeyError> {
        // A mail quotes each line that it has wrapped.
        let text = bare(pasted).to_ascii_lowercase().replace('>', "");
        let digits = text.strip_prefix(PREFIX).ok_or(ViewKeyError::NotAViewKey)?;
        let key = Self::decode(&pasted_checked_hex(digits).ok_or(ViewKeyError::Checksum)?)?;
        let is_on_curve = Point::from_cells(key.spending_point).is_on_curve();
        is_on_curve.then_some(key).ok_or(ViewKeyError::NotAViewKey)
    }
}

impl Drop for ViewKey {
    fn drop(&mut self) {
        self.secret.zeroize();
    }
}
