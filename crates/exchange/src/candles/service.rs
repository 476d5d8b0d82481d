//! The gRPC service for candles.

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Instant;

use tonic::{Request, Response, Status};
use veil_api::candles::proto::candles_server::{self, CandlesServer};
use veil_api::candles::proto::{self, CandlesReply, CandlesRequest, ShareReply, ShareRequest};
use veil_api::candles::{Interval, PAGE_MAX};
use veil_market::Market;
use veil_protocol::Asset;
use veil_rpc::release::{THIRD_LEVEL, format_level};
use veil_rpc::{Clients, Role, require_role};

use super::candle::{Candle, MINUTE_MS, Minutes, minute_of};
use super::page::{self, Wanted};
use super::record::Record;
use super::sharing::{self, Sharing};
use crate::shared::Shared;

/// One client's. They have an allowance of their own, so reading candles never costs it an order.
const PAGES_PER_SECOND: NonZeroU32 = NonZeroU32::new(500).unwrap();
const REQUEST_BYTES_MAX: usize = 256;

pub struct Service {
    shared: Arc<Shared>,
    record: Arc<Record>,
    sharing: Arc<Sharing>,
    clients: Clients,
}

#[tonic::async_trait]
impl candles_server::Candles for Service {
    async fn get_candles(
        &self,
        request: Request<CandlesRequest>,
    ) -> Result<Response<CandlesReply>, Status> {
        let client = self.clients.of(&request)?;
        client.charge(1, Instant::now())?;
        let request = request.into_inner();
        self.check(request.exchange)?;
        let (mut wanted, way) = read(&request)?;
        let Self { record, sharing, .. } = self;
        let was_caught_up = sharing.is_caught_up();
        let leaders = sharing.leaders_latest(wanted.pair).await;
        let present = sharing.present();
        let is_current = was_caught_up && leaders.is_some() && present.is_some();
        wanted.starts.end =
            wanted.starts.end.min(present.map_or(Minutes::MAX, |it| minute_of(it) + 1));
        // A client's pages go one at a time, so they cannot crowd out another's.
        let _turn = client.turn(usize::MAX).await;
        let page = record.on_disk(move |record| {
            present.map_or(Ok(()), |now| record.drop_after(now))?;
            // Memory is read first, as a candle leaves it only once it is on disk.
            let unsaved = record.recent.lock().of(wanted.pair).into_iter();
            let unsaved = unsaved.chain(leaders.into_iter().flatten());
            let unsaved = Vec::from_iter(unsaved.map(|(_, candle)| candle));
            record.with_store(|store| page::find(store, &wanted, &unsaved))
        });
        let page = page.await.map_err(unreadable)?;
        Ok(Response::new(CandlesReply {
            candles: page.candles.iter().map(|(start, it)| shown(*start, it, way)).collect(),
            has_more: page.has_more,
            // The reading may have found damage.
            is_current: is_current && sharing.is_caught_up(),
        }))
    }

    async fn share(&self, request: Request<ShareRequest>) -> Result<Response<ShareReply>, Status> {
        require_role(&request, &[Role::Exchange])?;
        let ShareRequest { exchange, question } = request.into_inner();
        self.check(exchange)?;
        let question = borsh::from_slice(&question)
            .map_err(|_| Status::invalid_argument("this release does not know the question"))?;
        let Self { record, shared, .. } = self;
        let answer = sharing::answer(record, shared.is_leading(), question).await;
        Ok(Response::new(ShareReply { answer: answer.map_err(unreadable)?.into() }))
    }
}

impl Service {
    pub fn server(
        shared: Arc<Shared>,
        record: Arc<Record>,
        sharing: Arc<Sharing>,
    ) -> CandlesServer<Self> {
        let service =
            Self { shared, record, sharing, clients: Clients::with_rate(PAGES_PER_SECOND, 0) };
        CandlesServer::new(service).max_decoding_message_size(REQUEST_BYTES_MAX)
    }

    fn check(&self, exchange: u32) -> Result<(), Status> {
        if exchange != self.shared.exchange.0 {
            return Err(Status::unavailable("a member of another exchange is at its address"));
        }
        if format_level() < THIRD_LEVEL {
            let cause = "it keeps none until the operator has run `veil cluster raise-formats`";
            return Err(Status::unavailable(cause));
        }
        Ok(())
    }
}

/// Also returns which of a candle's two ways round is asked for.
fn read(request: &CandlesRequest) -> Result<(Wanted, usize), Status> {
    let interval = Interval::of_minutes(request.minutes)
        .map_err(|error| Status::invalid_argument(error.to_string()))?;
    let asset = |number| u16::try_from(number).map(Asset).ok();
    let assets = asset(request.base).zip(asset(request.quote)).filter(|(one, other)| one != other);
    let (base, quote) =
        assets.ok_or_else(|| Status::invalid_argument("a market is two different assets"))?;
    let market = Market { base, quote };
    let minute = |ms: u64| ms.div_ceil(MINUTE_MS);
    let wanted = Wanted {
        pair: market.pair(),
        length: interval.minutes().into(),
        starts: request.since_ms.map_or(0, minute)..request.before_ms.map_or(Minutes::MAX, minute),
        keeps_first: request.since_ms.is_some(),
        limit: request.limit.min(PAGE_MAX) as usize,
    };
    Ok((wanted, usize::from(market != market.pair().market())))
}

/// The times of its samples stay here.
fn shown(start: Minutes, candle: &Candle, way: usize) -> proto::Candle {
    let [open, high, low, close] =
        [candle.open, candle.high, candle.low, candle.close].map(|price| price[way]);
    proto::Candle { start_ms: start * MINUTE_MS, open, high, low, close }
}

/// Its paths are no business of a caller's.
fn unreadable(error: io::Error) -> Status {
    Status::unavailable(format!("it cannot read its disk ({})", error.kind()))
}
