//! Finds where a wallet's notes were spent, and has a builder prove that, and show the rest unspent.
//!
//! Wallets check both against the ledger, so a follower answers without asking the leader.

use std::io;

use tonic::Status;
use veil_api::gateway::proto::{GuideReply, GuideRequest};

use crate::node::Node;
use crate::ordering::{NullifierStatus, OrderingState};

impl Node {
    pub async fn spends(&self, request: &GuideRequest) -> Result<GuideReply, Status> {
        let (nullifiers, batches) = (request.parse()?, request.batches);
        self.check_can_guide(batches)?;
        let history = self.history.borrow().clone().ok_or_else(behind)?;
        let (probes, nullifiers) =
            self.workers.run(move || (history.probe_all(&nullifiers), nullifiers)).await;
        let find = move |ordering: &OrderingState| {
            let mut found = Vec::new();
            for (nullifier, probe) in nullifiers.iter().zip(probes) {
                if let NullifierStatus::Spent(place) = ordering.status_of(nullifier, probe)? {
                    found.extend((place.batch < batches).then_some(place));
                }
            }
            io::Result::Ok(found)
        };
        let places = self.core.read(find).await.ok_or_else(behind)??;
        self.builders.excerpts(&places, batches).await
    }

    pub async fn leaves(&self, request: &GuideRequest) -> Result<GuideReply, Status> {
        self.check_can_guide(request.batches)?;
        let opened = self
            .builders
            .ask(|mut builder| async move { builder.open_leaves(request.clone()).await });
        let opened: GuideReply = opened.await?;
        Ok(GuideReply::new(&self.receipt_signer.attest(opened.parse()?)?))
    }

    /// The leader's cores and disk are for receipts, and while it leads some follower is up.
    fn check_can_guide(&self, batches: u64) -> Result<(), Status> {
        let status = self.status();
        if status.leader && !self.replica.others().is_empty() {
            return Err(Status::unavailable("the leader leaves this to the others"));
        }
        (status.batches.sealed >= Some(batches)).then_some(()).ok_or_else(behind)
    }
}

fn behind() -> Status {
    Status::unavailable("this sequencer is catching up")
}
