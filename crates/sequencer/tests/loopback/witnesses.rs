//! Gateways hold receipts that show how far the log has been.

use tonic::metadata::MetadataValue;
use tonic::{Request, Streaming};
use veil_api::sequencer::proto::{Answers, Nothing};
use veil_api::sequencer::{RECEIPT_HEADER, SequencerClient, SequencerStatus};
use veil_chain::Decree;
use veil_protocol::{
    Encoded, Nullifier, Promise, RECEIPT_KEY_NOTICE_BLOCKS, Receipt, Refusal, SigningKey,
    Unavailable,
};
use veil_rpc::Role;

use crate::bad_gateway::replica;
use crate::cluster::{Cluster, eventually};

/// Calls a replica as a gateway that has `receipt`, and returns once that replica leads.
async fn show(cluster: &Cluster, member: usize, receipt: &Receipt) -> Option<Streaming<Answers>> {
    let mut request = Request::new(futures::stream::pending());
    request.metadata_mut().insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
    Some(replica(cluster, member, Role::Gateway).order(request).await.ok()?.into_inner())
}

async fn keep_showing(cluster: &Cluster, receipt: &Receipt) {
    let show_to = async |member| loop {
        let call = async || show(cluster, member, receipt).await;
        let mut answers = eventually("a leader", call).await;
        while let Ok(Some(_)) = answers.message().await {}
    };
    futures::future::join_all((0..3).map(show_to)).await;
}

fn is_behind(_: usize, status: &SequencerStatus) -> bool {
    matches!(status.refusing, Some(Refusal::Unavailable { cause: Unavailable::BehindLedger, .. }))
}

/// A client that asks only this replica.
pub fn alone(cluster: &Cluster, member: usize) -> SequencerClient {
    let identity = cluster.authority.identity(Role::Gateway);
    SequencerClient::new(&cluster.sequencer_urls()[member..=member], &identity).unwrap()
}

/// Returns once a leader has told a gateway that sends nothing of `receipt`.
async fn told_of(cluster: &Cluster, receipt: &Receipt) {
    let listen = async |member| loop {
        let call = async || {
            replica(cluster, member, Role::Gateway).order(futures::stream::pending()).await.ok()
        };
        let mut answers = eventually("a leader", call).await.into_inner();
        while let Ok(Some(message)) = answers.message().await {
            if message.latest_receipt == receipt.encode() {
                return;
            }
        }
    };
    futures::future::select_all((0..3).map(|member| Box::pin(listen(member)))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_are_told_of_a_receipt_that_a_leader_has_given_only_to_a_resend_or_a_lookup() {
    let mut cluster = Cluster::planned().started();
    let (mut notes, client) = (cluster.deposit().await, cluster.client(0));
    let (action, receipt) = cluster.trade(&client, &mut notes).await;
    for is_resent in [true, false] {
        cluster.sequencers = Default::default();
        (0..3).for_each(|member| cluster.start_sequencer(member));
        let asking = eventually("a gateway to be told", async || {
            if is_resent {
                assert_eq!(client.renew(&action).await.as_ref(), Ok(&receipt));
            } else {
                let leader = alone(&cluster, cluster.accepting_leader().await);
                drop(leader.lookup(&[receipt.promise.legs[0].nullifier]).await);
            }
            None::<()>
        });
        tokio::select! {
            () = asking => unreachable!(),
            () = told_of(&cluster, &receipt) => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_whose_place_a_rival_has_taken_stops_trading_and_the_rival_still_settles() {
    let mut cluster = Cluster::planned().started();
    let mut notes = cluster.deposit().await;
    let spent = notes.clone();
    let (_, rival) = cluster.trade(&cluster.client(0), &mut notes).await;
    // What a lost log gave for another spend of the same notes.
    let (mut lost, (_, successors)) = (rival.promise.clone(), cluster.chain(&spent, 1).remove(0));
    lost.legs[0].commitment = successors[0].note.commitment();
    let key = SigningKey::from_bytes(&veil_sample::SECRET);
    let lost = lost.sign(&cluster.genesis.rules().chain, &key);

    let noticed = async {
        cluster.replica_where(is_behind).await;
        // A gateway that gets no answer from the leader asks the followers.
        for member in 0..3 {
            eventually("a replica to doubt its log", async || {
                let refused =
                    alone(&cluster, member).lookup(&[lost.promise.legs[0].nullifier]).await;
                refused
                    .err()
                    .filter(|it| it.message().contains(&Unavailable::BehindLedger.to_string()))
            })
            .await;
        }
    };
    tokio::select! {
        () = keep_showing(&cluster, &lost) => unreachable!(),
        _ = noticed => {}
    }
    cluster.assert_settled(&[rival]).await;
}

/// A running cluster, and a receipt for an unspent note in the place of one of its trades.
async fn with_a_lost_receipt() -> (Cluster, Receipt) {
    let mut cluster = Cluster::planned().started();
    let [a, b, unspent] = cluster.deposit().await;
    let (_, rival) = cluster.trade(&cluster.client(0), &mut [a, b]).await;
    let mut lost = rival.promise;
    lost.legs[0].nullifier = unspent.note.head.nullifier();
    let key = SigningKey::from_bytes(&veil_sample::SECRET);
    let lost = lost.sign(&cluster.genesis.rules().chain, &key);
    (cluster, lost)
}

/// Shows `lost` to one replica alone, until a leader names the loss. No replica may then call its note unspent.
async fn assert_one_witness_is_enough(cluster: &Cluster, member: usize, lost: &Receipt) {
    let showing = async {
        loop {
            let call = async || show(cluster, member, lost).await;
            let mut answers = eventually("the replica to lead", call).await;
            while let Ok(Some(_)) = answers.message().await {}
        }
    };
    tokio::select! {
        () = showing => unreachable!(),
        _ = cluster.replica_where(is_behind) => {}
    }
    for member in 0..3 {
        let answer = alone(cluster, member).lookup(&[lost.promise.legs[0].nullifier]).await;
        assert!(answer.is_err(), "replica {member} calls the note unspent");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_receipt_that_only_the_leader_is_shown_stops_every_answer_and_the_next_leader() {
    let (mut cluster, lost) = with_a_lost_receipt().await;
    let leader = cluster.accepting_leader().await;
    assert_one_witness_is_enough(&cluster, leader, &lost).await;
    for member in 0..3 {
        let mut peer = replica(&cluster, member, Role::Sequencer);
        let doubts = async || peer.confirm_log(Nothing {}).await.err();
        eventually("every replica to know of the loss", doubts).await;
    }
    cluster.sequencers[leader] = None;
    cluster.replica_where(is_behind).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_receipt_that_only_a_follower_is_shown_stops_trading() {
    let (cluster, lost) = with_a_lost_receipt().await;
    let follower = (cluster.accepting_leader().await + 1) % 3;
    assert_one_witness_is_enough(&cluster, follower, &lost).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_under_a_new_key_counts_though_it_is_shown_before_the_ledger_is_heard() {
    let mut cluster = Cluster::planned();
    let (ledger, key) = (cluster.ledger.client(), SigningKey::from_bytes(&[9; 32]));
    let governor = [2, 3].map(|byte| SigningKey::from_bytes(&[byte; 32]));
    let decreed = ledger.decree(Decree::ReceiptKey(key.public()), governor.each_ref()).await;
    let height = decreed.unwrap().unwrap() + RECEIPT_KEY_NOTICE_BLOCKS;
    eventually("the new key to sign", async || {
        ledger.status().await.ok().filter(|it| it.finalized.height >= height)
    })
    .await;
    cluster.ledger.stop_replica(0).await;
    let legs = [(Nullifier::MIN, cluster.owner.deposit().1.note.commitment())];
    let lost = Promise::of_legs(0, 0, height, 0, legs.into_iter());
    let lost = lost.sign(&cluster.genesis.rules().chain, &key);

    let mut cluster = cluster.started();
    cluster.replica_where(|_, status| status.leader).await;
    // It takes far longer to start than the receipt to arrive.
    cluster.ledger.start_replica(0);
    tokio::select! {
        () = keep_showing(&cluster, &lost) => unreachable!(),
        _ = cluster.replica_where(is_behind) => {}
    }
}
