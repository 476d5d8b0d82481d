//! The history as a tax return needs it, and the fresh accounts that withdrawals pay.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::harness::{Cluster, Trader, await_deposits, block_on, eventually, tokens};

/// Amounts in billionths, by place and asset.
type Sums = BTreeMap<(&'static str, String), i128>;

fn billionths(amount: &Value) -> i128 {
    let amount = amount.as_str().unwrap();
    let (whole, fraction) = amount.split_once('.').unwrap_or((amount, ""));
    format!("{whole}{fraction:0<9}").parse().unwrap()
}

fn rows(trader: &Trader, flags: &str) -> Vec<Value> {
    trader.json(&format!("history {flags}"))["history"].as_array().unwrap().clone()
}

#[track_caller]
pub fn assert_explains_the_balance(trader: &Trader) {
    let (mut told, mut held, balance) = (Sums::new(), Sums::new(), trader.json("balance"));
    for row in rows(trader, "--all") {
        let place = if row["place"] == "rollup" { "rollup" } else { "ledger" };
        for (side, sign) in [("gave", -1), ("got", 1)] {
            let Some(asset) = row[format!("{side}_asset")].as_str() else { continue };
            let amount = sign * billionths(&row[format!("{side}_amount")]);
            *told.entry((place, asset.into())).or_default() += amount;
            if row["own_account"] == true && (place == "rollup" || side == "gave") {
                *told.entry(("ledger", asset.into())).or_default() -= amount;
            }
        }
        let payer = if row["kind"] == "deposit" { "ledger" } else { place };
        *told.entry((payer, "FEE".into())).or_default() -= billionths(&row["fee"]);
    }
    for (place, field) in [("rollup", "balances"), ("ledger", "ledger_balances")] {
        for funds in balance[field].as_array().unwrap() {
            held.insert(
                (place, funds["asset"].as_str().unwrap().into()),
                billionths(&funds["amount"]),
            );
        }
    }
    told.retain(|_, amount| *amount != 0);
    assert_eq!(told, held);
}

#[test]
fn a_trade_has_its_time_and_terms_on_every_device_and_can_be_found_by_date() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "9000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    let time = |text: &Value| humantime::parse_rfc3339(text.as_str().unwrap()).unwrap();
    let (before, slack) = (SystemTime::now(), Duration::from_secs(10));
    let order = alice.json("sell 1 ETH/USDC --price 2000 --expires 1h");
    bob.json("buy 0.5 ETH/USDC --price 2100");
    let window = before - slack..SystemTime::now() + slack;
    assert!(window.contains(&(time(&order["expires_at"]) - Duration::from_hours(1))));

    let [trade] = &alice.history("trade")[..] else { panic!("one trade") };
    let terms = ["market", "side", "price", "fee"].map(|field| trade[field].as_str().unwrap());
    assert_eq!((terms, &trade["order"]), (["ETH/USDC", "sell", "2000", "0"], &order["id"]));
    assert!(window.contains(&time(&trade["time"])));
    assert!(
        rows(&alice, "").iter().all(|row| row["kind"] != "move")
            && alice.history("move").len() == 1
    );

    alice.await_final();
    let (phone, _) = cluster.restore("phone", &phrase);
    let without_order = |trader| {
        let mut rows = rows(trader, "");
        for row in rows.iter_mut().filter(|row| row["kind"] == "trade") {
            for field in ["order", "time", "approximate_time"] {
                row[field] = Value::Null;
            }
        }
        rows
    };
    assert_eq!(without_order(&phone), without_order(&alice));
    assert!(window.contains(&time(&phone.history("trade")[0]["time"])));
    let at = trade["time"].as_str().unwrap();
    let kinds =
        |flags: String| Vec::from_iter(rows(&alice, &flags).iter().map(|row| row["kind"].clone()));
    assert_eq!(kinds(format!("--since {at} --until {}", &at[..10])), ["trade"]);
    assert_eq!(kinds(format!("--until {at} --last 1")), ["trade"]);
    assert!(kinds("--until 2001-01-01".into()).is_empty());
}

#[test]
fn what_was_done_late_in_a_batch_keeps_its_moment_and_every_device_agrees_on_it() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "10 ETH 1 FEE");
    let (bob, _) = cluster.trader("bob", "9000 USDC 1 FEE");
    await_deposits(&[&alice, &bob]);
    bob.json("offer --give 5 USDC --get 1 ETH --out offer");
    alice.json("sell 1 ETH/USDC --price 2000");
    let height = || cluster.json("cluster status")["height"].as_u64();
    let late = eventually("the height", height) + 4;
    eventually("an older batch", || (height()? >= late).then_some(()));

    // Times are cut to whole seconds.
    let before = SystemTime::now() - Duration::from_secs(1);
    bob.json("buy 0.5 ETH/USDC --price 2000");
    alice.json("accept offer");
    alice.json("withdraw 1 ETH");
    let window = before..SystemTime::now();
    let sent = |device: &Trader| {
        let accepted = device.history("trade").pop().unwrap();
        [vec![accepted], device.history("withdrawal"), device.history("move")].concat()
    };
    for _ in ["receipted", "final"] {
        for row in [&bob.history("trade")[0], &sent(&alice)[0], &sent(&alice)[1]] {
            let time = humantime::parse_rfc3339(row["time"].as_str().unwrap()).unwrap();
            assert!(window.contains(&time), "{row} is not in {window:?}");
        }
        [&alice, &bob].into_iter().for_each(Trader::await_final);
    }
    assert_eq!(sent(&cluster.restore("phone", &phrase).0), sent(&alice));
}

#[test]
fn a_withdrawal_pays_a_fresh_account_that_any_device_can_spend_and_every_change_has_a_row() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let shop = Trader { cluster: &cluster, name: "shop" };
    let shops = shop.json("new")["account"].as_str().unwrap().to_owned();
    await_deposits(&[&alice]);
    let (phone, restored) = cluster.restore("phone", &phrase);
    let first = alice.json("withdraw 30 USDC --request-id first")["payee"].clone();
    let second = alice.json("withdraw 20 USDC")["payee"].clone();
    assert!(first != second && ![&first, &second].contains(&&restored["account"]));
    assert_eq!(alice.json("withdraw 30 USDC --request-id first")["payee"], first);
    alice.json(&format!("withdraw 5 USDC --to {shops} --wait"));
    assert_eq!(tokens(&phone.json("balance")), "50 USDC");

    // The deposit comes from a fresh account itself, so nothing joins that to the first deposit.
    phone.json("deposit 25 USDC --wait");
    phone.json(&format!("transfer 22 USDC --to {shops} --wait"));
    let inbox = block_on(async { cluster.ledger().inbox(0).await.unwrap() });
    let last = inbox.last().unwrap().entry.deposit().unwrap().account;
    assert_eq!(veil_protocol::Address(last).to_string(), first);
    shop.json("faucet 1 BTC");
    shop.json(&format!("transfer 1 BTC --to {} --wait", second.as_str().unwrap()));
    phone.json("withdraw 60 USDC --wait");
    phone.await_final();

    let copy = cluster.restore("copy", &phrase).0;
    for device in [&alice, &phone, &copy] {
        let balance = device.json("balance");
        assert!(device.holds().ends_with("FEE, 10 USDC"));
        assert_eq!(tokens(&balance), "63 USDC, 1 BTC");
        assert_explains_the_balance(device);
    }
    let gateway = cluster.target().gateway_urls().unwrap().remove(0);
    let [alone, guided] = [("alone", None), ("guided", Some(&gateway))]
        .map(|(name, way)| crate::light::look(&cluster, name, &phrase, way));
    assert_eq!((alone.total, alone.history), (guided.total, guided.history));
    assert_eq!(shop.history("payment")[0]["got_amount"], "5");
    assert_explains_the_balance(&shop);

    alice.json("exit --wait --force");
    eventually("the exit's rows", || {
        alice.history("exit").iter().all(|row| row["time"].is_string()).then_some(())
    });
    assert_explains_the_balance(&alice);
}

#[test]
fn a_wallet_remembers_its_cluster_through_a_look_at_the_ledger_alone() {
    let cluster = Cluster::up("--block-time 1s");
    let (alice, _) = cluster.trader("alice", "1 FEE");
    assert_eq!(alice.json_from_the_ledger("balance")["up_to_date"], false);
    let mut command = cluster.command("wallet balance --json");
    command.env_remove("VEIL_CLUSTER").env("VEIL_WALLET", cluster.path("alice")).current_dir("/");
    assert_eq!(crate::harness::success(&command.output().unwrap()).unwrap()["up_to_date"], true);
}

#[test]
fn a_replica_gives_a_wallet_its_own_waiting_deposits_and_everyones_exits() {
    let cluster = Cluster::up("--block-time 1s");
    let [(alice, phrase), (bob, _)] = ["alice", "bob"].map(|name| cluster.trader(name, "1 FEE"));
    await_deposits(&[&alice, &bob]);
    bob.json("exit --wait --force");
    let account = phrase.parse::<veil_wallet::Phrase>().unwrap().seed().account_key().public();
    let (mut expected, own) = block_on(async {
        let (ledger, all) = (cluster.ledger(), cluster.ledger().inbox(0).await.unwrap());
        let height = ledger.status().await.unwrap().finalized.height;
        (all, ledger.own_inbox(&[account], 0, height).await.unwrap())
    });
    let everyones = expected.len();
    expected.retain(|it| it.entry.deposit().is_none_or(|deposit| deposit.account == account));
    assert!(own == expected && (2..everyones).contains(&own.len()), "{own:?}");
}
