//! Builders that are lost, that lose their disks, or that post side by side.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use tokio::time::{Instant, sleep};
use veil_api::building::LEASE;
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Held, Node, disk};
use crate::files::now_ms;
use crate::record::FaultKind;

/// Long enough for a builder that is heard again to learn that another posts.
const BETWEEN_CUTS: Duration = Duration::from_millis(500);

impl<'a> Stage<'a> {
    /// The one that posts, and once it is back, its successor.
    pub(super) async fn lose_builders(&mut self) {
        for end in [0.5, 1.0] {
            let (builder, cluster) = (self.poster().await, self.cluster);
            let (how, held) = match self.rng.random_range(0..5) {
                0 => ("killed", builder.kill()),
                1 => ("paused", builder.pause()),
                2 => ("cut off", cluster.cut_off(builder)),
                3 => ("cut off from the ledger", self.cut_from(builder, Role::Ledger)),
                _ => ("out of the provers' reach", cluster.hold(|it, _| it.to == builder.name)),
            };
            self.note(format!("{} is {how}", builder.name));
            self.until(end - 0.1).await;
            drop(held);
            self.until(end).await;
        }
    }

    /// All of them are down for ten blocks. One comes back empty, and the other with an old copy.
    pub(super) async fn wipe_builders(&mut self) -> Result<()> {
        let builders = self.cluster.with_role(Role::Builder);
        let stale = self.any(&builders);
        let old_copy = stale.dir.join("old-data");
        let still = stale.pause();
        self.until(0.02).await;
        disk::copy(&stale.data_dir(), &old_copy)?;
        drop(still);
        self.until(1.0 / 3.0).await;

        let (_killed, since) = (builders.iter().map(|it| it.kill()).collect::<Held>(), now_ms());
        builders.iter().try_for_each(|builder| disk::wipe(&builder.data_dir()))?;
        disk::copy(&old_copy, &stale.data_dir())?;
        self.until(1.0).await;
        self.record(since, FaultKind::Closed, "no builder runs");
        Ok(())
    }

    /// The one that posts is cut off from the sequencers alone, again and again. They name another
    /// while it still has their word, the provers and the ledger.
    pub(super) async fn make_rivals(&mut self) {
        while Instant::now() + LEASE < self.end {
            let builder = self.poster().await;
            let cut = self.cut_from(builder, Role::Sequencer);
            self.note(format!("{} is cut off from the sequencers", builder.name));
            sleep(LEASE.min(self.end.saturating_duration_since(Instant::now()))).await;
            drop(cut);
            sleep(BETWEEN_CUTS).await;
        }
    }

    fn cut_from(&self, builder: &Node, role: Role) -> Held<'a> {
        self.cluster.hold(|link, _| link.from == builder.name && link.reaches(role))
    }

    /// Any builder stands in if none posts.
    async fn poster(&mut self) -> &'a Node {
        let stand_in = self.any(&self.cluster.with_role(Role::Builder));
        self.cluster.poster().await.unwrap_or(stand_in)
    }
}
