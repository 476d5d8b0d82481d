//! The record of fills, and markets' rules.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};

use super::daemon::Daemon;
use super::quotes::{await_book, book, quote, traders};
use super::switches::lasting;
use crate::harness::{Cluster, Trader, await_deposits, eventually};

/// Returns the receipt.
fn take(taker: &Trader) -> Value {
    taker.json("buy 1 T0/T1 --price 200 --ioc")["fills"][0]["receipt"].clone()
}

fn column(fills: &Value, field: &str) -> Vec<Value> {
    fills["fills"].as_array().unwrap().iter().map(|fill| fill[field].clone()).collect()
}

#[test]
fn fills_are_numbered_once_across_kills_and_can_be_asked_for_again() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut feed = daemon.feed("");
    let id = daemon.set(&[lasting("sell", 101)])["results"][0]["id"].clone();
    let mut receipts = vec![take(&taker)];
    let first = feed.find("fill", |_| true);
    assert_eq!(
        (&first["sequence"], &first["order"], &first["fee"]["amount"]),
        (&1.into(), &id, &"0".into())
    );
    humantime::parse_rfc3339(first["time"].as_str().unwrap()).unwrap();

    drop((daemon, feed));
    receipts.extend([take(&taker), take(&taker)]);
    let daemon = Daemon::start(&maker, "");
    let mut feed = daemon.feed("after=1");
    maker.json("sell 1 T0/T1 --price 100");
    receipts.push(take(&taker));
    for (sequence, name) in [(2, json!("sell")), (3, json!("sell")), (4, Value::Null)] {
        let fill = feed.find("fill", |_| true);
        assert_eq!((&fill["sequence"], &fill["name"]), (&sequence.into(), &name));
        assert_eq!((&fill["receipt"], &fill["fee"]), (&receipts[sequence - 1], &first["fee"]));
    }

    drop((daemon, feed));
    let daemon = Daemon::start(&maker, "");
    let all = eventually("the record", || {
        Some(daemon.get("/fills")).filter(|it| it["up_to_date"] == true)
    });
    assert_eq!((column(&all, "receipt"), &all["fills"][0]["time"]), (receipts, &first["time"]));
    let page = daemon.get("/fills?after=1&limit=2");
    assert_eq!(
        (column(&page, "sequence"), &page["more"]),
        (vec![2.into(), 3.into()], &true.into())
    );
    assert_eq!(daemon.call("GET /fills?after=5", &Value::Null).0, 400);
    daemon.get("/history?last=65536");

    let open = daemon.set(&[lasting("sell", 150)])["results"][0]["id"].clone();
    let listed = daemon.get("/orders?all=true");
    let row = |id: &Value| {
        let row = listed["orders"].as_array().unwrap().iter().find(|it| it["id"] == *id).unwrap();
        [row["status"].clone(), row["filled"].clone()]
    };
    assert_eq!(json!([row(&id), row(&open)]), json!([["cancelled", "3"], ["open", "0"]]));
    assert_eq!(daemon.get("/orders")["orders"], json!([]));
}

#[test]
fn a_fill_that_cannot_be_checked_yet_is_held() {
    let cluster = Cluster::up("--block-time 500ms");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut feed = daemon.feed("");
    daemon.set(&[lasting("sell", 101)]);
    // It wakes to a receipt under a key that it has not heard of.
    daemon.signal("STOP");
    cluster.json("operator rotate-key receipt");
    let receipts = [(); 3].map(|()| {
        let receipt = take(&taker);
        taker.await_final();
        receipt
    });
    daemon.signal("CONT");
    assert_eq!([(); 3].map(|()| feed.find("fill", |_| true)["receipt"].clone()), receipts);
    eventually("the quote", || {
        let quote = &daemon.get("/quotes")["quotes"][0];
        (quote["filled"] == "3" && quote["status"] == "open").then_some(())
    });
}

#[test]
fn the_operator_sets_a_markets_rules_and_halts_it() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let set = cluster.json("operator market T0/T1 --tick 5 --lot 2 --least 400");
    assert_eq!([&set["tick"], &set["lot"], &set["least"]], ["5", "2", "400"]);
    let mut rules = daemon.get("/book?market=T0/T1")["rules"].clone();
    rules["home"] = "exchange-0".into();
    assert_eq!(rules, set);
    let refused = daemon.done_in_time(
        "POST /quotes",
        json!({ "request_id": "1", "set": [quote("sell", 10, 101)] }),
    );
    assert!(refused["results"][0]["message"].as_str().unwrap().contains("tick"), "{refused}");
    daemon.set(&[lasting("sell", 100)]);
    taker.fails("buy 5 T0/T1 --price 100", "lot");
    taker.fails("buy 2 T0/T1 --price 100", "least value");

    cluster.json("operator market T1/T0 --halt");
    cluster.signal("exchange-0", "KILL");
    cluster.json("cluster start exchange-0");
    assert_eq!(eventually("the book", || book(&taker)), "none none");
    taker.fails("buy 4 T0/T1 --price 100", "halted");
    assert_eq!(cluster.json("operator market T0/T1 --resume"), set);
    super::quotes::await_book(&taker, "none 100");
    assert_eq!(taker.json("buy 4 T0/T1 --price 100")["filled"], "4");
}

#[test]
fn small_fills_end_a_quote_only_if_it_says_how_many_it_takes() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut feed = daemon.feed("quiet=true");
    let mut ask = lasting("sell", 101);
    let id = daemon.set(&[ask.clone()])["results"][0]["id"].clone();
    (0..8).for_each(|_| assert!(take(&taker).is_string()));
    feed.find("fill", |fill| fill["sequence"] == 8);
    let quote = &daemon.get("/quotes")["quotes"][0];
    assert_eq!(json!([quote["id"], quote["status"], quote["filled"]]), json!([id, "open", "8"]));
    ask["fills"] = 1.into();
    daemon.set(&[ask]);
    take(&taker);
    feed.find("quote", |news| news["cause"] == "out_of_fills");
    assert_eq!(book(&taker).unwrap(), "none none");
}

#[test]
fn a_fill_that_the_exchange_has_forgotten_is_recorded_all_the_same() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let id = Daemon::start(&maker, "").set(&[lasting("sell", 101)])["results"][0]["id"].clone();
    let receipt = take(&taker);
    cluster.json("cluster stop exchange-0");
    cluster.json("cluster start exchange-0");

    let daemon = Daemon::start(&maker, "");
    let fill = daemon.feed("after=0").find("fill", |_| true);
    assert_eq!([&fill["order"], &fill["name"], &fill["receipt"]], [&id, &json!("sell"), &receipt]);
}

#[test]
fn a_fill_that_a_dead_or_frozen_daemon_missed_has_the_time_at_which_it_was_made() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let take_unseen = || {
        // Its batch has then been open for long, and it is long past when the daemon finds it.
        let later = |start: SystemTime| {
            eventually("time", || (start.elapsed().unwrap().as_secs() >= 4).then(SystemTime::now))
        };
        taker.json("withdraw 1 T0");
        let before = later(SystemTime::now());
        take(&taker);
        let after = SystemTime::now();
        later(after);
        // The exchange keeps times to within a second.
        before - Duration::from_secs(1)..after + Duration::from_secs(1)
    };
    let time = |row: &Value| humantime::parse_rfc3339(row["time"].as_str().unwrap()).unwrap();
    let daemon = Daemon::start(&maker, "");
    daemon.set(&[lasting("sell", 101)]);
    daemon.signal("STOP");
    let frozen = take_unseen();
    daemon.signal("CONT");
    assert!(frozen.contains(&time(&daemon.feed("after=0").find("fill", |_| true))));

    // It wakes to an exchange that is down, and cannot ask.
    daemon.signal("STOP");
    let cut_off = take_unseen();
    cluster.signal("exchange-0", "KILL");
    daemon.signal("CONT");
    let mut feed = daemon.feed("after=1");
    feed.find("status", |news| news["exchange"] == false);
    cluster.json("cluster start exchange-0");
    assert!(cut_off.contains(&time(&daemon.feed("after=1").find("fill", |_| true))));

    // A new leader has no price for a quote until its daemon has stated it again.
    await_book(&taker, "none 101");
    drop(daemon);
    let dead = take_unseen();
    let daemon = Daemon::start(&maker, "");
    let missed = time(&daemon.feed("after=2").find("fill", |_| true));
    assert!(dead.contains(&missed), "{missed:?} is not in {dead:?}");
    let in_history = time(maker.history("trade").last().unwrap());
    assert_eq!(missed.duration_since(in_history).unwrap().as_secs(), 0);
}

#[test]
fn a_running_daemon_dates_another_devices_fills_by_when_they_happened() {
    let cluster = Cluster::up("--block-time 1s");
    let (maker, phrase) = cluster.trader("maker", "100 T0 5 FEE");
    let (taker, _) = cluster.trader("taker", "100000 T1 5 FEE");
    await_deposits(&[&maker, &taker]);
    let (phone, _) = cluster.restore("phone", &phrase);
    let (quoting, watching) = (Daemon::start(&maker, ""), Daemon::start(&phone, ""));
    let mut feed = watching.feed("");
    for _ in 0..20 {
        quoting.set(&[lasting("sell", 101)]);
        // Times are cut to whole milliseconds.
        let before = SystemTime::now() - Duration::from_millis(1);
        let receipt = take(&taker);
        let fill = feed.find("fill", |_| true);
        let time = humantime::parse_rfc3339(fill["time"].as_str().unwrap()).unwrap();
        assert_eq!(fill["receipt"], receipt);
        assert!((before..SystemTime::now()).contains(&time), "{fill} is not after {before:?}");
    }
    for (daemon, device) in [(&quoting, &maker), (&watching, &phone)] {
        let last =
            eventually("the fills", || column(&daemon.get("/fills"), "time").get(19).cloned());
        let rows = daemon.get("/history?last=1");
        let seconds = |time: &Value| time.as_str().unwrap()[..19].to_owned();
        assert_eq!(seconds(&rows["history"][0]["time"]), seconds(&last), "{}", device.name);
    }
}
