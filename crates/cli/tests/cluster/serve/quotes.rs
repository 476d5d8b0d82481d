//! A maker's quotes through `veil wallet serve`, while takers, other commands and faults come at them.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use super::daemon::Daemon;
use crate::harness::{Cluster, Trader, await_deposits, eventually, send_signal, sentence, success};

pub fn quote(side: &str, amount: u32, price: u32) -> Value {
    let (amount, price) = (amount.to_string(), price.to_string());
    json!({ "name": side, "market": "T0/T1", "side": side, "amount": amount, "price": price })
}

pub fn traders(cluster: &Cluster) -> [Trader<'_>; 2] {
    let traders =
        ["maker", "taker"].map(|name| cluster.trader(name, "10000 T0 1000000 T1 50 FEE").0);
    await_deposits(&traders.each_ref());
    traders
}

/// The bid and the ask, as anyone sees them.
pub fn book(anyone: &Trader) -> Option<String> {
    let book = success(&anyone.run("book T0/T1 --json"))?;
    Some(["bid", "ask"].map(|side| book[side].as_str().unwrap_or("none")).join(" "))
}

#[track_caller]
pub fn await_book(anyone: &Trader, expected: &str) {
    eventually(expected, || (book(anyone)? == expected).then_some(()));
}

pub fn held(balance: &Value, symbol: &str) -> i64 {
    let funds = balance["balances"].as_array().unwrap().iter().find(|it| it["asset"] == symbol);
    funds.map_or(0, |funds| funds["units"].as_str().unwrap().parse().unwrap())
}

#[test]
fn a_quote_moves_for_free_is_set_once_for_its_id_and_goes_when_its_successor_is_refused() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let mut feed = daemon.feed("");
    let mut ask = quote("sell", 10, 102);
    ask["limit"] = "100".into();
    let first = daemon.set(&[ask, quote("buy", 10, 90)]);
    assert_eq!(first["fee"]["amount"], "0.0048");

    // The ask stays within what was signed, and the bid does not. Both keep their ids.
    let call =
        json!({ "request_id": "once", "set": [quote("sell", 10, 101), quote("buy", 10, 91)] });
    let moved = daemon.done("POST /quotes", call.clone());
    let is_same = |at: usize| moved["results"][at]["id"] == first["results"][at]["id"];
    assert_eq!((is_same(0), is_same(1), &moved["fee"]["amount"]), (true, true, &"0".into()));
    await_book(&taker, "91 101");

    taker.json("buy 10 T0/T1 --price 200");
    let fill = feed.find("fill", |_| true);
    assert_eq!([&fill["name"], &fill["side"], &fill["price"]], ["sell", "sell", "101"]);
    feed.find("quote", |news| news["name"] == "sell" && news["status"] == "filled");
    let again = daemon.done("POST /quotes", call);
    assert_eq!((&again["repeated"], &again["results"]), (&true.into(), &moved["results"]));
    assert_eq!(
        daemon.call("POST /quotes", &json!({ "request_id": "once", "cancel": ["buy"] })).0,
        400
    );
    await_book(&taker, "91 none");

    // The wallet leaves the quotes' notes alone, and has them back once the quotes have gone.
    daemon.set(&[quote("sell", 10, 101)]);
    let all = |id: &str| {
        daemon.done_in_time(
            "POST /withdraw",
            json!({ "request_id": id, "amount": "all", "asset": "T0" }),
        )
    };
    all("most");
    await_book(&taker, "91 101");
    taker.json("sell 1 T0/T1 --price 95");
    let refused =
        json!({ "request_id": "bad", "set": [quote("buy", 10, 96), quote("sell", 5000, 101)] });
    let results = daemon.done_in_time("POST /quotes", refused)["results"].clone();
    assert!(results[0]["message"].as_str().unwrap().contains("would trade at once"), "{results}");
    assert!(results[1]["message"].as_str().unwrap().contains("too little"), "{results}");
    assert_eq!(
        (book(&taker).unwrap(), daemon.get("/quotes")),
        ("none 95".into(), json!({ "quotes": [], "up_to_date": true }))
    );
    all("rest");
    let balance = daemon.get("/balance");
    assert_eq!((held(&balance, "T0"), sentence(&balance["in_orders"])), (0, String::new()));
}

#[test]
fn no_quote_outlives_a_dead_bot_a_silent_bot_or_a_dead_daemon() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let stand = |daemon: &Daemon| {
        let mut ask = quote("sell", 10, 101);
        ask["expires"] = "50m".into();
        daemon.set(&[ask]);
        assert_eq!(book(&taker).unwrap(), "none 101");
    };
    let daemon = Daemon::start(&maker, "");
    let feed = daemon.feed("cancel_on_disconnect=true");
    stand(&daemon);
    drop(feed);
    await_book(&taker, "none none");

    stand(&daemon);
    daemon.done("POST /cancel-after", json!({ "after": "1s" }));
    await_book(&taker, "none none");
    // A quote leaves the book just before the timer fires, and one that is set then ends too.
    eventually("the timer", || (daemon.get("/quotes")["quotes"] == json!([])).then_some(()));
    stand(&daemon);
    daemon.done("DELETE /quotes", Value::Null);
    assert_eq!(book(&taker).unwrap(), "none none");

    let cancel_all = || daemon.done("POST /cancel", json!({ "request_id": "all", "all": true }));
    for expected in ["none none", "none 101"] {
        stand(&daemon);
        cancel_all();
        assert_eq!(book(&taker).unwrap(), expected);
    }

    let feed = daemon.feed("cancel_on_disconnect=true");
    drop((daemon, feed));
    await_book(&taker, "none none");

    // With no such feed, they go at the next start, or when it is told to stop.
    stand(&Daemon::start(&maker, ""));
    assert_eq!(book(&taker).unwrap(), "none 101");
    let mut daemon = Daemon::start(&maker, "");
    assert_eq!(book(&taker).unwrap(), "none none");
    stand(&daemon);
    send_signal(daemon.process.id().into(), "TERM");
    assert!(daemon.process.wait().unwrap().success());
    assert_eq!(book(&taker).unwrap(), "none none");
}

#[test]
fn a_call_whose_daemon_dies_before_the_answer_is_not_made_again() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    daemon.set(&[quote("sell", 10, 101)]);
    let call = json!({ "request_id": "lost", "set": [quote("sell", 7, 100)] });
    cluster.signal("exchange-0", "STOP");
    let logged = || {
        let files = std::fs::read_dir(cluster.path("maker")).unwrap().flatten();
        let calls = files.filter(|file| file.file_name().to_string_lossy().starts_with("desk-"));
        calls.map(|file| file.metadata().unwrap().len()).sum::<u64>()
    };
    let (before, mut last) = (logged(), 0);
    let unread = daemon.send("POST /quotes", &daemon.headers(), &call.to_string());
    eventually("the call to be logged and sent", || {
        (std::mem::replace(&mut last, logged()) == last && last > before).then_some(())
    });
    drop((daemon, unread));
    cluster.signal("exchange-0", "CONT");
    let filled = taker.json("buy 20 T0/T1 --price 100 --ioc")["filled"].clone();

    let daemon = Daemon::start(&maker, "");
    let again = daemon.done("POST /quotes", call);
    assert_eq!(again["repeated"], true);
    assert!(again["results"][0]["outcome"] == "done" || filled == "0", "{again}");
    assert_eq!(book(&taker).unwrap(), "none none");
    assert_eq!((10_000 - held(&daemon.get("/balance"), "T0")).to_string(), filled);
}

#[test]
fn the_feed_has_every_fill_once_through_requotes_and_the_death_of_the_exchanges_leader() {
    const TAKES: usize = 40;
    let cluster = Cluster::up_with("--sequencers 1 --gateways 2", "--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let (daemon, is_over) = (Daemon::start(&maker, ""), AtomicBool::new(false));
    let mut feed = daemon.feed("quiet=true");
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for round in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let size = 10 + round / 3 % 2;
                let quotes =
                    [quote("sell", size, 101 + round % 3), quote("buy", size, 99 - round % 3)];
                daemon.call(
                    "POST /quotes",
                    &json!({ "request_id": round.to_string(), "set": quotes }),
                );
            }
        });
        let taking = std::panic::AssertUnwindSafe(|| {
            for take in 0..TAKES {
                let line =
                    ["buy 7 T0/T1 --price 200 --ioc --json", "sell 5 T0/T1 --price 1 --ioc --json"]
                        [take % 2];
                eventually("a fill", || success(&taker.run(line)).filter(|it| it["filled"] != "0"));
                if take == TAKES / 2 {
                    cluster.signal(&crate::exchange_group::leader(&cluster), "KILL");
                }
            }
        });
        let taken = std::panic::catch_unwind(taking);
        is_over.store(true, Ordering::Relaxed);
        taken.unwrap();
    });
    daemon.done("DELETE /quotes", Value::Null);

    let mut traded: Vec<_> =
        taker.history("trade").iter().map(|row| row["receipt"].to_string()).collect();
    let mut told: Vec<_> =
        traded.iter().map(|_| feed.find("fill", |_| true)["receipt"].to_string()).collect();
    traded.sort();
    told.sort();
    assert_eq!(told, traded);
    let (makers, takers) = (daemon.get("/balance"), taker.json("balance"));
    let both = |symbol| held(&makers, symbol) + held(&takers, symbol);
    assert_eq!(
        (both("T0"), both("T1"), sentence(&makers["in_orders"])),
        (20_000, 2_000_000, String::new())
    );
}

#[test]
fn a_bad_change_is_refused_alone_and_both_sides_move_past_each_other_in_one_call() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    for (id, (field, value, cause)) in [
        ("amount", json!("0"), "greater than zero"),
        ("amount", json!(1), "expected a string"),
        ("amount", json!("0.5"), "amount"),
        ("limit", json!("1"), "cannot be below"),
        ("fills", json!(0), "1 to 2,048"),
        ("expires", json!("2h"), "50 minutes"),
        ("market", json!("T0/NONE"), "market"),
        ("prize", json!("5"), "unknown field"),
    ]
    .into_iter()
    .enumerate()
    {
        daemon.set(&[quote("buy", 10, 99), quote("sell", 10, 101)]);
        let mut bad = quote("buy", 10, 100);
        bad[field] = value;
        let call = json!({ "request_id": id.to_string(), "set": [bad, quote("sell", 10, 110)] });
        let results = &daemon.done("POST /quotes", call)["results"];
        assert!(results[0]["message"].as_str().unwrap().contains(cause), "{results}");
        assert_eq!(
            (&results[1]["outcome"], book(&taker).unwrap()),
            (&"done".into(), "none 110".into())
        );
    }

    // The last needs a larger note for the side that is in the way.
    for (size, bid) in [(10, 99), (10, 104), (10, 90), (2000, 120)] {
        daemon.set(&[quote("buy", 10, bid), quote("sell", size, bid + 2)]);
        assert_eq!(book(&taker).unwrap(), format!("{bid} {}", bid + 2));
    }
    daemon.done("DELETE /quotes?market=T0/T2", Value::Null);
    assert_eq!(book(&taker).unwrap(), "120 122");
    daemon.done("DELETE /quotes?market=T1/T0", Value::Null);
    assert_eq!(book(&taker).unwrap(), "none none");
}

#[test]
fn repeating_a_call_that_timed_out_leaves_a_newer_quote_and_says_what_happened() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    let ask = |price| {
        let mut ask = quote("sell", 10, price);
        (ask["limit"], ask["expires"]) = ("100".into(), "50m".into());
        ask
    };
    let id = daemon.set(&[ask(101)])["results"][0]["id"].clone();
    let call = json!({ "request_id": "slow", "set": [ask(102)] });
    cluster.signal("exchange-0", "STOP");
    assert_eq!(daemon.call("POST /quotes", &call).0, 504);
    cluster.signal("exchange-0", "CONT");
    // The setting has missed its deadline, so it ends its quote.
    let old = format!("/orders/{}", id.as_str().unwrap());
    eventually("the quote's end", || (daemon.get(&old)["status"] == "cancelled").then_some(()));
    await_book(&taker, "none none");

    daemon.set(&[ask(103)]);
    let again = daemon.done("POST /quotes", call);
    assert_eq!(
        json!([again["repeated"], again["results"][0]["outcome"]]),
        json!([true, "refused"])
    );
    assert_eq!(book(&taker).unwrap(), "none 103");
}

#[test]
fn one_call_can_set_quotes_with_more_links_than_fit_in_one_request() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, taker] = traders(&cluster);
    let mut quotes = [quote("sell", 3000, 101), quote("buy", 3000, 99)];
    quotes.iter_mut().for_each(|quote| quote["fills"] = 2048.into());
    let daemon = Daemon::start(&maker, "");
    daemon.set(&quotes);
    assert_eq!(book(&taker).unwrap(), "99 101");
}

#[test]
fn asks_that_are_set_one_at_a_time_can_offer_all_that_the_wallet_has() {
    let cluster = Cluster::up("--block-time 1s");
    let [maker, _] = traders(&cluster);
    let daemon = Daemon::start(&maker, "");
    for level in 0..10 {
        let mut ask = quote("sell", 1000, 101 + level);
        ask["name"] = level.to_string().into();
        daemon.set(&[ask]);
    }
    assert_eq!(daemon.get("/quotes")["quotes"].as_array().unwrap().len(), 10);
}
