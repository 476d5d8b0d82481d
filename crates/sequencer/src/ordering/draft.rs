//! The contents of a batch, before its trees are built.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::building::SealedBatch;
use veil_protocol::{
    BatchOutline, Commitment, Height, InboxEntry, Nullifier, PostedAction, Promise, Rules,
};

use super::batched::Batched;

/// A note that is not spent, after its position in the note tree.
pub type LiveNote = (u64, Commitment);

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Draft {
    pub number: u64,
    /// This and the position are fixed by the first action, whose receipt relies on them.
    pub height: Height,
    pub first_leg_position: u64,
    pub inbox: Vec<InboxEntry>,
    /// The nullifiers that its inbox entries insert, those of closed lines included.
    pub paid_exits: u64,
    pub actions: Vec<Batched>,
    /// The note-tree position of each action's first successor. The ordering state fills it in after loading.
    #[borsh(skip)]
    pub positions: Vec<u64>,
    /// It fills these in, too.
    #[borsh(skip)]
    pub effects: Effects,
}

/// What a batch does to the nullifiers and the live notes, each in order.
#[derive(Clone, Default)]
pub struct Effects {
    pub nullifiers: Vec<Nullifier>,
    pub created: Vec<LiveNote>,
    /// The positions of the notes that its legs spend.
    pub inputs: Vec<u64>,
    /// Those of the notes that exit, or that an equal note replaces.
    pub dropped: Vec<u64>,
}

/// How much some batches hold.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Load {
    pub actions: usize,
    pub inbox_entries: usize,
}

impl std::ops::Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let inbox_entries = self.inbox_entries + other.inbox_entries;
        Self { actions: self.actions + other.actions, inbox_entries }
    }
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

    pub fn load(&self) -> Load {
        Load { actions: self.actions.len(), inbox_entries: self.inbox.len() }
    }

    /// All that a builder needs of it.
    pub fn sealed(&self, rules: Rules) -> SealedBatch {
        let (actions, posted) = Batched::unfold(&self.actions);
        SealedBatch {
            outline: BatchOutline::new(self.number, self.height, self.inbox.len() as u32, &posted),
            rules,
            first_leg_position: self.first_leg_position,
            paid_exits: self.paid_exits,
            inbox: self.inbox.clone(),
            inputs: self.effects.inputs.clone(),
            actions,
        }
    }

    pub fn placement(&self, index: usize) -> Placement {
        let (batch, height) = (self.number, self.height);
        Placement { batch, index: index as u32, height, position: self.positions[index] }
    }

    /// The action that spent the batch's `nullifier`th nullifier, unless an exit did.
    pub fn spender(&self, nullifier: u64) -> Option<(Placement, &Batched)> {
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
