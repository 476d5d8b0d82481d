use crate::harness::{Cluster, await_deposits, eventually, sentence};

#[test]
fn a_trader_deposits_swaps_withdraws_and_recovers_from_the_phrase() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "1,000.50 usdc");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    let offer = "offer --give 100 USDC --get 1 ETH --out offer.json";
    bob.json("balance --wait");
    assert_eq!(sentence(&alice.json("balance --wait")["balances"]), "1000.5 USDC");

    // The advice for a trader with no fee tokens works as it is printed.
    let advice = alice.fails(offer, "too few fee tokens");
    for line in advice.lines().filter_map(|line| line.strip_prefix("  veil ")) {
        cluster.json(line);
    }
    let offered = alice.json(offer);
    // One move brings the fee tokens over, and one splits the offer's note off.
    let moves = alice.history("move");
    assert_eq!(offered["fee"]["amount"], "0.0048");
    assert_eq!(offered["receipts"], serde_json::json!([moves[0]["receipt"], moves[1]["receipt"]]));
    let balance = alice.json("balance");
    assert_eq!(sentence(&balance["balances"]), "2.3952 FEE, 1000.5 USDC");
    assert_eq!(balance["balances"][1]["units"], "1000500000");
    assert_eq!(sentence(&balance["in_offers"]), "0.0012 FEE, 100 USDC");
    alice.fails("withdraw 1000 USDC", "set aside for an open offer");
    alice.fails("accept offer.json", "this wallet made the offer");

    let receipt = bob.json("accept offer.json")["receipt"].clone();
    let again = bob.json("accept offer.json");
    assert_eq!((&again["receipt"], &again["repeated"]), (&receipt, &true.into()));
    assert_eq!(bob.holds(), "0.9988 FEE, 100 USDC, 4 ETH");

    // The proceeds are spent at once, and the maker is away until long after.
    assert_eq!(sentence(&bob.json("withdraw all USDC --wait")["funds"]), "100 USDC");
    assert!(sentence(&bob.json("balance")["ledger_balances"]).ends_with(", 100 USDC"));
    assert_eq!(bob.json("accept offer.json")["receipt"], receipt);
    let [trade] = &alice.history("trade")[..] else { panic!("one trade") };
    assert_eq!((&trade["receipt"], &trade["status"]), (&receipt, &"final".into()));
    let csv = String::from_utf8(alice.run("history --csv").stdout).unwrap();
    assert!(
        csv.starts_with("kind,status,") && csv.contains("\ntrade,final,100,USDC,1,ETH,0.0012,")
    );

    cluster.stop_operator();
    let expected = "2.394 FEE, 900.5 USDC, 1 ETH";
    assert_eq!(alice.holds(), expected);
    alice.fails("withdraw 1 USDC", "the operator is out of reach");
    assert_eq!(sentence(&cluster.restore("copy", &phrase.to_uppercase()).1["balances"]), expected);
}

#[test]
fn offers_end_cleanly_and_two_devices_share_one_phrase() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    let (carol, _) = cluster.trader("carol", "5 ETH 1 FEE");
    await_deposits(&[&laptop, &bob, &carol]);
    for (name, lifetime) in [("taken", "1h"), ("revoked", "1h"), ("expired", "1s")] {
        laptop.json(&format!("offer --give 10 USDC --get 1 ETH --out {name} --expires {lifetime}"));
    }

    bob.json("accept taken");
    carol.fails("accept taken", "taken by someone else");
    laptop.fails("revoke taken", "not open");
    let revoked = laptop.json("revoke revoked");
    assert_eq!(revoked["fee"]["amount"], "0.0024");
    assert!(laptop.history("move").iter().any(|row| row["receipt"] == revoked["receipts"][0]));
    let refused = carol.run("accept revoked --json");
    let report: serde_json::Value = serde_json::from_slice(&refused.stdout).unwrap();
    assert_eq!((refused.status.code(), &report["error"]["kind"]), (Some(1), &"failed".into()));
    carol.fails("accept revoked", "or revoked");
    eventually("expiry", || {
        (laptop.json("balance")["offers"] == serde_json::json!([])).then_some(())
    });
    carol.fails("accept expired", "expired");
    assert_eq!(carol.holds(), "1 FEE, 5 ETH");

    let (phone, _) = cluster.restore("phone", &phrase);
    assert_eq!(phone.holds(), laptop.holds());
    assert_eq!(sentence(&phone.json("withdraw all USDC")["funds"]), "90 USDC");
    laptop.fails("withdraw 1 USDC", "too little");
    laptop.json("withdraw all eth");
    laptop.json("withdraw ALL fee");
    assert_eq!(phone.holds(), laptop.holds());
    phone.await_final();
    assert_eq!(phone.history("withdrawal"), laptop.history("withdrawal"));
    let left = phone.json("balance")["balances"].as_array().unwrap().clone();
    assert!(left.iter().all(|dust| dust["units"].as_str().unwrap().len() <= 2), "{left:?}");

    for (line, cause) in [
        ("new", "already holds a wallet"),
        ("restore", "24 words"),
        ("deposit 1,5 ETH", "comma is ambiguous"),
        ("deposit ETH 1", "amount first"),
        ("deposit 7 BTC", "veil wallet faucet 7 BTC"),
        ("withdraw -1 ETH", "greater than zero"),
        ("withdraw 0.0000001 USDC", "6 decimal places"),
        ("withdraw 1 ETH --to 1234", "starts with `veil1`"),
        ("offer --give 1 ETH --get 2 ETH --out x", "two different assets"),
        ("offer --give 1 ETH --get 2 BTC --out missing/x", "folder that exists"),
        ("accept carol/key", "not a whole offer file"),
    ] {
        carol.fails(line, cause);
    }
    assert_eq!(carol.holds(), "1 FEE, 5 ETH");
}

#[test]
fn an_offer_that_the_clock_has_ended_costs_its_taker_nothing() {
    let cluster = Cluster::up("--block-time 1s");
    // She cannot pay for a move, so her offer needs no receipt while the ledger is stalled.
    let (alice, _) = cluster.trader("alice", "10 USDC 0.0012 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    cluster.json("ledger set --stalled true");
    alice.json("offer --give 10 USDC --get 1 ETH --out offer --expires 3s");
    eventually("its end", || alice.json("balance")["offers"][0].is_null().then_some(()));
    assert_eq!(bob.ends("accept offer", "failed")["code"], "expired");
    assert_eq!(bob.holds(), "1 FEE, 5 ETH");
}
