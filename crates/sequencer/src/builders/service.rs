//! The gRPC service that builders call, and that tells provers of them.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::watch;
use tonic::service::Routes;
use tonic::{Request, Response, Status};
use veil_api::building::proto::feed_server::{Feed, FeedServer};
use veil_api::building::proto::{
    BuilderList, BuilderReport, FollowRequest, Nothing, Piece, ReportReply,
};
use veil_api::building::{EndorsedOutline, LANES, ROLLBACK_EVIDENCE_MAX};
use veil_protocol::hash_of;
use veil_replication::Leadership;
use veil_rpc::{Role, require_role};

use super::Builders;
use crate::batch_reader::BatchReader;
use crate::core::{EndorsedBatch, Holding};
use crate::receipt_signer::ReceiptSigner;

/// A builder inside a sequencer has that one's certificate.
const BUILDERS: &[Role] = &[Role::Builder, Role::Sequencer];

struct Service {
    builders: Arc<Builders>,
    batches: Arc<BatchReader>,
    signer: ReceiptSigner,
    leadership: watch::Receiver<Leadership>,
}

pub fn add_routes(
    routes: Routes,
    builders: Arc<Builders>,
    batches: Arc<BatchReader>,
    signer: ReceiptSigner,
    leadership: watch::Receiver<Leadership>,
) -> Routes {
    routes.add_service(FeedServer::new(Service { builders, batches, signer, leadership }))
}

impl Service {
    /// A follower that has not caught up since it started, or has missed a rebuild that a builder has heard
    /// of, may hold batches that its group has given up.
    fn can_feed(&self, rebuilt_at: u64) -> bool {
        let Leadership { leading, ready, .. } = *self.leadership.borrow();
        leading.is_some() || (ready && self.batches.files.rebuilt_at() >= rebuilt_at)
    }

    /// Those of the outlines that are genuine. A builder may be stolen, and a lost batch ends every order.
    fn rollback_evidence(&self, outlines: &[Bytes]) -> Arc<[EndorsedBatch]> {
        let charter = self.signer.charter();
        let check = |encoded: &Bytes| {
            let (outline, endorsement) = borsh::from_slice::<EndorsedOutline>(encoded).ok()?;
            let (number, height) = (outline.number, outline.height);
            let own = self.batches.files.outline(number);
            let batch = EndorsedBatch { number, height, is_replaced: own.is_some() };
            (own != Some(outline) && outline.is_endorsed(&charter, &endorsement)).then_some(batch)
        };
        outlines.iter().take(ROLLBACK_EVIDENCE_MAX).filter_map(check).collect()
    }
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
        let (reader, signer) = (self.batches.clone(), self.signer.clone());
        let request = request.into_inner();
        if !self.can_feed(request.rebuilt_at) {
            return Err(Status::unavailable("this sequencer has yet to catch up with its group"));
        }
        let batches = stream::try_unfold(request.from, move |from| {
            let (reader, signer, request) = (reader.clone(), signer.clone(), request.clone());
            async move {
                let skipped = reader.files.first_from(from).await - from;
                let number = reader.files.first_from(from + skipped.next_multiple_of(LANES)).await;
                let batch = reader.read(number).await?;
                // Only now, as this replica may have been given the key since it stored the batch.
                let batch = batch.map(|batch| signer.endorse(batch)).transpose()?;
                let pieces =
                    batch.map(|it| it.pieces(number, &request)).into_iter().flatten().map(Ok);
                Ok::<_, Status>(Some((stream::iter(pieces), number + LANES)))
            }
        });
        Ok(Response::new(batches.try_flatten().boxed()))
    }

    async fn report(
        &self,
        request: Request<BuilderReport>,
    ) -> Result<Response<ReportReply>, Status> {
        require_role(&request, BUILDERS)?;
        let (mut report, rebuilt_at) = (request.into_inner(), self.batches.files.rebuilt_at());
        let can_feed = self.can_feed(report.rebuilt_at);
        let stored_batches = if can_feed { self.batches.files.stored().end } else { 0 };
        // Its batches are void, and it is about to drop them.
        if report.rebuilt_at < rebuilt_at {
            report.outlook.clear();
            report.built.clear();
        }
        let built = (!report.built.is_empty()).then(|| borsh::from_slice(&report.built));
        let name = (!report.url.is_empty()).then(|| hash_of("veil/builder", &report.url));
        let holding = Holding {
            builder: report.builder,
            name,
            built: built.transpose()?,
            misses_blocks: report.misses_blocks,
            rollback_evidence: self.rollback_evidence(&report.rollback_evidence),
        };
        self.builders.holdings.note(holding, std::time::Instant::now());
        let (place, upstream) = self.builders.place_of(report.builder);
        let (builder, leader) = (report.builder, self.leadership.borrow().leader);
        let posts = self.builders.take_report(report)?;
        let stands_in = (can_feed && leader.is_none()).then(|| self.builders.is_chosen(builder));
        let knows_leader = leader.is_some();
        let stamp = self.builders.stamps.at(std::time::Instant::now());
        Ok(Response::new(ReportReply {
            stamp,
            stored_batches,
            posts,
            rebuilt_at,
            place,
            upstream,
            stands_in,
            knows_leader,
        }))
    }

    async fn list_builders(
        &self,
        request: Request<Nothing>,
    ) -> Result<Response<BuilderList>, Status> {
        require_role(&request, &[Role::Prover, Role::Builder, Role::Sequencer])?;
        Ok(Response::new(self.builders.list()))
    }
}
