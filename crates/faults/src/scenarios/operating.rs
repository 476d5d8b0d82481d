//! What an operator does to the replicated groups while they trade: resizes, backups and recoveries.
//!
//! Other faults may interrupt a command. The manual says that each can be run again, so it is.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use rand::RngExt;
use tokio::time::{Instant, sleep, timeout};
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Held, Node, POLL, disk};
use crate::files::now_ms;
use crate::record::FaultKind;

/// With two, a group keeps an odd number of members.
const NEWCOMERS: usize = 2;
const INTERRUPTIONS: usize = 4;

impl Stage<'_> {
    /// The newcomers have no proxies and meet no other scenario, so they are the ones that leave.
    pub(super) async fn resize(&mut self) -> Result<()> {
        let role = self.group();
        let founders = self.cluster.with_role(role).len();
        let newcomers = self.add_replicas(role).await?;
        newcomers.iter().for_each(Node::start);
        self.note(format!("{NEWCOMERS} replicas of the {role} are added"));

        sleep(Duration::from_millis(self.rng.random_range(0..4000))).await;
        drop(newcomers[0].kill());
        self.note(format!("{} is restarted", newcomers[0].name));
        self.await_voters(role, founders + NEWCOMERS).await?;

        newcomers.iter().for_each(Node::expect_stop);
        let names = newcomers.iter().map(|node| node.name.as_str());
        let words = ["cluster", "remove"].into_iter().chain(names).chain(["--dir"]);
        self.operate_until_done(&Vec::from_iter(words)).await?;
        self.await_voters(role, founders).await?;
        for node in newcomers {
            let troubles = node.finish().troubles;
            ensure!(troubles.is_empty(), "{}: {}", node.name, troubles.join("; "));
        }
        Ok(())
    }

    async fn add_replicas(&self, role: Role) -> Result<Vec<Node>> {
        let founders = self.cluster.direct_urls(role);
        let (host, _) = founders[0].address().rsplit_once(':').context("an address has a port")?;
        // A dead node's port looks free, so these are far from all that the cluster has.
        let addresses = (20_000..32_000).step_by(10).map(|port| format!("{host}:{port}"));
        let free = addresses.filter(|address| TcpListener::bind(address).is_ok());
        let lines = free.take(NEWCOMERS).map(|address| format!("{role} {address}\n"));
        let hosts = self.cluster.beside("more-hosts");
        fs::write(&hosts, String::from_iter(lines))?;
        let hosts = hosts.to_string_lossy();
        self.operate_until_done(&["cluster", "add", "--hosts", &hosts, "--dir"]).await?;
        self.cluster.added_nodes()
    }

    async fn await_voters(&self, role: Role, count: usize) -> Result<()> {
        let deadline = Instant::now() + self.cluster.patience();
        loop {
            let founders = self.cluster.with_role(role).into_iter();
            let statuses = join_all(founders.map(|node| self.cluster.status(node))).await;
            if statuses
                .into_iter()
                .all(|status| status.and_then(|status| status.voters) == Some(count))
            {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "the {role} never had {count} voters");
            sleep(POLL).await;
        }
    }

    /// Backups follow each other into one place, and those that outlast a drawn time are killed.
    pub(super) async fn back_up(&mut self) -> Result<()> {
        let place = self.cluster.beside("backup").display().to_string();
        let back_up = ["cluster", "backup", "--to", &place, "--dir"];
        while Instant::now() < self.end {
            let lifetime = self.lifetime();
            let _ =
                tokio::join!(timeout(lifetime, self.cluster.operate(&back_up)), sleep(lifetime));
        }
        self.operate_until_done(&back_up).await?;

        // A restore reads and checks all of a backup before it refuses to touch a running cluster.
        let restore = ["cluster", "restore", "--from", &place, "--dir"];
        let refusal = self.cluster.operate(&restore).await.err();
        let refusal = refusal.context("a running cluster was restored")?;
        ensure!(refusal.to_string().contains("The backup is whole"), refusal);
        self.note("the last backup is whole");
        Ok(())
    }

    /// The leader is the one that is kept, as only it is sure to have every commit.
    pub(super) async fn lose_majority(&mut self, role: Role) -> Result<()> {
        let (kept, since) = (self.leader(role).await, now_ms());
        let mut lost = self.cluster.with_role(role);
        lost.retain(|node| node.name != kept.name);
        let memos = Vec::from_iter(lost.iter().filter_map(|node| node.memo()));
        let killed: Held = lost.iter().map(|node| node.kill()).collect();
        memos.iter().try_for_each(fs::remove_file)?;
        lost.iter().try_for_each(|node| disk::wipe(&node.data_dir()))?;
        self.note(format!("every {role} but {} has lost its disk", kept.name));

        let recover = ["cluster", "recover", "--keep", &kept.name, "--yes", "--dir"];
        let _ = timeout(self.lifetime(), self.cluster.operate(&recover)).await;
        drop(killed);
        for _ in 0..INTERRUPTIONS {
            let _ = timeout(self.lifetime(), self.cluster.operate(&recover)).await;
        }
        self.operate_until_done(&recover).await?;
        if role == Role::Sequencer {
            self.record(since, FaultKind::Recovered, "the sequencers go on from one disk");
        }
        Ok(())
    }

    /// How long a command runs before it is killed.
    fn lifetime(&mut self) -> Duration {
        Duration::from_millis(self.rng.random_range(0..1500))
    }

    async fn operate_until_done(&self, words: &[&str]) -> Result<()> {
        let deadline = Instant::now() + self.cluster.patience();
        loop {
            match self.cluster.operate(words).await {
                Err(_) if !self.alone && Instant::now() < deadline => sleep(POLL).await,
                outcome => return outcome,
            }
        }
    }
}
