//! The bounds on blocks, reorganizations and calls.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::Height;

/// A block is final once this many are on top of it.
pub const FINALITY_DEPTH: Height = 3;

/// The most notes in one deposit transaction.
pub const DEPOSIT_NOTES_MAX: usize = 256;

/// The most keys in one revocation.
pub const REVOCATIONS_MAX: usize = 256;

/// The height of the latest final block, when the head is at `head`.
pub fn final_height(head: Height) -> Height {
    head.saturating_sub(FINALITY_DEPTH)
}

/// The size limits that a block was made under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    /// The largest transaction.
    pub max_post_bytes: u32,
    /// The most bytes of transactions in a block.
    pub max_block_bytes: u32,
}

impl Limits {
    /// The lowest and highest post limit. An exit at the trees' full depth fits the lowest.
    pub const POST_BYTES: (u32, u32) = (4 << 10, 2 << 20);
    pub const BLOCK_BYTES_MAX: u32 = 256 << 20;

    /// Whether both are in range, and a block has room for the largest post.
    pub fn are_valid(&self) -> bool {
        (Self::POST_BYTES.0..=Self::POST_BYTES.1).contains(&self.max_post_bytes)
            && (self.max_post_bytes..=Self::BLOCK_BYTES_MAX).contains(&self.max_block_bytes)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self { max_post_bytes: 1 << 20, max_block_bytes: 128 << 20 }
    }
}
