//! The feed that tells of fills, orders, prices and finality.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{MissedTickBehavior, interval};
use utoipa::{IntoParams, ToSchema};
use veil_market::{ExchangeId, Market};
use veil_protocol::Height;
use veil_wallet::trader::{News, Reach};
use veil_wallet::{Daemon, Notice, Rollup};

use super::answers::Problem;
use super::fills::{NumberedFill, check_after};
use super::limits::Limited;
use super::quotes::QuoteRow;
use super::routing::UsualExchange;
use crate::markets::PricesRow;
use crate::order_rows::OrderRow;
use crate::times::shown_exactly;

const NOTICES_QUEUED: usize = 256;
const PING_EVERY: Duration = Duration::from_millis(500);
/// A client answers a ping once it has read all before it, so one that is behind must meet them often.
const MESSAGES_BETWEEN_PINGS: usize = 32;
/// Few enough that pings and pongs get their turn.
const REPLAYED_AT_ONCE: usize = 256;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Subscription {
    /// The markets whose prices to send, with commas between them.
    #[serde(default)]
    markets: String,
    /// The exchange whose prices those are [default: the daemon's `--exchange`, or else each market's home].
    exchange: Option<String>,
    /// Leave out the messages that only say where a quote now stands.
    #[serde(default)]
    quiet: bool,
    /// First send every fill whose `sequence` is greater than this.
    after: Option<u64>,
    /// Cancel this daemon's orders and quotes once the last such feed has closed, or within 4 seconds
    /// if the client answers no pings, the daemon hangs or the exchange is lost.
    #[serde(default)]
    pub cancel_on_disconnect: bool,
}

/// One message of the feed.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    /// A trade, with the operator's receipt.
    Fill(NumberedFill),
    /// A quote has been placed, has moved or has ended.
    Quote(QuoteRow),
    /// Another order has been placed, has traded or has ended.
    Order(OrderRow),
    /// The best prices, at the start and at each change.
    Prices {
        #[serde(flatten)]
        prices: PricesRow,
        exchange: Option<String>,
        /// When they were current, by the daemon's clock. A client that reads slowly gets them much
        /// later. It is `null` if the exchange is so crowded that they may be old already.
        #[schema(format = DateTime)]
        time: Option<String>,
    },
    /// Every fill whose batch is below `batches` is final, unless a notice has said otherwise.
    Final { height: Height, batches: u64 },
    /// Which nodes answer, at the start and at each change. Without the exchange, the last prices and
    /// quotes may be stale. Without the ledger, nothing becomes final.
    Status {
        /// Whether the exchange that the feed or the daemon names does, or else every one.
        exchange: bool,
        /// The names of the exchanges that do not.
        silent_exchanges: Vec<String>,
        /// The names of the exchanges that are so crowded that their prices on the feed may be old.
        delayed_exchanges: Vec<String>,
        ledger: bool,
        /// The `sequence` that the feed's next fill follows. Give it as `after` if none has come since.
        last_fill: u64,
    },
    /// Something that a person should read, such as that a receipt was broken.
    Notice { message: String },
}

/// Passes on what the wallet would print.
#[derive(Clone)]
pub struct Notices(broadcast::Sender<String>);

/// Where a feed's messages go. An error ends the feed.
pub trait Outlet {
    fn tell(&mut self, message: &Message) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Asks a client with cancel on disconnect to show that it is there.
    fn ping(&mut self) -> impl Future<Output = anyhow::Result<()>> + Send;
}

/// One client's subscription.
pub struct Feed {
    daemon: Daemon,
    news: broadcast::Receiver<News>,
    notices: broadcast::Receiver<String>,
    markets: BTreeSet<Market>,
    /// `None` is each market's home.
    exchange: Option<ExchangeId>,
    quiet: bool,
    /// The `sequence` of the last fill that the client has.
    last_fill: u64,
    /// Those up to this one come from the record, and later ones from the news.
    last_past_fill: u64,
    sends_pings: bool,
    limited: Option<Limited>,
    first: Vec<Message>,
}

impl Feed {
    /// Checks what is `wanted`. From now on no news is missed.
    pub async fn open(
        daemon: Daemon,
        notices: &Notices,
        usual: UsualExchange,
        limited: Option<Limited>,
        wanted: Subscription,
    ) -> Result<Self, Problem> {
        if wanted.cancel_on_disconnect {
            limited.iter().try_for_each(Limited::check_trading)?;
        }
        let (rollup, news, notices) =
            (daemon.trader().rollup(), daemon.news(), notices.0.subscribe());
        let markets = wanted.markets.split(',').filter(|it| !it.trim().is_empty());
        let markets: Result<BTreeSet<_>, _> = markets.map(|it| rollup.market(it)).collect();
        let (markets, last_past_fill) = (markets.context("markets")?, daemon.last_fill());
        let last_fill = wanted.after.unwrap_or(last_past_fill);
        check_after(&daemon, last_fill)?;
        let trader = daemon.trader();
        let exchange = trader.chosen_exchange(usual.unless(wanted.exchange.as_deref())?).await?;
        let mut first = status(&daemon.reach(), exchange, last_fill);
        for &market in &markets {
            let prices = trader.prices(market, exchange).await?;
            let exchange = exchange.or(trader.listing().await?.directory.home(market.pair()));
            let prices = PricesRow::new(&rollup, market, prices);
            first.push(Message::prices(prices, exchange, Some(SystemTime::now())));
        }
        Ok(Self {
            daemon,
            news,
            notices,
            markets,
            exchange,
            quiet: wanted.quiet,
            last_fill,
            last_past_fill,
            sends_pings: wanted.cancel_on_disconnect,
            limited,
            first,
        })
    }

    /// Ends with the connection, or with the reason to close it.
    pub async fn run(mut self, outlet: &mut impl Outlet) -> anyhow::Result<&'static str> {
        let mut unsent = std::mem::take(&mut self.first);
        let mut pings = interval(PING_EVERY);
        pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut told = 0;
        loop {
            if self.limited.as_ref().is_some_and(Limited::is_revoked) {
                return Ok("the token has been revoked");
            }
            for message in unsent {
                outlet.tell(&message).await?;
                told += 1;
                if self.sends_pings && told % MESSAGES_BETWEEN_PINGS == 0 {
                    outlet.ping().await?;
                }
            }
            let (rollup, is_live) =
                (self.daemon.trader().rollup(), self.last_fill >= self.last_past_fill);
            let next = tokio::select! {
                biased;
                _ = pings.tick(), if self.sends_pings => {
                    outlet.ping().await?;
                    Ok(Vec::new())
                }
                notice = self.notices.recv() => notice.map(|message| vec![Message::Notice { message }]),
                news = self.news.recv(), if is_live => news.map(|news| self.messages(&rollup, news)),
                () = async {}, if !is_live => {
                    let most = REPLAYED_AT_ONCE.min((self.last_past_fill - self.last_fill) as usize);
                    let past = self.daemon.trader().fills(self.last_fill, most).await?.into_iter();
                    Ok(past.flat_map(|fill| self.messages(&rollup, News::Fill(fill.into()))).collect())
                }
            };
            unsent = match next {
                Ok(messages) => messages,
                Err(RecvError::Lagged(_) | RecvError::Closed) => {
                    return Ok("too far behind; connect again with `after`, and read /quotes");
                }
            };
        }
    }

    fn messages(&mut self, rollup: &Rollup, news: News) -> Vec<Message> {
        vec![match news {
            News::Fill(fill) if fill.sequence <= self.last_fill => return Vec::new(),
            News::Fill(fill) => {
                self.last_fill = fill.sequence;
                Message::Fill(NumberedFill::new(rollup, *fill))
            }
            News::Quote(standing) if self.quiet && standing.order.is_open() => return Vec::new(),
            News::Quote(standing) => Message::Quote(QuoteRow::new(rollup, *standing)),
            News::Order(order) => Message::Order(OrderRow::new(rollup, &order)),
            News::Prices { exchange, is_home, pair, prices, time } => {
                let is_wanted = self.exchange.map_or(is_home, |chosen| chosen == exchange);
                // A message for each way round in which the client has named the market.
                return [(pair.market(), prices), (pair.market().inverse(), prices.inverse())]
                    .into_iter()
                    .filter(|(market, _)| is_wanted && self.markets.contains(market))
                    .map(|(market, prices)| PricesRow::new(rollup, market, prices))
                    .map(|prices| Message::prices(prices, Some(exchange), time))
                    .collect();
            }
            News::Final { height, batches } => Message::Final { height, batches },
            News::Reach(reach) => return status(&reach, self.exchange, self.last_fill),
        }]
    }
}

impl Message {
    fn prices(prices: PricesRow, exchange: Option<ExchangeId>, time: Option<SystemTime>) -> Self {
        let since_epoch = time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let time = since_epoch.map(|since| shown_exactly(since.as_millis() as u64));
        Self::Prices { prices, exchange: exchange.map(|exchange| exchange.to_string()), time }
    }
}

/// A message for a program, and one for a person if anything is out of reach.
fn status(reach: &Reach, chosen: Option<ExchangeId>, last_fill: u64) -> Vec<Message> {
    let exchange = chosen.map_or(reach.exchange, |chosen| !reach.silent.contains(&chosen));
    let ledger = reach.ledger;
    let silent_exchanges = reach.silent.iter().map(ToString::to_string).collect();
    let delayed_exchanges = reach.delayed.iter().map(ToString::to_string).collect();
    let lost =
        [(exchange, "exchange"), (ledger, "ledger")].into_iter().filter(|(answers, _)| !answers);
    let notices =
        lost.map(|(_, node)| Message::Notice { message: format!("the {node} is out of reach") });
    [Message::Status { exchange, silent_exchanges, delayed_exchanges, ledger, last_fill }]
        .into_iter()
        .chain(notices)
        .collect()
}

impl Default for Notices {
    fn default() -> Self {
        Self(broadcast::Sender::new(NOTICES_QUEUED))
    }
}

impl Notices {
    /// Returns whether it is one for a person. A daemon's waits are not.
    pub fn pass_on(&self, notice: &Notice) -> bool {
        let is_told = !matches!(notice, Notice::Waiting(..));
        if is_told {
            let _ = self.0.send(notice.to_string());
        }
        is_told
    }
}
