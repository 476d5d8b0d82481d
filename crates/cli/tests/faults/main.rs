//! A quick set of fault schedules. `veil-faults run` plays the long campaign.

mod defects;

use std::path::Path;
use std::sync::Mutex;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;
use veil_faults::Scenario::*;
use veil_faults::campaign::Outcome;
use veil_faults::{Options, Promise, RunDir, Scenario, Schedule};

/// A cluster is up to 15 nodes, four of which prove. On four cores it rightly refuses trades, and a
/// shared machine can be slower by a half.
const HEALTHY_CORES: usize = 8;
const STARVED_CORES: usize = 2;

/// Fails unless every promise is kept, and then leaves the run's files in place.
fn play(seed: u64, scenarios: &[Scenario]) -> TempDir {
    play_on(HEALTHY_CORES, &[], seed, scenarios)
}

fn play_on(cores: usize, waived: &[Promise], seed: u64, scenarios: &[Scenario]) -> TempDir {
    // Plain `cargo test` runs these in one process, where they would all take the same cores.
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    keep_to_cores(cores);
    let (options, dir) =
        (Options::new(Path::new(env!("CARGO_BIN_EXE_veil"))), TempDir::new().unwrap());
    let (schedule, run) = (Schedule::with(seed, scenarios), RunDir(dir.path().into()));
    let mut outcome = Outcome::of(&options, schedule, &run, &CancellationToken::new());
    println!("{outcome}");
    if let Ok(verdict) = &mut outcome.verdict {
        verdict.broken.retain(|promise, _| !waived.contains(promise));
    }
    assert!(outcome.passed(), "{outcome}\nIts files are in {}", dir.keep().display());
    dir
}

/// This thread, and the threads and processes that it starts, then run on `count` of its cores.
fn keep_to_cores(count: usize) {
    let allowed = sched_getaffinity(None).unwrap();
    let mut kept = CpuSet::new();
    for core in (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).take(count) {
        kept.set(core);
    }
    sched_setaffinity(None, &kept).unwrap();
}

/// It may refuse trades, and slowly. Every other promise holds, that of the deadline too.
#[test]
fn a_cluster_that_is_starved_of_cpu_loses_nothing_and_answers_nothing_wrongly() {
    let waived = [Promise::HealthyTradesPass, Promise::RefusalsArePrompt];
    play_on(STARVED_CORES, &waived, 3, &[KillLeader, Reorgs, WrongProof, LoneTrade]);
}

#[test]
fn promises_hold_when_every_node_dies_and_one_comes_back_with_an_old_disk() {
    play(1, &[KillAll, OldDisk, HalvePostLimit]);
}

#[test]
fn promises_hold_when_the_pool_stops_and_the_network_fails_one_way() {
    play(2, &[StopPool, CutLeaderOneWay, DropReplies]);
}

#[test]
fn promises_hold_through_failovers_and_reorgs_and_each_planted_defect_is_caught() {
    let dir = play(3, &[KillLeader, Reorgs, WrongProof, LoneTrade]);
    defects::plant_each(&RunDir(dir.path().into()));
}

#[test]
fn a_receipt_path_that_is_offered_ten_times_its_capacity_sheds_the_rest_and_keeps_working() {
    let dir = play(200, &[SlowLink]);
    defects::plant(defects::IN_A_BURST, &RunDir(dir.path().into()));
}

#[test]
fn memory_stays_bounded_while_a_slow_log_is_overloaded_and_its_answers_are_lost() {
    for seed in [222, 237] {
        play(seed, &Vec::from_iter(Schedule::of_seed(seed).scenarios()));
    }
}

#[test]
fn no_fill_is_lost_or_doubled_when_the_exchange_and_the_leader_die() {
    let dir = play(202, &[KillExchange]);
    defects::plant(defects::IN_ORDERS, &RunDir(dir.path().into()));
}

#[test]
#[ignore = "`.ci/long` runs it"]
fn no_fill_is_lost_or_doubled_when_an_exchange_resumes_its_term() {
    play(680, &[LoseLeaderUnderMatches]);
}

#[test]
fn no_order_or_cancel_is_undone_when_the_exchange_dies_and_a_sequencer_has_an_old_disk() {
    play(203, &[KillExchange, OldDisk]);
}

#[test]
fn a_power_cut_loses_no_order_and_each_waits_for_its_owner() {
    let dir = play(204, &[KillExchange, KillAll]);
    defects::plant(defects::IN_A_POWER_CUT, &RunDir(dir.path().into()));
}

#[test]
#[ignore = "`.ci/long` runs it"]
fn orders_trade_while_a_group_grows_and_shrinks_and_leaders_die() {
    play(802, &[Resize, KillLeader]);
}

#[test]
#[ignore = "`.ci/long` runs it"]
fn a_backup_under_orders_is_whole_although_earlier_ones_and_leaders_were_killed() {
    play(803, &[BackUp, KillLeader]);
}

#[test]
#[ignore = "`.ci/long` runs it"]
fn no_fill_or_cancel_is_undone_when_the_sequencers_run_on_backups() {
    play(660, &[RestoreUnderOrders]);
}

#[test]
fn every_receipt_settles_when_most_sequencers_are_lost_and_their_recovery_is_interrupted() {
    play(830, &[LoseSequencers]);
}

#[test]
#[ignore = "`.ci/long` runs it"]
fn no_receipt_or_order_is_lost_when_most_ledger_replicas_are_and_their_recovery_is_interrupted() {
    play(831, &[LoseLedgers]);
}

#[test]
fn what_killed_wallet_commands_report_is_what_settles() {
    let dir = play(300, &[KillWallets, Reorgs]);
    defects::plant(defects::IN_COMMANDS, &RunDir(dir.path().into()));
}

#[test]
fn no_order_outlives_its_switch_and_every_feed_is_whole_through_an_outage_moves_and_a_new_key() {
    let dir = play(506, &[KillMakers, LoseExchange, MoveExchange, RotateKey]);
    defects::plant(defects::IN_MAKING, &RunDir(dir.path().into()));
}
