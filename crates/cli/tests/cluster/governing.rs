//! `veil operator` on a running chain, and what a thief with a server's keys can do with it.

use std::fs;

use crate::harness::{Cluster, await_deposits, eventually, sentence, stderr};

#[test]
fn a_chain_starts_on_its_owners_terms_and_only_two_cold_keys_change_them() {
    let cluster = Cluster::up("--block-time 500ms --tokens GOLD:2 --fee 0.01 --bond 500");
    let (alice, _) = cluster.trader("alice", "100 GOLD 1 FEE");
    await_deposits(&[&alice]);
    alice.fails("faucet 1 USDC", "FEE, GOLD");
    alice.json("withdraw 1 GOLD --wait");
    let status = || cluster.json("operator status");
    let earned = status()["fees_earned"].clone();
    assert_eq!([&status()["bond"], &status()["fee"], &earned], ["500", "0.01", "0.01"]);

    for number in 1..=3 {
        let name = format!("governor-{number}.key");
        fs::rename(cluster.path("cluster/keys").join(&name), cluster.path(&name)).unwrap();
    }
    let payee = cluster.json(&format!("account {}", status()["receipt_key"].as_str().unwrap()));
    let collect = format!("operator collect --to {}", payee["account"].as_str().unwrap());
    let hot = "cluster/keys/operator.key --governor-key cluster/keys/ledger-admin.key";
    for keys in [hot, "governor-1.key --governor-key governor-1.key"] {
        let output = cluster.run(&format!("{collect} --governor-key {keys}"), "");
        assert!(stderr(&output).contains("two of the governor's three keys"), "{keys}");
    }
    let govern = |line: &str| {
        cluster.json(&format!("{line} --governor-key governor-3.key --governor-key governor-1.key"))
    };
    assert_eq!(govern(&collect)["collected"], earned);
    assert_eq!(govern(&collect)["collected"], "0");

    assert_eq!(cluster.json("operator bond 0.5")["bond"], "500.5");
    for _ in 0..2 {
        govern("operator list-token OIL --decimals 3");
    }
    let from = govern("operator set-fee 0.02")["from_block"].clone();
    assert_eq!([&status()["fee"], &status()["next_fee"]["from_block"]], [&"0.01".into(), &from]);
    eventually("the new fee", || (status()["fee"] == "0.02").then_some(()));
    assert_eq!(sentence(&alice.json("balance")["balances"]), "0.99 FEE, 99 GOLD");
    assert_eq!(cluster.json("audit")["valid"], true);
}
