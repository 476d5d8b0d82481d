//! Which replica takes a write, and when none does.

use std::time::Duration;

use veil_api::ledger::{LedgerError, Progress, SettingsChange, Until};
use veil_chain::Limits;
use veil_testkit::chain::{self as testing, key};

use crate::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn every_replica_takes_writes_and_orders_whichever_leads() {
    let mut cluster = Cluster::start();
    for (round, names) in
        [["a", "b", "c"], ["d", "e", "f"], ["g", "h", "i"]].into_iter().enumerate()
    {
        for (replica, who) in names.into_iter().enumerate() {
            let client = cluster.replica(replica);
            let outcomes = client.commit(&cluster.payments(who, 1), Until::Included).await.unwrap();
            assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
            let change =
                || SettingsChange { reorg_seed: Some(replica as u64), ..Default::default() };
            assert_eq!(
                client.set(&key("admin"), change()).await.unwrap().settings.reorg_seed,
                replica as u64
            );
            let stranger = client.set(&key("stranger"), change()).await;
            assert!(matches!(stranger, Err(LedgerError::Rejected(_))), "{stranger:?}");
        }
        cluster.ledger.stop_replica(round).await;
        cluster.ledger.start_replica(round);
        cluster.replica(round).status().await.unwrap();
    }
    assert_eq!(cluster.usdc("sink").await, 9);
}

impl Cluster {
    /// Restarts every replica with a reserve of which its disk has about `percent` left.
    async fn leave_room(&mut self, percent: u64) {
        for replica in 0..3 {
            self.ledger.stop_replica(replica).await;
            let config = &mut self.ledger.configs[replica];
            let free_mib = veil_disk::free_disk_bytes(&config.archive_dir).unwrap() >> 20;
            config.reserve_mib = Some(free_mib * 100 / percent);
        }
        (0..3).for_each(|replica| self.ledger.start_replica(replica));
        self.wait_for(|status| status.short_of_room == (percent < 100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_short_of_disk_refuses_posts_and_then_all_writes_and_lives_on() {
    let mut cluster = Cluster::start();
    let (_, inbox) = cluster.deposit::<1>().await;
    let height = cluster.client.status().await.unwrap().finalized.height;
    let witness = cluster.rollup.build(height, inbox, Vec::new());
    let posted = tokio::task::block_in_place(|| testing::prove(&witness));
    let post = testing::pieces(&cluster.chain, &posted, Limits::default().max_post_bytes);
    let is_refused = async |cluster: &Cluster, transactions: &[_]| {
        let client = cluster.client.clone().with_patience(Duration::from_secs(3));
        let answer: Result<Vec<Progress>, _> = client.submit(transactions).await;
        answer.is_err_and(|error| error.to_string().contains("short of disk"))
    };

    cluster.leave_room(36).await;
    assert!(is_refused(&cluster, &post).await);
    cluster.commit(&cluster.payments("owner", 1)).await;

    cluster.leave_room(5).await;
    assert!(is_refused(&cluster, &cluster.payments("later", 1)).await);
    let head = cluster.client.status().await.unwrap().head.height;
    cluster.wait_for(|status| status.head.height > head).await;

    cluster.leave_room(72).await;
    cluster.commit(&post).await;
    cluster.leave_room(1000).await;
    assert_eq!(cluster.usdc("sink").await, 1);
}
