//! What a batch will take to post, before any proof of it exists.

use veil_chain::{LONE_BATCH_BYTES, Limits, gas};
use veil_protocol::BATCH_ACTIONS_MAX;

use crate::batches::Built;

/// Of a swap whose signatures are both in the proof.
const ACTION_BYTES: u64 = 162;
/// What each leg adds whose signature the ledger checks itself.
const LONG_LEG_BYTES: u64 = 72;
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
    pub fn of(actions: usize, long_legs: usize) -> Self {
        let data = ACTION_BYTES * actions as u64 + LONG_LEG_BYTES * long_legs as u64;
        let alone = data + LONE_BATCH_BYTES;
        let pieces = alone.div_ceil(Limits::POST_BYTES.0.into()) + 1;
        let gas = gas::of_batch(long_legs as u64) + gas::BYTE * alone + gas::TRANSACTION * pieces;
        Self { bytes: data + SHARE_BYTES, fee_tokens: gas::cost(gas).into() }
    }

    /// Of a full batch with the same share of long legs as these, or with only long ones.
    pub fn of_full_like<'a>(batches: impl Iterator<Item = &'a Built>) -> Self {
        let (actions, long_legs) =
            batches.fold((0, 0), |sum, it| (sum.0 + it.actions, sum.1 + it.long_legs));
        let long_legs = (long_legs * BATCH_ACTIONS_MAX).checked_div(actions);
        Self::of(BATCH_ACTIONS_MAX, long_legs.unwrap_or(2 * BATCH_ACTIONS_MAX))
    }
}
