//! The Fiat-Shamir transcript: Plonky3's on Keccak-256, which can also take values by their seal.

use p3_challenger::{
    CanObserve, CanSample, CanSampleBits, FieldChallenger, GrindingChallenger, HashChallenger,
    SerializingChallenger32,
};
use p3_field::BasedVectorSpace;
use p3_keccak::Keccak256Hash;
use p3_symmetric::MerkleCap;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::F;
use super::byte_hash;
use super::field_hash::{self, FieldHash};

type Keccak = SerializingChallenger32<F, HashChallenger<u8, Keccak256Hash, 32>>;

#[derive(Clone)]
pub struct Transcript {
    keccak: Keccak,
    /// The cells observed since [`Self::begin_seal`], and the hash that will seal them.
    unsealed: Option<(Vec<F>, FieldHash)>,
}

impl Transcript {
    pub fn new(seed: [u8; 32]) -> Self {
        Self { keccak: Keccak::from_hasher(seed.to_vec(), Keccak256Hash), unsealed: None }
    }

    /// The cells observed from now until any other step go in as one digest, their seal. So a
    /// verifier that holds only the seal draws the same challenges.
    pub fn begin_seal(&mut self, hash: FieldHash) {
        self.sealed();
        self.unsealed = Some((Vec::new(), hash));
    }

    /// The hash state, with nothing left out of it.
    fn sealed(&mut self) -> &mut Keccak {
        if let Some((cells, hash)) = self.unsealed.take() {
            self.keccak.observe_slice(&hash.seal(&cells));
        }
        &mut self.keccak
    }
}

/// The root of a Merkle tree.
pub trait Root: Clone + Send + Sync + Serialize + DeserializeOwned {
    /// The base-2 logarithm of the work that finds two trees with one root.
    const COLLISION_BITS: usize;

    fn observe(cap: &MerkleCap<F, Self>, keccak: &mut Keccak);
}

impl Root for byte_hash::Digest {
    const COLLISION_BITS: usize = byte_hash::DIGEST_BYTES * 8 / 2;

    fn observe(cap: &MerkleCap<F, Self>, keccak: &mut Keccak) {
        keccak.observe(cap);
    }
}

impl Root for field_hash::Digest {
    /// A digest and the sponge's capacity each have 2^247.9 values.
    const COLLISION_BITS: usize = 123;

    fn observe(cap: &MerkleCap<F, Self>, keccak: &mut Keccak) {
        keccak.observe_slice(cap.roots().as_flattened());
    }
}

impl<R: Root> CanObserve<MerkleCap<F, R>> for Transcript {
    fn observe(&mut self, cap: MerkleCap<F, R>) {
        R::observe(&cap, self.sealed());
    }
}

impl CanObserve<F> for Transcript {
    fn observe(&mut self, cell: F) {
        match &mut self.unsealed {
            Some((cells, _)) => cells.push(cell),
            None => self.keccak.observe(cell),
        }
    }
}

impl<E: BasedVectorSpace<F>> CanSample<E> for Transcript {
    fn sample(&mut self) -> E {
        self.sealed().sample()
    }
}

impl CanSampleBits<usize> for Transcript {
    fn sample_bits(&mut self, bits: usize) -> usize {
        self.sealed().sample_bits(bits)
    }
}

impl GrindingChallenger for Transcript {
    type Witness = F;

    fn grind(&mut self, bits: usize) -> F {
        self.sealed().grind(bits)
    }

    fn check_witness(&mut self, bits: usize, witness: F) -> bool {
        self.sealed().check_witness(bits, witness)
    }
}

impl FieldChallenger<F> for Transcript {}
