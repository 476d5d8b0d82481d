//! Groups that grow and shrink.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use veil_rpc::Stage::Left;

use super::Stage;
use crate::cluster::{NEWCOMERS, Stop};

const POLL: Duration = Duration::from_millis(100);

impl Stage<'_> {
    /// A group gets two members that no other node's settings name. Once they vote, any two are removed.
    pub(super) async fn resize(&mut self) -> Result<()> {
        let role = self.group();
        let mut roster = Vec::new();
        for newcomer in self.cluster.nodes.iter().filter(|node| node.role() == role) {
            if !std::mem::replace(&mut *newcomer.is_member.lock(), true) {
                roster = newcomer.config.lock().replica().context("no replica")?.1.roster();
                self.flurry().await?;
                newcomer.start().await;
            }
        }
        while !self.cluster.all_vote(role).await {
            sleep(POLL).await;
        }

        // Only `veil node` keeps what it learns of other groups, so one founder stays for the callers.
        let mut leaving = self.cluster.with_role(role);
        leaving[..roster.len() - NEWCOMERS].shuffle(&mut self.rng);
        leaving[1..].shuffle(&mut self.rng);
        let leaving = &leaving[1..=NEWCOMERS];
        self.flurry().await?;
        for node in leaving {
            *node.is_member.lock() = false;
        }
        loop {
            for node in leaving {
                let mut config = node.config.lock();
                let (_, group) = config.replica().context("no replica")?;
                roster[group.member] = group.roster().swap_remove(group.member);
                roster[group.member].set_stage(Left);
            }
            if self.cluster.remove_members(role, &roster).await {
                break;
            }
            sleep(POLL).await;
        }
        for node in leaving {
            node.stop(Stop::Kill).await;
        }
        Ok(())
    }
}
