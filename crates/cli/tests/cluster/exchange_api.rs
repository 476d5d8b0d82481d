//! Programs that use an exchange: the wallet's library, the example bot and the benchmark.

#[path = "../../../../examples/market_maker.rs"]
#[expect(dead_code, reason = "the test has its own main")]
mod market_maker;

use std::time::Duration;

use clap::Parser;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use veil_market::{Kind, Side};
use veil_wallet::trader::OrderRequest;

use crate::harness::{Cluster, PASSPHRASE, await_deposits, eventually};

#[test]
fn the_example_bot_quotes_both_sides_and_leans_against_its_position() {
    let cluster = Cluster::up("--block-time 1s");
    let (maker, _) = cluster.trader("maker", "20 ETH 50000 USDC 10 FEE");
    let (taker, _) = cluster.trader("taker", "10000 USDC 1 FEE");
    await_deposits(&[&maker, &taker]);
    let [dir, wallet] = ["cluster", "maker"].map(|name| cluster.path(name).display().to_string());
    let options =
        market_maker::Options::parse_from("bot ETH/USDC --price 2000 --size 1".split(' ').chain([
            "--cluster",
            &dir,
            "--wallet",
            &wallet,
            "--passphrase",
            PASSPHRASE,
        ]));
    let quoted = |bid: &str, ask: &str| {
        let prices = taker.json("prices ETH/USDC");
        (prices["bid"] == bid && prices["ask"] == ask).then_some(())
    };
    let stop = CancellationToken::new();
    std::thread::scope(|scope| {
        let bot =
            scope.spawn(|| Runtime::new()?.block_on(market_maker::run(options, stop.cancelled())));
        let stopper = stop.drop_guard_ref();
        eventually("the first quotes", || quoted("1990", "2010"));
        taker.json("buy 1 ETH/USDC --price 2010");
        eventually("higher quotes", || quoted("2000", "2020"));
        drop(stopper);
        bot.join().unwrap().unwrap();
    });
    assert!(taker.json("prices ETH/USDC")["ask"].is_null());
    assert!(maker.holds().ends_with("52010 USDC, 19 ETH"));
}

#[test]
fn after_a_thousand_fills_while_away_one_command_withdraws_everything() {
    const FILLS: u64 = 1000;
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "1000 T2 10 FEE");
    let (bob, _) = cluster.trader("bob", "7000 T3 10 FEE");
    await_deposits(&[&alice, &bob]);
    let ask = alice.json(&format!("sell {FILLS} T2/T3 --price 7"));
    assert_eq!(ask["status"], "open");

    Runtime::new().unwrap().block_on(async {
        let trader = bob.open().await.trader().clone();
        let market = trader.rollup().market("T2/T3").unwrap();
        let price = trader.rollup().price("7", market).unwrap();
        let one = OrderRequest {
            kind: Kind::ImmediateOrCancel,
            ..OrderRequest::limit(market, Side::Buy, 1, price)
        };
        let unix_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let began = unix_ms();
        let mut filled = 0;
        while filled < FILLS {
            match trader.within(Duration::from_secs(60)).place(one, None).await.into_result() {
                Ok(order) => filled += order.filled,
                // A busy machine may make the operator refuse for a while.
                Err(error) => {
                    let pause = error.retry_after_ms().unwrap_or_else(|| panic!("{error}"));
                    tokio::time::sleep(Duration::from_millis(pause.into())).await;
                }
            }
        }
        let middle = trader.fills(FILLS / 2, 1).await.unwrap().remove(0);
        assert!(middle.is_time_exact && (began - 1000..=unix_ms()).contains(&middle.unix_ms));
    });
    assert_eq!(alice.json("withdraw all T3")["funds"][0]["amount"], "7000");
    assert_eq!(bob.json("withdraw all T2")["funds"][0]["amount"], "1000");
}

#[test]
fn the_benchmark_gets_a_receipt_for_each_fill() {
    let cluster = Cluster::up("--block-time 2s");
    let summary = cluster.json("bench exchange --rate 100 --fills 5 --seconds 2");
    assert_eq!(summary["failed"], 0);
    assert!(summary["placements_and_cancels_per_s"].as_f64().unwrap() >= 100.0, "{summary}");
    assert!(summary["order_to_receipt_ms"]["max"].is_number());
}
