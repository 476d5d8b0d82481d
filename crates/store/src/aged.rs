//! The history that an aged chain starts with: a seed expanded into nullifiers and spent notes.
//!
//! Both are read from BLAKE3 output streams, so any range can be made without the rest. The first
//! [`OPENABLE`] belong to real notes, which a test can try to spend a second time.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use rayon::prelude::*;
use veil_protocol::{Aged, Commitment, Frontier, RollupState};

use crate::aged_keys::stream;
pub use crate::aged_keys::{OPENABLE, spent_note};
use crate::{Location, NoteTree, digest_bytes, nullifiers};

/// Leaves are made and hashed this many at a time, which fit a core's cache.
const SUBTREE_LEAVES: u64 = 1 << 14;

/// The state for a genesis with this history. It uses every core, and `scratch_dir` for what does
/// not fit in memory.
pub fn state(aged: &Aged, scratch_dir: &Path) -> io::Result<RollupState> {
    Ok(RollupState {
        nullifiers: aged.count,
        nullifier_root: nullifiers::root_of(aged, aged.count + 1, scratch_dir)?,
        notes: note_frontier(aged),
        ..RollupState::empty()
    })
}

/// The note tree of a genesis with this history.
pub fn note_frontier(aged: &Aged) -> Frontier {
    let subtree = |nth: u64| {
        let mut frontier = Frontier::default();
        frontier.extend(&leaves(aged, nth * SUBTREE_LEAVES));
        frontier
    };
    let full = aged.count / SUBTREE_LEAVES;
    let mut upper = Frontier::default();
    upper.extend(&(0..full).into_par_iter().map(|nth| subtree(nth).root()).collect::<Vec<_>>());
    let peaks = [upper, subtree(full)].map(|part| Vec::from_iter(part.peaks().map(|peak| peak.2)));
    Frontier::new(aged.count, peaks.concat()).expect("each part has a peak for each of its bits")
}

/// A temporary tree of the aged leaves, with `live` notes in place of those at their positions.
/// A chain needs only [`note_frontier`], as none of its aged notes can be spent.
pub fn note_tree(
    location: &Location,
    aged: &Aged,
    live: &[(u64, Commitment)],
) -> io::Result<NoteTree> {
    let mut tree = NoteTree::temporary(location, Frontier::default(), aged.count)?;
    let live = BTreeMap::from_iter(live.iter().copied());
    for start in (0..aged.count).step_by(SUBTREE_LEAVES as usize) {
        let mut leaves = leaves(aged, start);
        for (position, note) in live.range(start..start + SUBTREE_LEAVES) {
            leaves[(position - start) as usize] = *note;
        }
        tree.extend(&leaves)?;
    }
    Ok(tree)
}

/// The leaves of the subtree that begins at `start`.
fn leaves(aged: &Aged, start: u64) -> Vec<Commitment> {
    let mut bytes = vec![[0; 32]; SUBTREE_LEAVES.min(aged.count - start) as usize];
    stream("veil/aged-leaves", aged, start * 32).fill(bytes.as_flattened_mut());
    let leaf = |(bytes, position)| match spent_note(aged, position) {
        Some((note, _)) => note.commitment(),
        None => digest_bytes::from_bytes(bytes),
    };
    bytes.iter().zip(start..).map(leaf).collect()
}
