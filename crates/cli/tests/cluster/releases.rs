//! The procedure of docs/upgrading.md.

use std::fs;
use std::process::{Command, Output};

use serde_json::{Value, json};
use veil_rpc::release::{NAME, NEWEST_LEVEL};

use crate::harness::{Cluster, eventually, stderr, success};

/// This build with `tests/upgrade/next-release.patch`, which changes a wire format and a stored one.
const NEXT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/releases/next/veil");

fn run_next(cluster: &Cluster, line: &str) -> Output {
    let mut command = Command::new(NEXT);
    command.args(line.split_whitespace()).arg("--json").current_dir(cluster.path("."));
    command.output().expect("`.ci/long` builds the next release")
}

#[track_caller]
fn next(cluster: &Cluster, line: &str) -> Value {
    let output = run_next(cluster, line);
    success(&output).unwrap_or_else(|| panic!("{line}: {}", stderr(&output)))
}

#[track_caller]
fn assert_all_run(cluster: &Cluster, release: &str, level: u32) {
    eventually(&format!("release {release} at level {level}"), || {
        let is_there = |node: &Value| node["release"] == release && node["format_level"] == level;
        cluster.nodes().iter().all(is_there).then_some(())
    });
}

#[test]
fn each_node_tells_its_release_and_none_starts_at_a_level_that_it_does_not_know() {
    let cluster = Cluster::up("--block-time 1s");
    cluster.json("cluster raise-formats --yes");
    assert_all_run(&cluster, NAME, NEWEST_LEVEL);

    cluster.json("cluster stop ledger-0");
    assert_eq!(cluster.nodes()[0]["release"], Value::Null);
    let refusal = stderr(&cluster.run("cluster raise-formats --yes", ""));
    assert!(refusal.contains("ledger-0 does not say"), "{refusal}");
    let later = (NEWEST_LEVEL + 1).to_string();
    fs::write(cluster.path("cluster/ledger-0/format-level"), later).unwrap();
    let refusal = stderr(&cluster.run("node --config cluster/ledger-0/node.toml", ""));
    assert!(refusal.contains("run the later release"), "{refusal}");
}

#[test]
#[ignore = "it needs a second build, which `.ci/long` makes"]
fn an_upgrade_rolls_back_and_forth_under_load_and_no_trade_is_refused_or_late() {
    let cluster = Cluster::empty();
    cluster
        .json("cluster up --detach --block-time 3s --proof-cost 0s --provers 2 --prover-slots 2");
    cluster.json("cluster raise-formats --yes");
    let summary = std::thread::scope(|scope| {
        let load =
            scope.spawn(|| cluster.json("load --out out --rate 5 --traders 50 --seconds 180"));
        let begun = || cluster.path("out/started").exists() || load.is_finished();
        eventually("the first trade", || begun().then_some(()));
        let started = std::time::Instant::now();

        next(&cluster, "cluster restart ledger-0 sequencer-0 gateway-0");
        let refusal = stderr(&run_next(&cluster, "cluster raise-formats --yes"));
        assert!(refusal.contains(&format!("ledger-1 runs release {NAME}")), "{refusal}");
        next(&cluster, "cluster restart");
        assert_all_run(&cluster, "next", NEWEST_LEVEL);
        cluster.json("cluster restart");
        assert_all_run(&cluster, NAME, NEWEST_LEVEL);

        next(&cluster, "cluster restart");
        assert_eq!(next(&cluster, "cluster raise-formats --yes")["raised"], true);
        assert_eq!(next(&cluster, "cluster raise-formats --yes")["raised"], false);
        next(&cluster, "cluster restart");
        assert_all_run(&cluster, "next", NEWEST_LEVEL + 1);
        assert!(started.elapsed().as_secs() < 180, "the load ended before the upgrade");
        load.join().unwrap()
    });
    assert!(summary["offered"].as_u64() > Some(0));
    assert_eq!(summary["final"], summary["offered"], "{summary}");
    assert_eq!([&summary["late"], &summary["recovered_exactly"]], [&json!(0), &json!(50)]);
    assert_eq!(cluster.json("audit")["valid"], true);

    cluster.json("cluster stop ledger-0");
    let start_old = || stderr(&cluster.run("node --config cluster/ledger-0/node.toml", ""));
    assert!(start_old().contains("run the later release"));
    // The formats have really changed.
    fs::remove_file(cluster.path("cluster/ledger-0/format-level")).unwrap();
    cluster.json("cluster down");
    let refusal = start_old();
    assert!(refusal.contains("the file has format version"), "{refusal}");
}
