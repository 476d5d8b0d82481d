//! A batch as it is posted to the base ledger.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CheckedAction, Digest, Encoded, Format, Height, PostedAction, PostedLeg, Rules, Signature,
    SignatureSum, StateRoot,
};

pub const BATCH_ACTIONS_MAX: usize = 2000;
pub const BATCH_INBOX_MAX: usize = 4096;
pub const GROUP_BATCHES_MAX: usize = 64;

/// One step of the rollup. Its inbox entries take effect first, then its actions.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The number of batches before this one.
    pub number: u64,
    pub parent: StateRoot,
    /// The ledger's final height when the batch opened. Expiries and deadlines count from it.
    pub height: Height,
    pub inbox_entries: u32,
    /// For each exit among the inbox entries: paid, or void because its note was already spent.
    pub exits_paid: Vec<bool>,
    pub actions: Vec<PostedAction>,
    pub signature_sum: SignatureSum,
    /// The nullifier tree's root after this batch.
    pub nullifier_root: Digest,
}

/// Version 1 of a posted batch is a [`PostedBatch`].
impl Encoded for Batch {
    const FORMAT: Format = Format { name: "batch", version: 2, bytes_max: 2 << 20 };
}

/// The proof of consecutive batches, whose data is posted apart.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedGroup {
    /// The hash of each batch's encoding.
    pub data: Vec<[u8; 32]>,
    /// The head of each batch's proof.
    pub heads: Vec<Vec<u8>>,
    /// The proof that answers the queries of all the heads.
    pub queries: Vec<u8>,
}

impl Encoded for PostedGroup {
    const FORMAT: Format = Format { name: "group", version: 1, bytes_max: 2 << 20 };
}

/// What shows that some batches are valid.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum PostedProof {
    Group(PostedGroup),
    /// Only in blocks under the first rules.
    Single(Box<PostedBatch>),
}

/// A batch with a proof of its own, as the first rules had it. The ledger also hands out a group's
/// batches in this form, with a blank signature and no proof.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PostedBatch {
    pub batch: Batch,
    /// The operator's, on the statement's digest.
    pub signature: Signature,
    pub proof: Vec<u8>,
}

impl Encoded for PostedBatch {
    const FORMAT: Format = Format { name: "batch", version: 1, bytes_max: 2 << 20 };
}

impl From<Batch> for PostedBatch {
    fn from(batch: Batch) -> Self {
        Self { batch, signature: Signature { point: [0; 32], scalar: [0; 32] }, proof: Vec::new() }
    }
}

impl Batch {
    pub fn legs(&self) -> impl Iterator<Item = &PostedLeg> {
        self.actions.iter().flat_map(PostedAction::legs)
    }
}

impl SignatureSum {
    /// The sum for a batch of `actions`.
    pub fn of_actions<'a>(
        rules: &Rules,
        actions: impl IntoIterator<Item = &'a CheckedAction>,
    ) -> Self {
        let (items, scalars): (Vec<_>, Vec<_>) = (actions.into_iter())
            .flat_map(|action| action.signatures(rules))
            .map(|(item, signature)| (item, signature.scalar))
            .unzip();
        Self::of(&items, scalars)
    }
}
