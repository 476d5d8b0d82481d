//! One trader's stream. Requests are checked in parallel, and reach the leader in the order sent.

mod checks;
mod greeting;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::{Response, Status, Streaming};
use veil_api::exchange::proto::exchange_server::{Exchange, ExchangeServer};
use veil_api::exchange::proto::{
    ExchangeMessage, Group, RulesReply, RulesRequest, SavedRulesReply, SavedRulesRequest, Tagged,
    TraderMessage,
};
use veil_api::exchange::{
    BATCH_ITEMS_MAX, LeaseStep, MESSAGE_BYTES_MAX, MESSAGE_ITEMS_MAX, PAGE_ITEMS, Rejection,
    Request,
};
use veil_protocol::{ChainId, Encoded, Fee, PublicKey};
use veil_replication::Replica;
use veil_rpc::{Binding, CallersSocket, Client, Clients, Role, Unsent, require_role};

pub use self::checks::Checker;
use self::checks::{Checking, chain_of};
pub use self::greeting::describe_group;
use self::greeting::{announce_moves, signers};
use crate::machine::Applied;
use crate::outbox::{Messages, Outbox, ReplyTo};
use crate::saved_rules::SavedRules;
use crate::task::{Input, Lead};

/// Any client answers the pings of each second.
const HEARD_WITHIN: Duration = Duration::from_secs(2);
const SIGN_IN_PATIENCE: Duration = Duration::from_secs(10);
/// The cost of a stream's unanswered requests. Past it they are rejected.
const WINDOW: usize = 16_384;
/// One task checks about a millisecond of signatures. A batch is never divided.
const CHUNK_SIGNATURES: usize = 16;
const CHUNK_REQUESTS: usize = 256;
/// Past its limits a stream's cancels are not rejected, but each unit of their cost takes this long.
const CANCEL_PAUSE: Duration = Duration::from_millis(2);

/// What all streams share.
#[derive(Clone)]
pub struct Service {
    pub chain: ChainId,
    pub group: watch::Receiver<Group>,
    pub clients: Arc<Clients>,
    pub rules_path: std::path::PathBuf,
    pub checker: Arc<Checker>,
    pub leads: watch::Receiver<Option<Lead>>,
    pub replica: Replica<Applied>,
}

struct Session {
    checker: Arc<Checker>,
    client: Arc<Client>,
    trader: PublicKey,
    outbox: Arc<Outbox>,
    window: Arc<Semaphore>,
    ahead: mpsc::Sender<Input>,
}

#[tonic::async_trait]
impl Exchange for Service {
    type TradeStream = ReceiverStream<Result<ExchangeMessage, Status>>;

    async fn trade(
        &self,
        request: tonic::Request<Streaming<TraderMessage>>,
    ) -> Result<Response<Self::TradeStream>, Status> {
        let client = self.clients.of(&request)?;
        client.charge(1, Instant::now())?;
        let (counted, service) = (client.open_stream()?, self.clone());
        let (messages, stream) = mpsc::channel(2);
        let connection = (request.extensions().get().copied(), Unsent::of(&request)?);
        self.replica.note_client();
        let present = note_presence(self.replica.clone(), CallersSocket::of(&request));
        tokio::spawn(async move {
            let served = tokio::select! {
                served = service.serve(client, connection, request.into_inner(), &messages) => served,
                never = present => match never {},
            };
            if let Err(status) = served {
                let _ = messages.send(Err(status)).await;
            }
            drop(counted);
        });
        Ok(Response::new(ReceiverStream::new(stream)))
    }

    async fn change_rules(
        &self,
        request: tonic::Request<RulesRequest>,
    ) -> Result<Response<RulesReply>, Status> {
        require_role(&request, &[Role::Admin])?;
        let change = borsh::from_slice(&request.get_ref().change);
        let change = change.map_err(|error| Status::invalid_argument(error.to_string()))?;
        let (lead, (reply, changed)) = (self.leads.borrow().clone(), oneshot::channel());
        let _ = lead.ok_or_else(not_leading)?.ahead.send(Input::ChangeRules(change, reply)).await;
        let rules = borsh::to_vec(&changed.await.map_err(|_| not_leading())?)?.into();
        Ok(Response::new(RulesReply { rules }))
    }

    async fn get_saved_rules(
        &self,
        request: tonic::Request<SavedRulesRequest>,
    ) -> Result<Response<SavedRulesReply>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let path = self.rules_path.clone();
        let saved = veil_host::blocking(move || SavedRules::read_for_member(&path)).await;
        let saved = saved.map_err(|crash| Status::internal(crash.to_string()))??;
        Ok(Response::new(SavedRulesReply { rules: borsh::to_vec(saved.all())?.into() }))
    }
}

impl Service {
    pub fn routes(self) -> Routes {
        Routes::new(ExchangeServer::new(self).max_decoding_message_size(MESSAGE_BYTES_MAX))
    }

    async fn serve(
        mut self,
        client: Arc<Client>,
        (binding, unsent): (Option<Binding>, Unsent),
        mut inbound: Streaming<TraderMessage>,
        messages: &Messages,
    ) -> Result<(), Status> {
        let (Lead { inputs, ahead, .. }, challenge) = self.greet(messages).await?;
        let first = timeout(SIGN_IN_PATIENCE, inbound.message()).await.unwrap_or(Ok(None))?;
        let first = first.unwrap_or_default();
        client.charge(first.former.len(), Instant::now())?;
        let (trader, former) = signers(&first, (self.chain, challenge), binding)
            .ok_or_else(|| Status::unauthenticated("first sign the challenge, for this chain"))?;
        let (outbox, writing) = Outbox::new(messages, unsent);
        let stream = outbox.stream;
        let _ = ahead.send(Input::SignedIn { trader, former, outbox: outbox.clone() }).await;
        let window = Arc::new(Semaphore::new(WINDOW));
        let session = Session { checker: self.checker, client, trader, outbox, window, ahead };
        // A chunk may hold a single request, so any less would slow a stream before its window does.
        let (checking, checked) = mpsc::channel(WINDOW);
        let ended = tokio::select! {
            ended = session.read(first.requests, inbound, checking) => ended,
            ended = writing => ended,
            never = announce_moves(self.group, messages) => match never {},
            () = forward(checked, &inputs) => Err(not_leading()),
            () = inputs.closed() => Err(not_leading()),
        };
        let _ = session.ahead.send(Input::SignedOut { trader, stream }).await;
        ended
    }

    /// Names the group. Only the leader adds a challenge, and goes on.
    async fn greet(&mut self, messages: &Messages) -> Result<(Lead, [u8; 32]), Status> {
        let lead = self.leads.borrow().clone().filter(|lead| !lead.inputs.is_closed());
        let (mut greeting, mut group) =
            (ExchangeMessage::default(), self.group.borrow_and_update().clone());
        let challenge: [u8; 32] = rand::random();
        if let Some(lead) = &lead {
            (greeting.challenge, group.term) = (challenge.to_vec().into(), lead.term);
        }
        let _ = messages.send(Ok(ExchangeMessage { group: Some(group), ..greeting })).await;
        Ok((lead.ok_or_else(not_leading)?, challenge))
    }
}

impl Session {
    async fn read(
        &self,
        mut requests: Vec<Tagged>,
        mut inbound: Streaming<TraderMessage>,
        checking: mpsc::Sender<Checking>,
    ) -> Result<(), Status> {
        while requests.len() <= MESSAGE_ITEMS_MAX {
            for request in requests.extract_if(.., |request| request.ahead) {
                self.send_ahead(request).await;
            }
            let mut admitted = requests.into_iter().filter_map(|it| self.admit(it));
            while let Some(chunk) = next_chunk(&mut admitted) {
                let _ = checking.send(self.checker.check(chunk)).await;
            }
            let Some(message) = inbound.message().await? else { return Ok(()) };
            requests = message.requests;
        }
        let advice = format!("send at most {MESSAGE_ITEMS_MAX} requests in one message");
        Err(Status::invalid_argument(advice))
    }

    /// Takes a request past the checks, the window and the queue that others wait for.
    async fn send_ahead(&self, tagged: Tagged) {
        let to = ReplyTo::new(self.trader, self.outbox.clone(), &tagged, None);
        let request = match decode(&tagged) {
            Ok((request, cost)) => {
                if self.client.charge(cost, Instant::now()).is_err() {
                    sleep(CANCEL_PAUSE * cost as u32).await;
                }
                request
            }
            Err(rejection) => return to.answer(Err(rejection)),
        };
        let requests = next_chunk(&mut [(to, request)].into_iter()).into_iter().flatten();
        let unchecked = requests.map(|(to, request)| (to, request, Ok(Fee::ZERO)));
        let _ = self.ahead.send(Input::requests(unchecked)).await;
    }

    /// Decodes a request and charges for it, or else answers it at once.
    fn admit(&self, tagged: Tagged) -> Option<(ReplyTo, Request)> {
        let reply_to = |room| ReplyTo::new(self.trader, self.outbox.clone(), &tagged, room);
        let request = decode(&tagged);
        let cost = request.as_ref().map_or(1 + tagged.body.len() / 1024, |(_, cost)| *cost);
        let affordable = self.client.charge(cost, Instant::now()).is_ok();
        let rejection = match (request, self.window.clone().try_acquire_many_owned(cost as u32)) {
            (Err(rejection), _) => rejection,
            _ if !affordable => Rejection::RateLimited,
            (_, Err(_)) => Rejection::Overloaded,
            (Ok((request, _)), Ok(room)) => return Some((reply_to(Some(room)), request)),
        };
        reply_to(None).answer(Err(rejection));
        None
    }
}

/// A stream that a firewall has cut stays open for a minute, and must not count meanwhile.
async fn note_presence(replica: Replica<Applied>, socket: Option<CallersSocket>) -> Infallible {
    loop {
        sleep(HEARD_WITHIN).await;
        if socket.is_none_or(|socket| socket.state().age_of_last_data < HEARD_WITHIN) {
            replica.note_client();
        }
    }
}

/// Also gives its cost: a unit for about each kilobyte, of the request or of its answer.
fn decode(Tagged { body, ahead, .. }: &Tagged) -> Result<(Request, usize), Rejection> {
    let request = Request::decode(body).map_err(|error| Rejection::Malformed(error.to_string()))?;
    let cost = match &request {
        _ if *ahead && !request.may_go_ahead() => {
            return Err(Rejection::Malformed("this request cannot go ahead".into()));
        }
        Request::Batch(changes) if !(1..=BATCH_ITEMS_MAX).contains(&changes.len()) => {
            return Err(Rejection::Malformed(format!(
                "a batch holds 1 to {BATCH_ITEMS_MAX} changes"
            )));
        }
        Request::Batch(changes) => changes.len(),
        Request::CancelOnDisconnect(LeaseStep::Cover(_, orders)) => 1 + orders.len() / 8,
        Request::Orders { .. }
        | Request::Traded { .. }
        | Request::Fills { .. }
        | Request::FillTimes { .. }
        | Request::Markets { .. } => PAGE_ITEMS / 4,
        _ => 1,
    };
    Ok((request, cost + body.len() / 1024))
}

/// The next requests to check together, with each batch taken apart.
fn next_chunk(
    requests: &mut impl Iterator<Item = (ReplyTo, Request)>,
) -> Option<Vec<(ReplyTo, Request)>> {
    let (mut chunk, mut signatures) = (Vec::new(), 0);
    while chunk.len() < CHUNK_REQUESTS && signatures < CHUNK_SIGNATURES {
        let before = chunk.len();
        match requests.next() {
            Some((to, Request::Batch(changes))) => {
                chunk.extend(to.split(changes.len()).zip(changes.into_iter().map(Request::from)));
            }
            Some(request) => chunk.push(request),
            None => break,
        }
        signatures += chunk[before..].iter().filter_map(|(_, request)| chain_of(request)).count();
    }
    (!chunk.is_empty()).then_some(chunk)
}

async fn forward(mut checked: mpsc::Receiver<Checking>, leader: &mpsc::Sender<Input>) {
    while let Some(checking) = checked.recv().await {
        let Ok(input) = checking.await else { return };
        if leader.send(input).await.is_err() {
            return;
        }
    }
}

fn not_leading() -> Status {
    Status::unavailable("this member does not lead; try the others that its first message names")
}
