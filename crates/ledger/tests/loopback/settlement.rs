use veil_api::ledger::{Fate, Progress, ScanBatch};
use veil_chain::Refusal;
use veil_protocol::{Digest, Promise, Violation, Witness};

use super::*;

impl Cluster {
    /// A batch of deposits, a swap, and a withdrawal, all at `height`.
    pub async fn three_batches(&mut self, stall: bool) -> [Witness; 3] {
        let ([a, b], inbox) = self.deposit().await;
        let height = self.stall(stall).await.finalized.height;
        let (swap, [a, _]) = self.rollup.owner.swap(&a, &b);
        let withdrawal = self.rollup.owner.withdraw(&a).0;
        [(inbox, vec![]), (vec![], vec![swap]), (vec![], vec![withdrawal])]
            .map(|(inbox, actions)| self.rollup.build(height, inbox, actions))
    }

    pub fn pieces(&self, batches: &[testing::Group], limit: u32) -> Vec<Transaction> {
        batches.iter().flat_map(|posted| testing::pieces(&self.chain, posted, limit)).collect()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_sent_in_reverse_settle_in_order_and_can_be_read_back() {
    let mut cluster = Cluster::start();
    let witnesses = cluster.three_batches(false).await;
    let groups = [&witnesses[..2], &witnesses[2..]].map(testing::Group::prove);
    let mut pieces = cluster.pieces(&groups, 10_000);
    pieces.reverse();
    cluster.commit(&pieces).await;

    let scanned: Vec<ScanBatch> = cluster.client.scan(0).try_collect().await.unwrap();
    assert_eq!(scanned.len(), 3);
    for (Witness { statement, .. }, scanned) in witnesses.iter().zip(&scanned) {
        let found = cluster.client.batch(statement.batch.number).await.unwrap().unwrap();
        assert!(found.batch.batch == statement.batch);
        let deposits = scanned.deposits.iter().map(|deposit| deposit.commitment());
        let notes: Vec<_> = deposits.chain(scanned.legs().map(|leg| leg.commitment)).collect();
        assert_eq!(notes, statement.new_notes);
        assert_eq!(scanned.first_leg_position(), statement.first_leg_position());
        assert_eq!(scanned.inbox_cursor, 2);
    }
    assert_eq!(cluster.client.scan(2).try_collect::<Vec<_>>().await.unwrap(), scanned[2..]);
    assert!(cluster.client.batch(3).await.unwrap().is_none());
    assert_eq!(cluster.audit().await.last().unwrap().header.rollup, witnesses[2].statement.next);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_proof_is_refused_and_the_batches_behind_it_wait_for_a_good_one() {
    let mut cluster = Cluster::start();
    let good = cluster.three_batches(false).await.each_ref().map(testing::prove);
    let mut bad = good.clone();
    bad[1].proof.queries[5000] ^= 1;
    let bad = cluster.pieces(&bad, 1 << 20);
    cluster.client.submit(&bad[4..]).await.unwrap();
    let outcomes = cluster.client.commit(&bad[..4], Until::Final).await.unwrap();
    assert!(
        matches!(outcomes[3], Err(Refusal::InvalidBatch(Violation::BadProof(_)))),
        "{outcomes:?}"
    );
    assert_eq!(cluster.client.progress(&[bad[5].id()]).await.unwrap(), [Progress::Pending]);

    cluster.commit(&good[1].proof_pieces(&cluster.chain, 1 << 20)).await;
    cluster.wait_for(|status| status.finalized.rollup.batches == 3).await;
    cluster.audit().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_settle_once_through_reorgs_and_a_lower_post_limit() {
    let mut cluster = Cluster::start();
    let batches = cluster.three_batches(true).await.each_ref().map(testing::prove);
    let large = cluster.pieces(&batches[1..], 40_000);
    cluster.client.submit(&large).await.unwrap();
    let lower =
        SettingsChange { max_post_bytes: Some(4096), reorg_rate: Some(0.4), ..Default::default() };
    cluster.set(SettingsChange { stalled: Some(false), ..lower }).await;
    cluster.client.reorg(&key("admin"), 3, Fate::Drop).await.unwrap();

    // As a sequencer does, this ignores refusals: a piece may be covered by one of another cut.
    let small = cluster.pieces(&batches, 4096);
    while cluster.client.status().await.unwrap().finalized.rollup.batches < 3 {
        cluster.client.commit(&small, Until::Final).await.unwrap();
    }
    let blocks = cluster.audit().await;
    assert!(blocks.iter().flat_map(|block| &block.transactions).all(|each| each.size() <= 4096));
    assert!(cluster.client.batch(2).await.unwrap().unwrap().batch.batch == batches[2].batches[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_piece_is_sent_again_once_a_reorg_has_dropped_the_one_that_covered_it() {
    // The reorg must come before the cover is final.
    let mut genesis = testing::genesis();
    genesis.ledger.block_time_ms = 4000;
    let mut cluster = Cluster::start_from(genesis);
    let group = testing::Group::prove(&cluster.three_batches(false).await[..2]);
    let cover = group.proof_pieces(&cluster.chain, 40_000).remove(0);
    let small = cluster.pieces(&[group], 4096);
    let cover_id = [cover.id()];
    cluster.client.commit(&[cover], Until::Included).await.unwrap();

    let covered = tokio::sync::Notify::new();
    let commit = cluster.client.commit_reporting(&small, Until::Final, |progress| {
        if progress.contains(&Progress::Refused(Refusal::AlreadyPosted)) {
            covered.notify_one();
        }
    });
    let reorg = async {
        covered.notified().await;
        cluster.client.reorg(&key("admin"), 3, Fate::Drop).await.unwrap();
        assert_eq!(cluster.client.progress(&cover_id).await.unwrap(), [Progress::Unknown]);
    };
    let (outcomes, ()) = tokio::join!(commit, reorg);
    assert!(outcomes.unwrap().iter().all(Result::is_ok));
    assert_eq!(cluster.client.status().await.unwrap().finalized.rollup.batches, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_challenge_burns_bond_for_a_contradicted_or_overdue_receipt_and_not_for_a_kept_one() {
    let mut cluster = Cluster::start();
    // The ledger stands still while the proofs are made, so the batches cannot be late.
    let witnesses = cluster.three_batches(true).await;
    let pieces = cluster.pieces(&witnesses.each_ref().map(testing::prove), 1 << 20);
    cluster.client.submit(&pieces).await.unwrap();
    cluster.stall(false).await;
    cluster.wait_for(|status| status.head.rollup.batches == 3).await;

    let swap = &witnesses[1].statement;
    let kept = Promise::kept_by(&swap.batch, swap.first_leg_position()).next().unwrap();
    let challenge = async |promise: Promise| {
        cluster
            .client
            .challenge(&promise.sign(&cluster.chain, &key("receipts")))
            .await
            .unwrap()
            .err()
    };
    assert_eq!(challenge(kept.clone()).await, Some(Refusal::ReceiptKept));
    assert_eq!(cluster.client.status().await.unwrap().head.bond, 1_000_000);

    let mut contradicted = kept.clone();
    contradicted.legs[0].commitment = Digest::ZERO;
    assert_eq!(challenge(contradicted.clone()).await, None);
    assert_eq!(challenge(contradicted).await, Some(Refusal::AlreadyPunished));
    // Both legs of this one are false.
    assert_eq!(challenge(Promise { batch: 3, deadline: 1, ..kept }).await, None);
    assert_eq!(cluster.client.status().await.unwrap().finalized.bond, 997_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_status_counts_the_batches_of_pieces_that_wait_or_are_staged() {
    let mut cluster = Cluster::start();
    let groups = cluster.three_batches(true).await.each_ref().map(testing::prove);
    let pieces = cluster.pieces(&groups[1..], 1 << 20);
    assert_eq!(cluster.client.status().await.unwrap().offered_batches, 0);
    cluster.client.submit(&pieces[..1]).await.unwrap();
    assert_eq!(cluster.client.status().await.unwrap().offered_batches, 2);
    cluster.stall(false).await;
    assert_eq!(cluster.wait_for(|it| it.finalized.posted_bytes > 0).await.offered_batches, 2);
}
