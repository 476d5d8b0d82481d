//! docs/deployment.md, with a loopback address standing in for each machine.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Cluster, ask, await_ready, eventually};
use crate::shipping::{Process, copy_and_start};

const GUIDE: &str = include_str!("../../../../docs/deployment.md");

/// The guide's code block that starts with `comment`, on a loopback network of this test's own.
fn write_hosts(cluster: &Cluster, comment: &str, network: &str) {
    let block = GUIDE[GUIDE.find(comment).unwrap()..].split("```").next().unwrap();
    fs::write(cluster.path("hosts"), block.replace("10.0.0.", network)).unwrap();
}

#[test]
fn the_guides_cluster_trades_grows_and_stops_in_good_order() {
    let cluster = Cluster::empty();
    let network = format!("127.{}.{}.", rand::random_range(1..255), rand::random::<u8>());
    let create = |line: &str| {
        let listed = cluster.json(line);
        let names = listed["nodes"].as_array().unwrap().iter().map(|node| &node["name"]);
        names.map(|name| copy_and_start(&cluster, name.as_str().unwrap())).collect::<Vec<_>>()
    };
    write_hosts(&cluster, "# hosts.txt", &network);
    let mut running =
        create("cluster init --hosts hosts --out cluster --block-time 2s --proof-cost 0s");
    write_hosts(&cluster, "# more.txt", &network);
    running.extend(create("cluster add --hosts hosts"));

    let nodes = cluster.nodes();
    nodes.iter().for_each(await_ready);
    eventually("admission", || (cluster.json("cluster status")["accepting"] == true).then_some(()));
    let summary = cluster.json("load --out out --rate 5 --traders 30 --seconds 2");
    assert!(summary["final"].as_u64() > Some(0));
    let newest_gateway = nodes.iter().rfind(|node| node["role"] == "gateway").unwrap();
    eventually("the page to list the added prover", || {
        ask(newest_gateway, "/api/state").filter(|(_, state)| state.contains("prover-2"))
    });

    // The last replicas of each group have nobody to hand over to, and must stop all the same.
    for Process(name, child) in &mut running {
        kill_process(Pid::from_child(child), Signal::TERM).unwrap();
        let exit = eventually(name, || child.try_wait().unwrap());
        assert!(exit.success(), "{name}: {exit}");
    }
}
