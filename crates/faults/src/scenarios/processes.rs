//! Kills, pauses, cuts and clock jumps.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;
use veil_rpc::Role;

use super::Stage;
use crate::Scenario;
use crate::cluster::{CLOCK_FILE, Flow, Held, Link, Node};
use crate::files::now_ms;
use crate::record::FaultKind;

/// Shorter than a leader's lease, and long enough for a dozen trades.
const UNACKNOWLEDGED: Duration = Duration::from_millis(250);
const CLOCK_OFFSETS: [&str; 6] = ["+11m", "-11m", "+2d", "-2d", "+3y", "-3y"];

impl<'a> Stage<'a> {
    /// The leader and then its successor, half the time while the first is still gone.
    pub(super) async fn lose_leaders(&mut self) {
        let (role, both_at_once) = (self.group(), self.rng.random_bool(0.5));
        let leader = self.leader(role).await;
        let mut first = Some(self.lose(leader));
        self.until(0.4).await;
        first.take_if(|_| !both_at_once);
        self.until(0.5).await;
        let successor = self.leader(role).await;
        let _second = self.lose(successor);
        self.until(0.8).await;
        drop(first);
        self.until(1.0).await;
    }

    fn lose(&mut self, node: &'a Node) -> Held<'a> {
        let sends = |link: &Link, flow| {
            node.name == *if flow == Flow::Requests { &link.from } else { &link.to }
        };
        let touches = |link: &Link| link.from == node.name || link.to == node.name;
        let cluster = self.cluster;
        let (how, held) = match (self.scenario, self.rng.random_range(0..4)) {
            (Scenario::KillLeader, _) => ("is killed", node.kill()),
            (Scenario::PauseLeader, _) => ("is paused", node.pause()),
            (Scenario::CutLeader, 0 | 1) => ("is cut off", cluster.cut_off(node)),
            (Scenario::CutLeader, _) => {
                // An exchange's members agree through the sequencers.
                let group = if node.role == Role::Exchange { Role::Sequencer } else { node.role };
                let peers = |link: &Link, _| touches(link) && link.joins(node.role, group);
                ("is cut off from its group, but not from its clients", cluster.hold(peers))
            }
            (_, 0) => ("cannot send", cluster.hold(sends)),
            (_, 1) => {
                ("cannot hear", cluster.hold(|link, flow| touches(link) && !sends(link, flow)))
            }
            (_, 2) => ("cannot call", cluster.hold(|link, _| link.from == node.name)),
            _ => ("cannot be called", cluster.hold(|link, _| link.to == node.name)),
        };
        self.note(format!("{} {how}", node.name));
        held
    }

    /// Followers log entries that their leader never learns are committed.
    pub(super) async fn kill_before_apply(&mut self) {
        for end in [0.5, 1.0] {
            let leader = self.leader(Role::Sequencer).await;
            let deaf =
                self.cluster.hold(|link, flow| link.from == leader.name && flow == Flow::Replies);
            sleep(UNACKNOWLEDGED).await;
            let killed = leader.kill();
            drop(deaf);
            self.note(format!("{} is killed", leader.name));
            self.until(end - 0.2).await;
            drop(killed);
            self.until(end).await;
        }
    }

    /// Requests take effect, and their connections break before the replies arrive.
    pub(super) async fn drop_replies(&mut self) {
        for round in 1..=8 {
            let callees = [Role::Gateway, Role::Sequencer, Role::Ledger, Role::Exchange];
            let callees = &callees[..if self.aim.is_some() { 4 } else { 3 }];
            let callee = *callees.choose(&mut self.rng).expect("there are roles");
            let picked = |link: &Link| link.reaches(callee) && !link.joins(callee, callee);
            let held = self.cluster.hold(|link, flow| picked(link) && flow == Flow::Replies);
            sleep(Duration::from_millis(self.rng.random_range(100..1500))).await;
            self.cluster
                .links
                .iter()
                .filter(|link| picked(link))
                .for_each(|link| link.proxy.reset());
            drop(held);
            self.note(format!("replies of every {callee} are lost"));
            self.until(f64::from(round) / 8.0).await;
        }
    }

    /// A gateway that is paused or cut off later passes on copies that clients have resent since.
    pub(super) async fn lose_gateway(&mut self) {
        for (gateway, end) in self.cluster.with_role(Role::Gateway).into_iter().zip([0.5, 1.0]) {
            let (how, _held) = match self.rng.random_range(0..3) {
                0 => ("killed", gateway.kill()),
                1 => ("paused", gateway.pause()),
                _ => (
                    "cut off from the sequencers",
                    self.cluster.hold(|link, _| link.from == gateway.name),
                ),
            };
            self.note(format!("{} is {how}", gateway.name));
            self.until(end).await;
        }
    }

    /// Every node at one instant, with its machine's memory. They come back one by one, in any order.
    pub(super) async fn kill_all(&mut self) -> Result<()> {
        let frozen: Held = self.cluster.nodes.iter().map(Node::pause).collect();
        let memos = Vec::from_iter(self.cluster.nodes.iter().filter_map(Node::memo));
        let mut killed: Vec<_> = self.cluster.nodes.iter().map(Node::kill).collect();
        drop(frozen);
        killed.shuffle(&mut self.rng);
        memos.iter().try_for_each(std::fs::remove_file)?;
        self.record(now_ms(), FaultKind::PowerCut, &format!("{} memos are erased", memos.len()));
        let count = killed.len() as f64;
        for (node, turn) in killed.into_iter().zip(1..) {
            self.until(0.5 + 0.5 * f64::from(turn) / count).await;
            drop(node);
        }
        Ok(())
    }

    /// Each node's wall clock goes its own way, and stays there. A restart then redoes handshakes.
    pub(super) async fn jump_clocks(&mut self) -> Result<()> {
        if self.cluster.nodes.iter().any(|node| node.env.is_empty()) {
            self.note("skipped, without libfaketime");
            return Ok(());
        }
        for end in [0.5, 1.0] {
            for node in &self.cluster.nodes {
                let offset = CLOCK_OFFSETS.choose(&mut self.rng).expect("there are offsets");
                veil_disk::durable::write(&node.dir.join(CLOCK_FILE), offset.as_bytes())?;
                self.note(format!("{} is at {offset}", node.name));
            }
            self.until(end - 0.25).await;
            let role = self.group();
            drop(self.leader(role).await.kill());
            self.until(end).await;
        }
        Ok(())
    }
}
