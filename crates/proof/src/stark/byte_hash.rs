//! The hash of Merkle trees whose paths are posted: BLAKE3, cut to 208 bits.
//!
//! Merkle paths are a third of a proof, and 104 bits of collision resistance are more
//! than the rest of the proof offers.

use p3_blake3::Blake3;
use p3_symmetric::CryptographicHasher;

pub const DIGEST_BYTES: usize = 26;

pub type Digest = [u8; DIGEST_BYTES];

#[derive(Clone, Copy, Debug)]
pub struct ByteHash;

impl CryptographicHasher<u8, Digest> for ByteHash {
    const LANES: usize = <Blake3 as CryptographicHasher<u8, [u8; 32]>>::LANES;

    fn hash_iter<I: IntoIterator<Item = u8>>(&self, input: I) -> Digest {
        shorten(&Blake3.hash_iter(input))
    }

    fn hash_many(&self, input: &[u8], digests: &mut [Digest]) {
        const GROUP: usize = 64;
        let length = input.len() / digests.len().max(1);
        let mut full = [[0; 32]; GROUP];
        for (index, group) in digests.chunks_mut(GROUP).enumerate() {
            let messages = &input[index * GROUP * length..][..group.len() * length];
            Blake3.hash_many(messages, &mut full[..group.len()]);
            for (digest, full) in group.iter_mut().zip(&full) {
                *digest = shorten(full);
            }
        }
    }
}

fn shorten(full: &[u8; 32]) -> Digest {
    std::array::from_fn(|i| full[i])
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn hashing_many_messages_agrees_with_hashing_each() {
        let mut bytes = vec![0; 100 * 4_200];
        StdRng::seed_from_u64(1).fill_bytes(&mut bytes);
        for length in (4..=4_200).step_by(4) {
            for count in [1, 2, 17, 32, 100] {
                let (input, mut digests) =
                    (&bytes[..count * length], vec![[0; DIGEST_BYTES]; count]);
                ByteHash.hash_many(input, &mut digests);
                let each =
                    input.chunks(length).map(|message| shorten(blake3::hash(message).as_bytes()));
                assert_eq!(digests, Vec::from_iter(each), "{count} of {length} bytes");
            }
        }
    }
}
