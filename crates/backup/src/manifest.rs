//! What a backup consists of.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::DataKey;
use veil_protocol::{Encoded, Format, Height};
use veil_replication::Image;

/// A piece ends with the first chunk that takes it to this size.
pub(crate) const PIECE_BYTES: u64 = 16 << 20;
/// How many pieces are on their way at once.
pub(crate) const PIECES_AT_ONCE: usize = 4;
/// The last pieces are written anew as one if that is so many times larger than each of them.
const MERGE_FACTOR: u64 = 8;
/// How much of a piece's hash is in its name.
const NAME_HASH_BYTES: usize = 16;
/// It follows an object's name in that of the file which is still being written.
pub(crate) const DRAFT: &str = "-draft-";

/// Small files by their paths.
pub type Files = BTreeMap<String, Vec<u8>>;

/// Among the [`Files`], except in old backups: the era of the sequencers' orders, which every break ends.
pub const ORDERS_ERA: &str = "orders-era";

/// One of the two groups of replicas.
#[derive(Clone, Copy, Debug)]
pub enum Group {
    Ledger,
    Sequencers,
}

/// When a backup was made.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Moment {
    /// When the sequencers were read, by the clock of the machine that did so. The ledger may be later.
    pub unix_seconds: u64,
    pub final_height: Height,
    pub final_hash: [u8; 32],
    pub final_batches: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Manifest {
    /// Counts the backups in one place, from 1.
    pub number: u64,
    pub moment: Moment,
    /// Holds the [`Files`] of the cluster's directory.
    pub files: Piece,
    /// In the order of [`Group`].
    pub groups: [Copied; 2],
}

impl Encoded for Manifest {
    const FORMAT: Format = Format { name: "backup", version: 1, bytes_max: usize::MAX };
}

/// An image, with the pieces of each of its parts in order.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Copied {
    pub image: Image,
    pub entries: Vec<Piece>,
    pub fixed: BTreeMap<String, Vec<Piece>>,
    pub growing: BTreeMap<String, Vec<Piece>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Piece {
    /// The number of the backup that wrote it.
    pub backup: u64,
    /// The keyed hash of its plain bytes.
    pub hash: [u8; 32],
    pub bytes: u64,
    /// The offset or the entry's index at which the next piece starts.
    pub end: u64,
}

impl Manifest {
    pub fn name_for(number: u64) -> String {
        format!("manifest-{number}")
    }

    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.groups.iter().flat_map(Copied::pieces).chain([&self.files])
    }
}

impl Copied {
    pub fn pieces(&self) -> impl Iterator<Item = &Piece> {
        self.fixed.values().chain(self.growing.values()).flatten().chain(&self.entries)
    }
}

impl Piece {
    pub fn name(&self) -> String {
        format!("piece-{}-{}", self.backup, hex::encode(&self.hash[..NAME_HASH_BYTES]))
    }

    pub fn stored_bytes(&self) -> u64 {
        self.bytes + DataKey::OVERHEAD as u64
    }
}

/// The number of the backup that wrote an object. `None` if it belongs to no backup.
pub(crate) fn writer_of(name: &str) -> Option<u64> {
    let is_hash = |text: &str| hex::decode(text).is_ok_and(|bytes| bytes.len() == NAME_HASH_BYTES);
    match Vec::from_iter(name.split(DRAFT).next()?.split('-'))[..] {
        ["manifest", number] => number.parse().ok(),
        ["piece", number, hash] if is_hash(hash) => number.parse().ok(),
        _ => None,
    }
}

/// How many of these pieces to keep. Following adds a small one every few seconds, and without merging
/// their number would grow with time and not with the data.
pub(crate) fn unmerged(pieces: &[Piece]) -> usize {
    let (mut kept, mut total, mut largest) = (pieces.len(), 0, 0);
    for (start, piece) in pieces.iter().enumerate().rev() {
        total += piece.bytes;
        largest = piece.bytes.max(largest);
        if total > PIECE_BYTES {
            break;
        } else if total >= MERGE_FACTOR * largest {
            kept = start;
        }
    }
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_only_starts_like_an_object_belongs_to_no_backup() {
        let piece = Piece { backup: 7, hash: [1; 32], bytes: 0, end: 0 }.name();
        for name in [Manifest::name_for(7), piece] {
            assert_eq!(writer_of(&name), Some(7));
            assert_eq!(writer_of(&format!("{name}{DRAFT}x1Yz")), Some(7));
            assert_eq!(writer_of(&format!("{name}-copy")), None);
        }
        assert_eq!(writer_of("piece-7-notes"), None);
    }

    #[test]
    fn a_day_of_following_leaves_few_pieces_and_writes_each_byte_a_few_times() {
        const ROUNDS: u64 = 43_200;
        let (mut pieces, mut written) = (Vec::<Piece>::new(), 0);
        for end in (1..=ROUNDS).map(|round| round * 100) {
            pieces.truncate(unmerged(&pieces));
            let bytes = end - pieces.last().map_or(0, |piece| piece.end);
            pieces.push(Piece { backup: 0, hash: [0; 32], bytes, end });
            written += bytes;
            assert!(pieces.len() < 100, "{} pieces", pieces.len());
        }
        assert!(written < 10 * ROUNDS * 100, "{written} bytes");
    }
}
