//! Replacing keys and retiring nodes, and what a thief can still do with the old keys.

use std::fs;
use std::path::Path;

use serde_json::Value;
use tonic::Code;
use veil::cluster::ClusterDir;
use veil_api::custody::{CustodyClient, Delivery, KeyKind};
use veil_api::ledger::Until;
use veil_chain::{Call, Refusal, Transaction};
use veil_disk::DataKey;
use veil_protocol::{Asset, Receipt, SigningKey, UnsealingKey};
use veil_rpc::{Authority, Identity, NodeUrl, Role, keyfile};

use crate::harness::{Cluster, await_deposits, await_ready, block_on, eventually, stderr, success};
use crate::shipping::{Process, copy_and_start};

const KEYS: [&str; 5] = ["operator", "receipt", "unsealing", "data", "authority"];

fn secret(cluster: &Cluster, name: &str) -> [u8; 32] {
    *keyfile::read(&cluster.path(&format!("cluster/keys/{name}.key"))).unwrap()
}

fn urls(cluster: &Cluster) -> Vec<NodeUrl> {
    let nodes = ClusterDir::open(&cluster.path("cluster")).unwrap().nodes().to_vec();
    nodes.into_iter().filter_map(|node| node.url).collect()
}

/// How many of the nodes at `urls` talk to the holder of `identity`.
fn accepting(urls: &[NodeUrl], identity: &Identity) -> usize {
    let answers = |url| async move {
        veil_rpc::answers(veil_rpc::channel(url, Some(identity)).unwrap()).await
    };
    block_on(futures::future::join_all(urls.iter().map(answers)))
        .into_iter()
        .filter(|it| *it)
        .count()
}

/// A cluster whose nodes run from copies of their folders, as on other machines.
fn spread_out(cluster: &Cluster) -> Vec<Process> {
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    let roles = ["ledger", "sequencer", "sequencer", "sequencer", "gateway", "exchange", "prover"];
    fs::write(cluster.path("hosts"), roles.map(|role| format!("{role} {host}\n")).concat())
        .unwrap();
    let listed =
        cluster.json("cluster init --hosts hosts --out cluster --block-time 2s --proof-cost 0s");
    let names = listed["nodes"].as_array().unwrap().iter().map(|node| &node["name"]);
    let running = names.map(|name| copy_and_start(cluster, name.as_str().unwrap())).collect();
    await_trading(cluster);
    running
}

fn await_trading(cluster: &Cluster) {
    cluster.nodes().iter().for_each(await_ready);
    eventually("admission", || (cluster.json("cluster status")["accepting"] == true).then_some(()));
}

/// Whether `key` opens the sequencer's latest snapshot.
fn opens_snapshot(sequencer: &Path, key: [u8; 32]) -> Option<bool> {
    let snapshots = fs::read_dir(sequencer.join("data/raft/snapshots")).ok()?.flatten();
    let books = Vec::from_iter(snapshots.flat_map(|it| fs::read(it.path().join("book"))));
    let opens = |book: &Vec<u8>| DataKey::new(key).open(b"book", book).is_ok();
    (!books.is_empty()).then(|| books.iter().any(opens))
}

#[test]
fn every_key_is_replaced_under_load_and_its_thief_is_left_with_nothing() {
    let cluster = Cluster::empty();
    let running = spread_out(&cluster);
    assert_eq!(cluster.json("operator status")["fee"], "0.0008");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out first");
    alice.json("offer --give 20 USDC --get 1 ETH --out old");
    let resting = alice.json("buy 1 ETH/USDC --price 30")["id"].clone();
    let first_receipt = bob.json("accept first")["receipt"].clone();
    let ([operator, receipt, unsealing, data, authority], old_urls) =
        (KEYS.map(|name| secret(&cluster, name)), urls(&cluster));

    let load = cluster.spawn("load --out out --rate 5 --traders 30 --seconds 75 --json");
    eventually("the load", || cluster.path("out/started").exists().then_some(()));
    for key in KEYS.iter().chain(&["governor"]) {
        assert_eq!(cluster.json(&format!("operator rotate-key {key}"))["rotated"], *key);
    }
    let load = load.wait_with_output().unwrap();
    let summary: Value = success(&load).unwrap_or_else(|| panic!("{}", stderr(&load)));
    assert_eq!((&summary["refused"], &summary["late"]), (&0.into(), &0.into()), "{summary}");

    // All of it is on the nodes' own disks.
    let running = Vec::from_iter(running.into_iter().map(|node| node.restart(&cluster)));
    await_trading(&cluster);
    // No restart waited for the one before it, so this may have been a stop of the whole cluster.
    cluster.json("operator orders resume");
    assert_eq!(alice.history("trade")[0]["receipt"], first_receipt);
    let new_receipt: Receipt = bob.json("accept old")["receipt"].as_str().unwrap().parse().unwrap();
    assert_eq!(bob.json("sell 0.5 ETH/USDC --price 30")["filled"], "0.5");
    assert_eq!(alice.json("orders")["orders"][0]["id"], resting);
    alice.await_final();

    let charter = block_on(async { cluster.ledger().status().await.unwrap().charter });
    let [operator, receipt] = [operator, receipt].map(|secret| SigningKey::from_bytes(&secret));
    assert_eq!(charter.signer_of(&new_receipt), Some(charter.receipt_key));
    assert_ne!(charter.receipt_key, receipt.public());
    assert!(!UnsealingKey::from_bytes(&unsealing).opens(&charter.sealing_key));
    let theft = Call::Transfer { to: receipt.public(), asset: Asset::FEE, amount: 1 };
    let theft = [Transaction::sign(&operator, charter.chain(), 0, theft)];
    let outcome =
        block_on(async { cluster.ledger().commit(&theft, Until::Included).await.unwrap() });
    assert!(matches!(outcome[0], Err(Refusal::CannotPayGas { .. })), "{outcome:?}");
    let sequencer = cluster.path("sequencer-1");
    eventually("a snapshot under the new key", || {
        let opened = [data, secret(&cluster, "data")].map(|key| opens_snapshot(&sequencer, key));
        (opened == [Some(false), Some(true)]).then_some(())
    });
    let forged = Authority::from_seed(&authority).unwrap().issue(
        Role::Prover,
        "thief",
        &cluster.path("thief"),
    );
    let admin = Identity::in_dir(&cluster.path("cluster/keys/admin"));
    assert_ne!(urls(&cluster), old_urls);
    for urls in [old_urls, urls(&cluster)] {
        assert_eq!(
            [forged.as_ref().unwrap(), &admin].map(|it| accepting(&urls, it)),
            [0, urls.len()]
        );
    }
    assert_eq!(cluster.json("audit")["valid"], true);
    drop(running);
}

#[test]
fn a_retired_node_is_shut_out_for_good_and_only_the_governor_hands_out_keys() {
    let cluster = Cluster::up("--block-time 500ms");
    for (name, cause) in
        [("prover-0", "the last prover"), ("ledger-0 ledger-1 ledger-2", "the last ledger")]
    {
        assert!(stderr(&cluster.run(&format!("cluster remove {name}"), "")).contains(cause));
    }
    let retired = Identity::in_dir(&cluster.path("cluster/keys/gateway-1"));
    assert_eq!(accepting(&urls(&cluster), &retired), urls(&cluster).len());
    cluster.json("cluster stop exchange-0");
    for _ in 0..2 {
        cluster.json("cluster remove gateway-1");
    }
    assert_eq!(accepting(&urls(&cluster), &retired), 0);

    // Neither a node that was down nor one that joins later knows any less.
    let address = veil_testkit::free_address();
    fs::write(cluster.path("hosts"), format!("gateway {address}")).unwrap();
    assert_eq!(cluster.json("cluster add --hosts hosts")["nodes"][0]["name"], "gateway-2");
    cluster.json("cluster down");
    cluster.json("cluster up --dir cluster --detach");
    assert_eq!(accepting(&urls(&cluster), &retired), 0);

    let admin = Identity::in_dir(&cluster.path("cluster/keys/admin"));
    let sequencer = urls(&cluster).into_iter().find(|url| url.role() == Role::Sequencer).unwrap();
    let planted = Delivery::Key { kind: KeyKind::Data, secret: [7; 32], in_use: true };
    let signers =
        ["operator", "governor-1"].map(|name| SigningKey::from_bytes(&secret(&cluster, name)));
    let refusal = block_on(async {
        let chain = cluster.ledger().genesis().await.unwrap().rules().chain;
        let approval = planted.approve(&chain, signers.each_ref());
        CustodyClient::new(&sequencer, &admin).unwrap().deliver(&planted, &approval).await
    });
    assert_eq!(refusal.unwrap_err().code(), Code::PermissionDenied);

    // On one machine the prover gets a new certificate too, and so does a node that is down.
    cluster.json("cluster stop gateway-0");
    let old_prover = cluster.path("old-prover");
    crate::shipping::copy_folder(&cluster.path("cluster/keys/prover-0"), &old_prover);
    for key in ["authority", "unsealing", "authority"] {
        cluster.json(&format!("operator rotate-key {key}"));
    }
    cluster.json("cluster start gateway-0");
    cluster.json("cluster stop gateway-2");
    assert_eq!(accepting(&urls(&cluster), &Identity::in_dir(&old_prover)), 0);
    assert!(
        cluster.json("load --out out --rate 5 --traders 30 --seconds 2")["final"].as_u64()
            > Some(0)
    );
}

#[test]
fn a_wallet_refuses_a_gateway_whose_certificate_is_revoked() {
    let (cluster, runtime) =
        (Cluster::up("--block-time 1s"), tokio::runtime::Runtime::new().unwrap());
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    let keys = cluster.path("cluster/keys/gateway-0");
    crate::harness::copy_dir(&keys, &cluster.path("stolen"));
    cluster.json("cluster remove gateway-0");
    crate::harness::copy_dir(&cluster.path("stolen"), &keys);
    // It shows the certificate of gateway-0, and passes calls on to gateway-1 as any client may.
    let thief = runtime.block_on(crate::liar::serve_lies(&cluster, crate::liar::TRUTH));
    alice.ends(&format!("withdraw 1 USDC --gateway {thief}"), "failed");
    assert_eq!(alice.holds(), "1 FEE, 100 USDC");
}
