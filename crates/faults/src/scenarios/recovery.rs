//! Faults of disks that reach a whole group, and what the manual has an operator do about them.

use std::path::Path;
use std::{fs, io};

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep};
use veil_api::gateway::GatewayClient;
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Held, Node, POLL, disk};
use crate::files::now_ms;
use crate::record::FaultKind;

/// Longer than admission may take to close.
const BLOCKS_ON_BACKUP: u32 = 7;

impl Stage<'_> {
    /// The followers are emptied one at a time, so each can only copy from members that run.
    pub(super) async fn spread_damage(&mut self) -> Result<()> {
        let role = self.group();
        let leader = self.leader(role).await;
        let (_may_stop, still) = (leader.allow_stop(), leader.pause());
        // Shorter than an election, and long enough for the signal.
        sleep(POLL).await;
        let place = disk::flip_bit(&leader.data_dir(), &mut self.rng)?;
        drop(still);
        self.note(format!("{} has a bit flipped in {place}", leader.name));
        let group = self.cluster.with_role(role);
        for follower in group.iter().filter(|node| node.name != leader.name) {
            let killed = follower.kill();
            disk::wipe(&follower.data_dir())?;
            drop(killed);
            self.note(format!("the disk of {} is wiped", follower.name));
            self.until_true("the group is whole again", async || {
                leader.start();
                self.take_part(&group).await
            })
            .await?;
        }
        drop(leader.kill());
        self.until(1.0).await;
        Ok(())
    }

    /// After a power cut, each member starts once before the disk of its log is mounted. They do so one
    /// at a time, as a group whose disks are all empty takes itself for a new one.
    pub(super) async fn miss_mounts(&mut self) -> Result<()> {
        let group = self.cluster.with_role(self.group());
        let mut killed: Vec<_> = group.iter().map(|node| node.kill()).collect();
        for (node, turn) in group.iter().zip(1..) {
            let (data, mounted) = (node.data_dir(), node.dir.join("mounted-data"));
            // A ledger's archive has a disk of its own, which is there.
            let move_all_but_archive = |from: &Path, to: &Path| {
                fs::rename(from, to)?;
                fs::create_dir(from)?;
                match node.role {
                    Role::Ledger => fs::rename(to.join("archive"), from.join("archive")),
                    _ => Ok(()),
                }
            };
            move_all_but_archive(&data, &mounted)?;
            let may_stop = node.allow_stop();
            drop(killed.remove(0));
            self.note(format!("{} starts before its disk is mounted", node.name));
            self.until(0.8 * f64::from(turn) / group.len() as f64).await;
            killed.push(node.kill());
            drop(may_stop);
            move_all_but_archive(&data, &node.dir.join("unmounted-data"))?;
            disk::copy(&mounted, &data)?;
        }
        drop(killed);
        self.until(1.0).await;
        Ok(())
    }

    /// The whole group runs on backups for a while, and is then started on its latest data.
    pub(super) async fn restore_group(&mut self, role: Role) -> Result<()> {
        let group = self.cluster.with_role(role);
        back_up(&group).await?;
        // No node could tell a backup from the latest data while nothing has settled since.
        self.until(0.1).await;
        let gateways = GatewayClient::new(&self.cluster.direct_urls(Role::Gateway))?;
        let mut sealed = None;
        self.until_true("a batch that the backups lack is final", async || {
            let Ok(status) = gateways.status().await else { return false };
            status.batches.finalized > *sealed.get_or_insert(status.batches.sealed)
        })
        .await?;

        let since = now_ms();
        restart_on(&group, "backup", "latest-data")?;
        sleep(self.cluster.genesis.block_time() * BLOCKS_ON_BACKUP).await;
        self.record(since, FaultKind::Closed, &format!("every {role} runs on a backup"));
        restart_on(&group, "latest-data", "restored-data")?;
        if role == Role::Ledger {
            self.record(since, FaultKind::Rewound, "the ledger has lost its latest blocks");
        }
        Ok(())
    }

    async fn take_part(&self, group: &[&Node]) -> bool {
        for node in group {
            if self.cluster.status(node).await.is_none_or(|it| it.waiting_for.is_some()) {
                return false;
            }
        }
        true
    }

    async fn until_true(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
        let given_up = Instant::now() + self.cluster.patience();
        while !holds().await {
            ensure!(Instant::now() < given_up, "it is never true that {what}");
            sleep(POLL).await;
        }
        Ok(())
    }
}

async fn back_up(group: &[&Node]) -> Result<()> {
    for node in group {
        let _still = node.pause();
        sleep(POLL).await;
        disk::copy(&node.data_dir(), &node.dir.join("backup"))?;
    }
    Ok(())
}

/// Restarts every member on its folder `next`, and keeps the data that it had in `aside`.
fn restart_on(group: &[&Node], next: &str, aside: &str) -> io::Result<()> {
    let _killed: Held = group.iter().map(|node| node.kill()).collect();
    group.iter().try_for_each(|node| {
        fs::rename(node.data_dir(), node.dir.join(aside))?;
        fs::rename(node.dir.join(next), node.data_dir())
    })
}
