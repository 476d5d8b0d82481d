//! The public gRPC service.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::gateway::ERA_HEADER;
use veil_api::gateway::proto::gateway_server::{Gateway, GatewayServer};
use veil_api::gateway::proto::{
    AreLiveReply, AreLiveRequest, GuideReply, GuideRequest, ListingRequest, LookupReply,
    LookupRequest, Packed, SequencerStatusReply, SequencerStatusRequest, SubmitReply,
    SubmitRequest,
};
use veil_api::sequencer::SequencerClient;
use veil_node::LOST_FINAL_BLOCKS;
use veil_protocol::{Height, Note};
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Clients, Unsent};

use crate::forwarder::{Arrivals, Outage};
use crate::last_receipt::LastReceipt;
use crate::lookups::Lookups;
use crate::order_requests::{Answers, OrderRequests};
use crate::session::Session;
use crate::tally::Tally;

/// Holds a full message of the largest actions.
const REQUEST_BYTES_MAX: usize = 2 << 20;

/// What a proof for one nullifier costs a client, in actions.
const PROOF_COST: usize = 4;

/// How long streams stay open into an outage or a shutdown, to deliver the answers at hand.
const PARTING_TIME: Duration = Duration::from_millis(200);

/// The parts of a running gateway.
pub struct Service {
    pub clients: Clients,
    pub quotas: Clients,
    pub is_crowded: Arc<AtomicBool>,
    pub tally: Arc<Tally>,
    pub sequencer: SequencerClient,
    pub lookups: Lookups,
    pub last_receipt: LastReceipt,
    pub orders: OrderRequests,
    pub forwarder: mpsc::Sender<Arrivals>,
    pub outage: watch::Receiver<Outage>,
    /// With the fence. `None` until a leader has spoken.
    pub era: watch::Receiver<Option<(u64, Height)>>,
    pub shutdown: CancellationToken,
}

impl Service {
    pub fn routes(self) -> Routes {
        Routes::new(GatewayServer::new(self).max_decoding_message_size(REQUEST_BYTES_MAX))
    }

    fn charge<T>(&self, request: &Request<T>, items: usize) -> Result<(), Status> {
        self.clients.of(request)?.charge(items.max(1), Instant::now())
    }

    /// The sequencers, for a question about notes. Those that have gone back with the ledger would call
    /// spent notes live.
    fn history(&self) -> Result<&SequencerClient, Status> {
        match *self.outage.borrow() {
            Some(LOST_FINAL_BLOCKS) => Err(Status::unavailable(LOST_FINAL_BLOCKS)),
            _ => Ok(&self.sequencer),
        }
    }

    /// The era and the fence for a new stream, or `None` if the gateway takes none.
    async fn present_era(&self) -> Option<(u64, Height)> {
        let (mut outage, mut era) = (self.outage.clone(), self.era.clone());
        tokio::select! {
            biased;
            () = self.shutdown.cancelled() => None,
            _ = outage.wait_for(Option::is_some) => None,
            known = era.wait_for(Option::is_some) => *known.ok()?,
        }
    }

    /// Returns when a stream must end. A gateway that is cut off sends its clients on, since another may
    /// still reach the leader. After a new fence, a client that names no era needs a new stream to spend earlier notes.
    fn parting(&self, opened_under: Height) -> impl Future<Output = ()> + use<> {
        let (mut outage, shutdown) = (self.outage.clone(), self.shutdown.clone());
        let mut era = self.era.clone();
        let is_fenced_off = move |named: &Option<(u64, Height)>| {
            format_level() < THIRD_LEVEL && named.is_some_and(|(_, fence)| fence != opened_under)
        };
        async move {
            tokio::select! {
                biased;
                () = shutdown.cancelled() => {}
                _ = outage.wait_for(Option::is_some) => {}
                _ = era.wait_for(is_fenced_off) => {}
            }
            tokio::time::sleep(PARTING_TIME).await;
        }
    }

    async fn turn_to_prove(
        &self,
        request: &Request<GuideRequest>,
        nullifiers: usize,
    ) -> Result<OwnedSemaphorePermit, Status> {
        let client = self.clients.of(request)?;
        client.charge(nullifiers.max(1) * PROOF_COST, Instant::now())?;
        Ok(client.turn(nullifiers).await)
    }
}

#[tonic::async_trait]
impl Gateway for Service {
    type SubmitStream = ReceiverStream<Result<SubmitReply, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        let client = self.clients.of(&request)?;
        let stream = client.open_stream()?;
        let (era, fence) = self.present_era().await.ok_or_else(out_of_service)?;
        let parting = self.parting(fence);
        let session = Session {
            unsent: Unsent::of(&request)?,
            forwarder: self.forwarder.clone(),
            tally: self.tally.clone(),
            client,
            quota: self.quotas.of_remote(&request)?,
            is_crowded: self.is_crowded.clone(),
            fence,
        };
        let (replies, reply_stream) = mpsc::channel(1);
        tokio::spawn(async move {
            let ended = tokio::select! {
                ended = session.run(request.into_inner(), &replies) => ended,
                () = parting => Err(out_of_service()),
            };
            if let Err(status) = ended {
                let _ = replies.send(Err(status)).await;
            }
            drop(stream);
        });
        let mut response = Response::new(ReceiverStream::new(reply_stream));
        response.metadata_mut().insert(ERA_HEADER, era.into());
        Ok(response)
    }

    async fn lookup(
        &self,
        request: Request<LookupRequest>,
    ) -> Result<Response<LookupReply>, Status> {
        self.charge(&request, request.get_ref().parse()?.len())?;
        request.get_ref().signer()?;
        self.history()?;
        let reply = self.lookups.look_up(request.get_ref()).await?;
        self.last_receipt.note_spends(&reply.parse()?);
        Ok(Response::new(reply))
    }

    async fn are_live(
        &self,
        request: Request<AreLiveRequest>,
    ) -> Result<Response<AreLiveReply>, Status> {
        let notes = request.get_ref().parse()?;
        self.charge(&request, notes.len())?;
        let names = |note: &Note| (note.commitment(), note.head.nullifier());
        let commit = move || Vec::from_iter(notes.iter().map(names));
        let notes = veil_host::blocking(commit).await.map_err(|_| out_of_service())?;
        Ok(Response::new(AreLiveReply { live: self.history()?.are_live(&notes).await? }))
    }

    async fn find_spends(
        &self,
        request: Request<GuideRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        let (nullifiers, batches) = (request.get_ref().parse()?, request.get_ref().batches);
        let _turn = self.turn_to_prove(&request, nullifiers.len()).await?;
        Ok(Response::new(GuideReply::new(
            &self.history()?.find_spends(&nullifiers, batches).await?,
        )))
    }

    async fn open_leaves(
        &self,
        request: Request<GuideRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        let (nullifiers, batches) = (request.get_ref().parse()?, request.get_ref().batches);
        let _turn = self.turn_to_prove(&request, nullifiers.len()).await?;
        Ok(Response::new(GuideReply::new(
            &self.history()?.open_leaves(&nullifiers, batches).await?,
        )))
    }

    async fn status(
        &self,
        request: Request<SequencerStatusRequest>,
    ) -> Result<Response<SequencerStatusReply>, Status> {
        self.charge(&request, 1)?;
        // A caller would take the cause of a broken connection for this gateway's own.
        let mut status = self.sequencer.status().await.map_err(|cause| {
            let message = format!("it is up, but no sequencer answers it: {}", cause.message());
            Status::new(cause.code(), message)
        })?;
        status.waiting_for = self.outage.borrow().map(String::from);
        Ok(Response::new(status.into()))
    }

    type AskLogStream = Answers;

    async fn ask_log(&self, request: Request<Packed>) -> Result<Response<Answers>, Status> {
        let client = self.clients.of(&request)?;
        Ok(Response::new(self.orders.pass_on(&client, &request).await?))
    }

    async fn get_listing(
        &self,
        request: Request<ListingRequest>,
    ) -> Result<Response<Packed>, Status> {
        let client = self.clients.of(&request)?;
        Ok(Response::new(self.orders.listing(&client).await?))
    }
}

fn out_of_service() -> Status {
    Status::unavailable("this gateway is stopping, or cannot reach a sequencer with a quorum")
}
