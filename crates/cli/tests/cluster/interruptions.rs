use std::future::poll_fn;
use std::io::{BufRead, BufReader};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use veil_protocol::{Receipt, Submission};
use veil_wallet::{Connection, Notice, Offer, Vault, Wallet, WithdrawRequest, Withdrawn};

use crate::harness::{
    Cluster, PASSPHRASE, Trader, await_deposits, block_on, eventually, send_signal, sentence,
    success,
};

/// Less than any saved action, and more than the state grows by in catching up.
const ACTION_BYTES: u64 = 350;

/// Cuts `command` off just after it has saved an action, as a kill would. The action is then either
/// never sent, or sent with nobody to hear the answer, which `observer` shows.
fn interrupt(trader: &Trader, observer: Option<&Trader>, command: impl AsyncFnOnce(&mut Wallet)) {
    trader.await_final();
    let saved_bytes = || {
        let files = std::fs::read_dir(trader.cluster.path(trader.name)).unwrap();
        files.map(|file| file.unwrap().metadata().unwrap().len()).sum::<u64>()
    };
    let (before, held) = (saved_bytes(), observer.map(Trader::holds));
    block_on(async {
        let mut wallet = trader.open().await;
        let mut command = pin!(command(&mut wallet));
        poll_fn(|context| {
            assert!(command.as_mut().poll(context).is_pending(), "the command saved nothing");
            if saved_bytes() > before + ACTION_BYTES { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        if observer.is_some() {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    });
    if let Some(observer) = observer {
        eventually("the action", || (Some(observer.holds()) != held).then_some(()));
    }
}

async fn withdraw_seven(wallet: &mut Wallet) -> Withdrawn {
    let funds = wallet.rollup().funds("7", "USDC").unwrap();
    let (asset, amount, payee) = (funds.asset, Some(funds.amount), wallet.account());
    wallet.withdraw(WithdrawRequest { asset, amount, payee }).await.unwrap()
}

#[test]
fn a_wallet_that_is_cut_off_finishes_its_action_and_pays_once() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    let (watcher, _) = cluster.restore("watcher", &phrase);

    for (observer, file) in [(None, "first"), (Some(&watcher), "second")] {
        interrupt(&alice, observer, async |wallet| {
            withdraw_seven(wallet).await;
        });
        assert_eq!(alice.json("withdraw 7 USDC")["repeated"], true);

        bob.json(&format!("offer --give 1 ETH --get 10 USDC --out {file}"));
        interrupt(&alice, observer, async |wallet| {
            let text = std::fs::read(cluster.path(file)).unwrap();
            wallet.accept(&Offer::from_text(&text, wallet.rollup()).unwrap()).await.unwrap();
        });
        assert_eq!(alice.json(&format!("accept {file}"))["repeated"], true);
    }
    assert_eq!(alice.holds(), "0.9928 FEE, 66 USDC, 2 ETH");
    assert_eq!((alice.history("withdrawal").len(), alice.history("trade").len()), (2, 2));
}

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
    let beside = alice.run("withdraw 7 USDC --json");
    waiting.kill().unwrap();
    waiting.wait().unwrap();
    assert_eq!(success(&beside).unwrap()["repeated"], false);

    alice.await_final();
    assert!(!repeated("withdraw 1 USDC"));
    assert!(repeated("withdraw 7 USDC"));
    assert_eq!(alice.holds(), "0.9928 FEE, 85 USDC");
    assert!(!repeated("withdraw 7 USDC"));

    // Here another command is the one to get the receipt.
    interrupt(&alice, None, async |wallet| drop(withdraw_seven(wallet).await));
    assert_eq!(alice.holds(), "0.988 FEE, 71 USDC");
    assert!(repeated("withdraw 7 USDC"));
    assert_eq!(alice.holds(), "0.988 FEE, 71 USDC");
}

#[test]
fn a_rerun_does_not_report_a_withdrawal_whose_receipt_was_broken() {
    type Unreported = (Vec<Submission>, Option<WithdrawRequest>, Vec<Receipt>);
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    block_on(async { drop(withdraw_seven(&mut alice.open().await).await) });
    alice.await_final();

    // This operator keeps its word, so the saved receipt is made to name a place that is empty.
    let vault = Vault::open(&cluster.path("alice"), PASSPHRASE).unwrap();
    let files = std::fs::read_dir(vault.dir()).unwrap();
    let mut names = files.map(|file| file.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.contains("withdrawal")).unwrap();
    let mut saved: Unreported = vault.require(&name).unwrap();
    saved.2.last_mut().unwrap().promise.index += 1;
    vault.save(&name, &saved).unwrap();
    drop(vault);

    alice.fails("withdraw 7 USDC", "broke its receipt");
    assert_eq!(alice.history("withdrawal").len(), 1);
    assert_eq!(alice.json("withdraw 7 USDC")["repeated"], false);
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
