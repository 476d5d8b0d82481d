//! One trader's stream. Requests are checked in parallel, and reach the desk in the order sent.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::service::Routes;
use tonic::{Response, Status, Streaming};
use veil_api::exchange::proto::exchange_server::{Exchange, ExchangeServer};
use veil_api::exchange::proto::{ExchangeMessage, Tagged, TraderMessage};
use veil_api::exchange::{
    Answer, Chain, Event, Flaw, MESSAGE_BYTES_FULL, MESSAGE_BYTES_MAX, MESSAGE_ITEMS_MAX,
    PAGE_ITEMS, Rejection, Request, SIGN_IN_DOMAIN,
};
use veil_protocol::{Breach, Encoded, Note, PublicKey, Rules};
use veil_rpc::{Client, Clients};

use crate::desk::Input;
use crate::operator::Operator;

const SIGN_IN_PATIENCE: Duration = Duration::from_secs(10);
/// The cost of a stream's unanswered requests. Past it they are rejected.
const WINDOW: usize = 16_384;
/// Unsent events and answers. A trader who falls further behind is cut off.
const OUTBOX_ITEMS: usize = 4 * WINDOW;
/// Requests that one task checks: about a millisecond of signatures.
const CHECKING_CHUNK: usize = 16;

type Messages = mpsc::Sender<Result<ExchangeMessage, Status>>;
type Checking = AbortOnDropHandle<Vec<Input>>;

/// What all streams share.
#[derive(Clone)]
pub struct Service {
    pub rules: Rules,
    pub clients: Arc<Clients>,
    pub operator: Operator,
    /// One permit for each thread that may check signatures.
    pub checkers: Arc<Semaphore>,
    pub desk: mpsc::Sender<Input>,
}

enum Outgoing {
    Event(Bytes),
    /// It keeps its request's share of the window until it is sent.
    Answer(Tagged, Option<OwnedSemaphorePermit>),
}

/// The way to one stream.
#[derive(Clone)]
pub struct Outbox {
    queue: mpsc::Sender<Outgoing>,
    overflowed: CancellationToken,
}

/// Where one request's answer goes.
pub struct Asker {
    pub trader: PublicKey,
    tag: u64,
    outbox: Outbox,
    room: Option<OwnedSemaphorePermit>,
}

struct Session {
    service: Service,
    client: Arc<Client>,
    trader: PublicKey,
    outbox: Outbox,
    window: Arc<Semaphore>,
}

impl Outbox {
    pub fn is_open(&self) -> bool {
        !self.queue.is_closed()
    }

    pub fn tell(&self, event: &Event) {
        self.send(Outgoing::Event(event.encode().into()));
    }

    fn send(&self, outgoing: Outgoing) {
        if self.queue.try_send(outgoing).is_err() {
            self.overflowed.cancel();
        }
    }
}

impl Asker {
    pub fn is_waiting(&self) -> bool {
        self.outbox.is_open()
    }

    pub fn answer(self, answer: &Answer) {
        let tagged = Tagged { tag: self.tag, body: answer.encode().into() };
        self.outbox.send(Outgoing::Answer(tagged, self.room));
    }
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
        let (trader, first) = self.sign_in(&mut inbound, messages).await?;
        let (queue, unsent) = mpsc::channel(OUTBOX_ITEMS);
        let outbox = Outbox { queue, overflowed: CancellationToken::new() };
        let desk = self.desk.clone();
        let _ = desk.send(Input::SignedIn(trader, outbox.clone())).await;
        let window = Arc::new(Semaphore::new(WINDOW));
        let session = Session { service: self, client, trader, outbox, window };
        // A chunk may hold a single request, so any less would slow a stream before its window does.
        let (checking, checked) = mpsc::channel(WINDOW);
        let ended = tokio::select! {
            ended = session.read(first, inbound, checking) => ended,
            () = forward(checked, &desk) => Ok(()),
            () = write(unsent, messages) => Ok(()),
            () = session.outbox.overflowed.cancelled() => {
                Err(Status::resource_exhausted("too much lies unread; sign in again"))
            }
        };
        let _ = desk.send(Input::SignedOut(trader)).await;
        ended
    }

    /// Returns the trader, and any requests that came with the signature.
    async fn sign_in(
        &self,
        inbound: &mut Streaming<TraderMessage>,
        messages: &Messages,
    ) -> Result<(PublicKey, Vec<Tagged>), Status> {
        let challenge: [u8; 32] = rand::random();
        let group = veil_api::exchange::proto::Group {
            exchange: self.rules.chain.0.to_vec().into(),
            ..Default::default()
        };
        let greeting = ExchangeMessage {
            challenge: challenge.to_vec().into(),
            group: Some(group),
            ..Default::default()
        };
        let _ = messages.send(Ok(greeting)).await;
        let first = timeout(SIGN_IN_PATIENCE, inbound.message()).await.unwrap_or(Ok(None))?;
        let signed_in = first.and_then(|TraderMessage { sign_in, requests, .. }| {
            let sign_in = sign_in?;
            let trader: PublicKey = borsh::from_slice(&sign_in.trader).ok()?;
            let signature = borsh::from_slice(&sign_in.signature).ok()?;
            let signed =
                trader.has_signed(SIGN_IN_DOMAIN, &(self.rules.chain, challenge), &signature);
            signed.then_some((trader, requests))
        });
        signed_in.ok_or_else(|| Status::unauthenticated("first sign the challenge, for this chain"))
    }

    /// Checks the placements among `requests`: first their signatures, and then their notes.
    async fn check(self, requests: Vec<(Asker, Request)>) -> Vec<Input> {
        let check = move |(asker, request)| {
            let note = match &request {
                Request::Place(placement) | Request::PlaceWith(placement, _) => {
                    Some(sound_note(&placement.chain, &self.rules))
                }
                _ => None,
            };
            (asker, request, note)
        };
        let turn = self.checkers.acquire().await;
        let sound = spawn_blocking(move || requests.into_iter().map(check).collect::<Vec<_>>());
        let sound = sound.await.unwrap_or_default();
        drop(turn);
        let inputs = sound.into_iter().map(async |(asker, request, note)| {
            let checked = match note {
                Some(Ok(note)) => match self.operator.is_live(note).await {
                    Some(live) => live.then_some(()).ok_or(Rejection::NoSuchNote),
                    None => Err(Rejection::OperatorDown),
                },
                Some(Err(rejection)) => Err(rejection),
                None => Ok(()),
            };
            Input::Request(asker, request, checked)
        });
        futures::future::join_all(inputs).await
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
            let mut admitted: Vec<_> =
                requests.into_iter().filter_map(|it| self.admit(it)).collect();
            while !admitted.is_empty() {
                let chunk = admitted.drain(..CHECKING_CHUNK.min(admitted.len())).collect();
                let task = tokio::spawn(self.service.clone().check(chunk));
                let _ = checking.send(AbortOnDropHandle::new(task)).await;
            }
            let Some(message) = inbound.message().await? else { return Ok(()) };
            requests = message.requests;
        }
        let advice = format!("send at most {MESSAGE_ITEMS_MAX} requests in one message");
        Err(Status::invalid_argument(advice))
    }

    /// Decodes a request and charges for it, or else answers it at once.
    fn admit(&self, Tagged { tag, body }: Tagged) -> Option<(Asker, Request)> {
        let asker = |room| Asker { trader: self.trader, tag, outbox: self.outbox.clone(), room };
        let request = Request::decode(&body);
        // About a kilobyte, of the request or of its answer, for each unit.
        let cost = match request {
            Ok(Request::Orders { .. } | Request::Fills { .. }) => PAGE_ITEMS / 4,
            _ => 1 + body.len() / 1024,
        };
        let affordable = self.client.charge(cost, Instant::now()).is_ok();
        let rejection = match (request, self.window.clone().try_acquire_many_owned(cost as u32)) {
            (Err(error), _) => Rejection::Malformed(error.to_string()),
            _ if !affordable => Rejection::RateLimited,
            (_, Err(_)) => Rejection::Overloaded,
            (Ok(request), Ok(room)) => return Some((asker(Some(room)), request)),
        };
        asker(None).answer(&Answer(Err(rejection)));
        None
    }
}

/// The chain's first note, if the chain is sound and its first link is signed.
fn sound_note(chain: &Chain, rules: &Rules) -> Result<Note, Rejection> {
    chain.check(rules.fee)?;
    let first = chain.signed(0, rules.fee).filter(|first| first.is_signed(&rules.chain));
    let first = first.ok_or(Flaw::Invalid(Breach::Unsigned))?;
    Ok(Note { head: first.order.head, balances: chain.balances })
}

async fn forward(mut checked: mpsc::Receiver<Checking>, desk: &mpsc::Sender<Input>) {
    while let Some(checking) = checked.recv().await {
        let Ok(inputs) = checking.await else { return };
        for input in inputs {
            if desk.send(input).await.is_err() {
                return;
            }
        }
    }
}

async fn write(mut unsent: mpsc::Receiver<Outgoing>, messages: &Messages) {
    while let (Ok(room), mut next @ Some(_)) = (messages.reserve().await, unsent.recv().await) {
        let (mut message, mut bytes) = (ExchangeMessage::default(), 0);
        while let Some(outgoing) = next {
            match outgoing {
                Outgoing::Event(event) => {
                    bytes += event.len();
                    message.events.push(event);
                }
                Outgoing::Answer(answer, _room) => {
                    bytes += answer.body.len();
                    message.answers.push(answer);
                }
            }
            next = (bytes < MESSAGE_BYTES_FULL / 4).then(|| unsent.try_recv().ok()).flatten();
        }
        room.send(Ok(message));
    }
}
