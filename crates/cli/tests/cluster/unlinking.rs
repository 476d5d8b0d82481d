//! A taker that kept an offer, and an exchange that kept an order, look for the owner's account.

use futures::TryStreamExt;
use veil_api::ledger::{ScanAction, ScanBatch};
use veil_protocol::{Asset, Nullifier};
use veil_wallet::{Checkpoint, Offer, Phrase, Rollup, Scanner};

use crate::harness::{Cluster, Trader, await_deposits, block_on, eventually, success};

fn rollup(cluster: &Cluster) -> Rollup {
    Rollup::new(block_on(async { cluster.ledger().genesis().await.unwrap() }))
}

/// Makes an offer, and returns the note that its file names.
fn offered_note(maker: &Trader, file: &str, flags: &str) -> Nullifier {
    maker.json(&format!("offer --give 10 USDC --get 1 ETH --out {file} {flags}"));
    let text = std::fs::read(maker.cluster.path(file)).unwrap();
    Offer::from_text(&text, &rollup(maker.cluster)).unwrap().nullifier
}

/// The notes of the owner's resting orders, which alone hold no FEE. Their exchange knows them.
fn ordered_notes(owner: &Trader, phrase: &str) -> Vec<Nullifier> {
    owner.await_final();
    let rollup = rollup(owner.cluster);
    let seed = phrase.parse::<Phrase>().unwrap().seed();
    let mut scanner = Scanner::new(&rollup, vec![seed], Checkpoint::at(&rollup.genesis().state));
    batches(owner.cluster).iter().for_each(|batch| scanner.scan(batch, |_, _| ()));
    let bare = scanner.notes().filter(|found| found.note.held(Asset::FEE) == 0);
    bare.map(|found| found.note.nullifier()).collect()
}

fn batches(cluster: &Cluster) -> Vec<ScanBatch> {
    block_on(async { cluster.ledger().scan(0).try_collect().await.unwrap() })
}

/// Reads the whole ledger. The note was spent, and no batch has both that and a withdrawal after it.
#[track_caller]
fn assert_leads_to_no_account(cluster: &Cluster, note: Nullifier) {
    let batches = batches(cluster);
    let spends = |batch: &&ScanBatch| batch.legs().any(|leg| Nullifier::of_key(&leg.key) == note);
    let batch = batches.iter().find(spends).expect("the note was spent");
    let from_the_spend = batch
        .actions
        .iter()
        .skip_while(|action| action.legs().iter().all(|leg| Nullifier::of_key(&leg.key) != note));
    assert_eq!(
        from_the_spend.filter(|action| matches!(action, ScanAction::Withdrawal(..))).count(),
        0
    );
}

#[test]
fn a_lapsed_offer_names_neither_its_makers_account_nor_a_later_offer() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "20 USDC 1 FEE");
    await_deposits(&[&laptop]);
    let lapse = || {
        eventually("the expiry", || {
            laptop.json("balance")["offers"].as_array().unwrap().is_empty().then_some(())
        })
    };
    let first = offered_note(&laptop, "first", "--expires 1s");
    lapse();
    let second = offered_note(&laptop, "second", "--expires 1s");
    assert_ne!(first, second);
    lapse();

    // A device that never saw either file.
    let (phone, _) = cluster.restore("phone", &phrase);
    phone.json("withdraw all USDC --wait");
    [first, second].into_iter().for_each(|note| assert_leads_to_no_account(&cluster, note));
}

#[test]
fn a_cancelled_order_does_not_name_its_owners_account() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "2 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "1000 USDC 1 FEE");
    await_deposits(&[&laptop, &bob]);
    let (phone, _) = cluster.restore("phone", &phrase);

    for (device, filled) in [(&laptop, false), (&phone, true)] {
        laptop.json("sell 1 ETH/USDC --price 100");
        if filled {
            bob.json("buy 0.5 ETH/USDC --price 100");
        }
        let [note] = ordered_notes(&laptop, &phrase)[..] else { panic!("one order") };
        laptop.json("cancel --all");
        device.json(if filled { "withdraw 50 USDC --wait" } else { "withdraw all ETH --wait" });
        assert_leads_to_no_account(&cluster, note);
        laptop.json("faucet 1 ETH");
        laptop.json("deposit 1 ETH --wait");
    }
}

#[test]
fn an_immediate_order_needs_no_move_and_its_note_is_kept_apart() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, _) = cluster.trader("laptop", "2 ETH 1 FEE");
    await_deposits(&[&laptop]);
    let sell =
        || laptop.json("sell 1 ETH/USDC --price 100 --ioc")["moves"].as_array().unwrap().len();
    assert_eq!([sell(), sell()], [0, 0]);

    // `exchange_finds_deposit.py` has a device that does not know of the orders.
    let withdrawn = laptop.json("withdraw 1 ETH --wait");
    let receipt: veil_protocol::Receipt = withdrawn["moves"][0].as_str().unwrap().parse().unwrap();
    assert_leads_to_no_account(&cluster, receipt.promise.legs[0].nullifier);
}

#[test]
fn a_withdrawal_keeps_its_note_while_the_wallet_trades_on_with_the_rest() {
    let cluster = Cluster::up("--block-time 1s");
    let (bot, _) = cluster.trader("bot", "10 ETH 5 FEE");
    await_deposits(&[&bot]);
    let sell = || bot.json("sell 1 ETH/USDC --price 100 --ioc");
    sell();
    let mut withdrawal = cluster.spawn("wallet withdraw 2 ETH --wallet bot --json");
    eventually("the withdrawal", || {
        sell();
        withdrawal.try_wait().unwrap()
    });
    let withdrawn = success(&withdrawal.wait_with_output().unwrap()).unwrap();
    assert_eq!(withdrawn["moves"].as_array().unwrap().len(), 1);
}

#[test]
fn a_command_that_ends_another_devices_offer_says_so_to_a_script() {
    let cluster = Cluster::up("--block-time 1s");
    let (laptop, phrase) = cluster.trader("laptop", "20 USDC 1 FEE");
    await_deposits(&[&laptop]);
    let (phone, _) = cluster.restore("phone", &phrase);
    for (file, line) in
        [("first", "offer --give 15 USDC --get 1 BTC --out big"), ("second", "withdraw all USDC")]
    {
        offered_note(&laptop, file, "");
        let warnings = phone.json(line)["warnings"].to_string();
        assert!(warnings.contains("another device made for an offer"), "{line}: {warnings}");
        assert_eq!(phone.json("revoke")["warnings"], serde_json::json!([]));
    }
}
