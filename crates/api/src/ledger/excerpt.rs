//! A few items of a final batch, and the proof that the batch holds them.
//!
//! A batch's items are the leaves of a tree, and the batches are the leaves of another. Anyone who
//! has that tree's root from the ledger can take excerpts from a source that they do not trust.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::tree::depth_for;
use veil_protocol::{Deposit, Digest, Frontier, Height, MultiProof, Nullifier, QueuedExit};

use super::{ScanAction, ScanBatch, ScanLeg};

/// What a [`ScanBatch`] says of the whole batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchHead {
    pub number: u64,
    pub height: Height,
    pub included: Height,
    pub inbox_cursor: u64,
}

/// One thing that a batch does. A position is that of its first new note.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Item {
    Deposit { position: u64, deposit: Deposit },
    Exit { exit: QueuedExit, paid: bool },
    Action { index: u32, position: u64, action: ScanAction },
}

/// Some of a batch's items, in order, each with its place among all of them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Excerpt {
    pub head: BatchHead,
    pub items: Vec<(u32, Item)>,
}

/// An [`Excerpt`] that [`Self::open`] gives up only if it is true.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ProvenExcerpt {
    excerpt: Excerpt,
    items_in_batch: u32,
    item_paths: MultiProof,
    batch_path: MultiProof,
}

impl ScanBatch {
    pub fn head(&self) -> BatchHead {
        let Self { number, height, included, inbox_cursor, .. } = *self;
        BatchHead { number, height, included, inbox_cursor }
    }

    /// Its deposits, its exits and its actions, in that order.
    pub fn items(&self) -> impl Iterator<Item = Item> {
        let deposits = self.deposits.iter().zip(self.first_position..);
        let mut next_position = self.first_leg_position();
        let actions = self.actions.iter().zip(0..).map(move |(&action, index)| {
            let position = next_position;
            next_position += action.legs().len() as u64;
            Item::Action { index, position, action }
        });
        (deposits.map(|(&deposit, position)| Item::Deposit { position, deposit }))
            .chain(self.exits.iter().map(|&(exit, paid)| Item::Exit { exit, paid }))
            .chain(actions)
    }

    pub fn excerpt(&self, wanted: impl Fn(&Item) -> bool) -> Excerpt {
        let items = (0..).zip(self.items()).filter(|(_, item)| wanted(item)).collect();
        Excerpt { head: self.head(), items }
    }

    /// Its leaf in the tree of batches.
    pub fn digest(&self) -> Digest {
        let mut items = Frontier::default();
        items.extend(&Vec::from_iter(self.items().map(|item| item.digest())));
        self.head().digest(items.leaves(), &items.root())
    }
}

impl BatchHead {
    /// The leaf in the tree of batches, given the tree of the batch's items.
    pub fn digest(&self, items: u64, root: &Digest) -> Digest {
        digest_of("veil/items", &(self, items, root))
    }
}

impl Item {
    /// The nullifiers that it adds to the set.
    pub fn spent(&self) -> impl Iterator<Item = Nullifier> {
        let exit = match self {
            Self::Exit { exit, paid: true } => Some(exit.nullifier),
            _ => None,
        };
        exit.into_iter().chain(self.legs().iter().map(|leg| Nullifier::of_key(&leg.key)))
    }

    /// How many those are, without hashing.
    pub fn spent_count(&self) -> u64 {
        u64::from(matches!(self, Self::Exit { paid: true, .. })) + self.legs().len() as u64
    }

    pub fn legs(&self) -> &[ScanLeg] {
        match self {
            Self::Action { action, .. } => action.legs(),
            _ => &[],
        }
    }

    /// Its leaf in the tree of its batch.
    pub fn digest(&self) -> Digest {
        digest_of("veil/item", self)
    }
}

impl ProvenExcerpt {
    pub fn new(
        excerpt: Excerpt,
        items_in_batch: u32,
        item_paths: MultiProof,
        batch_path: MultiProof,
    ) -> Self {
        Self { excerpt, items_in_batch, item_paths, batch_path }
    }

    /// `None` unless it has an item, and is of one of the `batches` that are under `root`.
    pub fn open(self, batches: u64, root: &Digest) -> Option<Excerpt> {
        let Self { excerpt, items_in_batch, item_paths, batch_path } = self;
        let leaf = |(place, item): &(u32, Item)| (u64::from(*place), item.digest());
        let (count, leaves) =
            (items_in_batch.into(), Vec::from_iter(excerpt.items.iter().map(leaf)));
        let digest = excerpt.head.digest(count, &item_paths.root(depth_for(count), &leaves)?);
        let found = batch_path.root(depth_for(batches), &[(excerpt.head.number, digest)])?;
        (found == *root).then_some(excerpt)
    }
}

fn digest_of(domain: &str, value: &impl BorshSerialize) -> Digest {
    Digest::from_stream(
        &mut blake3::Hasher::new().update(&veil_chain::encode(&(domain, value))).finalize_xof(),
    )
}
