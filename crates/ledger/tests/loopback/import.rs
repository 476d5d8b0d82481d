use std::process::Command;
use std::time::Duration;

use veil_chain::Refusal;
use veil_chain::export::Writer;
use veil_ledger::{ImportError, Imported, Misfit};
use veil_rpc::Role;

use super::*;

impl Cluster {
    pub async fn stop_all(&mut self) {
        for replica in 0..3 {
            self.ledger.stop_replica(replica).await;
        }
    }

    /// Makes the folder `to` a copy of the folder `from`, or empties it.
    pub fn replace(&self, to: &str, from: Option<&str>) {
        let to = self.dir.path().join(to);
        let _ = std::fs::remove_dir_all(&to);
        if let Some(from) = from.map(|from| self.dir.path().join(from)) {
            assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
        }
    }

    async fn import(&self, blocks: &[Block]) -> Result<Imported, ImportError> {
        let mut writer = Writer::new(Vec::new(), &self.genesis).unwrap();
        blocks.iter().for_each(|block| writer.write(block).unwrap());
        veil_ledger::import(self.ledger.configs[0].clone(), &writer.finish().unwrap()[..]).await
    }

    /// Sends the `earlier` transactions, all of which must be below the floor, and returns that.
    pub async fn floor_that_ends(&self, earlier: &[Transaction]) -> u64 {
        let outcomes = self.client.commit(earlier, Until::Final).await.unwrap();
        let floor = self.client.first_nonce().await.unwrap();
        assert_eq!(outcomes, vec![Err(Refusal::NonceUsed { expected: floor }); earlier.len()]);
        floor
    }

    /// Orders replica 0 to trust its disk, until the answer is `wanted`.
    pub async fn trust_until(&self, wanted: impl Fn(Result<(), tonic::Status>) -> bool) {
        let (url, admin) = (&self.ledger.urls()[0], self.authority.identity(Role::Admin));
        while !wanted(veil_replication::trust_disk(url, &admin).await) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// A stopped cluster whose final blocks have a batch and payments that the folders `backup-N` lack.
async fn backed_up() -> (Cluster, Vec<Block>) {
    let mut cluster = Cluster::start();
    let ([a, b], inbox) = cluster.deposit().await;
    cluster.client.commit(&cluster.payments("ann", 20), Until::Included).await.unwrap();
    cluster.stop_all().await;
    for replica in 0..3 {
        cluster.replace(&format!("backup-{replica}"), Some(&format!("ledger-{replica}")));
        cluster.ledger.start_replica(replica);
    }
    let swap = cluster.rollup.owner.swap(&a, &b).0;
    let height = cluster.client.status().await.unwrap().finalized.height;
    let posted = testing::prove(&cluster.rollup.build(height, inbox, vec![swap]));
    cluster.commit(&testing::pieces(&cluster.chain, &posted, 100_000)).await;
    cluster.commit(&cluster.payments("bob", 30)).await;
    let blocks = cluster.audit().await;
    cluster.stop_all().await;
    (cluster, blocks)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_goes_on_from_an_export_whether_it_has_a_backup_or_nothing() {
    let (mut cluster, blocks) = backed_up().await;
    for backup in [Some("backup-0"), None] {
        cluster.replace("ledger-0", backup);
        let Imported { before, after, .. } = cluster.import(&blocks).await.unwrap();
        assert_eq!((before > 0, after as usize), (backup.is_some(), blocks.len()));
        let again = cluster.import(&blocks).await.unwrap();
        assert_eq!(again, Imported { before: after, after, is_changed: false, is_alone: false });

        cluster.replace("ledger-1", None);
        cluster.replace("ledger-2", Some("backup-2"));
        (0..3).for_each(|replica| cluster.ledger.start_replica(replica));
        let is_refused = |answer: Result<(), tonic::Status>| {
            answer.unwrap_err().message().contains("on an empty data directory")
        };
        cluster.trust_until(is_refused).await;
        cluster.ledger.stop_replica(2).await;
        cluster.replace("ledger-2", None);
        cluster.ledger.start_replica(2);
        cluster.trust_until(|answer| answer.is_ok()).await;
        // What was signed before the import is never taken (rule T7).
        let floor = cluster.floor_that_ends(&cluster.payments("cat", 5)).await;
        cluster.commit(&cluster.payments_from(floor, "cat", 5)).await;

        // An old disk that turns up later only catches up.
        cluster.replica(2).status().await.unwrap();
        cluster.ledger.stop_replica(1).await;
        cluster.replace("ledger-1", Some("backup-1"));
        cluster.ledger.start_replica(1);
        assert!(cluster.audit().await.starts_with(&blocks));
        assert_eq!(cluster.usdc("sink").await, 55);
        assert!(cluster.client.batch(0).await.unwrap().is_some());
        cluster.stop_all().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_import_that_is_forged_or_meets_other_final_blocks_changes_nothing() {
    let (mut cluster, blocks) = backed_up().await;
    (0..3).for_each(|n| cluster.replace(&format!("ledger-{n}"), Some(&format!("backup-{n}"))));
    let mut forged = blocks.clone();
    forged.last_mut().unwrap().header.bond += 1;
    let refusal = cluster.import(&forged).await.unwrap_err();
    assert!(matches!(refusal, ImportError::Misfit(Misfit::Invalid(..))), "{refusal}");

    (0..3).for_each(|replica| cluster.ledger.start_replica(replica));
    let floor = cluster.floor_that_ends(&cluster.payments("cat", 5)).await;
    cluster.commit(&cluster.payments_from(floor, "cat", 5)).await;
    assert!(cluster.import(&blocks).await.unwrap_err().to_string().contains("in use"));
    cluster.audit().await;
    assert_eq!(cluster.usdc("sink").await, 25);
    cluster.stop_all().await;
    let refusal = cluster.import(&blocks).await.unwrap_err();
    assert!(matches!(refusal, ImportError::Misfit(Misfit::Diverged(_))), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn t7_a_start_on_plain_copies_raises_the_floor_and_a_restart_with_memos_does_not() {
    let mut cluster = Cluster::start();
    cluster.commit(&cluster.payments("cat", 1)).await;
    let (mut floor, mut paid) = (0, 1);
    for (who, reboots) in [("ann", false), ("bob", true)] {
        cluster.stop_all().await;
        for replica in 0..3 {
            cluster.replace(&format!("copy-{replica}"), Some(&format!("ledger-{replica}")));
            cluster.ledger.start_replica(replica);
        }
        let sign = |nonce, call| Transaction::sign(&key(who), &cluster.chain, nonce, call);
        let to = key("sink").public();
        let transfer = [sign(floor + 1, Call::Transfer { to, asset: USDC, amount: 5 })];
        let [gas, funds] = [vec![], vec![(USDC, 5)]].map(|it| sign(floor, Call::Faucet(it)));
        cluster.commit(&[gas]).await;
        let refused = cluster.client.commit(&transfer, Until::Final).await.unwrap();
        assert!(matches!(&refused[..], [Err(refusal)] if refusal.is_lasting()), "{refused:?}");

        cluster.stop_all().await;
        for replica in 0..3 {
            cluster.replace(&format!("ledger-{replica}"), Some(&format!("copy-{replica}")));
            if reboots {
                cluster.replace(&format!("memory-of-ledger-{replica}"), None);
                std::fs::create_dir(cluster.dir.path().join(format!("memory-of-ledger-{replica}")))
                    .unwrap();
            }
            cluster.ledger.start_replica(replica);
        }
        let [transfer] = transfer;
        floor = cluster.floor_that_ends(&[funds, transfer]).await;
        cluster.commit(&cluster.payments_from(floor, who, 1)).await;
        paid += 1;
        assert_eq!(cluster.usdc("sink").await, paid);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_has_gone_back_does_not_stay_marked_as_an_old_copy() {
    let mut cluster = Cluster::start();
    cluster.commit(&cluster.payments("ann", 1)).await;
    cluster.stop_all().await;
    let marks = [0, 1, 2].map(|n| cluster.ledger.configs[n].replication.data_dir.join("gone-back"));
    marks.iter().for_each(|mark| std::fs::write(mark, []).unwrap());
    (0..3).for_each(|replica| cluster.ledger.start_replica(replica));
    let unmarked = async {
        while marks.iter().any(|mark| mark.exists()) {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), unmarked).await.expect("a mark has stayed");
}
