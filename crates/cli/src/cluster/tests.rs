//! What the folders of a cluster on many machines hold.

use veil_api::custody::KeyKind;
use veil_protocol::{Charter, SigningKey};
use veil_rpc::keyfile;

use super::*;
use crate::node::succession::Predecessors;

const HOSTS: &str = "ledger 127.0.0.1\nsequencer 127.0.0.1\nsequencer 127.0.0.2\n\
                     sequencer 127.0.0.3\ngateway 127.0.0.1\nprover 127.0.0.1\n";

fn hosts_file(dir: &Path, text: &str) -> PathBuf {
    std::fs::write(dir.join("hosts"), text).unwrap();
    dir.join("hosts")
}

fn new_cluster(dir: &Path) -> ClusterDir {
    init(&hosts_file(dir, HOSTS), &dir.join("cluster"), &ChainOptions::default()).unwrap()
}

#[tokio::test]
async fn a_trader_who_asks_for_the_status_is_sent_to_the_page() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = new_cluster(dir.path());
    std::fs::copy(cluster.path().join("cluster.toml"), dir.path().join("cluster.toml")).unwrap();
    let error = Status::of(&ClusterDir::open(dir.path()).unwrap()).await.err().unwrap();
    let page = cluster.with_role(Role::Gateway).next().unwrap().monitor_url();
    assert!(error.to_string().ends_with(&page), "{error}");
}

#[test]
fn an_unlisted_folder_is_written_again_unless_it_holds_data() {
    let dir = tempfile::tempdir().unwrap();
    let (before, hosts) = (new_cluster(dir.path()), hosts_file(dir.path(), "exchange 127.0.0.4"));
    let add_again = || add(&mut before.clone(), &hosts);
    add_again().unwrap();
    let data = before.data_dir(&add_again().unwrap()[0]).join("book");
    std::fs::write(&data, "orders").unwrap();
    assert!(add_again().is_err_and(|error| error.to_string().contains("holds the data")));
    assert!(data.exists());
}

#[test]
fn a_repeated_add_makes_no_more_replicas_if_its_lines_were_sorted() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    for hosts in ["ledger 127.0.0.5\nledger 127.0.0.4", "ledger 127.0.0.4\nledger 127.0.0.5"] {
        add(&mut cluster, &hosts_file(dir.path(), hosts)).unwrap();
        assert_eq!(cluster.with_role(Role::Ledger).count(), 3);
    }
}

#[test]
fn a_change_that_no_sequencer_has_seen_passes_only_the_revision_that_it_was_made_from() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    let own = cluster.directory().unwrap();
    cluster.may_be_outdated = true;
    add(&mut cluster, &hosts_file(dir.path(), "exchange 127.0.0.4")).unwrap();
    assert_eq!(cluster.directory().unwrap().revision, own.revision + 1);
    let rival = veil_market::Directory { revision: own.revision + 1, ..own.clone() };
    cluster.adopt_directory(own).unwrap();
    assert!(cluster.adopt_directory(rival).is_err_and(|it| it.to_string().contains("latest copy")));
}

#[test]
fn the_copy_with_more_unseen_changes_does_not_replace_those_of_another() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    cluster.may_be_outdated = true;
    let mut past = Vec::new();
    for line in ["exchange 127.0.0.4", "exchange 127.0.0.5"] {
        past.push(cluster.directory().unwrap());
        add(&mut cluster, &hosts_file(dir.path(), line)).unwrap();
    }
    let rival = veil_market::Directory { revision: past[1].revision, ..past[0].clone() };
    assert!(cluster.adopt_directory(rival).is_err_and(|it| it.to_string().contains("latest copy")));
    past.into_iter().for_each(|logged| cluster.adopt_directory(logged).unwrap());
}

#[test]
fn after_an_unfinished_rotation_urls_keep_their_authority_and_no_certificate_is_overlooked() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    let in_force = cluster.urls(Role::Ledger)[0].authority();
    keyfile::add(&cluster.authority_key_path(), &[7; 32], true).unwrap();
    let added = add(&mut cluster, &hosts_file(dir.path(), "exchange 127.0.0.4")).unwrap();
    assert_eq!(added[0].url.as_ref().unwrap().authority(), in_force);

    let (node, charter) = (&added[0], Charter::at_genesis(&cluster.genesis().unwrap()));
    assert!(cluster.fingerprints(node, &charter).is_err(), "the rotation left no record");
    let present = cluster.fingerprint(node).unwrap();
    for certificate in [[1; 32], present, [2; 32]] {
        cluster.record_certificate(node, &certificate).unwrap();
    }
    assert_eq!(cluster.fingerprints(node, &charter).unwrap(), [[1; 32], [2; 32], present]);
}

/// Only folders are written, so these addresses, which are for documentation, are never called.
fn cluster_on(dir: &Path, other_hosts: [u8; 2]) -> ClusterDir {
    let [a, b] = other_hosts;
    let text = format!(
        "ledger 192.0.2.1\nsequencer 192.0.2.1\nsequencer 192.0.2.2\nsequencer 192.0.2.3\n\
         gateway 192.0.2.{a}\nprover 192.0.2.{b}\n"
    );
    init(&hosts_file(dir, &text), &dir.join("cluster"), &ChainOptions::default()).unwrap()
}

#[test]
fn with_no_builder_line_builders_go_where_no_sequencer_runs() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_on(dir.path(), [4, 5]);
    let holders = |kind| {
        let nodes = cluster.nodes().iter().filter(|it| cluster.node_key_path(it, kind).is_ok());
        Vec::from_iter(nodes.map(|node| node.url.as_ref().unwrap().address()))
    };
    assert_eq!(holders(KeyKind::Operator), ["192.0.2.5:7100", "192.0.2.4:7101"]);
    assert_eq!(holders(KeyKind::Receipt), ["192.0.2.1:7101", "192.0.2.2:7100", "192.0.2.3:7100"]);
    assert!(cluster.sharing_keys().unwrap().is_empty());
}

/// An open bug: every machine has a sequencer, and one of them must also post.
#[test]
#[should_panic(expected = "hold both keys")]
fn none_of_three_machines_holds_both_keys_that_settle_a_batch() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_on(dir.path(), [1, 2]);
    let sharing = cluster.sharing_keys().unwrap();
    assert!(sharing.is_empty(), "{sharing:?} hold both keys");
}

#[tokio::test]
async fn a_moved_replica_gets_a_new_certificate_and_the_revocations_of_all_its_earlier_ones() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    let keys = async |_: &ClusterDir| Ok([1, 2].map(|it| SigningKey::from_bytes(&[it; 32])));
    let mut had = vec![cluster.fingerprint(cluster.node("sequencer-1").unwrap()).unwrap()];
    for host in ["127.0.0.4", "127.0.0.5", "127.0.0.5"] {
        let moves = [("sequencer-1", host)];
        let moving = replace::replace(&mut cluster, Path::new("veil"), &moves, &[], keys);
        let node = moving.await.unwrap().remove(0);
        let (identity, new) =
            (cluster.identity(&node).unwrap(), cluster.fingerprint(&node).unwrap());
        assert!(!had.contains(&new), "the old machine has the same certificate");
        assert_eq!(Vec::from_iter(Predecessors::read(&identity).unwrap().fingerprints()), had);
        had.push(new);
        assert_eq!(cluster.certificates(&node).unwrap(), had);
    }
}
