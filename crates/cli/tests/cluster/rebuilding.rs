//! Sequencers that the ledger has left behind go on from it.

use std::fs;

use serde_json::Value;
use veil_api::gateway::GatewayClient;
use veil_api::ledger::{LedgerStatus, Until};
use veil_chain::Transaction;
use veil_protocol::{Action, PostedGroup, Receipt, Refusal, SigningKey};
use veil_rpc::keyfile;
use veil_sample::Held;
use veil_testkit::chain::{TestRollup, prove};

use crate::harness::{
    Cluster, Trader, ask, await_deposits, block_on, copy_dir, eventually, stderr, success,
};

const THREE: &str = "--sequencers 3 --gateways 1 --exchanges 0";
pub const SEQUENCERS: [&str; 3] = ["sequencer-0", "sequencer-1", "sequencer-2"];

fn ledger_status(cluster: &Cluster) -> LedgerStatus {
    block_on(async { cluster.ledger().status().await.unwrap() })
}

pub fn wipe(cluster: &Cluster, name: &str) {
    cluster.json(&format!("cluster stop {name}"));
    fs::remove_dir_all(cluster.path(&format!("cluster/{name}/data"))).unwrap();
}

/// Without `--yes` it only says what it would give up.
pub fn rebuild(cluster: &Cluster) {
    let stopped = || {
        let status = cluster.json("cluster status");
        let nodes = status["nodes"].as_array().unwrap().iter().filter(|it| it["up"] == false);
        Vec::from_iter(nodes.map(|it| it["name"].as_str().unwrap().to_owned()))
    };
    let before = stopped();
    if SEQUENCERS.iter().all(|name| before.iter().any(|it| it == name)) {
        let message = stderr(&cluster.run("cluster rebuild", ""));
        assert!(message.contains("none can be asked") && stopped() == before, "{message}");
    }
    for name in before {
        cluster.json(&format!("cluster start {name}"));
    }
    let unconfirmed = eventually("the sequencers to need a rebuild", || {
        Some(cluster.run("cluster rebuild", "")).filter(|it| !it.status.success())
    });
    let message = stderr(&unconfirmed);
    assert!(message.contains("can be challenged") && message.contains("add --yes"), "{message}");
    assert_eq!(cluster.json("cluster status")["accepting"], false);
    // `json` would run it again if its progress quoted a refusal.
    let output = cluster.run("cluster rebuild --yes --json", "");
    let report = success(&output).unwrap_or_else(|| panic!("{}", stderr(&output)));
    assert!(report["rebuilt"] == true && report["status"]["accepting"] == true, "{report}");
}

fn submit(cluster: &Cluster, action: &Action) -> Result<Receipt, Refusal> {
    eventually("an answer", || {
        let answer = block_on(async {
            let gateway = GatewayClient::new(&cluster.target().gateway_urls().unwrap()).unwrap();
            gateway.submit(&action.clone().into()).await
        });
        Some(answer).filter(|answer| !matches!(answer, Err(Refusal::Unavailable { .. })))
    })
}

/// An owner with no wallet, whose `count` notes have settled.
fn bare_owner(cluster: &Cluster, count: usize) -> (TestRollup, Vec<Held>) {
    let genesis = block_on(async { cluster.ledger().genesis().await.unwrap() });
    let mut rollup = TestRollup::new(&cluster.path("trees"), &genesis);
    let (notes, deposits) = rollup.deposit(count);
    block_on(async { cluster.ledger().commit(&deposits, Until::Final).await.unwrap() });
    (rollup, notes)
}

fn await_settled(cluster: &Cluster) -> LedgerStatus {
    eventually("everything to be final", || {
        let (status, ledger) = (cluster.json("cluster status"), ledger_status(cluster));
        let rollup = &ledger.finalized.rollup;
        let is_done = status["nullifiers"] == rollup.nullifiers
            && rollup.inbox_cursor == ledger.head.inbox_entries;
        is_done.then_some(ledger)
    })
}

fn assert_audit_passes(cluster: &Cluster) {
    assert_eq!(cluster.json("audit")["valid"], true);
}

fn status_of(trader: &Trader, receipt: &Value) -> Option<Value> {
    let rows = trader.history("withdrawal").into_iter();
    rows.filter(|row| row["receipt"] == *receipt).map(|row| row["status"].clone()).next()
}

#[test]
fn sequencers_that_lost_every_disk_go_on_and_a_lost_receipt_is_paid_for() {
    let cluster = Cluster::up_with(THREE, "--block-time 500ms --bond 1000 --aged 1000");
    let (mut bare, notes) = bare_owner(&cluster, 4);
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.json("withdraw 1 USDC");
    let (settled, successors) = bare.owner.swap(&notes[0], &notes[1]);
    let receipt = submit(&cluster, &settled).unwrap();
    // The status counts nothing of a batch that is still open.
    eventually("its batch to be final", || {
        (await_settled(&cluster).finalized.rollup.batches > receipt.promise.batch).then_some(())
    });
    assert_eq!(cluster.json("cluster rebuild --yes")["rebuilt"], false);

    let lost = eventually("a receipt", || alice.run_with_no_prover("withdraw 10 USDC"));
    SEQUENCERS.iter().for_each(|name| wipe(&cluster, name));
    let (bob, _) = cluster.trader("bob", "7 USDC 1 FEE");
    rebuild(&cluster);

    // What was spent stays spent, what was made can be spent once, and a retry gets its receipt.
    assert!(submit(&cluster, &settled).unwrap() == receipt);
    let (again, _) = bare.owner.swap(&notes[2], &notes[0]);
    assert_eq!(submit(&cluster, &again).err(), Some(Refusal::Spent { leg: 1 }));
    let (next, later) = bare.owner.swap(&successors[0], &notes[2]);
    submit(&cluster, &next).unwrap();
    let (twice, _) = bare.owner.swap(&successors[0], &notes[3]);
    assert_eq!(submit(&cluster, &twice).err(), Some(Refusal::Spent { leg: 0 }));
    let (_, never_made) = bare.owner.deposit();
    let (never_made, _) = bare.owner.withdraw(&never_made);
    assert_eq!(submit(&cluster, &never_made).err(), Some(Refusal::UnknownNote { leg: 0 }));
    await_deposits(&[&bob]);
    bob.json("withdraw 7 USDC --wait");

    let (lost, bond) = (&lost["receipts"][0], ledger_status(&cluster).head.bond);
    eventually("the loss to show", || status_of(&alice, lost).filter(|it| it == "broken"));
    assert_ne!(alice.json("challenge")["paid"]["amount"], "0");
    assert!(ledger_status(&cluster).head.bond < bond);
    alice.json("withdraw 99 USDC --wait");

    // The state outlasts snapshots, a restart of all, and a copy to an empty disk.
    for name in SEQUENCERS {
        let first_keys = cluster.path(&format!("cluster/{name}/data/nullifiers/nullifiers"));
        eventually("two snapshots", || (!first_keys.exists()).then_some(()));
    }
    cluster.json("cluster down");
    wipe(&cluster, "sequencer-2");
    cluster.json("cluster up --dir cluster --detach");
    for name in ["sequencer-0", "sequencer-1"] {
        wipe(&cluster, name);
        cluster.json("cluster up --dir cluster --detach");
    }
    submit(&cluster, &bare.owner.swap(&later[0], &successors[1]).0).unwrap();
    await_settled(&cluster);
    assert_audit_passes(&cluster);
}

#[test]
fn sequencers_on_an_old_backup_go_on_twice_and_a_builder_first_settles_what_it_holds() {
    let cluster = Cluster::up_with(&format!("{THREE} --builders 1"), "--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.json("withdraw 1 USDC --wait");
    let copy = |from: &str, to: &str| {
        SEQUENCERS.iter().for_each(|name| drop(cluster.json(&format!("cluster stop {name}"))));
        for name in SEQUENCERS {
            let [from, to] = [from, to].map(|dir| cluster.path(&format!("cluster/{name}/{dir}")));
            drop(fs::remove_dir_all(&to));
            copy_dir(&from, &to);
        }
    };
    for _ in 0..2 {
        copy("data", "backup");
        cluster.json("cluster up --dir cluster --detach");
        alice.json("withdraw 2 USDC --wait");
        let batches = await_settled(&cluster).finalized.rollup.batches;
        let held = eventually("a receipt", || alice.run_with_no_prover("withdraw 3 USDC"));
        let builder = cluster.nodes().into_iter().find(|node| node["role"] == "builder").unwrap();
        eventually("the builder to hold it", || {
            let sealed = cluster.json("cluster status")["batches"]["sealed"].as_u64()?;
            let (_, metrics) = ask(&builder, "/metrics")?;
            let held = metrics.lines().find_map(|it| it.strip_prefix("veil_unsettled_bytes "));
            (sealed > batches && held.unwrap() != "0").then_some(())
        });
        copy("backup", "data");
        rebuild(&cluster);
        alice.await_all_rows(&["final", "late"]);
        assert!(status_of(&alice, &held["receipts"][0]).is_some());
    }
    alice.json("withdraw 89 USDC --wait");
    assert_audit_passes(&cluster);
}

#[test]
fn sequencers_that_meet_a_batch_that_they_did_not_make_go_on() {
    let nodes = "--sequencers 1 --builders 1 --gateways 1 --exchanges 0";
    let cluster = Cluster::up_with(nodes, "--block-time 500ms");
    let (mut thief, notes) = bare_owner(&cluster, 4);
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let settled = await_settled(&cluster).finalized;
    let inbox = block_on(async { cluster.ledger().inbox(0).await.unwrap() });
    let mut inbox = inbox.into_iter().map(|arrival| arrival.entry);
    for number in 0..settled.rollup.batches {
        let batch = block_on(async { cluster.ledger().batch(number).await.unwrap() });
        let batch = batch.unwrap().batch.batch;
        let entries = inbox.by_ref().take(batch.inbox_entries as usize).collect();
        thief.build(batch.height, entries, Vec::new());
    }

    // The sequencers seal a batch of the same number and size, which spends another note.
    let (withdrawal, change) = thief.owner.withdraw(&notes[0]);
    let group = prove(&thief.build(settled.height, Vec::new(), vec![withdrawal]));
    cluster.signal("prover-0", "STOP");
    let void = thief.owner.withdraw(&notes[1]).0;
    let void_receipt = submit(&cluster, &void).unwrap();
    eventually("their batch", || {
        let sealed = cluster.json("cluster status")["batches"]["sealed"].as_u64();
        (sealed > Some(settled.rollup.batches)).then_some(())
    });
    let [key, receipt_key] = ["operator", "receipt"].map(|name| {
        let path = cluster.path(&format!("cluster/keys/{name}.key"));
        SigningKey::from_bytes(&keyfile::read(&path).unwrap())
    });
    let (chain, batch) = (thief.trees.rules().chain, &group.batches[0]);
    let endorsements = vec![batch.outline().endorse(&chain, &receipt_key)];
    let proof = PostedGroup { endorsements, ..group.posted(&chain) };
    let pieces = [
        Transaction::data_pieces(&key, &chain, batch, 1 << 20),
        Transaction::group_pieces(&key, &chain, batch.number, &proof, 1 << 20),
    ];
    let posted = block_on(async { cluster.ledger().commit(&pieces.concat(), Until::Final).await });
    assert!(posted.unwrap().iter().all(Result::is_ok));
    cluster.signal("prover-0", "CONT");
    rebuild(&cluster);

    let again = thief.owner.swap(&notes[0], &notes[2]).0;
    assert_eq!(submit(&cluster, &again).err(), Some(Refusal::Spent { leg: 0 }));
    submit(&cluster, &thief.owner.swap(&change, &notes[1]).0).unwrap();
    alice.json("withdraw 100 USDC --wait");
    let bond = ledger_status(&cluster).head.bond;
    eventually("the void receipt to cost the bond", || {
        drop(block_on(async { cluster.ledger().challenge(&void_receipt).await }));
        (ledger_status(&cluster).head.bond < bond).then_some(())
    });
    assert_audit_passes(&cluster);
}

#[test]
fn a_backup_from_before_a_rebuild_does_not_outvote_the_rebuilt_group() {
    let cluster = Cluster::up_with(THREE, "--block-time 500ms");
    let (mut bare, notes) = bare_owner(&cluster, 2);
    await_settled(&cluster);
    // Each start has an election, so the backup has a later term than the new group will reach.
    for _ in 0..8 {
        SEQUENCERS.iter().for_each(|name| drop(cluster.json(&format!("cluster stop {name}"))));
        cluster.json("cluster up --dir cluster --detach");
    }
    let [data, backup] =
        ["data", "backup"].map(|it| cluster.path(&format!("cluster/sequencer-0/{it}")));
    cluster.json("cluster stop sequencer-0");
    copy_dir(&data, &backup);
    SEQUENCERS.iter().for_each(|name| wipe(&cluster, name));
    rebuild(&cluster);
    let (swap, successors) = bare.owner.swap(&notes[0], &notes[1]);
    let receipt = submit(&cluster, &swap).unwrap();

    cluster.json("cluster down");
    fs::remove_dir_all(&data).unwrap();
    copy_dir(&backup, &data);
    cluster.json("cluster up --dir cluster --detach");
    assert!(submit(&cluster, &swap).unwrap() == receipt);
    // The others are then copied from the member that had the backup.
    for name in ["sequencer-1", "sequencer-2"] {
        wipe(&cluster, name);
        cluster.json("cluster up --dir cluster --detach");
    }
    let (again, _) = bare.owner.withdraw(&notes[0]);
    assert_eq!(submit(&cluster, &again).err(), Some(Refusal::Spent { leg: 0 }));
    submit(&cluster, &bare.owner.withdraw(&successors[0]).0).unwrap();
    await_settled(&cluster);
    assert_audit_passes(&cluster);
}
