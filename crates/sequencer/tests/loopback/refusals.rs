//! Each refusal names its cause, and changes nothing.

use std::time::Instant;

use veil_api::gateway::proto::gateway_client::GatewayClient as RawClient;
use veil_api::gateway::proto::{SubmitRequest, SubmittedAction};
use veil_api::gateway::{MESSAGE_ITEMS_MAX, Outcome};
use veil_api::orders::Packed;
use veil_api::sequencer::SequencerClient;
use veil_api::sequencer::proto::sequencer_client::SequencerClient as RawSequencer;
use veil_market::{Ask, OrderId};
use veil_orders::testing::{MemoryLog, Trader};
use veil_protocol::{Action, Breach, Encoded, Refusal, Submission, Unavailable};
use veil_rpc::Role;

use crate::cluster::{Cluster, eventually};

/// Sends one message to the first gateway, and returns the answers in the order of the actions.
async fn send_raw(
    cluster: &Cluster,
    actions: Vec<(Vec<u8>, bool)>,
) -> Result<Vec<Outcome>, tonic::Status> {
    let number = |((action, resend), id): ((Vec<u8>, _), _)| SubmittedAction {
        id,
        action: action.into(),
        resend,
        era: None,
    };
    let actions = actions.into_iter().zip(0..).map(number).collect();
    let request = SubmitRequest { actions, abandoned: Vec::new() };
    let mut gateway = RawClient::new(veil_rpc::channel(&cluster.gateway_url(0), None).unwrap());
    let mut replies = gateway.submit(futures::stream::iter([request])).await?.into_inner();
    let mut answers = Vec::new();
    while let Some(reply) = replies.message().await? {
        answers.extend(reply.answers);
    }
    answers.sort_by_key(|answer| answer.id);
    Ok(answers.iter().map(Outcome::of_answer).collect())
}

/// Waits until the leader refuses for `cause`, and checks that a valid action is refused for it.
async fn assert_refuses(cluster: &Cluster, action: &Submission, cause: Unavailable) {
    let is_it = |refusal: &Refusal| matches!(refusal, Refusal::Unavailable { cause: it, .. } if *it == cause);
    cluster.replica_where(|_, status| status.refusing.as_ref().is_some_and(is_it)).await;
    let client = cluster.client(0);
    eventually("the refusal", async || {
        is_it(&client.submit(action).await.unwrap_err()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bad_actions_are_refused_one_by_one_and_leave_their_notes_spendable() {
    let mut cluster = Cluster::planned().started();
    let mut notes: [_; 2] = cluster.deposit().await;
    let mut spoil = |change: fn(&mut [veil_protocol::Leg; 2], &mut veil_protocol::Fill)| {
        let (mut action, _) = cluster.owner.swap(&notes[0], &notes[1]);
        let Action::Swap { legs, first } = &mut action else { unreachable!() };
        change(legs, first);
        Submission::from(action).encode()
    };
    let unsigned = spoil(|legs, _| legs[1].signed.order.salt.0[0] ^= 1);
    let overdrawn = spoil(|_, fill| fill.give = u64::MAX);
    let truncated = unsigned[..100].to_vec();
    cluster.owner.expiry = 0;
    let expired = cluster.chain(&notes, 1)[0].0.encode();
    cluster.owner.expiry = 1 << 20;

    cluster.accepting_leader().await;
    let bad = [unsigned, overdrawn, truncated, vec![1; 3000], expired].map(|bytes| (bytes, true));
    let answers = send_raw(&cluster, bad.to_vec()).await.unwrap();
    let [
        Outcome::Refused(Refusal::Invalid(Breach::Unsigned)),
        Outcome::Refused(Refusal::Invalid(Breach::Overdrawn)),
        Outcome::Refused(Refusal::Malformed(_)),
        Outcome::Refused(Refusal::Oversized { bytes: 3000, .. }),
        Outcome::Refused(Refusal::Expired { .. }),
    ] = answers[..]
    else {
        panic!("{answers:?}");
    };
    let too_many = send_raw(&cluster, vec![(Vec::new(), false); MESSAGE_ITEMS_MAX + 1]).await;
    assert_eq!(too_many.unwrap_err().code(), tonic::Code::InvalidArgument);
    cluster.trade(&cluster.client(0), &mut notes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn past_its_rate_a_client_is_refused_but_its_resends_are_only_put_off() {
    let mut cluster = Cluster::planned();
    cluster.gateway_configs[0].limits.actions_per_second = 2.try_into().unwrap();
    let cluster = cluster.started();
    let junk = [false, false, false, true].map(|resend| (Vec::new(), resend)).to_vec();
    let answers =
        eventually("the gateway", async || send_raw(&cluster, junk.clone()).await.ok()).await;
    let [
        Outcome::Refused(Refusal::Malformed(_)),
        Outcome::Refused(Refusal::Malformed(_)),
        Outcome::Refused(Refusal::Unavailable { cause: Unavailable::RateLimited, .. }),
        Outcome::Unknown,
    ] = answers[..]
    else {
        panic!("{answers:?}");
    };
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_can_leave_far_fewer_marks_than_it_can_read_orders() {
    let mut cluster = Cluster::planned();
    cluster.gateway_configs[0].limits.actions_per_second = 20_000.try_into().unwrap();
    let cluster = cluster.started();
    let gateway = RawClient::new(veil_rpc::channel(&cluster.gateway_url(0), None).unwrap());
    eventually("the gateway", async || send_raw(&cluster, Vec::new()).await.ok()).await;
    // It signs for another chain, so a request that is within the rate ends at the gateway's next check.
    let log = MemoryLog::default();
    let mut stranger = Trader::new(1, log.chain());
    let mut within_rate = async |ask| {
        let signed = stranger.request(ask, log.table.moment());
        let request = Packed::new(&stranger.for_gateway(signed));
        let send = async |_| gateway.clone().ask_log(request.clone()).await.err().unwrap().code();
        let codes = futures::future::join_all((0..400).map(send)).await;
        codes.into_iter().filter(|code| *code == tonic::Code::Unauthenticated).count() as u128
    };
    let began = Instant::now();
    let ids = || vec![OrderId(7)];
    let mut passed = 0;
    for ask in [Ask::Bar(ids()), Ask::Cancel(ids()), Ask::Timer { name: 0, deadline: None }] {
        passed += within_rate(ask).await;
    }
    assert!((100..=101 + began.elapsed().as_millis() / 10).contains(&passed), "{passed} passed");
    assert_eq!(within_rate(Ask::Read(ids())).await, 400);
}

#[tokio::test(flavor = "multi_thread")]
async fn admission_closes_without_provers_or_a_ledger_and_reopens_by_itself() {
    let mut cluster = Cluster::planned().started();
    let mut notes = cluster.deposit().await;
    let client = cluster.client(0);
    let (accepted, receipt) = cluster.trade(&client, &mut notes).await;
    let (action, _) = cluster.chain(&notes, 1).remove(0);

    cluster.prover = None;
    assert_refuses(&cluster, &action, Unavailable::NoProvers).await;
    assert_eq!(client.submit(&accepted).await.as_ref(), Ok(&receipt));
    cluster.start_prover();
    cluster.ledger.stop_replica(0).await;
    assert_refuses(&cluster, &action, Unavailable::LedgerStalled).await;
    cluster.ledger.start_replica(0);

    let (_, later) = cluster.trade(&client, &mut notes).await;
    cluster.assert_settled(&[receipt, later]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_is_short_of_disk_refuses() {
    let mut cluster = Cluster::planned();
    cluster.sequencer_configs.iter_mut().for_each(|config| config.reserves.disk_mib = u64::MAX);
    let mut cluster = cluster.started();
    let notes = cluster.deposit().await;
    let (action, _) = cluster.chain(&notes, 1).remove(0);
    assert_refuses(&cluster, &action, Unavailable::NoRoom).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_with_room_refuses_while_both_followers_are_short_of_disk() {
    let mut cluster = Cluster::planned();
    cluster.sequencer_configs[1..]
        .iter_mut()
        .for_each(|config| config.reserves.disk_mib = u64::MAX);
    let cluster = cluster.started();
    let is_full =
        |it: &Refusal| matches!(it, Refusal::Unavailable { cause: Unavailable::NoRoom, .. });
    cluster
        .replica_where(|member, it| member == 0 && it.refusing.as_ref().is_some_and(is_full))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_gateways_submit_to_a_sequencer_and_only_they_and_admins_query_it() {
    let cluster = Cluster::planned().started();
    let url = &cluster.sequencer_urls()[cluster.replica_where(|_, status| status.leader).await];
    let (admin, prover) =
        (cluster.authority.identity(Role::Admin), cluster.authority.identity(Role::Prover));
    for identity in [None, Some(&admin), Some(&prover)] {
        let mut sequencer = RawSequencer::new(veil_rpc::channel(url, identity).unwrap());
        let refused = sequencer.order(futures::stream::empty()).await.unwrap_err();
        assert!(refused.message().contains("role gateway"), "{refused}");
    }
    let sequencer = SequencerClient::new(std::slice::from_ref(url), &prover).unwrap();
    assert_eq!(sequencer.status().await.unwrap_err().code(), tonic::Code::PermissionDenied);
}
