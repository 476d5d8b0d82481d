//! A gateway that says no to an action which it has passed on.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tokio::runtime::Runtime;
use veil_api::gateway::proto::action_answer::Outcome;
use veil_protocol::{Encoded, Receipt, Refusal, Unavailable};

use crate::harness::{Cluster, await_deposits, block_on, eventually, sentence};
use crate::liar::{Lies, TRUTH, serve_lies};

fn overloaded(outcome: &mut Outcome) {
    let refusal = Unavailable::Overloaded.retry_after(Duration::from_secs(1));
    *outcome = Outcome::Refusal(refusal.encode().into());
}

fn taken_by_another(outcome: &mut Outcome) {
    *outcome = Outcome::Refusal(Refusal::Spent { leg: 1 }.encode().into());
}

/// Spares the move that comes before a withdrawal with a request id.
fn about_withdrawals(outcome: &mut Outcome, lie: fn(&mut Outcome)) {
    let legs = |receipt| Receipt::decode(receipt).unwrap().promise.legs.len();
    if matches!(&*outcome, Outcome::Accepted(receipt) if legs(receipt) == 1) {
        lie(outcome);
    }
}

#[test]
fn a_payment_that_a_gateway_refuses_and_passes_on_is_never_called_refused() {
    let (cluster, runtime) = (Cluster::up("--block-time 1s"), Runtime::new().unwrap());
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    let to = bob.json("balance")["account"].as_str().unwrap().to_owned();
    let lies: [[fn(&mut Outcome); 2]; 2] = [
        [overloaded, |outcome| about_withdrawals(outcome, overloaded)],
        [taken_by_another, |outcome| about_withdrawals(outcome, taken_by_another)],
    ];
    for (nth, [outcome, after_the_move]) in lies.into_iter().enumerate() {
        let careless = Lies { outcome, ..TRUTH };
        let careful = Lies { lookups: |spends| spends.fill(Default::default()), ..careless };
        let patient = Lies { outcome: after_the_move, ..careful };
        let [careless, careful, patient] =
            [careless, careful, patient].map(|it| runtime.block_on(serve_lies(&cluster, it)));
        let paid = alice.json(&format!("withdraw 1 USDC --to {to} --gateway {careless}"));
        assert_eq!(paid["receipts"].as_array().unwrap().len(), 1);

        bob.json(&format!("offer --give 1 ETH --get 10 USDC --out {nth}"));
        let withdraw = format!("withdraw 5 USDC --to {to} --request-id invoice-{nth}");
        for (line, gateway) in [(withdraw, patient), (format!("accept {nth}"), careful)] {
            // Or the gateway would deny the earlier receipts too.
            alice.await_final();
            for _ in 0..2 {
                alice.ends(&format!("{line} --gateway {gateway}"), "unknown");
            }
            assert_eq!(alice.json(&line)["repeated"], true);
        }
    }
    assert!(alice.holds().ends_with("FEE, 68 USDC, 2 ETH"));
    assert_eq!(alice.json("balance")["unfinished"], serde_json::json!([]));
}

#[test]
fn a_gateway_cannot_hide_a_spend_that_is_not_final() {
    let (cluster, runtime) = (Cluster::up("--block-time 1s"), Runtime::new().unwrap());
    let (laptop, phrase) = cluster.trader("laptop", "100 USDC 1 FEE");
    await_deposits(&[&laptop]);
    laptop.json("withdraw 1 USDC --wait");
    let (phone, _) = cluster.restore("phone", &phrase);
    let lies =
        Lies { lookups: |spends| spends.fill(Default::default()), signs_lookups: false, ..TRUTH };
    let hiding = runtime.block_on(serve_lies(&cluster, lies));
    assert_eq!(phone.json(&format!("balance --gateway {hiding}"))["up_to_date"], true);

    laptop.json("withdraw 40 USDC");
    assert_eq!(phone.json(&format!("balance --gateway {hiding}"))["up_to_date"], false);
    assert!(phone.holds().ends_with("59 USDC"));
}

#[test]
fn a_folder_that_loses_a_race_to_pay_gets_the_receipt_of_its_twin() {
    static HAS_SENT: AtomicBool = AtomicBool::new(false);
    let (cluster, runtime) = (Cluster::up("--block-time 1s"), Runtime::new().unwrap());
    let (laptop, phrase) = cluster.trader("laptop", "100 USDC 1 FEE");
    let (shop, _) = cluster.trader("shop", "1 FEE");
    await_deposits(&[&laptop, &shop]);
    // The phone must know its note without the gateway.
    laptop.json("withdraw 1 USDC --wait");
    let (phone, _) = cluster.restore("phone", &phrase);
    // To the phone, the laptop's payment comes just before its own.
    let late = Lies {
        outcome: |_| HAS_SENT.store(true, SeqCst),
        lookups: |spends| {
            if !HAS_SENT.load(SeqCst) {
                spends.fill(Default::default());
            }
        },
        ..TRUTH
    };
    let late = runtime.block_on(serve_lies(&cluster, late));
    shop.json("invoice 25 USDC --out invoice");
    let first = laptop.json("pay invoice");
    let second = phone.json(&format!("pay invoice --gateway {late}"));
    assert_eq!((&second["receipt"], &second["repeated"]), (&first["receipt"], &true.into()));
    assert!(HAS_SENT.load(SeqCst));
    assert_eq!(phone.holds(), "0.9856 FEE, 74 USDC");
}

#[test]
fn an_offer_that_a_higher_fee_ends_stays_ended_and_only_the_refused_payment_loses_its_note() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    bob.json("offer --give 1 ETH --get 10 USDC --out offer");
    bob.json("offer --give 2 ETH --get 20 USDC --out revoked");
    let set_fee = |units| {
        cluster.json(&format!("operator set-fee 0.00{units}"));
        let in_force = || block_on(async { cluster.ledger().status().await.unwrap() }).rules().fee;
        eventually("the fee", || (in_force().units() == units).then_some(()));
    };
    // The maker's leg does not allow its share of this fee.
    set_fee(40);
    let error = alice.ends("accept offer", "failed");
    assert_eq!(error["moves"].as_array().unwrap().len(), 1);
    assert_eq!(alice.holds(), "0.996 FEE, 100 USDC");
    assert!(
        error["message"].as_str().unwrap().contains("a rise of the fee ends an offer"),
        "{error}"
    );
    let set_aside = || sentence(&bob.json("balance")["in_offers"]);
    assert!(set_aside().ends_with("3 ETH"));
    bob.json("revoke revoked");
    assert!(set_aside().ends_with("1 ETH"));

    set_fee(24);
    alice.ends("accept revoked", "failed");
    alice.ends("accept offer", "failed");
    assert!(set_aside().ends_with("1 ETH") && alice.holds().ends_with("FEE, 100 USDC"));
    bob.json("revoke offer");
    bob.json("offer --give 1 ETH --get 10 USDC --out later");
    alice.json("accept later");
    assert!(set_aside().is_empty() && alice.holds().ends_with("FEE, 90 USDC, 1 ETH"));
}
