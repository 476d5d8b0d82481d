//! The sequencer's internal service, and the client that gateways and administrators use.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::transport::Channel;
use veil_protocol::{
    Commitment, Encoded, Format, Height, Nullifier, PostedAction, Promise, Refusal, Unavailable,
};
use veil_rpc::{Failover, Identity, NodeUrl};

use crate::gateway::proto::{SequencerStatusReply, SequencerStatusRequest};
use crate::gateway::{Outcome, Spend};
use crate::overview::Overview;
use crate::query;
use crate::relay::{Limits, Link, Relay, lend_link};

/// The generated client and server. Most messages are the gateway's.
pub mod proto {
    use crate::gateway::proto as gateway;
    pub use generated::*;

    mod generated {
        tonic::include_proto!("veil.v1.sequencer");
    }
}

type Stub = proto::sequencer_client::SequencerClient<Channel>;

/// The header in which a leader names its term when it takes a submit stream.
pub const TERM_HEADER: &str = "veil-term";

/// The outage is longer than an election, so that a failover delays actions instead of refusing them.
const LIMITS: Limits = Limits {
    capacity: 1 << 17,
    outage: Duration::from_secs(2),
    outage_cause: Unavailable::NoQuorum,
    silence: Duration::from_secs(10),
    give_up: Some(Duration::from_secs(5)),
    sheds: true,
};
const DIAL_PAUSE: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const QUERY_PATIENCE: Duration = Duration::from_secs(2);

/// Where the log has put an action. With the action's posted form, it fixes the receipt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    /// The batch's number.
    pub batch: u64,
    /// The action's index in the batch.
    pub index: u32,
    /// The batch's ledger height.
    pub height: Height,
    /// The note-tree position of the first leg's successor.
    pub position: u64,
}

impl Encoded for Placement {
    const FORMAT: Format = Format { name: "placement", version: 1, bytes_max: 32 };
}

impl Placement {
    /// What the receipt for `action` says.
    pub fn promise(&self, action: &PostedAction) -> Promise {
        Promise::new(self.batch, self.index, self.height, self.position, action)
    }
}

/// How many batches have reached each stage.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BatchCounts {
    /// Closed to further actions.
    pub sealed: u64,
    /// With a verified proof.
    pub proven: u64,
    /// In a ledger block, which may yet be undone.
    pub included: u64,
    /// In a final ledger block.
    pub finalized: u64,
}

/// One sequencer replica's view.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SequencerStatus {
    /// Whether it leads, with a quorum.
    pub leader: bool,
    /// What it must wait for before it can take part.
    pub waiting_for: Option<String>,
    /// The refusal that a valid new action would get from it. `None` while it accepts.
    pub refusing: Option<Refusal>,
    /// The progress of settlement.
    pub batches: BatchCounts,
    /// The spent nullifiers, those of unsettled actions included.
    pub nullifiers: u64,
    /// The ledger height that a new batch would get. Orders must not expire before it.
    pub height: Height,
}

impl From<SequencerStatus> for SequencerStatusReply {
    fn from(status: SequencerStatus) -> Self {
        Self {
            leader: status.leader,
            waiting_for: status.waiting_for.unwrap_or_default(),
            refusing: status.refusing.map_or(Bytes::new(), |refusal| refusal.encode().into()),
            sealed_batches: status.batches.sealed,
            proven_batches: status.batches.proven,
            included_batches: status.batches.included,
            final_batches: status.batches.finalized,
            nullifiers: status.nullifiers,
            height: status.height,
        }
    }
}

impl TryFrom<SequencerStatusReply> for SequencerStatus {
    type Error = Status;

    fn try_from(reply: SequencerStatusReply) -> Result<Self, Status> {
        let refusing = (!reply.refusing.is_empty()).then(|| Refusal::decode(&reply.refusing));
        Ok(Self {
            leader: reply.leader,
            waiting_for: Some(reply.waiting_for).filter(|text| !text.is_empty()),
            refusing: refusing.transpose().map_err(|error| Status::internal(error.to_string()))?,
            batches: BatchCounts {
                sealed: reply.sealed_batches,
                proven: reply.proven_batches,
                included: reply.included_batches,
                finalized: reply.final_batches,
            },
            nullifiers: reply.nullifiers,
            height: reply.height,
        })
    }
}

/// Queries a sequencer group.
#[derive(Clone)]
pub struct SequencerClient {
    replicas: Failover<Stub>,
}

impl SequencerClient {
    /// `identity` must have the gateway or admin role. Must be called inside a Tokio runtime.
    pub fn new(urls: &[NodeUrl], identity: &Identity) -> Result<Self, veil_rpc::Error> {
        Ok(Self { replicas: Failover::new(urls, Some(identity), Stub::new)? })
    }

    /// The leader's status, or any other replica's if none leads. Give [`Self::new`] a single URL
    /// to ask one replica.
    pub async fn status(&self) -> Result<SequencerStatus, Status> {
        let ask = |mut replica: Stub| async move {
            let reply = timeout(STATUS_TIMEOUT, replica.status(SequencerStatusRequest {})).await;
            let reply = reply.map_err(|_| Status::unavailable("the sequencer does not answer"))?;
            SequencerStatus::try_from(reply?.into_inner())
        };
        let mut answers: FuturesUnordered<_> =
            self.replicas.nodes().iter().map(|(_, replica)| ask(replica.clone())).collect();
        let mut fallback = Err(Status::unavailable("no sequencer answers"));
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(status) if status.leader => return Ok(status),
                answer if fallback.is_err() => fallback = answer,
                _ => {}
            }
        }
        fallback
    }

    /// The unsettled batches and the provers, from the first replica that answers.
    pub async fn overview(&self) -> Result<Overview, Status> {
        let ask = async |mut replica: Stub| replica.get_overview(proto::OverviewRequest {}).await;
        let reply = self.replicas.call(Duration::ZERO, ask).await?.into_inner();
        Overview::decode(&reply.overview).map_err(|error| Status::internal(error.to_string()))
    }

    /// What spent each nullifier, or `None` for those unspent.
    pub async fn lookup(
        &self,
        nullifiers: &[Nullifier],
    ) -> Result<Vec<Option<Spend<Placement>>>, Status> {
        query::lookup(nullifiers, |request| {
            self.replicas.call(QUERY_PATIENCE, move |mut replica| {
                let request = request.clone();
                async move { replica.lookup(request).await }
            })
        })
        .await
    }

    /// Whether each note exists and is unspent.
    pub async fn are_live(&self, notes: &[Commitment]) -> Result<Vec<bool>, Status> {
        query::are_live(notes, |commitments| {
            let request = proto::CommitmentsRequest { commitments };
            self.replicas.call(QUERY_PATIENCE, move |mut replica| {
                let request = request.clone();
                async move { replica.are_live(request).await }
            })
        })
        .await
    }

    /// Opens an ordered stream that follows the leader.
    pub fn forwarder(&self) -> Forwarder {
        let (relay, links) = Relay::start(LIMITS);
        for position in 0..self.replicas.nodes().len() {
            tokio::spawn(stand_by(self.replicas.clone(), position, links.clone()));
        }
        Forwarder(relay)
    }
}

/// A gateway's ordered stream of checked actions to whichever replica leads.
#[derive(Clone)]
pub struct Forwarder(Relay<Placement>);

impl Forwarder {
    /// Queues an encoded [`CheckedAction`](veil_protocol::CheckedAction) behind those before it.
    pub fn forward(
        &self,
        action: Bytes,
        resend: bool,
    ) -> impl Future<Output = Outcome<Placement>> + use<> {
        self.0.send(action, resend)
    }

    /// True while no leader has been reachable for longer than an election takes.
    pub fn outage(&self) -> watch::Receiver<bool> {
        self.0.in_outage.clone()
    }
}

/// Keeps a submit call waiting at one replica, which takes it as soon as it leads. So a new leader
/// is found without polling, and without first noticing that the old one is gone.
async fn stand_by(replicas: Failover<Stub>, position: usize, links: mpsc::Sender<Link>) {
    let replicas = &replicas;
    while !links.is_closed() {
        let used = lend_link(&links, |requests| async move {
            let response = replicas.nodes()[position].1.clone().submit(requests).await?;
            let header = response.metadata().get(TERM_HEADER);
            let term = header.and_then(|term| term.to_str().ok()?.parse().ok());
            let term = term.ok_or_else(|| Status::internal("the leader named no term"))?;
            replicas.prefer(position);
            Ok((term, response.into_inner()))
        });
        if let Err(status) = used.await {
            tracing::debug!(position, "cannot submit to a sequencer: {}", status.message());
        }
        sleep(DIAL_PAUSE).await;
    }
}
