//! Disks that are slow or nearly full on several replicas of a group at once.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};
use veil_faults::now_ms;
use veil_faults::record::{Action, Answer};
use veil_rpc::Role;

use super::Stage;
use crate::cluster::{Config, Stop};
use crate::world::Syncing;

const SLOW_SYNC: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// Under the reserve of one MiB. The least is soon filled by the log of a group that trades.
const BYTES_LEFT: std::ops::Range<u64> = 400_000..1_000_000;
/// For an election, and for the leader to hear of each disk.
const SETTLING: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Health {
    Well,
    Short,
    Down,
}

impl Stage<'_> {
    /// The group must find a leader while all its disks are slow.
    pub(super) async fn slow_all_disks(&mut self) -> Result<()> {
        let role = self.group();
        let (leader, replicas) = (self.leader(role).await, self.cluster.with_role(role));
        replicas.iter().for_each(|it| it.machine.set_syncing(Syncing::Takes(SLOW_SYNC)));
        leader.stop(Stop::Kill).await;
        let mut is_led = false;
        while !is_led && Instant::now() < self.end {
            sleep(LOOK_EVERY).await;
            let answers = self.cluster.leaderships(role).await;
            is_led = answers.iter().flatten().any(|it| it.leading.is_some());
        }
        replicas.iter().for_each(|it| it.machine.set_syncing(Syncing::NORMAL));
        leader.start().await;
        ensure!(is_led, "no {role} led while their disks were slow");
        Ok(())
    }

    /// The seed's digits in base three say how each sequencer fares. Trades must be taken just if most
    /// are well, also after a restart. One that fills its disk exits, which fails the run.
    pub(super) async fn mix_short_disks(&mut self) -> Result<()> {
        use Health::{Down, Short, Well};
        let (seed, sequencers) =
            (self.scene.schedule.seed, self.cluster.with_role(Role::Sequencer));
        let digit = |place| [Well, Short, Down][(seed / 3u64.pow(place) % 3) as usize];
        let mix = Vec::from_iter((0..sequencers.len() as u32).map(digit));
        for node in &sequencers {
            node.stop(Stop::Shutdown).await;
            if let Config::Sequencer(config, _) = &mut *node.config.lock() {
                config.reserves.disk_mib = 1;
            }
            node.start().await;
        }
        self.until(0.1).await;
        let mut running = Vec::new();
        for (node, health) in sequencers.iter().zip(&mix) {
            let left = self.rng.random_range(BYTES_LEFT);
            node.machine.limit_disk((*health == Short).then_some(left));
            match health {
                Down => node.stop(Stop::Kill).await,
                Well | Short => running.push(node),
            }
        }
        let before = self.has_receipts_until(0.5).await;
        if let Some(node) = running.choose(&mut self.rng) {
            node.stop(Stop::Kill).await;
            node.start().await;
        }
        let after = self.has_receipts_until(1.0).await;
        for (node, health) in sequencers.iter().zip(&mix) {
            node.machine.limit_disk(None);
            if *health == Down {
                node.start().await;
            }
        }
        let are_most_well = mix.iter().filter(|it| **it == Well).count() > mix.len() / 2;
        ensure!(
            [before, after] == [are_most_well; 2],
            "with {mix:?}, trades had receipts before a restart: {before}, and after it: {after}"
        );
        Ok(())
    }

    async fn has_receipts_until(&self, share: f64) -> bool {
        sleep(SETTLING).await;
        let since = now_ms();
        self.until(share).await;
        let requests = self.scene.traffic.requests().into_iter();
        let mut trades = requests.filter(|it| matches!(it.action, Action::Row(_)));
        trades.any(|it| matches!(it.answer, Answer::Receipt(_)) && it.answered_ms >= since)
    }
}
