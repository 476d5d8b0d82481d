//! Orders with a condition: stops, and fill or kill.

use serde_json::{Value, json};

use super::daemon::Daemon;
use crate::harness::{Cluster, await_deposits, eventually};

#[track_caller]
fn assert_stands(order: &Value, status: &str, filled: &str) {
    assert_eq!([&order["status"], &order["filled"]], [status, filled], "{order}");
}

#[test]
fn fill_or_kill_trades_whole_or_not_at_all_and_a_stop_waits_for_its_price() {
    let cluster = Cluster::up("--block-time 1s");
    let (maker, _) = cluster.trader("maker", "10000 USDC 1 FEE");
    let (seller, _) = cluster.trader("seller", "20 ETH 5 FEE");
    await_deposits(&[&maker, &seller]);
    for (amount, price) in [(1, 100), (1, 99), (1, 98), (1, 94), (5, 90)] {
        maker.json(&format!("buy {amount} ETH/USDC --price {price}"));
    }

    let killed = seller.json("sell 3 ETH/USDC --price 99 --fok");
    assert_stands(&killed, "cancelled", "0");
    assert_eq!(killed["cause"], "unmatched");
    let whole = seller.json("sell 2 ETH/USDC --price 99 --fok");
    assert_stands(&whole, "filled", "2");
    assert_eq!(whole["value"], "199");

    // Its price crosses the bid, so only the stop keeps it from trading.
    let stop = seller.json("sell 1 ETH/USDC --price 80 --stop 95");
    assert_stands(&stop, "open", "0");
    assert_eq!(stop["stop"], "95");
    let book = maker.json("book ETH/USDC");
    assert_eq!([&book["bid"], &book["ask"]], [&json!("98"), &Value::Null]);
    seller.json("sell 1 ETH/USDC --price 98 --ioc");
    let triggered = eventually("the stop's fill", || {
        let order = seller.json(&format!("orders {}", stop["id"].as_str().unwrap()));
        (order["status"] == "filled").then_some(order)
    });
    assert_eq!(triggered["average_price"], "94");

    let daemon = Daemon::start(&seller, "");
    let sell = |id: &str, amount: &str, stop: Option<&str>| {
        let call = json!({
            "request_id": id, "market": "ETH/USDC", "side": "sell", "amount": amount, "price": "80",
            "fok": true, "stop": stop,
        });
        daemon.done_in_time("POST /orders", call)
    };
    assert_stands(&sell("too large", "6", None), "cancelled", "0");
    let mut feed = daemon.feed("");
    let stop = sell("stop", "2", Some("85"));
    assert_stands(&stop, "open", "0");
    maker.json("buy 2 ETH/USDC --price 85");
    assert_stands(&sell("whole", "5", None), "filled", "5");
    assert_eq!(feed.find("fill", |fill| fill["order"] == stop["id"])["quote"]["amount"], "170");
    assert!(seller.holds().ends_with("1011 USDC, 9 ETH"));
}
