//! Compares the receipt that a gateway shows with the log.

use std::convert::Infallible;
use std::io;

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
    /// Takes a gateway's latest receipt as proof of how far the log has been, and returns its promise. A
    /// gateway is not trusted, and no fence could give up a receipt of a height that is still to come.
    pub async fn see_receipt(&self, receipt: Receipt) -> Option<Promise> {
        let height = receipt.promise.height();
        let key = || self.receipt_signer.charter().receipt_key_at(height);
        if !receipt.is_signed(&self.chain, &key()) {
            // A replica that has just started may not know that the key was replaced.
            self.ledger.clone().wait_for(Option::is_some).await.ok()?;
            receipt.is_signed(&self.chain, &key()).then_some(())?;
        }
        if self.ledger.borrow().as_ref().is_some_and(|tip| height > tip.status.head.height) {
            return None;
        }
        let shown = ShownReceipt { height, position: receipt.promise.legs.first()?.position };
        self.witnesses.testimony.send_modify(|it| it.latest = it.latest.max(Some(shown)));
        Some(receipt.promise)
    }

    /// Followers answer questions about notes, so they too must know of a displaced receipt.
    pub async fn compare_as_follower(&self, shown: Option<Promise>) -> Infallible {
        if let Some(promise) = shown {
            loop {
                match self.keeps(&promise).await {
                    Some(true) => break,
                    // A state from before a rebuild has other actions in the places of later receipts.
                    Some(false) if self.replica.read_barrier().await.is_ok() => {
                        break self.await_kept(promise).await;
                    }
                    _ => tokio::time::sleep(self.block_time / 4).await,
                }
            }
        }
        std::future::pending().await
    }

    /// Returns once the log has a receipt that was shown, or the operator has given it up. Until then
    /// the core is told if something else has taken its place.
    pub async fn await_kept(&self, promise: Promise) {
        let (batch, height) = (promise.batch, Some(promise.height()));
        let note = |it: &mut Testimony| {
            let is_news = it.displaced < height;
            it.displaced = it.displaced.max(height);
            is_news
        };
        loop {
            match self.keeps(&promise).await {
                Some(true) => return,
                Some(false) if self.witnesses.testimony.send_if_modified(note) => {
                    tracing::error!(batch, "a gateway has a receipt that this log has lost");
                }
                _ => tokio::time::sleep(self.block_time / 4).await,
            }
        }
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
