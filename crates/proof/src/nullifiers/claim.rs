//! The public side of the statement, and the steps and table heights that follow from it.

use p3_field::PrimeCharacteristicRing;
use veil_protocol::tree::{depth_for, empty_root};
use veil_protocol::{Digest, Nullifier, Statement};

use super::bus::{Place, Tree};
use super::steps::Step;
use crate::stark::F;

/// The part of a [`Statement`] that concerns the nullifier set.
#[derive(Clone)]
pub(crate) struct Claim {
    /// The parent tree's leaves, its sentinel included.
    pub leaves: u64,
    pub parent_root: Digest,
    pub root: Digest,
    pub inserted: Vec<Nullifier>,
    /// Each only once, because a step changes the leaf that it finds.
    pub found: Vec<Nullifier>,
}

impl Claim {
    pub(crate) fn of(statement: &Statement) -> Self {
        let mut found = statement.void.clone();
        found.sort_unstable();
        found.dedup();
        Self {
            leaves: statement.parent.nullifiers + 1,
            parent_root: statement.parent.nullifier_root,
            root: statement.next.nullifier_root,
            inserted: statement.inserted.clone(),
            found,
        }
    }

    /// Whether it says only that nothing changes.
    pub(crate) fn is_empty(&self) -> bool {
        self.inserted.is_empty() && self.found.is_empty() && self.root == self.parent_root
    }

    pub(super) fn leaves_after(&self) -> u64 {
        self.leaves + self.inserted.len() as u64
    }

    /// The inserts, then the finds, then the nodes that the trees start and end with.
    pub(super) fn steps(&self) -> Vec<Step> {
        let inserts = (self.inserted.iter().zip(self.leaves..))
            .map(|(key, index)| Step::Insert { key: key.block().0, index });
        let finds = self.found.iter().map(|key| Step::Find { key: key.block().0 });
        let mut steps: Vec<_> = inserts.chain(finds).collect();
        steps.extend(used_leaves(self.leaves, self.parent_root, F::ONE));
        steps.extend(used_leaves(self.leaves_after(), self.root, F::NEG_ONE));
        let depth = depth_for(self.leaves);
        let place = Place::new(Tree::Scratch, depth, 0);
        steps.push(Step::Node { place, digest: self.parent_root.0, count: F::ONE });
        steps.push(Step::Discard { depth });
        steps
    }

    /// The hashes needed if the paths share as few nodes as they can.
    pub(crate) fn hashes_max(&self) -> usize {
        let (before, after) = (self.leaves, self.leaves_after());
        let found = 2 * nodes_above(before, |_| self.found.len() as u64);
        if self.inserted.is_empty() {
            return found;
        }
        // The leaf below each key, and the last leaf.
        let opened = self.inserted.len() as u64 + 1;
        let appended = |level| ((after - 1) >> level) - (before >> level) + 1;
        found
            + nodes_above(before, |_| opened)
            + nodes_above(after, |level| opened + appended(level))
    }
}

/// Sums `paths(level)` over the levels of a tree, as far as each level has that many nodes.
fn nodes_above(leaves: u64, paths: impl Fn(u32) -> u64) -> usize {
    let at_level = |level| paths(level).min(leaves.div_ceil(1 << level)) as usize;
    (0..=depth_for(leaves)).map(at_level).sum()
}

/// Steps worth `count` times the used leaves of the real tree: its root, less its empty subtrees.
///
/// So a tree that gains a level needs no special case, and appended leaves replace nothing.
fn used_leaves(leaves: u64, root: Digest, count: F) -> impl Iterator<Item = Step> {
    let depth = depth_for(leaves);
    let node = |level, index, digest: Digest, count| Step::Node {
        place: Place::new(Tree::Real, level, index),
        digest: digest.0,
        count,
    };
    let unused = (1 << depth) - leaves;
    let empty = (0..depth)
        .filter(move |level| unused >> level & 1 == 1)
        .map(move |level| node(level, leaves.div_ceil(1 << level), empty_root(level), -count));
    empty.chain([node(depth, 0, root, count)])
}
