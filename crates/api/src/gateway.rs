//! The public service that traders submit actions to, and its client.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};
use tonic::Status;
use veil_market::{Era, GatewayRequest, SignedAnswer, SignedListing};
use veil_protocol::{
    Charter, Encoded, Note, Nullifier, Receipt, Refusal, RulesVersion, Submission,
};
use veil_rpc::{AuthorityKey, Directory, Failover, NodeUrl};

use self::proto::{GuideRequest, ListingRequest, Packed};
pub use crate::generated::gateway as proto;
use crate::guide::Leaves;
use crate::ledger::ProvenExcerpt;
pub use crate::limits::MESSAGE_ITEMS_MAX;
use crate::limits::PERIOD;
pub use crate::outcome::Outcome;
use crate::packed::Unpacking;
use crate::query;
pub use crate::query::Spend;
pub use crate::relay::ERA_HEADER;
use crate::relay::{Relay, Stub};
use crate::sequencer::SequencerStatus;

/// The answer to come for a submitted action, which is sent again after every failure until there is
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
    authority: AuthorityKey,
}

impl GatewayClient {
    /// Starts connecting. Must be called inside a Tokio runtime.
    pub fn new(urls: &[NodeUrl]) -> Result<Self, veil_rpc::Error> {
        Self::over(Directory::fixed(urls))
    }

    /// Like [`Self::new`], for the gateways that `directory` has at any time.
    pub fn over(directory: Directory) -> Result<Self, veil_rpc::Error> {
        let gateways = Failover::over(directory, None, Stub::new)?;
        let authority = gateways.directory().routes()[0].url().authority();
        Ok(Self { relay: Relay::start(gateways.clone()), gateways, authority })
    }

    /// The authority that the cluster's URLs name.
    pub fn authority(&self) -> AuthorityKey {
        self.authority
    }

    /// Sends an action that has never been sent before, behind all those sent so far. Never blocks.
    ///
    /// An action may spend the successors of earlier ones without waiting for their receipts.
    pub fn submit(&self, action: &Submission) -> Pending {
        self.send(action.encode().into(), false)
    }

    /// Like [`Self::submit`], for an action that may have been sent. A refusal then rules out those copies
    /// too. This asks for it anew, so after a restore it can take effect although it was refused.
    pub fn renew(&self, action: &Submission) -> Pending {
        self.send(action.encode().into(), true)
    }

    /// Like [`Self::renew`], but nothing that was refused takes effect. `era` is that of a [`Self::status`]
    /// from before the first copy, and is saved with the action. The outcome is never [`Outcome::Unknown`].
    pub fn resubmit(&self, action: &Submission, era: Era) -> BoxFuture<'static, Outcome> {
        self.insist(action.encode().into(), true, Some(era))
    }

    /// What spent each nullifier, or `None` for those unspent. Reflects every receipt given so far.
    ///
    /// From the seventh rules, which no earlier release runs, the sequencers must have signed the answer.
    pub async fn lookup(
        &self,
        nullifiers: &[Nullifier],
        charter: &Charter,
    ) -> Result<Vec<Option<Spend>>, Status> {
        let signer = Some(charter).filter(|it| it.version() >= RulesVersion::Seventh);
        let ask = |mut node: Stub, it| async move { node.lookup(it).await };
        query::lookup(&self.gateways, nullifiers, signer, ask).await
    }

    /// The items of the first `batches` that spent any of a few `nullifiers`.
    pub async fn find_spends(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Vec<ProvenExcerpt>, Status> {
        let ask = |mut node: Stub, it| async move { node.find_spends(it).await };
        query::ask(&self.gateways, GuideRequest::new(nullifiers, batches), ask).await?.parse()
    }

    /// The place of each of a few `nullifiers` in the operator's set, after at least `batches`.
    pub async fn open_leaves(
        &self,
        nullifiers: &[Nullifier],
        batches: u64,
    ) -> Result<Leaves, Status> {
        let ask = |mut node: Stub, it| async move { node.open_leaves(it).await };
        query::ask(&self.gateways, GuideRequest::new(nullifiers, batches), ask).await?.parse()
    }

    /// Whether each note exists and is unspent. A deposit becomes live soon after it is final.
    pub async fn are_live(&self, notes: &[Note]) -> Result<Vec<bool>, Status> {
        let ask = |mut node: Stub, notes| async move {
            node.are_live(proto::AreLiveRequest { notes }).await
        };
        query::are_live(&self.gateways, notes, ask).await
    }

    /// The status of the leading sequencer, or of any other if there is no leader.
    pub async fn status(&self) -> Result<SequencerStatus, Status> {
        let ask = |mut gateway: Stub| async move {
            gateway.status(proto::SequencerStatusRequest {}).await
        };
        let reply = self.gateways.call_hedged(Duration::ZERO, ask).await?.into_inner();
        SequencerStatus::try_from(reply).inspect(|status| self.relay.suggest_era(status.era))
    }

    /// Has the log take a trader's request. The answers come in pages, and end with its reply. If the
    /// call or the stream fails, the request may still take effect, and is safe to send again.
    pub async fn ask_log(
        &self,
        request: &GatewayRequest,
    ) -> Result<Unpacking<Vec<SignedAnswer>>, Status> {
        let request = &Packed::new(request);
        let ask = |mut gateway: Stub| async move { gateway.ask_log(request.clone()).await };
        Ok(Unpacking::new(self.gateways.call_hedged(Duration::ZERO, ask).await?.into_inner()))
    }

    /// What a wallet needs to route orders. The caller checks its signature.
    pub async fn listing(&self) -> Result<SignedListing, Status> {
        let ask = |mut gateway: Stub| async move { gateway.get_listing(ListingRequest {}).await };
        self.gateways.call_hedged(Duration::ZERO, ask).await?.get_ref().parse()
    }

    fn send(&self, action: Bytes, resend: bool) -> Pending {
        let outcome = self.insist(action, resend, None);
        Pending(Box::pin(async move {
            match outcome.await {
                Outcome::Receipted(receipt) => Ok(receipt),
                Outcome::Refused(refusal) => Err(refusal),
                Outcome::Unknown | Outcome::OtherEra(_) => unreachable!("it is sent again"),
            }
        }))
    }

    fn insist(&self, action: Bytes, resend: bool, era: Option<Era>) -> BoxFuture<'static, Outcome> {
        let relay = self.relay.clone();
        let first = relay.send(action.clone(), resend, era);
        Box::pin(async move {
            let mut outcome = first.await;
            while outcome == Outcome::Unknown {
                sleep(PERIOD).await;
                outcome = relay.send(action.clone(), true, era).await;
            }
            outcome
        })
    }
}
