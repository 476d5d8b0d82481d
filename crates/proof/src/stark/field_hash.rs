//! The hash of Merkle trees whose paths are proven instead of posted: Plonky3's Poseidon2 sponge
//! for a leaf, and its truncated permutation for a node.

use std::array::from_fn;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

use p3_field::{PackedValue, PrimeCharacteristicRing};
use p3_koala_bear::{Poseidon2KoalaBear, default_koalabear_poseidon2_16};
use p3_symmetric::{
    CryptographicHasher, CryptographicPermutation, PaddingFreeSponge, Permutation,
    PseudoCompressionFunction, TruncatedPermutation,
};

use super::rows::transpose;
use super::{F, LANES, Packed};

/// The cells of a digest, and those that the sponge takes in with each permutation.
pub const RATE: usize = 8;

pub type Digest = [F; RATE];
/// What is permuted: two digests, or a block of a leaf and the sponge's capacity.
pub type State = [F; 2 * RATE];

type Sponge<P> = PaddingFreeSponge<P, 16, RATE, RATE>;
type Truncated<P> = TruncatedPermutation<P, 2, RATE, 16>;

static POSEIDON2: LazyLock<Poseidon2KoalaBear<16>> = LazyLock::new(default_koalabear_poseidon2_16);

/// Every permutation that a hash made. A verifier's are the paths that it checked.
#[derive(Default)]
pub struct Record {
    /// For each half of an output, the input that gave it.
    inputs: [foldhash::HashMap<Digest, State>; 2],
    /// The last result of [`FieldHash::seal`].
    pub seal: Digest,
}

impl Record {
    /// The input whose output starts with `digest`.
    pub fn input_to_digest(&self, digest: &Digest) -> Option<State> {
        self.inputs[0].get(digest).copied()
    }

    /// The input whose output ends with `capacity`.
    pub fn input_to_capacity(&self, capacity: &Digest) -> Option<State> {
        self.inputs[1].get(capacity).copied()
    }
}

pub fn halves(state: &State) -> [Digest; 2] {
    from_fn(|half| from_fn(|i| state[half * RATE + i]))
}

/// The default one keeps no record.
#[derive(Clone, Default)]
pub struct FieldHash(Option<Arc<Mutex<Record>>>);

impl FieldHash {
    /// A hash that keeps a [`Record`], which its clones share.
    pub fn recording() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn take_record(&self) -> Record {
        self.record().map(|mut record| std::mem::take(&mut *record)).unwrap_or_default()
    }

    /// The root of a tree of two leaves, the first of which is `cells`. So a seal is opened as
    /// any other commitment is.
    pub fn seal(&self, cells: &[F]) -> Digest {
        let seal = self.compress([self.hash_slice(cells), [F::ZERO; RATE]]);
        if let Some(mut record) = self.record() {
            record.seal = seal;
        }
        seal
    }

    fn record(&self) -> Option<MutexGuard<'_, Record>> {
        self.0.as_ref().map(|record| record.lock().expect("nothing panics while it is held"))
    }

    /// Hashes `LANES` messages at a time with `packed`, and the rest with `single`.
    fn each(
        &self,
        cells: &[F],
        digests: &mut [Digest],
        packed: impl Fn(&[Packed]) -> [Packed; RATE],
        single: impl Fn(&[F]) -> Digest,
    ) {
        let Some(width) = cells.len().checked_div(digests.len()) else { return };
        let mut columns = Vec::with_capacity(width + LANES);
        for (index, group) in digests.chunks_mut(LANES).enumerate() {
            let messages = &cells[index * LANES * width..];
            if group.len() == LANES && self.0.is_none() {
                read_columns(messages, width, &mut columns);
                Packed::unpack_into(&packed(&columns), group);
            } else {
                for (index, digest) in group.iter_mut().enumerate() {
                    *digest = single(&messages[index * width..][..width]);
                }
            }
        }
    }
}

/// Transposes the first `LANES` rows of `cells`.
fn read_columns(cells: &[F], width: usize, columns: &mut Vec<Packed>) {
    // A vector may run past its row, as what follows is cut off again.
    let vector = |at: usize| match cells.get(at..at + LANES) {
        Some(whole) => *Packed::from_slice(whole),
        None => Packed::from_fn(|lane| cells.get(at + lane).copied().unwrap_or_default()),
    };
    columns.clear();
    for column in (0..width).step_by(LANES) {
        columns.extend(transpose(from_fn(|lane| vector(lane * width + column))));
    }
    columns.truncate(width);
}

/// Poseidon2 on one state, recorded if the hash keeps a record.
#[derive(Clone)]
struct Single<'a>(&'a FieldHash);

impl Permutation<State> for Single<'_> {
    fn permute_mut(&self, state: &mut State) {
        let input = *state;
        POSEIDON2.permute_mut(state);
        if let Some(mut record) = self.0.record() {
            for (inputs, half) in record.inputs.iter_mut().zip(halves(state)) {
                inputs.insert(half, input);
            }
        }
    }
}

impl CryptographicPermutation<State> for Single<'_> {}

/// Poseidon2 on a state in each lane. It cannot keep a record.
#[derive(Clone)]
struct Lanes;

impl Permutation<[Packed; 16]> for Lanes {
    #[inline]
    fn permute_mut(&self, states: &mut [Packed; 16]) {
        POSEIDON2.permute_mut(states);
    }
}

impl CryptographicPermutation<[Packed; 16]> for Lanes {}

impl CryptographicHasher<F, Digest> for FieldHash {
    const LANES: usize = LANES;

    fn hash_iter<I: IntoIterator<Item = F>>(&self, cells: I) -> Digest {
        Sponge::new(Single(self)).hash_iter(cells)
    }

    fn hash_many(&self, cells: &[F], digests: &mut [Digest]) {
        let packed = |columns: &[Packed]| Sponge::new(Lanes).hash_iter(columns.iter().copied());
        self.each(cells, digests, packed, |cells| self.hash_slice(cells));
    }
}

impl PseudoCompressionFunction<Digest, 2> for FieldHash {
    const LANES: usize = LANES;

    fn compress(&self, children: [Digest; 2]) -> Digest {
        Truncated::new(Single(self)).compress(children)
    }

    fn compress_many(&self, children: &[[Digest; 2]], digests: &mut [Digest]) {
        fn pair<T: Copy>(cells: &[T]) -> [[T; RATE]; 2] {
            from_fn(|half| from_fn(|i| cells[half * RATE + i]))
        }
        let packed = |columns: &[Packed]| Truncated::new(Lanes).compress(pair(columns));
        let cells = children.as_flattened().as_flattened();
        self.each(cells, digests, packed, |cells| self.compress(pair(cells)));
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn hashing_many_at_once_agrees_with_the_library_hashing_each() {
        let mut rng = StdRng::seed_from_u64(1);
        let cells: Vec<F> = (0..50 * 200).map(|_| rng.random()).collect();
        let (sponge, node) = (Sponge::new(POSEIDON2.clone()), Truncated::new(POSEIDON2.clone()));
        for count in [1, 2, 16, 17, 32, 50] {
            let mut digests = vec![[F::ZERO; RATE]; count];
            for width in 1..=200 {
                let rows = &cells[..count * width];
                FieldHash::default().hash_many(rows, &mut digests);
                let each = rows.chunks(width).map(|row| sponge.hash_slice(row));
                assert_eq!(digests, Vec::from_iter(each), "{count} of {width} cells");
            }
            let pairs = Vec::from_iter(cells.as_chunks().0[..count].iter().map(halves));
            FieldHash::default().compress_many(&pairs, &mut digests);
            assert_eq!(digests, Vec::from_iter(pairs.iter().map(|pair| node.compress(*pair))));
        }
    }
}
