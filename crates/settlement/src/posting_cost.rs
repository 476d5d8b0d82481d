//! What a batch will take to post, before any proof of it exists.

use veil_chain::{LONE_BATCH_BYTES, Limits, gas};

const ACTION_BYTES: u64 = 305;
/// A batch's head, and its share of the rest of a full group's proof.
const SHARE_BYTES: u64 = 25_000;

#[derive(Debug, Clone, Copy)]
pub struct PostingCost {
    /// In a full group, as when the ledger's capacity matters.
    pub bytes: u64,
    /// At most, however small its group and the ledger's posts are.
    pub fee_tokens: u128,
}

impl PostingCost {
    pub fn of(actions: usize) -> Self {
        let data = ACTION_BYTES * actions as u64;
        let alone = data + LONE_BATCH_BYTES;
        let pieces = alone.div_ceil(Limits::POST_BYTES.0.into()) + 1;
        let gas = gas::of_batch(2 * actions as u64) + gas::BYTE * alone + gas::TRANSACTION * pieces;
        Self { bytes: data + SHARE_BYTES, fee_tokens: gas::cost(gas).into() }
    }
}
