use std::os::unix::fs::FileExt;
use std::time::Duration;

use veil_api::ledger::{LedgerError, Progress};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn history_outcomes_and_the_pool_survive_a_restart_of_every_replica() {
    let mut cluster = Cluster::start();
    let ([a, b], inbox) = cluster.deposit().await;
    let swap = cluster.rollup.owner.swap(&a, &b).0;
    let height = cluster.client.status().await.unwrap().finalized.height;
    let posted = testing::prove(&cluster.rollup.build(height, inbox, vec![swap]));
    cluster.commit(&testing::pieces(&cluster.chain, &posted, 100_000)).await;
    let (paid, unfinal, waiting) =
        ["ann", "bob", "cat"].map(|who| cluster.payments(who, 200)).into();
    let heights = cluster.commit(&paid).await;
    cluster.client.commit(&unfinal, Until::Included).await.unwrap();
    let blocks = cluster.audit().await;
    cluster.client.submit(&waiting).await.unwrap();
    let status = cluster.client.status().await.unwrap();

    for replica in 0..3 {
        cluster.ledger.stop_replica(replica).await;
    }
    (0..3).for_each(|replica| cluster.ledger.start_replica(replica));

    assert_eq!(cluster.client.status().await.unwrap(), status);
    assert!(cluster.audit().await == blocks);
    assert!(cluster.client.batch(0).await.unwrap().unwrap().batch.batch == posted.batches[0]);
    assert_eq!(cluster.commit(&paid).await, heights, "a repeat gets the first answer");
    assert_eq!(cluster.client.progress(&[waiting[0].id()]).await.unwrap(), [Progress::Pending]);
    cluster.stall(false).await;
    cluster.commit(&waiting).await;
    assert_eq!(cluster.usdc("sink").await, 600);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_carries_on_while_each_replica_in_turn_loses_its_disks() {
    let mut cluster = Cluster::start();
    cluster.set(SettingsChange { reorg_rate: Some(0.2), ..Default::default() }).await;
    for replica in 0..3 {
        let (client, payments) =
            (cluster.client.clone(), cluster.payments(&format!("payer-{replica}"), 1000));
        let committing = tokio::spawn(async move { client.commit(&payments, Until::Final).await });
        cluster.ledger.stop_replica(replica).await;
        assert!(committing.await.unwrap().unwrap().iter().all(Result::is_ok));

        let config = &cluster.ledger.configs[replica];
        std::fs::remove_dir_all(&config.archive_dir).unwrap();
        // The first keeps its log, so it has to notice by itself that its archive is gone.
        if replica > 0 {
            std::fs::remove_dir_all(&config.replication.data_dir).unwrap();
        }
        cluster.ledger.start_replica(replica);
        let sink = cluster.replica(replica).account(&key("sink").public()).await.unwrap();
        assert_eq!(sink.balance(USDC), 1000 * (replica as u128 + 1), "its first answer is current");
    }
    cluster.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_with_no_quorum_serves_final_history_but_nothing_about_the_present() {
    let mut cluster = Cluster::start();
    cluster.deposit::<1>().await;
    cluster.replica(0).status().await.unwrap();
    cluster.ledger.stop_replica(1).await;
    cluster.ledger.stop_replica(2).await;

    let alone = cluster.replica(0).with_patience(Duration::ZERO);
    assert_eq!(alone.inbox(0).await.unwrap().len(), 1);
    let account = key("ann").public();
    let answers =
        tokio::join!(alone.status(), alone.account(&account), alone.inbox(1), alone.batch(0));
    for error in [answers.0.err(), answers.1.err(), answers.2.err(), answers.3.err()] {
        assert!(matches!(error, Some(LedgerError::Unavailable(_))), "{error:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_archive_is_read_past_and_then_mended_from_a_copy_that_is_whole() {
    let cluster = Cluster::start();
    cluster.commit(&cluster.payments("ann", 5)).await;
    // With fewer blocks, the damage would reach past the end of their index and lengthen the file.
    cluster.wait_for(|status| status.finalized.height >= 3).await;
    let blocks = cluster.audit().await;
    let files = [0, 1].map(|replica| cluster.ledger.configs[replica].archive_dir.clone());
    let files = files.iter().flat_map(|dir| {
        ["transactions-v1.data", "transactions-v1.index", "blocks-v1.index"].map(|it| dir.join(it))
    });
    let sound: Vec<_> = files.map(|path| (std::fs::read(&path).unwrap(), path)).collect();
    for (_, path) in &sound {
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0xee; 30], 10).unwrap();
    }

    let damaged = cluster.replica(0).with_patience(Duration::ZERO);
    assert!(damaged.blocks(1).try_collect::<Vec<_>>().await.is_err());
    for client in [cluster.ledger.client(), cluster.replica(0), cluster.replica(1)] {
        assert!(client.blocks(1).try_collect::<Vec<_>>().await.unwrap() == blocks);
    }
    assert!(sound.iter().all(|(bytes, path)| std::fs::read(path).unwrap() == *bytes));
}
