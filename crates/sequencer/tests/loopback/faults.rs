//! Receipts survive the loss of nodes and disks, and refusals stay true.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use veil_api::gateway::{GatewayClient, Outcome, Spend};
use veil_disk::DataKey;
use veil_protocol::{Receipt, Submission};
use veil_sample::Held;

use crate::cluster::{Cluster, eventually};
use crate::witnesses::alone;

const LINKS: usize = 60;

/// Sends a chain through both clients in turn, without waiting for receipts, and calls `fault`
/// halfway. A busy machine may refuse a link, and so all after it. Returns the receipted ones.
async fn chain_through(
    cluster: &mut Cluster,
    clients: &[GatewayClient; 2],
    notes: &mut [Held; 2],
    fault: impl FnOnce(&mut Cluster),
) -> Vec<(Submission, Receipt)> {
    let chain = cluster.chain(notes, LINKS);
    let submit = |link: usize| clients[link % 2].submit(&chain[link].0);
    let mut pending: Vec<_> = (0..LINKS / 2).map(submit).collect();
    tokio::time::sleep(Duration::from_millis(2)).await;
    fault(cluster);
    pending.extend((LINKS / 2..LINKS).map(submit));

    let outcomes = futures::future::join_all(pending).await;
    let accepted = outcomes.iter().take_while(|outcome| outcome.is_ok()).count();
    assert!(outcomes[accepted..].iter().all(Result::is_err), "a link outlived its parent");
    let receipted = chain.into_iter().zip(outcomes.into_iter().flatten());
    let keep = |((action, successors), receipt)| {
        *notes = successors;
        (action, receipt)
    };
    receipted.map(keep).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn chains_keep_their_receipts_through_lost_leaders_gateways_and_disks() {
    let mut cluster = Cluster::planned().started();
    let mut notes = cluster.deposit().await;
    let clients = [cluster.client(0), cluster.client(1)];
    let mut receipted = Vec::new();
    for round in 0..4 {
        let leader = cluster.accepting_leader().await;
        let kill = |cluster: &mut Cluster| {
            cluster.sequencers[leader] = None;
            if round == 3 {
                cluster.gateways[0] = None;
            }
        };
        receipted.extend(chain_through(&mut cluster, &clients, &mut notes, kill).await);
        // This also shows that no refused link has spent the notes after all.
        receipted.push(cluster.trade(&clients[1], &mut notes).await);

        if round % 2 == 1 {
            let data_dir = &cluster.sequencer_configs[leader].data_dir;
            eventually("a wiped disk", async || std::fs::remove_dir_all(data_dir).ok()).await;
        }
        cluster.start_sequencer(leader);
        let nullifiers = cluster.genesis.aged.count + 2 * receipted.len() as u64;
        let caught_up = |replica, status: &veil_api::sequencer::SequencerStatus| {
            replica == leader && status.waiting_for.is_none() && status.nullifiers == nullifiers
        };
        cluster.replica_where(caught_up).await;
    }

    let (actions, receipts): (Vec<_>, Vec<_>) = receipted.into_iter().unzip();
    cluster.assert_settled(&receipts).await;
    for (action, receipt) in actions.iter().zip(receipts) {
        assert_eq!(clients[0].renew(action).await, Ok(receipt));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_trade_settles_after_every_sequencer_restarts_before_its_batch_is_sealed() {
    let mut cluster = Cluster::planned().started();
    let mut notes = cluster.deposit().await;
    let client = cluster.client(0);
    let (_, receipt) = cluster.trade(&client, &mut notes).await;
    cluster.sequencers = Default::default();
    (0..3).for_each(|replica| cluster.start_sequencer(replica));
    cluster.assert_settled(&[receipt]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_quorum_new_actions_are_refused_and_unknown_ones_are_resolved_later() {
    let mut cluster = Cluster::planned().started();
    let [a, b, c, d] = cluster.deposit().await;
    let client = cluster.client(0);
    let leader = cluster.accepting_leader().await;
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.iter().for_each(|follower| cluster.sequencers[*follower] = None);
    cluster.replica_where(|_, status| !status.leader).await;

    let (resent, _) = cluster.owner.swap(&a, &b);
    let mut unknown = client.renew(&resent.into());
    assert_eq!(unknown.wait(Duration::from_secs(5)).await, Outcome::Unknown);
    let (fresh, _) = cluster.owner.swap(&c, &d);
    assert!(matches!(
        client.submit(&fresh.into()).await,
        Err(veil_protocol::Refusal::Unavailable { .. })
    ));

    followers.iter().for_each(|follower| cluster.start_sequencer(*follower));
    let outcome = unknown.await;
    let spends = client
        .lookup(&[a, c].map(|held| held.note.head.nullifier()), &cluster.charter())
        .await
        .unwrap();
    match (outcome, &spends[..]) {
        (Ok(given), [Some(Spend::Action { receipt, .. }), None]) => assert_eq!(given, *receipt),
        (Err(_), [None, None]) => {}
        other => panic!("the answer and the log disagree: {other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_takes_a_batch_whose_file_is_damaged_from_another() {
    let mut cluster = Cluster::planned().started();
    let (mut notes, client) = (cluster.deposit().await, cluster.client(0));
    let (_, receipt) = cluster.trade(&client, &mut notes).await;
    // The batch then stays in its file, as it cannot become final.
    cluster.prover = None;
    let name = format!("batch-{}", receipt.promise.batch);
    let key = DataKey::new(veil_sample::SECRET);
    let read = |path: &Path| key.read_file(path, name.as_bytes()).ok();
    let data_dirs = cluster.sequencer_configs.iter().map(|config| &config.data_dir);
    let paths = Vec::from_iter(data_dirs.map(|dir| dir.join("batches").join(&name)));
    let sound = eventually("every replica to store the batch", async || {
        paths.iter().map(|path| read(path)).collect::<Option<Vec<_>>>()?.pop()
    })
    .await;

    for (path, is_deleted) in paths.iter().zip([false, true, false]) {
        if is_deleted {
            std::fs::remove_file(path).unwrap();
        } else {
            let file = std::fs::File::options().write(true).open(path).unwrap();
            file.write_all_at(&[0; 16], 64).unwrap();
        }
        assert!(eventually("the file to be mended", async || read(path)).await == sound);
    }
    for member in 0..3 {
        let nullifiers = [receipt.promise.legs[0].nullifier];
        let ask = async || alone(&cluster, member).lookup(&nullifiers).await.ok()?.pop();
        let spend = eventually("an answer", ask).await;
        assert!(matches!(spend, Some(Spend::Action { receipt: found, .. }) if found == receipt));
    }

    // A snapshot with the mended file can be sent, and every copy that was first written is gone.
    let wiped = (cluster.replica_where(|_, status| status.leader).await + 1) % 3;
    cluster.sequencers[wiped] = None;
    let data_dir = cluster.sequencer_configs[wiped].data_dir.clone();
    eventually("a wiped disk", async || std::fs::remove_dir_all(&data_dir).ok()).await;
    cluster.start_sequencer(wiped);
    assert!(eventually("the batch to arrive", async || read(&paths[wiped])).await == sound);
    cluster.start_prover();
    cluster.assert_settled(&[receipt]).await;
}
