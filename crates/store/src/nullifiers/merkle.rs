//! The hashes of the nullifier tree. Leaves are paged, the levels just above them are recomputed when
//! they are needed, and the rest, two bytes a leaf, stay in memory.

use std::io;

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::tree::{DEPTH_MAX, depth_for, empty_root};
use veil_protocol::{Digest, MultiProof};

use super::blob::Blob;
use super::block::{BLOCK_LEAVES, BLOCK_LEVELS, GROUP_BLOCKS, Group, LEAF_BYTES};
use crate::digest_bytes::to_bytes;

/// A thread opens this many blocks at a time.
const BLOCKS_PER_TASK: usize = 128;
/// Above the blocks, a thread takes this many nodes at a time.
const NODES_PER_TASK: usize = 512;

/// Nodes of one level, by increasing index.
type Nodes = Vec<(u64, Digest)>;

pub struct Merkle {
    leaves: Blob,
    /// The nodes that have a leaf under them, for each level from the blocks' roots up.
    upper: Vec<Vec<Digest>>,
    root: Digest,
}

/// The paths of some leaves, and what [`Merkle::update`] needs to change those leaves without
/// hashing their whole blocks again.
pub struct Opening {
    pub paths: MultiProof,
    parts: Vec<Part>,
}

/// The opened leaves of some blocks.
struct Part {
    leaves: Nodes,
    /// For each level inside the blocks, the siblings that the leaves do not give.
    siblings: [Nodes; BLOCK_LEVELS as usize],
}

impl Opening {
    /// The stored hash of an opened leaf.
    pub fn leaf(&self, position: u64) -> Digest {
        let part = &self.parts[self.parts.partition_point(|part| part.start() <= position) - 1];
        part.leaves[part.leaves.partition_point(|(other, _)| *other < position)].1
    }
}

impl Part {
    fn start(&self) -> u64 {
        self.leaves[0].0
    }

    /// The blocks' roots once the `changed` leaves are set. Each is an opened leaf or a new one.
    fn roots_with(&self, changed: &[(u64, Digest)]) -> Nodes {
        let mut known = [changed, &self.leaves].concat();
        for (level, siblings) in (0..).zip(&self.siblings) {
            // The sort is stable, so of two nodes with one index the changed one stays.
            known.extend(siblings);
            known.sort_by_key(|(index, _)| *index);
            known.dedup_by_key(|(index, _)| *index);
            let families: Vec<_> = known.chunk_by(|a, b| a.0 >> 1 == b.0 >> 1).collect();
            // Only the last new node can be without a sibling.
            let empty = empty_root(level);
            let parents = compress_each(families.len(), |i| {
                [&families[i][0].1, families[i].get(1).map_or(&empty, |right| &right.1)]
            });
            known = families.iter().map(|family| family[0].0 >> 1).zip(parents).collect();
        }
        known
    }
}

impl Merkle {
    pub fn new(leaves: Blob, block_roots: Vec<Digest>) -> io::Result<Self> {
        let upper = vec![Vec::new(); (BLOCK_LEVELS..=DEPTH_MAX).count()];
        let mut tree = Self { leaves, upper, root: Digest::ZERO };
        tree.set_block_roots((0..block_roots.len()).collect(), block_roots)?;
        Ok(tree)
    }

    pub fn len(&self) -> u64 {
        (self.leaves.len() / LEAF_BYTES) as u64
    }

    pub fn root(&self) -> Digest {
        self.root
    }

    /// Opens the leaves at `positions`, which must increase.
    pub fn open(&self, positions: &[u64]) -> io::Result<Opening> {
        let blocks: Vec<_> =
            positions.chunk_by(|a, b| a >> BLOCK_LEVELS == b >> BLOCK_LEVELS).collect();
        let depth = depth_for(self.len());
        let (parts, upper) = rayon::join(
            || blocks.par_chunks(BLOCKS_PER_TASK).map(|blocks| self.open_blocks(blocks)).collect(),
            || self.upper_siblings(&blocks, depth),
        );
        let parts: io::Result<Vec<Part>> = parts;
        let parts = parts?;

        let mut siblings =
            Vec::with_capacity(positions.len() * BLOCK_LEVELS as usize + upper.len());
        for level in 0..depth.min(BLOCK_LEVELS) as usize {
            for part in &parts {
                siblings.extend(part.siblings[level].iter().map(|(_, digest)| digest));
            }
        }
        siblings.extend(upper);
        Ok(Opening { paths: MultiProof { siblings }, parts })
    }

    /// Sets leaves, by increasing position. Each is in the `opening` or past the end. New ones must
    /// follow the last leaf without a gap, and that must be in the opening too.
    pub fn update(&mut self, opening: &Opening, changed: &[(u64, Digest)]) -> io::Result<()> {
        let from = |nth: usize| {
            let start = opening.parts.get(nth).map_or(u64::MAX, Part::start);
            changed.partition_point(|(position, _)| *position < start)
        };
        let parts = opening.parts.par_iter().enumerate();
        let roots =
            parts.flat_map_iter(|(n, part)| part.roots_with(&changed[from(n)..from(n + 1)]));
        let (roots, stored) = rayon::join(|| roots.collect::<Nodes>(), || self.store(changed));
        stored?;
        let (blocks, roots) = roots.into_iter().map(|(block, root)| (block as usize, root)).unzip();
        self.set_block_roots(blocks, roots)
    }

    fn store(&mut self, leaves: &[(u64, Digest)]) -> io::Result<()> {
        leaves.iter().try_for_each(|(position, leaf)| {
            if *position == self.len() {
                self.leaves.append(&to_bytes(leaf))
            } else {
                self.leaves.patch(*position as usize, to_bytes(leaf))
            }
        })
    }

    /// `blocks` holds the wanted positions of each block.
    fn open_blocks(&self, blocks: &[&[u64]]) -> io::Result<Part> {
        let room = || Vec::with_capacity(blocks.len());
        let mut part = Part { leaves: room(), siblings: std::array::from_fn(|_| room()) };
        let mut group = Group::new();
        for blocks in blocks.chunks(GROUP_BLOCKS) {
            self.load(&mut group, blocks.iter().map(|positions| positions[0] >> BLOCK_LEVELS))?;
            for (nth, positions) in blocks.iter().enumerate() {
                part.leaves.extend(positions.iter().map(|at| (*at, group.node(nth, 0, *at))));
                for (level, index) in MultiProof::siblings_needed(BLOCK_LEVELS, positions) {
                    part.siblings[level as usize].push((index, group.node(nth, level, index)));
                }
            }
        }
        Ok(part)
    }

    fn upper_siblings(&self, blocks: &[&[u64]], depth: u32) -> Vec<Digest> {
        let blocks: Vec<_> = blocks.iter().map(|positions| positions[0] >> BLOCK_LEVELS).collect();
        let needed = MultiProof::siblings_needed(depth.saturating_sub(BLOCK_LEVELS), &blocks);
        let node = |(above, index): (u32, u64)| {
            let stored = self.upper[above as usize].get(index as usize);
            stored.copied().unwrap_or_else(|| empty_root(BLOCK_LEVELS + above))
        };
        needed.into_iter().map(node).collect()
    }

    /// Stores new roots for the blocks at increasing `indexes`, and rehashes everything above them.
    fn set_block_roots(
        &mut self,
        mut indexes: Vec<usize>,
        mut digests: Vec<Digest>,
    ) -> io::Result<()> {
        for (nodes, level) in self.upper.iter_mut().zip(BLOCK_LEVELS..) {
            for (index, digest) in indexes.iter_mut().zip(digests) {
                match nodes.get_mut(*index) {
                    Some(node) => *node = digest,
                    None => nodes.push(digest),
                }
                *index /= 2;
            }
            indexes.dedup();
            let empty = empty_root(level);
            let children =
                |index: usize| [&nodes[2 * index], nodes.get(2 * index + 1).unwrap_or(&empty)];
            let tasks = indexes.par_chunks(NODES_PER_TASK);
            digests = tasks
                .flat_map_iter(|task| compress_each(task.len(), |i| children(task[i])))
                .collect();
        }
        let depth = depth_for(self.len());
        self.root = match depth.checked_sub(BLOCK_LEVELS) {
            Some(above) => self.upper[above as usize][0],
            None => {
                let mut group = Group::new();
                self.load(&mut group, [0])?;
                group.node(0, depth, 0)
            }
        };
        Ok(())
    }

    /// Reads and hashes up to [`GROUP_BLOCKS`] blocks.
    fn load(&self, group: &mut Group, blocks: impl IntoIterator<Item = u64>) -> io::Result<()> {
        // With nothing else between the reads, their waits for memory overlap.
        let mut read = [([[0; LEAF_BYTES]; BLOCK_LEAVES], 0); GROUP_BLOCKS];
        for (block, (leaves, used)) in blocks.into_iter().zip(&mut read) {
            let first = block as usize * BLOCK_LEAVES;
            *used = BLOCK_LEAVES.min(self.len() as usize - first);
            self.leaves.read(first * LEAF_BYTES, leaves[..*used].as_flattened_mut())?;
        }
        for (nth, (leaves, used)) in read.iter().enumerate() {
            group.set_leaves(nth, &leaves[..*used]);
        }
        group.hash();
        Ok(())
    }
}
