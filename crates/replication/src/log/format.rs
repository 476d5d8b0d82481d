//! The records in the log's files, and the files' names. Both are those of the raft-log crate.
//!
//! A record is its kind in 4 bytes, its fields in borsh, and a CRC-32 of those in 8 bytes. The kind
//! and the checksum are big-endian. A file is named by the count of all bytes before it.

use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::error::damage;
use crate::types::{Ballot, Payload, Position};

/// The folder of the files of records.
pub(super) const CHUNKS: &str = "chunks";
/// The first of two marks, or from its second version a sign that there is a [ring](super::ring).
pub(super) const SYNCED: &str = "synced";
/// The second mark. Release 0.6.0 neither reads nor writes it, so it may be far behind.
pub(super) const SYNCED_TOO: &str = "synced-too";
pub(super) const RING: &str = "ring";

const KIND_PADDING: [u8; 3] = [0; 3];
const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub(super) enum Record {
    Ballot(Ballot) = 0,
    Entry(Position, Payload) = 1,
    TruncateAfter(Option<Position>) = 3,
    PurgeThrough(Position) = 4,
    /// Starts each file, so that the files before it can be deleted.
    Checkpoint(Checkpoint) = 5,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    version: u8,
    pub ballot: Option<Ballot>,
    pub last: Option<Position>,
    unused_commit: Option<Position>,
    pub purged: Option<Position>,
    unused_note: Option<u8>,
}

impl Checkpoint {
    pub fn new(ballot: Option<Ballot>, last: Option<Position>, purged: Option<Position>) -> Self {
        Self { version: 1, ballot, last, unused_commit: None, purged, unused_note: None }
    }
}

impl Record {
    /// The bytes that it takes in a file.
    pub fn length(&self) -> u64 {
        let fields = borsh::object_length(self).expect("a command's length fits in 32 bits");
        (KIND_PADDING.len() + fields + CHECKSUM_BYTES) as u64
    }

    pub fn append_to(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        let start = bytes.len();
        (KIND_PADDING, self).serialize(bytes)?;
        bytes.extend(checksum(&bytes[start..]));
        Ok(())
    }

    /// Takes one record off the front of `bytes`.
    pub fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let whole = *bytes;
        let (_, record) = <([u8; 3], Self)>::deserialize(bytes)?;
        let expected = checksum(&whole[..whole.len() - bytes.len()]);
        if <[u8; CHECKSUM_BYTES]>::deserialize(bytes)? != expected {
            return Err(damage("a record of the log has the wrong checksum"));
        }
        Ok(record)
    }
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    u64::from(crc32fast::hash(bytes)).to_be_bytes()
}

/// Such as `r-00_000_000_000_033_554_432.wal`.
pub(super) fn file_path(dir: &Path, start: u64) -> PathBuf {
    let mut digits = format!("{start:020}");
    (2..20).step_by(3).rev().for_each(|at| digits.insert(at, '_'));
    dir.join(format!("r-{digits}.wal"))
}

/// `None` for a file that is no part of the log.
pub(super) fn file_start(path: &Path) -> Option<u64> {
    let name = path.file_name()?.to_str()?;
    name.strip_prefix("r-")?.strip_suffix(".wal")?.replace('_', "").parse().ok()
}
