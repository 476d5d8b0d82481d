//! Inserting nullifiers: first a step that only reads and may refuse, then one that writes.

use std::io;

use rayon::prelude::*;
use veil_protocol::lanes::compress_each;
use veil_protocol::{AbsenceProof, Digest, IndexedLeaf, Nullifier, NullifierWitness};

use super::merkle::Opening;
use super::{Key, NullifierSet};
use crate::Error;

/// A thread looks up at least this many keys at a time.
const KEYS_PER_TASK: usize = 128;

/// A leaf of the tree and its position.
pub type Placed = (u64, IndexedLeaf);

/// An insertion that has passed every check. It is good until the set changes.
pub struct Insertion {
    keys: Vec<Key>,
    opened: Vec<Placed>,
    opening: Opening,
    /// The new hash of each leaf that changes or is added, by increasing position.
    changed: Vec<(u64, Digest)>,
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
        Ok(self.apply(self.prepare(nullifiers, void)?)?)
    }

    /// Shows that `nullifier` is not under the current root, as an exit from a frozen rollup must.
    pub fn prove_absent(&self, nullifier: &Nullifier) -> Result<AbsenceProof, Error> {
        let (index, leaf) = self.reader.order.leaf_at(&nullifier.0)?;
        let path = self.open_leaves(&[(index, leaf)])?.paths;
        check_excluded(nullifier, &leaf)?;
        Ok(AbsenceProof { index, leaf, path })
    }

    /// The first half of [`Self::insert_with_witness`].
    pub(crate) fn prepare(
        &self,
        nullifiers: &[Nullifier],
        void: &[Nullifier],
    ) -> Result<Insertion, Error> {
        // The last leaf's path holds all that appending needs.
        let members = [void, &[Nullifier(self.keys().key(self.count())?)]].concat();
        let (low_leaves, member_leaves) = (self.leaves_at(nullifiers)?, self.leaves_at(&members)?);
        let mut opened = [&low_leaves[..], &member_leaves].concat();
        opened.sort_unstable_by_key(|(position, _)| *position);
        opened.dedup();
        let opening = self.open_leaves(&opened)?;

        for (nullifier, (_, leaf)) in nullifiers.iter().zip(&low_leaves) {
            check_excluded(nullifier, leaf)?;
        }
        for (member, (_, leaf)) in members.iter().zip(&member_leaves) {
            if leaf.key != *member {
                return Err(Error::NotSpent(*member));
            }
        }
        let changed = hashes(&changed_leaves(nullifiers, &low_leaves, self.merkle.len())?);
        let keys = nullifiers.iter().map(|nullifier| nullifier.0).collect();
        Ok(Insertion { keys, opened, opening, changed })
    }

    /// The second half of [`Self::insert_with_witness`].
    pub(crate) fn apply(&mut self, insertion: Insertion) -> io::Result<NullifierWitness> {
        let Insertion { keys, opened, opening, changed } = insertion;
        let (order, first) = (&self.reader.order, self.merkle.len());
        let file_keys = || {
            // The keys go first: a reader that finds an index entry then reads its key.
            order.keys.write(first, &keys)?;
            keys.iter().zip(first..).try_for_each(|(key, position)| order.insert(key, position))
        };
        let (updated, filed) = rayon::join(|| self.merkle.update(&opening, &changed), file_keys);
        updated.and(filed)?;
        Ok(NullifierWitness { opened, paths: opening.paths })
    }

    fn leaves_at(&self, nullifiers: &[Nullifier]) -> io::Result<Vec<Placed>> {
        let tasks = nullifiers.par_iter().with_min_len(KEYS_PER_TASK);
        tasks.map(|nullifier| self.reader.order.leaf_at(&nullifier.0)).collect()
    }

    /// The key file may have been damaged since it was opened, and a wrong key would give a wrong root.
    fn open_leaves(&self, leaves: &[Placed]) -> Result<Opening, Error> {
        let mut positions: Vec<_> = leaves.iter().map(|(position, _)| *position).collect();
        positions.dedup();
        let (opening, expected) = rayon::join(|| self.merkle.open(&positions), || hashes(leaves));
        let opening = opening?;
        if !expected.into_iter().all(|(position, hash)| opening.leaf(position) == hash) {
            return Err(Error::DamagedKeyFile { path: self.keys().path().to_owned() });
        }
        Ok(opening)
    }
}

fn check_excluded(nullifier: &Nullifier, leaf: &IndexedLeaf) -> Result<(), Error> {
    if leaf.excludes(nullifier) { Ok(()) } else { Err(Error::AlreadySpent(*nullifier)) }
}

fn hashes(leaves: &[Placed]) -> Vec<(u64, Digest)> {
    let blocks: Vec<_> =
        leaves.iter().map(|(_, leaf)| [leaf.key.block(), leaf.next.block()]).collect();
    let hashes = compress_each(blocks.len(), |i| blocks[i].each_ref());
    leaves.iter().map(|(position, _)| *position).zip(hashes).collect()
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
