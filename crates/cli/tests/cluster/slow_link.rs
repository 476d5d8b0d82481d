//! A wallet whose link carries less than the chain grows by.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use veil_rpc::{NodeUrl, Role};

use crate::harness::{Cluster, await_deposits, block_on, eventually};

/// A trade takes 200 bytes of a scan.
const TRADES_A_SECOND: usize = 200;
const BYTES_A_SECOND: usize = 20_000;

/// A way to `replica` that brings its answers slowly.
async fn slow_way_to(replica: NodeUrl) -> NodeUrl {
    let port = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = port.local_addr().unwrap().to_string();
    let url = NodeUrl::new(Role::Ledger, &address, replica.authority()).unwrap();
    tokio::spawn(async move {
        while let Ok((wallet, _)) = port.accept().await {
            let (mut asks, mut hears) = wallet.into_split();
            let (mut answers, mut onward) =
                TcpStream::connect(replica.address()).await.unwrap().into_split();
            tokio::spawn(async move { copy(&mut asks, &mut onward).await });
            tokio::spawn(async move {
                let mut chunk = [0; 2000];
                while let Ok(length @ 1..) = answers.read(&mut chunk).await
                    && hears.write_all(&chunk[..length]).await.is_ok()
                {
                    tokio::time::sleep(Duration::from_secs(length as u64) / BYTES_A_SECOND as u32)
                        .await;
                }
            });
        }
    });
    url
}

#[test]
fn a_balance_and_an_exit_end_though_the_wallet_can_never_catch_up() {
    let (cluster, runtime) =
        (Cluster::up("--block-time 2s"), tokio::runtime::Runtime::new().unwrap());
    let (alice, _) = cluster.trader("alice", "100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.await_final();
    let mut load = cluster
        .spawn(&format!("load --out load --rate {TRADES_A_SECOND} --traders 50 --seconds 230"));
    let settled =
        || block_on(async { cluster.ledger().status().await.unwrap() }).finalized.rollup.nullifiers;
    eventually("trades", || (settled() > 1200).then_some(()));

    let ledger = runtime.block_on(slow_way_to(cluster.target().ledger_urls().unwrap().remove(0)));
    let [balance, exit] =
        ["balance", "exit"].map(|line| alice.json_from(std::slice::from_ref(&ledger), line));
    let has_ended = load.try_wait().unwrap().is_some();
    load.kill().and_then(|()| load.wait()).unwrap();
    assert!(!has_ended, "the chain had stopped growing");
    assert_eq!(exit["demanded"], balance["balances"]);
}
