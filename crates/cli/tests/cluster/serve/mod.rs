//! `veil wallet serve`: who may call it, and the wallet's commands through it.

mod answers;
mod conditions;
mod daemon;
mod immediate;
mod quotes;
mod record;
mod routing;
mod schema;
mod switches;
mod tokens;

use serde_json::{Value, json};

pub use self::daemon::Daemon;
use crate::harness::{Cluster, await_deposits, sentence};

#[test]
fn only_a_program_with_the_token_is_served_and_a_trade_only_token_moves_nothing_out() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    await_deposits(&[&alice]);
    alice.fails("serve --listen 0.0.0.0:0", "loopback");
    let daemon = Daemon::start(&alice, "--trade-only");
    alice.fails("serve --listen 127.0.0.1:0", "being served already");

    let (own, host) = (daemon.headers(), format!("Host: {}\r\n", daemon.address));
    for (headers, status) in [
        (own.clone(), 200),
        (format!("{own}Origin: http://{}\r\n", daemon.address), 200),
        (own.replace("127.0.0.1", "localhost"), 200),
        (host.clone(), 401),
        (own.replace(&daemon.token, &daemon.token[1..]), 401),
        (format!("{own}Origin: http://page.example\r\n"), 403),
        (format!("{own}Origin: null\r\n"), 403),
        (own.replace("127.0.0.1", "page.example"), 403),
    ] {
        assert_eq!(daemon.call_with("GET /quotes", &headers, "").0, status, "{headers}");
    }

    // Every call that the document lists is there, and needs the token.
    let (_, document) = daemon.call_with("GET /openapi.json", &host, "");
    let (mut forbidden, mut names) = (Vec::new(), std::collections::HashSet::new());
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods.as_object().unwrap().keys() {
            let call = format!("{} {}", method.to_uppercase(), path.replace("{id}", "0"));
            assert!(names.insert(methods[method]["operationId"].as_str()), "{call}");
            assert_eq!(daemon.call_with(&call, &host, "{}").0, 401, "{call}");
            let (status, _) = daemon.call(&call, &json!({}));
            assert_ne!(status, 404, "{call}");
            forbidden.extend((status == 403).then_some(path.as_str()));
        }
    }
    forbidden.sort();
    assert!(!document.to_string().contains("allOf"), "generators cannot nest these");
    assert_eq!(daemon.call("PUT /quotes", &json!({})).0, 405);
    assert_eq!(
        forbidden,
        [
            "/accept",
            "/deposit",
            "/faucet",
            "/fund",
            "/invoice",
            "/invoice/read",
            "/offer",
            "/pay",
            "/withdraw"
        ]
    );

    let order = json!({ "request_id": "1", "market": "ETH/USDC", "side": "sell", "amount": "1", "price": "5" });
    for (field, value, cause) in [
        ("request_id", Value::Null, "request_id"),
        ("request_id", json!(" "), "not blank"),
        ("amount", json!(0.1), "expected a string"),
        ("amount", json!("-1"), "greater than zero"),
        ("prize", json!("5"), "unknown field"),
        ("slippage", json!("1%"), "either a price or a slippage"),
        ("fills", json!(0), "1 to 2,048 times"),
        ("stop", json!("0"), "the stop"),
        ("exchange", json!("gateway-0"), "exchange"),
        ("exchange", json!("exchange-7"), "no such exchange"),
    ] {
        let mut call = order.clone();
        call[field] = value;
        let (status, answer) = daemon.call("POST /orders", &call);
        let message = answer["error"]["message"].as_str().unwrap();
        assert!(status == 400 && message.contains(cause), "{call}: {answer}");
    }
    assert_eq!(daemon.call_with("POST /quotes", &own, &"[".repeat(200_000)).0, 400);
    assert_eq!(daemon.call_with("POST /quotes", &own, &" ".repeat(270_000)).0, 413);
    assert_eq!(alice.holds(), "1 FEE, 10 ETH");

    // Callers without the token make room for one another, and keep nobody else out.
    let strangers: Vec<_> = (0..300).map(|_| daemon.connect()).collect();
    daemon.done("DELETE /quotes", Value::Null);
    assert_eq!(std::io::Read::read(&mut &strangers[0], &mut [0]).unwrap(), 0);
}

#[test]
fn each_command_runs_once_for_its_id_and_the_feed_follows_an_order_to_finality() {
    let cluster = Cluster::up("--block-time 500ms");
    let [(alice, _), (bob, _)] =
        ["alice", "bob"].map(|name| cluster.trader(name, "100 USDC 1 FEE"));
    await_deposits(&[&alice, &bob]);
    let daemon = Daemon::start(&alice, "");
    let mut feed = daemon.feed("markets=ETH/USDC");
    let twice_with_id = |path: &str, mut call: Value| {
        call["request_id"] = path.into();
        let (status, mut first) = daemon.decided(&format!("POST {path}"), &mut call);
        assert_eq!((status, &first["repeated"]), (200, &false.into()), "{first}");
        first["repeated"] = true.into();
        assert_eq!(first, daemon.done(&format!("POST {path}"), call.clone()));
        (first, call["request_id"].as_str().unwrap().to_owned())
    };
    let twice = |path, call| twice_with_id(path, call).0;
    let funds = |amount: &str, asset: &str| json!({ "amount": amount, "asset": asset });
    twice("/faucet", json!({ "funds": [funds("5", "ETH")] }));
    twice("/deposit", json!({ "funds": [funds("all", "ETH")], "wait": true }));
    let (_, withdrawal) = twice_with_id("/withdraw", funds("7", "USDC"));
    let offer = twice("/offer", json!({ "give": funds("1", "ETH"), "get": funds("3", "USDC") }));
    std::fs::write(cluster.path("offer"), offer["file"].to_string()).unwrap();
    twice("/revoke", json!({}));
    bob.fails("accept offer", "or revoked");
    let file = &bob.json("offer --give 2 USDC --get 1 ETH --out bobs")["file"];
    twice("/accept", json!({ "file": file }));
    // The id is the directory's, whichever way it came.
    assert_eq!(alice.json(&format!("withdraw 7 USDC --request-id {withdrawal}"))["repeated"], true);

    let order = twice(
        "/orders",
        json!({ "market": "ETH/USDC", "side": "sell", "amount": "2", "price": "12" }),
    );
    let order = twice("/replace", json!({ "id": order["id"], "price": "10" }));
    feed.find("prices", |prices| prices["ask"] == "10");
    bob.json("buy 1 ETH/USDC --price 10");
    let fill = feed.find("fill", |_| true);
    assert_eq!((&fill["order"], &fill["quote"]["amount"]), (&order["id"], &"10".into()));
    feed.find("final", |news| news["batches"].as_u64() > fill["batch"].as_u64());
    let last = &daemon.get("/history?last=1")["history"][0];
    assert_eq!((&last["receipt"], &last["status"]), (&fill["receipt"], &"final".into()));
    twice("/cancel", json!({ "id": order["id"] }));
    feed.find("order", |news| news["id"] == order["id"] && news["status"] == "cancelled");

    assert!(sentence(&daemon.get("/balance")["balances"]).ends_with("FEE, 105 USDC, 3 ETH"));
    let too_much = json!({ "request_id": "more", "amount": "4", "asset": "ETH" });
    let (status, answer) = daemon.call("POST /withdraw", &too_much);
    assert_eq!((status, &answer["outcome"]), (400, &"failed".into()));
}
