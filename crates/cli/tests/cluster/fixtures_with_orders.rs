//! The fixtures of the releases from 0.5.0, which is the first whose orders and backups outlive it.

use std::fs;
use std::io::Write;

use serde_json::{Value, json};

use crate::fixtures::{await_carols_exit, unpack};
use crate::harness::{Cluster, Trader, block_on, eventually, sentence, success};
use crate::serve::Daemon;

const RELEASES: [&str; 3] = ["0.5.0", "0.6.0", "0.7.0"];

fn resume(release: &str) -> Cluster {
    let cluster = unpack(release);
    cluster.json("cluster up --dir cluster --detach");
    eventually("the upgrade", || success(&cluster.run("operator upgrade --json", "")));
    cluster
}

fn order_at(trader: &Trader, price: &str) -> Value {
    let orders = trader.json("orders --all")["orders"].take();
    orders.as_array().unwrap().iter().find(|order| order["price"] == price).unwrap().clone()
}

/// The fixtures come with no memos, so their orders are suspended.
fn resume_order(trader: &Trader, order: &Value) {
    let resumed = trader.json(&format!("orders --resume {}", order["id"].as_str().unwrap()));
    assert_ne!(resumed["orders"][0]["status"], "suspended");
}

fn await_ask(trader: &Trader, market: &str, price: Value) {
    let ask = || trader.json(&format!("prices {market}"))["ask"].take();
    eventually("the ask", || (ask() == price).then_some(()));
}

fn await_funds(trader: &Trader, funds: &str) {
    eventually(funds, || trader.holds().ends_with(funds).then_some(()));
}

#[test]
fn the_receipt_orders_offer_exit_view_key_and_audit_carry_on_where_they_stopped() {
    for release in RELEASES {
        println!("the fixtures of {release}");
        let cluster = resume(release);
        let [alice, bob, books] =
            ["alice", "bob", "books"].map(|name| Trader { cluster: &cluster, name });
        assert_eq!(cluster.json("operator market ETH/USDC")["tick"], "5");
        await_funds(&alice, "850 USDC, 1.25 ETH");
        assert_eq!(sentence(&alice.json("balance")["in_offers"]), "0.0012 FEE, 50 USDC");
        await_funds(&bob, "110 USDC, 3.75 ETH");
        let order = order_at(&bob, "200");
        assert_eq!(order["filled"], "0.25");
        alice.await_final();
        let is_unpinned = release == "0.5.0";
        let trades = alice.history("trade");
        assert_eq!(trades.last().unwrap()["approximate_time"], is_unpinned);
        if is_unpinned {
            assert_eq!(order["cause"], "upgraded");
            bob.fails("orders --place-again", "place it by hand");
            bob.json(&format!("cancel {}", order["id"].as_str().unwrap()));
            assert_eq!(bob.json("orders --place-again")["orders"], json!([]));
            bob.json("sell 0.75 ETH/USDC --price 200");
        } else {
            resume_order(&bob, &order);
        }
        await_carols_exit(&cluster);

        await_ask(&alice, "ETH/USDC", json!("200"));
        alice.json("buy 0.75 ETH/USDC --price 200");
        bob.json("accept offer.json");
        await_funds(&alice, "650 USDC, 2.5 ETH");
        alice.await_final();
        await_funds(&books, &alice.holds());
        let restored = cluster.restore("copy", &("abandon ".repeat(23) + "art")).1;
        assert_eq!(sentence(&restored["balances"]), alice.holds());
        assert_eq!(cluster.json("audit --state auditor")["valid"], true);
    }
}

#[test]
fn the_invoices_token_fills_and_mandate_carry_on_where_they_stopped() {
    for release in RELEASES {
        println!("the fixtures of {release}");
        let cluster = resume(release);
        let [dave, erin] = ["dave", "erin"].map(|name| Trader { cluster: &cluster, name });
        dave.json("pay paid.json");
        dave.json("pay invoice.json");
        await_funds(&erin, "12 USDC, 1 BTC");
        await_funds(&dave, "488 USDC, 3 BTC");
        // The upgrade ends the token's order of 0.5.0, which had not traded.
        let used = if release == "0.5.0" { "0" } else { "1.5" };
        eventually("the token's volume", || {
            // The list of tokens has only what the folder has heard.
            dave.json("orders");
            let token = dave.json("token list")["tokens"][0].take();
            (token["markets"][0]["volume_used"] == used).then_some(())
        });

        // Erin's quote has ended with its lease, and a new daemon cancels Dave's.
        let daemon = Daemon::start(&dave, "");
        let fill = daemon.get("/fills?after=0")["fills"][0].take();
        assert_eq!((&fill["sequence"], &fill["name"]), (&json!(1), &json!("sold")));
        await_ask(&erin, "BTC/USDC", Value::Null);

        let mandate = order_at(&dave, "70");
        if release == "0.5.0" {
            assert_eq!(mandate["cause"], "upgraded");
            continue;
        }
        resume_order(&dave, &mandate);
        let mut bot = cluster.spawn("wallet quote mandate.json --wallet nowhere");
        let line = json!({ "order": mandate["id"], "price": "75", "amount": "1" });
        writeln!(bot.stdin.as_ref().unwrap(), "{line}").unwrap();
        await_ask(&erin, "BTC/USDC", json!("75"));
        bot.wait().unwrap();
    }
}

#[test]
fn the_nonce_floor_candles_shown_size_and_named_cancel_carry_on_where_they_stopped() {
    // The fixtures were made on this day, so today's clock would give a lower floor.
    let (day, its_start) = ("2095-12-27", 3_975_782_400_u64);
    let cluster = resume("0.7.0");
    assert!(block_on(async { cluster.ledger().first_nonce().await.unwrap() }) > its_start << 32);

    // Dave's bid was 100, and Bob's ask 200.
    let bob = Trader { cluster: &cluster, name: "bob" };
    let listing = format!("candles ETH/USDC --every 1d --since {day} --json");
    let candles = eventually("the candles", || success(&bob.run(&listing)));
    assert_eq!(candles["candles"][0]["open"], "150");

    resume_order(&bob, &order_at(&bob, "200"));
    eventually("the size", || (bob.json("book ETH/USDC")["ask_size"] == "0.5").then_some(()));

    // It came before that order, so its repeat leaves the order alone.
    assert_eq!(bob.json("cancel --all --request-id swept")["repeated"], true);
    assert_eq!(order_at(&bob, "300")["status"], "cancelled");
    assert_eq!(order_at(&bob, "200")["status"], "open");
}

#[test]
fn the_backup_brings_back_a_cluster_that_has_lost_all_data() {
    for release in RELEASES {
        println!("the fixtures of {release}");
        let cluster = unpack(release);
        for node in ["ledger-0", "sequencer-0", "builder-0"] {
            fs::remove_dir_all(cluster.path(&format!("cluster/{node}/data"))).unwrap();
        }
        cluster.json("cluster restore --dir cluster --from backup --yes");
        cluster.json("operator upgrade");
        let (bob, _) = cluster.restore("copy", &("zoo ".repeat(23) + "vote"));
        await_funds(&bob, "60 USDC, 4 ETH");
        bob.json("withdraw 10 USDC");
        bob.await_final();
        assert_eq!(cluster.json("audit")["valid"], true);
    }
}
