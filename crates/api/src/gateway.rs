//! The public service that traders submit actions to, and its client.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};
use tonic::Status;
use tonic::transport::Channel;
use veil_protocol::{Encoded, Format, Note, Nullifier, PostedAction, Receipt, Refusal, Submission};
use veil_rpc::{Failover, NodeUrl};

use self::proto::GuideRequest;
use crate::guide::Leaves;
use crate::ledger::ProvenExcerpt;
pub use crate::limits::MESSAGE_ITEMS_MAX;
use crate::limits::PERIOD;
pub use crate::outcome::Outcome;
use crate::query;
use crate::relay::Relay;
use crate::sequencer::SequencerStatus;

/// The generated messages, client and server.
pub mod proto {
    tonic::include_proto!("veil.v1.gateway");
}

pub(crate) type Stub = proto::gateway_client::GatewayClient<Channel>;

const QUERY_PATIENCE: Duration = Duration::from_secs(2);

/// What used a nullifier up.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every spend is an action")]
pub enum Spend {
    /// An action, which may not have settled yet.
    Action {
        /// The same receipt that its sender got.
        receipt: Receipt,
        /// What the ledger will show of it. An owner can follow their note from this.
        posted: PostedAction,
    },
    /// A forced exit, or the history that an aged chain starts with.
    Other,
}

impl Encoded for Spend {
    const FORMAT: Format = Format { name: "spend", version: 1, bytes_max: 1024 };
}

/// The answer to come for a submitted action, which is sent again after every break until there is
/// one. Dropping this stops the resends, but does not take the action back.
pub struct Pending(BoxFuture<'static, Result<Receipt, Refusal>>);

impl Pending {
    /// Waits at most `patience`. After [`Outcome::Unknown`] it is fine to wait again.
    pub async fn wait(&mut self, patience: Duration) -> Outcome {
        timeout(patience, self).await.map_or(Outcome::Unknown, Outcome::from)
    }
}

impl Future for Pending {
    type Output = Result<Receipt, Refusal>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0.as_mut().poll(context)
    }
}

/// One ordered stream to a cluster's gateways, shared by its clones. It uses the first gateway that
/// works, and moves to the next when that one fails or hangs.
///
/// The client knows no keys: check receipts with [`Receipt::is_signed`].
#[derive(Clone)]
pub struct GatewayClient {
    gateways: Failover<Stub>,
    relay: Relay,
}

impl GatewayClient {
    /// Starts connecting. Must be called inside a Tokio runtime.
    pub fn new(urls: &[NodeUrl]) -> Result<Self, veil_rpc::Error> {
        let gateways = Failover::new(urls, None, Stub::new)?;
        Ok(Self { relay: Relay::start(gateways.clone()), gateways })
    }

    /// Sends an action that has never been sent before, behind all those sent so far. Never blocks.
    ///
    /// An action may spend the successors of earlier ones without waiting for their receipts.
    pub fn submit(&self, action: &Submission) -> Pending {
        self.send(action.encode().into(), false)
    }

    /// Like [`Self::submit`], for an action that an earlier client or process may have sent. A
    /// refusal then rules out those copies too.
    pub fn resubmit(&self, action: &Submission) -> Pending {
        self.send(action.encode().into(), true)
    }

    /// What spent each nullifier, or `None` for those unspent. Reflects every receipt given so far.
    pub async fn lookup(&self, nullifiers: &[Nullifier]) -> Result<Vec<Option<Spend>>, Status> {
        query::lookup(nullifiers, |request| {
            self.gateways.call(QUERY_PATIENCE, move |mut gateway| {
                let request = request.clone();
                async move { gateway.lookup(request).await }
            })
        })
        .await
    }

    /// The items of the first `batches` that spent any of a few `nullifiers`.
    pub async fn find_spends(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Vec<ProvenExcerpt>, Status> {
        let request = &GuideRequest::new(nullifiers, batches);
        let ask = |mut gateway: Stub| async move { gateway.find_spends(request.clone()).await };
        self.gateways.call(QUERY_PATIENCE, ask).await?.get_ref().parse()
    }

    /// The place of each of a few `nullifiers` in the operator's set, after at least `batches`.
    pub async fn open_leaves(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Leaves, Status> {
        let request = &GuideRequest::new(nullifiers, batches);
        let ask = |mut gateway: Stub| async move { gateway.open_leaves(request.clone()).await };
        self.gateways.call(QUERY_PATIENCE, ask).await?.get_ref().parse()
    }

    /// Whether each note exists and is unspent. A deposit becomes live soon after it is final.
    pub async fn are_live(&self, notes: &[Note]) -> Result<Vec<bool>, Status> {
        query::are_live(notes, |notes| {
            let request = proto::AreLiveRequest { notes };
            self.gateways.call(QUERY_PATIENCE, move |mut gateway| {
                let request = request.clone();
                async move { gateway.are_live(request).await }
            })
        })
        .await
    }

    /// The status of the leading sequencer, or of any other if there is no leader.
    pub async fn status(&self) -> Result<SequencerStatus, Status> {
        let ask = |mut gateway: Stub| async move {
            gateway.status(proto::SequencerStatusRequest {}).await
        };
        self.gateways.call(Duration::ZERO, ask).await?.into_inner().try_into()
    }

    fn send(&self, action: Bytes, resend: bool) -> Pending {
        let relay = self.relay.clone();
        let first = relay.send(action.clone(), resend);
        Pending(Box::pin(async move {
            let mut outcome = first.await;
            loop {
                match outcome {
                    Outcome::Receipted(receipt) => return Ok(receipt),
                    Outcome::Refused(refusal) => return Err(refusal),
                    Outcome::Unknown => sleep(PERIOD).await,
                }
                outcome = relay.send(action.clone(), true).await;
            }
        }))
    }
}
