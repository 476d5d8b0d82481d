//! Health checks, metrics and rolling restarts.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Cluster, ask, await_deposits, await_ready, eventually, stderr};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");
const MANUAL: &str = include_str!("../../../../docs/spec/metrics.md");

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    let names = words.filter(|word| word.starts_with("veil_"));
    let suffixes = ["_total", "_bucket", "_sum", "_count"];
    names.map(|name| suffixes.iter().fold(name, |it, end| it.trim_end_matches(end))).collect()
}

fn scrape(nodes: &[Value]) -> String {
    nodes.iter().map(|node| eventually("metrics", || ask(node, "/metrics")).1).collect()
}

/// Over all nodes.
fn sum(metrics: &str, series: &str) -> u64 {
    let values = metrics.lines().filter_map(|line| line.strip_prefix(series)?.strip_prefix(' '));
    values.map(|value| value.parse::<u64>().unwrap()).sum()
}

#[test]
fn every_role_reports_the_metrics_that_the_manual_and_the_alerts_name() {
    let cluster = Cluster::up("--block-time 2s");
    let nodes = cluster.nodes();
    nodes.iter().for_each(await_ready);
    let metrics = scrape(&nodes);
    assert_eq!(metric_names(&metrics), metric_names(MANUAL));
    for node in &nodes {
        assert!(sum(&scrape(std::slice::from_ref(node)), "veil_disk_free_bytes") > 0, "{node}");
    }
    let with_the_followers = metrics.clone() + "veil_audit_height veil_backup_age_seconds";
    assert!(metric_names(ALERTS).is_subset(&metric_names(&with_the_followers)));

    let summary = cluster.json("load --out out --rate 5 --traders 30 --seconds 2");
    let actions = cluster.json("audit")["actions"].as_u64().unwrap();
    let metrics = scrape(&nodes);
    assert!(summary["receipted"].as_u64() > Some(0));
    assert!(sum(&metrics, "veil_gateway_receipts_total") >= actions);
    assert!(sum(&metrics, "veil_prover_proof_seconds_count") > 0);
    assert!(sum(&metrics, "veil_batches{stage=\"final\"}") > 0);

    cluster.json("cluster stop prover-0");
    let no_provers = || sum(&scrape(&nodes[3..4]), "veil_refusing{reason=\"no_provers\"}") == 1;
    eventually("the reason for refusals", || no_provers().then_some(()));
}

#[test]
fn each_fill_is_counted_and_timed_once_however_many_members_its_exchange_has() {
    let cluster = Cluster::up_with("--sequencers 1 --exchange-members 3", "--block-time 2s");
    let summary =
        cluster.json("load --out out --through exchange --rate 5 --traders 30 --seconds 2");
    let (nodes, fills) = (cluster.nodes(), summary["receipted"].as_u64().unwrap());
    assert!(
        fills > 0 && summary["taker_ms"]["max"].as_f64() <= summary["receipt_ms"]["max"].as_f64()
    );
    let causes = summary["moves_by_cause"].as_object().unwrap();
    let signed: u64 = causes.values().filter_map(Value::as_u64).sum();
    assert!(causes.contains_key("split") && Some(signed) >= summary["extra_actions"].as_u64());
    let metrics = scrape(&nodes);
    assert_eq!(sum(&metrics, "veil_exchange_fills_total"), fills);
    assert_eq!(sum(&metrics, "veil_exchange_receipt_seconds_count"), fills);
    for stage in ["line", "first_check", "leader", "round", "second_check", "log", "signing"] {
        let passed = sum(&metrics, &format!("veil_stage_seconds_count{{stage=\"{stage}\"}}"));
        assert!(passed >= fills, "{stage}");
    }
    let is_timed = || sum(&scrape(&nodes), "veil_final_seconds_count") > 0;
    eventually("a batch's time to finality", || is_timed().then_some(()));
    assert!(sum(&metrics, "veil_memory_bytes") > nodes.len() as u64 * 1_000_000);
}

#[test]
fn a_node_that_is_cut_off_is_alive_but_not_ready_and_says_why() {
    let cluster = Cluster::up("--block-time 2s");
    let nodes = cluster.nodes();
    nodes.iter().for_each(await_ready);
    for name in ["sequencer-0", "ledger-1", "ledger-2"] {
        cluster.json(&format!("cluster stop {name}"));
    }
    for (name, why) in
        [("gateway-0", "sequencer"), ("prover-0", "sequencer"), ("ledger-0", "waiting")]
    {
        let node = nodes.iter().find(|node| node["name"] == name).unwrap();
        let explains = |(status, text): &(u16, String)| *status == 503 && text.contains(why);
        eventually(name, || ask(node, "/ready").filter(explains));
        assert_eq!(eventually(name, || ask(node, "/health")).0, 200);
    }

    let refused = stderr(&cluster.run("cluster restart ledger-0", ""));
    assert!(refused.contains("bring ledger-1 back first"), "{refused}");
    assert_eq!(cluster.nodes()[0]["pid"], nodes[0]["pid"]);
}

#[test]
fn a_rolling_restart_under_load_replaces_every_process_and_loses_no_trade() {
    let cluster = Cluster::up_with("--sequencers 3 --gateways 2", "--block-time 3s");
    let before = cluster.nodes();
    let summary = std::thread::scope(|scope| {
        let load =
            scope.spawn(|| cluster.json("load --out out --rate 10 --traders 50 --seconds 30"));
        let begun = || cluster.path("out/started").exists() || load.is_finished();
        eventually("the first trade", || begun().then_some(()));
        cluster.json("cluster restart");
        load.join().unwrap()
    });
    for (old, new) in before.iter().zip(cluster.nodes()) {
        assert!(new["up"] == true && new["pid"] != old["pid"], "{new}");
    }
    // The load tool has checked each receipt against the ledger, and every trader's balances.
    assert!(summary["receipted"].as_u64() > Some(0));
    assert_eq!(summary["final"], summary["receipted"]);
    assert_eq!(summary["recovered_exactly"], 50);
}

#[test]
fn every_sequencer_and_a_ledger_move_under_load_and_the_gateway_and_provers_follow_unprompted() {
    let cluster = Cluster::up_with("--sequencers 3", "--block-time 3s");
    let (before, mut ports) = (cluster.nodes(), veil_rpc::free_ports());
    let moved = ["sequencer-0", "ledger-1", "sequencer-1", "sequencer-2"];
    let claims = moved.map(|name| (name, ports.next().unwrap()));
    let summary = std::thread::scope(|scope| {
        let load =
            scope.spawn(|| cluster.json("load --out out --rate 10 --traders 50 --seconds 30"));
        let begun = || cluster.path("out/started").exists() || load.is_finished();
        eventually("the first trade", || begun().then_some(()));
        for (name, (port, _)) in &claims {
            cluster.json(&format!("cluster replace {name} 127.0.0.1:{port}"));
        }
        load.join().unwrap()
    });
    assert_eq!(summary["final"], summary["receipted"]);
    for (old, new) in before.iter().zip(cluster.nodes()) {
        let has_moved = moved.iter().any(|name| new["name"] == *name);
        assert_eq!((new["url"] != old["url"], new["pid"] != old["pid"]), (has_moved, has_moved));
    }
    let summary = cluster.json("load --out later --rate 5 --traders 10 --seconds 2");
    assert!(summary["final"].as_u64() > Some(0));

    let old = before[1]["url"].as_str().unwrap().parse::<veil_rpc::NodeUrl>().unwrap();
    let refused = |line: &str| stderr(&cluster.run(&format!("cluster replace {line}"), ""));
    assert!(refused(&format!("ledger-0 {}", old.address())).contains("another member"));
    assert!(refused("gateway-0 127.0.0.1:1").contains("not a replica"));
}

#[test]
fn members_whose_moves_were_undone_rejoin_with_no_restart_and_make_the_majority() {
    let cluster = Cluster::up_with("--sequencers 3 --gateways 1", "--block-time 1s");
    let (roles, before) = (["ledger", "sequencer", "exchange"], cluster.nodes());
    before.iter().for_each(await_ready);
    let node = |role| before.iter().find(|node| node["name"] == format!("{role}-1")).unwrap();

    // As on separate machines, where the command only changes files.
    let manifest = cluster.path("cluster/cluster.toml");
    let local = std::fs::read_to_string(&manifest).unwrap();
    std::fs::write(&manifest, local.replace("local = true", "local = false")).unwrap();
    let (mistyped, _claim) = veil_rpc::free_ports().next().unwrap();
    for (role, host) in roles.into_iter().zip(2..) {
        let home: veil_rpc::NodeUrl = node(role)["url"].as_str().unwrap().parse().unwrap();
        for address in [&format!("127.0.0.{host}:{mistyped}"), home.address()] {
            cluster.json(&format!("cluster replace {role}-1 {address}"));
        }
    }
    std::fs::write(&manifest, local).unwrap();

    for role in roles {
        cluster.json(&format!("cluster restart {role}-0"));
        await_ready(node(role));
    }
    for role in roles {
        cluster.json(&format!("cluster stop {role}-2"));
    }
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "1000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("sell 1 ETH/USDC --price 100");
    assert_eq!(bob.json("buy 1 ETH/USDC --price 100")["filled"], "1");
    let after = cluster.nodes();
    assert!(roles.iter().all(|role| after.iter().any(|it| it["pid"] == node(role)["pid"])));
}

#[test]
fn a_build_with_unreleased_changes_does_not_pass_for_a_release() {
    let changelog = include_str!("../../../../CHANGELOG.md");
    let output = Cluster::empty().run("--version", "").stdout;
    let version = str::from_utf8(&output).unwrap().split_whitespace().nth(1).unwrap();
    let releases = changelog.lines().filter_map(|line| line.strip_prefix("## "));
    assert!(releases.skip(1).all(|release| release != version), "{version}");
}
