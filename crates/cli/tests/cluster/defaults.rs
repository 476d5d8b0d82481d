//! What a new local cluster exposes, and to whom.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::Value;
use veil::cluster::ClusterDir;
use veil_api::gateway::proto::{LookupRequest, gateway_client::GatewayClient};
use veil_api::ledger::proto::{SubmitRequest, ledger_client::LedgerClient};
use veil_api::proving::proto::proving_client::ProvingClient;
use veil_api::proving::proto::{Delivery, Job, Report};
use veil_api::sequencer::SequencerClient;
use veil_rpc::{Identity, Role};

use crate::harness::{Cluster, await_ready, block_on};

/// 127.0.0.1, as the kernel's socket table writes it.
const LOOPBACK: &str = "0100007F:";
const LISTENING: &str = "0A";

/// The local address of each TCP socket that the node listens on.
fn listeners(node: &Value) -> Vec<String> {
    let process = format!("/proc/{}", node["pid"]);
    let files = fs::read_dir(format!("{process}/fd")).unwrap();
    let open: Vec<_> = files.filter_map(|file| fs::read_link(file.ok()?.path()).ok()).collect();
    let table = |name| fs::read_to_string(format!("{process}/net/{name}")).unwrap_or_default();
    let tables = table("tcp") + &table("tcp6");
    let rows = tables.lines().map(|line| line.split_whitespace().collect::<Vec<_>>());
    rows.filter(|row| row[3] == LISTENING && open.contains(&format!("socket:[{}]", row[9]).into()))
        .map(|row| row[1].to_owned())
        .collect()
}

/// Returns the number of files.
fn assert_private(path: &Path) -> usize {
    assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| assert_private(&entry.unwrap().path())).sum(),
        Err(_) => 1,
    }
}

#[test]
fn a_local_cluster_listens_on_loopback_only_and_keeps_its_keys_and_memory_private() {
    let cluster = Cluster::up("--block-time 2s");
    let nodes = cluster.nodes();
    for node in &nodes {
        await_ready(node);
        let listeners = listeners(node);
        assert!(!listeners.is_empty(), "{node}");
        assert!(listeners.iter().all(|it| it.starts_with(LOOPBACK)), "{node}: {listeners:?}");
        let about = |name| fs::read_to_string(format!("/proc/{}/{name}", node["pid"])).unwrap();
        let limits = about("limits").split_whitespace().collect::<Vec<_>>().join(" ");
        assert!(limits.contains("Max core file size 0 0"), "{limits}");
        assert_eq!(about("coredump_filter"), "00000000\n");
        let environment = fs::read(format!("/proc/{}/environ", node["pid"])).unwrap();
        let keeps_memory = String::from_utf8_lossy(&environment).contains("MIMALLOC_PURGE_DELAY");
        assert!(keeps_memory || node["role"] != "prover");
    }
    assert!(assert_private(&cluster.path("cluster/keys")) > 3 * nodes.len());

    let key = cluster.path("cluster/keys/gateway-0/unsealing.key");
    fs::set_permissions(key, PermissionsExt::from_mode(0o644)).unwrap();
    cluster.json("cluster restart gateway-0");
    let log = fs::read_to_string(cluster.path("cluster/gateway-0/node.log")).unwrap();
    assert!(log.contains("chmod 600"), "{log}");
}

#[test]
fn private_calls_need_the_right_certificate_and_public_ones_a_size_within_the_limit() {
    let cluster = Cluster::up("--block-time 2s");
    let dir = ClusterDir::open(&cluster.path("cluster")).unwrap();
    let (sequencers, ledgers) = (dir.urls(Role::Sequencer), dir.urls(Role::Ledger));
    block_on(async {
        for name in ["", "admin", "ledger-0", "sequencer-0", "gateway-0", "exchange-0", "prover-0"]
        {
            let identity = Identity::in_dir(&cluster.path("cluster/keys").join(name));
            let identity = Some(&identity).filter(|_| !name.is_empty());
            let mut proving =
                ProvingClient::new(veil_rpc::channel(&sequencers[0], identity).unwrap());
            let errors = [
                proving.fetch(Job::default()).await.err(),
                proving.deliver(Delivery::default()).await.err(),
                proving.check_in(Report::default()).await.err(),
            ];
            for error in errors {
                let denied = error.is_some_and(|error| error.message().contains("role prover"));
                assert_eq!(denied, name != "prover-0", "{name}");
            }

            let Some(identity) = identity else { continue };
            for replica in [&sequencers[0], &ledgers[0]] {
                let error = veil_replication::status_of(replica, identity).await.err();
                let may_ask = ["admin", "gateway-0"].contains(&name);
                assert!(!may_ask || !error.iter().any(|it| it.message().contains("role")));
                assert!(may_ask || error.is_some(), "{name}");
            }
            let overview = SequencerClient::new(&sequencers, identity).unwrap().overview().await;
            assert_eq!(overview.is_ok(), ["admin", "gateway-0"].contains(&name), "{name}");
        }

        let public = |role| veil_rpc::channel(&dir.urls(role)[0], None).unwrap();
        let huge = bytes::Bytes::from(vec![0; 3 << 20]);
        let lookup = LookupRequest { nullifiers: vec![huge.clone()], ..Default::default() };
        let submit = SubmitRequest { transactions: huge };
        for error in [
            GatewayClient::new(public(Role::Gateway)).lookup(lookup).await.unwrap_err(),
            LedgerClient::new(public(Role::Ledger)).submit(submit).await.unwrap_err(),
        ] {
            assert!(error.message().contains("the limit is"), "{error}");
        }
    });
}
