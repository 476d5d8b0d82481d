//! Invoices and view keys.

use serde_json::{Value, json};

use crate::harness::{Cluster, Trader, await_deposits, eventually, stderr, success};
use crate::history::assert_explains_the_balance;
use crate::light::look;
use crate::serve::Daemon;

/// A wallet that has never had funds, and its phrase.
fn newcomer<'a>(cluster: &'a Cluster, name: &'static str) -> (Trader<'a>, String) {
    let trader = Trader { cluster, name };
    let phrase = trader.json("new")["phrase"].as_str().unwrap().to_owned();
    (trader, phrase)
}

#[test]
fn a_payee_with_no_funds_is_paid_once_and_finds_that_from_its_phrase() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, alices_phrase) = cluster.trader("alice", "100 USDC 1 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "100 USDC 1 FEE");
    let (shop, phrase) = newcomer(&cluster, "shop");
    await_deposits(&[&alice, &bob]);
    shop.run_unheard("invoice 25 USDC --out first");
    let issued = shop.json("invoice 25 USDC --out first");
    assert_eq!(issued["repeated"], true);
    shop.fails("invoice 25 USDC --out first", "still open");
    shop.fails("pay first", "this wallet issued");
    shop.json("invoice 1 USDC --out brief --expires 1s");
    let open = || shop.json("balance")["invoices"].as_array().unwrap().len();
    eventually("one to expire", || (open() == 1).then_some(()));
    assert_eq!(bob.ends("pay brief", "failed")["code"], "expired");

    let receipt = alice.json("pay first")["receipt"].clone();
    let again = cluster.restore("phone", &alices_phrase).0.json("pay first");
    assert_eq!((&again["receipt"], &again["repeated"]), (&receipt, &true.into()));
    assert_eq!(bob.ends("pay first", "failed")["code"], "already_taken");
    assert_eq!([alice.holds(), bob.holds()], ["0.988 FEE, 75 USDC, 1 ETH", "1 FEE, 100 USDC"]);
    assert_eq!(cluster.restore("early", &phrase).0.holds(), "0.0096 FEE, 25 USDC");

    // The funds can be traded at once.
    alice.json("sell 1 ETH/USDC --price 20");
    assert_eq!(shop.json("buy 1 ETH/USDC --price 20")["filled"], "1");
    assert_eq!(open(), 0);
    shop.json("withdraw 1 ETH");
    shop.await_final();
    let [got] = &shop.history("payment")[..] else { panic!("one payment") };
    let [gave] = &alice.history("payment")[..] else { panic!("one payment") };
    let fields = ["place", "got_amount", "fee", "invoice", "receipt", "approximate_time"];
    assert_eq!(
        json!(fields.map(|field| &got[field])),
        json!(["rollup", "25", "-0.0096", issued["id"], receipt, false])
    );
    assert_eq!((&gave["gave_amount"], &gave["got_amount"]), (&"25".into(), &Value::Null));
    [&shop, &alice].into_iter().for_each(assert_explains_the_balance);

    let gateway = cluster.target().gateway_urls().unwrap().remove(0);
    let guided = look(&cluster, "guided", &phrase, Some(&gateway));
    let held = shop.holds();
    cluster.stop_operator();
    let alone = look(&cluster, "alone", &phrase, None);
    assert!(!guided.read_whole_batches);
    assert_eq!((guided.total, guided.history), (alone.total, alone.history));
    assert_eq!(cluster.restore("late", &phrase).0.holds(), held);
}

#[test]
fn daemons_issue_read_and_pay_invoices() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (shop, _) = newcomer(&cluster, "shop");
    await_deposits(&[&alice]);
    let [payer, payee] = [&alice, &shop].map(|owner| Daemon::start(owner, ""));
    let call = json!({ "request_id": "1", "amount": "2.5", "asset": "USDC" });
    let file = payee.done("POST /invoice", call.clone())["file"].clone();
    assert_eq!(payee.done("POST /invoice", call)["file"], file);
    let pasted = format!("Please pay this:\n> {file}");
    assert_eq!(
        payer.done("POST /invoice/read", json!({ "file": pasted }))["funds"]["amount"],
        "2.5"
    );
    let edited = json!({ "request_id": "1", "file": pasted.replace("2.5 ", "1.5 ") });
    let (status, answer) = payer.call("POST /pay", &edited);
    assert_eq!((status, &answer["error"]["code"]), (400, &"invalid_file".into()));
    payer.done_in_time("POST /pay", json!({ "request_id": "1", "file": file }));
    assert_eq!(payee.get("/balance")["available"][1]["amount"], "2.5");
    assert_eq!(payee.get("/history?since=2001-01-01")["history"][0]["kind"], "payment");
    let call = json!({ "request_id": "2", "amount": "1", "asset": "USDC" });
    let second = json!({ "request_id": "3", "file": payee.done("POST /invoice", call)["file"] });
    payee.done_in_time("POST /revoke", second.clone());
    assert_eq!(payer.call("POST /pay", &second).1["error"]["code"], "already_taken");
    assert_eq!(payee.get("/balance")["invoices"], json!([]));
    assert_eq!(payee.get("/history?until=2001-01-01")["history"], json!([]));
}

#[test]
fn a_view_key_shows_the_same_balances_and_history_and_spends_nothing() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "9 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    let view_key = alice.json("view-key")["view_key"].as_str().unwrap().to_owned();
    let watch = |name| {
        let output = cluster.run(&format!("wallet watch --wallet {name} --json"), &view_key);
        assert_eq!(
            success(&output).unwrap_or_else(|| panic!("{}", stderr(&output)))["watch_only"],
            true
        );
        Trader { cluster: &cluster, name }
    };
    let early = watch("early");
    alice.json("invoice 1 ETH --out invoice");
    bob.json("pay invoice");
    bob.json("offer --give 1 ETH --get 3 USDC --out offer");
    alice.json("accept offer");
    alice.json("buy 2 ETH/USDC --price 4");
    (0..2).for_each(|_| drop(bob.json("sell 1 ETH/USDC --price 4")));
    assert_eq!(early.holds(), alice.holds());
    alice.json("withdraw 30 USDC --wait");
    alice.json("deposit 10 USDC --wait");
    alice.await_final();

    // Only a folder that knew an order has the time of its first fill.
    let rows = |folder: &Trader| folder.json("history --all")["history"].clone();
    let late = watch("late");
    assert_eq!(rows(&late), rows(&cluster.restore("restored", &phrase).0));
    for field in ["balances", "account", "ledger_accounts"] {
        let shown = [&early, &late].map(|folder| folder.json("balance")[field].clone());
        assert_eq!(shown, [(); 2].map(|()| alice.json("balance")[field].clone()));
    }
    let gateway = cluster.target().gateway_urls().unwrap().remove(0);
    let [watched, owned] = [("watched", &view_key), ("owned", &phrase)]
        .map(|(name, secret)| look(&cluster, name, secret, Some(&gateway)));
    assert_eq!((watched.total, watched.history), (owned.total, owned.history));

    for line in [
        "withdraw 1 USDC",
        "faucet 1 USDC",
        "invoice 1 ETH --out other",
        "pay invoice",
        "exit",
        "revoke --all",
        "sell 1 ETH/USDC --price 1",
        "cancel --all",
        "orders",
        "challenge",
        "phrase",
    ] {
        let is_payment = !["sell", "cancel", "orders", "challenge", "phrase"]
            .iter()
            .any(|it| line.starts_with(it));
        assert_eq!(
            late.ends(line, if is_payment { "failed" } else { "refused" })["code"],
            "watch_only",
            "{line}"
        );
    }
    assert!(
        stderr(&cluster.run("wallet restore --wallet wrong", &view_key)).contains("is a view key")
    );
    let daemon = Daemon::start(&late, "");
    assert_eq!(daemon.get("/balance")["balances"], alice.json("balance")["balances"]);
    assert_eq!(daemon.call("GET /quotes", &Value::Null).1["error"]["code"], "watch_only");
}
