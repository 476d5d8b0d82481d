//! What an exchange has confirmed outlives its leader, and its members' disks.

use std::fs;
use std::process::Command;

use crate::harness::{Cluster, Trader, await_deposits, await_ready, copy_dir, eventually, stderr};

const MEMBERS: [&str; 3] = ["exchange-0", "exchange-1", "exchange-2"];

fn place(trader: &Trader, price: u32) -> String {
    trader.json(&format!("sell 1 ETH/USDC --price {price}"))["id"].as_str().unwrap().into()
}

pub fn leader(cluster: &Cluster) -> String {
    eventually("a leader", || {
        let mut nodes = cluster.nodes().into_iter();
        let leader = nodes.find(|node| node["role"] == "exchange" && node["leader"] == true)?;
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
fn an_order_a_fill_and_a_cancel_survive_a_dead_leader_and_any_one_old_or_empty_disk() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 2", "--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 10 FEE");
    let (bob, _) = cluster.trader("bob", "10000 USDC 10 FEE");
    await_deposits(&[&alice, &bob]);
    let ask = || bob.json("prices ETH/USDC")["ask"].clone();

    for (victim, price) in MEMBERS.into_iter().zip([3000, 2000, 1000]) {
        let (data, old) = (cluster.path(&format!("cluster/{victim}/data")), cluster.path(victim));
        let cancelled = place(&alice, price - 1);
        cluster.json(&format!("cluster stop {victim}"));
        copy_dir(&data, &old);
        cluster.json(&format!("cluster start {victim}"));
        await_members(&cluster);

        // The victim has the only other copy of these, and comes back without it while the leader is down.
        let leader = leader(&cluster);
        let behind = MEMBERS.into_iter().find(|it| *it != victim && *it != leader).unwrap();
        cluster.json(&format!("cluster stop {behind}"));
        let resting = place(&alice, price);
        assert_eq!(alice.json(&format!("cancel {cancelled}"))["status"], "cancelled");
        assert_eq!(bob.json(&format!("buy 0.25 ETH/USDC --price {price}"))["filled"], "0.25");
        let down: Vec<_> = MEMBERS.into_iter().filter(|it| *it != behind).collect();
        down.iter().for_each(|member| kill(&cluster, member));
        fs::remove_dir_all(&data).unwrap();
        match victim {
            "exchange-1" => fs::create_dir(&data).unwrap(),
            _ => copy_dir(&old, &data),
        }
        for member in
            [behind, victim].into_iter().chain(down.into_iter().filter(|it| *it != victim))
        {
            cluster.json(&format!("cluster start {member}"));
        }
        await_members(&cluster);

        assert_eq!(ask(), price.to_string());
        assert_eq!(alice.json(&format!("orders {resting}"))["filled"], "0.25");
        assert_eq!(alice.json(&format!("orders {cancelled}"))["status"], "cancelled");
    }

    kill(&cluster, &leader(&cluster));
    let members = cluster.target().exchange_urls().unwrap();
    let through = format!("--exchange {},{},{}", members[0], members[1], members[2]);
    assert_eq!(bob.json(&format!("buy 0.75 ETH/USDC --price 1000 {through}"))["status"], "filled");
    assert_eq!(bob.json(&format!("prices ETH/USDC {through}"))["ask"], "2000");
    assert!(bob.holds().ends_with("7750 USDC, 1.5 ETH"));
}

#[test]
fn a_member_that_cannot_write_asks_for_room_and_keeps_its_book() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "10 ETH 10 FEE");
    await_deposits(&[&alice]);
    place(&alice, 2000);
    kill(&cluster, "exchange-0");

    // No file may grow past one block, as on a full disk.
    let script = "trap '' XFSZ; ulimit -f 1; exec \"$0\" node --config \"$1\"";
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_veil")]);
    let output = command.arg(cluster.path("cluster/exchange-0/node.toml")).output().unwrap();
    let message = stderr(&output);
    assert!(!output.status.success() && message.contains("start the node again"), "{message}");
    assert!(!message.contains("empty"), "{message}");

    cluster.json("cluster start exchange-0");
    await_members(&cluster);
    assert_eq!(alice.json("prices ETH/USDC")["ask"], "2000");
}
