//! Batches travel in pieces, because one batch may be larger than the largest post.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Encoded, PostedBatch};

use crate::{Hash, Place, Refusal, ensure};

/// Encodings of the next batch that may be half posted at once. Two leaders can hold different
/// proofs of one batch, and would undo each other's pieces if there were room for only one.
const VARIANTS_MAX: usize = 4;

/// Bounds the bookkeeping for one encoding. The smallest post limit needs about a quarter as many.
const SPANS_MAX: usize = 2048;

/// A run of bytes from one encoded batch.
///
/// Pieces may overlap, so a batch can be cut again when the post limit drops.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    /// The batch's number, from 0.
    pub batch: u64,
    /// The hash of the whole encoding.
    pub whole: Hash,
    /// The length of the whole encoding.
    pub total_bytes: u32,
    pub offset: u32,
    pub bytes: Arc<[u8]>,
}

impl Piece {
    /// Cuts an encoded batch into pieces of at most `piece_bytes`.
    pub fn cut(batch: u64, encoded: &[u8], piece_bytes: usize) -> Vec<Piece> {
        let whole = Hash::of_batch(encoded);
        let total_bytes = u32::try_from(encoded.len()).unwrap_or(u32::MAX);
        let offsets = (0..total_bytes).step_by(piece_bytes);
        let runs = offsets.zip(encoded.chunks(piece_bytes));
        runs.map(|(offset, run)| Piece { batch, whole, total_bytes, offset, bytes: run.into() })
            .collect()
    }

    fn check_bounds(&self) -> Result<(), Refusal> {
        let end = u64::from(self.offset) + self.bytes.len() as u64;
        let inside = !self.bytes.is_empty() && end <= u64::from(self.total_bytes);
        let small = self.total_bytes as usize <= PostedBatch::FORMAT.bytes_max;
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

/// What has been posted of the next batch.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Uploads {
    /// The one that grew last is at the end.
    variants: Vec<Upload>,
}

/// A batch whose last piece has arrived.
pub(crate) struct Assembled {
    pub bytes: Vec<u8>,
    pub places: Vec<Place>,
}

impl Uploads {
    /// The uploads with `piece` added, and the whole encoding if it was the last one missing.
    pub fn with(&self, piece: &Piece, place: Place) -> Result<(Self, Option<Assembled>), Refusal> {
        let mut variants = self.variants.clone();
        let known = variants.iter().position(|upload| {
            (upload.whole, upload.total_bytes) == (piece.whole, piece.total_bytes)
        });
        let mut upload = known.map_or_else(|| Upload::of(piece), |at| variants.remove(at));
        upload.fill(piece)?;
        upload.places.push(place);

        if let Some(bytes) = upload.assemble()? {
            return Ok((Self::default(), Some(Assembled { bytes, places: upload.places })));
        }
        if variants.len() == VARIANTS_MAX {
            variants.remove(0);
        }
        variants.push(upload);
        Ok((Self { variants }, None))
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Upload {
    whole: Hash,
    total_bytes: u32,
    /// Disjoint runs by offset. Only bytes that were new are kept, so overlaps cost no memory.
    spans: BTreeMap<u32, Arc<[u8]>>,
    places: Vec<Place>,
}

impl Upload {
    fn of(piece: &Piece) -> Self {
        let Piece { whole, total_bytes, .. } = *piece;
        Self { whole, total_bytes, spans: BTreeMap::new(), places: Vec::new() }
    }

    /// Refuses a piece that adds nothing, or anyone could replay it at the operator's cost.
    fn fill(&mut self, piece: &Piece) -> Result<(), Refusal> {
        piece.check_bounds()?;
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
        if !self.gaps(0, self.total_bytes).is_empty() {
            return Ok(None);
        }
        let bytes = self.spans.values().map(|run| &run[..]).collect::<Vec<_>>().concat();
        ensure(Hash::of_batch(&bytes) == self.whole, Refusal::PiecesMismatch)?;
        Ok(Some(bytes))
    }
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

            let (mut uploads, mut used) = (Uploads::default(), Vec::new());
            let assembled = pieces.iter().find_map(|piece| {
                let (next, assembled) = uploads.with(piece, PLACE).ok()?;
                uploads = next;
                used.push(piece);
                assembled
            });
            assert_eq!(assembled.unwrap().bytes, encoded);
            assert_eq!(Piece::join(used).unwrap(), encoded);
        }
    }

    #[test]
    fn only_the_latest_variants_are_kept() {
        let mut uploads = Uploads::default();
        for variant in 0..20 {
            uploads = uploads.with(&Piece::cut(0, &[variant; 10], 5)[0], PLACE).unwrap().0;
        }
        assert_eq!(uploads.variants.len(), VARIANTS_MAX);
        let finish = |variant| uploads.with(&Piece::cut(0, &[variant; 10], 5)[1], PLACE).unwrap().1;
        assert!(finish(19).is_some());
        assert!(finish(0).is_none());
    }

    #[test]
    fn a_batch_cut_into_crumbs_is_refused() {
        let pieces = Piece::cut(0, &[7; SPANS_MAX + 1], 1);
        assert_eq!(Piece::join(&pieces), Err(Refusal::TooManyPieces));
    }
}
