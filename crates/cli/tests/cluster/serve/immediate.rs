//! Immediate orders, which the daemon carries out without the wallet.

use std::collections::BTreeSet;
use std::path::PathBuf;

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::{book, held, quote, traders};
use crate::harness::{Cluster, Trader, await_deposits, block_on, eventually};

fn buy(id: impl ToString, amount: u32) -> Value {
    json!({
        "request_id": id.to_string(), "market": "T0/T1", "side": "buy",
        "amount": amount.to_string(), "price": "100", "ioc": true,
    })
}

/// Repeats a call until it has an outcome that does not pass.
fn settled(daemon: &Daemon, order: &Value) -> (u16, Value) {
    eventually("an outcome", || Some(daemon.call("POST /orders", order)).filter(|it| it.0 < 500))
}

/// A daemon whose next immediate order needs no command.
fn warm(taker: &Trader) -> Daemon {
    let daemon = Daemon::start(taker, "");
    let mut idle = buy(rand::random::<u64>(), 1);
    idle["price"] = "1".into();
    for id in [0, 1].map(|_| rand::random::<u64>()) {
        idle["request_id"] = id.to_string().into();
        assert_eq!(settled(&daemon, &idle).1["cause"], "unmatched");
    }
    daemon
}

fn files(trader: &Trader, prefix: &str) -> Vec<PathBuf> {
    let files = std::fs::read_dir(trader.cluster.path(trader.name)).unwrap().flatten();
    files
        .filter(|it| it.file_name().to_string_lossy().starts_with(prefix))
        .map(|it| it.path())
        .collect()
}

#[test]
fn orders_side_by_side_each_trade_once_and_their_ids_bind_every_later_run() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    maker.json("sell 1000 T0/T1 --price 100");
    let daemon = warm(&taker);
    let (mut feed, commands) = (daemon.feed(""), files(&taker, "request-").len());

    // One id comes twice, and one order cannot be read.
    let mut orders = Vec::from_iter((0..40).chain([7]).map(|id| buy(id, 2)));
    orders.push(json!({ "request_id": "unread" }));
    let batch = daemon.done("POST /orders/batch", json!({ "orders": orders }));
    let (unread, results) = batch["results"].as_array().unwrap().split_last().unwrap();
    assert_eq!(unread["status"], 400);
    assert!(results.iter().all(|it| it["done"]["filled"] == "2"), "{batch}");
    let receipts = results.iter().map(|it| it["done"]["fills"][0]["receipt"].to_string());
    let told = (0..40).map(|_| feed.find("fill", |_| true)["receipt"].to_string());
    assert_eq!(BTreeSet::from_iter(receipts), BTreeSet::from_iter(told));
    // The repeat needs one, and so does any order that meets a refusal on a busy machine.
    assert!(files(&taker, "request-").len() < commands + 10, "most needed no command");

    cluster.json("operator market T0/T1 --halt");
    assert_eq!(daemon.call("POST /orders", &buy("refused", 1)).0, 409);
    cluster.json("operator market T0/T1 --resume");

    // The wallet has the notes back whenever it needs them.
    daemon.done("POST /withdraw", json!({ "request_id": "out", "amount": "80", "asset": "T0" }));
    drop(daemon);
    let mut first = results[3]["done"].clone();
    first["repeated"] = true.into();
    let rerun = "buy 2 T0/T1 --price 100 --ioc --request-id";
    assert_eq!(taker.json(&format!("{rerun} 3")), first);
    taker.fails("withdraw 1 T0 --request-id 4", "other terms");
    taker.fails("buy 1 T0/T1 --price 100 --ioc --request-id refused", "halted");
    let daemon = Daemon::start(&taker, "");
    assert_eq!(daemon.done("POST /orders", buy(4, 2))["id"], results[4]["done"]["id"]);
    assert_eq!(daemon.call("POST /orders", &buy(5, 3)).0, 400);
    let balance = daemon.get("/balance");
    assert_eq!([held(&balance, "T0"), held(&balance, "T1")], [10_000, 1_000_000 - 8000]);
}

#[test]
fn an_order_whose_daemon_died_trades_once_even_if_the_exchange_forgets_it() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let sold = || 10_000 - held(&maker.json("balance"), "T0");
    for (round, forgets) in [(1, false), (2, true)] {
        maker.json("sell 100 T0/T1 --price 100");
        let daemon = warm(&taker);
        assert_eq!(settled(&daemon, &buy(round, 1)).1["filled"], "1");
        drop(daemon);
        // As a loss of power leaves it: the order was saved before it was sent, and its end was not.
        let log =
            files(&taker, "immediate-").into_iter().max_by_key(|it| it.metadata().unwrap().len());
        let log = std::fs::File::options().write(true).open(log.unwrap()).unwrap();
        log.set_len(log.metadata().unwrap().len() - 1).unwrap();
        if forgets {
            taker.await_final();
            cluster.json("cluster stop exchange-0");
            std::fs::remove_dir_all(cluster.path("cluster/exchange-0/data")).unwrap();
            cluster.json("cluster start exchange-0");
            eventually("the exchange", || book(&maker));
            maker.json("sell 100 T0/T1 --price 100");
        }
        let (status, order) = settled(&Daemon::start(&taker, ""), &buy(round, 1));
        assert_eq!((status, &order["filled"], sold()), (200, &"1".into(), round), "{order}");
        assert_eq!(order["repeated"], true);
    }
}

#[test]
fn an_exit_gets_ahead_of_every_immediate_order_that_could_still_be_filled() {
    let cluster = Cluster::up("--block-time 1s");
    let [_, taker] = traders(&cluster);
    let daemon = warm(&taker);
    let mut deep = buy("deep", 200);
    deep["fills"] = 200.into();
    assert_eq!(daemon.done("POST /orders", deep)["cause"], "unmatched");
    assert_eq!(files(&taker, "request-").len(), 1, "only the first order needed a command");
    drop(daemon);
    let entries =
        || block_on(async { cluster.ledger().status().await.unwrap().head.inbox_entries });
    let before = entries();
    taker.json_from_the_ledger("exit");
    assert!(entries() > before + 200);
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
    quoting.set(&Vec::from_iter((0..12).map(named)));
    let (_, order) = settled(&warm(&taker), &buy("deep", 12));
    assert_eq!(
        (&order["status"], order["fills"].as_array().unwrap().len()),
        (&"filled".into(), 12)
    );
}

#[test]
fn funds_that_no_quote_needs_can_be_used() {
    let cluster = Cluster::up("--block-time 1s");
    let (maker, _) = cluster.trader("maker", "100 T0 5 FEE");
    let (taker, _) = cluster.trader("taker", "100 T0 100000 T1 5 FEE");
    await_deposits(&[&maker, &taker]);
    let daemon = Daemon::start(&maker, "");
    let standing = || {
        let quotes = daemon.get("/quotes")["quotes"].as_array().unwrap().clone();
        let amount = |it: &Value, field: &str| it[field].as_str().unwrap().parse::<u32>().unwrap();
        quotes.iter().map(|it| amount(it, "amount") - amount(it, "filled")).sum::<u32>()
    };
    for level in 0..10 {
        let mut ask = quote("sell", 10, 200 + level);
        (ask["name"], ask["expires"]) = (level.to_string().into(), "50m".into());
        daemon.set(&[ask]);
    }
    assert_eq!(standing(), 100);

    // The proceeds of half a quote pay for a bid, and those of the next for a hedge.
    taker.json("buy 5 T0/T1 --price 200 --ioc");
    daemon.set(&[quote("buy", 20, 50)]);
    assert_eq!((standing(), book(&taker).unwrap()), (95 + 20, "50 200".into()));
    taker.json("buy 3 T0/T1 --price 200 --ioc");
    taker.json("sell 6 T0/T1 --price 100");
    assert_eq!(settled(&daemon, &buy("hedge", 6)).1["filled"], "6");
    assert_eq!((standing(), book(&taker).unwrap()), (92 + 20, "50 200".into()));

    let too_much = json!({ "request_id": "out", "amount": "7", "asset": "T0" });
    assert_eq!((daemon.call("POST /withdraw", &too_much).0, standing()), (409, 112));
}
