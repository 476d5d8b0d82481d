//! `veil load`, and the wallets that it leaves behind.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::exchange_group::{kill, leader};
use crate::harness::{Cluster, eventually, sentence, stderr, success};

const FUNDING: &str = "\u{feff}trader, asset, amount\r\n4,0,100\r\n7,1,50\r\n9,999,20\r\n";
const TRADES: &str = "at_ms,maker,taker,maker_asset,maker_amount,taker_asset,taker_amount
0,4,7,0,60,1,10
0,7,9,0,60,999,5
1,7,9,0,1,999,1
";

#[test]
fn a_trace_settles_and_its_phrases_restore_the_traders() {
    let cluster = Cluster::up("--block-time 2s");
    fs::create_dir(cluster.path("trace")).unwrap();
    fs::write(cluster.path("trace/funding.csv"), FUNDING).unwrap();
    let load = "load --trace trace --out out --patience 4m";

    fs::write(cluster.path("trace/trades.csv"), TRADES.replace("999,5", "999,five")).unwrap();
    let mistaken = cluster.run(load, "");
    assert!(!mistaken.status.success());
    assert!(stderr(&mistaken).contains("trades.csv, line 3: taker_amount is \"five\""));

    fs::write(cluster.path("trace/trades.csv"), TRADES).unwrap();
    // Later than funding takes on an idle machine.
    let start = SystemTime::now() + Duration::from_secs(20);
    let summary = cluster.json(&format!("{load} --start-at {}", humantime::format_rfc3339(start)));
    let started = fs::read_to_string(cluster.path("out/started")).unwrap();
    let started = UNIX_EPOCH + Duration::from_millis(started.trim().parse::<u64>().unwrap() + 1);
    assert!(started >= start, "trading waits for its time");
    let counts = ["offered", "receipted", "refused", "final", "late", "recovered_exactly"];
    assert_eq!(counts.map(|field| summary[field].as_u64().unwrap()), [3, 2, 1, 2, 0, 3]);
    let audit = cluster.json("audit");
    assert_eq!(audit["actions"], 2);
    let posted = 2.0 * summary["posted_bytes_per_trade"].as_f64().unwrap();
    assert!(posted > 0.0 && posted <= audit["posted_bytes"].as_f64().unwrap());

    let phrases = fs::read_to_string(cluster.path("out/phrases.csv")).unwrap();
    let phrase = phrases.lines().find_map(|line| line.strip_prefix("7,")).unwrap();
    let (_, restored) = cluster.restore("restored", phrase);
    assert_eq!(sentence(&restored["balances"]), "99999.9976 FEE, 40 T1, 5 T999");
    let balances = fs::read_to_string(cluster.path("out/balances.csv")).unwrap();
    let expected: Vec<_> = balances.lines().filter(|line| line.starts_with("7,")).collect();
    assert_eq!(expected, ["7,FEE,999999976", "7,T1,40", "7,T999,5"]);
}

/// Prices that jump about, proceeds that are spent at once, and the largest amounts.
#[test]
fn a_trace_through_two_exchanges_makes_exactly_its_trades() {
    let cluster = Cluster::up("--block-time 2s --exchanges 2");
    let most = u64::MAX;
    let mut funding = format!("trader,asset,amount\n8,4,{most}\n9,5,1\n");
    let mut trades =
        format!("{}\n0,8,9,4,{most},5,1\n0,9,8,4,1,5,1\n", TRADES.lines().next().unwrap());
    for (trader, asset) in (0..5).flat_map(|trader| (0..4).map(move |asset| (trader, asset))) {
        funding += &format!("{trader},{asset},1000000\n");
    }
    for row in 0..300u64 {
        let (maker, taker, gives, gets) =
            (row % 2, 2 + row % 3, row / 2 % 4, (row / 2 + 1 + row % 7 % 3) % 4);
        let amounts =
            if row < 100 { [1 + row * row % 997, 1 + row * 31 % 89] } else { [row, 3 * row] };
        trades +=
            &format!("{},{maker},{taker},{gives},{},{gets},{}\n", 10 * row, amounts[0], amounts[1]);
    }
    fs::create_dir(cluster.path("trace")).unwrap();
    fs::write(cluster.path("trace/funding.csv"), funding).unwrap();
    fs::write(cluster.path("trace/trades.csv"), trades).unwrap();

    let summary = cluster.json("load --through exchange --trace trace --out out --patience 4m");
    let counts = ["offered", "final", "recovered_exactly"];
    assert_eq!(counts.map(|field| summary[field].as_u64().unwrap()), [302, 302, 7], "{summary}");
    assert!(summary["quoting"]["later_fills"].as_u64() > Some(0), "{summary}");
    assert_eq!(summary["quoting"]["strayed"], 0, "{summary}");
}

#[test]
fn the_reference_traffic_goes_through_an_exchange_whose_leader_dies() {
    let cluster = Cluster::up_with("--sequencers 1 --gateways 2", "--block-time 2s");
    let line = "load --through exchange --rate 50 --traders 100 --seconds 10 --out out --patience 4m --json";
    let load = cluster.spawn(line);
    eventually("the first trade", || cluster.path("out/started").exists().then_some(()));
    std::thread::sleep(Duration::from_secs(3));
    kill(&cluster, &leader(&cluster));

    let output = load.wait_with_output().unwrap();
    let summary = success(&output).unwrap_or_else(|| panic!("{}", stderr(&output)));
    assert_eq!(
        (&summary["final"], &summary["recovered_exactly"]),
        (&summary["offered"], &100.into())
    );
    let requotes = ["signed", "repriced"].map(|kind| summary["quoting"][kind].as_u64().unwrap());
    assert!(requotes.iter().sum::<u64>() > 9 * summary["final"].as_u64().unwrap(), "{summary}");
    let (trader, _) = cluster.trader("late", "1 FEE");
    eventually("no quote to be left", || {
        trader.json("prices T0/T1")["ask"].is_null().then_some(())
    });
}

#[test]
fn the_reference_traffic_runs_on_a_chain_with_two_tokens_of_its_own() {
    let cluster = Cluster::up("--block-time 1s --tokens GOLD:2,OIL:0");
    let summary = cluster.json("load --out out --rate 20 --traders 50 --seconds 3");
    assert!(summary["final"].as_u64() > Some(0) && summary["recovered_exactly"] == 50, "{summary}");
}
