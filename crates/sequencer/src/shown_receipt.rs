//! Compares the receipt that a gateway shows with the log.
//!
//! That gateway may reach only one replica. So a replica shows the others each receipt that it does not find.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use futures::future::join_all;
use veil_protocol::{Promise, Receipt};

use crate::core::{ShownReceipt, Testimony};
use crate::history::Probe;
use crate::node::Node;
use crate::ordering::{NullifierStatus, OrderingState, Spender};

/// What the ordering state alone can say of a promise.
enum Finding {
    NotReached,
    Kept(bool),
    /// It is kept if this is the promised action.
    SpentBy(Spender),
}

impl Node {
    /// Takes a gateway's latest receipt as proof of how far the log has been, and returns it if it counts. A
    /// gateway is not trusted, so only the signature decides that.
    pub async fn see_receipt(&self, receipt: Receipt) -> Option<Receipt> {
        let height = receipt.promise.height();
        let key = || self.receipt_signer.charter().receipt_key_at(height);
        if !receipt.is_signed(&self.chain, &key()) {
            // A replica that has just started may not know that the key was replaced.
            self.ledger.clone().wait_for(Option::is_some).await.ok()?;
            receipt.is_signed(&self.chain, &key()).then_some(())?;
        }
        let shown = ShownReceipt { height, position: receipt.promise.legs.first()?.position };
        self.witnesses.testimony.send_modify(|it| it.latest = it.latest.max(Some(shown)));
        Some(receipt)
    }

    /// Returns once the log has a receipt that was shown, or the operator has given it up.
    pub async fn await_kept(&self, receipt: &Receipt) {
        while !self.compare(receipt).await {
            tokio::time::sleep(self.block_time / 4).await;
        }
    }

    /// Goes on comparing the disputed receipts when whoever showed them has gone, and shows them to
    /// the other replicas. Any of those may answer about a note, or be the next leader.
    pub async fn pursue_disputes(self: Arc<Self>) -> Infallible {
        let mut disputes = self.witnesses.disputed.subscribe();
        loop {
            let disputed = disputes.wait_for(|disputed| !disputed.is_empty()).await;
            let disputed = disputed.expect("the node holds the sender").clone();
            let pursue = async |receipt: Receipt| {
                if !self.compare(&receipt).await {
                    self.peers.show(&receipt).await;
                }
            };
            join_all(disputed.into_iter().map(pursue)).await;
            tokio::time::sleep(self.block_time / 4).await;
        }
    }

    /// Whether the log has `receipt`, or the operator has given it up. Otherwise it is disputed, and
    /// the core is told if something else has taken its place.
    pub async fn compare(&self, receipt: &Receipt) -> bool {
        let (promise, witnesses) = (&receipt.promise, &self.witnesses);
        let leads = self.core.leading.borrow().is_some();
        let mut is_kept = self.keeps(promise).await;
        // A follower's state from before a rebuild has other actions in the places of later receipts.
        if is_kept == Some(false) && !leads {
            is_kept = match self.replica.read_barrier().await {
                Ok(()) => self.keeps(promise).await,
                Err(_) => None,
            };
        }
        if is_kept == Some(true) {
            witnesses.disputed.send_modify(|disputed| disputed.retain(|other| other != receipt));
            return true;
        }
        let note_loss = |testimony: &mut Testimony| {
            let is_news = testimony.displaced < Some(promise.height());
            testimony.displaced = testimony.displaced.max(Some(promise.height()));
            is_news
        };
        if is_kept == Some(false) && witnesses.testimony.send_if_modified(note_loss) {
            tracing::error!(
                batch = promise.batch,
                "a gateway has a receipt that this log has lost"
            );
        }
        witnesses.dispute(receipt);
        false
    }

    /// `None` if that cannot be told yet.
    async fn keeps(&self, promise: &Promise) -> Option<bool> {
        let asked = promise.clone();
        match self.core.read(move |ordering| find(ordering, &asked)).await?.ok()? {
            Finding::NotReached => None,
            Finding::Kept(is_kept) => Some(is_kept),
            Finding::SpentBy(spender) => {
                let found = self.archive.find(spender).await.ok()?;
                Some(found.is_some_and(|(at, posted)| at.promise(&posted) == *promise))
            }
        }
    }
}

fn find(ordering: &OrderingState, promise: &Promise) -> io::Result<Finding> {
    let (state, leg) = (ordering.state(), promise.legs[0]);
    if promise.height() < state.lineage.given_up {
        return Ok(Finding::Kept(true));
    }
    if leg.position >= state.notes {
        return Ok(Finding::NotReached);
    }
    Ok(match ordering.status_of(&leg.nullifier, Probe::default())? {
        NullifierStatus::Spent(place) if place.batch == promise.batch => {
            // This spares nearly every call the reading of a batch.
            match ordering.position_of(&leg.commitment)? == Some(leg.position) {
                true => Finding::Kept(true),
                false => Finding::SpentBy(ordering.spender(place, leg.nullifier)),
            }
        }
        _ => Finding::Kept(false),
    })
}
