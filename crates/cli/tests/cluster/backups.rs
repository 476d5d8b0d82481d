//! The procedures of docs/backups.md.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use veil_disk::DataKey;
use veil_rpc::keyfile;

use crate::harness::{
    Cluster, ask, await_deposits, copy_dir, eventually, send_signal, stderr, success,
};
use crate::s3::S3;
use crate::shipping::{Process, copy_and_start};

const BACKUP: &str = "cluster backup --dir cluster --to backup";
const RESTORE: &str = "cluster restore --dir cluster --from backup";

fn entries(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

fn lose_data(cluster: &Cluster) {
    cluster.json("cluster down");
    for node in cluster.nodes() {
        fs::remove_dir_all(node["data_dir"].as_str().unwrap()).ok();
    }
}

#[track_caller]
fn assert_fails(cluster: &Cluster, line: &str, causes: &[&str]) {
    let output = cluster.run(line, "");
    let message = stderr(&output);
    assert!(!output.status.success(), "{line} succeeded");
    assert!(causes.iter().all(|cause| message.contains(cause)), "{line}: {message}");
}

/// A young chain would otherwise have only its log.
fn take_snapshots_every(cluster: &Cluster, bytes: u64) {
    cluster.json("cluster down");
    for folder in entries(&cluster.path("cluster")) {
        if let Ok(text) = fs::read_to_string(folder.join("node.toml")) {
            let often =
                text.replace("_every_bytes = 536870912", &format!("_every_bytes = {bytes}"));
            fs::write(folder.join("node.toml"), often).unwrap();
        }
    }
    cluster.json("cluster up --detach");
}

#[test]
fn a_cluster_that_has_only_its_keys_left_comes_back_with_every_receipt_and_no_order() {
    let cluster = Cluster::up_with("--sequencers 3 --exchange-members 1", "--block-time 1s");
    take_snapshots_every(&cluster, 100_000);
    let (rules, old_rules) = (cluster.path("cluster/keys/market-rules"), cluster.path("old-rules"));
    cluster.json("operator market BTC/USDC --halt");
    cluster.json("operator market BTC/USDC --resume");
    copy_dir(&rules, &old_rules);
    cluster.json("operator market BTC/USDC --halt");
    let following = cluster.spawn(&format!("{BACKUP} --follow --every 200ms --json"));
    let (alice, phrase) = cluster.trader("alice", "10 ETH 100 USDC 1 FEE");
    await_deposits(&[&alice]);
    alice.json("sell 5 ETH/USDC --price 100");
    alice.await_final();
    send_signal(following.id().into(), "TERM");
    let followed = following.wait_with_output().unwrap();
    let followed = success(&followed).unwrap_or_else(|| panic!("{}", stderr(&followed)));
    assert!(followed["final_height"].as_u64() > Some(0), "{followed}");

    // Only the sequencers have this one.
    eventually("a receipt", || alice.run_with_no_prover("withdraw 10 USDC"));
    let held = alice.holds();
    let last = cluster.json(BACKUP);
    assert!(last["new_bytes"].as_u64() < last["total_bytes"].as_u64(), "{last}");

    lose_data(&cluster);
    assert_fails(&cluster, "cluster up --detach", &["every ledger replica's data", "is empty"]);
    lose_data(&cluster);
    // Without these marks, the empty nodes begin the chain again.
    for replica in (0..3).flat_map(|n| [format!("ledger-{n}"), format!("sequencer-{n}")]) {
        fs::remove_file(cluster.path(&format!("cluster/{replica}/founded"))).unwrap();
    }
    cluster.run("cluster up --detach", "");
    assert_fails(&cluster, BACKUP, &["left as it is"]);
    lose_data(&cluster);
    for path in entries(&cluster.path("cluster")).iter().filter(|path| !path.ends_with("keys")) {
        fs::remove_dir_all(path).or_else(|_| fs::remove_file(path)).unwrap();
    }
    copy_dir(&old_rules, &rules);
    for path in entries(&cluster.path("backup")) {
        let (sound, name) = (fs::read(&path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        assert!(!sound.windows(9).any(|bytes| bytes == b"sequencer"), "{name} is readable");
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        fs::write(&path, flipped).unwrap();
        assert_fails(&cluster, &format!("{RESTORE} --yes"), &[name, "is damaged"]);
        fs::remove_file(&path).unwrap();
        let named = if name.starts_with("piece") { name } else { "manifest" };
        assert_fails(&cluster, &format!("{RESTORE} --yes"), &[named]);
        fs::write(&path, sound).unwrap();
    }
    assert_fails(&cluster, RESTORE, &["gives up", "Every open order ends", "add --yes"]);
    assert_eq!(entries(&cluster.path("cluster")), [cluster.path("cluster/keys")]);

    let mut interrupted = cluster.spawn(&format!("{RESTORE} --yes"));
    while !cluster.path("cluster/sequencer-0/data/raft").exists() {
        assert_eq!(interrupted.try_wait().unwrap(), None);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    interrupted.kill().and_then(|()| interrupted.wait()).unwrap();
    assert_eq!(cluster.json(&format!("{RESTORE} --yes"))["status"]["accepting"], true);

    assert_eq!(cluster.json("operator market BTC/USDC")["halted"], true);
    let (alice, _) = cluster.restore("alice-again", &phrase);
    alice.await_final();
    assert_eq!(alice.holds(), held);
    assert_eq!(alice.json("orders")["orders"], json!([]));
    alice.json("withdraw 10 ETH");
    assert_eq!(cluster.json("audit")["valid"], true);
    cluster.json(BACKUP);
    assert_fails(&cluster, &format!("{RESTORE} --yes"), &["is whole", "are running"]);
    cluster.json("cluster down");
    assert_fails(&cluster, &format!("{RESTORE} --yes"), &["still has data"]);
}

#[test]
fn a_later_backup_keeps_what_is_sound_and_mends_what_is_not() {
    let cluster = Cluster::up("--block-time 1s");
    let pieces = || {
        let mut pieces = entries(&cluster.path("backup"));
        pieces.retain(|path| path.to_str().unwrap().contains("/piece-"));
        pieces
    };
    cluster.json(BACKUP);
    let first = pieces();
    cluster.json(BACKUP);
    assert!(first.iter().all(|piece| piece.exists()));

    fs::remove_file(&first[0]).unwrap();
    cluster.json(BACKUP);
    assert_fails(&cluster, RESTORE, &["is whole"]);
    for piece in pieces() {
        fs::write(&piece, vec![0; fs::read(&piece).unwrap().len()]).unwrap();
    }
    cluster.json(&format!("{BACKUP} --check"));
    assert_fails(&cluster, RESTORE, &["is whole"]);
    // A link to a folder gives an I/O error when it is read.
    let unreadable = pieces().remove(0);
    fs::remove_file(&unreadable).unwrap();
    std::os::unix::fs::symlink(".", &unreadable).unwrap();
    cluster.json(&format!("{BACKUP} --check"));
    assert_fails(&cluster, RESTORE, &["is whole"]);
    let manifest =
        entries(&cluster.path("backup")).into_iter().find(|path| !pieces().contains(path));
    let (manifest, held) = (manifest.unwrap(), pieces());
    let sound = fs::read(&manifest).unwrap();
    fs::write(&manifest, "damaged").unwrap();
    assert_fails(&cluster, BACKUP, &["manifest-", "is damaged", "another place"]);
    assert_eq!(pieces(), held);
    fs::write(&manifest, sound).unwrap();
    fs::rename(cluster.path("backup"), cluster.path("unmounted")).unwrap();
    assert_fails(&cluster, BACKUP, &["no longer has the backup", "backup-place-"]);
    fs::rename(cluster.path("unmounted"), cluster.path("backup")).unwrap();
    cluster.json(BACKUP);
    assert_fails(&cluster, RESTORE, &["is whole"]);

    let following = cluster.spawn(&format!("{BACKUP} --follow --every 0s"));
    let following = Process("backup".into(), following);
    (0..30).for_each(|_| assert_fails(&cluster, RESTORE, &["is whole"]));
    drop(following);
    for rival in Vec::from_iter((0..6).map(|_| cluster.spawn(BACKUP))) {
        rival.wait_with_output().unwrap();
    }
    assert_fails(&cluster, RESTORE, &["is whole"]);

    let key = |name: &str| cluster.path(&format!("cluster/keys/{name}.key"));
    fs::copy(key("operator"), key("receipt")).unwrap();
    assert_fails(&cluster, RESTORE, &["receipt.key lacks the key"]);
    fs::copy(key("operator"), key("data")).unwrap();
    assert_fails(&cluster, BACKUP, &["a data key that this cluster's directory lacks"]);
}

fn data_key(cluster: &Cluster) -> DataKey {
    DataKey::new(*keyfile::read(&cluster.path("cluster/keys/data.key")).unwrap())
}

/// The plain bytes of one of a backup's objects.
fn opened(cluster: &Cluster, object: &Path) -> Vec<u8> {
    let name = object.file_name().unwrap().as_encoded_bytes();
    data_key(cluster).open(name, &fs::read(object).unwrap()).unwrap()
}

#[test]
fn a_data_key_forges_no_backup_and_a_name_confirms_no_guess() {
    let cluster = Cluster::up("--block-time 1s");
    cluster.json(BACKUP);
    for path in entries(&cluster.path("backup")) {
        let name = path.file_name().unwrap().to_str().unwrap();
        assert!(!name.contains(&blake3::hash(&opened(&cluster, &path)).to_hex()[..16]), "{name}");
    }

    // The byte after the version belongs to the backup's time.
    let (key, real) = (data_key(&cluster), opened(&cluster, &cluster.path("backup/manifest-1")));
    let mut forged = real.clone();
    forged[1] ^= 1;
    for plain in [forged, real] {
        fs::write(cluster.path("backup/manifest-2"), key.seal(b"manifest-2", &plain)).unwrap();
        assert_fails(&cluster, RESTORE, &["manifest-2", "may be forged"]);
        assert_fails(&cluster, BACKUP, &["manifest-2", "may be forged"]);
    }
}

#[test]
fn damage_that_a_replica_has_not_noticed_replaces_no_backup() {
    let cluster = Cluster::up("--block-time 1s");
    cluster.json(BACKUP);
    take_snapshots_every(&cluster, 1000);
    let files = [0, 1, 2].map(|replica| {
        let path = cluster.path(&format!("cluster/ledger-{replica}/data/archive/blocks-v1.data"));
        fs::File::options().read(true).write(true).open(path).unwrap()
    });
    let mut sound = [0; 100];
    for file in &files {
        eventually("a final block", || file.read_exact_at(&mut sound, 0).ok());
    }
    // Each try starts from the backup that has no archived blocks yet.
    let back_up = || {
        fs::remove_dir_all(cluster.path("trial")).ok();
        copy_dir(&cluster.path("backup"), &cluster.path("trial"));
        cluster.run("cluster backup --dir cluster --to trial", "")
    };
    files.iter().for_each(|file| file.write_all_at(&[!sound[20]], 20).unwrap());
    let refusal = "blocks-v1.index is damaged, so the backup was left as it is";
    eventually("a snapshot with the damage", || stderr(&back_up()).contains(refusal).then_some(()));
    let first = eventually("a backup in a new place", || {
        let output = cluster.run("cluster backup --dir cluster --to new", "");
        output.status.success().then(|| stderr(&output))
    });
    assert!(first.contains("no replica has a sound copy"), "{first}");

    files[2].write_all_at(&sound, 0).unwrap();
    eventually("a backup of the mended file", || back_up().status.success().then_some(()));
    let trial = entries(&cluster.path("trial"));
    assert!(trial.iter().any(|object| opened(&cluster, object).starts_with(&sound)));
}

#[test]
fn a_cluster_comes_back_from_s3_on_other_machines_with_the_later_blocks_of_an_export() {
    let cluster = Cluster::up("--block-time 1s");
    let s3 = S3::start(&cluster.path("s3"));
    let with_s3 = |line: &str| -> Value {
        let mut command = cluster.command(&format!("{line} --json"));
        s3.introduce_to(&mut command);
        let output = command.output().unwrap();
        success(&output).unwrap_or_else(|| panic!("{line}: {}", stderr(&output)))
    };
    let (alice, _) = cluster.trader("alice", "10 ETH 100 USDC 1 FEE");
    with_s3("cluster backup --to s3://backups/venue");
    await_deposits(&[&alice]);
    let saved = with_s3("cluster backup --to s3://backups/venue");
    alice.json("withdraw 10 USDC");
    alice.await_final();
    let held = alice.holds();
    let exported = cluster.json("ledger export --out chain.bin");
    assert!(exported["blocks"].as_u64() > saved["final_height"].as_u64());
    lose_data(&cluster);

    let network = format!("127.{}.{}", rand::random_range(1..255), rand::random::<u8>());
    let roles = ["ledger"; 3].into_iter().chain(["sequencer"; 3]);
    let hosts = roles.chain(["gateway", "exchange", "prover"]).zip(1..);
    let hosts = String::from_iter(hosts.map(|(role, host)| format!("{role} {network}.{host}\n")));
    fs::write(cluster.path("hosts"), hosts).unwrap();
    let restore =
        "cluster restore --from s3://backups/venue --hosts hosts --export chain.bin --yes";
    let written = with_s3(restore);
    let names = written["nodes"].as_array().unwrap().iter().map(|node| &node["name"]);
    let _running =
        Vec::from_iter(names.map(|name| copy_and_start(&cluster, name.as_str().unwrap())));
    eventually("the nodes", || cluster.nodes().iter().all(|node| node["up"] == true).then_some(()));
    assert_fails(&cluster, &format!("{BACKUP} --follow"), &["restore has not finished"]);
    assert_eq!(with_s3(restore)["status"]["trading"], true);

    // This folder has seen the export's last blocks, so it works on only because none was lost.
    assert_eq!(alice.holds(), held);
    alice.json("sell 5 ETH/USDC --price 100");
    alice.json("withdraw 10 USDC");
    alice.await_final();
    assert_eq!(cluster.json("audit")["valid"], true);
}

#[test]
fn one_builder_that_saw_later_final_blocks_keeps_a_cluster_that_went_back_from_trading() {
    let cluster = Cluster::up("--block-time 500ms --builders 2");
    cluster.json("cluster down");
    copy_dir(&cluster.path("cluster"), &cluster.path("copy"));
    cluster.json("cluster up --detach");
    // This is in a final block, and in no batch.
    cluster.json("ledger fund 1");
    let seen = || fs::read(cluster.path("cluster/builder-0/data/final-batches/final-block"));
    let funded_at = cluster.json("ledger status")["final_height"].as_u64().unwrap();
    eventually("the builder to see it", || {
        let height = u32::from_le_bytes(*seen().ok()?.first_chunk()?);
        (u64::from(height) >= funded_at).then_some(())
    });
    cluster.json("cluster down");
    let replicas = ["ledger-0", "ledger-1", "ledger-2", "sequencer-0"];
    for name in replicas.into_iter().chain(["builder-1", "gateway-0", "gateway-1"]) {
        let data = cluster.path(&format!("cluster/{name}/data"));
        fs::remove_dir_all(&data).unwrap();
        copy_dir(&cluster.path(&format!("copy/{name}/data")), &data);
    }
    cluster.run("cluster up --detach", "");
    eventually("the refusal", || {
        let status = cluster.json("cluster status");
        status["refusing"].as_str()?.contains("lost final blocks").then_some(())
    });

    cluster.json("cluster stop builder-0");
    fs::remove_dir_all(cluster.path("cluster/builder-0/data")).unwrap();
    eventually("trading", || success(&cluster.run("cluster up --detach --json", "")));
}

#[test]
fn a_backup_follows_groups_that_grow_and_shrink_under_load_and_restores_them() {
    let cluster = Cluster::up_with("--sequencers 1 --exchanges 0", "--block-time 1s");
    let (port, _claim) = veil_rpc::free_ports().next().unwrap();
    let follow = format!("{BACKUP} --follow --monitor 127.0.0.1:{port}");
    let following = Process("backup".into(), cluster.spawn(&follow));
    let claims = Vec::from_iter(veil_rpc::free_ports().take(3));
    let hosts = claims.iter().map(|(port, _)| format!("sequencer 127.0.0.1:{port}\n"));
    fs::write(cluster.path("hosts"), String::from_iter(hosts)).unwrap();
    let load = cluster.spawn("load --out out --rate 5 --traders 30 --seconds 600");
    let load = Process("load".into(), load);
    eventually("the first trade", || cluster.path("out/started").exists().then_some(()));
    cluster.json("cluster add --hosts hosts");
    cluster.json("cluster up --detach");
    cluster.json("cluster remove sequencer-0");

    let settled = cluster.json("ledger status")["final_height"].as_u64().unwrap();
    eventually("the backup to follow", || {
        let said = stderr(&cluster.run(RESTORE, ""));
        let height = said.split_once(" final blocks,")?.0.rsplit(' ').next()?;
        (height.parse::<u64>().unwrap() > settled).then_some(())
    });
    let follower = json!({ "monitor": format!("127.0.0.1:{port}") });
    let (_, metrics) = eventually("its metrics", || ask(&follower, "/metrics"));
    assert!(metrics.contains("\nveil_backup_age_seconds "), "{metrics}");
    drop((following, load));
    lose_data(&cluster);
    let restored = cluster.json(&format!("{RESTORE} --yes"));
    assert!(restored["final_height"].as_u64() > Some(settled), "{restored}");
    // A rebuild would have given up the receipts that were on their way.
    assert!(!cluster.path("cluster/sequencer-1/data/raft/era").exists());
    let audit = cluster.json("audit");
    assert!(audit["valid"] == true && audit["actions"].as_u64() > Some(0), "{audit}");
}
