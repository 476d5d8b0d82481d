//! Kills, power cuts, pauses, clock jumps and bad provers.

use anyhow::Result;
use futures::future::join_all;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use veil_faults::now_ms;
use veil_faults::record::FaultKind;
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Config, Node, Stop};

const DAY_S: i64 = 24 * 3600;
const SKEWS_S: [i64; 7] =
    [660, -660, 2 * DAY_S, -2 * DAY_S, 999 * DAY_S, -999 * DAY_S, -20_000 * DAY_S];

impl Stage<'_> {
    pub(super) async fn lose_leader(&mut self, how: Stop) -> Result<()> {
        let leader = self.leader(Role::Sequencer).await;
        self.flurry().await?;
        leader.stop(how).await;
        self.until(1.0).await;
        leader.start().await;
        Ok(())
    }

    /// Up to three victims, one after another. Each is back at once, or stays down for its share.
    pub(super) async fn stop_in_turn(&mut self, how: Stop) -> Result<()> {
        let turns = self.rng.random_range(1..=3);
        for turn in 0..turns {
            self.until(f64::from(turn) / f64::from(turns)).await;
            let victim = self.victim().await;
            self.flurry().await?;
            victim.stop(how).await;
            if self.rng.random_ratio(2, 3) {
                let share = self.rng.random_range(0.0..1.0);
                self.until((f64::from(turn) + share) / f64::from(turns)).await;
            }
            victim.start().await;
        }
        Ok(())
    }

    pub(super) async fn pause(&mut self, victim: &Node) -> Result<()> {
        self.flurry().await?;
        victim.set_paused(true).await;
        let share = self.rng.random_range(0.05..1.0);
        self.until(share).await;
        // It wakes to a backlog, while it may still believe that it leads.
        self.flurry().await?;
        victim.set_paused(false).await;
        Ok(())
    }

    /// Every node at one instant. They come back one by one, in any order.
    pub(super) async fn stop_all(&mut self, how: Stop) -> Result<()> {
        self.flurry().await?;
        let mut nodes: Vec<_> = self.cluster.nodes.iter().collect();
        join_all(nodes.iter().map(|node| node.stop(how))).await;
        nodes.shuffle(&mut self.rng);
        for (node, turn) in nodes.iter().zip(1..) {
            self.until(f64::from(turn) / nodes.len() as f64).await;
            node.start().await;
        }
        Ok(())
    }

    /// Each node's wall clock goes its own way, and stays there. A restart then redoes handshakes.
    pub(super) async fn jump_clocks(&mut self) -> Result<()> {
        for share in [0.3, 0.6] {
            self.flurry().await?;
            for node in &self.cluster.nodes {
                node.machine.set_clock(*SKEWS_S.choose(&mut self.rng).expect("there are skews"));
            }
            self.until(share).await;
        }
        let victim = self.victim().await;
        victim.stop(Stop::Kill).await;
        victim.start().await;
        Ok(())
    }

    pub(super) async fn stop_provers(&mut self) -> Result<()> {
        let provers = self.cluster.with_role(Role::Prover);
        let how = if self.rng.random() { Stop::Kill } else { Stop::PowerCut };
        join_all(provers.iter().map(|prover| prover.stop(how))).await;
        let since = now_ms();
        self.until(1.0).await;
        self.record(since, FaultKind::Closed);
        join_all(provers.iter().map(|prover| prover.start())).await;
        Ok(())
    }

    pub(super) async fn corrupt_prover(&mut self) -> Result<()> {
        let (prover, mut other) = (self.any(Role::Prover), veil_stand_in::LIAR);
        for share in [0.0, 1.0] {
            self.until(share).await;
            prover.stop(Stop::Kill).await;
            if let Config::Prover(_, engine) = &mut *prover.config.lock() {
                std::mem::swap(engine, &mut other);
            }
            prover.start().await;
        }
        Ok(())
    }
}
