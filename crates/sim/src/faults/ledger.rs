//! Reorgs, stalls and low limits.

use anyhow::Result;
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::timeout_at;
use veil_api::ledger::{Fate, SettingsChange};
use veil_chain::Limits;
use veil_faults::now_ms;
use veil_faults::record::FaultKind;

use super::Stage;

const FATES: [Fate; 4] = [Fate::Drop, Fate::Keep, Fate::Reorder, Fate::Mixed];

impl Stage<'_> {
    /// Up to three, with no block between them, three times.
    pub(super) async fn reorganize(&mut self) -> Result<()> {
        for share in [0.3, 0.6, 0.9] {
            self.until(share).await;
            for _ in 0..self.rng.random_range(1..=3) {
                let depth = self.rng.random_range(1..=3);
                let fate = *FATES.choose(&mut self.rng).expect("there are fates");
                let reorg = self.cluster.ledger.reorg(&self.cluster.ledger_admin, depth, fate);
                // Another fault may keep the ledger down for the whole episode.
                let report = timeout_at(self.end, reorg).await;
                tracing::info!(?fate, ?report, "reorg");
            }
        }
        Ok(())
    }

    pub(super) async fn stall_ledger(&mut self) -> Result<()> {
        self.set(SettingsChange { stalled: Some(true), ..Default::default() }).await?;
        let since = now_ms();
        self.until(1.0).await;
        self.record(since, FaultKind::Closed);
        self.set(SettingsChange { stalled: Some(false), ..Default::default() }).await
    }

    /// Lowers the limit on a post as far as it goes, and leaves it there.
    pub(super) async fn shrink_posts(&mut self) -> Result<()> {
        self.set(SettingsChange {
            max_post_bytes: Some(Limits::POST_BYTES.0),
            ..Default::default()
        })
        .await
    }

    async fn set(&self, change: SettingsChange) -> Result<()> {
        self.cluster.ledger.set(&self.cluster.ledger_admin, change).await?;
        Ok(())
    }
}
