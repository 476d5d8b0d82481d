//! Wallets that catch up through the operator, which may lie to them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use serde_json::Value;
use veil_api::gateway::GatewayClient;
use veil_api::guide::Leaves;
use veil_protocol::tree::depth_for;
use veil_protocol::{AbsenceProof, Digest, IndexedLeaf, MultiProof, Nullifier};
use veil_rpc::NodeUrl;
use veil_wallet::{BadAnswer, Connection, Effect, Event, Notice, Request, Totals, Vault, Wallet};

use crate::harness::{
    Cluster, PASSPHRASE, Trader, await_deposits, await_ready, block_on, eventually, send_signal,
};
use crate::liar::{Lies, TRUTH, serve_lies};

/// What a wallet made of the chain.
#[derive(Debug, PartialEq)]
pub struct Picture {
    pub total: Totals,
    pub history: Vec<(Event, Option<u64>)>,
    caught: Vec<BadAnswer>,
    pub read_whole_batches: bool,
}

/// Opens the directory `name`, which is made from `phrase` if it is new, and catches up.
pub fn look(cluster: &Cluster, name: &str, phrase: &str, gateway: Option<&NodeUrl>) -> Picture {
    look_through(cluster, name, phrase, gateway.map(std::slice::from_ref))
}

fn look_through(
    cluster: &Cluster,
    name: &str,
    phrase: &str,
    gateways: Option<&[NodeUrl]>,
) -> Picture {
    let (dir, notices) = (cluster.path(name), Arc::new(Mutex::new(Vec::new())));
    let vault = match dir.exists() {
        true => Vault::open(&dir, PASSPHRASE),
        false => Vault::create(&dir, PASSPHRASE, phrase),
    };
    let heard = notices.clone();
    let (total, history) = block_on(async {
        let gateway = gateways.map(|urls| GatewayClient::new(urls).unwrap());
        let listener = move |notice| heard.lock().unwrap().push(notice);
        let connection = Connection::open(cluster.ledger(), gateway, listener).await.unwrap();
        let connection =
            connection.with_whole_batches_up_to(0).with_checkpoints_every(Default::default());
        let mut wallet = Wallet::open(vault.unwrap(), connection).await.unwrap();
        let history = wallet.history().await.unwrap();
        let total = wallet.balance().await.unwrap().total;
        (total, history.iter().map(|entry| (entry.event, entry.batch)).collect())
    });
    let notices = notices.lock().unwrap();
    let lie = |notice: &Notice| match notice {
        Notice::Distrusted(answer) => Some(*answer),
        _ => None,
    };
    let read_whole_batches = notices.iter().any(|it| matches!(it, Notice::Scanning { .. }));
    Picture { total, history, caught: notices.iter().filter_map(lie).collect(), read_whole_batches }
}

/// Alice has deposited twice, split, traded, merged and withdrawn, and all of it is final.
fn eventful(cluster: &Cluster) -> (Trader<'_>, String, Trader<'_>) {
    let (alice, phrase) = cluster.trader("alice", "100 USDC 2 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("offer --give 10 USDC --get 1 ETH --out offer.json");
    bob.json("accept offer.json");
    alice.json("faucet 50 USDC");
    alice.json("deposit 50 USDC --wait");
    alice.json("withdraw 120 USDC");
    alice.await_final();
    (alice, phrase, bob)
}

#[test]
fn through_the_operator_a_wallet_finds_just_what_the_ledger_shows_and_reads_no_batch() {
    let cluster = Cluster::up_with("--sequencers 3 --gateways 1", "--block-time 500ms");
    let (alice, phrase, _) = eventful(&cluster);
    let gateway = cluster.target().gateway_urls().unwrap().remove(0);
    for (stage, last_step) in ["balance", "exit --wait --force"].into_iter().enumerate() {
        alice.json(last_step);
        let alone = look(&cluster, &format!("alone-{stage}"), &phrase, None);
        assert!(alone.read_whole_batches && alone.history.len() >= 5, "{alone:?}");
        let expected = Picture { read_whole_batches: false, ..alone };
        for name in ["kept".into(), format!("new-{stage}")] {
            assert_eq!(look(&cluster, &name, &phrase, Some(&gateway)), expected, "{name}");
        }
    }
    let is_follower = |node: &Value| node["role"] == "sequencer" && node["leader"] != true;
    for follower in cluster.nodes().into_iter().filter(is_follower) {
        let pid = follower["pid"].as_u64().unwrap();
        send_signal(pid, "STOP");
        let seen = look(&cluster, &format!("past-{pid}"), &phrase, Some(&gateway));
        send_signal(pid, "CONT");
        assert!(!seen.read_whole_batches, "{follower}");
        await_ready(&follower);
    }
}

fn hide(spends: &mut Vec<u8>) {
    *spends = borsh::to_vec(&[0u8; 0][..]).unwrap();
}

/// Attests a set in which one leaf rules out every nullifier.
fn forge(leaves: &mut Leaves) {
    let (leaf, depth) = (
        IndexedLeaf { key: Nullifier::MIN, next: Nullifier::MAX },
        depth_for(leaves.under.nullifiers + 1),
    );
    let path = MultiProof { siblings: vec![Digest::ZERO; depth as usize] };
    leaves.under.nullifier_root = path.root(depth, &[(0, leaf.hash())]).unwrap();
    leaves.proofs.fill(AbsenceProof { index: 0, leaf, path });
}

#[test]
fn a_gateway_can_invent_nothing_and_a_spend_that_it_hides_comes_to_light() {
    let cluster = Cluster::up("--block-time 500ms");
    let (_, phrase, bob) = eventful(&cluster);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let truth = look(&cluster, "alone", &phrase, None);
    let lies = [
        // The low byte of the block that the first excerpt settled in.
        (
            Lies { spends: |bytes| bytes.get_mut(16).into_iter().for_each(|it| *it ^= 1), ..TRUTH },
            BadAnswer::Unproven,
        ),
        (Lies { spends: hide, ..TRUTH }, BadAnswer::HiddenSpend),
        (Lies { spends: hide, leaves: forge, ..TRUTH }, BadAnswer::HiddenSpend),
    ];
    for (nth, (lies, answer)) in lies.into_iter().enumerate() {
        let liar = runtime.block_on(serve_lies(&cluster, lies));
        let seen = look(&cluster, &format!("misled-{nth}"), &phrase, Some(&liar));
        assert_eq!(
            (&seen.total, &seen.history, &seen.caught[..]),
            (&truth.total, &truth.history, &[answer][..])
        );
    }

    // A false set can pass only with the receipt key, and while it is of batches that are not final.
    let of_the_next_batch = |leaves: &mut Leaves| {
        forge(leaves);
        leaves.under.batches += 1;
    };
    let careless = Lies { spends: hide, leaves: of_the_next_batch, ..TRUTH };
    let careful = Lies { lookups: |spends| spends.fill(Default::default()), ..careless };
    let keyless = Lies { signs_leaves: false, ..careful };
    let [careless, careful, keyless] =
        [careless, careful, keyless].map(|lies| runtime.block_on(serve_lies(&cluster, lies)));
    let seen = look(&cluster, "unmoved", &phrase, Some(&keyless));
    assert_eq!((&seen.total, &seen.history), (&truth.total, &truth.history));
    assert_eq!(look(&cluster, "tipped-off", &phrase, Some(&careless)).total, truth.total);
    let misled = look(&cluster, "misled", &phrase, Some(&careful));
    assert!(!misled.read_whole_batches && misled.total != truth.total);
    bob.json("withdraw 1 ETH --wait");
    let mended = look(&cluster, "misled", &phrase, Some(&careful));
    assert_eq!((&mended.total, &mended.caught[..]), (&truth.total, &[BadAnswer::HiddenSpend][..]));
    let in_order = |mut history: Vec<(Event, Option<u64>)>| {
        history.sort_by_key(|(event, batch)| (*batch, event.id));
        history
    };
    for history in [mended.history, look(&cluster, "tipped-off", &phrase, None).history] {
        assert_eq!(in_order(history), in_order(truth.history.clone()));
    }
}

/// A known limit, see journal/bugs/known-10-gateway-shows-spent-funds.md.
#[test]
#[should_panic(expected = "spent funds are shown")]
fn not_even_the_receipt_key_can_show_funds_that_are_spent() {
    let cluster = Cluster::up("--block-time 500ms");
    let (_, phrase, _) = eventful(&cluster);
    let leaves = |leaves: &mut Leaves| {
        forge(leaves);
        leaves.under.batches += 1_000_000;
    };
    let lookups = |spends: &mut [bytes::Bytes]| spends.fill(Default::default());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let liar =
        runtime.block_on(serve_lies(&cluster, Lies { spends: hide, leaves, lookups, ..TRUTH }));
    let [truth, shown] = [("alone", None), ("misled", Some(&liar))]
        .map(|(name, gateway)| look(&cluster, name, &phrase, gateway).total);
    assert_eq!(shown, truth, "spent funds are shown");
}

#[test]
fn a_gateways_unconfirmed_word_is_not_up_to_date_and_decides_no_restore_and_no_exit() {
    let cluster = Cluster::up("--block-time 500ms");
    let (alice, phrase, _) = eventful(&cluster);
    let leaves = |leaves: &mut Leaves| {
        forge(leaves);
        leaves.under.batches += 1_000_000;
    };
    let lookups = |spends: &mut [bytes::Bytes]| spends.fill(Default::default());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let liar =
        runtime.block_on(serve_lies(&cluster, Lies { spends: hide, leaves, lookups, ..TRUTH }));
    block_on(async {
        let truth = alice.open().await.balance().await.unwrap().total;
        let gateway = GatewayClient::new(&[liar]).unwrap();
        let connection = Connection::open(cluster.ledger(), Some(gateway), drop).await.unwrap();
        let open = async |name| {
            let vault = Vault::create(&cluster.path(name), PASSPHRASE, &phrase).unwrap();
            Wallet::open(vault, connection.clone().with_whole_batches_up_to(0)).await.unwrap()
        };
        assert_eq!(open("restored").await.restore().await.unwrap().total, truth);
        let mut wallet = open("misled").await;
        let shown = wallet.balance().await.unwrap();
        assert!(shown.total != truth && !shown.up_to_date);
        let Ok(Effect::Exited(exited)) = wallet.run(Request::Exit).await.result else { panic!() };
        assert_eq!(exited.demanded, truth);
    });
    eventually("the exits", || alice.holds().is_empty().then_some(()));
}

#[test]
fn the_fills_of_an_order_are_fetched_side_by_side_and_a_hung_gateway_is_passed_over() {
    const FILLS: usize = 24;
    static QUESTIONS: AtomicUsize = AtomicUsize::new(0);
    let cluster = Cluster::up("--block-time 1s");
    let (alice, phrase) = cluster.trader("alice", "100 T0 1 FEE");
    let (bob, _) = cluster.trader("bob", "100 T1 1 FEE");
    await_deposits(&[&alice, &bob]);
    alice.json("sell 50 T0/T1 --price 1 --fills 32");
    (0..FILLS).for_each(|_| drop(bob.json("buy 1 T0/T1 --price 1 --ioc")));
    alice.await_final();
    let expected = Picture { read_whole_batches: false, ..look(&cluster, "alone", &phrase, None) };
    assert!(expected.history.len() > FILLS);

    let runtime = tokio::runtime::Runtime::new().unwrap();
    let counting = Lies { spends: |_| _ = QUESTIONS.fetch_add(1, Relaxed), ..TRUTH };
    let counting = runtime.block_on(serve_lies(&cluster, counting));
    assert_eq!(look(&cluster, "guided", &phrase, Some(&counting)), expected);
    assert!(QUESTIONS.load(Relaxed) < FILLS / 3, "{QUESTIONS:?}");

    cluster.signal("gateway-0", "STOP");
    let gateways = cluster.target().gateway_urls().unwrap();
    assert_eq!(look_through(&cluster, "past-a-hung-one", &phrase, Some(&gateways)), expected);
}
