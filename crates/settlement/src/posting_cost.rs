//! What a batch will take to post, before any proof of it exists.

use veil_chain::{LONE_BATCH_BYTES, Limits, gas};
use veil_protocol::RulesVersion;

/// The posted size of a swap whose signatures are both in the proof.
pub const ACTION_BYTES: u64 = 162;
/// What each leg adds whose signature the ledger checks itself.
const LONG_LEG_BYTES: u64 = 72;
/// A batch's head, and its share of the rest of a full group's proof.
const SHARE_BYTES: u64 = 25_000;
/// That share under the third rules, whose proofs are stronger and whose groups hold half as many.
const THIRD_SHARE_BYTES: u64 = 52_000;

#[derive(Debug, Clone, Copy)]
pub struct PostingCost {
    /// The batch's size with its share of a full group's proof.
    pub bytes: u64,
    /// Its size without any proof.
    data_bytes: u64,
    /// The most that it can cost, however small its group and the ledger's posts are.
    pub fee_tokens: u128,
}

impl PostingCost {
    pub fn of(version: RulesVersion, actions: usize, long_legs: usize) -> Self {
        let data = ACTION_BYTES * actions as u64 + LONG_LEG_BYTES * long_legs as u64;
        let alone = data + LONE_BATCH_BYTES;
        let pieces = alone.div_ceil(Limits::POST_BYTES.0.into()) + 1;
        let gas =
            gas::of_batch(long_legs as u64 + 1) + gas::BYTE * alone + gas::TRANSACTION * pieces;
        let share = if version >= RulesVersion::Third { THIRD_SHARE_BYTES } else { SHARE_BYTES };
        Self { bytes: data + share, data_bytes: data, fee_tokens: gas::cost(gas).into() }
    }

    /// Of batches that share one proof, which has a least size however few they are.
    pub fn bytes_of_group(members: impl Iterator<Item = Self>) -> u64 {
        let add = |(shared, least), it: Self| {
            (shared + it.bytes, LONE_BATCH_BYTES.max(least) + it.data_bytes)
        };
        let (shared, least) = members.fold((0, 0), add);
        least.max(shared)
    }
}
