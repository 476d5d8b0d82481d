//! `veil operator` on a running chain, and what a thief with a server's keys can do with it.

use std::io::{BufRead, BufReader};
use std::process::Child;

use std::fs;

use crate::harness::{Cluster, await_deposits, block_on, eventually, stderr, success};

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
    alice.json("faucet 0.005 OIL");
    alice.json("deposit 0.005 OIL --wait");
    let from = govern("operator set-fee 0.02")["from_block"].clone();
    assert_eq!([&status()["fee"], &status()["next_fee"]["from_block"]], [&"0.01".into(), &from]);
    eventually("the new fee", || (status()["fee"] == "0.02").then_some(()));
    alice.json("withdraw 1 GOLD --wait");
    assert_eq!(alice.holds(), "0.97 FEE, 98 GOLD, 0.005 OIL");
    assert_eq!(status()["fees_earned"], "0.02");
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn trades_go_on_while_the_fee_rises_and_falls_and_each_pays_what_its_wallet_expects() {
    let cluster = Cluster::up("--block-time 1s");
    let load = cluster.spawn("load --out out --rate 100 --traders 200 --seconds 75 --json");
    eventually("the load", || cluster.path("out/started").exists().then_some(()));
    for fee in ["0.005", "0.001"] {
        cluster.json(&format!("operator set-fee {fee}"));
    }
    let load = load.wait_with_output().unwrap();
    let summary = success(&load).unwrap_or_else(|| panic!("{}", stderr(&load)));
    assert!(!fs::read_to_string(cluster.path("out/history.jsonl")).unwrap().contains("invalid"));
    assert_eq!(summary["final"], summary["receipted"]);
    assert_eq!(cluster.json("operator status")["fee"], "0.001");
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn a_change_of_governor_that_is_killed_on_its_way_to_the_ledger_can_be_run_again_at_once() {
    let cluster = Cluster::up("--block-time 1s");
    cluster.json("ledger set --stalled true");
    let await_sending = |command: &mut Child| {
        BufReader::new(command.stderr.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
        // Nothing shows that a ledger which makes no blocks has the decree.
        std::thread::sleep(std::time::Duration::from_secs(1));
    };
    let mut killed = cluster.spawn("operator rotate-key governor");
    await_sending(&mut killed);
    killed.kill().and_then(|()| killed.wait()).unwrap();
    let mut rerun = cluster.spawn("operator rotate-key governor");
    await_sending(&mut rerun);
    cluster.json("ledger set --stalled false");
    assert!(rerun.wait().unwrap().success());
    cluster.json("operator list-token GOLD --decimals 2");
}

#[test]
fn an_idle_chain_settles_an_empty_batch_that_ends_a_replaced_receipt_keys_heights() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    cluster.json("operator rotate-key receipt");
    eventually("a batch under the new key", || {
        let status = block_on(async { cluster.ledger().status().await.unwrap() });
        let key = status.charter.receipt_key_at(status.finalized.rollup.height);
        (key == status.charter.receipt_key).then_some(())
    });
    alice.json("withdraw 1 USDC --wait");
    assert_eq!(cluster.restore("copy", &phrase).0.holds(), alice.holds());
    assert_eq!(cluster.json("audit")["valid"], true);
}
