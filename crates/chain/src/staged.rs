//! What the operator has posted and no group has settled yet: batches' data, and parts of proofs.
//!
//! Nothing is dropped until its batch settles. So a piece is new at most once, and nobody can make the
//! operator pay for it again by replaying it.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::GROUP_BATCHES_MAX;

use crate::persistent::Map;
use crate::upload::{Assembled, Upload};
use crate::{Hash, Piece, Place, Refusal, ensure};

/// Rule P7. The data of batches that the next group cannot reach waits once this much is staged. It
/// is two full blocks.
pub const STAGED_AHEAD_BYTES: u64 = 256 << 20;
/// Rule P7. The rest is room for the next group's data, and for over a hundred proofs of it that
/// leaders left half posted.
pub const STAGED_BYTES_MAX: u64 = 448 << 20;
/// Each encoding counts for at least this much, which bounds their number.
pub const UPLOAD_BYTES_MIN: u64 = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Content {
    Data,
    Group,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Key {
    batch: u64,
    content: Content,
    whole: Hash,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Staged {
    uploads: Map<Key, Upload>,
    /// The room that they take once they are whole.
    bytes: u64,
}

impl Staged {
    /// Takes in `piece`, when batch `next` is the first that has not settled. Returns the whole
    /// encoding if it was the last piece missing. An error changes nothing.
    pub fn add(
        &mut self,
        content: Content,
        piece: &Piece,
        place: Place,
        next: u64,
    ) -> Result<Option<Assembled>, Refusal> {
        piece.check_bounds()?;
        let key = Key { batch: piece.batch, content, whole: piece.whole };
        let (mut upload, bytes) = match self.uploads.get(&key) {
            Some(upload) => (upload.clone(), self.bytes),
            None => (Upload::of(piece), self.with_room_for(piece, next)?),
        };
        let assembled = upload.add(piece, place)?;
        self.uploads.insert(key, upload);
        self.bytes = bytes;
        Ok(assembled)
    }

    /// The data of `batch` that has this hash, if some of it has been posted.
    pub fn data(&self, batch: u64, whole: Hash) -> Option<&Upload> {
        self.uploads.get(&Key { batch, content: Content::Data, whole })
    }

    pub fn last_batch(&self) -> Option<u64> {
        self.uploads.get_max().map(|(key, _)| key.batch)
    }

    /// Drops all that belongs to the first `batches`.
    pub fn settled(&mut self, batches: u64) {
        while let Some((key, upload)) =
            self.uploads.get_min().filter(|(key, _)| key.batch < batches)
        {
            let (key, room) = (*key, room_for(upload.total_bytes()));
            self.uploads.remove(&key);
            self.bytes -= room;
        }
    }

    /// Rule P7.
    fn with_room_for(&self, piece: &Piece, next: u64) -> Result<u64, Refusal> {
        let bytes = self.bytes + room_for(piece.total_bytes);
        let is_near = piece.batch.saturating_sub(next) < GROUP_BATCHES_MAX as u64;
        ensure(is_near || bytes <= STAGED_AHEAD_BYTES, Refusal::Busy)?;
        ensure(bytes <= STAGED_BYTES_MAX, Refusal::TooManyPieces)?;
        Ok(bytes)
    }
}

fn room_for(total_bytes: u32) -> u64 {
    UPLOAD_BYTES_MIN.max(total_bytes.into())
}
