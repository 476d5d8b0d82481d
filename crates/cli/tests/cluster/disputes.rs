//! What an owner or a watcher can do about an operator that lies, censors or refuses.

use std::fs;

use futures::TryStreamExt;
use veil_protocol::{Encoded, Promise, Receipt, SigningKey};

use crate::harness::{Cluster, await_deposits, block_on, eventually, sentence, stderr, tokens};

/// A final trade between two new wallets, and its receipt.
fn settled_trade(cluster: &Cluster) -> Receipt {
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out offer");
    let receipt = bob.json("accept offer")["receipt"].as_str().unwrap().parse().unwrap();
    bob.await_final();
    receipt
}

#[test]
fn a_challenge_burns_bond_once_for_a_contradicted_receipt_and_never_for_a_kept_or_forged_one() {
    let cluster = Cluster::up("--block-time 2s");
    let kept = settled_trade(&cluster);
    let genesis = block_on(async { cluster.ledger().genesis().await.unwrap() });
    let bond = || block_on(async { cluster.ledger().status().await.unwrap().head.bond });
    let refused = |receipt: &Receipt, cause: &str| {
        let output = cluster.run(&format!("challenge {receipt}"), "");
        assert!(!output.status.success() && stderr(&output).contains(cause), "{}", stderr(&output));
    };

    // The operator promises the same place to another note.
    let mut promise: Promise = kept.promise.clone();
    promise.legs[0].commitment = promise.legs[1].commitment;
    let signed_by =
        |key| promise.clone().sign(&genesis.rules().chain, &SigningKey::from_bytes(key));
    let receipt_key = veil_rpc::keyfile::read(&cluster.path("cluster/keys/receipt.key")).unwrap();

    refused(&kept, "the receipt was kept");
    refused(&signed_by(&[7; 32]), "rule C1");
    assert_eq!(bond(), genesis.ledger.bond);

    let contradicted = signed_by(&receipt_key);
    let left = genesis.ledger.bond - genesis.ledger.bond / 1000;
    assert_eq!(cluster.json(&format!("challenge {contradicted}"))["bond"], left);
    refused(&contradicted, "rule C3");
    assert_eq!(bond(), left);
}

#[test]
fn an_audit_names_the_first_of_two_tampered_batches_in_an_export() {
    let cluster = Cluster::up("--block-time 1s");
    let number = settled_trade(&cluster).promise.batch;
    cluster.json("wallet withdraw 1 ETH --wait --wallet bob");
    cluster.json("ledger export --out chain");
    let honest = cluster.json("audit --file chain");
    assert_eq!(honest["valid"], true);

    let batch = |number| block_on(async { cluster.ledger().batch(number).await.unwrap().unwrap() });
    let (first, last) = (batch(number), batch(honest["batches"].as_u64().unwrap() - 1));
    let mut export = fs::read(cluster.path("chain")).unwrap();
    for tampered in [&first, &last] {
        let encoded = tampered.batch.batch.encode();
        let start = export.windows(64).position(|run| run == &encoded[..64]).unwrap();
        export[start + 200] ^= 1;
    }
    fs::write(cluster.path("chain"), export).unwrap();

    let output = cluster.run("audit --file chain --json", "");
    let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!output.status.success() && stderr(&output).contains("the first bad link"));
    assert_eq!((output.status.code(), &report["valid"]), (Some(65), &false.into()));
    assert_eq!(report["bad_link"]["batch"], number);
    assert_eq!(report["bad_link"]["height"], first.settlement.pieces[0].height);
}

#[test]
fn a_censored_owner_leaves_with_the_phrase_and_an_exit_that_races_a_receipt_is_void() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out offer");
    alice.await_final();

    // The ledger cannot show the trade, and no gateway will, so the owner demands what she sold.
    bob.accept_with_no_prover("offer");
    for gateway in cluster.nodes().iter().filter(|node| node["role"] == "gateway") {
        cluster.json(&format!("cluster stop {}", gateway["name"].as_str().unwrap()));
    }
    let (copy, restored) = cluster.restore("copy", &phrase);
    assert!(sentence(&restored["balances"]).ends_with("FEE, 100 USDC"));
    copy.json("exit");
    // Her other device cannot see those exits until they are final.
    alice.json("exit");
    cluster.json("cluster stop prover-0");
    cluster.json("cluster start prover-0");

    for device in [&copy, &alice] {
        let report = device.json("exit --wait");
        assert_eq!((&report["finished"], &report["frozen"]), (&true.into(), &false.into()));
        assert_eq!(tokens(&report), "90 USDC, 1 ETH");
    }
    assert_eq!(tokens(&bob.json("exit --wait")), "10 USDC, 4 ETH");
    let batches: Vec<_> = block_on(async { cluster.ledger().scan(0).try_collect().await.unwrap() });
    let exits = batches.iter().flat_map(|batch| &batch.exits);
    assert_eq!(exits.filter(|(_, paid)| !paid).count(), 1);
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn a_restore_finds_exactly_the_spendable_notes_after_a_refusal_a_race_and_a_partial_fill() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (laptop, phrase) = cluster.trader("laptop", "5 ETH 1 FEE");
    await_deposits(&[&alice, &laptop]);
    let (phone, _) = cluster.restore("phone", &phrase);
    for (file, amount) in [("first", 10), ("second", 20), ("refused", 40)] {
        alice.json(&format!("offer --give {amount} USDC --get 1 ETH --out {file}"));
    }
    alice.await_final();

    cluster.json("cluster stop prover-0");
    eventually("refusals", || (cluster.json("cluster status")["accepting"] == false).then_some(()));
    laptop.fails("accept refused", "try again in");
    cluster.json("cluster start prover-0");

    // Two devices spend the one note. The loser is told to run its command again.
    std::thread::scope(|scope| {
        scope.spawn(|| laptop.run("accept first"));
        phone.run("accept second");
    });
    laptop.json("accept first");
    phone.json("accept second");
    laptop.json("sell 1 ETH/USDC --price 100");
    alice.json("buy 0.25 ETH/USDC --price 100");
    laptop.await_final();

    let (copy, restored) = cluster.restore("copy", &phrase);
    assert_eq!(sentence(&restored["balances"]), "0.9952 FEE, 55 USDC, 2.75 ETH");
    assert_eq!(tokens(&copy.json("exit --force --wait")), "55 USDC, 2.75 ETH");
}
