//! Immediate orders through the daemon.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::{held, quote, traders};
use crate::harness::{Cluster, block_on, eventually};

fn buy(id: impl ToString, amount: u32) -> Value {
    json!({
        "request_id": id.to_string(), "market": "T0/T1", "side": "buy",
        "amount": amount.to_string(), "price": "100", "ioc": true,
    })
}

/// Repeats a call until it has an outcome that does not pass. Also returns the request id of that.
fn settled(daemon: &Daemon, mut order: Value) -> (String, Value) {
    let decided = || Some(daemon.decided("POST /orders", &mut order)).filter(|it| it.0 < 500);
    let (_, outcome) = eventually("an outcome", decided);
    (order["request_id"].as_str().unwrap().into(), outcome)
}

#[test]
fn orders_side_by_side_each_trade_once_and_their_ids_bind_every_later_run() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    maker.json("sell 1000 T0/T1 --price 100");
    let daemon = Daemon::start(&taker, "");
    let mut feed = daemon.feed("");

    // One id comes twice.
    let (ids, results): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
        let daemon = &daemon;
        let place = |id| scope.spawn(move || settled(daemon, buy(id, 2)));
        let calls = Vec::from_iter((0..8).chain([7]).map(place));
        calls.into_iter().map(|call| call.join().unwrap()).unzip()
    });
    assert!(results.iter().all(|it| it["filled"] == "2"), "{results:?}");
    let receipts = results.iter().map(|it| it["fills"][0]["receipt"].to_string());
    let told = (0..8).map(|_| feed.find("fill", |_| true)["receipt"].to_string());
    assert_eq!(BTreeSet::from_iter(receipts), BTreeSet::from_iter(told));

    cluster.json("operator market T0/T1 --halt");
    let mut refused = buy("refused", 1);
    assert_eq!(daemon.decided("POST /orders", &mut refused).0, 409);
    cluster.json("operator market T0/T1 --resume");

    daemon.done_in_time(
        "POST /withdraw",
        json!({ "request_id": "out", "amount": "16", "asset": "T0" }),
    );
    drop(daemon);
    let mut first = results[3].clone();
    first["repeated"] = true.into();
    let rerun = "buy 2 T0/T1 --price 100 --ioc --request-id";
    assert_eq!(taker.json(&format!("{rerun} {}", ids[3])), first);
    taker.fails(&format!("withdraw 1 T0 --request-id {}", ids[4]), "other terms");
    let refused = refused["request_id"].as_str().unwrap();
    taker.fails(&format!("buy 1 T0/T1 --price 100 --ioc --request-id {refused}"), "halted");
    let daemon = Daemon::start(&taker, "");
    assert_eq!(daemon.done("POST /orders", buy(&ids[4], 2))["id"], results[4]["id"]);
    assert_eq!(daemon.call("POST /orders", &buy(&ids[5], 3)).0, 400);
    let balance = daemon.get("/balance");
    assert_eq!([held(&balance, "T0"), held(&balance, "T1")], [10_000, 1_000_000 - 1600]);
}

#[test]
fn an_exit_gets_ahead_of_every_immediate_order_that_could_still_be_filled() {
    let cluster = Cluster::up("--block-time 1s");
    let [_, taker] = traders(&cluster);
    let daemon = Daemon::start(&taker, "");
    let mut deep = buy("deep", 200);
    deep["fills"] = 200.into();
    assert_eq!(daemon.done_in_time("POST /orders", deep)["cause"], "unmatched");
    drop(daemon);
    let entries =
        || block_on(async { cluster.ledger().status().await.unwrap().head.inbox_entries });
    let before = entries();
    taker.json_from_the_ledger("exit");
    // One closure of its line does what a revocation for each fill did.
    assert!((2..200).contains(&(entries() - before)));
}

#[test]
fn an_order_that_sweeps_more_than_it_was_signed_for_is_renewed() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let named = |name: u32| {
        let mut ask = quote("sell", 1, 100);
        ask["name"] = name.to_string().into();
        ask
    };
    let quoting = Daemon::start(&maker, "");
    // One signature pays for 64 fills.
    quoting.set(&Vec::from_iter((0..35).map(named)));
    quoting.set(&Vec::from_iter((35..70).map(named)));
    let (_, order) = settled(&Daemon::start(&taker, ""), buy("deep", 70));
    assert_eq!(
        (&order["status"], order["fills"].as_array().unwrap().len()),
        (&"filled".into(), 70)
    );
}

#[test]
fn a_quotes_proceeds_can_be_withdrawn_while_it_stands() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    daemon.set(&[quote("sell", 10, 100)]);
    let mut feed = daemon.feed("");
    taker.json("buy 5 T0/T1 --price 100 --ioc");
    feed.find("fill", |_| true);
    let standing = || daemon.get("/quotes")["quotes"][0]["id"].clone();
    let withdraw = |amount, asset| {
        let mut call = json!({ "request_id": asset, "amount": amount, "asset": asset });
        daemon.decided("POST /withdraw", &mut call).0
    };
    let before = standing();
    assert_eq!(withdraw("9991", "T0"), 400);
    assert_eq!((withdraw("1000500", "T1"), standing()), (200, before));
    assert_eq!(taker.json("buy 6 T0/T1 --price 100 --ioc")["filled"], "5");
}

#[test]
fn a_call_that_was_done_stays_done_when_its_order_is_later_turned_away() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, _] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut stop = buy("stop", 1);
    stop["stop"] = "90".into();
    let (request_id, first) = settled(&daemon, stop.clone());
    assert_eq!(first["status"], "open");
    maker.json("sell 1 T0/T1 --price 95");
    let order = format!("/orders/{}", first["id"].as_str().unwrap());
    eventually("its end", || (daemon.get(&order)["cause"] == "self_trade").then_some(()));
    stop["request_id"] = request_id.into();
    assert_eq!(daemon.done("POST /orders", stop)["repeated"], true);
}
