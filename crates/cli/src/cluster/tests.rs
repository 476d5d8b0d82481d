//! What the folders of a cluster on many machines hold.

use veil_api::custody::KeyKind;
use veil_protocol::Charter;
use veil_rpc::keyfile;

use super::*;

const HOSTS: &str = "ledger 127.0.0.1\nsequencer 127.0.0.1\nsequencer 127.0.0.2\n\
                     sequencer 127.0.0.3\ngateway 127.0.0.1\nprover 127.0.0.1\n";

fn hosts_file(dir: &Path, text: &str) -> PathBuf {
    std::fs::write(dir.join("hosts"), text).unwrap();
    dir.join("hosts")
}

fn new_cluster(dir: &Path) -> ClusterDir {
    init(&hosts_file(dir, HOSTS), &dir.join("cluster"), &ChainOptions::default()).unwrap()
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

/// An open bug: with no builder lines, each sequencer runs a builder inside.
#[test]
#[should_panic(expected = "holds both keys")]
fn no_machine_holds_both_keys_that_settle_a_batch() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = new_cluster(dir.path());
    for node in cluster.nodes() {
        let holds = |kind| cluster.node_key_path(node, kind).is_ok();
        let both = holds(KeyKind::Operator) && holds(KeyKind::Receipt);
        assert!(!both, "{} holds both keys", node.name);
    }
}

/// An open bug: only `rotate-key authority` voids the copy on the old machine.
#[tokio::test]
#[should_panic(expected = "the old machine has the same certificate")]
async fn a_moved_replica_leaves_no_working_certificate_behind() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = new_cluster(dir.path());
    let old = cluster.fingerprint(cluster.node("sequencer-1").unwrap()).unwrap();
    let moved = replace::replace(&mut cluster, Path::new("veil"), "sequencer-1", "127.0.0.4").await;
    let new = cluster.fingerprint(&moved.unwrap()).unwrap();
    assert!(new != old, "the old machine has the same certificate");
}
