//! Builders that run on their own.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, await_deposits, await_ready, eventually, stderr};

fn poster(cluster: &Cluster) -> Value {
    let posts = |node: &Value| node["role"] == "builder" && node["leader"] == true;
    eventually("a builder that posts", || cluster.nodes().into_iter().find(posts))
}

#[test]
fn any_one_builder_is_enough_and_receipts_settle_after_all_have_lost_their_disks() {
    let cluster = Cluster::up_with("--builders 2 --exchanges 0", "--block-time 1s");
    assert!(!cluster.path("cluster/keys/sequencer-0/operator.key").exists());
    assert!(!cluster.path("cluster/keys/builder-0/receipt.key").exists());
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);

    // The other must have been given the new key too, or it could not take over.
    cluster.json("operator rotate-key operator");
    cluster.signal(poster(&cluster)["name"].as_str().unwrap(), "KILL");
    alice.json("withdraw 1 USDC");
    alice.await_final();

    let receipt = alice.json("withdraw 2 USDC")["receipts"][0].as_str().unwrap().to_owned();
    let builders = cluster.nodes().into_iter().filter(|node| node["role"] == "builder");
    for builder in Vec::from_iter(builders) {
        cluster.json(&format!("cluster stop {}", builder["name"].as_str().unwrap()));
        fs::remove_dir_all(builder["data_dir"].as_str().unwrap()).unwrap();
    }
    eventually("refusals", || {
        let status = cluster.json("cluster status");
        status["refusing"].as_str()?.contains("no builder is working").then_some(())
    });
    cluster.json("cluster start builder-1");
    await_ready(&poster(&cluster));
    alice.await_final();
    assert_eq!(cluster.json(&format!("receipt {receipt}"))["status"], "final");
    assert_eq!(cluster.json("audit")["valid"], true);

    let refused = stderr(&cluster.run("cluster remove builder-0 builder-1", ""));
    assert!(refused.contains("the last builder"), "{refused}");
}
