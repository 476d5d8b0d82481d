//! The lowest levels of the nullifier tree, which are recomputed from the leaves when needed.

use std::array::from_fn;

use p3_field::{PackedValue, PrimeCharacteristicRing};
use veil_protocol::field::compress_lanes;
use veil_protocol::lanes::Lanes;
use veil_protocol::{Digest, Elements};

use crate::digest_bytes::from_bytes;

/// A block is a subtree of this height, whose leaves are one read of 1 KiB. Each level less halves
/// the hashing of blocks, and doubles the memory that is never paged.
pub const BLOCK_LEVELS: u32 = 5;
pub const BLOCK_LEAVES: usize = 1 << BLOCK_LEVELS;
pub const LEAF_BYTES: usize = 32;

/// Blocks are hashed this many at a time, one in each vector lane.
pub const GROUP_BLOCKS: usize = Lanes::WIDTH;

/// Every node of some blocks. Node 1 is the root, and node `n` has the children `2n` and `2n + 1`.
pub struct Group([[Lanes; 8]; 2 * BLOCK_LEAVES]);

impl Group {
    pub fn new() -> Box<Self> {
        Box::new(Self([[Lanes::ZERO; 8]; 2 * BLOCK_LEAVES]))
    }

    /// Replaces the leaves of the `nth` block. Any that are missing at its end are unused.
    pub fn set_leaves(&mut self, nth: usize, leaves: &[[u8; LEAF_BYTES]]) {
        for (at, node) in self.0[BLOCK_LEAVES..].iter_mut().enumerate() {
            let leaf = leaves.get(at).map_or(Digest::ZERO, from_bytes);
            for (lanes, element) in node.iter_mut().zip(leaf.0) {
                lanes.as_slice_mut()[nth] = element;
            }
        }
    }

    pub fn hash(&mut self) {
        for node in (1..BLOCK_LEAVES).rev() {
            self.0[node] = compress_lanes(&self.0[2 * node], &self.0[2 * node + 1]);
        }
    }

    /// The node at `level` and `index` of the whole tree, which is in this group's `nth` block.
    pub fn node(&self, nth: usize, level: u32, index: u64) -> Digest {
        let width = BLOCK_LEAVES >> level;
        let node = &self.0[width + index as usize % width];
        Elements(from_fn(|i| node[i].as_slice()[nth]))
    }
}

/// The roots of consecutive blocks. Only the last may be short.
pub fn block_roots(leaves: &[[u8; LEAF_BYTES]]) -> Vec<Digest> {
    let (mut group, mut roots) = (Group::new(), Vec::new());
    for leaves in leaves.chunks(GROUP_BLOCKS * BLOCK_LEAVES) {
        let blocks = leaves.chunks(BLOCK_LEAVES);
        blocks.clone().enumerate().for_each(|(nth, leaves)| group.set_leaves(nth, leaves));
        group.hash();
        roots.extend((0..blocks.len()).map(|nth| group.node(nth, BLOCK_LEVELS, 0)));
    }
    roots
}
