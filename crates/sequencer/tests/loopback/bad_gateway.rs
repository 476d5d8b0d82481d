//! A gateway with a good certificate sends what no sound gateway would.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::StreamExt;
use veil_api::gateway::Outcome;
use veil_api::sequencer::proto::sequencer_client::SequencerClient;
use veil_api::sequencer::proto::{Contents, Parcel, Request};
use veil_protocol::{Action, Encoded, Fee, Fill, Leg, Refusal, Rules};
use veil_rpc::Role;
use veil_sample::Held;

use crate::cluster::Cluster;

fn parcel(rules: &Rules, action: Vec<u8>, request: Request) -> Parcel {
    let rules = borsh::to_vec(rules).unwrap().into();
    let contents = Contents { rules, actions: vec![action.into()], broadcast: false };
    Parcel { contents: Some(contents), requests: vec![request], ..Parcel::default() }
}

/// Parcels that each hold one swap of `notes`, and that could never be proven or must not be logged.
fn bad_parcels(cluster: &mut Cluster, notes: &[Held; 2]) -> Vec<Parcel> {
    let rules = cluster.genesis.rules();
    let mut swap = |spoil: fn(&mut [Leg; 2], &mut Fill)| {
        let (mut action, _) = cluster.owner.swap(&notes[0], &notes[1]);
        let Action::Swap { legs, first } = &mut action else { unreachable!() };
        spoil(legs, first);
        borsh::to_vec(&action).unwrap()
    };
    let spoilt = [
        swap(|legs, _| legs[1].signed.signature.scalar[0] ^= 1),
        swap(|_, fill| fill.give = u64::MAX),
        swap(|legs, _| legs[1] = legs[0].clone()),
        swap(|_, _| ())[..100].to_vec(),
    ];
    let mut parcels = spoilt.map(|action| parcel(&rules, action, Request::default())).to_vec();

    let lower_fee = Rules { fee: Fee::new(rules.fee.units() - 1).unwrap(), ..rules };
    parcels.push(parcel(&lower_fee, swap(|_, _| ()), Request::default()));
    let free_text = Bytes::from(Refusal::Malformed("anything".into()).encode());
    for request in [
        Request { index: 1, ..Request::default() },
        Request { resend: true, decline: free_text, ..Request::default() },
    ] {
        parcels.push(parcel(&rules, swap(|_, _| ()), request));
    }
    parcels
}

async fn send_to_leader(cluster: &Cluster, parcels: Vec<Parcel>) -> Vec<Outcome> {
    let (url, count) = (&cluster.sequencer_urls()[cluster.accepting_leader().await], parcels.len());
    let identity = cluster.authority.identity(Role::Gateway);
    let mut leader = SequencerClient::new(veil_rpc::channel(url, Some(&identity)).unwrap());
    let numbered = parcels.into_iter().zip(0..).map(|(it, n)| Parcel { first_id: 64 * n, ..it });
    let requests = futures::stream::iter(numbered).chain(futures::stream::pending());
    let mut replies = leader.order(requests).await.unwrap().into_inner();
    let mut outcomes = BTreeMap::new();
    while outcomes.len() < count {
        let answers = replies.message().await.unwrap().expect("the leader stays").answers;
        outcomes.extend(answers.iter().map(|it| (it.id, Outcome::of_answer(it))));
    }
    outcomes.into_values().collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bad_gateway_gets_no_receipt_for_what_cannot_be_proven_and_settlement_goes_on() {
    let mut cluster = Cluster::planned().started();
    let [a, b, c, d] = cluster.deposit().await;
    let mut notes = [a, b];
    let mut parcels = bad_parcels(&mut cluster, &notes);
    let sound = borsh::to_vec(&cluster.owner.swap(&c, &d).0).unwrap();
    parcels.push(parcel(&cluster.genesis.rules(), sound, Request::default()));

    let mut outcomes = send_to_leader(&cluster, parcels).await;
    let Some(Outcome::Receipted(behind_them)) = outcomes.pop() else { panic!("{outcomes:?}") };
    assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Unknown), "{outcomes:?}");
    let (_, same_notes) = cluster.trade(&cluster.client(0), &mut notes).await;
    cluster.assert_settled(&[behind_them, same_notes]).await;
}
