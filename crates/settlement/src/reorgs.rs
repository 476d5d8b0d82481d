//! What the ledger's reorganizations have lately cost, as the best guess at what they will. Pure.

use std::collections::BTreeMap;

use veil_protocol::Height;

const WINDOW_BLOCKS: Height = 16;
/// The slack in the deadline covers this many setbacks, so they do not affect admission.
const FREE_SETBACKS: u32 = 6;
/// An undone post loses the block that it was in, and the next, which is made before it can come again.
const BLOCKS_PER_SETBACK: u32 = 2;

/// The setbacks at each recent height.
#[derive(Default)]
pub struct Reorgs(BTreeMap<Height, u32>);

impl Reorgs {
    /// Every reorg counts, or admission would reopen as soon as it had nothing to lose. One that
    /// `undid_batches` counts twice.
    pub fn note(&mut self, height: Height, undid_batches: bool) {
        self.0 = self.0.split_off(&height.saturating_sub(WINDOW_BLOCKS));
        let setbacks = self.0.entry(height).or_default();
        *setbacks = (*setbacks).max(1 + u32::from(undid_batches));
    }

    /// What to allow a post, beyond its usual time, when the head is at `height`.
    pub fn extra_blocks(&self, height: Height) -> u32 {
        let recent = self.0.range((height + 1).saturating_sub(WINDOW_BLOCKS)..);
        let setbacks: u32 = recent.map(|(_, setbacks)| setbacks).sum();
        setbacks.saturating_sub(FREE_SETBACKS) * BLOCKS_PER_SETBACK
    }
}
