//! Which exchange a command or a call goes to.

use serde_json::json;

use super::daemon::Daemon;
use crate::harness::{Cluster, await_deposits, sentence};

#[test]
fn orders_go_to_their_markets_home_unless_they_name_an_exchange() {
    let cluster = Cluster::up("--block-time 1s --exchanges 2");
    let (maker, _) = cluster.trader("maker", "10 ETH 1 FEE");
    let (taker, _) = cluster.trader("taker", "1000 USDC 1 FEE");
    await_deposits(&[&maker, &taker]);
    let home = taker.json("book ETH/USDC")["exchange"].clone();
    let other = if home == "exchange-0" { "exchange-1" } else { "exchange-0" };
    let daemon = Daemon::start(&maker, "");
    let mut at_home = daemon.feed("markets=ETH/USDC");
    let mut at_other = daemon.feed(&format!("markets=ETH/USDC&exchange={other}"));

    let quote = json!({
        "name": "ask", "market": "ETH/USDC", "side": "sell", "amount": "2", "price": "90",
        "exchange": other, "expires": "30m",
    });
    daemon.set(&[quote]);
    // This command reaches the desk through the daemon.
    assert_eq!(maker.json("sell 1 ETH/USDC --price 100")["exchange"], home);
    assert_eq!(at_home.find("prices", |prices| !prices["ask"].is_null())["ask"], "100");
    assert_eq!(at_other.find("prices", |prices| !prices["ask"].is_null())["ask"], "90");
    assert_eq!(daemon.get("/quotes")["quotes"][0]["exchange"], other);
    assert_eq!(daemon.get("/markets")["markets"][0]["ask"], "100");
    assert_eq!(daemon.get("/markets")["delayed_exchanges"], json!([]));
    assert_eq!(daemon.get(&format!("/markets?exchange={other}"))["markets"][0]["ask"], "90");
    assert_eq!(daemon.get(&format!("/book?market=ETH/USDC&exchange={other}"))["ask"], "90");
    assert!(sentence(&daemon.get("/balance")["available"]).ends_with("FEE, 7 ETH"));

    assert_eq!(taker.json("buy 1 ETH/USDC --price 100")["value"], "100");
    assert_eq!(at_home.find("fill", |_| true)["exchange"], home);
    let named = taker.json(&format!("buy 1 ETH/USDC --price 100 --exchange {other}"));
    assert_eq!([&named["exchange"], &named["value"]], [other, "90"]);
    assert_eq!(at_home.find("fill", |_| true)["exchange"], other);
    taker.fails("buy 1 ETH/USDC --price 100 --exchange gateway-0", "not an exchange");
}
