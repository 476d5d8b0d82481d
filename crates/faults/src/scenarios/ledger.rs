//! Reorgs, limits, stalls and an empty account.

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::timeout_at;
use veil_api::ledger::{Fate, SettingsChange};
use veil_chain::{Call, Limits};
use veil_protocol::{Asset, SigningKey};
use veil_rpc::Role;

use super::Stage;
use crate::cluster::Link;
use crate::files::now_ms;
use crate::floors::{CallAt, commit_across_floors};
use crate::record::FaultKind;

const ADMIN_KEY: &str = "ledger-admin.key";
const FATES: [Fate; 4] = [Fate::Drop, Fate::Keep, Fate::Reorder, Fate::Mixed];
/// With these limits most blocks end in the middle of a group.
const SMALL_POST_BYTES: u32 = 16 << 10;
const SMALL_BLOCK_BYTES: u32 = 180 << 10;
/// A group's proof takes most of such a block, so nearly every one is split.
const TINY_BLOCK_BYTES: u32 = 100 << 10;
/// Fee tokens for about ten batches, which is more than are ever waiting at the base rate.
const LEFT_IN_ACCOUNT: u128 = 150_000;

impl Stage<'_> {
    /// Bursts of up to three reorgs with no block between them, half the time over half-posted groups.
    pub(super) async fn reorganize(&mut self) -> Result<()> {
        let cramped = self.rng.random();
        if cramped {
            self.set_limits(SMALL_POST_BYTES, Some(SMALL_BLOCK_BYTES)).await?;
        }
        for share in [0.25, 0.5, 0.6, 1.0] {
            self.until(share).await;
            for _ in 0..self.rng.random_range(1..=3) {
                self.reorg().await?;
            }
        }
        if cramped {
            let Limits { max_post_bytes, max_block_bytes } = Limits::default();
            self.set_limits(max_post_bytes, Some(max_block_bytes)).await?;
        }
        Ok(())
    }

    /// The followers last saw a head that is then undone, and one of them takes over.
    pub(super) async fn split_heads(&mut self) -> Result<()> {
        let leader = self.leader(Role::Sequencer).await;
        let blinded =
            |link: &Link, _| link.joins(Role::Sequencer, Role::Ledger) && link.from != leader.name;
        let blind = self.cluster.hold(blinded);
        self.until(0.15).await;
        self.reorg().await?;
        self.until(0.3).await;
        let _killed = leader.kill();
        self.note(format!("{} is killed, and the others cannot see the ledger", leader.name));
        self.reorg().await?;
        self.until(0.6).await;
        drop(blind);
        self.reorg().await?;
        self.until(1.0).await;
        Ok(())
    }

    /// Halves it until a group takes a few pieces, and leaves it there.
    pub(super) async fn halve_post_limit(&mut self) -> Result<()> {
        for halvings in 1..=5 {
            self.set_limits(Limits::default().max_post_bytes >> halvings, None).await?;
            self.until(f64::from(halvings) / 5.0).await;
        }
        Ok(())
    }

    /// Drops the post limit to its lowest for good, with posts in the pool. Each reorg then waits for a
    /// block that ends in the middle of a group's proof.
    pub(super) async fn cut_groups_small(&mut self) -> Result<()> {
        self.set_limits(Limits::POST_BYTES.0, Some(TINY_BLOCK_BYTES)).await?;
        let (ledger, mut through_groups) = (self.cluster.ledger()?, 0);
        let mut status = ledger.status().await?;
        while through_groups < 2
            && let Ok(next) = timeout_at(self.end, ledger.next_status(&status)).await
        {
            let before = std::mem::replace(&mut status, next?);
            let is_full =
                status.head.bytes + u64::from(Limits::POST_BYTES.0) > TINY_BLOCK_BYTES.into();
            if is_full && status.head.height > before.head.height {
                self.reorg().await?;
                through_groups += 1;
            }
        }
        ensure!(through_groups > 0 || !self.alone, "no block was full, so no group was split");
        self.until(1.0).await;
        self.set_limits(Limits::POST_BYTES.0, Some(Limits::default().max_block_bytes)).await
    }

    pub(super) async fn stall_ledger(&mut self) -> Result<()> {
        self.set(SettingsChange { stalled: Some(true), ..Default::default() }).await?;
        let since = now_ms();
        self.until(1.0).await;
        self.record(since, FaultKind::Closed, "the ledger makes no blocks");
        self.set(SettingsChange { stalled: Some(false), ..Default::default() }).await
    }

    /// Moves nearly all of the operator's fee tokens away, and later refills it as its manual says.
    pub(super) async fn dry_account(&mut self) -> Result<()> {
        let (ledger, operator) = (self.cluster.ledger()?, self.cluster.key("operator.key")?);
        let account = ledger.account(&operator.public()).await?;
        let amount = account.balance(Asset::FEE) - LEFT_IN_ACCOUNT;
        let to = SigningKey::from_bytes(&self.rng.random()).public();
        let away = |_| Call::Transfer { to, asset: Asset::FEE, amount };
        let signer = (&operator, &self.cluster.genesis.rules().chain);
        let calls: [CallAt; 1] = [&away];
        let drain = commit_across_floors(&ledger, signer, account.next_nonce, &calls);
        // Another fault may keep the ledger down for the whole episode.
        if let Ok(outcome) = timeout_at(self.end, drain).await {
            outcome?;
            let since = now_ms();
            self.until(0.9).await;
            self.record(since, FaultKind::Closed, "the operator cannot pay for posts");
        }
        let refilled =
            self.cluster.command(&["ledger", "fund", "1000000"], "fund.log")?.status().await?;
        ensure!(refilled.success(), "the account could not be refilled; see fund.log");
        Ok(())
    }

    async fn reorg(&mut self) -> Result<()> {
        let depth = self.rng.random_range(1..=3);
        let fate = *FATES.choose(&mut self.rng).expect("there are fates");
        let report =
            self.cluster.ledger()?.reorg(&self.cluster.key(ADMIN_KEY)?, depth, fate).await?;
        self.note(format!("{fate:?} {report:?}"));
        Ok(())
    }

    async fn set_limits(&self, post_bytes: u32, max_block_bytes: Option<u32>) -> Result<()> {
        self.note(format!("the post limit is {post_bytes}"));
        let max_post_bytes = Some(post_bytes);
        self.set(SettingsChange { max_post_bytes, max_block_bytes, ..Default::default() }).await
    }

    async fn set(&self, change: SettingsChange) -> Result<()> {
        self.cluster.ledger()?.set(&self.cluster.key(ADMIN_KEY)?, change).await?;
        Ok(())
    }
}
