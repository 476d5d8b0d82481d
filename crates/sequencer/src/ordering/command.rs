//! The steps that change a ordering state. Each carries all that the leader knew of clocks and the ledger.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_chain::Hash;
use veil_protocol::{Charter, Height, InboxEntry, Refusal, RollupState};

use super::lineage::Lineage;
use crate::parcel::ActionRef;

#[derive(Clone)]
pub enum Command {
    Actions(Vec<Entry>),
    Chore(Chore),
}

/// An action, and what the leader wants done with it.
#[derive(Clone)]
pub struct Entry {
    pub action: ActionRef,
    /// Other copies may exist, so a refusal must rule them out too.
    pub resend: bool,
    /// Refuse it like this, unless an earlier copy has been accepted.
    pub decline: Option<Refusal>,
}

/// What the ordering state cannot know by itself.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Chore {
    /// The ledger's final block, with its charter if that has changed.
    Observe {
        height: Height,
        final_batches: u64,
        charter: Option<Arc<Charter>>,
        /// An open batch that is more than this many blocks behind `height` is sealed.
        open_blocks_max: Height,
        /// The block's hash, from version 3 of the log on.
        block: Option<Hash>,
    },
    /// Final inbox entries, the first of which has the number `from`.
    Inbox { from: u64, entries: Vec<InboxEntry> },
    /// Closes this batch, if it is still open and holds anything.
    Seal { batch: u64 },
    /// Replaces the whole state by that of the ledger's final block at `height`, if exactly
    /// `sealed` batches are sealed. A leader that saw fewer had only fallen behind in applying the log.
    Rebuild {
        sealed: u64,
        height: Height,
        rollup: RollupState,
        /// From version 3 of the log on.
        block: Option<FinalBlock>,
    },
    /// Replaces the lineage, and from format level 3 lowers no fence. The ledger has this many final `inbox_entries`.
    Lineage { lineage: Lineage, inbox_entries: u64 },
}

/// What a rebuild takes from the ledger beside its batches.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    pub hash: Hash,
    pub charter: Arc<Charter>,
    /// The inbox entries that no batch has taken yet.
    pub inbox_waiting: u64,
}
