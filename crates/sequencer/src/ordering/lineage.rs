//! What the log keeps so that no batch of a history that was lost or given up overtakes its receipts.
//!
//! Such a batch is endorsed, so whoever holds it can settle it. But its height is from before the
//! loss, and the ledger takes no batch that is lower than the last (rule B2). So one final batch with
//! a later height, a *fence*, ends them all.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

/// Follows from a builder's URL, so it outlasts a restart.
pub type BuilderName = [u8; 32];

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// The latest start with `trust_disk` that `fence` allows for.
    pub reign: u64,
    /// Nothing is decided until a batch of at least this height is final.
    pub fence: Height,
    /// The latest fence that the operator has asked for. Lost receipts of earlier heights are given up.
    pub given_up: Height,
    /// The builders that run on their own, and so keep their batches while all sequencers are down.
    pub builders: BTreeSet<BuilderName>,
    /// Like `fence`, but only while one of `builders` has not been heard.
    pub roll_call: Height,
}

impl Lineage {
    /// The leader and the operator's order may each have started from a lineage that lacks the other's fence.
    pub(super) fn no_lower_than(self, logged: &Self) -> Self {
        Self {
            reign: self.reign.max(logged.reign),
            fence: self.fence.max(logged.fence),
            given_up: self.given_up.max(logged.given_up),
            ..self
        }
    }
}
