//! Lost, old, damaged and full disks.

use std::fs;

use anyhow::Result;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::Stage;
use crate::Scenario;
use crate::cluster::{Held, Node, disk};

impl Stage<'_> {
    /// Half the time in the way that loses data under plain Raft: the victim holds the only other
    /// copy of what the leader acknowledged, and comes back while that leader is down.
    pub(super) async fn damage_disk(&mut self) -> Result<()> {
        let (role, leader_down) = (self.group(), self.rng.random_bool(0.5));
        let (leader, mut replicas) = (self.leader(role).await, self.cluster.with_role(role));
        let minority = replicas.len() / 2;
        replicas.retain(|node| !leader_down || node.name != leader.name);
        replicas.shuffle(&mut self.rng);
        let (victim, others) = (replicas[0], &replicas[1..]);
        let old_copy = victim.dir.join("old-data");
        if self.scenario == Scenario::OldDisk {
            let _still = victim.pause();
            self.until(0.02).await;
            disk::copy(&victim.data_dir(), &old_copy)?;
        }
        self.until(0.1).await;
        let behind = others.iter().take(if leader_down { minority } else { 0 });
        let behind: Held = behind.map(|node| self.cluster.cut_off(node)).collect();
        self.until(0.4).await;

        let _leader = leader_down.then(|| leader.kill());
        let killed = victim.kill();
        let damage = match self.scenario {
            Scenario::FlipBit => self.flip_bit(victim)?,
            Scenario::WipeDisk => disk::wipe(&victim.data_dir()).map(|()| "is wiped".into())?,
            _ => {
                disk::wipe(&victim.data_dir())?;
                disk::copy(&old_copy, &victim.data_dir()).map(|()| "is an old copy".into())?
            }
        };
        let leader = if leader_down { format!(", and {} is down", leader.name) } else { "".into() };
        self.note(format!("the disk of {} {damage}{leader}", victim.name));
        // What was on its way to the others is lost, or they would not be behind.
        let links = self.cluster.links.iter().filter(|link| leader_down && link.joins(role, role));
        links.for_each(|link| link.proxy.reset());
        drop((killed, behind));
        self.until(1.0).await;
        Ok(())
    }

    fn flip_bit(&mut self, victim: &Node) -> Result<String> {
        let within = if self.rng.random() { "raft/log/chunks" } else { "" };
        let place = disk::flip_bit(&victim.data_dir().join(within), &mut self.rng)?;
        Ok(format!("has a bit flipped in {place}"))
    }

    /// A replica may stop when a write fails. It is started once with the disk still full.
    pub(super) async fn fill_disk(&mut self) -> Result<()> {
        if !self.cluster.has_small_disks() {
            self.note("skipped, without the right to mount a tmpfs");
            return Ok(());
        }
        let role = self.group();
        let any = self.any(&self.cluster.with_role(role));
        let victim = if self.rng.random() { self.leader(role).await } else { any };
        let (_may_stop, ballast) = (victim.allow_stop(), victim.data_dir().join("ballast"));
        disk::fill(&ballast)?;
        self.note(format!("the disk of {} is full", victim.name));
        self.until(0.4).await;
        disk::fill(&ballast)?;
        victim.start();
        self.until(0.8).await;
        fs::remove_file(ballast)?;
        self.until(1.0).await;
        Ok(())
    }
}
