//! Asking an exchange for a market's past prices.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};
use tonic::{Code, Status};

use self::proto::candles_client::CandlesClient;
use self::proto::{Candle, CandlesReply, CandlesRequest};
pub use crate::generated::candles as proto;
use crate::trading::Member;

/// The most candles in one answer.
pub const PAGE_MAX: u32 = 1000;
/// The next member is asked too if none has answered in this time.
const HEDGE: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(4);
/// The start of the year 10000, which RFC 3339 cannot write.
const TIME_MAX_MS: u64 = 253_402_300_800_000;

/// The length of a candle. Each divides a day, and candles start at midnight in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Interval(u32);

#[derive(Debug, thiserror::Error)]
#[error("a candle is 1m, 3m, 5m, 15m, 30m, 1h, 2h, 4h, 6h, 8h, 12h or 1d long")]
pub struct OddInterval;

impl Interval {
    const MINUTES: [u32; 12] = [1, 3, 5, 15, 30, 60, 120, 240, 360, 480, 720, 1440];

    pub fn of_minutes(minutes: u32) -> Result<Self, OddInterval> {
        Self::MINUTES.contains(&minutes).then_some(Self(minutes)).ok_or(OddInterval)
    }

    pub fn minutes(self) -> u32 {
        self.0
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            ..60 => write!(f, "{}m", self.0),
            60..1440 => write!(f, "{}h", self.0 / 60),
            _ => write!(f, "{}d", self.0 / 1440),
        }
    }
}

impl FromStr for Interval {
    type Err = OddInterval;

    fn from_str(text: &str) -> Result<Self, OddInterval> {
        let mut all = Self::MINUTES.into_iter().map(Self);
        all.find(|interval| interval.to_string() == text.trim()).ok_or(OddInterval)
    }
}

/// The answer of the first of an exchange's `members` that is current, or else that of any.
///
/// Each is asked on a new connection, which carries nothing else.
pub async fn ask(members: &[Member], request: CandlesRequest) -> Result<CandlesReply, Status> {
    let mut unasked = Vec::from_iter(members);
    unasked.shuffle(&mut rand::rng());
    let mut asked = FuturesUnordered::new();
    let mut best = Err(Status::not_found("the operator lists no such exchange"));
    loop {
        asked.extend(unasked.pop().map(|member| timeout(PATIENCE, ask_one(member, request))));
        let answer = tokio::select! {
            answer = asked.next() => answer,
            () = sleep(HEDGE), if !unasked.is_empty() => continue,
        };
        let Some(answer) = answer else { return best };
        match answer.unwrap_or_else(|_| Err(Status::unavailable("it did not answer in time"))) {
            Ok(reply) if reply.is_current => return Ok(reply),
            answer => best = best.or(answer),
        }
    }
}

async fn ask_one(member: &Member, request: CandlesRequest) -> Result<CandlesReply, Status> {
    let (channel, _) = veil_rpc::connect_once(&member.url).await?;
    match CandlesClient::new(channel).get_candles(request).await.map(|reply| reply.into_inner()) {
        Ok(reply) if is_sound(&reply, &request) => Ok(reply),
        Ok(_) => Err(Status::internal("its answer cannot be right")),
        Err(status) if status.code() == Code::Unimplemented => {
            Err(Status::unimplemented("it runs a release that keeps none"))
        }
        Err(status) => Err(status),
    }
}

/// Whoever pages through the answers must get on, and be able to show them.
fn is_sound(CandlesReply { candles, .. }: &CandlesReply, request: &CandlesRequest) -> bool {
    let times = request.since_ms.unwrap_or(0)..TIME_MAX_MS;
    let has_prices = |it: &Candle| {
        [it.open, it.high, it.low, it.close].iter().all(|price| price.is_finite() && *price > 0.0)
    };
    candles.is_sorted_by(|earlier, later| earlier.start_ms < later.start_ms)
        && candles.iter().all(|candle| times.contains(&candle.start_ms) && has_prices(candle))
}
