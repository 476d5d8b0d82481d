//! The archive on several disks.
#![cfg(target_os = "linux")]

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use veil_ledger::ColdStorage;

use super::*;

impl Cluster {
    /// Restarts each replica in turn with another disk for all of its archive.
    async fn add_disk(&mut self, name: &str) -> PathBuf {
        let dir = self.dir.path().join(name);
        fs::create_dir(&dir).unwrap();
        for replica in 0..3 {
            self.ledger.stop_replica(replica).await;
            self.ledger.configs[replica].cold =
                ColdStorage { dirs: vec![dir.clone()], keep_mib: 0 };
            self.ledger.start_replica(replica);
            self.replica(replica).status().await.unwrap();
        }
        dir
    }

    /// Whether all but the last part of the transactions has left the archive's own disk.
    fn has_moved(&self, replica: usize) -> bool {
        let path = self.ledger.configs[replica].archive_dir.join("transactions-v1.data");
        fs::metadata(path).is_ok_and(|file| file.len() > 400_000 && file.blocks() * 512 < 100_000)
    }
}

async fn until(is_done: impl Fn() -> bool) {
    let poll = async {
        while !is_done() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn history_stays_whole_while_it_moves_from_disk_to_disk_and_to_an_empty_replica() {
    let mut cluster = Cluster::start();
    cluster.commit(&cluster.payments("ann", 2000)).await;
    let first = cluster.add_disk("first").await;
    cluster.commit(&cluster.payments("bob", 2000)).await;
    until(|| (0..3).all(|replica| cluster.has_moved(replica))).await;

    let second = cluster.add_disk("second").await;
    let has_only_its_mark =
        |replica| fs::read_dir(first.join(format!("ledger-{replica}"))).unwrap().count() == 1;
    until(|| (0..3).all(has_only_its_mark)).await;

    cluster.ledger.stop_replica(0).await;
    let config = &cluster.ledger.configs[0];
    for dir in [&config.archive_dir, &config.replication.data_dir, &second.join("ledger-0")] {
        fs::remove_dir_all(dir).unwrap();
    }
    cluster.commit(&cluster.payments("cat", 500)).await;
    cluster.ledger.start_replica(0);
    until(|| cluster.has_moved(0)).await;
    assert_eq!(cluster.usdc("sink").await, 4500);
    cluster.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_stopped_moves_no_more_parts() {
    let mut cluster = Cluster::start();
    let large = |nonce| {
        let call = Call::Faucet(vec![(USDC, 1); 100_000]);
        Transaction::sign(&key("ann"), &cluster.chain, nonce, call)
    };
    cluster.commit(&Vec::from_iter((0..30).map(large))).await;
    // The usual folder may be in memory, where the move would be over before the stop.
    let slow = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = slow.path().to_owned();
    // A replica that has no caller stops at once.
    cluster.stop_all().await;
    cluster.ledger.configs[0].cold = ColdStorage { dirs: vec![disk.clone()], keep_mib: 0 };
    cluster.ledger.start_replica(0);
    let files = || fs::read_dir(disk.join("ledger-0")).map_or(0, Iterator::count);
    while files() < 3 {
        tokio::task::yield_now().await;
    }
    cluster.ledger.stop_replica(0).await;
    let at_stop = files();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(files(), at_stop);
}

/// A cluster whose history has left every replica's own disk, the disk that it is on, and its blocks.
async fn cooled() -> (Cluster, PathBuf, Vec<Block>) {
    let mut cluster = Cluster::start();
    let disk = cluster.add_disk("cold").await;
    cluster.commit(&cluster.payments("ann", 4000)).await;
    until(|| (0..3).all(|replica| cluster.has_moved(replica))).await;
    let height = cluster.client.status().await.unwrap().head.height;
    cluster.wait_for(|status| status.finalized.height > height).await;
    let blocks = cluster.audit().await;
    // A part that one replica has yet to move could still be fetched from it.
    let parts = |replica| fs::read_dir(disk.join(format!("ledger-{replica}"))).unwrap().count();
    until(|| (1..3).all(|replica| parts(replica) == parts(0))).await;
    (cluster, disk, blocks)
}

async fn assert_reads(cluster: &Cluster, replica: usize, blocks: &[Block]) {
    assert!(cluster.replica(replica).blocks(1).try_collect::<Vec<_>>().await.unwrap() == blocks);
}

/// Waits until `/ready` gives an answer with `text` in it.
async fn until_ready_says(monitor: SocketAddr, text: &str) {
    let ask = async || veil_monitor::fetch(&monitor.to_string(), "/ready", None).await;
    let poll = async {
        while !ask().await.is_ok_and(|reply| reply.text.starts_with(text)) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_part_is_mended_and_a_disk_that_is_replaced_by_an_empty_one_is_filled_again() {
    let (cluster, disk, blocks) = cooled().await;
    let part = disk.join("ledger-0/transactions-v1.data.65536");
    let sound = fs::read(&part).unwrap();
    fs::write(&part, [&sound[..999], &[!sound[999]], &sound[1000..]].concat()).unwrap();
    let damaged = cluster.replica(0).with_patience(Duration::ZERO);
    assert!(damaged.blocks(1).try_collect::<Vec<_>>().await.is_err());
    assert_reads(&cluster, 0, &blocks).await;
    assert!(fs::read(&part).unwrap() == sound);

    fs::remove_dir_all(disk.join("ledger-0")).unwrap();
    assert!(cluster.client.blocks(1).try_collect::<Vec<_>>().await.unwrap() == blocks);
    until(|| part.exists()).await;
    assert_reads(&cluster, 0, &blocks).await;
    assert!(fs::read(part).unwrap() == sound);
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_whose_disk_is_not_mounted_are_not_ready_and_write_nothing_in_its_place() {
    let (mut cluster, disk, blocks) = cooled().await;
    let monitor = veil_testkit::free_address();
    cluster.ledger.stop_replica(0).await;
    cluster.ledger.configs[0].monitor = Some(veil_monitor::Config::new(monitor));
    cluster.ledger.start_replica(0);
    until_ready_says(monitor, "ready").await;

    let unmounted = disk.with_extension("away");
    fs::rename(&disk, &unmounted).and_then(|()| fs::create_dir(&disk)).unwrap();
    until_ready_says(monitor, "part of the archive cannot be read").await;
    fs::remove_dir(&disk).and_then(|()| fs::rename(unmounted, &disk)).unwrap();
    until_ready_says(monitor, "ready").await;
    assert_reads(&cluster, 0, &blocks).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_of_0_3_0_opens_with_its_disk_at_a_new_path_and_no_other_chain_can_use_that() {
    let (mut cluster, disk, blocks) = cooled().await;
    let moved = disk.with_extension("new");
    for replica in 0..3 {
        cluster.ledger.stop_replica(replica).await;
        let config = &mut cluster.ledger.configs[replica];
        config.cold.dirs = vec![moved.clone()];
        let cold = disk.join(format!("ledger-{replica}"));
        for dir in [&config.archive_dir, &config.replication.data_dir, &cold] {
            fs::remove_file(dir.join(".owner")).unwrap();
        }
    }
    fs::rename(&disk, &moved).unwrap();

    let (dir, mut genesis) = (tempfile::tempdir().unwrap(), testing::genesis());
    genesis.ledger.bond += 1;
    let mut other = TestLedger::stopped(dir.path(), &TestAuthority::new(dir.path()), &genesis, 1);
    other.configs[0].cold.dirs = vec![moved];
    let refusal = async || {
        veil_ledger::run(other.configs[0].clone(), Default::default())
            .await
            .unwrap_err()
            .to_string()
    };
    let unmarked = refusal().await;
    assert!(unmarked.contains("parts of another archive"), "{unmarked}");
    (0..3).for_each(|replica| cluster.ledger.start_replica(replica));
    for replica in 0..3 {
        assert_reads(&cluster, replica, &blocks).await;
    }
    assert!(refusal().await.contains(&format!("ledger 0 of chain {}", cluster.chain)));
}

/// A stopped cluster in which `who` has paid so often that an index is moved too, and its cold disk.
async fn cooled_with_index(who: &str) -> (Cluster, PathBuf) {
    let mut cluster = Cluster::start();
    let disk = cluster.add_disk("cold").await;
    cluster.commit(&cluster.payments(who, 4200)).await;
    let has_index =
        |replica| disk.join(format!("ledger-{replica}/transactions-v1.index.0")).exists();
    until(|| (0..3).all(|replica| cluster.has_moved(replica) && has_index(replica))).await;
    cluster.stop_all().await;
    (cluster, disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_of_a_given_up_history_hold_up_no_move_and_stop_a_replica_that_links_to_them() {
    let (_given_up, old_disk) = cooled_with_index("ann").await;
    let (mut cluster, disk) = cooled_with_index("bob").await;
    let put_old_parts = |replica: usize| {
        for part in fs::read_dir(old_disk.join("ledger-0")).unwrap().map(Result::unwrap) {
            if part.file_name().to_string_lossy().starts_with("transactions") {
                let own = disk.join(format!("ledger-{replica}")).join(part.file_name());
                fs::copy(part.path(), own).unwrap();
            }
        }
    };
    (1..3).for_each(|replica| cluster.replace(&format!("ledger-{replica}"), None));
    put_old_parts(2);
    (0..3).for_each(|replica| cluster.ledger.start_replica(replica));
    cluster.trust_until(|answer| answer.is_ok()).await;
    let index_of = |replica: usize| {
        cluster.ledger.configs[replica].archive_dir.join("moved/transactions-v1.index.0")
    };
    until(|| (1..3).all(|replica| cluster.has_moved(replica) && index_of(replica).exists())).await;
    let sound = cluster.ledger.configs[0].archive_dir.join("history-checked");
    until(|| sound.exists()).await;
    cluster.audit().await;

    cluster.ledger.stop_replica(1).await;
    put_old_parts(1);
    let _ = fs::remove_file(cluster.ledger.configs[1].archive_dir.join("history-checked"));
    for _start in 0..2 {
        let run = veil_ledger::run(cluster.ledger.configs[1].clone(), Default::default());
        let ended = tokio::time::timeout(Duration::from_secs(120), run).await;
        assert!(matches!(ended, Ok(Err(veil_ledger::Error::MixedArchive))), "{ended:?}");
    }
}
