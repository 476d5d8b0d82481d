//! A maker's safety switches, when the bot, the daemon, the exchange or the ledger fails.

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::{await_book, book, quote, traders};
use crate::harness::{Cluster, await_deposits, eventually};

const ARMED: &str = "cancel_on_disconnect=true";

/// Only a switch can end it within the test.
pub fn lasting(side: &str, price: u32) -> Value {
    let mut quote = quote(side, 10, price);
    quote["expires"] = "50m".into();
    quote
}

fn order(id: &str, price: u32) -> Value {
    json!({ "request_id": id, "market": "T0/T1", "side": "sell", "amount": "1", "price": price.to_string() })
}

pub fn signal_all(cluster: &Cluster, role: &str, signal: &str) {
    for node in cluster.nodes().iter().filter(|node| node["role"] == role) {
        cluster.signal(node["name"].as_str().unwrap(), signal);
    }
}

#[test]
fn a_session_takes_its_own_orders_with_it_whatever_another_daemon_or_feed_does() {
    let cluster = Cluster::up("--block-time 1s");
    let (maker, phrase) = cluster.trader("maker", "10000 T0 1000000 T1 50 FEE");
    await_deposits(&[&maker]);
    let twin = cluster.restore("twin", &phrase).0;
    let other = Daemon::start(&twin, "");
    let _other_feed = other.feed(ARMED);
    other.set(&[lasting("buy", 90)]);

    for round in 0..3 {
        let daemon = Daemon::start(&maker, "");
        daemon.done_in_time("POST /orders", order(&round.to_string(), 102));
        let mut feed = daemon.feed(ARMED);
        for _ in 0..round {
            drop(feed);
            feed = daemon.feed(ARMED);
        }
        daemon.set(&[lasting("sell", 101)]);
        drop(other.feed(ARMED));
        assert_eq!(book(&twin).unwrap(), "90 101");
        daemon.signal("KILL");
        await_book(&twin, "90 none");
    }
}

#[test]
fn quotes_go_when_the_bot_hangs_the_daemon_hangs_or_the_exchange_is_lost() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut onlooker = daemon.feed("");
    let mut await_lapse = || {
        onlooker.find("quote", |news| news["cause"] == "disconnected");
        assert_eq!(book(&taker).unwrap(), "none none");
    };
    daemon.set(&[lasting("sell", 101)]);
    let mut hung = daemon.unread_feed(ARMED);
    await_lapse();
    // As bytes, because a WebSocket would answer the pings first.
    let mut unread = Vec::new();
    let _ = std::io::Read::read_to_end(hung.get_mut(), &mut unread);
    assert!(String::from_utf8_lossy(&unread).contains(r#""message":"no pong came in time"#));

    let feed = daemon.feed(ARMED);
    daemon.set(&[lasting("sell", 101)]);
    daemon.signal("STOP");
    await_book(&taker, "none none");
    daemon.signal("CONT");
    await_lapse();
    drop(feed);

    let feed = daemon.feed(ARMED);
    daemon.set(&[lasting("sell", 101)]);
    // An earlier feed may also have been told that the exchange was lost in the daemon's pause.
    let mut watcher = daemon.feed("");
    watcher.find("status", |news| news["exchange"] == true);
    cluster.signal("exchange-0", "KILL");
    watcher.find("status", |news| news["exchange"] == false);
    let listed = daemon.get("/quotes");
    assert_eq!(
        (&listed["up_to_date"], &listed["quotes"][0]["status"]),
        (&false.into(), &"unknown".into())
    );
    std::thread::sleep(veil_market::GUARD_LIFETIME);
    cluster.json("cluster start exchange-0");
    watcher.find("status", |news| news["exchange"] == true);
    await_lapse();

    // The feed has stayed open, and guards what is set from now on.
    daemon.set(&[lasting("sell", 101)]);
    drop(feed);
    await_lapse();
}

#[test]
fn no_order_that_is_waiting_rests_after_its_session_ends_or_all_are_cancelled() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    for switch in ["feed", "cancel"] {
        let feed = (switch == "feed").then(|| daemon.feed(ARMED));
        daemon.done_in_time("POST /orders", order(switch, 101));
        // The calls reach this machine, and wait there until the daemon wakes.
        daemon.signal("STOP");
        let calls = Vec::from_iter((0..=64).map(|number| {
            let call = order(&format!("{switch}{number}"), 102).to_string();
            daemon.send("POST /orders", &daemon.headers(), &call)
        }));
        drop(feed);
        if switch == "cancel" {
            assert_eq!(maker.json("cancel --all")["orders"].as_array().unwrap().len(), 1);
        }
        await_book(&taker, "none none");
        daemon.signal("CONT");
        for call in calls {
            let answer = std::io::read_to_string(call).unwrap();
            assert!(answer.contains(r#""error""#), "{switch}: {answer}");
        }
        assert_eq!(book(&taker).unwrap(), "none none");
    }
}

#[test]
fn a_cancel_needs_no_ledger_and_takes_effect_once() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let ids = [101, 102, 103, 104].map(|price| {
        daemon.done_in_time("POST /orders", order(&price.to_string(), price))["id"].clone()
    });
    daemon.set(&[lasting("buy", 90)]);
    let mut feed = daemon.feed("");
    let ledgers =
        Vec::from_iter(cluster.nodes().into_iter().filter(|node| node["role"] == "ledger"));
    signal_all(&cluster, "ledger", "KILL");
    feed.find("status", |news| news["ledger"] == false);
    let ask = || daemon.get("/book?market=T0/T1")["ask"].clone();

    assert_eq!(
        daemon.done("POST /cancel", json!({ "request_id": "one", "id": ids[0] }))["status"],
        "cancelled"
    );
    let alone = maker.json(&format!("cancel {}", &ids[1].as_str().unwrap()[..8]));
    assert_eq!(
        json!([
            alone["ended_orders"],
            alone["id"],
            alone["status"],
            alone["fee"]["amount"],
            alone["moves"]
        ]),
        json!([[ids[1]], ids[1], "cancelled", "0", []])
    );
    daemon.done("POST /cancel", json!({ "request_id": "other", "all": true, "market": "T0/T2" }));
    assert_eq!(ask(), "103");
    let first = maker.json("cancel --all --request-id all");
    assert_eq!((first["ended_orders"].as_array().unwrap().len(), ask()), (3, Value::Null));

    daemon.set(&[lasting("buy", 90)]);
    assert_eq!(maker.json("cancel --all --request-id all")["repeated"], true);
    ledgers.iter().for_each(|node| {
        _ = cluster.json(&format!("cluster start {}", node["name"].as_str().unwrap()))
    });
    feed.find("status", |news| news["ledger"] == true);
    assert_eq!(maker.json("cancel --all --request-id all")["repeated"], true);
    assert_eq!(book(&taker).unwrap(), "90 none");
}

#[test]
fn a_daemon_follows_an_exchange_whose_members_all_move_even_if_it_sleeps_through_it() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let urls =
        Vec::from_iter(cluster.target().exchange_urls().unwrap().iter().map(ToString::to_string));
    // The first has only the members' word, and the second only the cluster's directory.
    let daemon = Daemon::start(&maker, &format!("--exchange {}", urls.join(",")));
    let sleeper = Daemon::start(&taker, "");
    sleeper.signal("STOP");
    daemon.set(&[lasting("sell", 101)]);
    let mut members =
        Vec::from_iter(cluster.nodes().into_iter().filter(|node| node["role"] == "exchange"));
    // So the daemon has no cause to ask where they are before the last has gone.
    members.sort_by_key(|node| node["leader"] == true);
    let ports = Vec::from_iter(veil_rpc::free_ports().take(3));
    for (member, (port, _)) in members.iter().zip(&ports) {
        cluster.json(&format!(
            "cluster replace {} 127.0.0.1:{port}",
            member["name"].as_str().unwrap()
        ));
        crate::exchange_group::await_members(&cluster);
    }
    eventually("an order", || {
        (daemon.call("POST /orders", &order("moved", 100)).0 == 200).then_some(())
    });
    daemon.done("POST /cancel", json!({ "request_id": "all", "all": true }));
    // Only the new members know this price. An empty book could also be one from before the sleep.
    daemon.done("POST /orders", order("latest", 102));
    sleeper.signal("CONT");
    eventually("the latest price", || {
        let (_, book) = sleeper.call("GET /book?market=T0/T1", &Value::Null);
        assert_ne!(book["ask"], "101");
        (book["ask"] == "102").then_some(())
    });
}

#[test]
fn a_daemon_that_wakes_shows_no_price_that_lay_unread() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let sleeper = Daemon::start(&taker, "");
    let book = || sleeper.call("GET /book?market=T0/T1", &Value::Null);
    eventually("prices", || (book().0 == 200).then_some(()));
    sleeper.signal("STOP");
    maker.json("sell 1 T0/T1 --price 101");
    // The daemon takes a silence of two seconds for a loss.
    std::thread::sleep(std::time::Duration::from_millis(2500));
    for member in cluster.nodes().iter().filter(|node| node["role"] == "exchange") {
        cluster.json(&format!("cluster stop {}", member["name"].as_str().unwrap()));
    }
    maker.json("cancel --all");
    sleeper.signal("CONT");
    assert_ne!(book().1["ask"], "101");
}
