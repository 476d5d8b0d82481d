//! The part of the book that every replica agrees on, and that snapshots hold.

use std::collections::VecDeque;
use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{CheckedAction, Commitment, Height, InboxEntry, RollupState};

use super::table::Table;

/// Names a refused action. The expiry comes first, so that the oldest are found quickly.
pub type Tombstone = (Height, [u8; 32]);

/// The large collections can share structure between clones, so a snapshot starts without a pause.
/// Nor do they ever stop for long to rehash.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// The greatest final ledger height in the log.
    pub height: Height,
    pub final_batches: u64,
    /// The leaves of the note tree and the size of the nullifier set, with the open batch.
    pub notes: u64,
    pub nullifiers: u64,
    /// The inbox entries in the log, and those of them that no batch has taken yet.
    pub inbox_logged: u64,
    pub inbox: VecDeque<InboxEntry>,
    pub open: Draft,
    /// The size of the nullifier set before each batch, the open one included.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub nullifiers_before: imbl::Vector<u64>,
    /// The notes that exist and are not spent.
    pub live: Table<Commitment>,
    /// Resends that were refused for a cause that may pass, until their orders expire.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub tombstones: imbl::OrdSet<Tombstone>,
}

/// The contents of a batch, before its trees are built.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub number: u64,
    /// This and the position are fixed by the first action, whose receipt relies on them.
    pub height: Height,
    pub first_leg_position: u64,
    pub inbox: Vec<InboxEntry>,
    pub paid_exits: u64,
    pub actions: Vec<CheckedAction>,
}

impl State {
    pub fn at_genesis(genesis: &RollupState) -> Self {
        Self {
            height: genesis.height,
            final_batches: 0,
            notes: genesis.notes.leaves(),
            nullifiers: genesis.nullifiers,
            inbox_logged: 0,
            inbox: VecDeque::new(),
            open: Draft::default(),
            nullifiers_before: imbl::Vector::unit(genesis.nullifiers),
            live: Table::default(),
            tombstones: imbl::OrdSet::new(),
        }
    }

    /// The size of the nullifier set before the open batch.
    pub fn sealed_nullifiers(&self) -> u64 {
        *self.nullifiers_before.back().expect("there is always an open batch")
    }
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.inbox.is_empty() && self.actions.is_empty()
    }
}

impl BorshSerialize for Table<Commitment> {
    fn serialize<W: Write>(&self, writer: &mut W) -> Result<()> {
        write_items(self.keys(), writer)
    }
}

impl BorshDeserialize for Table<Commitment> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> Result<Self> {
        Ok(Vec::deserialize_reader(reader)?.into_iter().map(|note| (note, ())).collect())
    }
}

fn write_items<'a, T: BorshSerialize + 'a>(
    items: impl IntoIterator<Item = &'a T>,
    writer: &mut impl Write,
) -> Result<()> {
    items.into_iter().collect::<Vec<_>>().serialize(writer)
}

fn read_items<T: BorshDeserialize, C: FromIterator<T> + IntoIterator<Item = T>>(
    reader: &mut impl Read,
) -> Result<C> {
    Ok(Vec::deserialize_reader(reader)?.into_iter().collect())
}
