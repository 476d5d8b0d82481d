//! Everyone's latest dealings, which every wallet reads whether or not it has a fresh account.
//!
//! A wallet that began to ask for them only after a withdrawal would show a replica when that was made.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use veil_api::ledger::{Dealings, LedgerClient};
use veil_protocol::{DEADLINE_BLOCKS, Height};

/// A wallet that was away for longer reads only these blocks, unless it needs the earlier ones.
pub(super) const HIDING_BLOCKS: Height = 7200;
/// An account can be paid from the time that its withdrawal's batch opens, so each look goes back this far.
const OVERLAP_BLOCKS: Height = 2 * DEADLINE_BLOCKS;

/// The pages that have been read, oldest first. Each is of the blocks after its range's start, and up to its end.
#[derive(Default)]
pub(crate) struct LatestDealings(VecDeque<(Range<Height>, Vec<Dealings>)>);

impl LatestDealings {
    /// Reads on to the final block at `height`, for a wallet that last caught up at `synced_to`.
    /// After a failure, whoever needs the dealings asks for them.
    pub async fn follow(&mut self, ledger: &LedgerClient, synced_to: Height, height: Height) {
        let start = synced_to.max(height.saturating_sub(HIDING_BLOCKS));
        let start = start.saturating_sub(OVERLAP_BLOCKS);
        self.0.retain(|(blocks, _)| blocks.end > start);
        let blocks = self.0.back().map_or(start, |(blocks, _)| blocks.end)..height;
        let (once, mut pages) = (ledger.clone().with_patience(Duration::ZERO), Vec::new());
        if !blocks.is_empty()
            && once.dealings((blocks.start, blocks.end), |page| pages.push(page)).await.is_ok()
        {
            self.0.push_back((blocks, pages));
        }
    }

    /// At least those of the blocks after `after` and up to `height`, if they have been read.
    pub fn covering(
        &self,
        after: Height,
        height: Height,
    ) -> Option<impl Iterator<Item = &Dealings>> {
        let covers = self.0.front()?.0.start <= after && height <= self.0.back()?.0.end;
        let later = self.0.iter().filter(move |(blocks, _)| blocks.end > after);
        covers.then(|| later.flat_map(|(_, pages)| pages))
    }
}
