//! A wallet whose link carries less than the chain grows by.

use veil_rpc::{NodeUrl, Role};
use veil_testkit::Proxy;

use crate::harness::{Cluster, await_deposits, block_on, eventually};

/// A trade takes 200 bytes of a scan.
const TRADES_A_SECOND: usize = 200;
const BYTES_A_SECOND: u32 = 20_000;

#[test]
fn a_balance_and_an_exit_end_though_the_wallet_can_never_catch_up() {
    let cluster = Cluster::up("--block-time 2s");
    let [alice, bob] = ["alice", "bob"].map(|name| cluster.trader(name, "100 USDC 1 FEE").0);
    await_deposits(&[&alice, &bob]);
    bob.await_final();
    let mut load = cluster
        .spawn(&format!("load --out load --rate {TRADES_A_SECOND} --traders 50 --seconds 230"));
    let settled =
        || block_on(async { cluster.ledger().status().await.unwrap() }).finalized.rollup.nullifiers;
    eventually("trades", || (settled() > 1200).then_some(()));

    let replica = cluster.target().ledger_urls().unwrap().remove(0);
    let link = Proxy::to(replica.address().parse().unwrap());
    link.throttle(BYTES_A_SECOND);
    let ledger =
        NodeUrl::new(Role::Ledger, &link.address.to_string(), replica.authority()).unwrap();
    let run = |trader: &crate::harness::Trader, line| {
        trader.json_from(std::slice::from_ref(&ledger), line)
    };
    let (exit, balance) = std::thread::scope(|scope| {
        let balance = scope.spawn(|| run(&alice, "balance"));
        (run(&bob, "exit"), balance.join().unwrap())
    });
    let has_ended = load.try_wait().unwrap().is_some();
    load.kill().and_then(|()| load.wait()).unwrap();
    assert!(!has_ended, "the chain had stopped growing");
    assert_eq!(exit["demanded"], balance["balances"]);
}
