//! What a command reports is what settles, whatever the ledger, the operator or an exchange does.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};

use serde_json::json;
use veil_protocol::hash_of;
use veil_wallet::Phrase;

use crate::harness::{
    Cluster, Trader, await_deposits, eventually, sentence, stderr, success, tokens,
};

impl Trader<'_> {
    /// Kills a command once it has saved its transaction, and waits for a block.
    fn kill_waiting(&self, line: &str) {
        let mut command = self.cluster.spawn(&format!("wallet {line} --wallet {}", self.name));
        let mut notices = BufReader::new(command.stderr.take().unwrap()).lines();
        assert!(notices.any(|line| line.unwrap().contains("waiting for a ledger block")));
        command.kill().unwrap();
        command.wait().unwrap();
    }
}

fn refuse_trades(cluster: &Cluster) {
    cluster.json("cluster stop prover-0");
    eventually("refusals", || (cluster.json("cluster status")["accepting"] == false).then_some(()));
}

#[test]
fn a_request_id_gives_its_first_outcome_for_ever_and_binds_its_terms() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "100 USDC 5 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "100 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    bob.json("offer --give 5 USDC --get 1 ETH --out bobs");
    let order = alice.json("sell 1 ETH/USDC --price 50")["id"].as_str().unwrap().to_owned();
    let lines = [
        "faucet 9 BTC",
        "deposit 4 BTC",
        "withdraw 7 USDC",
        "offer --give 3 USDC --get 1 BTC --out alices",
        "revoke alices",
        "accept bobs",
        &format!("replace {} --price 60", &order[..6]),
        "buy 1 ETH/USDC --price 10",
        "cancel --all",
        "sell 1 ETH/USDC --price 70",
    ];
    // A busy operator's refusal is an outcome too, so each try has an id of its own.
    let run = |line: &str| {
        eventually(line, || {
            let named = format!("{line} --request-id=-{}", rand::random::<u32>());
            Some((success(&alice.run(&format!("{named} --json")))?, named))
        })
    };
    let (mut first, named): (Vec<_>, Vec<_>) = lines.into_iter().map(run).unzip();
    assert!(first.iter().all(|report| report["repeated"] == false && report["outcome"] == "done"));
    let big = "withdraw 500 USDC --request-id big";
    assert_eq!(alice.ends(big, "failed")["moves"], json!([]));
    alice.json("faucet 500 USDC");
    alice.json("deposit 500 USDC --wait");
    let mut paid = eventually("a new try", || success(&alice.run(&format!("{big} --json"))));
    assert_eq!(paid["repeated"], false);
    paid["repeated"] = true.into();
    alice.await_final();

    let before = (alice.json("balance"), alice.json("history"));
    first.iter_mut().for_each(|report| report["repeated"] = true.into());
    assert_eq!(Vec::from_iter(named.iter().map(|line| alice.json(line))), first);
    assert_eq!(alice.json(big), paid);
    for other_terms in ["withdraw 8 USDC", "faucet 7 USDC"] {
        let error = alice.ends(&named[2].replace("withdraw 7 USDC", other_terms), "failed");
        assert!(error["message"].as_str().unwrap().contains("other terms"));
    }
    assert_eq!((alice.json("balance"), alice.json("history")), before);
    assert_eq!(alice.json("orders")["orders"].as_array().unwrap().len(), 1);
}

#[test]
fn a_deposit_with_no_answer_is_unknown_is_shown_once_and_is_made_once() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, _) = cluster.trader("alice", "1 FEE");
    alice.json("faucet 100 USDC --wait");
    cluster.json("ledger set --stalled true");
    alice.ends("deposit 30 USDC", "unknown");
    let balance = alice.json("balance");
    assert!(sentence(&balance["arriving"]).ends_with("30 USDC"));
    assert_eq!(tokens(&balance), "70 USDC");
    assert_eq!(balance["unfinished"], json!([{ "command": "deposit", "request_id": null }]));

    // Without a ledger, a rerun cannot say that nothing has happened.
    cluster.json("cluster down");
    alice.ends("deposit 30 USDC", "unknown");
    cluster.json("cluster start ledger-0");
    cluster.json("cluster start ledger-1");
    cluster.json("cluster start ledger-2");
    cluster.json("ledger set --stalled false");
    cluster.json("cluster up --dir cluster --detach");
    assert_eq!(alice.json("deposit 30 USDC --wait")["repeated"], true);
    assert_eq!(alice.holds(), "1 FEE, 30 USDC");
    assert_eq!(sentence(&alice.json("deposit all USDC --wait")["funds"]), "70 USDC");
}

#[test]
fn two_request_ids_with_one_tag_are_both_paid() {
    let cluster = Cluster::up("--block-time 500ms");
    let (laptop, phrase) = cluster.trader("laptop", "100 USDC 1 FEE");
    await_deposits(&[&laptop]);
    let (seed, mut seen) = (phrase.parse::<Phrase>().unwrap().seed(), HashMap::new());
    let twins = (0u64..).map(|number| number.to_string()).find_map(|id| {
        let tag = *hash_of("veil/request-variant", &(&seed, &id, 1u8)).first_chunk::<5>()?;
        seen.insert(tag, id.clone()).map(|earlier| [earlier, id])
    });
    let (phone, _) = cluster.restore("phone", &phrase);
    for (device, id) in [&laptop, &phone].into_iter().zip(twins.unwrap()) {
        let line = format!("withdraw 7 USDC --request-id {id} --json");
        assert_eq!(eventually("a receipt", || success(&device.run(&line)))["repeated"], false);
    }
    assert!(laptop.holds().ends_with("FEE, 86 USDC"));
}

#[test]
fn a_deposit_that_the_ledger_refuses_never_runs_later_and_holds_no_other_up() {
    let cluster = Cluster::up("--block-time 500ms");
    let (laptop, phrase) = cluster.trader("laptop", "1 FEE");
    laptop.json("faucet 150 USDC 2 ETH --wait");
    let (phone, _) = cluster.restore("phone", &phrase);
    await_deposits(&[&laptop]);
    cluster.json("ledger set --stalled true");
    laptop.kill_waiting("deposit 100 USDC");
    // The laptop can count, but the phone does not know what is on its way.
    laptop.ends("deposit 90 USDC", "failed");
    phone.kill_waiting("deposit 90 USDC");
    phone.kill_waiting("deposit 1 ETH");
    cluster.json("ledger set --stalled false");

    assert_eq!(sentence(&phone.json("balance --wait")["arriving"]), "");
    phone.ends("deposit 90 USDC", "failed");
    assert_eq!(phone.json("deposit 1 ETH")["repeated"], true);
    phone.json("deposit 10 USDC --wait");
    phone.json("withdraw 100 USDC --wait");
    for device in [&phone, &laptop, &phone] {
        let balance = device.json("balance --wait");
        assert_eq!(tokens(&balance), "140 USDC, 1 ETH");
        assert!(sentence(&balance["balances"]).ends_with("FEE, 10 USDC, 1 ETH"));
    }
}

#[test]
fn a_deposit_whose_nonce_another_device_takes_after_a_reorg_is_sent_again_or_reported() {
    let cluster = Cluster::up("--block-time 2s");
    let (laptop, phrase) = cluster.trader("laptop", "1 FEE");
    laptop.json("faucet 100 USDC");
    laptop.json("deposit 1 FEE --wait");
    let (phone, _) = cluster.restore("phone", &phrase);
    let overtake = |first: &str, second: &str| {
        laptop.json(first);
        cluster.json("ledger reorg --depth 3 --transactions drop");
        phone.json(second);
        stderr(&laptop.run("balance --wait"))
    };

    overtake("deposit 30 USDC", "deposit 5 USDC --wait");
    assert_eq!(laptop.holds(), "2 FEE, 35 USDC");

    let notices = overtake("deposit 60 USDC --request-id late", "deposit 50 USDC --wait");
    assert!(notices.contains("will never take effect"), "{notices}");
    assert_eq!(laptop.holds(), "2 FEE, 85 USDC");
    assert!(laptop.history("deposit").iter().any(|row| row["status"] == "dropped"));
    laptop.ends("deposit 60 USDC --request-id late", "failed");

    phone.json("faucet 200 USDC --wait");
    for (device, is_repeat) in [(&phone, false), (&laptop, true), (&phone, true)] {
        assert_eq!(device.json("deposit 60 USDC --request-id late --wait")["repeated"], is_repeat);
    }
    assert_eq!(laptop.holds(), "2 FEE, 145 USDC");
}

#[test]
fn each_ledger_replica_alone_takes_an_exit() {
    let cluster = Cluster::up("--block-time 500ms");
    let ledgers = cluster.nodes().into_iter().filter(|node| node["role"] == "ledger");
    for (ledger, name) in ledgers.zip(["alice", "bob", "carol"]) {
        let (owner, _) = cluster.trader(name, "100 USDC");
        await_deposits(&[&owner]);
        owner.await_final();
        let exit = owner.json(&format!("exit --ledger {}", ledger["url"].as_str().unwrap()));
        assert_eq!(sentence(&exit["demanded"]), "100 USDC");
    }
}

#[test]
fn a_refusal_says_when_to_retry_leaves_the_old_order_and_lists_what_was_paid() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 5 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 5 FEE");
    await_deposits(&[&alice, &bob]);
    let order = alice.json("sell 1 ETH/USDC --price 2000");
    assert_eq!(
        (&order["fee"]["amount"], &order["moves"][0]),
        (&"0.0024".into(), &alice.history("move")[0]["receipt"])
    );
    let order = order["id"].as_str().unwrap();

    let crossing = bob.ends("buy 1 ETH/USDC --price 2000 --post-only", "refused");
    assert_eq!(crossing["moves"], json!([bob.history("move")[0]["receipt"]]));
    assert!(crossing["message"].as_str().unwrap().contains("for 0.0024 FEE"));

    refuse_trades(&cluster);
    assert!(bob.ends("buy 1 ETH/USDC --price 2000 --ioc", "refused")["retry_after_ms"].is_u64());
    for amount in [2, 10, 100] {
        let error = alice.ends(&format!("replace {order} --amount {amount}"), "refused");
        assert_eq!(error["ended_orders"], json!([]));
        assert_eq!(alice.json(&format!("orders {order}"))["status"], "open");
    }
    assert_eq!(bob.json("book ETH/USDC")["ask"], "2000");
}

#[test]
fn of_two_equal_offers_on_one_note_only_one_is_reported_as_taken() {
    let cluster = Cluster::up("--block-time 500ms");
    // With no fee tokens for a split, both devices sign on the one note.
    let (laptop, phrase) = cluster.trader("laptop", "10 USDC 0.0012 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&laptop, &bob]);
    let (phone, _) = cluster.restore("phone", &phrase);
    for device in [&laptop, &phone] {
        device.json(&format!("offer --give 10 USDC --get 1 ETH --out {}.json", device.name));
    }
    let receipt = bob.json("accept laptop.json")["receipt"].clone();
    bob.ends("accept phone.json", "failed");
    assert_eq!(bob.json("accept laptop.json")["receipt"], receipt);
}

#[test]
fn an_order_whose_answer_is_lost_is_placed_once_through_an_outage() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 1 FEE");
    await_deposits(&[&alice]);
    let sell = "sell 1 ETH/USDC --price 2000";
    alice.run_unheard(sell);
    assert_eq!(alice.json("balance")["unfinished"][0]["command"], "sell");

    cluster.json("cluster stop exchange-0");
    alice.ends("sell 2 ETH/USDC --price 2000", "failed");
    alice.json("withdraw 1 ETH");
    cluster.json("cluster start exchange-0");
    let rerun = eventually("the exchange", || success(&alice.run(&format!("{sell} --json"))));
    assert_eq!(rerun["repeated"], true);
    assert_eq!(alice.json("orders")["orders"].as_array().unwrap().len(), 1);
}
