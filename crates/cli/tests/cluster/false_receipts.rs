//! An operator that signs receipts which it cannot keep.

use veil_protocol::Promise;

use crate::harness::{Cluster, await_deposits, block_on, stderr};
use crate::liar::{Lies, TRUTH, serve_lies};

type Lie = fn(&mut Promise);

#[test]
fn a_wallet_refuses_a_receipt_that_is_false_on_arrival_and_is_paid_for_it() {
    let cluster = Cluster::up("--block-time 500ms --bond 1000");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let bond = || block_on(async { cluster.ledger().status().await.unwrap().finalized.bond });
    let lies: [(&str, Lie); 3] = [
        ("a far deadline", |promise| promise.deadline += 1_000_000),
        ("a past deadline", |promise| promise.deadline = 0),
        ("an old position", |promise| promise.legs[0].position = 0),
    ];
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    for (name, lie) in lies {
        alice.await_all_rows(&["final", "late", "broken"]);
        let (gateway, before) =
            (runtime.block_on(serve_lies(&cluster, Lies { promise: lie, ..TRUTH })), bond());
        let output = alice.run(&format!("withdraw 1 USDC --gateway {gateway}"));
        assert_eq!(output.status.code(), Some(3), "{name}: {}", stderr(&output));
        assert!(stderr(&output).contains("cannot come true"), "{name}: {}", stderr(&output));
        // Through an honest gateway the same command ends, and pays once.
        alice.json("withdraw 1 USDC");

        let broken = alice.history("withdrawal").into_iter().rfind(|row| row["status"] == "broken");
        let receipt = broken.unwrap()["receipt"].as_str().unwrap().to_owned();
        let paid = match name {
            // A stranger challenges first, and the owner has only her phrase.
            "a far deadline" => {
                cluster.json(&format!("challenge {receipt}"));
                cluster.restore("copy", &phrase).0.json(&format!("challenge {receipt}"))
            }
            _ => alice.json("challenge"),
        };
        assert_eq!((&paid["paid"]["amount"], before - bond()), (&"0.5".into(), 10_000), "{name}");
        assert_eq!(alice.json(&format!("challenge {receipt}"))["paid"]["amount"], "0");
    }
    assert!(alice.holds().ends_with("FEE, 97 USDC"));
    let exit_account =
        veil_wallet::exit_key(&phrase.parse::<veil_wallet::Phrase>().unwrap().seed());
    let exit_account = veil_protocol::Address(exit_account.public()).to_string();
    let accounts = alice.json("balance")["ledger_accounts"].as_array().unwrap().clone();
    let paid = accounts.iter().find(|it| it["account"] == exit_account).expect("it is paid");
    assert_eq!(paid["balances"][0]["amount"], "1.5");
    assert_eq!(alice.json("challenge")["challenges"], serde_json::json!([]));
}

#[test]
fn a_payment_that_settled_is_done_whatever_place_its_receipt_named() {
    let cluster = Cluster::up("--block-time 500ms");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let lies: [(bool, Lie); 4] = [
        (true, |promise| promise.index += 1),
        (true, |promise| promise.batch += 1000),
        (true, |promise| promise.batch -= 1),
        (false, |promise| promise.legs[0].position += 1),
    ];
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    for (nth, (is_kept, lie)) in lies.into_iter().enumerate() {
        alice.await_all_rows(&["final", "late"]);
        let gateway = runtime.block_on(serve_lies(&cluster, Lies { promise: lie, ..TRUTH }));
        let line = format!("withdraw 1 USDC --request-id {nth}");
        let paid = alice.json(&format!("{line} --gateway {gateway}"));
        assert_eq!(alice.json(&line)["receipts"], paid["receipts"]);
        alice.await_all_rows(&["final", "late", "broken"]);
        assert_eq!(alice.json(&format!("{line} --wait"))["receipts"], paid["receipts"]);

        let (rows, receipt) = (alice.history("withdrawal"), paid["receipts"][0].as_str().unwrap());
        let row = rows.iter().find(|row| row["receipt"] == receipt).unwrap();
        for shown in [row, &cluster.json(&format!("receipt {receipt}"))] {
            assert_eq!(shown["status"] == "final" || shown["status"] == "late", is_kept, "{shown}");
        }
    }
    assert!(alice.holds().ends_with("FEE, 96 USDC"));
}
