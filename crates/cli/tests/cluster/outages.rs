//! Bad luck and petty attacks, neither of which may end a chain.

use crate::harness::{Cluster, await_deposits, block_on, eventually};

#[test]
fn an_outage_that_empties_the_bond_loses_no_receipt_and_a_top_up_reopens_trading() {
    let cluster = Cluster::up("--block-time 500ms --bond 0.0001");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out late");
    alice.json("offer --give 20 USDC --get 1 ETH --out later");
    alice.await_final();
    bob.accept_with_no_prover("late");
    eventually("the deadline", || (bob.history("trade")[0]["status"] == "overdue").then_some(()));
    cluster.json("cluster start prover-0");
    bob.await_final();
    assert_eq!(bob.history("trade")[0]["status"], "late");
    assert_eq!(cluster.json("operator status")["bond"], "0");
    bob.fails("accept later", "bond is used up");

    cluster.json("operator bond 1000");
    bob.json("accept later");
    bob.await_final();
    assert!(bob.holds().ends_with("FEE, 30 USDC, 3 ETH"));
    assert_eq!(cluster.json("operator status")["bond"], "1000");
}

#[test]
fn tiny_deposits_that_each_force_a_batch_cost_the_operator_nothing() {
    let cluster = Cluster::up("--block-time 500ms");
    let status = || block_on(async { cluster.ledger().status().await.unwrap() });
    let (mallory, _) = cluster.trader("mallory", "1 T0");
    mallory.json("faucet 5 T0");
    for _ in 0..5 {
        await_deposits(&[&mallory]);
        mallory.await_final();
        let before = status();
        mallory.json("deposit 1 T0 --wait");
        mallory.await_final();
        let after = status();
        assert_eq!(after.head.rollup.batches, before.head.rollup.batches + 1);
        assert!(after.operator_funds >= before.operator_funds);
    }
}

#[test]
fn the_status_tells_an_exchange_with_no_member_up_from_one_with_a_single_member_left() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let trading = || cluster.json("cluster status")["exchanges"][0]["trading"] == true;
    cluster.json("cluster stop exchange-0");
    cluster.json("cluster stop exchange-1");
    eventually("a leader", || trading().then_some(()));
    let passes = || cluster.run("cluster status --check", "").status.success();
    eventually("the check", || passes().then_some(()));
    cluster.json("cluster stop exchange-2");
    eventually("the outage", || (!trading()).then_some(()));
    let text = String::from_utf8(cluster.run("cluster status", "").stdout).unwrap();
    assert!(text.ends_with("members leads; start exchange-0, exchange-1, exchange-2\n"), "{text}");
    assert!(!text.contains("Taking trades"));
    assert!(!passes() && cluster.json("cluster status")["trading"] == false);
}

#[test]
fn a_withdrawal_does_not_blame_the_gateway_for_sequencers_that_are_down() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 1", "--block-time 1s");
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    cluster.json("cluster stop sequencer-0");
    alice.fails("withdraw 1 USDC", "it is up, but no sequencer answers it");
}
