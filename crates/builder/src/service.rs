//! What a builder answers for wallets and operators, through the sequencers.

use tokio::sync::watch;
use tonic::{Request, Response, Status};
use veil_api::building::proto::{BuilderStatus, Nothing, OverviewReply, builder_server};
use veil_api::gateway::proto::{GuideReply, GuideRequest};
use veil_api::ledger::LedgerStatus;
use veil_node::SigningKeys;
use veil_protocol::Encoded;
use veil_rpc::{Role, require_role};
use veil_settlement::Pipeline;

use crate::leaves::LeafOpener;

const CALLERS: &[Role] = &[Role::Sequencer, Role::Admin];

#[derive(Clone)]
pub struct Service {
    pub pipeline: Pipeline,
    pub opener: LeafOpener,
    pub has_trees: watch::Receiver<bool>,
    pub statuses: watch::Receiver<Option<LedgerStatus>>,
    pub operator_keys: SigningKeys,
}

impl Service {
    /// Why it could not settle anything, if that is so.
    pub fn waiting_for(&self) -> Option<&'static str> {
        match self.statuses.borrow().as_ref().map(|it| self.operator_keys.get(&it.operator)) {
            Some(None) => Some(
                "the operator's key has been replaced; copy the keys from its folder in the \
                 cluster's directory",
            ),
            None => Some("the ledger has not answered"),
            _ if !*self.has_trees.borrow() => Some("it is bringing its trees up to the ledger"),
            _ => None,
        }
    }
}

#[tonic::async_trait]
impl builder_server::Builder for Service {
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

    async fn get_overview(
        &self,
        request: Request<Nothing>,
    ) -> Result<Response<OverviewReply>, Status> {
        require_role(&request, CALLERS)?;
        Ok(Response::new(OverviewReply { overview: self.pipeline.overview().encode().into() }))
    }

    async fn status(&self, request: Request<Nothing>) -> Result<Response<BuilderStatus>, Status> {
        require_role(&request, CALLERS)?;
        let waiting_for = self.waiting_for().unwrap_or_default().into();
        Ok(Response::new(BuilderStatus { waiting_for, posts: self.pipeline.leads() }))
    }
}
