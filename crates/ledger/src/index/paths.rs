//! Paths in the note tree.
//!
//! Only the tree's frontiers are stored. A node is found by growing the tree again through the one
//! batch that filled it, and a path has at most one such batch for each level.

use std::collections::hash_map::{Entry, HashMap};
use std::io::{self, ErrorKind};

use veil_protocol::tree::Growth;
use veil_protocol::{Commitment, Digest, MultiProof};

use super::Index;
use crate::archive::damaged;

impl Index {
    /// The note at each position, and its path in the note tree of the first `batches`.
    pub fn note_paths(
        &self,
        positions: &[u64],
        batches: u64,
    ) -> io::Result<Vec<(Commitment, MultiProof)>> {
        let (tree, aged) = (self.after(batches)?.notes, self.genesis.notes.leaves());
        let is_made = |position| (aged..tree.leaves()).contains(position);
        ensure(positions.iter().all(is_made), "none of those batches made a note there")?;
        let mut growths = HashMap::new();
        let mut node = |level, index| {
            // A node that was full at genesis is a peak that the first batch starts from.
            let leaf = last_leaf(level, index);
            let growth = match growths.entry(self.first_batch(|it| it.notes.leaves() > leaf)?) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let notes = self.archive.scan_batch(*unknown.key())?.0.new_notes();
                    let growth = self.after(*unknown.key())?.notes.extend(&notes);
                    unknown.insert(growth)
                }
            };
            filled(growth, level, index)
        };
        let path = |&position: &u64| Ok((node(0, position)?, tree.paths(&[position], &mut node)?));
        positions.iter().map(path).collect()
    }
}

fn last_leaf(level: u32, index: u64) -> u64 {
    ((index + 1) << level) - 1
}

fn filled(growth: &Growth, level: u32, index: u64) -> io::Result<Digest> {
    growth.node(level, index).ok_or_else(|| damaged("its index does not match its batches"))
}

fn ensure(holds: bool, otherwise: &str) -> io::Result<()> {
    holds.then_some(()).ok_or_else(|| io::Error::new(ErrorKind::InvalidInput, otherwise))
}
