//! Reading one file of a log, and telling a torn end from damage.

use std::path::Path;

use borsh::BorshDeserialize;
use veil_disk::{DataKey, OpenError};

use crate::vault::{VERSION, VaultError, read};

pub(super) const CONTEXT: &[u8] = b"log";
/// A file can grow before its new bytes reach the disk, and those then read as zeros.
const UNWRITTEN: [u8; 4] = [0; 4];

pub(super) struct Contents<T> {
    pub records: Vec<T>,
    /// The bytes that they take.
    pub whole: Vec<u8>,
    /// An unfinished record follows them.
    pub is_torn: bool,
}

impl<T: BorshDeserialize> Contents<T> {
    pub fn of(key: &DataKey, path: &Path) -> Result<Self, VaultError> {
        let damaged = || VaultError::Damaged(path.into());
        let (mut bytes, mut records) = (read(path)?.unwrap_or_default(), Vec::new());
        let mut rest = &bytes[..];
        while let Some((sealed, after)) = framed(rest)
            && let Ok(record) = key.open(CONTEXT, sealed)
        {
            records.push(match record.split_first().ok_or_else(damaged)? {
                (2..=VERSION, body) => borsh::from_slice(body).map_err(|_| damaged())?,
                (&version, _) => return Err(VaultError::UnknownVersion(path.into(), version)),
            });
            rest = after;
        }
        if !rest.is_empty() && !may_be_torn(key, rest) {
            return Err(match framed(rest).map(|(sealed, _)| key.open(CONTEXT, sealed)) {
                // No release adds to a file that it cannot read, so a later one starts a file.
                Some(Err(OpenError::UnknownVersion(version @ 1..))) if records.is_empty() => {
                    VaultError::UnknownVersion(path.into(), version)
                }
                _ => damaged(),
            });
        }
        let is_torn = !rest.is_empty();
        bytes.truncate(bytes.len() - rest.len());
        Ok(Self { records, whole: bytes, is_torn })
    }
}

/// The sealed bytes of the first record, and what follows them.
fn framed(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let (length, after) = bytes.split_first_chunk()?;
    after.split_at_checked(u32::from_le_bytes(*length) as usize)
}

/// Whether a write that was cut short could have left `tail`. A damaged length looks like one, but
/// leaves a sound record behind it.
fn may_be_torn(key: &DataKey, tail: &[u8]) -> bool {
    let opens = |sealed: &[u8]| key.open(CONTEXT, sealed).is_ok();
    let starts_record = |at| framed(&tail[at..]).is_some_and(|(sealed, _)| opens(sealed));
    (framed(tail).is_none() || tail.ends_with(&UNWRITTEN))
        && !tail.get(size_of::<u32>()..).is_some_and(opens)
        && !(1..tail.len()).any(starts_record)
}
