//! Builders that are lost or slow, that lose their disks, or that post side by side.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::RngExt;
use tokio::time::{Instant, sleep, sleep_until};
use veil_api::building::LEASE;
use veil_faults::now_ms;
use veil_faults::record::FaultKind;
use veil_rpc::Role;

use super::Stage;
use super::links::{Way, set_cut};
use crate::cluster::{Node, Stop};
use crate::world::{Image, Syncing};

/// Long enough for a builder that is heard again to learn that another posts.
const BETWEEN_CUTS: Duration = Duration::from_millis(500);

impl<'a> Stage<'a> {
    /// The one that posts stops, is paused, or is cut off from one role or from all.
    pub(super) async fn lose_builder(&mut self) -> Result<()> {
        let victim = self.poster().await;
        self.flurry().await?;
        let roles = [Role::Sequencer, Role::Ledger, Role::Prover];
        let cut_from = match self.rng.random_range(0..7) {
            role @ 0..3 => &roles[role..=role],
            3 => &roles[..],
            4 => {
                victim.set_paused(true).await;
                self.until(1.0).await;
                victim.set_paused(false).await;
                return Ok(());
            }
            how => {
                victim.stop(if how == 5 { Stop::Kill } else { Stop::PowerCut }).await;
                self.until(1.0).await;
                victim.start().await;
                return Ok(());
            }
        };
        self.cut_until(&self.ways_between(victim, cut_from), 1.0).await
    }

    /// All of them stop at once. Each comes back with an empty disk, an old one or a damaged one.
    pub(super) async fn damage_builders(&mut self) -> Result<()> {
        let builders = self.cluster.with_role(Role::Builder);
        let old_copies = Vec::from_iter(builders.iter().map(|it| it.machine.copy_disk()));
        self.until(0.4).await;
        self.flurry().await?;
        join_all(builders.iter().map(|builder| builder.stop(Stop::PowerCut))).await;
        let since = now_ms();
        for (builder, old_copy) in builders.iter().zip(old_copies) {
            let image = match self.rng.random_range(0..3) {
                0 => Image::empty(),
                1 => old_copy,
                _ => {
                    let mut image = builder.machine.copy_disk();
                    let place = image.flip_bit(&mut self.rng);
                    tracing::info!(place, "{} has a bit flipped", builder.machine.name());
                    image
                }
            };
            builder.machine.replace_disk(&image);
        }
        self.until(1.0).await;
        self.record(since, FaultKind::Closed);
        join_all(builders.iter().map(|builder| builder.start())).await;
        Ok(())
    }

    /// The one that posts is cut off from the sequencers alone, again and again. They name another
    /// while it still has their word, the provers and the ledger.
    pub(super) async fn make_rivals(&mut self) -> Result<()> {
        while Instant::now() < self.end {
            let victim = self.poster().await;
            let ways = self.ways_between(victim, &[Role::Sequencer]);
            self.flurry().await?;
            set_cut(&ways, true);
            sleep_until(self.end.min(Instant::now() + LEASE)).await;
            set_cut(&ways, false);
            sleep(BETWEEN_CUTS).await;
        }
        Ok(())
    }

    /// The one that posts runs for a tenth of the time, and its syncs take seconds or fail.
    pub(super) async fn slow_builder(&mut self) -> Result<()> {
        let victim = self.poster().await;
        let slow = Syncing::Takes(Duration::from_millis(self.rng.random_range(500..3000)));
        victim.machine.set_syncing(if self.rng.random() { slow } else { Syncing::Fails });
        let turn = Duration::from_millis(self.rng.random_range(20..200));
        while Instant::now() < self.end {
            victim.set_paused(true).await;
            sleep_until(self.end.min(Instant::now() + 9 * turn)).await;
            victim.set_paused(false).await;
            sleep(turn).await;
        }
        victim.machine.set_syncing(Syncing::NORMAL);
        Ok(())
    }

    fn ways_between(&self, builder: &Node, roles: &[Role]) -> Vec<Way> {
        let others = Vec::from_iter(roles.iter().flat_map(|role| self.machines(*role)));
        let joins = |one, other| one == builder.machine && others.contains(&other);
        self.ways(|from, to| joins(from, to) || joins(to, from))
    }

    /// Any builder stands in if none posts.
    async fn poster(&mut self) -> &'a Arc<Node> {
        let (stand_in, answers) = (self.any(Role::Builder), self.cluster.builder_statuses().await);
        let poster = answers.iter().position(|it| it.as_ref().is_some_and(|it| it.posts));
        poster.map_or(stand_in, |poster| self.cluster.with_role(Role::Builder)[poster])
    }
}
