//! Plays each fault of a schedule on a cluster, and notes when the cluster was not healthy.

mod builders;
mod disks;
mod group_disks;
mod ledger;
mod links;
mod processes;
mod resizing;
mod slow_leader;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep, sleep_until};
use veil_faults::now_ms;
use veil_faults::record::{self, FaultKind};
use veil_rpc::Role;

use crate::cluster::{Cluster, Node, Stop};
use crate::schedule::{BURST_AFTER_STORM, CALM, Episode, Fault, Schedule};
pub use crate::traffic::SLOW_CAPACITY;
use crate::traffic::Traffic;

/// The trades that are sent just before a blow.
const FLURRY: u32 = 4;
/// The time for a resize to end once every other fault has, and its own time in the schedule is over.
const RESIZE_AFTER_STORM: Duration = Duration::from_secs(6);
/// A node takes a forgotten connection for a slow one for this long, so that fault outlasts its record.
const UNNOTICED_MS: u64 = 5000;

/// What all the faults of a run share.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub schedule: &'a Schedule,
    pub cluster: &'a Cluster,
    pub traffic: &'a Arc<Traffic>,
    /// Of the first trade.
    pub start: Instant,
    pub log: &'a Mutex<Vec<record::Fault>>,
}

/// One fault in progress.
struct Stage<'a> {
    scene: Scene<'a>,
    cluster: &'a Cluster,
    fault: Fault,
    rng: StdRng,
    start: Instant,
    end: Instant,
}

impl Scene<'_> {
    pub async fn play(self, Episode { fault, time, seed }: &Episode) -> Result<()> {
        let (start, end) = (self.start + time.start, self.start + time.end);
        let (cluster, rng) = (self.cluster, StdRng::seed_from_u64(*seed));
        let mut stage = Stage { scene: self, cluster, fault: *fault, rng, start, end };
        sleep_until(start).await;
        tracing::info!("{fault} begins");
        let since = now_ms();
        stage.act().await.with_context(|| format!("cannot play {fault}"))?;
        stage.record(
            since,
            if *fault == Fault::Burst { FaultKind::Overload } else { FaultKind::Fault },
        );
        tracing::info!("{fault} ends");
        if let Some(burst) = self.schedule.burst().filter(|_| *fault != Fault::Burst) {
            let late = (self.start.elapsed() + BURST_AFTER_STORM).saturating_sub(burst.end);
            let mut overrun = self.traffic.overrun.lock();
            *overrun = late.max(*overrun);
        } else if *fault == Fault::Resize {
            self.allow_for_resize()?;
        }
        Ok(())
    }

    /// A resize waits for every member, so it may outlast the storm. The calm then begins that much later.
    fn allow_for_resize(&self) -> Result<()> {
        let late = (self.start.elapsed() + CALM).saturating_sub(self.schedule.trading_time());
        *self.traffic.overrun.lock() = late;
        let log = self.log.lock();
        let (resize, others) = log.split_last().context("the resize is on record")?;
        // An episode that closes the cluster records that time too.
        let ended = log.iter().filter(|it| !matches!(it.kind, FaultKind::Closed)).count();
        let is_last = ended == self.schedule.episodes.len();
        let forgetting = Fault::ForgetConnections.to_string();
        let ends =
            others.iter().map(|it| it.end_ms + UNNOTICED_MS * u64::from(it.what == forgetting));
        let after_others = ends.map(|end_ms| resize.end_ms.saturating_sub(end_ms)).min();
        let took = after_others.map_or(late, |ms| late.min(Duration::from_millis(ms)));
        ensure!(!is_last || took <= RESIZE_AFTER_STORM, "a resize outlasted the storm by {took:?}");
        Ok(())
    }
}

impl<'a> Stage<'a> {
    async fn act(&mut self) -> Result<()> {
        match self.fault {
            Fault::KillLeader => self.lose_leader(Stop::Kill).await,
            Fault::SilenceLeader => self.lose_leader(Stop::PowerCut).await,
            Fault::Kill => self.stop_in_turn(Stop::Kill).await,
            Fault::Restart => self.stop_in_turn(Stop::Shutdown).await,
            Fault::PowerCut => self.stop_in_turn(Stop::PowerCut).await,
            Fault::Pause => {
                let victim = self.victim().await;
                self.pause(victim).await
            }
            Fault::HangGateway => {
                let victim = self.any(Role::Gateway);
                self.pause(victim).await
            }
            Fault::KillAll => self.stop_all(Stop::Kill).await,
            Fault::PowerCutAll => self.stop_all(Stop::PowerCut).await,
            Fault::ClockJump => self.jump_clocks().await,
            Fault::StopProvers => self.stop_provers().await,
            Fault::LyingProver => self.corrupt_prover().await,
            Fault::LoseBuilder => self.lose_builder().await,
            Fault::DamageBuilders => self.damage_builders().await,
            Fault::RivalBuilders => self.make_rivals().await,
            Fault::SlowBuilder => self.slow_builder().await,
            Fault::Isolate => self.isolate().await,
            Fault::CutLinks => self.cut_links().await,
            Fault::ResetConnections => self.break_connections(true).await,
            Fault::ForgetConnections => self.break_connections(false).await,
            Fault::SlowLinks => self.slow_links().await,
            Fault::Flood => self.flood().await,
            Fault::SlowLeader => self.slow_leader().await,
            Fault::Burst => self.congest().await,
            Fault::WipeDisk | Fault::OldDisk | Fault::FlipBit => self.damage_disk().await,
            Fault::FailingDisk | Fault::SlowDisk => self.hamper_disk().await,
            Fault::NoRoom => self.take_room().await,
            Fault::SlowDisks => self.slow_all_disks().await,
            Fault::ShortDisks => self.mix_short_disks().await,
            Fault::Move => self.move_replica().await,
            Fault::Resize => self.resize().await,
            Fault::Reorgs => self.reorganize().await,
            Fault::StallLedger => self.stall_ledger().await,
            Fault::SmallPosts => self.shrink_posts().await,
        }
    }

    /// Sleeps until this share of the episode has passed, so that a slow step delays no later one.
    async fn until(&self, share: f64) {
        sleep_until(self.start + (self.end - self.start).mul_f64(share)).await;
    }

    /// Sends a few trades, and returns while they are at some step of their way.
    async fn flurry(&mut self) -> Result<()> {
        let way = Duration::from_millis(4) + 6 * self.scene.schedule.latency;
        for _ in 0..FLURRY {
            self.scene.traffic.trade()?;
            sleep(way.mul_f64(self.rng.random()) / FLURRY * 2).await;
        }
        Ok(())
    }

    /// The sequencer's group twice as often as the ledger's.
    fn group(&mut self) -> Role {
        if self.rng.random_ratio(2, 3) { Role::Sequencer } else { Role::Ledger }
    }

    fn any(&mut self, role: Role) -> &'a Arc<Node> {
        self.cluster.with_role(role).choose(&mut self.rng).expect("every role has nodes")
    }

    /// Any replica stands in if the group has no leader.
    async fn leader(&mut self, role: Role) -> &'a Arc<Node> {
        let replicas = self.cluster.with_role(role);
        let (stand_in, answers) = (self.any(role), self.cluster.leaderships(role).await);
        let leader = answers.iter().position(|it| it.is_some_and(|it| it.leading.is_some()));
        leader.map_or(stand_in, |leader| replicas[leader])
    }

    /// A leader more often than not, and otherwise any node.
    async fn victim(&mut self) -> &'a Arc<Node> {
        if self.rng.random_ratio(2, 5) {
            return self.cluster.nodes.choose(&mut self.rng).expect("there are nodes");
        }
        let role = self.group();
        self.leader(role).await
    }

    fn record(&self, start_ms: u64, kind: FaultKind) {
        let (what, end_ms) = (self.fault.to_string(), now_ms());
        let capacity = (self.fault == Fault::Burst).then_some(SLOW_CAPACITY);
        self.scene.log.lock().push(record::Fault { start_ms, end_ms, kind, what, capacity });
    }
}
