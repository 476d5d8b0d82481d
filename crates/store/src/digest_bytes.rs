//! Digests as plain bytes.

use std::array::from_fn;

use p3_field::PrimeCharacteristicRing;
use veil_protocol::{Digest, Element, Elements};

/// A digest as it is kept in scratch space.
pub fn to_bytes(digest: &Digest) -> [u8; 32] {
    let words = digest.words().map(u32::to_le_bytes);
    words.as_flattened().try_into().expect("eight words")
}

/// Undoes [`to_bytes`], and reduces any other bytes to some digest.
pub fn from_bytes(bytes: &[u8; 32]) -> Digest {
    let (words, _) = bytes.as_chunks();
    Elements(from_fn(|i| Element::from_u32(u32::from_le_bytes(words[i]))))
}
