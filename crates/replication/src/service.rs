//! Answers to the other members' calls.

use std::io::ErrorKind::InvalidInput;
use std::{fmt::Display, io, pin::pin, sync::Arc, time::Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::stream::{self, BoxStream, StreamExt};
use tokio::sync::OwnedMutexGuard;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_rpc::Directory;

use crate::applier::{Raft, for_raft};
use crate::error::is_damage;
use crate::files::blocking;
use crate::image::lending::{self, Lender};
use crate::node::Node;
use crate::rejoin::survey::Condition;
use crate::rejoin::{divergence, going_back, parting, tail, trust};
use crate::roster::Caller;
use crate::snapshot::Manifest;
use crate::snapshot::inspection::check_received;
use crate::snapshot::receive::Transfer;
use crate::status::Recency;
use crate::types::{Ballot, Incarnation};
use crate::wire::proto::replication_server::{Replication, ReplicationServer};
use crate::wire::{
    Append, AppendReply, Chunk, FRAME_BYTES_MAX, Frame, HandOver, Install, Installed, Piece,
    SurveyReply, SurveyRequest, VoteReply, VoteRequest,
};
use crate::{append, removal, takeover};

type Answer = Result<Response<Frame>, Status>;

#[derive(Clone)]
pub(crate) struct Service {
    node: Arc<Node>,
    lender: Arc<Lender>,
}

impl Service {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, lender: Arc::default() }
    }

    pub fn add_to(self, routes: Routes) -> Routes {
        let routes = Directory::add_routes(self.node.roster.members.subscribe(), routes);
        routes.add_service(ReplicationServer::new(self).max_decoding_message_size(FRAME_BYTES_MAX))
    }

    fn require_role<T>(&self, request: &Request<T>) -> Result<(), Status> {
        veil_rpc::require_role(request, &[self.node.config.own_url().role()])?;
        self.node.roster.require_group(request.metadata())
    }

    fn require_member<T>(&self, request: &Request<T>) -> Result<Caller, Status> {
        self.require_role(request)?;
        let caller = Caller::of(request.metadata()).filter(|it| self.node.roster.counts(*it));
        let (mut fitness, now) = (self.node.fitness.lock(), Instant::now());
        fitness.called_at = Some(now);
        fitness.port.note_call(now);
        caller.ok_or_else(|| Status::failed_precondition("another machine has the caller's place"))
    }

    /// A machine whose member has moved is not heard.
    fn hear<T>(&self, request: &Request<T>, introduction: Option<Incarnation>) -> io::Result<()> {
        let Node { roster, peers, .. } = &*self.node;
        let caller = Caller::of(request.metadata()).filter(|caller| roster.counts(*caller));
        caller.map_or(Ok(()), |caller| peers[caller.member].hear(introduction))
    }

    fn open<T: BorshDeserialize>(&self, request: &Request<Frame>) -> Result<T, Status> {
        self.require_member(request)?;
        request.get_ref().open()
    }

    fn raft(&self) -> Result<&Raft, Status> {
        self.node.raft.get().ok_or_else(|| unavailable("this member has not rejoined yet"))
    }

    /// The server outlives the replica, which must write nothing once it has released its directory.
    async fn transfer(&self) -> Result<OwnedMutexGuard<Option<Transfer>>, Status> {
        let slot = self.node.transfer.clone().lock_owned().await;
        if self.node.stopped.is_cancelled() { Err(unavailable("stopping")) } else { Ok(slot) }
    }

    async fn install(self, install: Install) -> Result<Installed, Status> {
        let mut slot = self.transfer().await?;
        let transfer = slot.take_if(|transfer| transfer.snapshot_id() == install.snapshot);
        let transfer = transfer.ok_or_else(not_offered)?;
        let snapshots = self.node.disk.snapshots.clone();
        let staged =
            blocking(move || transfer.finish(&snapshots)).await.map_err(transfer_failed)?;
        let met_damage =
            check_received(&self.node, staged.clone()).await.map_err(transfer_failed)?;

        let snapshot = for_raft(staged);
        let response = self.raft()?.install_full_snapshot(install.ballot.into(), snapshot).await;
        let ballot = Ballot::from(response.map_err(unavailable)?.vote);
        // If the sender has been outvoted, its successor will want what was staged.
        if ballot <= install.ballot {
            let snapshots = self.node.disk.snapshots.clone();
            blocking(move || snapshots.clear_incoming()).await?;
        }
        Ok(Installed { ballot, met_damage })
    }
}

fn from_admin<T: BorshDeserialize>(request: &Request<Frame>) -> Result<T, Status> {
    veil_rpc::require_role(request, &[veil_rpc::Role::Admin])?;
    request.get_ref().open()
}

fn answer(value: &impl BorshSerialize) -> Answer {
    Ok(Response::new(Frame::of(value)))
}

fn unavailable(cause: impl Display) -> Status {
    Status::unavailable(cause.to_string())
}

fn not_offered() -> Status {
    Status::failed_precondition("that snapshot is not being received; offer it again")
}

/// Nothing in use was touched, so the replica carries on and the leader tries again.
fn transfer_failed(error: io::Error) -> Status {
    tracing::warn!(%error, "cannot receive a snapshot");
    if is_damage(&error) { Status::data_loss(error.to_string()) } else { error.into() }
}

#[tonic::async_trait]
impl Replication for Service {
    type AppendStream = BoxStream<'static, Result<Frame, Status>>;

    async fn status(&self, request: Request<Frame>) -> Answer {
        veil_rpc::require_role(&request, &[veil_rpc::Role::Admin, veil_rpc::Role::Gateway])?;
        answer(&self.node.status())
    }

    async fn recency(&self, request: Request<Frame>) -> Answer {
        veil_rpc::require_role(&request, &[veil_rpc::Role::Admin])?;
        let report = self.node.report();
        answer(&Recency { era: report.era, term: report.last.term })
    }

    async fn trust_disk(&self, request: Request<Frame>) -> Answer {
        veil_rpc::require_role(&request, &[veil_rpc::Role::Admin])?;
        let node = self.node.clone();
        // It must not stop halfway if the caller goes away.
        let obeyed = tokio::spawn(async move { trust::obey(&node).await });
        answer(&obeyed.await.map_err(unavailable)??)
    }

    async fn rejoin(&self, request: Request<Frame>) -> Answer {
        veil_rpc::require_role(&request, &[veil_rpc::Role::Admin])?;
        answer(&trust::recall(&self.node).await)
    }

    async fn remove_members(&self, request: Request<Frame>) -> Answer {
        answer(&removal::remove(&self.node, from_admin(&request)?).await?)
    }

    async fn check_removal(&self, request: Request<Frame>) -> Answer {
        answer(&removal::check(&self.node, from_admin(&request)?).await?)
    }

    async fn survey(&self, request: Request<Frame>) -> Answer {
        self.require_role(&request)?;
        let (SurveyRequest { member, roster, run, introduction }, own) =
            (request.get_ref().open()?, &self.node.roster);
        if member != self.node.config.member || !own.fits(&roster) {
            return Err(Status::failed_precondition("give every member the same `members` list"));
        }
        own.learn(roster).await?;
        self.hear(&request, introduction)?;
        let report = own.is_settled().then(|| self.node.report());
        let report = report.filter(|report| report.condition != Condition::Amended);
        let caller = Caller::of(request.metadata()).and_then(|it| self.node.peers.get(it.member));
        let parted = caller.and_then(|caller| caller.testimony.lock().before(run));
        // A witness that stops may have released that run already.
        let parted = parted.filter(|_| !self.node.leaving.is_cancelled());
        let (roster, introduction) = (own.members.borrow().clone(), self.node.memo.introduction());
        answer(&SurveyReply {
            report,
            parted,
            roster,
            introduction,
            milestone: self.node.memo.milestone(),
            recollection: going_back::testimony(&self.node),
        })
    }

    async fn part(&self, request: Request<Frame>) -> Answer {
        let caller = self.require_member(&request)?;
        answer(&parting::witness(&self.node, caller.member, request.get_ref().open()?).await?)
    }

    async fn read_tail(&self, request: Request<Frame>) -> Answer {
        answer(&tail::read(&self.node, self.open(&request)?).await?)
    }

    async fn append(
        &self,
        request: Request<Streaming<Piece>>,
    ) -> Result<Response<Self::AppendStream>, Status> {
        let (caller, pieces) = (self.require_member(&request)?, request.into_inner());
        let replies = append::receive::answer(self.node.clone(), self.raft()?, caller, pieces);
        Ok(Response::new(replies))
    }

    async fn heartbeat(&self, request: Request<Frame>) -> Answer {
        let heartbeat: Append = self.open(&request)?;
        divergence::check_log(&self.node, heartbeat.ballot, heartbeat.positions())?;
        let heartbeat = heartbeat.expand(None).await;
        let heartbeat = heartbeat.ok_or_else(|| Status::invalid_argument("not a heartbeat"))?;
        let mut results = pin!(self.raft()?.stream_append(stream::iter([heartbeat])));
        let result = results.next().await.ok_or_else(|| unavailable("stopping"))?;
        answer(&AppendReply::from(result.map_err(unavailable)?))
    }

    async fn vote(&self, request: Request<Frame>) -> Answer {
        let asked: VoteRequest = self.open(&request)?;
        let raft = self.raft()?;
        if asked.last < self.node.standing.lock().floor {
            return Err(unavailable("the candidate may lack entries that this member once held"));
        }
        if asked.pre_vote && takeover::is_loyal(&self.node, raft) {
            return Err(unavailable("this member still hears from its leader"));
        }
        let is_pre_vote = asked.pre_vote;
        let response = match is_pre_vote {
            true => raft.pre_vote(asked.into()).await,
            false => {
                self.node.silence.lock().asked_to_vote = Some((asked.ballot.term, Instant::now()));
                raft.vote(asked.into()).await
            }
        };
        // This comes last, as the question may have waited for the sync of a vote.
        let (log, tuning) = (self.node.disk.log()?, &self.node.config.tuning);
        if is_pre_vote && log.restraint().holds(tuning, Instant::now()) {
            return Err(unavailable("another election is under way"));
        }
        answer(&VoteReply::from(response.map_err(unavailable)?))
    }

    async fn hand_over(&self, request: Request<Frame>) -> Answer {
        let hand_over: HandOver = self.open(&request)?;
        let raft = self.raft()?;
        if self.node.standing.lock().floor.is_some() {
            return Err(unavailable("this member is still catching up"));
        }
        let accepted = raft.handle_transfer_leader(hand_over.into()).await.map_err(unavailable)?;
        answer(&accepted.map_err(unavailable)?)
    }

    async fn forecast(&self, request: Request<Frame>) -> Answer {
        self.require_member(&request)?;
        answer(&self.node.prospect().await)
    }

    async fn echo(&self, request: Request<Frame>) -> Answer {
        self.require_member(&request)?;
        Ok(Response::new(request.into_inner()))
    }

    async fn knock(&self, request: Request<Frame>) -> Answer {
        self.require_role(&request)?;
        let (introduction, milestone) = request.get_ref().open()?;
        self.hear(&request, introduction)?;
        self.node.memo.note_milestone(milestone);
        self.node.fitness.lock().port.note_knock();
        answer(&())
    }

    async fn read_index(&self, request: Request<Frame>) -> Answer {
        self.require_member(&request)?;
        answer(&self.node.read_index().await.map_err(unavailable)?)
    }

    async fn offer_snapshot(&self, request: Request<Frame>) -> Answer {
        let manifest: Manifest = self.open(&request)?;
        self.raft()?;
        divergence::check_snapshot(&self.node, manifest.last)?;
        tracing::info!(index = manifest.last.index, "receiving a snapshot");
        let mut slot = self.transfer().await?;
        let snapshots = self.node.disk.snapshots.clone();
        let offsets = blocking(move || {
            // A leader breaks off whenever it loses its quorum, and on a slow link that is often.
            let open = slot.as_ref().filter(|open| open.snapshot_id() == manifest.id);
            if let Some(open) = open.filter(|open| open.is_staged()) {
                return open.offsets();
            }
            *slot = None;
            let (transfer, offsets) = Transfer::begin(&snapshots, manifest)?;
            *slot = Some(transfer);
            Ok(offsets)
        });
        answer(&offsets.await.map_err(transfer_failed)?)
    }

    async fn send_chunk(&self, request: Request<Frame>) -> Answer {
        let chunk: Chunk = self.open(&request)?;
        let mut slot = self.transfer().await?;
        let written = blocking(move || {
            let transfer = slot.as_ref().filter(|open| open.snapshot_id() == chunk.snapshot);
            let written = transfer.map(|transfer| transfer.write(&chunk)).transpose();
            // The chunk may be torn, so the next offer must go back behind it.
            written.inspect_err(|error| drop(slot.take_if(|_| error.kind() != InvalidInput)))
        });
        answer(&written.await.map_err(transfer_failed)?.ok_or_else(not_offered)?)
    }

    async fn read_excerpt(&self, request: Request<Frame>) -> Answer {
        let excerpt = from_admin(&request).or_else(|_| self.open(&request))?;
        // Until it has rejoined, its files may be of a history that the group has given up.
        self.raft()?;
        let snapshots = self.node.disk.snapshots.clone();
        answer(&blocking(move || snapshots.excerpt(&excerpt)).await?)
    }

    async fn read_image(&self, request: Request<Frame>) -> Answer {
        answer(&self.lender.image(&self.node, from_admin(&request)?).await?)
    }

    async fn read_entries(&self, request: Request<Frame>) -> Answer {
        answer(&lending::entries(&self.node, from_admin(&request)?).await?)
    }

    async fn read_fixed(&self, request: Request<Frame>) -> Answer {
        let (file, offset) = from_admin(&request)?;
        answer(&self.lender.fixed(&self.node, file, offset).await?)
    }

    async fn check_excerpt(&self, request: Request<Frame>) -> Answer {
        answer(&lending::check(&self.node, from_admin(&request)?).await?)
    }

    async fn install_snapshot(&self, request: Request<Frame>) -> Answer {
        let installed = tokio::spawn(self.clone().install(self.open(&request)?));
        answer(&installed.await.map_err(unavailable)??)
    }
}
