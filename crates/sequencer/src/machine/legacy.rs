//! Reads the snapshots of releases 0.1.0 to 0.3.0, which held the note tree and whole witnesses.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::building::SealedBatch;
use veil_disk::DataKey;
use veil_protocol::{
    ChainId, Commitment, Digest, Encoded, Fee, Format, Frontier, Genesis, Height, InboxEntry,
    InputSource, PublicKey, RollupState, Statement, Witness,
};

use crate::batch_files::BatchFiles;
use crate::ordering::{Backlog, Draft, LiveNote, Load, State, Tombstone};

/// As release 0.3.0 wrote it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SecondSavedBook {
    pub chain: ChainId,
    /// The rollup's state after the last sealed batch.
    pub sealed: RollupState,
    pub state: State,
}

impl Encoded for SecondSavedBook {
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
    const FORMAT: Format = Format { version: 1, ..SecondSavedBook::FORMAT };
}

impl FirstSavedBook {
    fn migrate(self, genesis: &Genesis) -> SecondSavedBook {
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
        SecondSavedBook { chain: self.rules.0, sealed: self.sealed, state }
    }
}

/// `None` if `plain` is not of one of these versions.
pub fn book(plain: &[u8], genesis: &Genesis) -> io::Result<Option<SecondSavedBook>> {
    let book = match plain.first() {
        Some(1) => FirstSavedBook::decode(plain).map(|first| first.migrate(genesis)),
        Some(2) => SecondSavedBook::decode(plain),
        _ => return Ok(None),
    };
    book.map(Some).map_err(io::Error::other)
}

/// The live notes by position, with what their paths need.
#[derive(BorshSerialize, BorshDeserialize)]
struct PrunedNoteTree {
    frontier: Frontier,
    live: Vec<LiveNote>,
    siblings: Vec<(u64, Digest)>,
}

impl Encoded for PrunedNoteTree {
    const FORMAT: Format = Format { name: "note tree", version: 1, bytes_max: usize::MAX };
}

pub fn live_notes(dir: &Path, key: &DataKey) -> io::Result<Vec<LiveNote>> {
    read(dir, key, "notes").map(|tree: PrunedNoteTree| tree.live)
}

/// Replaces `files` with a batch for each witness in a snapshot of this many `batches`.
pub fn restore_batches(
    dir: &Path,
    key: &DataKey,
    batches: u64,
    files: &BatchFiles,
) -> io::Result<Backlog> {
    let name = |number: u64| format!("witness-{number}");
    let first = (0..batches).rev().take_while(|it| dir.join(name(*it)).exists()).last();
    let (first, mut backlog, mut buffer) =
        (first.unwrap_or(batches), Backlog::default(), Vec::new());
    files.clear(first)?;
    for number in first..batches {
        let batch = sealed(read(dir, key, &name(number))?);
        backlog.push(
            Load { actions: batch.actions.len(), inbox_entries: batch.inbox.len() },
            batch.outline.height,
        );
        files.write(&batch, &mut buffer)?;
    }
    Ok(backlog)
}

fn sealed(Witness { statement, actions, inputs, .. }: Witness) -> SealedBatch {
    let first_leg_position = statement.first_leg_position();
    let Statement { rules, parent, inbox, batch, .. } = statement;
    let position = |input| match input {
        InputSource::Empty => None,
        InputSource::Parent(position) => Some(position),
        InputSource::Batch(index) => Some(parent.notes.leaves() + u64::from(index)),
    };
    SealedBatch {
        outline: batch.outline(),
        rules,
        first_leg_position,
        paid_exits: batch.exits_paid.iter().filter(|paid| **paid).count() as u64,
        inbox,
        inputs: inputs.into_iter().filter_map(position).collect(),
        actions,
    }
}

/// A failure here is not damage; see [`super::snapshot::read`].
fn read<T: Encoded>(dir: &Path, key: &DataKey, name: &str) -> io::Result<T> {
    let plain = key.read_file(&dir.join(name), name.as_bytes()).map_err(io::Error::other)?;
    T::decode(&plain).map_err(io::Error::other)
}
