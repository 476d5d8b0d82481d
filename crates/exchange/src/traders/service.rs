//! The member's gRPC service, and the life of one stream.

use std::convert::Infallible;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use veil_api::trading::MESSAGE_BYTES_MAX;
use veil_api::trading::proto::trading_server::{Trading, TradingServer};
use veil_api::trading::proto::{MemberMessage, MemberStatus, StatusRequest, TraderMessage};
use veil_host::Workers;
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{CallersSocket, ClientLimits, Clients, Role, Unsent, require_role};

use super::checking::check;
use super::lanes::Lanes;
use super::line::Line;
use super::reading::{Reading, SignedIn};
use super::stream::Stream;
use super::writing::{Messages, write};
use crate::audience::Outbox;
use crate::bulletin::Reader;
use crate::matcher::{Checked, Chunk, Verdict};
use crate::reach::Sign;
use crate::shared::Shared;

const FIRST_MESSAGE_PATIENCE: Duration = Duration::from_secs(10);
/// Any client answers the pings of each second.
const HEARD_WITHIN: Duration = Duration::from_secs(2);
/// The traders that one client can have signed in. They take about 100 MB.
const CLIENT_TRADERS_MAX: usize = 1 << 19;

#[derive(Clone)]
pub struct Service {
    shared: Arc<Shared>,
    clients: Arc<Clients>,
    seats: Arc<Clients>,
    quotas: Arc<Clients>,
    workers: Workers,
    lanes: Lanes,
    matcher: mpsc::Sender<Chunk>,
}

#[tonic::async_trait]
impl Trading for Service {
    type TradeStream = ReceiverStream<Result<MemberMessage, Status>>;

    async fn trade(
        &self,
        mut request: Request<Streaming<TraderMessage>>,
    ) -> Result<Response<Self::TradeStream>, Status> {
        let client = self.clients.of(&request)?;
        client.charge(1, Instant::now())?;
        let counted = client.open_stream()?;
        self.shared.reach.lock().greet(&client, Instant::now());
        let (messages, stream) = mpsc::channel(1);
        let service = self.clone();
        tokio::spawn(async move {
            if let Err(status) = service.serve(&mut request, &messages).await {
                tokio::select! {
                    _ = messages.send(Err(status)) => {}
                    never = discard(request.get_mut()) => match never {},
                }
            }
            drop(counted);
        });
        Ok(Response::new(ReceiverStream::new(stream)))
    }

    async fn get_status(
        &self,
        request: Request<StatusRequest>,
    ) -> Result<Response<MemberStatus>, Status> {
        let caller = require_role(&request, &[Role::Admin, Role::Gateway, Role::Exchange])?;
        let is_leading = self.shared.is_leading();
        let waiting_for = self.shared.waiting_for();
        let mut reach = self.shared.reach.lock();
        let now = Instant::now();
        if caller == Role::Exchange {
            reach.see(Sign::Knock, now);
        }
        Ok(Response::new(MemberStatus {
            is_leading,
            waiting_for,
            round_trip_micros: self.shared.round_trip().map(|time| time.as_micros() as u64),
            lacks_candles: format_level() >= THIRD_LEVEL
                && !self.shared.has_all_candles.load(Relaxed),
            is_shut_off: reach.is_shut_off(now),
            knock_age_ms: reach.age_ms(Sign::Knock, now),
            arrival_age_ms: reach.age_ms(Sign::Arrival, now),
            crowd_age_ms: reach.crowd_age_ms(now),
            presence_age_ms: reach.age_ms(Sign::Presence, now),
        }))
    }
}

impl Service {
    pub fn new(shared: Arc<Shared>, limits: ClientLimits, matcher: mpsc::Sender<Chunk>) -> Self {
        let clients = Arc::new(Clients::new(limits));
        let seats = Arc::new(Clients::with_rate(NonZeroU32::MAX, CLIENT_TRADERS_MAX));
        let workers = Workers::new();
        let lanes = Lanes::start(shared.chain, workers.clone());
        Self {
            shared,
            clients,
            seats,
            quotas: Arc::new(veil_api::quotas::quotas()),
            workers,
            lanes,
            matcher,
        }
    }

    pub fn routes(self) -> Routes {
        Routes::new(TradingServer::new(self).max_decoding_message_size(MESSAGE_BYTES_MAX))
    }

    async fn serve(
        &self,
        request: &mut Request<Streaming<TraderMessage>>,
        messages: &Messages,
    ) -> Result<(), Status> {
        let socket = CallersSocket::of(request);
        let outbox = Outbox::new(Unsent::of(request)?, socket);
        let stream = Stream {
            shared: self.shared.clone(),
            client: self.clients.of(request)?,
            quota: self.quotas.of_remote(request)?,
            workers: self.workers.clone(),
            lanes: self.lanes.clone(),
            line: Mutex::new(Line::new(self.shared.credit.clone(), self.shared.overload.clone())),
            outbox,
        };
        let mut reading = Reading {
            stream: &stream,
            challenge: rand::random(),
            binding: request.extensions().get().copied(),
            seats: self.seats.of(request)?,
            traders: Vec::new(),
            items: 0,
        };
        let ended = tokio::select! {
            ended = self.converse(&mut reading, request.get_mut(), messages) => ended,
            never = self.note_presence(socket) => match never {},
            () = stream.outbox.overflowed.cancelled() => {
                Err(Status::resource_exhausted("too much lies unread; open a new stream"))
            }
        };
        self.sign_out(reading).await;
        ended
    }

    async fn converse(
        &self,
        reading: &mut Reading<'_>,
        inbound: &mut Streaming<TraderMessage>,
        messages: &Messages,
    ) -> Result<(), Status> {
        let first = timeout(FIRST_MESSAGE_PATIENCE, inbound.message()).await.unwrap_or(Ok(None))?;
        let first =
            first.ok_or_else(|| Status::deadline_exceeded("the trader must speak first"))?;
        let reader = Reader::new(first.watches_prices).with_sizes(first.reads_sizes);
        reading.take(first).await?;
        let stream = reading.stream;
        let challenge = reading.challenge.to_vec().into();
        let taking =
            async { tokio::try_join!(reading.read(inbound), check(stream, &self.matcher)) };
        tokio::select! {
            taken = taking => taken.map(drop),
            () = write(stream, challenge, reader, messages) => Ok(()),
        }
    }

    /// Cancel on disconnect need not wait for a guard to lapse once its stream has closed.
    async fn sign_out(&self, Reading { stream, traders, items, .. }: Reading<'_>) {
        let outbox = stream.outbox.clone();
        let gone = Vec::from_iter(traders.into_iter().filter_map(|SignedIn { trader, .. }| {
            let guard = self.shared.audience.leave(&trader, &outbox)?;
            Some(Checked { number: items, trader, verdict: Verdict::Gone(guard) })
        }));
        if !gone.is_empty() {
            let chunk = Chunk {
                items: gone,
                outbox,
                client: stream.client.clone(),
                quota: None,
                credit: None,
                came: Instant::now(),
                checked_at: Instant::now(),
            };
            let _ = self.matcher.send(chunk).await;
        }
    }

    /// A stream that a firewall has cut stays open for a minute, and must not count meanwhile.
    async fn note_presence(&self, socket: Option<CallersSocket>) -> Infallible {
        loop {
            if socket.is_none_or(|socket| socket.state().age_of_last_data < HEARD_WITHIN) {
                self.shared.reach.lock().see(Sign::Presence, Instant::now());
            }
            sleep(HEARD_WITHIN / 2).await;
        }
    }
}

/// A client that writes before it reads would otherwise wait for ever, and never learn why.
async fn discard(inbound: &mut Streaming<TraderMessage>) -> Infallible {
    while let Ok(Some(_)) = inbound.message().await {}
    std::future::pending().await
}
