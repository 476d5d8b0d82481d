//! Gateways and sequencers over loopback, with a real ledger and real proofs.

mod bad_gateway;
mod cluster;
mod faults;
mod orders;
mod refusals;
mod witnesses;

use std::path::Path;

use veil_api::gateway::Spend;
use veil_protocol::{Action, Envelope, Refusal};

use crate::cluster::Cluster;

fn holds_batch(path: &Path) -> bool {
    match path.read_dir() {
        Ok(entries) => entries.flatten().any(|entry| holds_batch(&entry.path())),
        Err(_) => path.file_name().is_some_and(|name| name.to_string_lossy().starts_with("batch-")),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_trade_settles_and_its_retries_get_the_same_receipt_before_and_after() {
    let mut cluster = Cluster::planned().started();
    let [a, b, other] = cluster.deposit().await;
    let (client, elsewhere) = (cluster.client(0), cluster.client(1));
    let (action, receipt) = cluster.trade(&client, &mut [a.clone(), b.clone()]).await;
    let nullifiers = [&b, &other].map(|held| held.note.head.nullifier());
    let (same_notes, _) = cluster.owner.swap(&a, &b);
    let (Action::Swap { legs, first }, _) = cluster.owner.swap(&other, &a) else { unreachable!() };
    let seal = |leg| Envelope::Sealed(cluster.genesis.sealing_key.seal(&leg).unwrap());
    let one_note = Action::Swap { legs: legs.map(seal), first };

    for _before_and_after in 0..2 {
        assert_eq!(elsewhere.submit(&action).await.as_ref(), Ok(&receipt));
        assert_eq!(elsewhere.renew(&action).await.as_ref(), Ok(&receipt));
        assert_eq!(client.submit(&one_note).await, Err(Refusal::Spent { leg: 1 }));
        assert_eq!(client.submit(&same_notes.clone().into()).await, Err(Refusal::Spent { leg: 0 }));
        let spends = elsewhere.lookup(&nullifiers, &cluster.charter()).await.unwrap();
        assert!(
            matches!(&spends[..], [Some(Spend::Action { receipt: found, .. }), None] if *found == receipt)
        );

        cluster.assert_settled(std::slice::from_ref(&receipt)).await;
        let deleted = || !cluster.sequencer_configs.iter().any(|it| holds_batch(&it.data_dir));
        cluster::eventually("deleted batches", async || deleted().then_some(())).await;
    }
    let live = client.are_live(&[a.note, other.note]).await;
    assert_eq!(live.unwrap(), [false, true]);
    assert_eq!(client.status().await.unwrap().nullifiers, cluster.genesis.aged.count + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_spends_of_a_note_through_two_gateways_at_most_one_gets_a_receipt() {
    let mut cluster = Cluster::planned().started();
    let mut notes: [_; 2] = cluster.deposit().await;
    let clients = [cluster.client(0), cluster.client(1)];
    let mut receipts = Vec::new();
    while receipts.len() < 20 {
        cluster.accepting_leader().await;
        let rivals = [(); 2].map(|()| cluster.chain(&notes, 1).remove(0));
        let (first, second) =
            tokio::join!(clients[0].submit(&rivals[0].0), clients[1].submit(&rivals[1].0));
        assert!(first.is_err() || second.is_err());
        for (outcome, (_, successors)) in [first, second].into_iter().zip(rivals) {
            if let Ok(receipt) = outcome {
                receipts.push(receipt);
                notes = successors;
            }
        }
    }
    cluster.assert_settled(&receipts).await;
}
