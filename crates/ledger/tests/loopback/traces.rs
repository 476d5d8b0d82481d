use veil_api::ledger::{Progress, Sent};
use veil_chain::{Cause, Refusal};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn only_the_signature_in_the_block_is_final_also_once_the_replica_has_forgotten_it() {
    let mut cluster = Cluster::start();
    let sign = |nonce, units, variant| {
        Transaction::sign_variant(
            (&key("ann"), [variant; 32]),
            &cluster.chain,
            nonce,
            Call::Faucet(vec![(USDC, units)]),
        )
    };
    let (own, twin, rival, later) = (sign(0, 1, 0), sign(0, 1, 1), sign(0, 2, 0), sign(1, 1, 0));
    let head = cluster.stall(true).await.head.height;
    let sent = [&own, &twin, &rival, &later].map(|it| Sent::new(it, head)).to_vec();
    cluster.client.submit(&[own.clone(), twin]).await.unwrap();
    let taken = Progress::Refused(Refusal::NonceUsed { expected: 1 });
    assert_eq!(
        cluster.client.trace(sent.clone()).await.unwrap(),
        [Progress::Pending, taken, Progress::Unknown, Progress::Unknown].map(Some)
    );

    cluster.stall(false).await;
    let height = cluster.commit(&[own]).await[0];
    let truth = [Some(Progress::Final { height }), None, None, Some(Progress::Unknown)];
    assert_eq!(cluster.client.trace(sent.clone()).await.unwrap(), truth);

    // A replica that starts from a later snapshot has only the archive.
    cluster.commit(&cluster.payments("bob", 600)).await;
    cluster.ledger.stop_replica(0).await;
    cluster.ledger.start_replica(0);
    assert_eq!(cluster.replica(0).trace(sent).await.unwrap(), truth);
}

#[tokio::test(flavor = "multi_thread")]
async fn dealings_tell_senders_from_payees_and_leave_out_payments_of_nothing() {
    let cluster = Cluster::start();
    let mut transactions = cluster.payments("ann", 1);
    let dust = Call::Transfer { to: key("dusted").public(), asset: USDC, amount: 0 };
    transactions.push(Transaction::sign(&key("ann"), &cluster.chain, 2, dust));
    let last = cluster.commit(&transactions).await[2];
    let mut pages = Vec::new();
    cluster.client.dealings((0, last), |page| pages.push(page)).await.unwrap();
    assert_eq!(pages[0].senders, [key("ann").public()].into());
    let paid = pages[0].payments.iter().map(|it| (it.account, it.cause, it.funds.clone()));
    assert_eq!(Vec::from_iter(paid), [(key("sink").public(), Cause::Payment, vec![(USDC, 1)])]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_account_is_shown_all_that_it_sent_after_a_block_whether_final_or_waiting() {
    let cluster = Cluster::start();
    let (ann, own) = (key("ann").public(), cluster.payments("ann", 4));
    let first = cluster.commit(&own[..1]).await[0];
    let second = cluster.commit(&[&cluster.payments("bob", 3), &own[1..3]].concat()).await[5];
    cluster.stall(true).await;
    cluster.client.submit(&own[3..]).await.unwrap();

    let all = cluster.client.sent_by(ann, 0).await.unwrap();
    let heights = [first, second, second];
    assert_eq!(all.settled, Vec::from_iter(heights.into_iter().zip(own.iter().cloned())));
    assert_eq!((all.final_nonce, &all.open[..]), (3, &own[3..]));
    assert_eq!(cluster.client.sent_by(ann, first).await.unwrap().settled, all.settled[1..]);
    assert_eq!(cluster.client.sent_by(ann, all.finalized).await.unwrap().settled, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_replicas_have_forgotten_is_reported_as_paid_and_only_its_rival_as_refused() {
    let mut cluster = Cluster::start();
    for replica in 0..3 {
        cluster.ledger.stop_replica(replica).await;
        cluster.ledger.configs[replica].remembered_outcomes = Some(10);
        cluster.ledger.start_replica(replica);
    }
    let sent = Vec::from_iter((0..3000).flat_map(|n| cluster.payments(&format!("payer {n}"), 1)));
    let heights = cluster.commit(&sent).await;
    assert_eq!(cluster.client.progress(&[sent[0].id()]).await.unwrap(), [Progress::Unknown]);
    assert_eq!((cluster.commit(&sent).await, cluster.usdc("sink").await), (heights, 3000));

    let rival = &cluster.payments("payer 0", 2)[..1];
    let outcomes = cluster.client.commit(rival, Until::Included).await.unwrap();
    assert_eq!(outcomes, [Err(Refusal::NonceUsed { expected: 2 })]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_not_called_refused_while_its_rival_can_still_lose_the_nonce() {
    let cluster = Cluster::start();
    let (rival, own) = (&cluster.payments("ann", 1)[..1], cluster.payments("ann", 2));
    cluster.stall(true).await;
    cluster.client.submit(rival).await.unwrap();
    let (waits, mut heard) = tokio::sync::mpsc::unbounded_channel();
    let report = |_: &[Progress]| waits.send(()).unwrap();
    let mut committing =
        std::pin::pin!(cluster.client.commit_reporting(&own[..1], Until::Final, report));
    tokio::select! {
        outcome = &mut committing => panic!("{outcome:?} while the rival only waits"),
        _ = heard.recv() => {}
    }
    cluster.stall(false).await;
    assert_eq!(committing.await.unwrap(), [Err(Refusal::NonceUsed { expected: 1 })]);
}
