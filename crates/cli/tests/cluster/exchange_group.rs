//! What an exchange has confirmed outlives all of its members.

use std::fs;

use crate::harness::{Cluster, Trader, await_deposits, await_ready, eventually};

const MEMBERS: [&str; 3] = ["exchange-0", "exchange-1", "exchange-2"];

fn place(trader: &Trader, price: u32) -> String {
    trader.json(&format!("sell 1 ETH/USDC --price {price}"))["id"].as_str().unwrap().into()
}

pub fn leader(cluster: &Cluster) -> String {
    leader_among(cluster, "exchange")
}

fn leader_among(cluster: &Cluster, role: &str) -> String {
    eventually("a leader", || {
        let mut nodes = cluster.nodes().into_iter();
        let leader = nodes.find(|node| node["role"] == role && node["leader"] == true)?;
        Some(leader["name"].as_str()?.into())
    })
}

pub fn kill(cluster: &Cluster, member: &str) {
    cluster.signal(member, "KILL");
    cluster.json(&format!("cluster stop {member}"));
}

pub fn await_members(cluster: &Cluster) {
    cluster.nodes().iter().filter(|node| node["role"] == "exchange").for_each(await_ready);
}

#[test]
fn an_order_a_fill_and_a_cancel_survive_the_loss_of_every_member_and_any_one_can_lead_alone() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 2", "--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 10 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 10 FEE");
    await_deposits(&[&alice, &bob]);

    for (survivor, price) in MEMBERS.into_iter().zip([3000, 2000, 1000]) {
        let cancelled = place(&alice, price - 1);
        let resting = place(&alice, price);
        assert_eq!(alice.json(&format!("cancel {cancelled}"))["status"], "cancelled");
        assert_eq!(bob.json(&format!("buy 0.25 ETH/USDC --price {price}"))["filled"], "0.25");
        let running = cluster
            .nodes()
            .into_iter()
            .filter(|node| node["role"] == "exchange" && node["up"] == true);
        running.for_each(|node| kill(&cluster, node["name"].as_str().unwrap()));
        let data = fs::read_dir(cluster.path(&format!("cluster/{survivor}/data")));
        assert_eq!(data.into_iter().flatten().count(), 0, "a member has stored something");
        cluster.json(&format!("cluster start {survivor}"));

        assert_eq!(leader(&cluster), survivor);
        assert_eq!(bob.json("prices ETH/USDC")["ask"], price.to_string());
        assert_eq!(alice.json(&format!("orders {resting}"))["filled"], "0.25");
        assert_eq!(alice.json(&format!("orders {cancelled}"))["status"], "cancelled");
    }

    MEMBERS[..2].iter().for_each(|member| drop(cluster.json(&format!("cluster start {member}"))));
    await_members(&cluster);
    let members = cluster.nodes().into_iter().filter(|node| node["role"] == "exchange");
    let urls = Vec::from_iter(members.map(|node| node["url"].as_str().unwrap().to_owned()));
    let through = format!("--exchange {}", urls.join(","));
    kill(&cluster, &leader(&cluster));
    assert_eq!(bob.json(&format!("buy 0.75 ETH/USDC --price 1000 {through}"))["status"], "filled");
    assert_eq!(bob.json(&format!("prices ETH/USDC {through}"))["ask"], "2000");
    assert!(bob.holds().ends_with("7750 USDC, 1.5 ETH"));
}

#[test]
fn trading_goes_on_when_the_exchanges_leader_hangs_and_when_the_sequencers_does() {
    let cluster = Cluster::up_with("--sequencers 3 --gateways 1", "--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 10 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 10 FEE");
    await_deposits(&[&alice, &bob]);
    let resting = place(&alice, 2000);
    let buy = || assert_eq!(bob.json("buy 0.125 ETH/USDC --price 2000")["status"], "filled");

    for role in ["exchange", "sequencer"] {
        let paused = leader_among(&cluster, role);
        cluster.signal(&paused, "STOP");
        buy();
        cluster.signal(&paused, "CONT");
        buy();
    }
    assert_eq!(alice.json(&format!("orders {resting}"))["filled"], "0.5");
    await_members(&cluster);
}
