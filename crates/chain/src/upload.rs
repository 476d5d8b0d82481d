//! Data and proofs travel in pieces, because they may be larger than the largest post.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

use crate::{Hash, Refusal, ensure};

/// The longest encoding.
const UPLOAD_BYTES_MAX: usize = 2 << 20;
/// Bounds the bookkeeping for one encoding. The smallest post limit needs about a quarter as many.
const SPANS_MAX: usize = 2048;

/// A run of bytes from one encoded batch or group.
///
/// Pieces may overlap, so a batch can be cut again when the post limit drops.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The number of the batch, or of the group's first, from 0.
    pub batch: u64,
    /// The hash of the whole encoding.
    pub whole: Hash,
    /// The length of the whole encoding.
    pub total_bytes: u32,
    pub offset: u32,
    pub bytes: Arc<[u8]>,
}

impl Piece {
    /// Cuts an encoding into pieces of at most `piece_bytes`.
    pub fn cut(batch: u64, encoded: &[u8], piece_bytes: usize) -> Vec<Piece> {
        let whole = Hash::of_upload(encoded);
        let total_bytes = u32::try_from(encoded.len()).unwrap_or(u32::MAX);
        let offsets = (0..total_bytes).step_by(piece_bytes);
        let runs = offsets.zip(encoded.chunks(piece_bytes));
        runs.map(|(offset, run)| Piece { batch, whole, total_bytes, offset, bytes: run.into() })
            .collect()
    }

    pub(crate) fn check_bounds(&self) -> Result<(), Refusal> {
        let end = u64::from(self.offset) + self.bytes.len() as u64;
        let inside = !self.bytes.is_empty() && end <= u64::from(self.total_bytes);
        let small = self.total_bytes as usize <= UPLOAD_BYTES_MAX;
        ensure(inside && small, Refusal::PieceOutOfBounds)
    }

    /// Joins the pieces that made up a settled batch, given in the order that they were included.
    pub fn join<'a>(pieces: impl IntoIterator<Item = &'a Piece>) -> Result<Vec<u8>, Refusal> {
        let mut pieces = pieces.into_iter().peekable();
        let mut upload = Upload::of(pieces.peek().ok_or(Refusal::PiecesMismatch)?);
        for piece in pieces {
            upload.fill(piece)?;
        }
        upload.assemble()?.ok_or(Refusal::PiecesMismatch)
    }
}

impl fmt::Debug for Piece {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Piece { batch, total_bytes, offset, bytes, .. } = self;
        write!(f, "Piece(batch {batch}, {} bytes at {offset} of {total_bytes})", bytes.len())
    }
}

/// An encoding whose last piece has arrived.
pub(crate) struct Assembled {
    pub bytes: Vec<u8>,
    pub places: Vec<Place>,
}

/// What has been posted of one encoding.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Upload {
    whole: Hash,
    total_bytes: u32,
    /// Disjoint runs by offset. Only bytes that were new are kept, so overlaps cost no memory.
    spans: BTreeMap<u32, Arc<[u8]>>,
    places: Vec<Place>,
}

impl Upload {
    pub fn of(piece: &Piece) -> Self {
        let Piece { whole, total_bytes, .. } = *piece;
        Self { whole, total_bytes, spans: BTreeMap::new(), places: Vec::new() }
    }

    pub fn is_of(&self, piece: &Piece) -> bool {
        (self.whole, self.total_bytes) == (piece.whole, piece.total_bytes)
    }

    pub fn total_bytes(&self) -> u32 {
        self.total_bytes
    }

    /// The places of its pieces, in the order that they were included.
    pub fn places(&self) -> &[Place] {
        &self.places
    }

    pub fn is_whole(&self) -> bool {
        self.gaps(0, self.total_bytes).is_empty()
    }

    /// The encoding, once it is whole.
    pub fn bytes(&self) -> Vec<u8> {
        self.spans.values().map(|run| &run[..]).collect::<Vec<_>>().concat()
    }

    /// Returns the encoding if `piece` was the last one missing. After an error, discard `self`.
    pub fn add(&mut self, piece: &Piece, place: Place) -> Result<Option<Assembled>, Refusal> {
        self.fill(piece)?;
        self.places.push(place);
        Ok(self.assemble()?.map(|bytes| Assembled { bytes, places: self.places.clone() }))
    }

    /// Refuses a piece that adds nothing, or anyone could replay it at the operator's cost.
    fn fill(&mut self, piece: &Piece) -> Result<(), Refusal> {
        piece.check_bounds()?;
        ensure(self.is_of(piece), Refusal::PiecesMismatch)?;
        let gaps = self.gaps(piece.offset, piece.offset + piece.bytes.len() as u32);
        if gaps.is_empty() {
            return Err(Refusal::AlreadyPosted);
        }
        if self.spans.len() + gaps.len() > SPANS_MAX {
            return Err(Refusal::TooManyPieces);
        }
        for (start, end) in gaps {
            let run = &piece.bytes[(start - piece.offset) as usize..(end - piece.offset) as usize];
            let run = if run.len() == piece.bytes.len() { piece.bytes.clone() } else { run.into() };
            self.spans.insert(start, run);
        }
        Ok(())
    }

    fn gaps(&self, mut start: u32, end: u32) -> Vec<(u32, u32)> {
        let mut gaps = Vec::new();
        for (&offset, run) in self.spans.range(..end) {
            if start < offset {
                gaps.push((start, offset));
            }
            start = start.max(offset + run.len() as u32);
        }
        if start < end {
            gaps.push((start, end));
        }
        gaps
    }

    fn assemble(&self) -> Result<Option<Vec<u8>>, Refusal> {
        let bytes = self.is_whole().then(|| self.bytes());
        let matches = bytes.as_ref().is_none_or(|bytes| Hash::of_upload(bytes) == self.whole);
        ensure(matches, Refusal::PiecesMismatch)?;
        Ok(bytes)
    }
}

/// Where a transaction is in the chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Place {
    pub height: Height,
    pub index: u32,
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const PLACE: Place = Place { height: 1, index: 0 };

    #[test]
    fn overlapping_cuts_in_any_order_give_the_same_bytes() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let encoded: Vec<u8> = (0..rng.random_range(1..500)).map(|_| rng.random()).collect();
            let mut pieces = Piece::cut(0, &encoded, rng.random_range(1..90));
            pieces.extend(Piece::cut(0, &encoded, rng.random_range(1..90)));
            pieces.shuffle(&mut rng);

            let (mut upload, mut used) = (Upload::of(&pieces[0]), Vec::new());
            let assembled = pieces.iter().find_map(|piece| {
                let assembled = upload.add(piece, PLACE).ok()?;
                used.push(piece);
                assembled
            });
            assert_eq!(assembled.unwrap().bytes, encoded);
            assert_eq!(Piece::join(used).unwrap(), encoded);
        }
    }

    #[test]
    fn a_batch_cut_into_crumbs_is_refused() {
        let pieces = Piece::cut(0, &[7; SPANS_MAX + 1], 1);
        assert_eq!(Piece::join(&pieces), Err(Refusal::TooManyPieces));
    }
}
