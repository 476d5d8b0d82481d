//! Showing which note is at a position, from the part of final history that is around it.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt};
use veil_chain::{ANCHOR_BLOCKS, Evidence};
use veil_protocol::tree::empty_root;
use veil_protocol::{Deposit, Height, MultiProof, RollupState};

use super::{LedgerClient, LedgerError, malformed};

impl LedgerClient {
    /// The note at `position`, with its path under a recent state. `None` if no final batch made it.
    pub async fn evidence(&self, position: u64) -> Result<Option<Evidence>, LedgerError> {
        let finalized = self.status().await?.finalized;
        let genesis = self.genesis().await?.state;
        if !(genesis.notes.leaves()..finalized.rollup.notes.leaves()).contains(&position) {
            return Ok(None);
        }
        let (mut before, mut start, mut after) = (0, genesis, finalized.height);
        while after - before > 1 {
            let middle = before.midpoint(after);
            match self.state_after(middle).await? {
                state if state.notes.leaves() <= position => (before, start) = (middle, state),
                _ => after = middle,
            }
        }
        // The oldest state that has the note, and will stay an anchor while the challenge travels.
        let anchor = after.max(finalized.height.saturating_sub(ANCHOR_BLOCKS / 2));
        let end = self.state_after(anchor).await?;
        self.trace(position, start, &end).await.map(Some)
    }

    async fn state_after(&self, height: Height) -> Result<RollupState, LedgerError> {
        Ok(self.header(height).await?.ok_or_else(|| malformed("it lacks a final block"))?.rollup)
    }

    /// Follows the tree from `start` to `end`, and keeps what is on the path of `position`.
    async fn trace(
        &self,
        position: u64,
        start: RollupState,
        end: &RollupState,
    ) -> Result<Evidence, LedgerError> {
        let siblings = MultiProof::siblings_needed(end.notes.depth(), &[position]);
        let (mut tree, mut found) = (start.notes, HashMap::new());
        let mut batches = self.scan(start.batches).take((end.batches - start.batches) as usize);
        while let Some(batch) = batches.try_next().await? {
            let deposits = batch.deposits.iter().map(Deposit::commitment);
            let notes: Vec<_> = deposits.chain(batch.legs().map(|leg| leg.commitment)).collect();
            let growth = tree.extend(&notes);
            for &(level, index) in siblings.iter().chain(&[(0, position)]) {
                found.extend(growth.node(level, index).map(|node| ((level, index), node)));
            }
        }
        let Some(&commitment) = found.get(&(0, position)).filter(|_| tree == end.notes) else {
            return Err(malformed("its batches do not match its headers"));
        };
        let node = |&(level, index): &(u32, u64)| match found.get(&(level, index)) {
            Some(full) => *full,
            None if index == tree.leaves() >> level => tree.open_node(level),
            None => empty_root(level),
        };
        let path = MultiProof { siblings: siblings.iter().map(node).collect() };
        Ok(Evidence { anchor: end.batches, commitment, path })
    }
}
