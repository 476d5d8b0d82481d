//! The simulator's quick set. All times here are virtual, so no result depends on the machine.

use std::collections::BTreeSet;
use std::process::Command;

use veil_faults::{Promise, Verdict};

fn simulator(line: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_veil-sim"));
    command.args(line.split(' ')).env_remove("RUST_LOG");
    command
}

fn output(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn passes(line: &str) -> String {
    let (passed, text) = output(&mut simulator(line));
    assert!(passed, "{line}: {text}");
    text
}

/// These judge how well an overload is served. None of them sees a loss or a wrong answer.
const OVERLOAD_CHECKS: &[&str] = &[
    "CapacityIsUsed",
    "HealthyTradesPass",
    "NoQueueStands",
    "OverloadIsNamed",
    "RefusalsArePrompt",
    "ServiceReturns",
];

/// Plays every seed of a `run`, and returns the checks that failed. All of them must be `known`.
fn broken_among(known: &[&str], line: &str) -> BTreeSet<String> {
    let (passed, text) = output(&mut simulator(line));
    let mut verdicts = Vec::from_iter(text.lines());
    let summary = verdicts.pop().unwrap_or_default();
    assert!(summary.ends_with("schedules passed"), "{line}: {text}");
    assert_eq!(passed, verdicts.is_empty(), "{line}: {text}");
    verdicts.into_iter().flat_map(|verdict| broken_in(known, verdict)).collect()
}

/// A seed that crashed or did not end fails here too.
fn broken_in(known: &[&str], verdict: &str) -> Vec<String> {
    let breaches = verdict.split("; BROKEN ").skip(1);
    let checks = Vec::from_iter(breaches.map(|breach| after("", breach).to_owned()));
    assert!(!checks.is_empty() && !verdict.contains("ERROR"), "it did not end: {verdict}");
    for check in &checks {
        assert!(known.contains(&check.as_str()), "{check} is no known limit: {verdict}");
    }
    checks
}

/// The word after `label` in a verdict.
fn after<'a>(label: &str, verdict: &'a str) -> &'a str {
    verdict.split_once(label).unwrap().1.split_whitespace().next().unwrap()
}

#[test]
fn the_first_hundred_seeds_pass() {
    assert_eq!(passes("run --seeds 0..100").trim(), "100 of 100 schedules passed");
}

#[test]
fn the_next_forty_seeds_pass_of_which_half_have_builders_on_their_own() {
    assert_eq!(passes("run --seeds 100..140").trim(), "40 of 40 schedules passed");
}

#[test]
fn no_trade_is_refused_when_one_of_two_builders_is_lost_or_slow_or_both_post() {
    for fault in ["lose-builder", "slow-builder", "rival-builders"] {
        for seed in 0..8 {
            let verdict = passes(&format!("play {seed} --faults {fault} --builders 2"));
            assert_eq!(after("ms,", &verdict), "0", "{fault}, seed {seed}: {verdict}");
        }
    }
}

#[test]
fn builders_take_turns_to_verify_and_each_proof_is_verified_once() {
    let dir = tempfile::tempdir().unwrap();
    let mut play = simulator("play 0 --faults small-posts --builders 3");
    play.arg("--keep").arg(dir.path().join("run")).env("RUST_LOG", "veil_settlement=debug");
    assert!(output(&mut play).0);
    let log = std::fs::read_to_string(dir.path().join("run/nodes.log")).unwrap();
    let checks = Vec::from_iter(log.lines().filter(|line| line.contains("verified a proof")));
    let batches = BTreeSet::from_iter(checks.iter().map(|line| after("batch=", line)));
    let builders = BTreeSet::from_iter(checks.iter().map(|line| after("builder-", line)));
    // A new prover proves one batch again, to show that it delivers.
    assert!(checks.len() <= batches.len() + 2 && builders.len() == 3, "{checks:#?}");
}

#[test]
fn a_report_that_a_partition_held_up_opens_no_admission() {
    passes("play 477");
}

#[test]
fn no_receipt_is_late_when_every_builder_loses_its_disk_beside_a_sequencer_and_a_reorg() {
    passes("run --seeds 0..8 -- --faults damage-builders,wipe-disk,reorgs --builders 2");
}

#[test]
fn a_burst_on_a_slow_link_is_served_at_its_pace_whatever_else_fails() {
    for other in ["kill-leader", "power-cut-all", "reset-connections"] {
        passes(&format!("run --seeds 0..2 -- --faults burst,{other}"));
    }
    passes("run --seeds 124,186,823,1035,1124,1460");
    passes("run --seeds 0,1,4 -- --faults burst");
    passes("play 9 --faults burst,power-cut-all");
    passes("run --seeds 36,50 -- --faults burst,reset-connections");
}

#[test]
fn the_trades_that_waited_for_a_new_era_do_not_fill_a_slow_log() {
    (1..4).for_each(|luck| _ = passes(&format!("run --seeds 87,124 -- --luck {luck}")));
}

#[test]
fn no_trade_is_refused_while_a_group_grows_and_shrinks() {
    for (seed, sequencers) in (0..12).zip([1, 3, 5].into_iter().cycle()) {
        let verdict = passes(&format!("play {seed} --faults resize --sequencers {sequencers}"));
        assert_eq!(after("ms,", &verdict), "0", "seed {seed}: {verdict}");
    }
}

#[test]
fn a_group_is_resized_beside_lost_power_links_and_disks() {
    for others in ["power-cut-all", "old-disk,cut-links", "wipe-disk,kill"] {
        passes(&format!("run --seeds 0..6 -- --faults resize,{others}"));
    }
}

#[test]
fn a_resize_that_must_wait_for_the_storm_to_end_is_followed_by_a_whole_calm() {
    passes("run --seeds 99533074178,99533074950");
}

#[test]
fn a_replica_moves_after_the_other_founders_have_been_removed() {
    passes("run --seeds 99545404034");
}

/// A known limit, see journal/bugs/resize_seeds_fail.md. Which draws fail differs between builds.
#[test]
#[should_panic(expected = "the resize outlasted the burst")]
fn trading_goes_on_when_an_overloaded_group_loses_the_members_with_quick_links() {
    let known = [OVERLOAD_CHECKS, &["BurstsAreJudged"]].concat();
    for luck in 0..40 {
        let (passed, verdict) = output(&mut simulator(&format!("play 99533074586 --luck {luck}")));
        let broken = if passed { Vec::new() } else { broken_in(&known, &verdict) };
        let is_late = broken.iter().any(|check| check == "BurstsAreJudged");
        assert!(!is_late, "the resize outlasted the burst: {verdict}");
    }
}

#[test]
fn a_schedule_passes_with_real_proofs() {
    passes("play 0 --faults power-cut-all,reorgs --real-proofs");
}

#[test]
fn one_seed_gives_one_trace_wherever_it_runs_and_whatever_it_logs() {
    let faults = "--faults power-cut-all,flip-bit,cut-links,slow-links,clock-jump,reorgs";
    let traces = [1, 2, 3].map(|seed| {
        let (line, dir) = (format!("play {seed} {faults}"), tempfile::tempdir().unwrap());
        let first = output(&mut simulator(&line));
        let mut again = simulator(&line);
        again.arg("--keep").arg(dir.path().join("elsewhere")).env("RUST_LOG", "veil=debug");
        assert_eq!(output(&mut again), first);
        after("trace", &first.1).to_owned()
    });
    assert!(traces[0] != traces[1] && traces[1] != traces[2]);
}

#[test]
fn each_planted_defect_breaks_the_promise_that_it_should() {
    for (defect, fault, promise) in [
        ("no-sync", "power-cut-all", "ReceiptsSettle"),
        ("trusted-disk", "old-disk", "ReceiptsSettle"),
        ("unchecked-proofs", "lying-prover", "ProofsVerify"),
    ] {
        let line = |seed| format!("play {seed} --faults {fault}");
        let is_caught = |seed: &u64| {
            let (_, verdict) = output(simulator(&line(*seed)).args(["--plant", defect]));
            verdict.contains(&format!("BROKEN {promise}"))
        };
        passes(&line((0..20).find(is_caught).expect(defect)));
    }
}

#[test]
fn no_trade_is_refused_or_waits_long_when_the_leader_dies_or_it_or_a_gateway_falls_silent() {
    for (fault, wait_ms_max) in
        [("kill-leader", 300), ("silence-leader", 1000), ("hang-gateway", 1000)]
    {
        for seed in 0..4 {
            let verdict = passes(&format!("play {seed} --faults {fault} --rate 30"));
            let wait_ms: u32 = after("longest wait", &verdict).parse().unwrap();
            assert!(wait_ms <= wait_ms_max && after("ms,", &verdict) == "0", "{verdict}");
        }
    }
}

#[test]
fn a_leader_with_slow_cores_a_slow_disk_or_slow_links_hands_over_once() {
    passes("run --seeds 0..12 -- --faults slow-leader --rate 30");
}

#[test]
fn a_group_whose_disks_are_all_slow_elects_a_leader() {
    passes("run --seeds 0..12 -- --faults slow-disks");
}

#[test]
fn trades_are_taken_just_while_most_sequencers_are_up_and_have_room_and_none_fills_its_disk() {
    passes("run --seeds 0..27 -- --faults short-disks --sequencers 3 --builders 1");
}

#[test]
fn a_slow_disk_delays_nothing_after_it_has_recovered() {
    passes("run --seeds 1140,500069,500221,500260");
}

#[test]
fn snapshots_arrive_over_slow_links_and_a_builder_that_wakes_counts_no_dead_prover() {
    passes("run --seeds 2527,3486");
}

#[test]
fn service_returns_soon_though_connections_broke_during_a_burst() {
    passes("run --seeds 1467,5488");
}

/// A known limit, see journal/bugs/known-61-simulator-seeds.md. The seed fails on some builds only.
#[test]
fn trading_at_worst_resumes_late_when_both_followers_need_a_snapshot_over_a_slow_link() {
    broken_among(&["OverloadIsNamed"], "run --seeds 4739");
}

/// A known limit, see journal/bugs/known-61-simulator-seeds.md. About one seed in ten fails, and which
/// ones differs between builds.
#[test]
fn a_burst_is_at_worst_served_badly_when_connections_break_and_a_disk_is_slow() {
    let faults = "burst,forget-connections,slow-disk,reset-connections";
    broken_among(OVERLOAD_CHECKS, "run --seeds 4674");
    let line = format!("run --seeds 4660..4760 -- --faults {faults}");
    let is_open = !broken_among(OVERLOAD_CHECKS, &line).is_empty();
    assert!(is_open, "every seed passed, so take this out of docs/known-issues.md");
}

/// The verdict of a run that broke these promises.
fn verdict_with(promises: &[Promise]) -> Verdict {
    let broken = promises.iter().map(|promise| (*promise, vec!["a breach".into()])).collect();
    Verdict { broken, receipts: 1, refusals: 0, healthy: (1, 1), slowest_blocks: 1.0 }
}

#[test]
#[should_panic(expected = "ReceiptsSettle is no known limit")]
fn a_known_limit_does_not_excuse_a_lost_receipt() {
    let verdict = verdict_with(&[Promise::ReceiptsSettle, Promise::NoQueueStands]);
    broken_in(OVERLOAD_CHECKS, &verdict.to_string());
}

#[test]
#[should_panic(expected = "it did not end")]
fn a_known_limit_does_not_excuse_a_run_that_is_stuck() {
    let verdict = verdict_with(&[Promise::NoQueueStands]);
    broken_in(OVERLOAD_CHECKS, &format!("ERROR the run is stuck; {verdict}"));
}
