//! A gateway with a good certificate sends what no sound gateway would.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::time::timeout;
use veil_api::gateway::Outcome;
use veil_api::sequencer::Stub;
use veil_api::sequencer::proto::{Contents, Parcel, ParcelCopy, ReportsRequest, Request};
use veil_protocol::{Action, Encoded, Fee, Fill, Leg, Refusal, Rules, hash_of};
use veil_rpc::Role;
use veil_sample::Held;

use crate::cluster::{Cluster, eventually};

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
        swap(|legs, _| legs[1].signed.order.salt.0[0] ^= 1),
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

pub fn replica(cluster: &Cluster, member: usize, caller: Role) -> Stub {
    let (url, identity) = (&cluster.sequencer_urls()[member], cluster.authority.identity(caller));
    Stub::new(veil_rpc::channel(url, Some(&identity)).unwrap())
}

/// One leader's answers to all of `parcels`. A busy machine can end a lead. Then they go to the next
/// leader, as any gateway's would, and whatever got a receipt gets the same again.
async fn send_to_leader(cluster: &Cluster, parcels: Vec<Parcel>) -> Vec<Outcome> {
    let count = parcels.iter().map(|parcel| parcel.requests.len()).sum();
    let numbered = parcels.into_iter().zip(0..).map(|(it, n)| Parcel { first_id: 64 * n, ..it });
    let open = |member| {
        let requests = futures::stream::iter(numbered.clone()).chain(futures::stream::pending());
        Box::pin(async move { replica(cluster, member, Role::Gateway).order(requests).await })
    };
    eventually("a leader's answers", async || {
        cluster.accepting_leader().await;
        // Only a leader answers the call.
        let mut replies =
            futures::future::select_ok((0..3).map(open)).await.unwrap().0.into_inner();
        let mut outcomes = BTreeMap::new();
        while outcomes.len() < count {
            let reply = replies.message().await.unwrap()?;
            outcomes.extend(reply.answers.iter().map(|it| (it.id, Outcome::of_answer(it))));
        }
        Some(outcomes.into_values().collect())
    })
    .await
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

/// A parcel that is said to be broadcast, with the next four swaps of `notes`.
fn broadcast_parcel(cluster: &mut Cluster, notes: &mut [Held; 2], is_signed: bool) -> Parcel {
    let swap = |index| {
        let mut action;
        (action, *notes) = cluster.owner.swap(&notes[0], &notes[1]);
        let Action::Swap { legs, .. } = &mut action else { unreachable!() };
        legs[0].signed.order.salt.0[0] ^= u8::from(!is_signed && index == 2);
        (Bytes::from(borsh::to_vec(&action).unwrap()), Request { index, ..Request::default() })
    };
    let (actions, requests) = (0..4).map(swap).unzip();
    let rules = borsh::to_vec(&cluster.genesis.rules()).unwrap().into();
    let contents = Contents { rules, actions, broadcast: true };
    Parcel { contents: Some(contents), requests, ..Parcel::default() }
}

fn id_of(parcel: &Parcel) -> Bytes {
    let Contents { rules, actions, .. } = parcel.contents.as_ref().unwrap();
    let actions = Vec::from_iter(actions.iter().map(|action| &action[..]));
    hash_of("veil/parcel", &(&rules[..], actions)).to_vec().into()
}

async fn shelve(cluster: &Cluster, member: usize, parcel: &Parcel) {
    let copy = ParcelCopy { contents: parcel.contents.clone() };
    let mut replica = replica(cluster, member, Role::Gateway);
    let mut end = replica.shelve(futures::stream::iter([copy])).await.unwrap();
    end.get_mut().message().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forged_parcel_that_every_follower_reports_is_not_taken_and_a_broadcast_that_is_withheld_loses_nothing()
 {
    let mut cluster = Cluster::planned().started();
    let [a, b, c, d] = cluster.deposit().await;
    let (mut notes, mut others) = ([a, b], [c, d]);
    let sound = Vec::from_iter((0..12).map(|_| broadcast_parcel(&mut cluster, &mut notes, true)));
    let forged = broadcast_parcel(&mut cluster, &mut others, false);

    // A follower reports to no member that has lost the lead meanwhile.
    eventually("reports to the leader", async || {
        let leader = cluster.accepting_leader().await;
        let (follower, request) = ((leader + 1) % 3, ReportsRequest { member: leader as u32 });
        assert!(replica(&cluster, follower, Role::Gateway).follow_reports(request).await.is_err());
        let mut as_leader = replica(&cluster, follower, Role::Sequencer);
        let mut reports = as_leader.follow_reports(request).await.unwrap().into_inner();
        for parcel in [&sound[0], &forged] {
            shelve(&cluster, follower, parcel).await;
            let message = timeout(Duration::from_secs(5), reports.message()).await.ok()?;
            let [report] = &message.unwrap().unwrap().reports[..] else { panic!() };
            assert_eq!(report.parcel, id_of(parcel));
        }
        Some(())
    })
    .await;
    for parcel in sound[..6].iter().chain([&forged]) {
        for member in 0..3 {
            shelve(&cluster, member, parcel).await;
        }
    }

    let mut outcomes = send_to_leader(&cluster, [sound, vec![forged]].concat()).await;
    assert_eq!(outcomes.split_off(48), [const { Outcome::Unknown }; 4]);
    let receipt = |outcome| match outcome {
        Outcome::Receipted(receipt) => receipt,
        other => panic!("{other:?}"),
    };
    cluster.assert_settled(&Vec::from_iter(outcomes.into_iter().map(receipt))).await;
    let nullifiers = cluster.genesis.aged.count + 2 * 48;
    for member in 0..3 {
        cluster.replica_where(|it, status| it == member && status.nullifiers == nullifiers).await;
    }
}
