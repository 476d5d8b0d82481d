//! The part of the ordering state that snapshots hold.

use std::collections::VecDeque;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::Hash;
use veil_orders::items::{read_items, write_items};
use veil_protocol::{Charter, Genesis, Height, InboxEntry};

use super::backlog::Backlog;
use super::draft::Draft;
use super::heights::Heights;
use super::lineage::Lineage;

/// Names a refused action. The expiry comes first, so that the oldest are found quickly.
pub type Tombstone = (Height, [u8; 32]);

/// A clone is quick, because the large collections share their structure. The live notes are not
/// here: they follow from the keeper's list and the open batch.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct State {
    /// The greatest final ledger height in the log.
    pub height: Height,
    pub final_batches: u64,
    pub charter: Arc<Charter>,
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
    /// Resends that were refused for a cause that may pass, until their orders expire.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub tombstones: imbl::OrdSet<Tombstone>,
    /// The same from a snapshot of version 1, which names an action by its whole posted form.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub first_tombstones: imbl::OrdSet<Tombstone>,
    /// A snapshot stores it apart, as those before version 3 have none.
    #[borsh(skip)]
    pub backlog: Backlog,
    /// The latest final block in the log, on which all that the log has of the ledger rests. A
    /// snapshot stores it apart too.
    #[borsh(skip)]
    pub anchor: Option<(Height, Hash)>,
    /// The notes before this position may be older than the last fence. It is stored apart too.
    #[borsh(skip)]
    pub notes_before_fence: u64,
    #[borsh(skip)]
    pub lineage: Lineage,
    /// A snapshot has them in a file of their own, from the second format level.
    #[borsh(skip)]
    pub heights: Heights,
}

impl State {
    pub fn at_genesis(genesis: &Genesis) -> Self {
        Self {
            height: genesis.state.height,
            final_batches: 0,
            charter: Arc::new(Charter::at_genesis(genesis)),
            notes: genesis.state.notes.leaves(),
            nullifiers: genesis.state.nullifiers,
            inbox_logged: 0,
            inbox: VecDeque::new(),
            open: Draft::default(),
            nullifiers_before: imbl::Vector::unit(genesis.state.nullifiers),
            tombstones: imbl::OrdSet::new(),
            first_tombstones: imbl::OrdSet::new(),
            backlog: Backlog::default(),
            anchor: None,
            notes_before_fence: 0,
            lineage: Lineage::default(),
            heights: Heights::default(),
        }
    }

    /// The size of the nullifier set before the open batch.
    pub fn sealed_nullifiers(&self) -> u64 {
        *self.nullifiers_before.back().expect("there is always an open batch")
    }
}
