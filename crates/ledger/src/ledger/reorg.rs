//! Replacing the latest blocks with a fork of the same length (rule K3).
//!
//! As on a real chain, the head's height never goes back. So no run of reorgs can reach a final
//! block, and a height still measures time.

use std::io;

use borsh::BorshSerialize;
use veil_api::ledger::{Fate, Reorg, ReorgReport};
use veil_chain::{FINALITY_DEPTH, Signed};
use veil_protocol::hash_of;

use super::{Ledger, Recent};

const FATES: [Fate; 4] = [Fate::Drop, Fate::Keep, Fate::Reorder, Fate::Mixed];

impl Ledger {
    pub(super) fn reorg_by_chance(&mut self) -> io::Result<()> {
        let settings = self.controls.settings;
        let seed = draw(settings.reorg_seed, "block", &self.head().header().height);
        let chance = (draw(seed, "chance", &()) >> 11) as f64 / (1u64 << 53) as f64;
        if chance < settings.reorg_rate {
            let depth = 1 + (draw(seed, "depth", &()) % u64::from(FINALITY_DEPTH)) as u8;
            let fate = FATES[(draw(seed, "fate", &()) % FATES.len() as u64) as usize];
            self.reorg(Reorg { depth, fate, seed })?;
        }
        Ok(())
    }

    pub(super) fn reorg(&mut self, reorg: Reorg) -> io::Result<ReorgReport> {
        let kept = self.recent.len().saturating_sub(reorg.depth.into());
        let undone = Vec::from(self.recent.split_off(kept));
        let fork_height = self.head().header().height;
        self.included.undo_above(fork_height);
        self.refused.undo_above(fork_height);
        self.controls.reorgs += 1;

        // What was still waiting stays out of the new blocks, or it would be final early.
        let waiting = std::mem::take(&mut self.pool);
        let shown = undone.iter().flat_map(|block| &block.transactions).chain(waiting.iter());
        self.dropped.add(shown.map(|signed| &**signed), &self.finalized);
        for (slot, survivors) in survivors(&undone, reorg).into_iter().enumerate() {
            survivors.into_iter().for_each(|transaction| self.pool.insert(transaction));
            if slot < undone.len() {
                self.extend()?;
            }
        }
        waiting.iter().for_each(|transaction| self.pool.insert(transaction.clone()));

        let count = |block: &Recent| block.transactions.len() as u64;
        let report = ReorgReport {
            blocks: undone.len() as u8,
            height: self.head().header().height,
            undone: undone.iter().map(count).sum(),
            included_again: self.recent.range(kept..).map(count).sum(),
        };
        tracing::info!(?report, fate = ?reorg.fate, "reorganized");
        Ok(report)
    }
}

/// The transactions offered to each new block, and last those that go back to the pool.
fn survivors(undone: &[Recent], Reorg { fate, seed, .. }: Reorg) -> Vec<Vec<Signed>> {
    // An account's transactions move together, because any other order would only refuse them.
    let rank = |transaction: &Signed| match (fate, transaction.piece()) {
        (Fate::Drop | Fate::Keep, _) => 0,
        (_, Some(_)) => draw(seed, "piece", &transaction.id()),
        (_, None) => draw(seed, "sender", &transaction.sender()),
    };
    let survives = |transaction: &&Signed| match fate {
        Fate::Drop => false,
        Fate::Keep | Fate::Reorder => true,
        Fate::Mixed => !draw(seed, "drop", &transaction.id()).is_multiple_of(3),
    };
    let mut slots = vec![Vec::new(); undone.len() + 1];
    for (slot, block) in undone.iter().enumerate() {
        for transaction in block.transactions.iter().filter(survives) {
            let delay = (rank(transaction) & 1) as usize;
            slots[slot + delay].push(transaction.clone());
        }
    }
    slots.iter_mut().for_each(|slot| slot.sort_by_cached_key(rank));
    slots
}

/// A random number that is the same on every replica and in every release.
fn draw(seed: u64, purpose: &str, subject: &impl BorshSerialize) -> u64 {
    let hash = hash_of("veil/ledger/reorg", &(seed, purpose, subject));
    u64::from_le_bytes(hash.as_chunks().0[0])
}
