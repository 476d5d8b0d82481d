//! The shape that the note tree and the nullifier tree share: binary, filled from the left, and
//! only as deep as its leaves need. Leaves are at level 0, and an unused leaf is zero.

use std::cmp::Ordering;
use std::io::Read;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::invalid;
use crate::field::compress;
use crate::lanes::{compress_each, parents};
use crate::{Digest, hidden_debug};

pub const DEPTH_MAX: u32 = 40;
pub const LEAVES_MAX: u64 = 1 << DEPTH_MAX;

/// The depth of a tree with `leaves` leaves. It is at least 1.
pub fn depth_for(leaves: u64) -> u32 {
    (leaves.max(2) - 1).ilog2() + 1
}

/// The root of a subtree of unused leaves.
pub fn empty_root(level: u32) -> Digest {
    static ROOTS: LazyLock<Vec<Digest>> = LazyLock::new(|| {
        std::iter::successors(Some(Digest::ZERO), |below| Some(compress(below, below)))
            .take(DEPTH_MAX as usize + 1)
            .collect()
    });
    ROOTS[level as usize]
}

/// All that appending needs: the roots of the tree's full subtrees, one for each set bit of the
/// leaf count, the largest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize)]
pub struct Frontier {
    leaves: u64,
    peaks: Vec<Digest>,
}

impl Frontier {
    /// `None` unless `peaks` fits `leaves`.
    pub fn new(leaves: u64, peaks: Vec<Digest>) -> Option<Self> {
        (leaves <= LEAVES_MAX && peaks.len() == leaves.count_ones() as usize)
            .then_some(Self { leaves, peaks })
    }

    pub fn leaves(&self) -> u64 {
        self.leaves
    }

    pub fn depth(&self) -> u32 {
        depth_for(self.leaves)
    }

    /// Each full subtree's level, index in that level and root, the largest first.
    pub fn peaks(&self) -> impl DoubleEndedIterator<Item = (u32, u64, Digest)> {
        let levels: Vec<_> =
            (0..=DEPTH_MAX).rev().filter(|level| self.leaves >> level & 1 == 1).collect();
        (levels.into_iter().zip(&self.peaks))
            .map(|(level, peak)| (level, (self.leaves >> level) - 1, *peak))
    }

    pub fn push(&mut self, leaf: Digest) {
        let mut node = leaf;
        for _ in 0..self.leaves.trailing_ones() {
            node = compress(&self.peaks.pop().expect("one peak for each set bit"), &node);
        }
        self.peaks.push(node);
        self.leaves += 1;
    }

    /// Appends `leaves`, hashing a level at a time so that the vector lanes are full.
    pub fn extend(&mut self, leaves: &[Digest]) -> Growth {
        let mut levels: Vec<Vec<Digest>> = Vec::new();
        let (before, after) = (self.leaves, self.leaves + leaves.len() as u64);
        for level in (0..=DEPTH_MAX).take_while(|level| after >> level > 0) {
            let peak = (before >> level & 1 == 1)
                .then(|| self.peaks.pop().expect("one peak for each set bit"));
            let mut nodes = Vec::from_iter(peak);
            match levels.last() {
                Some(below) => nodes.extend(parents(below)),
                None => nodes.extend(leaves),
            }
            levels.push(nodes);
        }
        let unpaired = levels.iter().rev().flat_map(|nodes| nodes.chunks_exact(2).remainder());
        self.peaks.extend(unpaired);
        self.leaves = after;
        Growth { before, levels }
    }

    /// The node at `level` that holds the first unused leaf.
    pub fn open_node(&self, level: u32) -> Digest {
        let mut peaks = self.peaks.iter().rev();
        (0..level).fold(Digest::ZERO, |node, below| match self.leaves >> below & 1 {
            1 => compress(peaks.next().expect("one peak for each set bit"), &node),
            _ => compress(&node, &empty_root(below)),
        })
    }

    /// The paths of `positions`, which must increase. `full` gives the root of a full subtree.
    pub fn paths<E>(
        &self,
        positions: &[u64],
        mut full: impl FnMut(u32, u64) -> Result<Digest, E>,
    ) -> Result<MultiProof, E> {
        let node = |(level, index): (u32, u64)| match index.cmp(&(self.leaves >> level)) {
            Ordering::Less => full(level, index),
            Ordering::Equal => Ok(self.open_node(level)),
            Ordering::Greater => Ok(empty_root(level)),
        };
        let needed = MultiProof::siblings_needed(self.depth(), positions);
        Ok(MultiProof { siblings: needed.into_iter().map(node).collect::<Result<_, _>>()? })
    }

    pub fn root(&self) -> Digest {
        if self.leaves == 1 << self.depth() { self.peaks[0] } else { self.open_node(self.depth()) }
    }
}

/// The subtrees that [`Frontier::extend`] filled, and the peaks that it started from.
pub struct Growth {
    before: u64,
    /// Each level starts with a left child.
    levels: Vec<Vec<Digest>>,
}

impl Growth {
    /// The root of the subtree at `level` and `index`, if it is one of these.
    pub fn node(&self, level: u32, index: u64) -> Option<Digest> {
        let nth = index.checked_sub(self.before >> level & !1)?;
        self.levels.get(level as usize)?.get(nth as usize).copied()
    }
}

impl BorshDeserialize for Frontier {
    fn deserialize_reader<R: Read>(reader: &mut R) -> std::io::Result<Self> {
        let (leaves, peaks) = BorshDeserialize::deserialize_reader(reader)?;
        Self::new(leaves, peaks).ok_or_else(|| invalid("a frontier does not fit its leaf count"))
    }
}

/// The paths of one or more leaves: the siblings that the leaves themselves do not give, level by
/// level from the bottom, and from left to right.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MultiProof {
    pub siblings: Vec<Digest>,
}

// Paths in the note tree show which notes are spent.
hidden_debug!(MultiProof);

/// An inner node on some leaf's path.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PathNode {
    /// At least 1.
    pub level: u32,
    pub index: u64,
    pub children: [Digest; 2],
    pub digest: Digest,
}

impl MultiProof {
    /// The level and index of each sibling in a proof for `positions`, which must increase.
    pub fn siblings_needed(depth: u32, positions: &[u64]) -> Vec<(u32, u64)> {
        let mut needed = Vec::new();
        let mut known = positions.to_vec();
        for level in 0..depth {
            let families = known.chunk_by(|a, b| a >> 1 == b >> 1);
            needed.extend(families.clone().filter(|f| f.len() == 1).map(|f| (level, f[0] ^ 1)));
            known = families.map(|family| family[0] >> 1).collect();
        }
        needed
    }

    /// Every inner node above `leaves`, level by level, ending with the root. `None` unless the
    /// positions increase and fit the depth, and the proof has exactly the siblings that they need.
    pub fn nodes(&self, depth: u32, leaves: &[(u64, Digest)]) -> Option<Vec<PathNode>> {
        let fits = leaves.last().is_none_or(|(last, _)| last >> depth == 0);
        if !fits || !leaves.is_sorted_by(|a, b| a.0 < b.0) {
            return None;
        }
        let mut siblings = self.siblings.iter().copied();
        let mut nodes = Vec::new();
        let mut known = leaves.to_vec();
        for level in 1..=depth {
            let start = nodes.len();
            for family in known.chunk_by(|a, b| a.0 >> 1 == b.0 >> 1) {
                let children = match *family {
                    [(_, left), (_, right)] => [left, right],
                    [(index, left)] if index & 1 == 0 => [left, siblings.next()?],
                    _ => [siblings.next()?, family[0].1],
                };
                let index = family[0].0 >> 1;
                nodes.push(PathNode { level, index, children, digest: Digest::ZERO });
            }
            let digests =
                compress_each(nodes.len() - start, |i| nodes[start + i].children.each_ref());
            for (node, digest) in nodes[start..].iter_mut().zip(digests) {
                node.digest = digest;
            }
            known = nodes[start..].iter().map(|node| (node.index, node.digest)).collect();
        }
        siblings.next().is_none().then_some(nodes)
    }

    /// The root that `leaves` and this proof lead to.
    pub fn root(&self, depth: u32, leaves: &[(u64, Digest)]) -> Option<Digest> {
        Some(self.nodes(depth, leaves)?.last()?.digest)
    }
}
