//! One trader's stream. Requests are checked in parallel, and reach the leader in the order sent.

mod checks;

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{Semaphore, mpsc, watch};
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::service::Routes;
use tonic::{Response, Status, Streaming};
use veil_api::exchange::proto::exchange_server::{Exchange, ExchangeServer};
use veil_api::exchange::proto::{ExchangeMessage, Group, SignIn, Tagged, TraderMessage};
use veil_api::exchange::{
    BATCH_ITEMS_MAX, FORMER_KEYS_MAX, MESSAGE_BYTES_MAX, MESSAGE_ITEMS_MAX, PAGE_ITEMS, Rejection,
    Request, SIGN_IN_DOMAIN,
};
use veil_protocol::{ChainId, Encoded, PublicKey};
use veil_rpc::{Client, Clients};

pub use self::checks::Checker;
use self::checks::chain_of;
use crate::outbox::{Messages, Outbox, ReplyTo};
use crate::task::{Input, Lead};

const SIGN_IN_PATIENCE: Duration = Duration::from_secs(10);
/// The cost of a stream's unanswered requests. Past it they are rejected.
const WINDOW: usize = 16_384;
/// One task checks about a millisecond of signatures. A batch is never divided.
const CHUNK_SIGNATURES: usize = 16;
const CHUNK_REQUESTS: usize = 256;

type Checking = AbortOnDropHandle<Input>;

/// What all streams share.
#[derive(Clone)]
pub struct Service {
    pub chain: ChainId,
    pub group: Arc<Group>,
    pub members: Arc<[veil_rpc::Route]>,
    pub clients: Arc<Clients>,
    pub checker: Checker,
    pub leads: watch::Receiver<Option<Lead>>,
}

struct Session {
    checker: Checker,
    client: Arc<Client>,
    trader: PublicKey,
    outbox: Outbox,
    window: Arc<Semaphore>,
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
        tokio::spawn(async move {
            if let Err(status) = service.serve(client, request.into_inner(), &messages).await {
                let _ = messages.send(Err(status)).await;
            }
            drop(counted);
        });
        Ok(Response::new(ReceiverStream::new(stream)))
    }
}

impl Service {
    pub fn routes(self) -> Routes {
        Routes::new(ExchangeServer::new(self).max_decoding_message_size(MESSAGE_BYTES_MAX))
    }

    async fn serve(
        self,
        client: Arc<Client>,
        mut inbound: Streaming<TraderMessage>,
        messages: &Messages,
    ) -> Result<(), Status> {
        let (Lead { inputs, .. }, challenge) = self.greet(messages).await?;
        let first = timeout(SIGN_IN_PATIENCE, inbound.message()).await.unwrap_or(Ok(None))?;
        let first = first.unwrap_or_default();
        client.charge(first.former.len(), Instant::now())?;
        let (trader, former) = self
            .signers(&first, challenge)
            .ok_or_else(|| Status::unauthenticated("first sign the challenge, for this chain"))?;
        let (outbox, writing) = Outbox::new(messages);
        let stream = outbox.stream;
        let _ = inputs.send(Input::SignedIn { trader, former, outbox: outbox.clone() }).await;
        let window = Arc::new(Semaphore::new(WINDOW));
        let session = Session { checker: self.checker, client, trader, outbox, window };
        // A chunk may hold a single request, so any less would slow a stream before its window does.
        let (checking, checked) = mpsc::channel(WINDOW);
        let ended = tokio::select! {
            ended = session.read(first.requests, inbound, checking) => ended,
            ended = writing => ended,
            () = forward(checked, &inputs) => Err(not_leading()),
            () = inputs.closed() => Err(not_leading()),
        };
        let _ = inputs.send(Input::SignedOut { trader, stream }).await;
        ended
    }

    /// Names the group. Only the leader adds a challenge, and goes on.
    async fn greet(&self, messages: &Messages) -> Result<(Lead, [u8; 32]), Status> {
        let lead = self.leads.borrow().clone().filter(|lead| !lead.inputs.is_closed());
        let (mut greeting, mut group) = (ExchangeMessage::default(), Group::clone(&self.group));
        group.members = self.members.iter().map(|route| route.url().address().into()).collect();
        let challenge: [u8; 32] = rand::random();
        if let Some(lead) = &lead {
            (greeting.challenge, group.term) = (challenge.to_vec().into(), lead.term);
        }
        let _ = messages.send(Ok(ExchangeMessage { group: Some(group), ..greeting })).await;
        Ok((lead.ok_or_else(not_leading)?, challenge))
    }

    /// The trader's key and its former ones, if all have signed the challenge.
    fn signers(
        &self,
        first: &TraderMessage,
        challenge: [u8; 32],
    ) -> Option<(PublicKey, Vec<PublicKey>)> {
        let signer = |sign_in: &SignIn| {
            let key: PublicKey = borsh::from_slice(&sign_in.trader).ok()?;
            let signature = borsh::from_slice(&sign_in.signature).ok()?;
            key.has_signed(SIGN_IN_DOMAIN, &(self.chain, challenge), &signature).then_some(key)
        };
        let former = Some(&first.former).filter(|former| former.len() <= FORMER_KEYS_MAX)?;
        Some((signer(first.sign_in.as_ref()?)?, former.iter().map(signer).collect::<Option<_>>()?))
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
            let mut admitted = requests.into_iter().filter_map(|it| self.admit(it));
            while let Some(chunk) = next_chunk(&mut admitted) {
                let task = tokio::spawn(self.checker.clone().check(chunk));
                let _ = checking.send(AbortOnDropHandle::new(task)).await;
            }
            let Some(message) = inbound.message().await? else { return Ok(()) };
            requests = message.requests;
        }
        let advice = format!("send at most {MESSAGE_ITEMS_MAX} requests in one message");
        Err(Status::invalid_argument(advice))
    }

    /// Decodes a request and charges for it, or else answers it at once.
    fn admit(&self, Tagged { tag, body }: Tagged) -> Option<(ReplyTo, Request)> {
        let reply_to = |room| ReplyTo::new(self.trader, self.outbox.clone(), tag, room);
        let request = Request::decode(&body);
        // About a kilobyte, of the request or of its answer, for each unit.
        let cost = match &request {
            Ok(Request::Orders { .. } | Request::Fills { .. } | Request::Markets { .. }) => {
                PAGE_ITEMS / 4
            }
            Ok(Request::Batch(changes)) => changes.len().max(1) + body.len() / 1024,
            _ => 1 + body.len() / 1024,
        };
        let affordable = self.client.charge(cost, Instant::now()).is_ok();
        let rejection = match (request, self.window.clone().try_acquire_many_owned(cost as u32)) {
            (Err(error), _) => Rejection::Malformed(error.to_string()),
            (Ok(Request::Batch(changes)), _) if !(1..=BATCH_ITEMS_MAX).contains(&changes.len()) => {
                Rejection::Malformed(format!("a batch holds 1 to {BATCH_ITEMS_MAX} changes"))
            }
            _ if !affordable => Rejection::RateLimited,
            (_, Err(_)) => Rejection::Overloaded,
            (Ok(request), Ok(room)) => return Some((reply_to(Some(room)), request)),
        };
        reply_to(None).answer(Err(rejection));
        None
    }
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
