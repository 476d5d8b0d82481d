//! Files that earlier releases wrote, which every later release must open. See docs/spec/formats.md.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use serde_json::{Value, json};
use veil_api::ledger::ScanBatch;

use crate::harness::{
    Cluster, Trader, ask, block_on, eventually, sentence, stderr, success, tokens,
};
use crate::serve::Daemon;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tests/fixtures");
const THEIR_HOST: &str = "127.77.77.1";
/// Where they were made, which the links to the archive's moved parts still say.
const THEIR_DIR: &str = "/tmp/veil-fixtures";

/// A copy of a release's fixtures, on a loopback address of its own so that its ports are free.
pub fn unpack(release: &str) -> Cluster {
    let cluster = Cluster::empty();
    let host = format!("127.{}.{}.1", rand::random_range(1..255), rand::random::<u8>());
    copy(&Path::new(FIXTURES).join(release), &cluster.path(""), &host);
    cluster
}

fn copy(from: &Path, to: &Path, host: &str) {
    if let Ok(target) = fs::read_link(from) {
        let root = to.ancestors().find(|dir| dir.ends_with("cluster")).unwrap().parent().unwrap();
        symlink(root.join(target.strip_prefix(THEIR_DIR).unwrap()), to).unwrap();
    } else if from.is_dir() {
        fs::create_dir_all(to).unwrap();
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            copy(&entry.path(), &to.join(entry.file_name()), host);
        }
    } else if from.extension().is_some_and(|extension| extension == "toml") {
        fs::write(to, fs::read_to_string(from).unwrap().replace(THEIR_HOST, host)).unwrap();
    } else {
        fs::copy(from, to).unwrap();
    }
}

#[test]
fn each_releases_export_audits_as_it_did() {
    for (release, actions) in [
        ("0.1.0", 5),
        ("0.2.0", 6),
        ("0.3.0", 8),
        ("beddc04", 11),
        ("beddc04-upgraded", 11),
        ("0.4.0", 11),
        ("0.5.0", 15),
        ("0.6.0", 15),
        ("0.7.0", 15),
    ] {
        let files = unpack(release);
        let audit = files.json("audit --file ledger.export");
        let expected: Value =
            serde_json::from_slice(&fs::read(files.path("audit.json")).unwrap()).unwrap();
        assert_eq!((&expected["valid"], &expected["actions"]), (&true.into(), &actions.into()));
        for (field, value) in expected.as_object().unwrap() {
            assert_eq!(&audit[field], value, "{field} of {release}");
        }
    }
}

/// The release's cluster, running under this one and its rules. They begin before the operator is
/// back, so the receipt with no proof and any exit are still waiting then.
fn resume(release: &str) -> Cluster {
    let cluster = unpack(release);
    cluster.json("cluster upgrade");
    cluster.json("cluster start ledger-0");
    let upgraded =
        eventually("the upgrade", || success(&cluster.run("operator upgrade --json", "")));
    assert_eq!(cluster.json("operator upgrade"), upgraded);
    assert_eq!(cluster.json("operator status")["fifth_rules_since_block"], upgraded["from_block"]);
    assert_eq!(
        cluster.json("operator status")["seventh_rules_since_block"],
        upgraded["from_block"]
    );
    assert_eq!(cluster.json("operator status")["sixth_rules_since_block"], upgraded["from_block"]);
    cluster.json("cluster up --dir cluster --detach");
    cluster
}

/// Whether any settled leg is short.
fn has_short_legs(cluster: &Cluster) -> bool {
    let batches: Vec<ScanBatch> =
        block_on(async { cluster.ledger().scan(0).try_collect().await.unwrap() });
    batches.iter().flat_map(ScanBatch::legs).any(|leg| leg.key.name().is_some())
}

#[test]
fn the_first_releases_cluster_and_wallets_carry_on_where_they_stopped() {
    let cluster = resume("0.1.0");
    trade_on(&cluster, "0.9904 FEE");
    assert!(has_short_legs(&cluster));
}

#[test]
fn the_second_releases_orders_receipts_and_waiting_exit_carry_on_where_they_stopped() {
    let cluster = resume("0.2.0");
    let [alice, bob] = ["alice", "bob"].map(|name| Trader { cluster: &cluster, name });
    trade_on(&cluster, "0.988 FEE");
    await_carols_exit(&cluster);

    // The upgraded chain has a governor, and its old nodes, wallets and orders outlive their keys.
    alice.json("orders --place-again");
    assert!(cluster.json("operator status")["rules_since_block"].as_u64() > Some(0));
    assert!(!cluster.path("cluster/gateway-0/keys/receipt.key").exists());
    for key in ["authority", "receipt", "data", "operator"] {
        cluster.json(&format!("operator rotate-key {key}"));
    }
    assert_eq!(alice.json("orders")["orders"].as_array().unwrap().len(), 1);

    bob.json("faucet 1 BTC");
    bob.json("deposit 1 BTC --wait");
    bob.json("sell 1 BTC/USDC --price 30");
    eventually("the old bid's fill", || {
        alice.holds().ends_with("620 USDC, 2.5 ETH, 1 BTC").then_some(())
    });
    alice.await_final();
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn under_old_rules_receipts_settle_and_exits_are_paid_but_nothing_new_is_signed() {
    let cluster = unpack("0.3.0");
    cluster.json("cluster up --dir cluster --detach");
    let [alice, bob] = ["alice", "bob"].map(|name| Trader { cluster: &cluster, name });
    alice.await_final();
    await_carols_exit(&cluster);

    let status = cluster.json("cluster status");
    assert!(status["refusing"].as_str().unwrap().ends_with("run `veil operator upgrade`"));
    let before = bob.holds();
    for command in [
        "sell 1 ETH/USDC --price 300",
        "accept offer.json",
        "offer --give 1 ETH --get 300 USDC --out new.json",
        "withdraw 1 USDC",
        "invoice 1 USDC --out new.json",
    ] {
        bob.fails(command, "veil operator upgrade");
    }
    assert_eq!(bob.holds(), before);
    assert_eq!(bob.json("exit --wait")["finished"], true);
    // He had withdrawn 40 USDC before.
    assert_eq!(tokens(&bob.json("balance")), "150 USDC, 3.75 ETH");
    assert!(!has_short_legs(&cluster));
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn the_third_releases_receipt_orders_offer_and_waiting_exit_outlive_its_rules() {
    let cluster = resume("0.3.0");
    trade_on_the_third_release(&cluster, "first");
    assert!(has_short_legs(&cluster));

    // Her notes are of both kinds by now, and an order of hers rests.
    Trader { cluster: &cluster, name: "alice" }.json("orders --place-again");
    let (alice, _) = cluster.restore("leaver", &("abandon ".repeat(23) + "art"));
    assert_eq!(alice.json("exit --force --wait")["finished"], true);
    assert!(alice.holds().is_empty());
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn trades_begin_as_soon_as_a_running_cluster_has_the_latest_rules() {
    let cluster = unpack("0.3.0");
    cluster.json("cluster up --dir cluster --detach");
    // That release gave its provers no ledger, from which they could hear of this.
    cluster.json("cluster raise-formats --yes");
    cluster.json("operator upgrade");
    let load = cluster.spawn("load --out out --rate 30 --traders 100 --seconds 20 --json");
    let load = load.wait_with_output().unwrap();
    let summary = success(&load).unwrap_or_else(|| panic!("{}", stderr(&load)));
    assert!(!fs::read_to_string(cluster.path("out/history.jsonl")).unwrap().contains("invalid"));
    assert_eq!(summary["final"], summary["receipted"]);
    assert!(has_short_legs(&cluster));
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn the_fourth_releases_builder_rebuilt_sequencer_lease_and_fills_carry_on_where_they_stopped() {
    // That commit kept a market's rules only in the exchange's log.
    let cluster = unpack("beddc04");
    assert_eq!(stderr(&cluster.run("cluster upgrade", "")), "");
    trade_on_the_fourth_release(cluster);
}

fn trade_on_the_fourth_release(cluster: Cluster) {
    cluster.json("cluster up --dir cluster --detach");
    cluster.json("operator upgrade");
    assert!(has_short_legs(&cluster));
    assert_eq!(cluster.json("operator market ETH/USDC")["tick"], "5");
    // Erin's ask was the best, but she does not place it again.
    let [dave, erin] = ["dave", "erin"].map(|name| Trader { cluster: &cluster, name });
    trade_on_the_third_release(&cluster, "standing");
    assert!(erin.holds().ends_with("FEE, 1 BTC"));

    // The first is from the record, and the second is numbered after it.
    let daemon = Daemon::start(&dave, "");
    let fills = eventually("both fills", || {
        daemon.get("/fills?after=0")["fills"].as_array().filter(|fills| fills.len() == 2).cloned()
    });
    assert_eq!((&fills[0]["sequence"], &fills[0]["name"]), (&1.into(), &"sold".into()));
    assert_eq!(fills[1]["sequence"], 2);
}

#[test]
fn the_fourth_releases_receipt_orders_and_waiting_exit_outlive_its_rules() {
    let cluster = resume("beddc04");
    trade_on_the_third_release(&cluster, "standing");
}

#[test]
fn the_fifth_releases_cluster_and_wallets_carry_on_where_they_stopped() {
    trade_on_the_fourth_release(unpack("0.4.0"));
}

#[test]
fn an_old_chain_says_that_it_lacks_the_sixth_rules_and_the_newest_formats() {
    use veil_chain::{Call, Decree, Transaction};

    let cluster = unpack("0.4.0");
    cluster.json("cluster up --dir cluster --detach");
    let warns = || cluster.json("cluster status").to_string().contains("lacks the sixth rules");
    assert!(warns());
    let gateway = cluster.nodes().into_iter().find(|node| node["role"] == "gateway").unwrap();
    eventually("the page's warning", || {
        ask(&gateway, "/api/state").filter(|(_, page)| page.contains("veil cluster raise-formats"))
    });
    let refusal = block_on(async {
        let (ledger, key) = (cluster.ledger(), veil_protocol::SigningKey::from_bytes(&[1; 32]));
        let charter = ledger.status().await.unwrap().charter;
        let call = Call::Decree(Decree::SeventhRules.sign(&charter, [&key; 2]).into());
        ledger.submit(&[Transaction::sign(&key, charter.chain(), 0, call)]).await.unwrap_err()
    });
    assert!(refusal.to_string().contains("format level 3"), "{refusal}");

    cluster.json("operator upgrade");
    assert!(!warns());
}

#[test]
fn an_old_cluster_comes_up_without_its_makers_quotes_which_follow_the_upgrade() {
    let cluster = unpack("0.4.0");
    let up = cluster.run("cluster up --dir cluster --maker --detach", "");
    let is_told = stderr(&up).contains("cannot quote until you run `veil operator upgrade`");
    assert!(up.status.success() && is_told, "{}", stderr(&up));
    cluster.json("operator upgrade");
    let alice = Trader { cluster: &cluster, name: "alice" };
    eventually("the ask", || (alice.json("prices ETH/USDC")["ask"] == "2010").then_some(()));
}

/// Its one ledger replica has all of this in its log, and stops if it replays that into other blocks.
#[test]
fn an_upgraded_chains_odd_calls_challenges_and_transfer_in_flight_replay_as_they_did() {
    let cluster = unpack("beddc04-upgraded");
    cluster.json("cluster start ledger-0");
    eventually("blocks", || success(&cluster.run("ledger set --stalled false --json", "")));
    cluster.json("cluster up --dir cluster --detach");
    cluster.json("operator upgrade");
    assert_eq!(cluster.json("operator status")["bond"], "745000");

    let [alice, bob] = ["alice", "bob"].map(|name| Trader { cluster: &cluster, name });
    let payee = alice.json("balance")["account"].as_str().unwrap().to_owned();
    bob.json(&format!("transfer 1 BTC --to {payee} --request-id in-flight --wait"));
    assert_eq!(tokens(&alice.json("balance")), "1 BTC");
    assert_eq!(cluster.json("audit")["valid"], true);
}

pub fn await_carols_exit(cluster: &Cluster) {
    let carol = Trader { cluster, name: "carol" };
    eventually("the exit to be paid", || carol.holds().is_empty().then_some(()));
    assert_eq!(tokens(&carol.json("balance")), "2 BTC");
}

fn trade_on_the_third_release(cluster: &Cluster, daves_last_call: &str) {
    let [alice, dave] = ["alice", "dave"].map(|name| Trader { cluster, name });
    // His bot repeats its last call, which places nothing, and then sets its quotes anew.
    let daemon = Daemon::start(&dave, "");
    let quote = |name, side, market, price| json!({"name": name, "side": side, "market": market, "amount": "1", "price": price, "expires": "50m"});
    let quotes = [quote("ask", "sell", "BTC/USDC", "50"), quote("bid", "buy", "ETH/USDC", "100")];
    let repeat = daemon.done("POST /quotes", json!({"request_id": daves_last_call, "set": quotes}));
    assert_eq!(repeat["repeated"], true);
    assert_eq!(dave.json("prices ETH/USDC")["bid"], Value::Null);
    daemon.set(&quotes);
    assert_eq!(dave.json("prices ETH/USDC")["bid"], "100");
    crate::exchange_group::kill(cluster, "exchange-0");
    trade_on(cluster, "0.988 FEE");
    await_carols_exit(cluster);

    alice.json("buy 1 BTC/USDC --price 50");
    eventually("the quote's fill", || dave.holds().ends_with("550 USDC, 2 BTC").then_some(()));
    dave.await_final();
    assert_eq!(cluster.json("audit")["valid"], true);
}

/// By the steps for release 0.3.0 in CHANGELOG.md, which leave all three with one certificate.
#[test]
fn an_old_exchange_becomes_a_group_of_three_that_outlives_its_first_member() {
    let cluster = unpack("0.2.0");
    let read = |file: &str| fs::read_to_string(cluster.path(file)).unwrap();
    let (mut nodes, config) = (read("cluster/cluster.toml"), read("cluster/exchange-0/node.toml"));
    let first =
        nodes.split("[[nodes]]").find(|node| node.contains("exchange-0")).unwrap().to_owned();
    let moved = |text: &str, member: usize| {
        let port = |old: usize| format!(":{}", old + 10 * member);
        text.replace(":7103", &port(7103)).replace(":7203", &port(7203))
    };
    let url = first.lines().find_map(|line| line.strip_prefix("url = ")).unwrap();
    let members = [0, 1, 2].map(|member| moved(url, member)).join(", ");
    for member in [2, 1, 0] {
        let (name, original) = (format!("exchange-{member}"), cluster.path("cluster/exchange-0"));
        let folder = cluster.path("cluster").join(&name);
        if member > 0 {
            copy(&original, &folder, THEIR_HOST);
            let node = moved(&first, member).replace("exchange-0", &name);
            nodes += &format!("[[nodes]]{node}joins = \"exchange-0\"\n");
        }
        let group = format!("data_dir = \"data/raft\"\nmembers = [{members}]\nmember = {member}");
        let config = format!("{}[exchange.replication]\n{group}\n", moved(&config, member));
        fs::write(folder.join("node.toml"), config).unwrap();
    }
    fs::write(cluster.path("cluster/cluster.toml"), nodes).unwrap();
    cluster.json("cluster up --dir cluster --detach");
    cluster.json("operator upgrade");
    crate::exchange_group::kill(&cluster, "exchange-0");
    trade_on(&cluster, "0.988 FEE");
}

/// What every release's fixture holds: an unsettled fill, the order that made it, and an open offer.
fn swap_on(cluster: &Cluster, alices_fee_tokens: &str) {
    let [alice, bob] = ["alice", "bob"].map(|name| Trader { cluster, name });

    // Only the wallet directories know what is set aside, and which orders were open.
    let balance = alice.json("balance");
    assert_eq!(sentence(&balance["balances"]), format!("{alices_fee_tokens}, 850 USDC, 1.25 ETH"));
    assert_eq!(sentence(&balance["in_offers"]), "0.0012 FEE, 50 USDC");
    assert_eq!(bob.holds(), "0.9928 FEE, 110 USDC, 3.75 ETH");
    let old = bob.json("orders --all")["orders"][0].take();
    assert_eq!((&old["filled"], &old["cause"]), (&"0.25".into(), &"upgraded".into()));
    assert_eq!(alice.json("prices ETH/USDC")["ask"], Value::Null);

    // The fill had a receipt and no proof.
    alice.await_final();
    let trades = alice.history("trade");
    assert_eq!(trades.iter().map(|trade| &trade["status"]).collect::<Vec<_>>(), ["final"; 2]);

    bob.json("accept offer.json");
    eventually("the offer's fill", || alice.holds().ends_with("800 USDC, 1.75 ETH").then_some(()));
    alice.await_final();
    assert!(bob.holds().ends_with("160 USDC, 3.25 ETH"));
}

/// [`swap_on`], and then the rest of the old order is placed again and filled.
fn trade_on(cluster: &Cluster, alices_fee_tokens: &str) {
    let [alice, bob] = ["alice", "bob"].map(|name| Trader { cluster, name });
    swap_on(cluster, alices_fee_tokens);
    bob.json("orders --place-again");
    assert_eq!(bob.json("orders")["orders"][0]["amount"], "0.75");
    assert_eq!(alice.json("prices ETH/USDC")["ask"], "200");
    alice.json("buy 0.75 ETH/USDC --price 200");
    eventually("the fill", || alice.holds().ends_with("650 USDC, 2.5 ETH").then_some(()));
    alice.await_final();
    let restored = cluster.restore("copy", &("abandon ".repeat(23) + "art")).1;
    assert_eq!(sentence(&restored["balances"]), alice.holds());
    assert_eq!(cluster.json("audit")["valid"], true);
}

/// The one file in `dir` whose name starts with `prefix`.
fn only(dir: &Path, prefix: &str) -> PathBuf {
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let mut found = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(prefix));
    found.next().unwrap().path()
}

/// Puts `version` at byte `at`, and expects `command` to name it and leave the file alone.
#[track_caller]
fn assert_refused(cluster: &Cluster, file: &Path, (at, version): (usize, u8), command: &str) {
    let original = fs::read(file).unwrap();
    let mut later = original.clone();
    later[at] = version;
    fs::write(file, &later).unwrap();
    let output = cluster.run(command, "");
    let named = stderr(&output).contains("format version 8");
    assert!(!output.status.success() && named, "{file:?}: {}", stderr(&output));
    assert!(fs::read(file).unwrap() == later, "{file:?} was changed");
    fs::write(file, original).unwrap();
}

#[test]
fn a_file_of_an_unknown_version_is_named_as_such_and_left_alone() {
    let cluster = unpack("0.1.0");
    let node = |name: &str| format!("node --config cluster/{name}/node.toml");
    assert!(stderr(&cluster.run(&node("gateway-0"), "")).contains("veil cluster upgrade"));
    cluster.json("cluster upgrade");
    let in_toml = ("version = ".len(), b'8');
    for (file, change, command) in [
        ("cluster/cluster.toml", in_toml, "cluster status".into()),
        ("cluster/gateway-0/node.toml", in_toml, node("gateway-0")),
        ("cluster/gateway-0/genesis.bin", (0, 8), node("gateway-0")),
        ("cluster/sequencer-0/exchanges.bin", (0, 8), node("sequencer-0")),
        ("cluster/sequencer-0/data/nullifiers/nullifiers", (8, 8), node("sequencer-0")),
        ("ledger.export", (8, 8), "audit --file ledger.export".into()),
    ] {
        assert_refused(&cluster, &cluster.path(file), change, &command);
    }

    cluster.json("cluster start ledger-0");
    let (alice, balance) = (cluster.path("alice"), "wallet balance --wallet alice");
    assert_refused(&cluster, &alice.join("key"), ("veilwallet".len(), 8), balance);
    assert_refused(&cluster, &only(&alice, "chain-"), (0, 8), balance);
}
