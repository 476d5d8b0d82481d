//! When trades are refused, the status names the real cause.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Cluster, ask, await_deposits, eventually, stderr};

fn await_cause(cluster: &Cluster, cause: &str) -> Value {
    eventually(cause, || {
        let names_it =
            |status: &Value| status["refusing"].as_str().is_some_and(|it| it.contains(cause));
        Some(cluster.json("cluster status")).filter(names_it)
    })
}

/// Replaces the data of the nodes `names`, which must be stopped, as `cp -a FROM TO` would.
fn copy_data(cluster: &Cluster, names: &[&str], from: &str, to: &str) {
    for name in names {
        let [from, to] = [from, to].map(|dir| cluster.path(&format!("cluster/{name}/{dir}")));
        let _ = std::fs::remove_dir_all(&to);
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }
}

/// Backs `names` up, settles one more batch, and starts the cluster with them on that backup.
fn restored_from_an_old_backup(names: &[&str], cause: &str) {
    let cluster = Cluster::up("--block-time 500ms");
    cluster.json("cluster down");
    copy_data(&cluster, names, "data", "old");
    cluster.json("cluster up --dir cluster --detach");
    let (trader, _) = cluster.trader("trader", "5 USDC 1 FEE");
    await_deposits(&[&trader]);
    trader.json("withdraw 1 USDC --wait");
    let sequencer = cluster.nodes().into_iter().find(|node| node["role"] == "sequencer").unwrap();
    let height = cluster.json("cluster status")["height"].as_u64().unwrap();
    let has_moved_on = || cluster.json("cluster status")["height"].as_u64() > Some(height + 2);
    eventually("the sequencer to log it", || has_moved_on().then_some(()));
    cluster.json("cluster down");
    copy_data(&cluster, names, "data", "latest");
    copy_data(&cluster, names, "old", "data");

    let refused = cluster.run("cluster up --dir cluster --detach", "");
    if !refused.status.success() {
        assert!(stderr(&refused).contains(cause), "{}", stderr(&refused));
    }
    assert_eq!(await_cause(&cluster, cause)["accepting"], false);
    let explains = |(status, text): &(u16, String)| *status == 503 && text.contains(cause);
    eventually("readiness to say why", || ask(&sequencer, "/ready").filter(explains));

    cluster.json("cluster down");
    copy_data(&cluster, names, "latest", "data");
    cluster.json("cluster up --dir cluster --detach");
    trader.json("withdraw 1 USDC --wait");
}

#[test]
fn sequencers_on_an_old_backup_say_so_and_trade_again_on_their_latest_data() {
    restored_from_an_old_backup(&["sequencer-0"], "the sequencers' data is older than the ledger");
}

#[test]
fn a_ledger_on_an_old_backup_is_named_as_the_cause() {
    let ledgers = ["ledger-0", "ledger-1", "ledger-2"];
    restored_from_an_old_backup(&ledgers, "the base ledger has lost final blocks");
}

#[test]
fn up_says_that_the_operator_has_too_little_money_and_what_cures_that() {
    let cluster = Cluster::empty();
    let up = "cluster up --dir cluster --detach --sequencers 1 --provers 1 --prover-slots 1";
    let refused = cluster.run(&format!("{up} --block-time 500ms --operator-funds 2000"), "");
    let message = stderr(&refused);
    assert!(!refused.status.success() && message.contains("cannot pay for posts"), "{message}");
    assert!(message.contains("veil ledger fund"), "{message}");
    cluster.json("ledger fund 100000");
    assert_eq!(cluster.json(up)["accepting"], true);
}

#[test]
fn a_stalled_ledger_and_paused_gateways_are_named() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 500ms");
    cluster.signal("gateway-0", "STOP");
    assert_eq!(await_cause(&cluster, "no gateway is ready")["accepting"], false);
    cluster.signal("gateway-0", "CONT");
    cluster.json("ledger set --stalled true");
    await_cause(&cluster, "the ledger's admin has stalled it");
}

#[test]
fn a_ledger_short_of_disk_stops_trades_and_says_so() {
    let cluster = Cluster::up("--block-time 500ms");
    cluster.json("cluster down");
    for replica in 0..3 {
        let path = cluster.path(&format!("cluster/ledger-{replica}/node.toml"));
        let config = std::fs::read_to_string(&path).unwrap();
        let config = config.replace("[ledger]\n", "[ledger]\nreserve_mib = 1000000000000\n");
        std::fs::write(path, config).unwrap();
    }
    let refused = stderr(&cluster.run("cluster up --dir cluster --detach", ""));
    assert!(refused.contains("the base ledger is short of disk"), "{refused}");
    let nodes = cluster.nodes();
    assert!(nodes.iter().all(|node| node["up"] == true));
    let (_, metrics) = eventually("metrics", || ask(&nodes[0], "/metrics"));
    assert!(metrics.contains("veil_ledger_short_of_room 1"));
}
