//! Lost, old, damaged, failing, slow and full disks.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use rand::RngExt;
use rand::seq::SliceRandom;
use veil_rpc::Role;

use super::Stage;
use super::links::set_cut;
use crate::cluster::{Config, Node, Stop};
use crate::schedule::{Defect, Fault};
use crate::world::{Image, Syncing, network};

impl<'a> Stage<'a> {
    /// Half the time in the way that loses data under plain Raft: the victim holds the only other
    /// copy of what the leader acknowledged, and comes back while that leader is down.
    pub(super) async fn damage_disk(&mut self) -> Result<()> {
        let (role, leader_down) = (self.group(), self.rng.random_bool(0.5));
        let (leader, mut replicas) = (self.leader(role).await, self.cluster.with_role(role));
        let (minority, group) =
            (replicas.len() / 2, Vec::from_iter(replicas.iter().map(|it| it.machine)));
        replicas.retain(|node| !leader_down || node.machine != leader.machine);
        replicas.shuffle(&mut self.rng);
        let (victim, old_copy) = (replicas[0], replicas[0].machine.copy_disk());
        let behind = &replicas[1..=if leader_down { minority } else { 0 }];
        let cut =
            self.ways(|from, to| behind.iter().any(|it| it.machine == from || it.machine == to));
        set_cut(&cut, true);
        self.until(0.3).await;

        self.flurry().await?;
        if leader_down {
            leader.stop(Stop::Kill).await;
        }
        victim.stop(Stop::Kill).await;
        victim.machine.replace_disk(&self.damaged(victim, old_copy));
        // What was on its way to the others is lost, or they would not be behind.
        network::break_connections(
            |from, to| leader_down && group.contains(&from) && group.contains(&to),
            true,
        );
        set_cut(&cut, false);
        victim.start().await;
        if self.scene.schedule.plants(Defect::TrustedDisk) {
            self.cluster.trust_disk(victim).await;
        }
        self.until(1.0).await;
        if leader_down {
            leader.start().await;
        }
        Ok(())
    }

    fn damaged(&mut self, victim: &Node, old_copy: Image) -> Image {
        match self.fault {
            Fault::WipeDisk => Image::empty(),
            Fault::OldDisk => old_copy,
            _ => {
                let mut image = victim.machine.copy_disk();
                let place = image.flip_bit(&mut self.rng);
                tracing::info!(place, "{} has a bit flipped", victim.machine.name());
                image
            }
        }
    }

    /// Syncs fail, which must stop the replica, or take up to 3 s each.
    pub(super) async fn hamper_disk(&mut self) -> Result<()> {
        let (victim, fails) = (self.replica().await, self.fault == Fault::FailingDisk);
        let slow = Syncing::Takes(Duration::from_millis(self.rng.random_range(50..3000)));
        self.flurry().await?;
        *victim.may_exit.lock() = fails;
        victim.machine.set_syncing(if fails { Syncing::Fails } else { slow });
        self.until(1.0).await;
        victim.machine.set_syncing(Syncing::NORMAL);
        if fails {
            // The failed syncs' bytes are still in the cache, where they look sound.
            victim.stop(Stop::PowerCut).await;
            *victim.may_exit.lock() = false;
            victim.start().await;
        }
        Ok(())
    }

    /// One sequencer comes back short of disk for good, and the leader is killed, so it may be elected.
    pub(super) async fn take_room(&mut self) -> Result<()> {
        let victim = self.any(Role::Sequencer);
        victim.stop(Stop::Shutdown).await;
        if let Config::Sequencer(config, _) = &mut *victim.config.lock() {
            config.reserves.disk_mib = u64::MAX;
        }
        victim.start().await;
        self.until(0.6).await;
        let leader = self.leader(Role::Sequencer).await;
        leader.stop(Stop::Kill).await;
        self.until(1.0).await;
        leader.start().await;
        Ok(())
    }

    /// A replica starts afresh at another address. No other node's settings say so.
    pub(super) async fn move_replica(&mut self) -> Result<()> {
        let victim = self.replica().await;
        self.flurry().await?;
        victim.stop(Stop::Kill).await;
        victim.machine.replace_disk(&Image::empty());
        self.name_newcomers(victim)?;
        victim.move_to_next_port()?;
        victim.start().await;
        Ok(())
    }

    /// Nobody calls a new address first, so a folder from `veil cluster replace` names the members that were added.
    fn name_newcomers(&self, moving: &Node) -> Result<()> {
        let members = self.cluster.with_role(moving.role()).into_iter();
        let rosters = members.filter_map(|it| Some(it.config.lock().replica()?.1.roster()));
        let longest = rosters.max_by_key(Vec::len).unwrap_or_default();
        let mut config = moving.config.lock();
        let (_, group) = config.replica().context("only a replica can move")?;
        if let Some(added) = longest.get(group.members.len()..).filter(|it| !it.is_empty()) {
            group.set_roster(&[&group.roster(), added].concat())?;
        }
        Ok(())
    }

    /// Half the time a leader.
    async fn replica(&mut self) -> &'a Arc<Node> {
        let role = self.group();
        if self.rng.random() { self.leader(role).await } else { self.any(role) }
    }
}
