//! The archive on several disks.
#![cfg(target_os = "linux")]

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use veil_ledger::ColdStorage;

use super::*;

impl Cluster {
    /// Restarts each replica in turn with another disk for all of its archive.
    async fn add_disk(&mut self, name: &str) -> PathBuf {
        let dir = self._dir.path().join(name);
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
    let is_empty =
        |replica| fs::read_dir(first.join(format!("ledger-{replica}"))).unwrap().count() == 0;
    until(|| (0..3).all(is_empty)).await;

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
async fn a_moved_part_that_is_lost_is_read_past_and_then_mended() {
    let mut cluster = Cluster::start();
    let disk = cluster.add_disk("cold").await;
    cluster.commit(&cluster.payments("ann", 4000)).await;
    until(|| cluster.has_moved(0)).await;
    let blocks = cluster.audit().await;
    let part = disk.join("ledger-0/transactions-v1.data.65536");
    let sound = fs::read(&part).unwrap();
    fs::remove_file(&part).unwrap();

    let damaged = cluster.replica(0).with_patience(Duration::ZERO);
    assert!(damaged.blocks(1).try_collect::<Vec<_>>().await.is_err());
    for client in [cluster.ledger.client(), cluster.replica(0)] {
        assert!(client.blocks(1).try_collect::<Vec<_>>().await.unwrap() == blocks);
    }
    assert!(fs::read(part).unwrap() == sound);
}
