//! The note tree as it is stored: flat, sorted lists.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use veil_protocol::lanes::parents;
use veil_protocol::tree::DEPTH_MAX;
use veil_protocol::{Commitment, Digest, Frontier};

use super::ROOT;
use super::branch::{Branch, Place};

/// A tree is built from its leaves in subtrees of this height, which fit a core's cache.
pub const SUBTREE_LEVELS: u32 = 14;

#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Saved {
    pub frontier: Frontier,
    /// By increasing position.
    pub live: Vec<(u64, Commitment)>,
    /// Exactly the full subtrees whose sibling holds a live note, in order.
    pub siblings: Vec<(NodeId, Digest)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct NodeId(u64);

impl NodeId {
    fn new(Place { level, index }: Place) -> Self {
        Self(u64::from(level) << DEPTH_MAX | index)
    }
}

impl Saved {
    pub fn of(frontier: &Frontier, root: &Branch) -> Self {
        let mut live = Vec::new();
        let mut levels = vec![Vec::new(); DEPTH_MAX as usize];
        root.walk(ROOT, &mut |place, fork| {
            for (side, digest) in fork.digests.into_iter().enumerate() {
                let child = place.child(side);
                if matches!(fork.children[side], Branch::Live) {
                    live.push((child.index, digest));
                }
                if child.end() <= frontier.leaves() && !fork.children[1 - side].is_dead() {
                    levels[child.level as usize].push((NodeId::new(child), digest));
                }
            }
        });
        Self { frontier: frontier.clone(), live, siblings: levels.concat() }
    }

    /// Hashes `count` leaves on every core. `leaves` gives a range of them from its start and
    /// length, and the `live` notes replace those at their positions.
    pub fn from_leaves(
        count: u64,
        live: &[(u64, Commitment)],
        leaves: impl Fn(u64, usize) -> Vec<Digest> + Sync,
    ) -> Self {
        let mut live = live.to_vec();
        live.sort_unstable_by_key(|(position, _)| *position);
        let subtrees: Vec<_> = (0..count.div_ceil(1 << SUBTREE_LEVELS))
            .into_par_iter()
            .map(|subtree| {
                let start = subtree << SUBTREE_LEVELS;
                let end = count.min(start + (1 << SUBTREE_LEVELS));
                let [from, to] = [start, end].map(|at| live.partition_point(|note| note.0 < at));
                let mut nodes = leaves(start, (end - start) as usize);
                for (position, note) in &live[from..to] {
                    nodes[(position - start) as usize] = *note;
                }
                Climb::new(nodes, start, 0..SUBTREE_LEVELS, &live[from..to])
            })
            .collect();
        let roots = subtrees.iter().flat_map(|subtree| subtree.top.clone()).collect();
        let crown = Climb::new(roots, 0, SUBTREE_LEVELS..DEPTH_MAX + 1, &live);

        let climbs = || subtrees.iter().chain([&crown]);
        let peaks = climbs().flat_map(|climb| climb.peaks.iter().copied()).rev().collect();
        let frontier = Frontier::new(count, peaks).expect("each odd level leaves one peak");
        let mut siblings: Vec<_> = climbs().flat_map(|climb| &climb.siblings).copied().collect();
        siblings.par_sort_unstable_by_key(|(id, _)| *id);
        Self { frontier, live, siblings }
    }

    /// `None` unless the lists are in order and the live notes are in the tree.
    pub fn root(&self) -> Option<Branch> {
        let positions: Vec<_> = self.live.iter().map(|(position, _)| *position).collect();
        let sound = positions.is_sorted_by(|a, b| a < b)
            && positions.last() < Some(&self.frontier.leaves())
            && self.siblings.is_sorted_by(|a, b| a.0 < b.0);

        // Each level is asked for from left to right, so its next node is the only candidate.
        let from_level = |level| {
            let first = NodeId::new(Place { level, index: 0 });
            self.siblings[self.siblings.partition_point(|(id, _)| *id < first)..].iter().peekable()
        };
        let mut levels: Vec<_> = (0..DEPTH_MAX).map(from_level).collect();
        let mut live = self.live.iter().peekable();
        let mut digest = |place: Place| {
            let sibling = levels[place.level as usize].next_if(|(id, _)| *id == NodeId::new(place));
            let note = live.next_if(|(at, _)| place.level == 0 && *at == place.index);
            sibling.map(|sibling| sibling.1).or(note.map(|note| note.1))
        };
        sound.then(|| {
            let mut root = Branch::Dead;
            root.grow(ROOT, 0, &positions, &mut digest);
            root
        })
    }
}

/// What is worth keeping from hashing a run of full nodes up through some levels.
struct Climb {
    siblings: Vec<(NodeId, Digest)>,
    /// The nodes that had no sibling, the smallest first.
    peaks: Vec<Digest>,
    top: Vec<Digest>,
}

impl Climb {
    /// `live` holds the live notes under `nodes`.
    fn new(
        mut nodes: Vec<Digest>,
        first_leaf: u64,
        levels: Range<u32>,
        live: &[(u64, Commitment)],
    ) -> Self {
        let (mut siblings, mut peaks) = (Vec::new(), Vec::new());
        for level in levels {
            for family in live.chunk_by(|a, b| a.0 >> level == b.0 >> level) {
                let index = (family[0].0 >> level) ^ 1;
                let node = nodes.get((index - (first_leaf >> level)) as usize);
                siblings.extend(node.map(|node| (NodeId::new(Place { level, index }), *node)));
            }
            peaks.extend(nodes.chunks_exact(2).remainder());
            nodes = parents(&nodes);
        }
        Self { siblings, peaks, top: nodes }
    }
}
