//! A leader that is alive but slow must hand over, once.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use tokio::time::{Instant, sleep};
use veil_rpc::Role;

use super::Stage;
use crate::cluster::Node;
use crate::world::Syncing;
use crate::world::network::{self, Capacity};

const LOOK_EVERY: Duration = Duration::from_millis(200);

impl Stage<'_> {
    /// Its cores, its disk or its links are slow. Only a sequencer has the traffic to fill a link.
    pub(super) async fn slow_leader(&mut self) -> Result<()> {
        let kind = self.rng.random_range(0..3);
        let role = if kind == 2 { Role::Sequencer } else { self.group() };
        let leader = self.leader(role).await;
        let ways = self.ways(|from, to| from == leader.machine || to == leader.machine);
        match kind {
            0 => {}
            1 => leader.machine.set_syncing(Syncing::Takes(Duration::from_millis(800))),
            _ => self.slow_down(&ways, 2),
        }
        let (leaders, ()) = tokio::join!(self.leaders_until_the_end(role), async {
            if kind == 0 {
                self.starve(leader).await;
            }
        });
        leader.machine.set_syncing(Syncing::NORMAL);
        ways.iter().for_each(|(from, to)| network::set_capacity(*from, *to, Capacity::GIGABIT));
        let slow = self.cluster.with_role(role).iter().position(|it| it.machine == leader.machine);
        let others = leaders.iter().skip_while(|it| Some(**it) == slow).count();
        ensure!(
            others == 1,
            "{role} {slow:?} was slow in way {kind}, and the leaders were {leaders:?}"
        );
        Ok(())
    }

    /// It runs for a third of the time, in spells that are too short to be taken for its death.
    async fn starve(&self, node: &Node) {
        while Instant::now() < self.end {
            for (paused, millis) in [(true, 40), (false, 20)] {
                node.set_paused(paused).await;
                sleep(Duration::from_millis(millis)).await;
            }
        }
    }

    async fn leaders_until_the_end(&self, role: Role) -> Vec<usize> {
        let mut leaders = Vec::new();
        while Instant::now() < self.end {
            let answers = self.cluster.leaderships(role).await;
            leaders.extend(answers.iter().position(|it| it.is_some_and(|it| it.leading.is_some())));
            sleep(LOOK_EVERY).await;
        }
        leaders.dedup();
        leaders
    }
}
