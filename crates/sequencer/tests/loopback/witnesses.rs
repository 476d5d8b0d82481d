//! Gateways hold receipts that show how far the log has been.

use tonic::metadata::MetadataValue;
use tonic::{Request, Streaming};
use veil_api::sequencer::RECEIPT_HEADER;
use veil_api::sequencer::proto::Answers;
use veil_protocol::{Encoded, Receipt, Refusal, SigningKey, Unavailable};
use veil_rpc::Role;

use crate::bad_gateway::replica;
use crate::cluster::{Cluster, eventually};

/// Calls a replica as a gateway that has `receipt`, and returns once that replica leads.
async fn show(cluster: &Cluster, member: usize, receipt: &Receipt) -> Option<Streaming<Answers>> {
    let mut request = Request::new(futures::stream::pending());
    request.metadata_mut().insert_bin(RECEIPT_HEADER, MetadataValue::from_bytes(&receipt.encode()));
    Some(replica(cluster, member, Role::Gateway).order(request).await.ok()?.into_inner())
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

    let showing = (0..3).map(|member| {
        let (cluster, lost) = (&cluster, &lost);
        async move {
            loop {
                let call = async || show(cluster, member, lost).await;
                let mut answers = eventually("a leader", call).await;
                while let Ok(Some(_)) = answers.message().await {}
            }
        }
    });
    let noticed = cluster.replica_where(|_, status| {
        matches!(
            status.refusing,
            Some(Refusal::Unavailable { cause: Unavailable::BehindLedger, .. })
        )
    });
    tokio::select! {
        _ = futures::future::join_all(showing) => unreachable!(),
        _ = noticed => {}
    }
    cluster.assert_settled(&[rival]).await;
}
