//! An operator that fills an owner's order just ahead of each exit, and hides that it has.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use serde_json::{Value, json};
use veil_protocol::{InboxEntry, Nullifier, PublicKey, QueuedExit};

use crate::harness::{
    Cluster, Trader, await_deposits, block_on, eventually, sentence, stderr, tokens,
};
use crate::serve::Daemon;

/// An owner with a resting order, her phrase, and the operator's accomplice.
fn resting_order(cluster: &Cluster) -> (Trader<'_>, String, Trader<'_>) {
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (mallory, _) = cluster.trader("mallory", "5 ETH 1 FEE");
    await_deposits(&[&alice, &mallory]);
    alice.json("buy 1 ETH/USDC --price 100");
    alice.await_final();
    (alice, phrase, mallory)
}

/// An order waits for its fill while the provers have no room for more trades.
fn sell_to_the_owner(mallory: &Trader) {
    let sale = mallory.json("sell 0.1 ETH/USDC --price 100");
    if sale["filled"] != "0.1" {
        let read = format!("orders {}", sale["id"].as_str().unwrap());
        eventually("the fill", || (mallory.json(&read)["filled"] == "0.1").then_some(()));
    }
}

/// Lets the owner demand her funds while two fills that she cannot see are on their way to the ledger.
/// Returns once the operator has taken in every demand.
fn outrun(owner: &Trader, mallory: &Trader) {
    for _ in 0..2 {
        sell_to_the_owner(mallory);
    }
    let cluster = owner.cluster;
    cluster.signal("prover-0", "STOP");
    cluster.json("cluster stop exchange-0");
    let report = owner.json_from_the_ledger("exit");
    cluster.json("cluster start exchange-0");
    cluster.signal("prover-0", "CONT");
    assert_eq!(report["finished"], false);
    let entries = block_on(async { cluster.ledger().status().await.unwrap().head.inbox_entries });
    eventually("the inbox to be consumed", || {
        let status = block_on(async { cluster.ledger().status().await.unwrap() });
        (status.finalized.rollup.inbox_cursor >= entries).then_some(())
    });
}

/// The exit delay is three days, so this ends only if the owner needs no further round.
fn leave_with_the_operator_gone(owner: &Trader) -> Value {
    owner.cluster.stop_operator();
    let report = owner.json_from_the_ledger("exit --wait");
    assert_eq!((&report["finished"], &report["frozen"]), (&true.into(), &false.into()));
    assert_eq!(owner.cluster.json("audit")["valid"], true);
    report
}

/// The exits that opened a note and came too late.
fn void_exits(cluster: &Cluster) -> usize {
    let batches: Vec<_> = block_on(async { cluster.ledger().scan(0).try_collect().await.unwrap() });
    let is_void = |(exit, paid): &&(QueuedExit, bool)| !paid && !exit.is_revocation();
    batches.iter().flat_map(|batch| &batch.exits).filter(is_void).count()
}

#[test]
fn one_round_is_enough_for_the_wallet_that_signed_the_order() {
    let cluster = Cluster::up("--block-time 2s");
    let (alice, phrase, mallory) = resting_order(&cluster);
    outrun(&alice, &mallory);
    assert_eq!(void_exits(&cluster), 1);

    // The parked note is still hers, and the order can take no more of it.
    assert!(stderr(&alice.run("balance")).contains("claim them with `veil wallet exit`"));
    let is_gone = || mallory.json("book ETH/USDC")["bid"].is_null().then_some(());
    eventually("the exchange to drop the order", is_gone);
    assert_eq!(mallory.json("sell 0.1 ETH/USDC --price 100")["filled"], "0");
    let (_, restored) = cluster.restore("before", &phrase);
    assert_eq!(sentence(&restored["balances"]), "80 USDC, 0.2 ETH");
    let (other_device, _) = cluster.restore("other", &phrase);

    assert_eq!(tokens(&leave_with_the_operator_gone(&alice)), "80 USDC, 0.2 ETH");
    assert_eq!(other_device.holds(), "");
    assert_eq!(cluster.restore("after", &phrase).0.holds(), "");
}

#[test]
fn one_round_is_enough_for_a_maker_whose_quotes_were_filled_unseen() {
    let cluster = Cluster::up("--block-time 2s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (mallory, _) = cluster.trader("mallory", "5 ETH 1 FEE");
    await_deposits(&[&alice, &mallory]);
    let daemon = Daemon::start(&alice, "");
    let bid = |amount: &str| {
        daemon.set(&[json!({
            "name": "bid", "market": "ETH/USDC", "side": "buy", "amount": amount, "price": "100",
            "expires": "50m", "fills": 2,
        })])
    };
    bid("0.9");
    alice.await_final();
    // Only the daemon hears of these, and its next quotes reach further than the first.
    for (fills, amount) in (1..).zip(["0.8", "0.7", "0.6"]) {
        sell_to_the_owner(&mallory);
        eventually("the daemon to hear", || (daemon.get("/fills")["last"] == fills).then_some(()));
        bid(amount);
    }
    drop(daemon);
    outrun(&alice, &mallory);
    assert_eq!(tokens(&leave_with_the_operator_gone(&alice)), "50 USDC, 0.5 ETH");
    assert_eq!(cluster.restore("after", &phrase).0.holds(), "");
}

#[test]
fn one_round_is_enough_for_the_phrase_alone() {
    let cluster = Cluster::up("--block-time 2s");
    let (_, phrase, mallory) = resting_order(&cluster);
    let (copy, _) = cluster.restore("copy", &phrase);
    outrun(&copy, &mallory);
    assert_eq!(void_exits(&cluster), 1);
    assert_eq!(tokens(&leave_with_the_operator_gone(&copy)), "80 USDC, 0.2 ETH");
}

#[test]
fn one_round_is_enough_however_many_orders_stand_on_each_others_unsettled_fills() {
    let cluster = Cluster::up("--block-time 2s");
    let (alice, phrase, mallory) = resting_order(&cluster);
    let (copy, _) = cluster.restore("copy", &phrase);
    let mut order = alice.json("orders")["orders"][0].take();
    for amount in ["0.8", "0.6"] {
        mallory.json("sell 0.1 ETH/USDC --price 100");
        order = alice.json(&format!("replace {} --amount {amount}", order["id"].as_str().unwrap()));
    }
    outrun(&copy, &mallory);
    assert_eq!(tokens(&leave_with_the_operator_gone(&copy)), "60 USDC, 0.4 ETH");
}

#[test]
fn an_exit_covers_the_successors_of_a_move_that_was_never_made() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.await_final();
    // The exchange declines the order, and has been given the move that makes its note.
    alice.fails("buy 1 ETH/USDC --price 12.345678", "tick");
    alice.json_from_the_ledger("exit --wait");
    let inbox = block_on(async { cluster.ledger().inbox(0).await.unwrap() });
    let revoked = BTreeSet::from_iter(inbox.iter().filter_map(|arrival| match arrival.entry {
        InboxEntry::Exit(exit) => Some(exit.nullifier),
        _ => None,
    }));
    let closed = BTreeSet::from_iter(inbox.iter().filter_map(|arrival| match arrival.entry {
        InboxEntry::Closure(line) => Some(Nullifier::of_key(&PublicKey::of_name(&line.owner))),
        _ => None,
    }));
    assert_eq!(revoked.intersection(&closed).count(), 3, "the note, and both successors");
}
