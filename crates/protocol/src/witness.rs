//! What a prover needs for one batch.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Action, Encoded, Format, MultiProof, NullifierWitness, Rules, Statement, hidden_debug,
};

/// Where a leg's input is (rule L1).
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum InputSource {
    /// In no tree.
    Empty,
    /// At this position under the parent state's note root.
    Parent(u64),
    /// At this index in the statement's new notes, before the leg's own successor.
    Batch(u32),
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Witness {
    pub statement: Statement,
    /// The private form of each posted action.
    pub actions: Vec<Action>,
    /// One for each leg, in order.
    pub inputs: Vec<InputSource>,
    /// The paths of the [`InputSource::Parent`] inputs, taken by increasing position.
    pub note_paths: MultiProof,
    pub nullifiers: NullifierWitness,
}

hidden_debug!(InputSource, Witness);

impl Encoded for Witness {
    const FORMAT: Format = Format { name: "witness", version: 2, bytes_max: 32 << 20 };

    fn migrate(version: u8, body: &[u8]) -> Option<Vec<u8>> {
        (version == 1).then(|| Rules::add_version(body, 0))
    }
}
