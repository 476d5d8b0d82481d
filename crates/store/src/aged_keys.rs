//! The nullifiers that an aged chain starts with, and the notes of the first few.

use std::io;

use veil_protocol::{Aged, Balances, Note, NoteKeys, Nullifier, hash_of};

use crate::key::{KEY_BYTES, Key, KeySource};

/// How many of the aged notes [`spent_note`] can open.
pub const OPENABLE: u64 = 16;

const SPENT_NOTE_FEE_TOKENS: u64 = 1_000_000;

/// The note at `position` in the tree, whose nullifier is already in the set.
pub fn spent_note(aged: &Aged, position: u64) -> Option<(Note, NoteKeys)> {
    (position < OPENABLE.min(aged.count)).then(|| {
        let keys = NoteKeys::from_material(hash_of("veil/aged-note", &(aged.seed, position)));
        let origin = Nullifier::of_deposit(&keys.key(), position, 0);
        let balances = Balances::of(SPENT_NOTE_FEE_TOKENS, &[]).expect("one slot fits");
        (Note { head: keys.head(origin), balances }, keys)
    })
}

pub fn make_keys(aged: &Aged, start: u64, keys: &mut [Key]) {
    stream("veil/aged-nullifiers", aged, start * KEY_BYTES as u64).fill(keys.as_flattened_mut());
    for (key, position) in keys.iter_mut().zip(start..=OPENABLE) {
        let note = position.checked_sub(1).and_then(|index| spent_note(aged, index));
        *key = note.map_or(Nullifier::MIN, |(note, _)| note.head.nullifier()).0;
    }
}

impl KeySource for Aged {
    fn read_keys(&self, start: u64, keys: &mut [Key]) -> io::Result<()> {
        make_keys(self, start, keys);
        Ok(())
    }
}

pub fn stream(domain: &str, aged: &Aged, offset: u64) -> blake3::OutputReader {
    let mut stream = blake3::Hasher::new_keyed(&hash_of(domain, &aged.seed)).finalize_xof();
    stream.set_position(offset);
    stream
}
