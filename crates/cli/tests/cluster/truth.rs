//! A wallet shows what receipts and the ledger say, and not what one directory or exchange remembers.

use std::fs;
use std::time::Duration;

use serde_json::{Value, json};

use crate::harness::{
    Cluster, Trader, await_deposits, await_ready, copy_dir, eventually, sentence, stderr,
};

fn id(order: Value) -> String {
    order["id"].as_str().unwrap().to_owned()
}

fn open_orders(trader: &Trader, flags: &str) -> Vec<String> {
    let orders = trader.json(&format!("orders {flags}"))["orders"].as_array().unwrap().clone();
    orders.into_iter().map(id).collect()
}

fn exchange(cluster: &Cluster) -> Value {
    cluster.nodes().into_iter().find(|node| node["role"] == "exchange").unwrap()
}

/// Stops the exchange, which has one member, for `change`.
fn restart_exchange(cluster: &Cluster, change: impl FnOnce()) {
    cluster.json("cluster stop exchange-0");
    change();
    cluster.json("cluster start exchange-0");
    await_ready(&exchange(cluster));
}

#[test]
fn a_restored_wallet_sees_its_orders_at_any_address_and_leaves_their_notes_alone() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "2 ETH 5 FEE");
    let (bob, _) = cluster.trader("bob", "5000 USDC 5 FEE");
    await_deposits(&[&laptop, &bob]);
    let order = id(laptop.json("sell 1 ETH/USDC --price 2000"));
    bob.json("buy 0.25 ETH/USDC --price 2000");

    // The fill is not final yet.
    let (phone, restored) = cluster.restore("phone", &phrase);
    assert_eq!(sentence(&restored["balances"]), "4.9976 FEE, 500 USDC, 1.75 ETH");
    assert_eq!(restored["in_orders"], laptop.json("balance")["in_orders"]);
    assert_eq!(sentence(&restored["in_orders"]), "0.75 ETH");
    phone.json("withdraw 0.5 ETH");
    phone.fails("withdraw 0.75 ETH", "set aside");
    let alias = exchange(&cluster)["url"].as_str().unwrap().replace("127.0.0.1", "localhost");
    let (tablet, _) = cluster.restore("tablet", &phrase);
    assert_eq!(open_orders(&tablet, &format!("--exchange {alias}")), [order.as_str()]);

    restart_exchange(&cluster, || {
        let (desk, restored) = cluster.restore("desk", &phrase);
        assert_eq!(sentence(&restored["in_orders"]), "0.75 ETH");
        desk.fails("withdraw 0.75 ETH", "set aside");
        move_exchange(&cluster);
    });
    let (watch, _) = cluster.restore("watch", &phrase);
    for device in [&watch, &laptop] {
        assert_eq!(open_orders(device, ""), [order.as_str()]);
    }
    assert_eq!(bob.json("buy 0.25 ETH/USDC --price 2000 --ioc")["filled"], "0.25");
    assert_eq!(watch.json("cancel --all")["orders"][0]["filled"], "0.5");
}

/// To another loopback address, where its port is free.
fn move_exchange(cluster: &Cluster) {
    let url: veil_rpc::NodeUrl = exchange(cluster)["url"].as_str().unwrap().parse().unwrap();
    let moved = url.address().replace("127.0.0.1", "127.0.0.3");
    for file in ["cluster/cluster.toml", "cluster/exchange-0/node.toml"].map(|it| cluster.path(it))
    {
        fs::write(&file, fs::read_to_string(&file).unwrap().replace(url.address(), &moved))
            .unwrap();
    }
    cluster.json("cluster publish");
}

#[test]
fn another_device_revokes_offers_and_with_all_everything_that_was_signed() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&laptop, &bob]);
    let offer = |file| laptop.json(&format!("offer --give 10 USDC --get 1 ETH --out {file}"));
    offer("first");
    laptop.json("buy 1 ETH/USDC --price 20");
    let (phone, _) = cluster.restore("phone", &phrase);
    phone.json("revoke");
    bob.fails("accept first", "or revoked");
    assert_eq!(bob.json("book ETH/USDC")["bid"], "20");

    // The exchange is away, and hears nothing of it.
    offer("second");
    restart_exchange(&cluster, || drop(phone.json("revoke --all")));
    bob.fails("accept second", "or revoked");
    assert_eq!(bob.json("sell 1 ETH/USDC --price 20 --ioc")["filled"], "0");
    let balance = laptop.json("balance");
    assert_eq!([&balance["in_offers"], &balance["in_orders"]], [&json!([]); 2]);
    assert!(sentence(&balance["balances"]).ends_with("FEE, 100 USDC"));
}

#[test]
fn a_hard_cancel_from_another_device_spends_the_note_and_ends_no_later_order_on_it() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "10 ETH 1 FEE");
    await_deposits(&[&laptop]);
    let first = id(laptop.json("sell 1 ETH/USDC --price 2000"));
    laptop.json(&format!("cancel {first}"));
    let second = laptop.json("sell 1 ETH/USDC --price 3000");
    assert_eq!(second["moves"], json!([]), "it is on the first one's note");

    let (phone, _) = cluster.restore("phone", &phrase);
    assert_eq!(phone.json(&format!("cancel {first} --hard"))["ended_orders"], json!([]));
    assert_eq!(open_orders(&laptop, ""), [id(second.clone())]);

    let cancelled = phone.json(&format!("cancel {} --hard", id(second.clone())));
    assert_eq!(cancelled["moves"].as_array().unwrap().len(), 1);
    assert_eq!(
        (&cancelled["hard"], &cancelled["ended_orders"]),
        (&true.into(), &json!([second["id"]]))
    );
    assert_eq!(laptop.json("balance")["in_orders"], json!([]));
}

#[test]
fn a_fill_is_not_credited_to_an_earlier_order_on_the_same_note() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 1 FEE");
    await_deposits(&[&laptop, &bob]);
    let first = id(laptop.json("sell 1 ETH/USDC --price 2000"));
    let (phone, _) = cluster.restore("phone", &phrase);
    let second = id(laptop.json(&format!("replace {first} --price 1000")));
    bob.json("buy 0.25 ETH/USDC --price 1000");
    let filled =
        [first, second].map(|order| phone.json(&format!("orders {order}"))["filled"].clone());
    assert_eq!(filled, ["0", "0.25"]);
}

#[test]
fn an_exchange_with_an_old_disk_hides_no_fill_repeats_no_order_and_revives_none() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let [filled, cancelled] =
        [1000, 2000].map(|at| id(alice.json(&format!("sell 1 ETH/USDC --price {at}"))));
    let (data, old) = (cluster.path("cluster/exchange-0"), cluster.path("old"));
    restart_exchange(&cluster, || copy_dir(&data, &old));

    alice.json(&format!("cancel {cancelled}"));
    let buy = "buy 1 ETH/USDC --price 3000";
    bob.run_unheard(buy);
    eventually("the fill", || bob.holds().ends_with("1 ETH").then_some(()));
    restart_exchange(&cluster, || {
        fs::remove_dir_all(&data).unwrap();
        copy_dir(&old, &data);
    });

    let rerun = bob.json(buy);
    assert_eq!((&rerun["repeated"], &rerun["value"]), (&true.into(), &"1000".into()));
    let order = alice.json(&format!("orders {filled}"));
    assert_eq!((&order["status"], &order["filled"]), (&"filled".into(), &"1".into()));
    assert_eq!(alice.json(&format!("orders {cancelled}"))["status"], "cancelled");
    assert_eq!(bob.json(&format!("{buy} --ioc"))["filled"], "0");
    assert_eq!(bob.history("trade").len(), 1);
}

#[test]
fn a_wallet_says_when_the_ledger_has_gone_back() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.await_final();
    let (dir, backup) = (cluster.path("cluster"), cluster.path("backup"));
    let restart = |change: &dyn Fn()| {
        cluster.json("cluster down");
        change();
        cluster.json("cluster up --dir cluster --detach");
    };
    let memos = cluster.memos();
    let go_back = || {
        memos.iter().for_each(|memo| fs::remove_file(memo).unwrap());
        fs::remove_dir_all(&dir).unwrap();
        copy_dir(&backup, &dir);
    };
    restart(&|| copy_dir(&dir, &backup));
    let (phone, _) = cluster.restore("phone", &phrase);

    phone.json("withdraw 40 USDC --wait");
    restart(&go_back);
    for line in ["balance", "history", "withdraw 1 USDC"] {
        phone.fails(line, "ahead of the ledger");
    }
    assert_eq!(cluster.restore("copy", &phrase).0.holds(), "1 FEE, 100 USDC");
}

#[test]
fn a_rerun_does_not_report_a_withdrawal_whose_receipt_the_operator_has_forgotten() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.await_final();
    let (data, old) = (cluster.path("cluster/sequencer-0/data"), cluster.path("old"));
    cluster.json("cluster stop sequencer-0");
    copy_dir(&data, &old);
    cluster.json("cluster up --dir cluster --detach");

    let memos = cluster.memos();
    let withdraw = "withdraw 7 USDC --request-id rent";
    let mut tries = 0;
    let withdraw = eventually("a receipt that cannot settle", || {
        tries += 1;
        let line = format!("{withdraw}-{tries}");
        alice.run_with_no_prover(&line).map(|_| line)
    });
    cluster.stop_operator();
    fs::remove_dir_all(&data).unwrap();
    copy_dir(&old, &data);
    memos.iter().for_each(|memo| fs::remove_file(memo).unwrap());
    // The gateways must forget too, or they would show the sequencer what it has lost.
    for (folders, name) in [("cluster/keys", "last-receipt"), ("cluster", "data/signed-block")] {
        for folder in fs::read_dir(cluster.path(folders)).unwrap() {
            let evidence = folder.unwrap().path().join(name);
            if evidence.exists() {
                fs::remove_file(evidence).unwrap();
            }
        }
    }
    cluster.json("cluster up --dir cluster --detach");

    assert_eq!(alice.holds(), "1 FEE, 100 USDC");
    assert_eq!(alice.history("withdrawal")[0]["status"], "broken");
    eventually("the deadline", || {
        stderr(&alice.run(&withdraw)).contains("broke its receipt").then_some(())
    });
    assert_eq!(alice.history("withdrawal").len(), 1);
    eventually("a new try", || alice.run(&withdraw).status.success().then_some(()));
    assert_eq!(alice.json(&withdraw)["repeated"], true);
    assert_eq!(alice.history("withdrawal").len(), 2);
}

#[test]
fn an_order_and_an_offer_end_by_the_clock_while_the_ledger_stands_still() {
    let cluster = Cluster::up("--block-time 2s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let order = id(alice.json("sell 1 ETH/USDC --price 2000 --expires 6s"));
    alice.json("offer --give 1 ETH --get 10 USDC --out offer --expires 6s");
    cluster.json("ledger set --stalled true");
    std::thread::sleep(Duration::from_secs(8));
    assert_eq!(alice.json(&format!("orders {order}"))["status"], "expired");
    assert_eq!(alice.json("balance")["offers"], json!([]));
    cluster.json("ledger set --stalled false");

    eventually("the refusal", || {
        let accepted = bob.run("accept offer");
        assert!(!accepted.status.success());
        stderr(&accepted).contains("has expired").then_some(())
    });
    assert_eq!(bob.json("buy 1 ETH/USDC --price 2000 --ioc")["filled"], "0");
}

#[test]
fn a_market_order_shows_what_it_paid_and_a_taker_is_renewed_until_it_is_filled() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 5 FEE");
    let (bob, _) = cluster.trader("bob", "100000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("sell 1 ETH/USDC --price 900");
    let bought = bob.json("buy 1 ETH/USDC --slippage 10%");
    assert_eq!([&bought["price"], &bought["limit"]], ["900", "990"]);

    // There are more asks than the 64 fees that one signature may pay.
    for _ in 0..80 {
        alice.json("sell 0.025 ETH/USDC --price 1000 --fills 1");
    }
    let markets = bob.json("markets");
    assert_eq!(
        markets["markets"],
        json!([{ "market": "ETH/USDC", "bid": null, "ask": "1000", "bid_size": null, "ask_size": null }])
    );
    assert_eq!(markets["tokens"][1], json!({ "symbol": "USDC", "decimals": 6 }));
    assert_eq!(bob.json("book USDC/ETH")["bid"], "0.001");
    let bought = bob.json("buy 2 ETH/USDC --price 2000");
    assert_eq!([&bought["status"], &bought["value"]], ["filled", "2000"]);
    assert_eq!(alice.json("sell all ETH/USDC --price 3000")["amount"], "7");
}

#[test]
fn another_chains_gateway_is_named_as_such_and_stops_no_exit() {
    let [ours, other] = [(); 2].map(|()| Cluster::up("--block-time 1s"));
    let (alice, _) = ours.trader("alice", "1 FEE");
    let gateway = &other.target().gateway_urls().unwrap()[0];
    for line in ["balance", "withdraw 0.5 FEE"] {
        alice.fails(&format!("{line} --gateway {gateway}"), "another chain");
    }
    let report = alice.json(&format!("exit --wait --gateway {gateway}"));
    assert_eq!((&report["finished"], alice.holds().as_str()), (&true.into(), ""));
}
