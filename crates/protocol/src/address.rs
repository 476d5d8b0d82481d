//! Accounts as text, with a checksum, so that a slip in typing cannot send funds astray.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use curve25519_dalek::edwards::CompressedEdwardsY;

use crate::pasted::{bare, pasted_hex};
use crate::{AccountId, PublicKey};

const PREFIX: Hrp = Hrp::parse_unchecked("veil");
const START: &str = "veil1";
/// The start, 52 characters for the key and 6 for the checksum.
const CHARACTERS: usize = 63;

/// An account as people read and write it: its key in Bech32m (BIP 350), starting with `veil1`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Address(pub AccountId);

/// Why some text is not an account that can be paid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error(
        "an account in hex has no checksum; ask its owner for the `veil1…` form that `veil wallet \
         balance` shows or, if every digit is certain, convert it with `veil account HEX`"
    )]
    NoChecksum,
    #[error("an account starts with `veil1`, as its owner's `veil wallet balance` shows it")]
    NotAnAccount,
    #[error("an account has {CHARACTERS} characters, and this one has {0}; copy all of it again")]
    Length(usize),
    #[error("the account fails its checksum, so a character is wrong; copy it again")]
    Checksum,
    #[error("no wallet can own that account, so funds sent to it would be lost")]
    NoOwner,
}

impl Address {
    /// The address of `account`, if a wallet can have that key.
    pub fn payable(account: AccountId) -> Result<Self, AddressError> {
        // Every key that a wallet makes is a multiple of the base point.
        let point = CompressedEdwardsY(account.0).decompress();
        let has_owner = account.is_strong() && point.is_some_and(|point| point.is_torsion_free());
        has_owner.then_some(Self(account)).ok_or(AddressError::NoOwner)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        bech32::encode_lower_to_fmt::<Bech32m, _>(f, PREFIX, &self.0.0).map_err(|_| fmt::Error)
    }
}

impl FromStr for Address {
    type Err = AddressError;

    fn from_str(pasted: &str) -> Result<Self, AddressError> {
        // Phones and word processors put a capital first, and the checksum ignores case.
        let text = bare(pasted).to_ascii_lowercase();
        if !text.starts_with(START) {
            let is_hex_key = pasted_hex(pasted).is_ok_and(|bytes| bytes.len() == 32);
            return Err(if is_hex_key {
                AddressError::NoChecksum
            } else {
                AddressError::NotAnAccount
            });
        }
        if text.chars().count() != CHARACTERS {
            return Err(AddressError::Length(text.chars().count()));
        }
        let checked =
            CheckedHrpstring::new::<Bech32m>(&text).map_err(|_| AddressError::Checksum)?;
        let key = checked.byte_iter().collect::<Vec<_>>().try_into();
        let account = PublicKey(key.map_err(|_| AddressError::NotAnAccount)?);
        // Rules out a longer prefix, and padding that is not zero.
        if Self(account).to_string() != text {
            return Err(AddressError::NotAnAccount);
        }
        Self::payable(account)
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;
    use crate::SigningKey;

    /// RFC 8032's first test key, encoded by a separate implementation of BIP 350.
    const KEY: &str = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    const TEXT: &str = "veil16adfsqvzky9t042tlmfujeq88g8wzuhnm2nzxfd0qgdx3ac82ydqdptlf9";

    #[test]
    fn an_account_is_read_however_it_was_pasted() {
        let address = Address(PublicKey(hex::FromHex::from_hex(KEY).unwrap()));
        assert_eq!(address.to_string(), TEXT);
        let (head, tail) = TEXT.split_at(30);
        for text in [
            TEXT.to_uppercase(),
            TEXT.replacen('v', "V", 1),
            format!("\u{feff}“{TEXT}”\r\n"),
            format!("Ledger account: {head}\n{tail}"),
        ] {
            assert_eq!(text.parse(), Ok(address), "{text}");
        }
        for byte in 0..=u8::MAX {
            let address = Address(SigningKey::from_bytes(&[byte; 32]).public());
            assert_eq!(address.to_string().parse(), Ok(address));
        }
    }

    #[test]
    fn every_single_slip_is_refused() {
        for at in 0..TEXT.len() {
            let (head, tail) = TEXT.split_at(at);
            let mut slips = vec![format!("{head}{}", &tail[1..])];
            for c in ('a'..='z').chain('0'..='9') {
                slips.extend([format!("{head}{c}{}", &tail[1..]), format!("{head}{c}{tail}")]);
            }
            let swapped = tail.get(..2).map(|pair| pair.chars().rev().collect::<String>());
            slips.extend(swapped.map(|pair| format!("{head}{pair}{}", &tail[2..])));
            for slip in slips.iter().filter(|slip| *slip != TEXT) {
                assert!(slip.parse::<Address>().is_err(), "{slip}");
            }
        }
    }

    #[test]
    fn a_refusal_names_its_cause() {
        let key = hex::decode(KEY).unwrap();
        let older_checksum = bech32::encode::<bech32::Bech32>(PREFIX, &key).unwrap();
        let other_chain = bech32::encode::<Bech32m>(Hrp::parse("tb").unwrap(), &key).unwrap();
        for (text, cause) in [
            (KEY, AddressError::NoChecksum),
            (&format!("0x{KEY}"), AddressError::NoChecksum),
            (&TEXT[..40], AddressError::Length(40)),
            (&older_checksum, AddressError::Checksum),
            (&other_chain, AddressError::NotAnAccount),
            ("", AddressError::NotAnAccount),
        ] {
            assert_eq!(text.parse::<Address>(), Err(cause), "{text}");
        }
    }

    #[test]
    fn a_key_that_no_wallet_can_have_is_refused_despite_its_checksum() {
        let mixed_order = (ED25519_BASEPOINT_POINT + EIGHT_TORSION[1]).compress().0;
        let off_the_curve = std::array::from_fn(|at| if at == 0 { 2 } else { 0 });
        for key in [[0; 32], EIGHT_TORSION[0].compress().0, [0xff; 32], mixed_order, off_the_curve]
        {
            let text = Address(PublicKey(key)).to_string();
            assert_eq!(text.parse::<Address>(), Err(AddressError::NoOwner), "{text}");
        }
    }
}
