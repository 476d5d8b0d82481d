//! Plays each scenario of a schedule on a cluster, and notes what it did and when.

mod builders;
mod congestion;
mod disks;
mod exchange;
mod ledger;
mod mock_prover;
mod operating;
mod processes;
mod provers;
mod recovery;
mod upkeep;

use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tokio::time::{Instant, sleep_until};
use veil_rpc::Role;

use crate::cluster::{Cluster, Node, POLL};
use crate::files::now_ms;
use crate::record::{Fault, FaultKind};
use crate::schedule::{Episode, SLOW_CAPACITY};
use crate::{Scenario, Schedule, makers};

/// Longer than an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(2);

/// One scenario in progress.
struct Stage<'a> {
    cluster: &'a Cluster,
    scenario: Scenario,
    /// Whether it is its schedule's only one.
    alone: bool,
    /// The group that its faults go to, unless that is drawn.
    aim: Option<Role>,
    rng: StdRng,
    start: Instant,
    end: Instant,
    log: &'a Mutex<Vec<Fault>>,
    making: &'a makers::Log,
}

/// Waits for the episode's time, counted from `first_trade`, and plays it.
pub(crate) async fn play(
    cluster: &Cluster,
    episode: &Episode,
    schedule: &Schedule,
    first_trade: Instant,
    (log, making): (&Mutex<Vec<Fault>>, &makers::Log),
) -> Result<()> {
    let Episode { scenario, ref blocks, seed } = *episode;
    let at = |block| first_trade + cluster.genesis.block_time().mul_f64(block);
    let (start, end) = (at(blocks.start), at(blocks.end));
    // The lone trade comes after all other traffic, and the others last from start to end.
    use Scenario::{KillMakers, KillWallets, LoneTrade, RaceDevices};
    if matches!(scenario, LoneTrade | KillWallets | RaceDevices | KillMakers) {
        return Ok(());
    }
    sleep_until(start).await;
    let alone = schedule.episodes.len() == 1;
    // The sequencers' disks hold the orders, and an exchange has none.
    let aim = if scenario.needs_disks() {
        schedule.has_exchange().then_some(Role::Sequencer)
    } else {
        (schedule.has(KillWallets) || schedule.has(KillMakers)).then_some(Role::Exchange)
    };
    let mut stage = Stage {
        cluster,
        scenario,
        alone,
        aim,
        rng: StdRng::seed_from_u64(seed),
        start,
        end,
        log,
        making,
    };
    let since = now_ms();
    congestion::slow_path(cluster, scenario);
    stage.act().await.with_context(|| format!("cannot play {scenario}"))?;
    let overloads = scenario == Scenario::Overload || scenario.congests();
    let kind = if overloads { FaultKind::Overload } else { FaultKind::Fault };
    stage.record(since, kind, "from start to end");
    Ok(())
}

impl<'a> Stage<'a> {
    async fn act(&mut self) -> Result<()> {
        use Scenario::*;
        match self.scenario {
            KillLeader | PauseLeader | CutLeader | CutLeaderOneWay => self.lose_leaders().await,
            KillBeforeApply => self.kill_before_apply().await,
            DropReplies => self.drop_replies().await,
            LoseGateway => self.lose_gateway().await,
            KillExchange => self.kill_exchange().await,
            LoseLeaderUnderMatches => self.lose_leader_under_matches().await,
            LoseExchange => self.lose_exchange().await,
            MoveExchange => self.move_exchange().await?,
            RotateKey => self.rotate_receipt_key().await?,
            KillAll => self.kill_all().await?,
            WipeDisk | OldDisk | FlipBit => self.damage_disk().await?,
            SpreadDamage => self.spread_damage().await?,
            MissingMount => self.miss_mounts().await?,
            RestoreGroup => {
                let role = if self.rng.random() { Role::Sequencer } else { Role::Ledger };
                self.restore_group(role).await?;
            }
            RestoreUnderOrders => self.restore_group(Role::Sequencer).await?,
            RestartExchange => self.restart_exchange().await,
            Resize => self.resize().await?,
            LoseSequencers => self.lose_majority(Role::Sequencer).await?,
            LoseLedgers => self.lose_majority(Role::Ledger).await?,
            BackUp => self.back_up().await?,
            FullDisk => self.fill_disk().await?,
            ClockJump => self.jump_clocks().await?,
            CrashProvers => self.crash_provers().await,
            FrozenProver | WrongProof | LateProof => self.add_bad_prover().await?,
            CrashAggregator | StallAggregator | WrongGroup => self.add_bad_prover().await?,
            LoseBuilder => self.lose_builders().await,
            WipeBuilders => self.wipe_builders().await?,
            RivalBuilders => self.make_rivals().await,
            HalvePool => self.halve_pool().await,
            StopPool => self.stop_pool().await,
            Reorgs => self.reorganize().await?,
            SplitHeads => self.split_heads().await?,
            HalvePostLimit => self.halve_post_limit().await?,
            TinyPosts => self.cut_groups_small().await?,
            StallLedger => self.stall_ledger().await?,
            DryAccount => self.dry_account().await?,
            // The traffic does the work.
            Overload | SlowLink | SlowLog | LoneTrade | KillWallets | RaceDevices | KillMakers => {
                self.until(1.0).await
            }
        }
        Ok(())
    }

    /// Sleeps until this share of the episode has passed, so that a slow step delays no later one.
    async fn until(&self, share: f64) {
        sleep_until(self.start + (self.end - self.start).mul_f64(share)).await;
    }

    /// The sequencer's group twice as often as the ledger's.
    fn group(&mut self) -> Role {
        if let Some(role) = self.aim {
            return role;
        }
        if self.rng.random_ratio(2, 3) { Role::Sequencer } else { Role::Ledger }
    }

    fn any(&mut self, nodes: &[&'a Node]) -> &'a Node {
        nodes.choose(&mut self.rng).expect("every role has nodes")
    }

    /// Any replica stands in if another fault has left the group without a leader.
    async fn leader(&mut self, role: Role) -> &'a Node {
        let stand_in = self.any(&self.cluster.with_role(role));
        let asking = async {
            loop {
                match self.cluster.leader(role).await {
                    Some(leader) => return leader,
                    None => tokio::time::sleep(POLL).await,
                }
            }
        };
        tokio::time::timeout(LEADER_PATIENCE, asking).await.unwrap_or(stand_in)
    }

    fn note(&self, what: impl AsRef<str>) {
        self.record(now_ms(), FaultKind::Fault, what.as_ref());
    }

    fn record(&self, start_ms: u64, kind: FaultKind, what: &str) {
        let what = format!("{}: {what}", self.scenario);
        let capacity = self.scenario.congests().then_some(SLOW_CAPACITY);
        self.log.lock().push(Fault { start_ms, end_ms: now_ms(), kind, what, capacity });
    }
}
