//! The gRPC service that builders call, and that tells provers of them.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::building::proto::feed_server::{Feed, FeedServer};
use veil_api::building::proto::{
    BuilderList, BuilderReport, FollowRequest, Nothing, Piece, ReportReply,
};
use veil_rpc::{Role, require_role};

use super::Builders;
use crate::batch_files::BatchFiles;

/// A builder inside a sequencer has that one's certificate.
const BUILDERS: &[Role] = &[Role::Builder, Role::Sequencer];
/// A builder that gets nothing for a second turns to another sequencer, so this suits 0.5 Mbit/s.
const PIECE_BYTES: usize = 32 << 10;

struct Service {
    builders: Arc<Builders>,
    files: Arc<BatchFiles>,
}

pub fn add_routes(routes: Routes, builders: Arc<Builders>, files: Arc<BatchFiles>) -> Routes {
    routes.add_service(FeedServer::new(Service { builders, files }))
}

#[tonic::async_trait]
impl Feed for Service {
    type FollowStream = BoxStream<'static, Result<Piece, Status>>;

    /// Each batch is read when its turn comes, so a slow builder holds only one.
    async fn follow(
        &self,
        request: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        require_role(&request, BUILDERS)?;
        let files = self.files.clone();
        let batches = stream::try_unfold(request.get_ref().from, move |from| {
            let files = files.clone();
            async move {
                let number = files.first_from(from).await;
                let read = veil_host::blocking(move || files.read(number)).await;
                let read = read.map_err(|crash| Status::internal(crash.to_string()))?;
                let batch =
                    read.inspect_err(|error| tracing::error!(%error, "cannot read a batch"))?;
                Ok::<_, Status>(Some((pieces(batch.unwrap_or_default().into()), number + 1)))
            }
        });
        Ok(Response::new(batches.try_flatten().boxed()))
    }

    async fn report(
        &self,
        request: Request<BuilderReport>,
    ) -> Result<Response<ReportReply>, Status> {
        require_role(&request, BUILDERS)?;
        let posts = self.builders.take_report(request.into_inner())?;
        Ok(Response::new(ReportReply { stored_batches: self.files.stored().end, posts }))
    }

    async fn list_builders(
        &self,
        request: Request<Nothing>,
    ) -> Result<Response<BuilderList>, Status> {
        require_role(&request, &[Role::Prover])?;
        Ok(Response::new(self.builders.list()))
    }
}

fn pieces(mut rest: Bytes) -> impl futures::Stream<Item = Result<Piece, Status>> {
    stream::iter(std::iter::from_fn(move || {
        let bytes = rest.split_to(rest.len().min(PIECE_BYTES));
        (!bytes.is_empty()).then(|| Ok(Piece { bytes, is_last: rest.is_empty() }))
    }))
}
