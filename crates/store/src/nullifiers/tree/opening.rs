//! Opened leaves, and what a change to them does to their pages.

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::tree::empty_root;
use veil_protocol::{Digest, IndexedLeaf, MultiProof};

use super::leaves::Change;
use super::page::{self, GROUP_LEVELS, PAGE_LEVELS};
use crate::digest_bytes::to_bytes;
use crate::subtrees::same;

/// A leaf of the tree and its position.
pub type Placed = (u64, IndexedLeaf);

/// Nodes of one level, by increasing index.
pub type Nodes = Vec<(u64, Digest)>;

pub struct Opening {
    /// By increasing position.
    pub leaves: Vec<Placed>,
    pub paths: MultiProof,
    pub(super) parts: Vec<Part>,
}

/// The opened leaves of some pages.
pub(super) struct Part {
    pub hashes: Nodes,
    /// For each level inside the pages, the siblings that the leaves do not give.
    pub siblings: [Nodes; PAGE_LEVELS as usize],
}

impl Opening {
    /// The contents of an opened leaf.
    pub fn leaf(&self, position: u64) -> IndexedLeaf {
        self.leaves[self.leaves.partition_point(|(other, _)| *other < position)].1
    }

    /// What setting the `changed` leaves does to their groups, and the new roots of the opened pages.
    pub(super) fn outcome(&self, changed: &[Placed]) -> (Vec<Change>, Nodes) {
        let from = |nth: usize| {
            let start = self.parts.get(nth).map_or(u64::MAX, |part| part.hashes[0].0);
            changed.partition_point(|(position, _)| *position < start)
        };
        let parts = self.parts.par_iter().enumerate();
        let (changes, roots): (Vec<_>, Vec<_>) =
            parts.map(|(nth, part)| part.outcome(&changed[from(nth)..from(nth + 1)])).unzip();
        (changes.concat(), roots.concat())
    }
}

impl Part {
    fn outcome(&self, changed: &[Placed]) -> (Vec<Change>, Nodes) {
        let hashes = page::hash_leaves(changed.iter().map(|(_, leaf)| *leaf));
        let mut known: Nodes = changed.iter().map(|(position, _)| *position).zip(hashes).collect();
        known.extend(&self.hashes);
        let mut changes = Vec::new();
        for (level, siblings) in (0..).zip(&self.siblings) {
            if level == GROUP_LEVELS {
                let change = |&(position, leaf): &Placed| Change {
                    position,
                    next: leaf.next.0,
                    group_root: to_bytes(&digest_at(&known, position >> GROUP_LEVELS)),
                };
                changes = changed.iter().map(change).collect();
            }
            // The sort is stable, so of two nodes with one index the changed one stays.
            known.extend(siblings);
            known.sort_by_key(|(index, _)| *index);
            known.dedup_by_key(|(index, _)| *index);
            let families: Vec<_> = known.chunk_by(|a, b| same(1, &a.0, &b.0)).collect();
            // Only the last new node can be without a sibling.
            let empty = empty_root(level);
            let parents = compress_each(families.len(), |i| {
                [&families[i][0].1, families[i].get(1).map_or(&empty, |right| &right.1)]
            });
            known = families.iter().map(|family| family[0].0 >> 1).zip(parents).collect();
        }
        (changes, known)
    }
}

pub fn digest_at(nodes: &[(u64, Digest)], index: u64) -> Digest {
    nodes[nodes.partition_point(|(other, _)| *other < index)].1
}
