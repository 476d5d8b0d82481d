//! A snapshot's two files beside the witnesses. Both are encrypted: they show which notes are spent.

use std::collections::VecDeque;
use std::io;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_disk::{DataKey, uncached};
use veil_protocol::{
    ChainId, Commitment, Encoded, Fee, Format, Genesis, Height, InboxEntry, PublicKey, RollupState,
};
use veil_store::{NoteSnapshot, NoteTree};

use crate::ordering::{Draft, State, Tombstone};

const BOOK_FILE: &str = "book";
const NOTES_FILE: &str = "notes";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedBook {
    pub chain: ChainId,
    /// The rollup's state after the last sealed batch.
    pub sealed: RollupState,
    pub state: State,
}

impl Encoded for SavedBook {
    const FORMAT: Format = Format { name: "snapshot", version: 2, bytes_max: usize::MAX };
}

/// As releases 0.1.0 and 0.2.0 wrote it.
#[derive(BorshSerialize, BorshDeserialize)]
struct FirstSavedBook {
    rules: (ChainId, Fee, PublicKey),
    sealed: RollupState,
    height: Height,
    final_batches: u64,
    notes: u64,
    nullifiers: u64,
    inbox_logged: u64,
    inbox: VecDeque<InboxEntry>,
    open: Draft,
    nullifiers_before: Vec<u64>,
    live: Vec<Commitment>,
    tombstones: Vec<Tombstone>,
}

impl Encoded for FirstSavedBook {
    const FORMAT: Format = Format { version: 1, ..SavedBook::FORMAT };
}

impl FirstSavedBook {
    fn migrate(self, genesis: &Genesis) -> SavedBook {
        let state = State {
            height: self.height,
            final_batches: self.final_batches,
            notes: self.notes,
            nullifiers: self.nullifiers,
            inbox_logged: self.inbox_logged,
            inbox: self.inbox,
            open: self.open,
            nullifiers_before: self.nullifiers_before.into(),
            first_tombstones: self.tombstones.into(),
            ..State::at_genesis(genesis)
        };
        SavedBook { chain: self.rules.0, sealed: self.sealed, state }
    }
}

pub fn write(
    dir: &Path,
    key: &DataKey,
    ordering: &SavedBook,
    notes: NoteSnapshot,
) -> io::Result<()> {
    let write = |name: &str, plain: Vec<u8>| {
        uncached::write(&dir.join(name), &key.seal(name.as_bytes(), &plain))
    };
    write(BOOK_FILE, ordering.encode())?;
    write(NOTES_FILE, notes.encode())
}

/// Replication has checked the files' hashes. So a failure here means a wrong key or release, and
/// must not be reported as damage, which would discard the replica's data.
pub fn read(
    dir: &Path,
    key: &DataKey,
    genesis: &Arc<Genesis>,
) -> io::Result<(SavedBook, NoteTree)> {
    let read =
        |name: &str| key.read_file(&dir.join(name), name.as_bytes()).map_err(io::Error::other);
    let plain = read(BOOK_FILE)?;
    let ordering = if plain.first() == Some(&FirstSavedBook::FORMAT.version) {
        FirstSavedBook::decode(&plain).map(|first| first.migrate(genesis))
    } else {
        SavedBook::decode(&plain)
    };
    let ordering = ordering.map_err(io::Error::other)?;
    if ordering.chain != genesis.rules().chain {
        let advice = "the data directory belongs to another chain; check the genesis file";
        return Err(io::Error::other(advice));
    }
    Ok((ordering, NoteTree::decode(&read(NOTES_FILE)?).map_err(io::Error::other)?))
}
