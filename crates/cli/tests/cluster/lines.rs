//! Funds that stand in orders: what else can use them, and how they come back without the operator.

use serde_json::Value;

use crate::harness::{Cluster, Trader, await_deposits, eventually, sentence, tokens};

const FILLS: usize = 12;

/// Alice has asked 100 USDC for each of 2 of her 3 ETH. Returns her, her phrase, Bob and the order's id.
fn resting_ask(cluster: &Cluster) -> (Trader<'_>, String, Trader<'_>, Value) {
    let (alice, phrase) = cluster.trader("alice", "3 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "500 USDC 1 BTC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let order = alice.json("sell 2 ETH/USDC --price 100")["id"].take();
    (alice, phrase, bob, order)
}

#[test]
fn the_phrase_alone_finds_every_fill_of_an_order_and_claims_its_note_after_a_freeze() {
    let cluster = Cluster::up("--block-time 500ms --exit-delay 60");
    let (alice, phrase, bob, order) = resting_ask(&cluster);
    for _ in 0..FILLS {
        bob.json("buy 0.1 ETH/USDC --price 100 --ioc");
    }
    bob.await_final();

    // The folder that placed the order was away all that time.
    let known = alice.history("trade");
    assert_eq!(known.len(), FILLS);
    for fill in &known {
        assert_eq!(fill["order"], order);
        assert_eq!([&fill["market"], &fill["side"], &fill["price"]], ["ETH/USDC", "sell", "100"]);
        assert!(fill["receipt"].is_string());
    }

    cluster.stop_operator();
    let (copy, balance) = cluster.restore("copy", &phrase);
    assert!(sentence(&balance["balances"]).ends_with("FEE, 120 USDC, 1.8 ETH"));
    let found = copy.history("trade");
    assert_eq!(found.len(), FILLS);
    // Only a first fill posts no time.
    for (found, known) in found.iter().zip(&known).skip(1) {
        assert_eq!(found["time"], known["time"]);
        assert_eq!(found["approximate_time"], false);
    }

    let report = copy.json_from_the_ledger("exit --wait");
    assert_eq!([&report["finished"], &report["frozen"]], [true, true]);
    assert_eq!(tokens(&report), "120 USDC, 1.8 ETH");
    assert_eq!(alice.holds(), "");
    let ended = alice.json("orders --all")["orders"][0].take();
    assert_eq!([&ended["cause"], &ended["filled"]], ["frozen", "1.2"]);
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn an_open_orders_proceeds_can_be_offered_swapped_and_withdrawn_and_its_rest_cannot() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _, bob, order) = resting_ask(&cluster);
    let buy = || assert_eq!(bob.json("buy 0.5 ETH/USDC --price 100 --ioc")["filled"], "0.5");
    buy();
    let balance = alice.json("balance");
    assert_eq!(sentence(&balance["in_orders"]), "1.5 ETH");
    assert!(sentence(&balance["available"]).ends_with("FEE, 50 USDC, 1 ETH"));
    alice.fails("withdraw 1.1 ETH", "set aside");

    alice.json("offer --give 50 USDC --get 1 BTC --out hers");
    buy();
    bob.json("offer --give 0.5 BTC --get 50 USDC --out his");
    alice.json("accept his");
    buy();
    assert_eq!(sentence(&alice.json("withdraw all USDC")["funds"]), "50 USDC");
    alice.fails("buy 1 BTC/USDC --price 50", "too little");

    let open = alice.json("orders")["orders"][0].take();
    assert_eq!((&open["id"], &open["filled"]), (&order, &"1.5".into()));
    assert_eq!(alice.json("balance")["offers"].as_array().unwrap().len(), 1);
}

#[test]
fn revoking_all_and_leaving_each_end_another_devices_order() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase, bob, order) = resting_ask(&cluster);
    let (phone, _) = cluster.restore("phone", &phrase);
    let await_empty_book =
        || eventually("an empty book", || bob.json("book ETH/USDC")["ask"].is_null().then_some(()));
    bob.json("buy 0.5 ETH/USDC --price 100 --ioc");
    let revoked = phone.json("revoke --all");
    assert_eq!(revoked["ended_orders"][0], order);
    assert!(!revoked["moves"].as_array().unwrap().is_empty());
    await_empty_book();

    let order = alice.json("sell 2 ETH/USDC --price 100")["id"].take();
    bob.json("buy 0.5 ETH/USDC --price 100 --ioc");
    let left = phone.json("exit --wait");
    assert_eq!(left["ended_orders"][0], order);
    assert_eq!(tokens(&left), "100 USDC, 2 ETH");
    await_empty_book();
}
