//! Orders on exchanges, through the wallet's commands.

use serde_json::Value;

use crate::harness::{Cluster, Trader, await_deposits, eventually, sentence, stderr, success};

fn text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap().to_owned()
}

/// As in `filled 1 for 2000`.
fn outcome(order: &Value) -> String {
    format!("{} {} for {}", text(order, "status"), text(order, "filled"), text(order, "value"))
}

fn open_orders(trader: &Trader) -> Vec<String> {
    trader.json("orders")["orders"].as_array().unwrap().iter().map(outcome).collect()
}

fn receipts(rows: &[Value]) -> Vec<String> {
    rows.iter().map(|row| text(row, "receipt")).collect()
}

/// Runs an order that must trade at once, even on a machine so busy that the operator pauses.
fn take(trader: &Trader, line: &str) -> Value {
    let id = text(&trader.json(line), "id");
    let exchange = line.find("--exchange").map_or("", |at| &line[at..]);
    eventually(line, || {
        Some(trader.json(&format!("orders {id} {exchange}"))).filter(|it| it["filled"] != "0")
    })
}

#[test]
fn orders_rest_fill_and_are_cancelled_or_replaced_for_free() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);

    let sold = alice.json("sell 1 ETH/USDC --price 2000");
    assert_eq!(outcome(&sold), "open 0 for 0");
    let balance = alice.json("balance");
    assert_eq!(sentence(&balance["balances"]), "0.9976 FEE, 10 ETH");
    assert_eq!(sentence(&balance["in_orders"]), "1 ETH");
    assert_eq!(bob.json("prices eth/usdc")["ask"], "2000");
    bob.fails("buy 1 ETH/USDC --price 2000 --post-only", "would have traded");
    alice.fails("withdraw 10 ETH", "veil wallet cancel");
    alice.fails("sell 11 ETH/USDC --price 2000", "too little");
    alice.fails("sell 1 ETH/USDC --slippage 1%", "nothing rests on the other side");

    let replaced = alice.json(&format!("replace {} --price 2010 --amount 0.5", text(&sold, "id")));
    assert_eq!(bob.json("prices ETH/USDC")["ask"], "2010");
    assert_eq!(alice.json(&format!("cancel {}", text(&replaced, "id")))["status"], "cancelled");
    assert!(open_orders(&alice).is_empty());
    bob.fails(&format!("cancel {}", text(&replaced, "id")), "veil wallet orders --all");
    let sold = alice.json("sell 1 ETH/USDC --price 2000");
    assert_eq!(alice.history("move").len(), 1);

    let bought = take(&bob, "buy 0.25 ETH/USDC --price 2100");
    assert_eq!(outcome(&bought), "filled 0.25 for 500");
    assert_eq!(open_orders(&alice), ["open 0.25 for 500"]);
    assert_eq!(outcome(&bob.json("buy 1 ETH/USDC --price 1999 --ioc")), "cancelled 0 for 0");
    assert_eq!(outcome(&bob.json("buy 1 ETH/USDC --slippage 0.5%")), "cancelled 0.75 for 1500");
    let fills = alice.json(&format!("orders {}", text(&sold, "id")))["fills"].clone();
    let fills = receipts(fills.as_array().unwrap());
    assert_eq!(
        [receipts(&alice.history("trade")), receipts(&bob.history("trade"))],
        [&fills[..]; 2]
    );
    assert_eq!(alice.holds(), "0.9976 FEE, 2000 USDC, 9 ETH");

    // A larger order needs another note, and a wallet restored from the phrase can cancel it.
    let small = text(&alice.json("sell 1 ETH/USDC --price 3000"), "id");
    let large = alice.json(&format!("replace {small} --amount 9"));
    alice.fails("buy 0.1 ETH/USDC --price 3000", "same trader");
    let (again, _) = cluster.restore("again", &phrase);
    assert_eq!(open_orders(&again), ["open 0 for 0"]);
    again.json(&format!("cancel {}", text(&large, "id")));
    assert_eq!(alice.json("withdraw all ETH")["funds"][0]["amount"], "9");

    bob.json("buy 1 ETH/USDC --price 1 --expires 5s");
    eventually("the expiry", || open_orders(&bob).is_empty().then_some(()));
    assert_eq!(bob.json("withdraw all USDC")["funds"][0]["amount"], "8000");
}

#[test]
fn a_killed_exchange_restores_its_book_and_a_cancel_needs_no_exchange() {
    const TAKES: usize = 12;
    let cluster = Cluster::up("--block-time 1s --exchanges 2");
    let (alice, _) = cluster.trader("alice", "10 ETH 10 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 10 FEE");
    await_deposits(&[&alice, &bob]);
    assert_eq!(cluster.json("operator market ETH/USDC")["home"], "exchange-1");
    let start = || cluster.json("cluster start exchange-1");
    let sold = text(&alice.json("sell 1.2345678 ETH/USDC --price 2000"), "id");
    alice.json("sell 1 ETH/USDC --price 2500 --exchange exchange-0");

    // Alice is away. A command that the kill interrupts is simply run again.
    std::thread::scope(|scope| {
        let buying = scope.spawn(|| {
            for _ in 0..TAKES {
                let buy = || bob.run("buy 0.01 ETH/USDC --price 2000").status.success();
                eventually("an order", || buy().then_some(()));
            }
        });
        for pause in [300, 900, 1400, 600] {
            std::thread::sleep(std::time::Duration::from_millis(pause));
            cluster.signal("exchange-1", "KILL");
            eventually("a restart", || {
                cluster.run("cluster stop exchange-1", "").status.success().then(start)
            });
        }
        buying.join().unwrap();
    });
    eventually("every fill", || (bob.history("trade").len() >= TAKES).then_some(()));
    let order =
        eventually("the exchange", || success(&alice.run(&format!("orders {sold} --json"))));
    assert_eq!(outcome(&order), "open 0.12 for 240");
    assert_eq!(receipts(order["fills"].as_array().unwrap()), receipts(&bob.history("trade")));

    // The exchange is away for this cancel, which spends no note.
    cluster.json("cluster stop exchange-1");
    bob.fails(&format!("cancel {sold}"), "veil wallet orders --all");
    let cancelled = alice.json(&format!("cancel {sold}"));
    assert_eq!(
        (outcome(&cancelled), &cancelled["hard"]),
        ("cancelled 0.12 for 240".into(), &false.into())
    );
    start();
    let late = eventually("an order", || success(&bob.run("buy 1 ETH/USDC --price 2500 --json")));
    assert_eq!(outcome(&late), "open 0 for 0");
    let elsewhere = take(&bob, "buy 1 ETH/USDC --price 2500 --exchange exchange-0");
    assert_eq!(outcome(&elsewhere), "filled 1 for 2500");
    assert_eq!(alice.json("withdraw all USDC")["funds"][0]["amount"], "2740");
    assert_eq!(alice.json("withdraw all ETH")["funds"][0]["amount"], "8.88");
}

#[test]
fn only_the_sequencers_can_say_that_there_is_no_such_order() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "1 FEE");
    await_deposits(&[&alice]);
    let [open, ended] = [(); 2].map(|()| text(&alice.json("sell 1 ETH/USDC --price 2000"), "id"));
    alice.json(&format!("cancel {ended}"));
    assert_eq!(alice.json(&format!("orders {ended}"))["status"], "cancelled");
    bob.fails(&format!("orders {ended}"), "no such order");

    cluster.json("cluster stop exchange-0");
    assert_eq!(alice.json(&format!("orders {ended}"))["status"], "cancelled");
    bob.fails(&format!("orders {ended}"), "no such order");
    cluster.json("cluster stop gateway-0");
    cluster.json("cluster stop gateway-1");
    let message = bob.fails(&format!("orders {ended}"), "have not answered");
    assert!(!message.contains("no such order"), "{message}");
    // The folder still has the order, but cannot know whether it has traded.
    let known = alice.json(&format!("orders {open}"));
    assert_eq!([&known["id"], &known["status"]], [open.as_str(), "unknown"]);
    cluster.json("cluster start gateway-0");
    eventually("the open order", || {
        (alice.json(&format!("orders {open}"))["status"] == "open").then_some(())
    });
}

#[test]
fn a_first_trade_needs_no_knowledge_of_notes_and_a_greedy_client_is_refused() {
    let cluster = Cluster::up("--block-time 1s");
    let [(alice, _), (bob, _)] = ["alice", "bob"].map(|name| cluster.trader(name, "1 FEE"));
    for (trader, funds) in [(&alice, "1 ETH"), (&bob, "2000 USDC")] {
        trader.json(&format!("faucet {funds}"));
        trader.json(&format!("deposit {funds}"));
    }
    alice.json("sell 1 ETH/USDC --price 2000");
    assert_eq!(outcome(&take(&bob, "buy 1 ETH/USDC --price 2000")), "filled 1 for 2000");
    assert!(alice.holds().ends_with("FEE, 2000 USDC") && bob.holds().ends_with("FEE, 1 ETH"));

    cluster.json("cluster stop exchange-0");
    let config = cluster.path("cluster/exchange-0/node.toml");
    let limited = std::fs::read_to_string(&config).unwrap().replace("= 200000", "= 2");
    std::fs::write(config, limited).unwrap();
    cluster.json("cluster start exchange-0");
    eventually("the refusal", || {
        stderr(&bob.run("sell 0.001 ETH/USDC --price 3000")).contains("rate limit").then_some(())
    });
}
