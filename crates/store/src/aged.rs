//! The history that an aged chain starts with: a seed expanded into nullifiers and spent notes.
//!
//! Both are read from BLAKE3 output streams, so any range can be made without the rest. The first
//! [`OPENABLE`] belong to real notes, which a test can try to spend a second time.

use std::io;
use std::path::Path;

use veil_protocol::{
    Aged, Balances, Commitment, Frontier, Note, NoteKeys, Nullifier, RollupState, hash_of,
};

use crate::key::{KEY_BYTES, Key, KeySource};
use crate::{NoteTree, digest_bytes, nullifiers};

/// How many of the aged notes [`spent_note`] can open.
pub const OPENABLE: u64 = 16;

const SPENT_NOTE_FEE_TOKENS: u64 = 1_000_000;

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
    note_tree(aged, &[]).frontier().clone()
}

/// The note at `position` in the tree, whose nullifier is already in the set.
pub fn spent_note(aged: &Aged, position: u64) -> Option<(Note, NoteKeys)> {
    (position < OPENABLE.min(aged.count)).then(|| {
        let keys = NoteKeys::from_material(hash_of("veil/aged-note", &(aged.seed, position)));
        let origin = Nullifier::of_deposit(&keys.key(), position, 0);
        let balances = Balances::of(SPENT_NOTE_FEE_TOKENS, &[]).expect("one slot fits");
        (Note { head: keys.head(origin), balances }, keys)
    })
}

/// The aged note tree, with `live` notes in place of the leaves at their increasing positions.
pub fn note_tree(aged: &Aged, live: &[(u64, Commitment)]) -> NoteTree {
    NoteTree::from_leaves(aged.count, live, |start, len| {
        let mut bytes = vec![[0; 32]; len];
        stream("veil/aged-leaves", aged, start * 32).fill(bytes.as_flattened_mut());
        let leaf = |(bytes, position)| match spent_note(aged, position) {
            Some((note, _)) => note.commitment(),
            None => digest_bytes::from_bytes(bytes),
        };
        bytes.iter().zip(start..).map(leaf).collect()
    })
}

impl KeySource for Aged {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        stream("veil/aged-nullifiers", self, start * KEY_BYTES as u64)
            .fill(keys.as_flattened_mut());
        for (key, position) in keys.iter_mut().zip(start..=OPENABLE) {
            let note = position.checked_sub(1).and_then(|index| spent_note(self, index));
            *key = note.map_or(Nullifier::MIN, |(note, _)| note.head.nullifier()).0;
        }
        Ok(())
    }
}

fn stream(domain: &str, aged: &Aged, offset: u64) -> blake3::OutputReader {
    let mut stream = blake3::Hasher::new_keyed(&hash_of(domain, &aged.seed)).finalize_xof();
    stream.set_position(offset);
    stream
}
