//! Inserting nullifiers: first a step that only reads and may refuse, then one that writes.

use rayon::prelude::*;
use veil_protocol::{AbsenceProof, IndexedLeaf, Nullifier, NullifierWitness};

use super::NullifierSet;
use super::tree::{Opening, Placed};
use crate::Error;
use crate::key::Key;

/// A thread looks up this many keys at a time.
const KEYS_PER_TASK: usize = 128;

/// An insertion that has passed every check. It is good until the set changes.
pub struct Insertion {
    keys: Vec<Key>,
    opening: Opening,
    /// Each leaf that changes or is added, by increasing position.
    changed: Vec<Placed>,
}

impl NullifierSet {
    /// Appends `nullifiers`, or none of them if one is already spent or repeats.
    pub fn insert(&mut self, nullifiers: &[Nullifier]) -> Result<(), Error> {
        self.insert_with_witness(nullifiers, &[]).map(drop)
    }

    /// As [`Self::insert`], and opens the tree as it was for a prover, who must also show that the
    /// `void` nullifiers were in it.
    pub fn insert_with_witness(
        &mut self,
        nullifiers: &[Nullifier],
        void: &[Nullifier],
    ) -> Result<NullifierWitness, Error> {
        self.apply(self.prepare(nullifiers, void)?)
    }

    /// Shows that `nullifier` is not under the current root, as an exit from a frozen rollup must.
    pub fn prove_absent(&self, nullifier: &Nullifier) -> Result<AbsenceProof, Error> {
        let proof = self.open_leaf(nullifier)?;
        check_excluded(nullifier, &proof.leaf)?;
        Ok(proof)
    }

    /// The leaf that holds `nullifier`, or else the one that rules it out, with its path.
    pub fn open_leaf(&self, nullifier: &Nullifier) -> Result<AbsenceProof, Error> {
        let (leaves, opening) = self.spent.shared.guard(|| self.open_at(&[*nullifier], None))?;
        let (index, leaf) = leaves[0];
        Ok(AbsenceProof { index, leaf, path: opening.paths })
    }

    /// The first half of [`Self::insert_with_witness`].
    pub(crate) fn prepare(
        &self,
        nullifiers: &[Nullifier],
        void: &[Nullifier],
    ) -> Result<Insertion, Error> {
        // The last leaf's path holds all that appending needs.
        let open = || self.open_at(&[nullifiers, void].concat(), Some(self.count()));
        let (leaves, opening) = self.spent.shared.guard(open)?;
        let (low_leaves, void_leaves) = leaves.split_at(nullifiers.len());
        for (nullifier, (_, leaf)) in nullifiers.iter().zip(low_leaves) {
            check_excluded(nullifier, leaf)?;
        }
        for (member, (_, leaf)) in void.iter().zip(void_leaves) {
            if leaf.key != *member {
                return Err(Error::NotSpent(*member));
            }
        }
        let changed = changed_leaves(nullifiers, low_leaves, self.tree.len())?;
        let keys = nullifiers.iter().map(|nullifier| nullifier.0).collect();
        Ok(Insertion { keys, opening, changed })
    }

    /// The second half of [`Self::insert_with_witness`].
    pub(crate) fn apply(&mut self, insertion: Insertion) -> Result<NullifierWitness, Error> {
        let Insertion { keys, opening, changed } = insertion;
        if !keys.is_empty() {
            self.spent.shared.clone().guard(|| self.write(&keys, &opening, &changed))?;
        }
        Ok(NullifierWitness { opened: opening.leaves, paths: opening.paths })
    }

    fn write(&mut self, keys: &[Key], opening: &Opening, changed: &[Placed]) -> Result<(), Error> {
        let len = self.tree.len() + keys.len() as u64;
        let (floor, budget) = (self.spent.floor(len), self.spent.shared.budget(len));
        let change_tree = || {
            self.tree.update(opening, changed)?;
            self.tree.write_back(changed, keys.len(), budget.leaf_lap, floor)
        };
        let (updated, filed) = rayon::join(change_tree, || self.spent.file(keys));
        updated.and(filed)?;
        self.root = self.tree.root(&*self.spent.shared.index.keys.file)?;
        Ok(())
    }

    /// Opens the leaf that holds or excludes each of `nullifiers`, and the one at `also`.
    fn open_at(
        &self,
        nullifiers: &[Nullifier],
        also: Option<u64>,
    ) -> Result<(Vec<Placed>, Opening), Error> {
        let index = &self.spent.shared.index;
        let tasks = nullifiers.par_chunks(KEYS_PER_TASK);
        let found = tasks.map(|task| index.leaves_at(task.iter().map(|nullifier| &nullifier.0)));
        let found = found.collect::<Result<Vec<_>, _>>()?.concat();
        let mut positions: Vec<_> = found.iter().copied().chain(also).collect();
        positions.sort_unstable();
        positions.dedup();

        let opening = self.tree.open(&positions, &index.keys)?;
        let leaves: Vec<_> = found.into_iter().map(|at| (at, opening.leaf(at))).collect();
        let spans = |(nullifier, (_, leaf)): (&Nullifier, &Placed)| {
            leaf.key <= *nullifier && (*nullifier < leaf.next || leaf.next == Nullifier::MAX)
        };
        if !nullifiers.iter().zip(&leaves).all(spans) {
            return Err(Error::damaged_cache(index.space.file.path()));
        }
        Ok((leaves, opening))
    }
}

fn check_excluded(nullifier: &Nullifier, leaf: &IndexedLeaf) -> Result<(), Error> {
    if leaf.excludes(nullifier) { Ok(()) } else { Err(Error::AlreadySpent(*nullifier)) }
}

/// The new contents of each leaf that changes, when `nullifiers` are appended from position `first`.
fn changed_leaves(
    nullifiers: &[Nullifier],
    low_leaves: &[Placed],
    first: u64,
) -> Result<Vec<Placed>, Error> {
    let mut sorted: Vec<_> = nullifiers.iter().zip(first..).zip(low_leaves).collect();
    sorted.sort_unstable_by_key(|((nullifier, _), _)| *nullifier);

    let mut changed = Vec::with_capacity(2 * nullifiers.len());
    for gap in sorted.chunk_by(|(_, a), (_, b)| a.0 == b.0) {
        let (_, &(mut position, IndexedLeaf { mut key, next: end })) = gap[0];
        for &((&next, next_position), _) in gap {
            if next == key {
                return Err(Error::AlreadySpent(key));
            }
            changed.push((position, IndexedLeaf { key, next }));
            (position, key) = (next_position, next);
        }
        changed.push((position, IndexedLeaf { key, next: end }));
    }
    changed.sort_unstable_by_key(|(position, _)| *position);
    Ok(changed)
}
