//! Reading a market's past prices.

use std::time::{SystemTime, UNIX_EPOCH};

use tokio::sync::Semaphore;
use veil_api::candles::proto::{CandlesReply, CandlesRequest};
use veil_api::candles::{Interval, ask};
use veil_api::trading::Member;
use veil_desk::Failure;
use veil_market::{ExchangeId, Market};

use super::error::TradeError;
use super::handle::Trader;
use crate::Error;

/// Each read opens connections, and a member lets one address have only so many. Orders need them more.
static READS: Semaphore = Semaphore::const_new(8);

/// Which candles to read.
#[derive(Clone, Copy)]
pub struct CandleQuery {
    pub market: Market,
    pub interval: Interval,
    /// The page has the first candles that start then or later. Without it, it has the last.
    pub since: Option<SystemTime>,
    /// The first start that is too late.
    pub before: Option<SystemTime>,
    pub limit: u32,
    /// Without one, it is the [chosen exchange](Trader::chosen_exchange) or else the market's home.
    pub exchange: Option<ExchangeId>,
}

impl Trader {
    /// One page of candles, and the exchange that they are from. That is told nothing of the owner.
    pub async fn candles(&self, query: CandleQuery) -> Result<(ExchangeId, CandlesReply), Error> {
        let CandleQuery { market, interval, since, before, limit, exchange } = query;
        let (listing, connection) = (self.listing().await?, self.connection());
        let directory = &listing.directory;
        let exchange = self.chosen_exchange(exchange).await?.or(directory.home(market.pair()));
        let exchange = exchange.filter(|exchange| directory.exchanges.contains_key(exchange));
        let exchange = exchange.ok_or(TradeError::Desk(Failure::NoExchange))?;
        let members = match &connection.exchange {
            Some(urls) if self.chosen_exchange(None).await? == Some(exchange) => {
                urls.iter().map(|url| Member::at(url.clone(), directory, exchange)).collect()
            }
            _ => Member::all(directory, exchange, connection.authority().ok_or(Error::NoGateway)?),
        };
        // A finer time would show the offset of this device's clock, which could link its requests.
        let unix_ms = |time: SystemTime| {
            let millis = time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis());
            u64::try_from(millis.next_multiple_of(60_000)).unwrap_or(u64::MAX)
        };
        let request = CandlesRequest {
            exchange: exchange.0,
            base: market.base.0.into(),
            quote: market.quote.0.into(),
            minutes: interval.minutes(),
            since_ms: since.map(unix_ms),
            before_ms: before.map(unix_ms),
            limit,
        };
        let _turn = READS.acquire().await;
        let refused =
            |status: tonic::Status| TradeError::NoCandles(exchange, status.message().into());
        Ok((exchange, ask(&members, request).await.map_err(refused)?))
    }
}
