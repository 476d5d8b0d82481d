//! Plants amounts, assets and owners in a run with faults and the most verbose logs, and then
//! searches everything that the cluster wrote or sent for them.

mod needles;
mod secrets;
mod watcher;

use std::collections::BTreeSet;
use std::fs::{self, OpenOptions};
use std::io::{Read, Write};
use std::net::TcpStream;

use veil::cluster::ClusterDir;
use veil_api::gateway::GatewayClient;
use veil_chain::{Call, Piece};
use veil_protocol::{Action, Asset, Balances, Encoded, Envelope, Receipt, Withdrawal};
use veil_rpc::Role;
use veil_wallet::{OwnedNote, Phrase, Purse, Rollup};

use self::needles::Needles;
use self::secrets::Secrets;
use self::watcher::{Record, Watcher};
use crate::harness::{Cluster, Trader, await_deposits, block_on, eventually};

const ASSETS: [(Asset, &str); 2] = [(Asset(741), "T737"), (Asset(923), "T919")];
/// What is given and got in each trade. Like the deposits, they fill all 8 bytes of an amount.
const TRADES: [(u64, u64); 4] = [
    (731_194_625_807_351_948, 417_382_906_154_273_861),
    (592_047_318_665_120_937, 864_209_753_118_642_579),
    (348_861_502_974_136_283, 275_930_468_217_705_394),
    (657_423_189_036_548_721, 193_756_824_490_361_157),
];
/// An order's size, the part of it that is filled, and the price of one that never is.
const ORDER: u64 = 318_264_590_731_846_205;
const FILLED: u64 = 129_573_846_201_937_465;
const PRICE: u64 = 821_736_495_082_163_754;
const REFUSED: u64 = 926_518_374_402_859_613;
const CANARY: u64 = 485_172_639_950_827_346;

/// Returns the offer's file.
fn offer(maker: &Trader, number: usize) -> String {
    let ((give, get), [(_, given), (_, got)]) = (TRADES[number], ASSETS);
    maker.json(&format!("offer --give {give} {given} --get {get} {got} --out offer-{number}"));
    format!("offer-{number}")
}

fn trade(maker: &Trader, taker: &Trader, number: usize) {
    taker.json(&format!("accept {}", offer(maker, number)));
}

/// Leaves two orders on the book, one of them partly filled.
fn trade_on_the_exchange(seller: &Trader, buyer: &Trader) {
    seller.json(&format!("sell {ORDER} T737/T919 --price 3 --fills 8"));
    seller.json(&format!("sell 1 T737/T919 --price {PRICE}"));
    buyer.json(&format!("buy {FILLED} T737/T919 --price 3"));
}

/// Leaves a proof in the ledger's pool and then lowers the post limit under it. Once its batch is
/// in a block, a reorg undoes it. Until then its batch is on the sequencers' disks.
fn refuse_and_undo_a_post(taker: &Trader, offer: &str, watcher: &mut Watcher) {
    let cluster = taker.cluster;
    let receipt: Receipt = taker.accept_with_no_prover(offer).parse().unwrap();
    cluster.json("ledger set --stalled true");
    cluster.json("cluster stop prover-0");
    cluster.json("cluster start prover-0");
    let next = block_on(async { cluster.ledger().status().await.unwrap().head.rollup.batches });
    let proof = Call::Group(Piece::cut(next, &[0], 1).remove(0));
    let operator = block_on(async { cluster.ledger().genesis().await.unwrap().operator });
    // The sender, the nonce, the call's tag and the batch.
    let start = &borsh::to_vec(&(operator, 0u64, proof)).unwrap()[..32 + 8 + 1 + 8];
    eventually("the post", || watcher.has_seen("ledger-0", start).then_some(()));
    cluster.json("ledger set --max-post-bytes 20000 --stalled false");
    eventually("its block", || {
        let included = cluster.json("cluster status")["batches"]["included"].as_u64()?;
        (included > receipt.promise.batch).then_some(())
    });
    cluster.json("ledger reorg --depth 3 --transactions drop");
}

/// Kills the leader, the prover and the exchange, and brings the first back with an empty disk.
fn crash_and_wipe(cluster: &Cluster, watcher: &mut Watcher) {
    let leader = eventually("a leader", || {
        let mut nodes = cluster.nodes().into_iter();
        nodes.find(|node| node["role"] == "sequencer" && node["leader"] == true)
    });
    let victims = [leader["name"].as_str().unwrap(), "prover-0", "exchange-0"];
    for name in victims {
        cluster.signal(name, "KILL");
        cluster.json(&format!("cluster stop {name}"));
    }
    watcher.look();
    fs::remove_dir_all(leader["data_dir"].as_str().unwrap()).unwrap();
    cluster.json("cluster up --dir cluster --detach");
}

/// The answers to an action on a note that does not exist, and to one that breaks its order.
async fn refusals(cluster: &Cluster, phrase: &str) -> String {
    let rollup = Rollup::new(cluster.ledger().genesis().await.unwrap());
    let gateway = GatewayClient::new(&cluster.target().gateway_urls().unwrap()).unwrap();
    let seed = phrase.parse::<Phrase>().unwrap().seed();
    let (payee, asset) = (seed.account_key().public(), ASSETS[0].0);
    let balances = Balances::of(100, &[(asset, REFUSED)]).unwrap();
    let note = OwnedNote::to_deposit(&seed, &rollup, (&payee, 1_000, 0), balances);
    let withdrawal = Withdrawal { asset, amount: REFUSED, payee };
    let prepared = Purse::new(seed, [note]).withdraw(&rollup, withdrawal, 1_000_000).unwrap();
    let unknown = prepared.then.submission;
    let leg: Envelope = unknown.legs()[0].clone();
    let other_asset = Withdrawal { asset: ASSETS[1].0, ..withdrawal };
    let mut answers = String::new();
    for submission in [Action::Withdrawal { leg, withdrawal: other_asset }, unknown] {
        let refusal = gateway.renew(&submission).await.unwrap_err();
        answers += &format!("{refusal} {refusal:?} {:?}\n", refusal.encode());
    }
    answers
}

/// Leaks the canary into a data directory, a log and a connection. Returns where it should be found.
fn plant_leaks(cluster: &Cluster) -> BTreeSet<String> {
    let slot = veil_protocol::Slot { asset: ASSETS[0].0, amount: CANARY };
    let append = |file: &str, bytes: &[u8]| {
        let path = cluster.path("cluster").join(file);
        OpenOptions::new().create(true).append(true).open(path).unwrap().write_all(bytes).unwrap();
        file.to_owned()
    };
    let limbs = borsh::to_vec(&veil_protocol::Elements(slot.elements())).unwrap();
    let gateway = ClusterDir::open(&cluster.path("cluster")).unwrap().urls(Role::Gateway).remove(0);
    let mut connection = TcpStream::connect(gateway.address()).unwrap();
    connection.write_all(&borsh::to_vec(&slot).unwrap()).unwrap();
    // The gateway hangs up on what is not TLS, and by then the relay has seen it.
    connection.read_to_end(&mut Vec::new()).ok();
    let places = [
        append("sequencer-1/data/forgotten", &limbs),
        append("prover-0/node.log", hex::encode(&limbs).as_bytes()),
        "traffic of gateway-0".into(),
    ];
    places.into()
}

fn is_ledger_data(record: &Record) -> bool {
    record.place.starts_with("ledger-") && record.place.contains("/data/")
        || record.place == "export"
}

fn assert_nothing_shows(records: &[Record], secrets: &Secrets) {
    let (private, all) = (secrets.private.search(), secrets.private.and(&secrets.bridged).search());
    let mut leaks = BTreeSet::new();
    for record in records {
        let search = if is_ledger_data(record) { &private } else { &all };
        leaks.extend(search.found_in(&record.bytes).into_iter().map(|name| (&record.place, name)));
    }
    assert!(leaks.is_empty(), "{leaks:#?}");
}

fn places_that_show(records: &[Record], needles: &Needles) -> BTreeSet<String> {
    let search = needles.search();
    let showing = records.iter().filter(|record| !search.found_in(&record.bytes).is_empty());
    showing.map(|record| record.place.clone()).collect()
}

/// An empty search would pass too, so this checks that each kind of evidence was gathered.
fn assert_gathered(records: &[Record]) {
    let bytes_in = |place: &str| {
        let there = records.iter().filter(|record| record.place.contains(place));
        there.map(|record| record.bytes.len()).sum::<usize>()
    };
    for role in ["ledger", "sequencer", "gateway", "exchange"] {
        assert!(bytes_in(&format!("traffic of {role}")) > 1_000, "{role}");
    }
    for role in ["ledger", "sequencer", "gateway", "prover", "exchange"] {
        assert!(bytes_in(&format!("metrics of {role}")) > 200, "{role}");
    }
    assert_eq!(bytes_in("exchange-0/data"), 0, "an exchange keeps no orders on disk");
    assert!(bytes_in("snapshot") > 0 && bytes_in("batch-") > 0);
    let mut events = Needles::default();
    for event in ["\"level\":\"TRACE", "refused a piece", "reorganized", "installed a snapshot"] {
        events.text(event, event);
    }
    let search = events.search();
    let logs = records.iter().filter(|record| record.place.ends_with("node.log"));
    let logged: BTreeSet<_> = logs.flat_map(|log| search.found_in(&log.bytes)).collect();
    assert_eq!(logged.len(), 4, "the logs show only {logged:?}");
}

#[test]
fn nothing_private_shows_in_posts_files_logs_metrics_errors_or_traffic() {
    let mut cluster = Cluster::up_with("--sequencers 3 --gateways 1", "--block-time 1s");
    cluster.json("cluster down");
    let mut watcher = Watcher::attach(&cluster.path("cluster"));
    cluster.log_filter = Some("trace");
    cluster.json("cluster up --dir cluster --detach");

    let (alice, alices) = cluster.trader("alice", "9182736450918273645 T737 1 FEE");
    let (bob, bobs) = cluster.trader("bob", "8273645091827364509 T919 1 FEE");
    let (carol, carols) = cluster.trader("carol", "7364509182736450918 T919 1 FEE");
    await_deposits(&[&alice, &bob, &carol]);
    trade(&alice, &bob, 0);
    refuse_and_undo_a_post(&carol, &offer(&alice, 1), &mut watcher);
    trade(&alice, &bob, 2);
    trade_on_the_exchange(&alice, &bob);
    crash_and_wipe(&cluster, &mut watcher);
    trade(&alice, &bob, 3);
    watcher.note("refusals", block_on(refusals(&cluster, &alices)));
    bob.json("withdraw 546372819054637281 T737");
    watcher.look();
    carol.json("exit --wait --force");
    bob.await_final();

    let planted = plant_leaks(&cluster);
    cluster.json("ledger export --out chain");
    watcher.note("export", fs::read(cluster.path("chain")).unwrap());
    watcher.note("status", cluster.json("cluster status").to_string());
    let mut audit = cluster.json("audit");
    let escrow = audit["escrow"].take().to_string();
    watcher.note("audit", audit.to_string());
    let mut secrets = block_on(Secrets::of(&cluster, &[alices, bobs, carols]));
    watcher.note("posted batches", std::mem::take(&mut secrets.batches));
    watcher.look();
    cluster.json("cluster down");
    let records = watcher.finish();

    let mut traded = TRADES.iter().map(|(_, get)| get).chain([&FILLED]);
    assert!(traded.all(|amount| secrets.amounts.contains(amount)));
    for amount in [REFUSED, PRICE, ORDER, 3 * ORDER, ORDER - FILLED] {
        secrets.private.amount("the unfilled amount", amount);
    }
    // The escrow is deposits less payouts. They name their tokens in public, and so may it.
    assert!(secrets.private.and(&secrets.bridged).search().found_in(escrow.as_bytes()).is_empty());
    ASSETS.into_iter().for_each(|(asset, symbol)| secrets.private.asset(asset, symbol));
    assert_gathered(&records);
    assert_nothing_shows(&records, &secrets);

    let mut canary = Needles::default();
    canary.amount("the canary", CANARY);
    assert_eq!(places_that_show(&records, &canary), planted);
    assert!(places_that_show(&records, &secrets.bridged).contains("export"));
}
