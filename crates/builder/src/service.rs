//! What a builder answers for wallets and operators, through the sequencers, and for the next builder.

use std::io;
use std::sync::Arc;

use futures::stream::BoxStream;
use tokio::sync::watch;
use tonic::{Request, Response, Status};
use veil_api::building::proto::{
    BuilderStatus, ExcerptsRequest, FollowRequest, LeavesReply, LeavesRequest, Nothing,
    OverviewReply, Piece, builder_server,
};
use veil_api::gateway::proto::{GuideReply, GuideRequest};
use veil_node::{DiskWatch, FinalBlockWatch, LedgerTip, SigningKeys};
use veil_protocol::{Encoded, Genesis, RollupState};
use veil_rpc::{Role, require_role};
use veil_settlement::Pipeline;
use veil_store::{Location, Refill};

use crate::copying::LEAVES_PER_CALL;
use crate::final_batches::FinalBatches;
use crate::leaves::LeafOpener;
use crate::relay::Relay;

const CALLERS: &[Role] = &[Role::Sequencer, Role::Admin];

#[derive(Clone)]
pub struct Service {
    pub pipeline: Pipeline,
    pub relay: Relay,
    pub opener: LeafOpener,
    pub final_batches: FinalBatches,
    pub has_trees: watch::Receiver<bool>,
    pub statuses: watch::Receiver<Option<LedgerTip>>,
    pub operator_keys: SigningKeys,
    pub disks: DiskWatch,
    pub final_block: FinalBlockWatch,
    pub genesis: Arc<Genesis>,
    pub trees: Location,
    /// The state of the trees, while they are open.
    pub built: watch::Receiver<Option<RollupState>>,
}

impl Service {
    /// Why it is not ready. With a hung disk it still settles what it has built.
    pub fn need(&self) -> Option<&'static str> {
        self.disks.hangs().then_some("its disk does not answer").or_else(|| self.waiting_for())
    }

    /// Why it could not settle anything, if that is so.
    pub fn waiting_for(&self) -> Option<&'static str> {
        match self.statuses.borrow().as_ref().map(|it| self.operator_keys.get(&it.status.operator))
        {
            Some(None) => Some(
                "the operator's key has been replaced; copy the keys from its folder in the \
                 cluster's directory",
            ),
            None => Some("the ledger has not answered"),
            _ if !*self.has_trees.borrow() => Some("it is bringing its trees up to the ledger"),
            _ => self.final_block.need(),
        }
    }
}

#[tonic::async_trait]
impl builder_server::Builder for Service {
    type FollowStream = BoxStream<'static, Result<Piece, Status>>;

    async fn follow(
        &self,
        request: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        require_role(&request, &[Role::Builder])?;
        Ok(Response::new(self.relay.follow(request.into_inner())))
    }

    async fn copy_leaves(
        &self,
        request: Request<LeavesRequest>,
    ) -> Result<Response<LeavesReply>, Status> {
        require_role(&request, &[Role::Builder, Role::Sequencer])?;
        let asked = request.into_inner();
        let built = self.built.borrow().clone();
        let built = built.filter(|built| built.batches >= asked.batches && self.need().is_none());
        let built = built.ok_or_else(|| Status::unavailable("this builder is catching up"))?;
        let within = |first: u64, count, held| {
            let end =
                first.checked_add(count).filter(|end| *end <= held && count <= LEAVES_PER_CALL);
            end.map(|end| first..end).ok_or_else(|| Status::invalid_argument("too many leaves"))
        };
        let nullifiers = within(asked.first_nullifier, asked.nullifiers, built.nullifiers)?;
        let notes = within(asked.first_note, asked.notes, built.notes.leaves())?;
        let (trees, genesis) = (self.trees.clone(), self.genesis.clone());
        let read = veil_host::blocking(move || Refill::read(&trees, &genesis, nullifiers, notes));
        let leaves = read.await.map_err(io::Error::from)?.map_err(io::Error::from)?;
        Ok(Response::new(LeavesReply { leaves: borsh::to_vec(&leaves)?.into() }))
    }

    async fn open_leaves(
        &self,
        request: Request<GuideRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        require_role(&request, CALLERS)?;
        let (nullifiers, batches) = (request.get_ref().parse()?, request.get_ref().batches);
        let behind = || Status::unavailable("this builder is catching up");
        self.has_trees.borrow().then_some(()).ok_or_else(behind)?;
        let leaves = self.opener.open(nullifiers).await?;
        (leaves.under.batches >= batches)
            .then(|| GuideReply::new(&leaves).into())
            .ok_or_else(behind)
    }

    async fn get_excerpts(
        &self,
        request: Request<ExcerptsRequest>,
    ) -> Result<Response<GuideReply>, Status> {
        require_role(&request, CALLERS)?;
        let ExcerptsRequest { places, batches } = request.into_inner();
        let excerpts = self.final_batches.excerpts(borsh::from_slice(&places)?, batches).await?;
        Ok(Response::new(GuideReply::new(&excerpts)))
    }

    async fn get_overview(
        &self,
        request: Request<Nothing>,
    ) -> Result<Response<OverviewReply>, Status> {
        require_role(&request, CALLERS)?;
        // Without its trees it lists no batch, however many are waiting.
        self.waiting_for().map_or(Ok(()), |need| Err(Status::unavailable(need)))?;
        Ok(Response::new(OverviewReply { overview: self.pipeline.overview().encode().into() }))
    }

    async fn status(&self, request: Request<Nothing>) -> Result<Response<BuilderStatus>, Status> {
        require_role(&request, &[Role::Sequencer, Role::Admin, Role::Gateway])?;
        let waiting_for = self.need().unwrap_or_default().into();
        Ok(Response::new(BuilderStatus { waiting_for, posts: self.pipeline.leads() }))
    }
}
