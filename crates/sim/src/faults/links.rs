//! Partitions, broken connections and slow links.

use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use tokio::time::sleep;
use veil_rpc::Role;

use super::Stage;
use crate::cluster::Stop;
use crate::traffic::SLOW_BYTES_PER_S;
use crate::world::Machine;
use crate::world::network::{self, Capacity};

/// 30,000 trades a second, for 60 ms.
const FLOOD_WAVES: u32 = 12;
const WAVE_TRADES: u32 = 150;

/// The way from one machine to another.
pub(super) type Way = (Machine, Machine);

pub(super) fn set_cut(ways: &[Way], is_cut: bool) {
    ways.iter().for_each(|(from, to)| network::set_cut(*from, *to, is_cut));
}

impl Stage<'_> {
    /// Among the nodes and the clients.
    pub(super) fn ways(&self, mut picks: impl FnMut(Machine, Machine) -> bool) -> Vec<Way> {
        let nodes = self.cluster.nodes.iter().map(|node| node.machine);
        let machines: Vec<_> = nodes.chain([Machine::OUTSIDE]).collect();
        let all = machines.iter().flat_map(|from| machines.iter().map(|to| (*from, *to)));
        all.filter(|(from, to)| from != to && picks(*from, *to)).collect()
    }

    pub(super) fn machines(&self, role: Role) -> Vec<Machine> {
        self.cluster.with_role(role).into_iter().map(|node| node.machine).collect()
    }

    /// A node cannot send, or hear, or either. That holds for everyone, or only for its own group.
    pub(super) async fn isolate(&mut self) -> Result<()> {
        let victim = self.victim().await;
        let (group, only_group) = (self.machines(victim.role()), self.rng.random_ratio(1, 3));
        let (mute, deaf) =
            [(true, true), (true, false), (false, true)][self.rng.random_range(0..3)];
        let ways = self.ways(|from, to| {
            let touches = mute && from == victim.machine || deaf && to == victim.machine;
            touches && (!only_group || group.contains(&from) && group.contains(&to))
        });
        self.cut_until(&ways, 1.0).await
    }

    /// A third of all ways, drawn afresh three times. So A may reach B and B reach C, but A not C.
    pub(super) async fn cut_links(&mut self) -> Result<()> {
        for share in [0.3, 0.6, 1.0] {
            let mut ways = self.ways(|_, _| true);
            ways.retain(|_| self.rng.random_ratio(1, 3));
            self.cut_until(&ways, share).await?;
        }
        Ok(())
    }

    pub(super) async fn cut_until(&mut self, ways: &[Way], share: f64) -> Result<()> {
        self.flurry().await?;
        set_cut(ways, true);
        self.until(share).await;
        set_cut(ways, false);
        Ok(())
    }

    /// Half of all connections, four times.
    pub(super) async fn break_connections(&mut self, is_announced: bool) -> Result<()> {
        for round in 1..=4 {
            self.flurry().await?;
            network::break_connections(|_, _| self.rng.random(), is_announced);
            self.until(f64::from(round) / 4.0).await;
        }
        Ok(())
    }

    /// Every link, or those of one node.
    pub(super) async fn slow_links(&mut self) -> Result<()> {
        let (victim, all) = (self.victim().await.machine, self.rng.random());
        let ways = self.ways(|from, to| all || from == victim || to == victim);
        self.slow_down(&ways, 1);
        self.flurry().await?;
        self.until(1.0).await;
        ways.iter().for_each(|(from, to)| network::set_capacity(*from, *to, Capacity::GIGABIT));
        Ok(())
    }

    /// So many trades at once that gateways send them to the followers too. One gateway cannot reach
    /// one of the sequencers, and a node is killed in the middle.
    pub(super) async fn flood(&mut self) -> Result<()> {
        let cut = [(self.any(Role::Gateway).machine, self.any(Role::Sequencer).machine)];
        let (victim, fatal) =
            (self.victim().await, self.rng.random_range(FLOOD_WAVES / 2..FLOOD_WAVES));
        set_cut(&cut, true);
        for wave in 0..FLOOD_WAVES {
            (0..WAVE_TRADES).try_for_each(|_| self.scene.traffic.trade())?;
            sleep(Duration::from_millis(5)).await;
            if wave == fatal {
                victim.stop(Stop::Kill).await;
            }
        }
        self.until(1.0).await;
        set_cut(&cut, false);
        victim.start().await;
        Ok(())
    }

    /// Slows the receipt path for the rest of the run. The traffic then overloads it.
    pub(super) async fn congest(&mut self) -> Result<()> {
        let (sequencers, gateways) = (self.machines(Role::Sequencer), self.machines(Role::Gateway));
        let (others, sharing) = if self.rng.random() { (&sequencers, 1) } else { (&gateways, 2) };
        let joins = |one, other| sequencers.contains(&one) && others.contains(&other);
        self.slow_down(&self.ways(|from, to| joins(from, to) || joins(to, from)), sharing);
        self.until(1.0).await;
        self.end += *self.scene.traffic.overrun.lock();
        self.until(1.0).await;
        Ok(())
    }

    /// Gives each of `ways` an equal part of half a megabit, as if this many shared it.
    pub(super) fn slow_down(&mut self, ways: &[Way], sharing: u32) {
        let queue = Duration::from_millis(self.rng.random_range(50..=1000));
        let capacity = Capacity { bytes_per_s: SLOW_BYTES_PER_S / sharing, queue };
        tracing::info!(?capacity, "{} ways are slow", ways.len());
        ways.iter().for_each(|(from, to)| network::set_capacity(*from, *to, capacity));
    }
}
