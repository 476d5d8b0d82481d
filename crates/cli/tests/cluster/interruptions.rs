use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use veil_wallet::{Connection, Notice, Vault, Wallet};

use crate::harness::{
    Cluster, PASSPHRASE, await_deposits, block_on, eventually, send_signal, sentence, stderr,
    success,
};

#[test]
fn a_withdrawal_that_is_killed_after_its_receipt_is_not_paid_again() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    let repeated = |line| alice.json(line)["repeated"].as_bool().unwrap();

    let mut waiting = cluster.spawn("wallet withdraw 7 USDC --wait --wallet alice");
    let mut lines = BufReader::new(waiting.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("waiting for the batch")));
    send_signal(waiting.id().into(), "STOP");
    // While it lives, the same request is a new one.
    let beside = eventually("no passing refusal", || {
        Some(alice.run("withdraw 7 USDC --json")).filter(|it| !stderr(it).contains("try again in"))
    });
    waiting.kill().unwrap();
    waiting.wait().unwrap();
    assert!(success(&beside).is_some_and(|it| it["repeated"] == false), "{}", stderr(&beside));

    alice.await_final();
    assert!(!repeated("withdraw 1 USDC"));
    assert!(repeated("withdraw 7 USDC"));
    assert_eq!(alice.holds(), "0.9928 FEE, 85 USDC");
    assert!(!repeated("withdraw 7 USDC"));
}

/// Scans until the place is first saved, stops dead there, and returns how many batches that covers.
/// `None` if there was nothing left to scan.
fn scan_one_step(cluster: &Cluster, wallet: &str) -> Option<u64> {
    let die = |notice| {
        if let Notice::Scanning { batch, .. } = notice {
            resume_unwind(Box::new(batch));
        }
    };
    let scan = async {
        let connection = Connection::open(cluster.ledger(), None, die).await.unwrap();
        let vault = Vault::open(&cluster.path(wallet), PASSPHRASE).unwrap();
        let connection = connection.with_checkpoints_every(Duration::ZERO);
        Wallet::open(vault, connection).await.unwrap().balance().await.unwrap();
    };
    let death = catch_unwind(AssertUnwindSafe(|| block_on(scan))).err()?;
    Some(*death.downcast().expect("only the listener unwinds"))
}

#[test]
fn a_restore_that_is_cut_off_goes_on_from_where_it_was() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    for amount in 1..=3 {
        alice.json(&format!("withdraw {amount} USDC --wait"));
    }

    drop(Vault::create(&cluster.path("copy"), PASSPHRASE, &phrase).unwrap());
    let steps = [(); 2].map(|()| scan_one_step(&cluster, "copy"));
    assert_eq!(steps, [Some(1), Some(2)]);
    let (copy, restored) = cluster.restore("copy", &phrase);
    assert_eq!(sentence(&restored["balances"]), "0.9928 FEE, 94 USDC");
    for kind in ["deposit", "withdrawal"] {
        assert_eq!(copy.history(kind), alice.history(kind));
    }
}

#[test]
fn a_deposit_that_a_reorg_drops_is_sent_again_and_counted_once() {
    let cluster = Cluster::up("--block-time 2s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC");
    cluster.json("ledger set --stalled true");
    cluster.json("ledger reorg --depth 3 --transactions drop");
    let balance = alice.json("balance");
    assert_eq!(sentence(&balance["arriving"]), "100 USDC");
    assert_eq!(sentence(&balance["balances"]), "");

    cluster.json("ledger set --stalled false");
    assert_eq!(sentence(&alice.json("balance --wait")["balances"]), "100 USDC");
    assert_eq!(sentence(&cluster.restore("copy", &phrase).1["balances"]), "100 USDC");
}

#[test]
fn a_hung_gateway_does_not_keep_a_wallet_from_the_other() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    cluster.signal("gateway-0", "STOP");
    alice.json("withdraw 1 USDC");
    cluster.signal("gateway-0", "CONT");
    assert_eq!(alice.holds(), "0.9976 FEE, 99 USDC");
}
