//! The contents of a batch, before its trees are built.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{CheckedAction, Height, InboxEntry, PostedAction, Promise};

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub number: u64,
    /// This and the position are fixed by the first action, whose receipt relies on them.
    pub height: Height,
    pub first_leg_position: u64,
    pub inbox: Vec<InboxEntry>,
    pub paid_exits: u64,
    pub actions: Vec<Arc<CheckedAction>>,
    /// The note-tree position of each action's first successor. The ordering state fills it in after loading.
    #[borsh(skip)]
    pub positions: Vec<u64>,
}

/// Where the log has put an action. With the action's posted form, it fixes the receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Placement {
    pub batch: u64,
    pub index: u32,
    /// The batch's ledger height.
    pub height: Height,
    /// The note-tree position of the first leg's successor.
    pub position: u64,
}

impl Draft {
    pub fn is_empty(&self) -> bool {
        self.inbox.is_empty() && self.actions.is_empty()
    }

    pub fn placement(&self, index: usize) -> Placement {
        let (batch, height) = (self.number, self.height);
        Placement { batch, index: index as u32, height, position: self.positions[index] }
    }

    /// The action that spent the batch's `nullifier`th nullifier, unless an exit did.
    pub fn spender(&self, nullifier: u64) -> Option<(Placement, &Arc<CheckedAction>)> {
        let position = self.first_leg_position + nullifier.checked_sub(self.paid_exits)?;
        let index = self.positions.partition_point(|first| *first <= position) - 1;
        Some((self.placement(index), &self.actions[index]))
    }
}

impl Placement {
    /// What the receipt for `action` says.
    pub fn promise(&self, action: &PostedAction) -> Promise {
        Promise::new(self.batch, self.index, self.height, self.position, action)
    }
}
