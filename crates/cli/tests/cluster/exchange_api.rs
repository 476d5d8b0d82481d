//! Programs that use an exchange: a client of its API, the example bot and the benchmark.

#[path = "../../../../examples/market_maker.rs"]
#[expect(dead_code, reason = "the test has its own main")]
mod market_maker;

use clap::Parser;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use veil::Target;
use veil_api::exchange::{
    Ending, ExchangeClient, ExchangeError, Flaw, Kind, LINKS_MAX, LimitOrder, OrderId, Placement,
    Rejection, Side,
};
use veil_api::ledger::LedgerClient;
use veil_protocol::{Balances, Breach, ChainId, SigningKey};
use veil_wallet::{OwnedNote, Phrase, Rollup, sign_chain};

use crate::harness::{Cluster, PASSPHRASE, await_deposits, eventually};

fn target(cluster: &Cluster) -> Target {
    Target { cluster: Some(cluster.path("cluster")), ..Target::default() }
}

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
    let (bob, phrase) = cluster.trader("bob", "7000 T3 10 FEE");
    await_deposits(&[&alice, &bob]);
    let ask = alice.json(&format!("sell {FILLS} T2/T3 --price 7 --fills {LINKS_MAX}"));
    assert_eq!(ask["status"], "open");

    Runtime::new().unwrap().block_on(async {
        let target = target(&cluster);
        let ledger = LedgerClient::new(&target.ledger_urls().unwrap(), None).unwrap();
        let rollup = Rollup::new(ledger.genesis().await.unwrap());
        let (url, key) =
            (target.exchange_urls().unwrap().remove(0), SigningKey::from_bytes(&[1; 32]));
        let (client, _) = ExchangeClient::sign_in(&url, rollup.chain(), &key).await.unwrap();
        let seed = phrase.parse::<Phrase>().unwrap().seed();
        let market = rollup.market("T2/T3").unwrap();
        let balances = Balances::of(100_000, &[(market.quote, 7000)]).unwrap();
        // The account's first transaction was the faucet's.
        let deposit = (&seed.account_key().public(), 1, 0);
        let mut note = OwnedNote::to_deposit(&seed, &rollup, deposit, balances);
        let (price, kind) = (rollup.price("7", market).unwrap(), Kind::ImmediateOrCancel);
        let order = LimitOrder { market, side: Side::Buy, size: 1, price, kind, expiry: 1 << 20 };
        let sign = |note: &OwnedNote| {
            let chain = sign_chain(&seed, &rollup, note, order, 1).unwrap();
            Placement { id: OrderId(rand::random()), replaces: None, chain }
        };

        let rejection = async |placement| match client.place(placement).await {
            Err(ExchangeError::Rejected(rejection)) => rejection,
            _ => panic!("a bad order was not rejected"),
        };
        let richer = Balances::of(100_000, &[(market.quote, 7001)]).unwrap();
        let invented = OwnedNote { balances: richer, ..note.clone() };
        assert_eq!(rejection(sign(&invented)).await, Rejection::NoSuchNote);
        let mut altered = sign(&note);
        altered.chain.order.size = 2;
        assert_eq!(rejection(altered.clone()).await, Flaw::Invalid(Breach::Unsigned).into());
        altered.chain.links = vec![altered.chain.links[0].clone(); 2 * LINKS_MAX];
        assert!(matches!(rejection(altered).await, Rejection::Malformed(_)));
        let (stranger, _) = ExchangeClient::sign_in(&url, &ChainId([0; 32]), &key).await.unwrap();
        assert!(stranger.prices(market).await.is_err());

        let unix_ms = || std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        let (mut filled, began) = (0, unix_ms());
        while filled < FILLS {
            // A busy machine may make the operator refuse for a while.
            let Ok(report) = client.place(sign(&note)).await else { continue };
            if let Some(Ending::Refused(_)) = report.ending {
                tokio::time::sleep(std::time::Duration::from_millis(200)).await;
                continue;
            }
            let leg = (&client.fills(report.id, 0).await.unwrap()[0].leg).into();
            note = OwnedNote::successor(&seed, rollup.chain(), &note.balances, &leg).unwrap().0;
            filled += 1;
            if filled == FILLS / 2 {
                let made = client.fill_times(report.id, 0).await.unwrap();
                assert!(made.len() == 1 && (began - 1000..=unix_ms()).contains(&made[0]));
                // However much it has traded, its orders are checked first.
                assert_eq!(rejection(sign(&invented)).await, Rejection::NoSuchNote);
                let mut forged = sign(&note);
                forged.chain.order.size = 2;
                assert_eq!(rejection(forged).await, Flaw::Invalid(Breach::Unsigned).into());
            }
        }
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
