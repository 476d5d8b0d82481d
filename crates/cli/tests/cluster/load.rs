//! `veil load`, and the wallets that it leaves behind.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::harness::{Cluster, sentence, stderr};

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
