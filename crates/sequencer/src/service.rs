//! The internal gRPC service, for gateways and administrators.

use std::io;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::{mpsc, watch};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::gateway::MESSAGE_ITEMS_MAX;
use veil_api::gateway::proto::{
    ActionAnswer, AreLiveReply, LookupReply, LookupRequest, SequencerStatusReply,
    SequencerStatusRequest, SubmitReply, SubmitRequest, SubmittedAction,
};
use veil_api::sequencer::TERM_HEADER;
use veil_api::sequencer::proto::CommitmentsRequest;
use veil_api::sequencer::proto::sequencer_server::{Sequencer, SequencerServer};
use veil_api::sequencer::proto::{OverviewReply, OverviewRequest};
use veil_protocol::{CheckedAction, Encoded};
use veil_rpc::{Role, require_role};

use crate::archive::loading;
use crate::book::{Clearance, History};
use crate::leader::{Asker, Desk};
use crate::node::Node;
use crate::triage;

const CALLERS: &[Role] = &[Role::Gateway, Role::Admin];

/// The service of one replica.
pub struct Service {
    pub node: Arc<Node>,
    pub desk: watch::Receiver<Option<Desk>>,
}

impl Service {
    pub fn routes(self) -> Routes {
        Routes::new(SequencerServer::new(self))
    }

    /// Waits until this replica has applied all that any replica has answered for.
    async fn catch_up<T>(&self, request: &Request<T>) -> Result<(), Status> {
        require_role(request, CALLERS)?;
        let caught_up = self.node.replica.read_barrier().await;
        caught_up.map_err(|error| Status::unavailable(error.to_string()))
    }
}

#[tonic::async_trait]
impl Sequencer for Service {
    type SubmitStream = BoxStream<'static, Result<SubmitReply, Status>>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>, Status> {
        // The book takes a gateway's checks on trust, and one bad action would stop settlement.
        require_role(&request, &[Role::Gateway])?;
        let mut desks = self.desk.clone();
        let is_open =
            |desk: &Option<Desk>| desk.as_ref().is_some_and(|it| !it.requests.is_closed());
        let desk = desks.wait_for(is_open).await.ok().and_then(|desk| desk.clone());
        let desk = desk.ok_or_else(|| Status::unavailable("this sequencer is stopping"))?;
        let term = desk.term;
        let history = self.node.shared.book().ok_or_else(loading)?.history().clone();

        let (answers, answer_stream) = mpsc::unbounded_channel();
        let reading = tokio::spawn(pass_on(request.into_inner(), desk, history, answers));
        let replies = UnboundedReceiverStream::new(answer_stream)
            .ready_chunks(MESSAGE_ITEMS_MAX)
            .map(|answers| Ok(SubmitReply { answers }))
            .take_until(reading);
        let mut response = Response::new(replies.boxed());
        response.metadata_mut().insert(TERM_HEADER, term.into());
        Ok(response)
    }

    async fn lookup(
        &self,
        request: Request<LookupRequest>,
    ) -> Result<Response<LookupReply>, Status> {
        self.catch_up(&request).await?;
        let mut spends = Vec::new();
        for nullifier in request.get_ref().parse()? {
            spends.push(self.node.archive.lookup(&nullifier).await?);
        }
        Ok(Response::new(spends.into_iter().collect()))
    }

    async fn are_live(
        &self,
        request: Request<CommitmentsRequest>,
    ) -> Result<Response<AreLiveReply>, Status> {
        self.catch_up(&request).await?;
        let notes = request.get_ref().parse()?;
        let book = self.node.shared.book().ok_or_else(loading)?;
        let live = notes.iter().map(|note| book.state().live.contains(note)).collect();
        Ok(Response::new(AreLiveReply { live }))
    }

    async fn status(
        &self,
        request: Request<SequencerStatusRequest>,
    ) -> Result<Response<SequencerStatusReply>, Status> {
        require_role(&request, CALLERS)?;
        Ok(Response::new(self.node.status().into()))
    }

    async fn get_overview(
        &self,
        request: Request<OverviewRequest>,
    ) -> Result<Response<OverviewReply>, Status> {
        require_role(&request, CALLERS)?;
        Ok(Response::new(OverviewReply { overview: self.node.pipeline.overview().encode().into() }))
    }
}

/// Prepares a gateway's actions for the intake, until the gateway leaves or the term ends. Each
/// stream has a task, so this work is spread over the cores.
async fn pass_on(
    mut messages: Streaming<SubmitRequest>,
    desk: Desk,
    history: History,
    answers: mpsc::UnboundedSender<ActionAnswer>,
) {
    loop {
        let message = tokio::select! {
            message = messages.message() => message,
            () = desk.requests.closed() => return,
        };
        let Ok(Some(message)) = message else { return };
        match prepare(message, &history, &answers) {
            Ok(requests) => drop(desk.requests.send(requests).await),
            Err(error) => return tracing::error!("dropping a gateway's stream: {error}"),
        }
    }
}

fn prepare(
    message: SubmitRequest,
    history: &History,
    answers: &mpsc::UnboundedSender<ActionAnswer>,
) -> io::Result<Vec<triage::Request<Asker>>> {
    let decode = |SubmittedAction { id, action, resend }| {
        let action = Box::new(CheckedAction::decode(&action).map_err(io::Error::other)?);
        let asker = Asker { id, answers: answers.clone() };
        Ok(triage::Request { action, resend, clearance: Clearance::default(), asker })
    };
    let mut requests = message.actions.into_iter().map(decode).collect::<io::Result<Vec<_>>>()?;
    history.clear_all(&mut requests, |request| (&request.action, &mut request.clearance))?;
    Ok(requests)
}
