//! Ledger replicas that note what the operator asks of them, to match that with a wallet's calls.

use std::collections::BTreeSet;
use std::fs;
use std::sync::{Arc, Mutex};

use axum::extract::Request;
use axum::response::IntoResponse;
use tower::ServiceExt;
use veil_rpc::{Identity, NodeUrl, Role};
use veil_testkit::free_address;

use crate::harness::{Cluster, await_deposits, eventually};
use crate::light::look;

type Calls = Arc<Mutex<BTreeSet<String>>>;

/// Passes every call on to a real replica, as the sequencer's, since some need that role.
async fn serve_watcher(cluster: &Cluster, real: &NodeUrl, calls: Calls) -> NodeUrl {
    let address = free_address();
    let caller = Identity::in_dir(&cluster.path("cluster/keys/sequencer-0"));
    let channel = veil_rpc::channel(real, Some(&caller)).unwrap();
    let pass_on = async move |request: Request| {
        calls.lock().unwrap().extend(request.uri().path().rsplit('/').next().map(String::from));
        channel.oneshot(request.map(tonic::body::Body::new)).await.unwrap().into_response()
    };
    let identity = Identity::in_dir(&cluster.path("cluster/keys/ledger-0"));
    let (port, routes) =
        (veil_rpc::bind(address).await.unwrap(), axum::Router::new().fallback(pass_on));
    tokio::spawn(async move {
        veil_rpc::serve_on(port, &identity, routes.into(), Default::default()).await
    });
    NodeUrl::new(Role::Ledger, &address.to_string(), real.authority()).unwrap()
}

#[test]
fn no_look_up_for_a_wallet_names_a_batch_to_the_ledger_and_a_lost_copy_comes_back() {
    let cluster =
        Cluster::up_with("--sequencers 1 --gateways 1 --exchange-members 1", "--block-time 500ms");
    let (runtime, calls) = (tokio::runtime::Runtime::new().unwrap(), Calls::default());
    // Only the leader takes posts, and any replica may lead.
    let watch = |real| runtime.block_on(serve_watcher(&cluster, real, calls.clone())).to_string();
    let replicas = cluster.target().ledger_urls().unwrap();
    let watchers = Vec::from_iter(replicas.iter().map(watch));
    for name in ["sequencer-0", "gateway-0"] {
        let path = cluster.path(&format!("cluster/{name}/node.toml"));
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let lists = config.iter_mut().filter_map(|(_, role)| role.get_mut("ledgers"));
        assert_eq!(lists.map(|list| *list = watchers.clone().into()).count(), 1);
        fs::write(path, config.to_string()).unwrap();
        cluster.json(&format!("cluster restart {name}"));
    }
    let (alice, phrase) = cluster.trader("alice", "100 USDC 1 FEE");
    let (bob, _) = cluster.trader("bob", "5 ETH 1 FEE");
    await_deposits(&[&alice, &bob]);
    bob.json("offer --give 1 ETH --get 10 USDC --out offer");
    let receipt = alice.json("accept offer")["receipt"].clone();
    alice.json("withdraw 1 USDC --wait");
    // The sequencer has now deleted its own files of her batches.
    (0..2).for_each(|_| drop(bob.json("withdraw 1 ETH --wait")));

    let (truth, gateway) = (
        look(&cluster, "alone", &phrase, None),
        cluster.target().gateway_urls().unwrap().remove(0),
    );
    let is_guided = |name: &str| {
        let seen = look(&cluster, name, &phrase, Some(&gateway));
        assert_eq!((&seen.total, &seen.history), (&truth.total, &truth.history));
        !seen.read_whole_batches
    };
    assert!(is_guided("early") && calls.lock().unwrap().contains("Scan"));
    calls.lock().unwrap().clear();
    assert!(is_guided("watched"));
    let (copy, _) = cluster.restore("copy", &phrase);
    assert_eq!(copy.history("trade")[0]["receipt"], receipt);
    assert_eq!(copy.json("accept offer")["receipt"], receipt);
    let history_calls = ["GetBatch", "Scan", "GetBlocks", "GetFilters", "GetBlend", "GetNotePaths"];
    let seen = calls.lock().unwrap().clone();
    assert!(history_calls.iter().all(|call| !seen.contains(*call)), "{seen:?}");

    let kept = cluster.path("cluster/sequencer-0/data/builder/final-batches");
    fs::remove_dir_all(kept.join("0")).unwrap();
    let mut tries = 0..;
    eventually("the window", || is_guided(&format!("mended-{:?}", tries.next())).then_some(()));
    fs::write(kept.join("digests"), [0; 70]).unwrap();
    cluster.json("cluster restart sequencer-0");
    eventually("the digests", || is_guided(&format!("mended-{:?}", tries.next())).then_some(()));
}
