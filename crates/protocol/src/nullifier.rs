//! Nullifiers, and the indexed Merkle tree that holds the spent ones.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;

use crate::field::compress;
use crate::tree::{LEAVES_MAX, depth_for};
use crate::{AccountId, Digest, Element, Elements, MultiProof, PublicKey, hash_of, hex_display};

/// A 224-bit hash of a note's one-time key. Spending needs the key's signature, so nobody else can
/// use a nullifier up. Bytes and limbs are both big-endian, so they sort alike.
#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Nullifier(pub [u8; Nullifier::BYTES]);

/// What makes a note unique: the nullifier of its parent, or a hash that names its deposit.
pub type Origin = Nullifier;

hex_display!(Nullifier);

impl Nullifier {
    pub const BYTES: usize = 28;
    /// The bounds of the set. No hash can be made to hit either.
    pub const MIN: Self = Self([0; Self::BYTES]);
    pub const MAX: Self = Self([0xff; Self::BYTES]);

    pub fn of_key(key: &PublicKey) -> Self {
        Self::cut(hash_of("veil/nullifier", key))
    }

    /// The origin of a note deposited by the transaction with this nonce, as its `index`th note.
    pub fn of_deposit(account: &AccountId, nonce: u64, index: u32) -> Origin {
        Self::cut(hash_of("veil/deposit", &(account, nonce, index)))
    }

    /// Eight limbs of 28 bits, the most significant first.
    pub fn limbs(&self) -> [u32; 8] {
        std::array::from_fn(|limb| {
            let at = limb * 7 / 2;
            let word = u32::from_be_bytes(std::array::from_fn(|i| self.0[at + i]));
            if limb % 2 == 0 { word >> 4 } else { word & 0x0fff_ffff }
        })
    }

    pub fn block(&self) -> Digest {
        Elements(self.limbs().map(Element::from_u32))
    }

    fn cut(hash: [u8; 32]) -> Self {
        Self(std::array::from_fn(|i| hash[i]))
    }
}

/// A member of the set and the next larger one, which shows that nothing lies between them.
///
/// Leaf 0 starts as ([`Nullifier::MIN`], [`Nullifier::MAX`]), and leaf `n` is the `n`th nullifier.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct IndexedLeaf {
    pub key: Nullifier,
    pub next: Nullifier,
}

impl IndexedLeaf {
    pub const SENTINEL: Self = Self { key: Nullifier::MIN, next: Nullifier::MAX };

    pub fn hash(&self) -> Digest {
        compress(&self.key.block(), &self.next.block())
    }

    pub fn excludes(&self, nullifier: &Nullifier) -> bool {
        self.key < *nullifier && *nullifier < self.next
    }
}

/// The part of the parent state's nullifier tree that a batch touches.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NullifierWitness {
    /// By increasing index, each once: the leaf that excludes each inserted nullifier, the leaf of
    /// each void exit, and the last leaf, whose path holds all that appending needs.
    pub opened: Vec<(u64, IndexedLeaf)>,
    pub paths: MultiProof,
}

/// Shows that one nullifier is not in the set.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AbsenceProof {
    pub index: u64,
    pub leaf: IndexedLeaf,
    pub path: MultiProof,
}

impl AbsenceProof {
    /// Whether `nullifier` is absent from the set of `count` nullifiers under `root`.
    pub fn shows_absent(&self, nullifier: &Nullifier, root: &Digest, count: u64) -> bool {
        self.leaf.excludes(nullifier) && self.is_under(root, count)
    }

    /// Whether the leaf is in the set of `count` nullifiers under `root`.
    pub fn is_under(&self, root: &Digest, count: u64) -> bool {
        let depth = depth_for(count.min(LEAVES_MAX - 1) + 1);
        self.path.root(depth, &[(self.index, self.leaf.hash())]) == Some(*root)
    }
}
