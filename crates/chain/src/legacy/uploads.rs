//! What had been posted of the next batch, when each came whole with a proof of its own.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::upload::{Assembled, Upload};
use crate::{Piece, Place, Refusal};

/// Encodings of the next batch that could be half posted at once. One more pushed out the oldest.
const VARIANTS_MAX: usize = 4;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Uploads {
    /// The one that grew last is at the end.
    variants: Vec<Upload>,
}

impl Uploads {
    /// Returns the whole encoding if `piece` was the last one missing. After an error, discard `self`.
    pub fn add(&mut self, piece: &Piece, place: Place) -> Result<Option<Assembled>, Refusal> {
        let known = self.variants.iter().position(|upload| upload.is_of(piece));
        let mut upload = known.map_or_else(|| Upload::of(piece), |at| self.variants.remove(at));
        let assembled = upload.add(piece, place)?;
        if assembled.is_some() {
            self.variants.clear();
        } else {
            self.variants.push(upload);
            self.variants.drain(..self.variants.len().saturating_sub(VARIANTS_MAX));
        }
        Ok(assembled)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLACE: Place = Place { height: 1, index: 0 };

    #[test]
    fn only_the_latest_variants_are_kept() {
        let mut uploads = Uploads::default();
        for variant in 0..20 {
            uploads.add(&Piece::cut(0, &[variant; 10], 5)[0], PLACE).unwrap();
        }
        assert_eq!(uploads.variants.len(), VARIANTS_MAX);
        let finish = |variant| uploads.clone().add(&Piece::cut(0, &[variant; 10], 5)[1], PLACE);
        assert!(finish(19).unwrap().is_some());
        assert!(finish(0).unwrap().is_none());
    }
}
