use std::fs;
use std::time::Duration;

use veil_api::ledger::{Item, LedgerError, ScanBatch, Summary};
use veil_protocol::{RollupState, Witness};

use super::*;

/// Three final batches, and the state after each number of them.
async fn settled() -> (Cluster, Vec<ScanBatch>, Vec<RollupState>) {
    let mut cluster = Cluster::start();
    let witnesses = cluster.three_batches(false).await;
    cluster.commit(&cluster.pieces(&[testing::Group::prove(&witnesses)], 1 << 20)).await;
    let batches = cluster.client.scan(0).try_collect().await.unwrap();
    let after = witnesses.map(|Witness { statement, .. }| statement.next);
    let states = [cluster.genesis.state.clone()].into_iter().chain(after).collect();
    (cluster, batches, states)
}

async fn summary(client: &LedgerClient, batches: u64) -> Summary {
    for _ in 0..600 {
        match client.summary(batches).await {
            Ok(summary) => return summary,
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
    panic!("the index never had {batches} batches");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_index_sums_up_the_batches_and_proves_every_note_under_every_later_state() {
    let (cluster, batches, states) = settled().await;
    let client = &cluster.client;
    let notes = Vec::from_iter(batches.iter().flat_map(ScanBatch::new_notes));
    for (count, state) in (0..).zip(&states) {
        let summary = summary(client, count).await;
        assert_eq!(
            (summary.nullifiers, summary.nullifier_root, summary.inbox_cursor),
            (state.nullifiers, state.nullifier_root, state.inbox_cursor)
        );
        let mut tree = veil_protocol::Frontier::default();
        tree.extend(&Vec::from_iter(batches[..count as usize].iter().map(ScanBatch::digest)));
        assert_eq!(summary.batch_root, tree.root());
        let positions = Vec::from_iter(0..state.notes.leaves());
        for (position, (note, path)) in
            (0..).zip(client.note_paths(&positions, count).await.unwrap())
        {
            assert_eq!(note, notes[position as usize]);
            assert_eq!(
                path.root(state.notes.depth(), &[(position, note)]),
                Some(state.notes.root())
            );
        }
        let unmade = client.note_paths(&[state.notes.leaves()], count).await;
        assert!(matches!(unmade, Err(LedgerError::Rejected(_))));
    }
    assert!(client.summary(4).await.is_err());

    let account = batches[0].deposits[0].account;
    let is_theirs =
        |item: &Item| matches!(item, Item::Deposit { deposit, .. } if deposit.account == account);
    assert_eq!(client.deposits(&account, 0, 3).await.unwrap(), [batches[0].excerpt(is_theirs)]);
    for (account, cursor, count) in
        [(account, 2, 3), (account, 0, 0), (key("stranger").public(), 0, 3)]
    {
        assert_eq!(client.deposits(&account, cursor, count).await.unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_replicas_give_any_batch_and_one_under_two_names_is_never_a_pair() {
    let (cluster, batches, _) = settled().await;
    let (pair, filters) =
        (cluster.client.pair().await.unwrap(), cluster.client.filters(0..3).await.unwrap());
    for nth in (0..3).cycle().take(30) {
        assert_eq!(pair.fetch(0..3, nth, &filters[nth]).await.unwrap(), batches[nth]);
    }
    assert!(filters[1].fingerprints.contains(&(&batches[1].legs().next().unwrap().key).into()));
    for window in [0..4, 0..257] {
        assert!(matches!(cluster.client.filters(window).await, Err(LedgerError::Rejected(_))));
    }
    let url = &cluster.ledger.urls()[0];
    assert!(LedgerClient::new(&[url.clone(), url.clone()], None).unwrap().pair().await.is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_torn_or_damaged_index_is_made_again() {
    let (mut cluster, _, _) = settled().await;
    let mut truth = Vec::new();
    for batches in 0..=3 {
        truth.push(summary(&cluster.replica(0), batches).await);
    }
    let data = cluster.ledger.configs[0].archive_dir.join("index/tallies-v3.data");
    let harms: [fn(&mut Vec<u8>); 3] =
        [Vec::clear, |bytes| _ = bytes.pop(), |bytes| bytes[20] ^= 1];
    for harm in harms {
        cluster.ledger.stop_replica(0).await;
        let mut bytes = fs::read(&data).unwrap();
        harm(&mut bytes);
        fs::write(&data, bytes).unwrap();
        cluster.ledger.start_replica(0);
        for (batches, truth) in (0..).zip(&truth) {
            assert_eq!(summary(&cluster.replica(0), batches).await, *truth);
        }
    }
}
