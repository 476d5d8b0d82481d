//! The internal gRPC service, for gateways and administrators.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::building::{BuilderStub, proto as building};
use veil_api::gateway::Spend;
use veil_api::gateway::proto::{
    AreLiveReply, GuideReply, GuideRequest, LookupReply, LookupRequest, SequencerStatusReply,
    SequencerStatusRequest,
};
use veil_api::limits::MESSAGE_ITEMS_MAX;
use veil_api::sequencer::proto::sequencer_server::{Sequencer, SequencerServer};
use veil_api::sequencer::proto::{
    Answers, BatchReply, BatchRequest, CommitmentsRequest, DisputedReceipt, LookupReplies,
    LookupRequests, Nothing, OverviewReply, OverviewRequest, Parcel, ParcelCopy, RebuildReply,
    RebuildRequest, Reports, ReportsRequest,
};
use veil_api::sequencer::{BLOCK_HEADER, EPOCH_HEADER, RECEIPT_HEADER};
use veil_protocol::{Encoded, Nullifier, Receipt};
use veil_rpc::{Role, require_role};

use crate::archive::Found;
use crate::history::Probe;
use crate::node::Node;
use crate::ordering::{NullifierStatus, OrderingState, Spender};
use crate::receipt_signer::LacksKey;
use crate::rounds::Rounds;
use crate::session::{AT_ONCE, Session, Shown};

const CALLERS: &[Role] = &[Role::Gateway, Role::Admin];
const QUEUED_ANSWERS: usize = 64;

/// The service of one replica.
pub struct Service {
    node: Arc<Node>,
    streams_opened: AtomicU64,
    /// Each of these costs the leader a message to every follower.
    barriers: Rounds<Result<(), Status>>,
}

impl Service {
    pub fn routes(node: Arc<Node>) -> Routes {
        let service = Self { node, streams_opened: AtomicU64::new(0), barriers: Rounds::new() };
        Routes::new(SequencerServer::new(service))
    }

    /// [`Node::catch_up`], before a question about notes. The leader may have heard of a loss from a
    /// gateway or a builder that cannot reach this replica.
    async fn follow_leader<T>(&self, request: &Request<T>) -> Result<(), Status> {
        require_role(request, &[Role::Gateway, Role::Admin, Role::Sequencer])?;
        let node = self.node.clone();
        let barrier = async move {
            node.catch_up().await?;
            let leader = node.replica.leadership().borrow().leader;
            let leader =
                leader.ok_or_else(|| Status::unavailable("the sequencers have no leader"))?;
            node.peers.confirm_log(leader).await
        };
        self.barriers.join(barrier).await
    }

    async fn find_spenders(
        &self,
        nullifiers: Vec<Nullifier>,
    ) -> Result<Vec<Option<Spender>>, Status> {
        let node = &self.node;
        let history = node.history.borrow().clone().ok_or_else(Node::loading)?;
        let probed = node.workers.run(move || (history.probe_all(&nullifiers), nullifiers)).await;
        self.read(|ordering| spenders(ordering, probed)).await
    }

    /// Looks at the ordering state, unless that may not be the chain's.
    async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&OrderingState) -> std::io::Result<T> + Send + 'static,
    ) -> Result<T, Status> {
        let seen = self.node.core.read(look).await.ok_or_else(Node::loading)??;
        self.node.check_has_no_doubt().map(|()| seen)
    }
}

#[tonic::async_trait]
impl Sequencer for Service {
    type OrderStream = BoxStream<'static, Result<Answers, Status>>;

    async fn order(
        &self,
        request: Request<Streaming<Parcel>>,
    ) -> Result<Response<Self::OrderStream>, Status> {
        require_role(&request, &[Role::Gateway])?;
        let header = |name| request.metadata().get_bin(name).and_then(|it| it.to_bytes().ok());
        let (receipt, block) = (header(RECEIPT_HEADER), header(BLOCK_HEADER).unwrap_or_default());
        let receipt = match receipt.and_then(|it| Receipt::decode(&it).ok()) {
            Some(receipt) => self.node.see_receipt(receipt).await,
            None => None,
        };
        let (shown, mut leading) = (Shown { receipt, block }, self.node.core.leading.clone());
        // Followers answer questions about notes, so they too must know of a loss.
        let comparing = async {
            shown.until_found(&self.node).await;
            std::future::pending::<Infallible>().await
        };
        let epoch = tokio::select! {
            biased;
            epoch = leading.wait_for(Option::is_some) => epoch.ok().and_then(|epoch| *epoch),
            never = comparing => match never {},
        };
        let epoch = epoch.ok_or_else(|| Status::unavailable("this sequencer is stopping"))?;

        let session = Session::new(self.node.clone(), self.streams_opened.fetch_add(1, Relaxed));
        let (answers, to_send) = mpsc::channel(QUEUED_ANSWERS);
        tokio::spawn(session.run(epoch, shown, request.into_inner(), answers));
        let mut response = Response::new(ReceiverStream::new(to_send).map(Ok).boxed());
        response.metadata_mut().insert(EPOCH_HEADER, epoch.into());
        Ok(response)
    }

    type ShelveStream = BoxStream<'static, Result<Nothing, Status>>;

    async fn shelve(
        &self,
        request: Request<Streaming<ParcelCopy>>,
    ) -> Result<Response<Self::ShelveStream>, Status> {
        require_role(&request, &[Role::Gateway])?;
        let counted = self.node.gateways.count_in(&request);
        let node = self.node.clone();
        let shelving = request.into_inner().try_for_each_concurrent(AT_ONCE, move |copy| {
            let node = node.clone();
            async move {
                let contents = copy.contents.unwrap_or_default().try_into()?;
                node.second_check.take_copy(contents).await;
                Ok(())
            }
        });
        let (ended, end) = mpsc::channel(1);
        tokio::spawn(async move {
            tokio::select! {
                result = shelving => drop(ended.send(result.map(|()| Nothing {})).await),
                () = ended.closed() => {}
            }
            drop(counted);
        });
        Ok(Response::new(ReceiverStream::new(end).boxed()))
    }

    type FollowReportsStream = BoxStream<'static, Result<Reports, Status>>;

    async fn follow_reports(
        &self,
        request: Request<ReportsRequest>,
    ) -> Result<Response<Self::FollowReportsStream>, Status> {
        require_role(&request, &[Role::Sequencer])?;
        let (caller, leadership) = (request.get_ref().member, self.node.replica.leadership());
        // The leader may be known to gateways a moment before it is known here.
        let may_lead = move || leadership.borrow().leader.is_none_or(|it| it == caller as usize);
        Ok(Response::new(self.node.second_check.reports(may_lead).map(Ok).boxed()))
    }

    async fn show_receipt(
        &self,
        request: Request<DisputedReceipt>,
    ) -> Result<Response<Nothing>, Status> {
        require_role(&request, &[Role::Sequencer])?;
        let receipt = Receipt::decode(&request.get_ref().receipt);
        let receipt = receipt.map_err(|error| Status::invalid_argument(error.to_string()))?;
        if let Some(receipt) = self.node.see_receipt(receipt).await {
            self.node.compare(&receipt).await;
        }
        Ok(Response::new(Nothing {}))
    }

    async fn confirm_log(&self, request: Request<Nothing>) -> Result<Response<Nothing>, Status> {
        require_role(&request, &[Role::Sequencer])?;
        self.node.check_has_no_doubt().map(|()| Response::new(Nothing {}))
    }

    async fn confirm_era(&self, request: Request<Nothing>) -> Result<Response<Nothing>, Status> {
        require_role(&request, &[Role::Sequencer])?;
        match self.node.continuity.has_seen_era() {
            true => Ok(Response::new(Nothing {})),
            false => Err(Status::failed_precondition("this sequencer has only just started")),
        }
    }

    async fn get_batch(
        &self,
        request: Request<BatchRequest>,
    ) -> Result<Response<BatchReply>, Status> {
        require_role(&request, &[Role::Sequencer])?;
        // A replica that has not caught up may hold batches that its group has given up.
        self.node.catch_up().await?;
        let batch = self.node.batches.read_for_peer(request.into_inner()).await?;
        Ok(Response::new(BatchReply { batch: batch.into() }))
    }

    async fn lookup(
        &self,
        request: Request<LookupRequest>,
    ) -> Result<Response<LookupReply>, Status> {
        self.follow_leader(&request).await?;
        let (node, asked) = (self.node.clone(), request.get_ref().clone());
        let (signer, spenders) = (asked.signer()?, self.find_spenders(asked.parse()?).await?);
        let mut found = Vec::with_capacity(spenders.len());
        for spender in spenders {
            found.push(match spender {
                Some(spender) => Some(node.archive.find(spender).await?),
                None => None,
            });
        }
        let sign_all = move || {
            let sign = |found: Found| match found {
                Some((at, posted)) => {
                    node.past_receipt(at, &posted).map(|receipt| Spend::Action { receipt, posted })
                }
                None => Ok(Spend::Other),
            };
            let reply = found.into_iter().map(|it| it.map(sign).transpose());
            node.receipt_signer.sign_lookup(reply.collect::<Result<_, _>>()?, &asked, signer)
        };
        match self.node.workers.run(sign_all).await {
            Ok(reply) => Ok(Response::new(reply)),
            // The gateway may reach no other replica. A call that was passed on goes no further.
            Err(LacksKey) if require_role(&request, CALLERS).is_ok() => {
                self.node.peers.lookup(request.into_inner()).await.map(Response::new)
            }
            Err(lack) => Err(lack.into()),
        }
    }

    async fn lookup_unspent(
        &self,
        request: Request<LookupRequests>,
    ) -> Result<Response<LookupReplies>, Status> {
        self.follow_leader(&request).await?;
        let (node, asked) = (self.node.clone(), request.into_inner().requests);
        let nullifiers = asked.iter().map(LookupRequest::parse).collect::<Result<Vec<_>, _>>()?;
        let nullifiers = nullifiers.concat();
        if asked.len().max(nullifiers.len()) > MESSAGE_ITEMS_MAX {
            return Err(Status::invalid_argument("the look-ups do not fit one message"));
        }
        let mut spenders = self.find_spenders(nullifiers).await?.into_iter();
        let mut answer = move |asked: LookupRequest| {
            let count = asked.nullifiers.len();
            let spent = spenders.by_ref().take(count).flatten().count();
            let unspent = (spent == 0).then(|| LookupReply::from_iter(vec![None; count]))?;
            node.receipt_signer.sign_lookup(unspent, &asked, asked.signer().ok()?).ok()
        };
        let answer_all =
            move || asked.into_iter().map(|it| answer(it).unwrap_or_default()).collect();
        Ok(Response::new(LookupReplies { replies: self.node.workers.run(answer_all).await }))
    }

    async fn are_live(
        &self,
        request: Request<CommitmentsRequest>,
    ) -> Result<Response<AreLiveReply>, Status> {
        self.follow_leader(&request).await?;
        let (notes, nullifiers): (Vec<_>, Vec<_>) = request.get_ref().parse()?.into_iter().unzip();
        let history = self.node.history.borrow().clone().ok_or_else(Node::loading)?;
        let probe = move || history.probe_all(&nullifiers).into_iter().zip(nullifiers).zip(notes);
        let probed = self.node.workers.run(probe).await;
        // A revocation names no note, so the ordering state still lists the one that it has parked.
        let look = move |ordering: &OrderingState| {
            let is_live = |((probe, nullifier), note)| {
                let is_unspent = || {
                    ordering
                        .status_of(&nullifier, probe)
                        .map(|it| matches!(it, NullifierStatus::Unspent))
                };
                Ok(ordering.position_of(&note)?.is_some() && is_unspent()?)
            };
            probed.map(is_live).collect::<std::io::Result<_>>()
        };
        let has_deposits =
            self.node.core.summary.borrow().as_ref().is_some_and(|it| it.has_earlier_deposits);
        let live: Vec<bool> = self.read(look).await?;
        if !has_deposits && live.contains(&false) {
            return Err(Status::unavailable("this sequencer is taking in the ledger's deposits"));
        }
        Ok(Response::new(AreLiveReply { live }))
    }

    async fn find_spends(
        &self,
        request: Request<GuideRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        require_role(&request, CALLERS)?;
        self.node.spends(request.get_ref()).await.map(Response::new)
    }

    async fn open_leaves(
        &self,
        request: Request<GuideRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        require_role(&request, CALLERS)?;
        self.node.leaves(request.get_ref()).await.map(Response::new)
    }

    async fn status(
        &self,
        request: Request<SequencerStatusRequest>,
    ) -> Result<Response<SequencerStatusReply>, Status> {
        require_role(&request, CALLERS)?;
        Ok(Response::new(self.node.status().into()))
    }

    async fn rebuild(
        &self,
        request: Request<RebuildRequest>,
    ) -> Result<Response<RebuildReply>, Status> {
        require_role(&request, &[Role::Admin])?;
        let step = self.node.rebuild(request.get_ref().is_confirmed).await?;
        Ok(Response::new(RebuildReply { step: borsh::to_vec(&step)?.into() }))
    }

    async fn get_overview(
        &self,
        request: Request<OverviewRequest>,
    ) -> Result<Response<OverviewReply>, Status> {
        require_role(&request, CALLERS)?;
        let ask = async |mut builder: BuilderStub| builder.get_overview(building::Nothing {}).await;
        let overview = self.node.builders.ask(ask).await?.overview;
        Ok(Response::new(OverviewReply { overview }))
    }
}

/// `None` for each nullifier that is not spent.
fn spenders(
    ordering: &OrderingState,
    (probes, nullifiers): (Vec<Probe>, Vec<Nullifier>),
) -> std::io::Result<Vec<Option<Spender>>> {
    let spender = |(nullifier, probe)| {
        Ok(match ordering.status_of(nullifier, probe)? {
            NullifierStatus::Unspent => None,
            NullifierStatus::SpentBeforeGenesis => Some(Spender::Other),
            NullifierStatus::Spent(place) => Some(ordering.spender(place, *nullifier)),
        })
    };
    nullifiers.iter().zip(probes).map(spender).collect()
}
