//! Works out the prover's rows from the opened part of the parent tree.

use std::collections::{BTreeMap, HashMap};

use p3_field::PrimeCharacteristicRing;
use veil_protocol::field::compress;
use veil_protocol::tree::{depth_for, empty_root};
use veil_protocol::{Digest, IndexedLeaf, MultiProof, NullifierWitness};

use super::bus::{Place, Tree};
use super::claim::Claim;
use super::hashes::Hash;
use super::steps::Gap;
use crate::stark::F;

/// What a node is the hash of: two children, or for a leaf two keys.
type Preimage = [Digest; 2];

/// The nodes of the parent tree that a witness opens.
pub(super) struct Opened {
    leaves: u64,
    /// By level and index.
    preimages: HashMap<(u32, u64), Preimage>,
}

/// All that the prover adds to a claim's steps.
#[derive(Clone)]
pub(crate) struct Draft {
    pub hashes: Vec<Hash>,
    pub gaps: Vec<Gap>,
    /// The roots that the two trees end with.
    pub root: Digest,
    pub scratch_root: Digest,
}

impl Opened {
    /// `None` unless the witness leads to the claim's parent root.
    pub(super) fn new(claim: &Claim, witness: &NullifierWitness) -> Option<Self> {
        let leaves: Vec<_> = witness.opened.iter().map(|(at, leaf)| (*at, leaf.hash())).collect();
        let nodes = witness.paths.nodes(depth_for(claim.leaves), &leaves)?;
        let branches = nodes.iter().map(|node| ((node.level, node.index), node.children));
        let leaves = (witness.opened.iter())
            .map(|(index, leaf)| ((0, *index), [leaf.key.block(), leaf.next.block()]));
        (nodes.last()?.digest == claim.parent_root)
            .then(|| Self { leaves: claim.leaves, preimages: branches.chain(leaves).collect() })
    }

    fn digest(&self, level: u32, index: u64) -> Option<Digest> {
        if index << level >= self.leaves {
            return Some(empty_root(level));
        }
        Some(self.preimages.get(&(level + 1, index >> 1))?[(index & 1) as usize])
    }
}

/// The leaf that each insert and each find rewrites. `None` if one has no such leaf.
pub(super) fn gaps(claim: &Claim, witness: &NullifierWitness) -> Option<Vec<Gap>> {
    let parent: BTreeMap<_, _> =
        witness.opened.iter().map(|&(index, leaf)| (leaf.key, (index, leaf))).collect();
    let mut current = parent.clone();
    let mut gaps = Vec::new();
    for (&key, appended) in claim.inserted.iter().zip(claim.leaves..) {
        let (_, (index, leaf)) = current.range_mut(..key).next_back()?;
        gaps.push(leaf.excludes(&key).then(|| Gap::new(*index, leaf))?);
        let next = std::mem::replace(&mut leaf.next, key);
        current.insert(key, (appended, IndexedLeaf { key, next }));
    }
    for key in &claim.found {
        let (index, leaf) = parent.get(key)?;
        gaps.push(Gap::new(*index, leaf));
    }
    Some(gaps)
}

impl Draft {
    /// Applies `gaps` without judging them. `None` if a leaf that they need is not opened.
    pub(super) fn new(claim: &Claim, parent: &Opened, gaps: Vec<Gap>) -> Option<Self> {
        let (inserts, finds) = gaps.split_at(claim.inserted.len());
        let (mut real, mut scratch) = (BTreeMap::new(), BTreeMap::new());
        for ((key, gap), appended) in claim.inserted.iter().zip(inserts).zip(claim.leaves..) {
            real.insert(gap.index, [gap.low, key.block()]);
            real.insert(appended, [key.block(), gap.high]);
        }
        if !real.is_empty() {
            // Opening the last leaf brings out the empty subtrees to its right.
            let last = claim.leaves - 1;
            real.entry(last).or_insert(*parent.preimages.get(&(0, last))?);
        }
        for (key, gap) in claim.found.iter().zip(finds) {
            scratch.insert(gap.index, [gap.low, key.block()]);
        }

        let unchanged = claim.parent_root;
        let mut draft = Self { hashes: Vec::new(), gaps, root: unchanged, scratch_root: unchanged };
        if !real.is_empty() {
            draft.open(Tree::Real, parent, &real)?;
            draft.root = draft.close(Tree::Real, parent, &real, claim.leaves_after())?;
        }
        if !scratch.is_empty() {
            draft.open(Tree::Scratch, parent, &scratch)?;
            draft.scratch_root = draft.close(Tree::Scratch, parent, &scratch, claim.leaves)?;
        }
        Some(draft)
    }

    /// Opens every node of the parent tree on the way to a changed leaf.
    fn open(
        &mut self,
        tree: Tree,
        parent: &Opened,
        changed: &BTreeMap<u64, Preimage>,
    ) -> Option<()> {
        let mut indexes: Vec<_> = changed.range(..parent.leaves).map(|(index, _)| *index).collect();
        for level in 0..=depth_for(parent.leaves) {
            for index in &mut indexes {
                let preimage = *parent.preimages.get(&(level, *index))?;
                self.hashes.push(Hash::new(Place::new(tree, level, *index), preimage, F::ONE));
                *index >>= 1;
            }
            indexes.dedup();
        }
        Some(())
    }

    /// Closes every node on the way from the changed leaves to the root of a tree of `leaves`.
    fn close(
        &mut self,
        tree: Tree,
        parent: &Opened,
        changed: &BTreeMap<u64, Preimage>,
        leaves: u64,
    ) -> Option<Digest> {
        let depth = depth_for(leaves);
        let needed = MultiProof::siblings_needed(depth, &Vec::from_iter(changed.keys().copied()));
        let siblings = needed.into_iter().map(|(level, index)| parent.digest(level, index));
        let paths = MultiProof { siblings: siblings.collect::<Option<_>>()? };
        let digests = changed.iter().map(|(index, [key, next])| (*index, compress(key, next)));
        let nodes = paths.nodes(depth, &Vec::from_iter(digests))?;

        let leaves = changed.iter().map(|(index, preimage)| (0, *index, *preimage));
        let branches = nodes.iter().map(|node| (node.level, node.index, node.children));
        self.hashes.extend(leaves.chain(branches).map(|(level, index, preimage)| {
            Hash::new(Place::new(tree, level, index), preimage, F::NEG_ONE)
        }));
        Some(nodes.last()?.digest)
    }
}
