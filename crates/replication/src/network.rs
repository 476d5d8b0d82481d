//! Calls to the other members, as openraft makes them.
//!
//! They have no deadlines, which a slow link would miss. The transport ends all the calls to a
//! silent member together.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use std::{error::Error, io, sync::Arc};

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt, TryStreamExt};
use openraft::EmptyNode;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
    RaftNetworkFactory,
};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use parking_lot::Mutex;
use tonic::Status;

use crate::applier::RaftSnapshot;
use crate::election::{Election, Grant};
use crate::fitness::Fitness;
use crate::log::Log;
use crate::node::Node;
use crate::peers::{Client, Peer};
use crate::silence::Silence;
use crate::snapshot::{Snapshot, Snapshots, send::send};
use crate::types::{Lineup, Types, Vote};
use crate::wire::{self, Append, AppendReply, Frame, HandOver, VoteReply};
use crate::{EntryShortener, Tuning, append};

/// A transfer that fails on a working connection, as on a full disk, will not succeed at once.
const FAILED_TRANSFER_PAUSE: Duration = Duration::from_millis(500);
const STALLED_LEASES: u32 = 8;

type CallResult<T> = Result<T, RPCError<Types>>;

#[derive(Clone)]
pub(crate) struct Network {
    peers: Arc<[Arc<Peer>]>,
    snapshots: Arc<Snapshots>,
    shortener: Option<Arc<dyn EntryShortener>>,
    tuning: Tuning,
    election: Arc<Election>,
    lineup: Arc<dyn Fn() -> Lineup + Send + Sync>,
    fitness: Arc<Mutex<Fitness>>,
    silence: Arc<Mutex<Silence>>,
    log: Log,
}

impl Network {
    pub fn new(node: &Node) -> io::Result<Self> {
        Ok(Self {
            peers: node.peers.clone(),
            snapshots: node.disk.snapshots.clone(),
            shortener: node.shortener.clone(),
            tuning: node.config.tuning.clone(),
            election: Election::new(node.config.member).into(),
            lineup: Arc::new(node.disk.lineup_reader()?),
            fitness: node.fitness.clone(),
            silence: node.silence.clone(),
            log: node.disk.log()?,
        })
    }

    fn link(&self, member: usize, for_heartbeats: bool) -> Link {
        Link { member, peer: self.peers[member].clone(), for_heartbeats, network: self.clone() }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = Link;

    async fn new_client(&mut self, member: usize, _: &EmptyNode) -> Link {
        self.link(member, false)
    }

    async fn new_heartbeat_client(&mut self, member: usize, _: &EmptyNode) -> Link {
        self.link(member, true)
    }
}

/// The way to one member.
pub(crate) struct Link {
    member: usize,
    peer: Arc<Peer>,
    for_heartbeats: bool,
    network: Network,
}

/// Every failure is reported this way, because only then does openraft back off.
fn unreachable<E: From<Unreachable<Types>>>(status: Status) -> E {
    Unreachable::from_string(status.message()).into()
}

impl Link {
    async fn ask_for_vote(&self, request: wire::VoteRequest) -> CallResult<VoteResponse<Types>> {
        let call = |mut client: Client, request| async move { client.vote(request).await };
        self.peer.ask::<VoteReply, _>(&request, call).await.map(Into::into).map_err(unreachable)
    }
}

async fn heartbeat(
    peer: Arc<Peer>,
    network: Network,
    request: AppendEntriesRequest<Types>,
) -> Result<AppendResult<Types>, Status> {
    // The monitor's task also passes commands on and hands over. Without it, the others must elect.
    let is_stuck = {
        let fitness = network.fitness.lock();
        fitness.stalled_for(Instant::now()) > network.tuning.lease * STALLED_LEASES
            || fitness.standstill.is_long()
    };
    if is_stuck {
        return Err(Status::unavailable("this leader has stalled"));
    }
    let call = |mut client: Client, request| async move { client.heartbeat(request).await };
    peer.ask::<AppendReply, _>(&Append::new(request, None), call).await.map(Into::into)
}

impl NetBackoff<Types> for Link {
    fn backoff(&self) -> Option<Backoff> {
        None
    }
}

impl NetVote<Types> for Link {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        let Network { election, lineup, peers, .. } = &self.network;
        let (ballot, voters, seat) = (request.vote.into(), lineup().latest, self.member);
        let mut incarnation = self.peer.known_incarnation();
        if incarnation.is_none() && !election.is_decided_by(seat, voters) {
            incarnation = self.peer.incarnation().await;
        }
        let response = self.ask_for_vote(wire::VoteRequest::new(request, false)).await?;
        let (grant, ask) = (Grant { seat, incarnation }, |seat: usize| peers[seat].incarnation());
        if response.vote_granted && !election.count(ballot, grant, voters, ask).await {
            return Err(unreachable(Status::aborted("the election is over")));
        }
        Ok(response)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> CallResult<VoteResponse<Types>> {
        let Network { silence, log, tuning, .. } = &self.network;
        let (request, now) = (wire::VoteRequest::new(request, true), Instant::now());
        if silence.lock().would_overtake(request.ballot.term, tuning.lease, now)
            || log.restraint().holds(tuning, now)
        {
            return Err(unreachable(Status::unavailable("another election is under way")));
        }
        self.ask_for_vote(request).await
    }
}

impl NetStreamAppend<Types> for Link {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, CallResult<BoxStream<'s, CallResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let (peer, Network { shortener, tuning, .. }) = (self.peer.clone(), &self.network);
        let (for_heartbeats, network) = (self.for_heartbeats, self.network.clone());
        Box::pin(async move {
            let replies = match for_heartbeats {
                true => Ok(requests
                    .then(move |it| heartbeat(peer.clone(), network.clone(), it))
                    .boxed()),
                false => append::send::call(peer, requests, shortener.clone(), tuning).await,
            };
            replies.map(|replies| replies.map_err(unreachable).boxed()).map_err(unreachable)
        })
    }
}

impl NetSnapshot<Types> for Link {
    type SnapshotData = Arc<Snapshot>;

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: RaftSnapshot,
        cancelled: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let Network { snapshots, tuning, .. } = &self.network;
        let sent = send(&self.peer, snapshots, snapshot.snapshot, vote.into(), tuning);
        let outcome = tokio::select! {
            closed = cancelled => Err(closed),
            outcome = sent => Ok(outcome),
        };
        self.peer.needs_log_after.store(0, Relaxed);
        match outcome {
            Ok(Ok(_)) => self.peer.feed_for(tuning.hung_after()),
            _ => self.peer.stop_feeding(),
        }
        let outcome = outcome?;
        if let Some(status) = outcome.as_ref().err().filter(|status| status.source().is_none()) {
            tracing::warn!(member = self.member, "cannot send a snapshot: {}", status.message());
            tokio::time::sleep(FAILED_TRANSFER_PAUSE).await;
        }
        // openraft then starts again, with the latest snapshot.
        let outcome = outcome.and_then(|it| it.ok_or_else(|| Status::aborted("one round is over")));
        outcome.map(|ballot| SnapshotResponse::new(ballot.into())).map_err(unreachable)
    }
}

impl NetTransferLeader<Types> for Link {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> CallResult<TransferLeaderResponse<Types>> {
        let reply = self.peer.control.clone().hand_over(Frame::of(&HandOver::from(request))).await;
        reply.map(|_| Ok(())).map_err(unreachable)
    }
}
