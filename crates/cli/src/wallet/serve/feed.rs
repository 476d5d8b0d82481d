//! The WebSocket that tells of fills, orders, prices and finality.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Context;
use axum::Extension;
use axum::extract::State;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{self, CloseFrame, WebSocket, WebSocketUpgrade, close_code};
use axum::response::Response;
use serde::{Deserialize, Serialize};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};
use veil_api::exchange::Market;
use veil_protocol::Height;
use veil_wallet::{Lifeline, News, Notice, Quoter, Rollup};

use super::answers::{Problem, Problems, Query};
use super::quotes::QuoteRow;
use crate::wallet::markets::PricesRow;
use crate::wallet::order_rows::{FillRow, OrderRow, side_name};

const NOTICES_QUEUED: usize = 256;
/// A client has nothing to send but pings.
const MESSAGE_BYTES_MAX: usize = 1024;
/// A client that reads nothing for this long counts as gone.
const WRITE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Subscription {
    /// The markets whose prices to send, with commas between them.
    #[serde(default)]
    markets: String,
    /// Leave out the messages that only say where a quote now stands.
    #[serde(default)]
    quiet: bool,
    /// Cancel every order and quote once the last such feed has closed, or if the daemon dies.
    #[serde(default)]
    cancel_on_disconnect: bool,
}

/// One message of the feed.
#[derive(Serialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Message {
    /// A trade, with the operator's receipt.
    Fill {
        order: String,
        /// The quote's name, if the order is one.
        name: Option<String>,
        market: String,
        side: &'static str,
        /// The batch that the receipt promises.
        batch: Option<u64>,
        #[serde(flatten)]
        fill: FillRow,
    },
    /// A quote has been placed, has moved or has ended.
    Quote(QuoteRow),
    /// Another order has been placed, has traded or has ended.
    Order(OrderRow),
    /// The best prices, at the start and at each change.
    Prices(PricesRow),
    /// Every fill whose batch is below `batches` is final, unless a notice has said otherwise.
    Final { height: Height, batches: u64 },
    /// Something that a person should read, such as that a receipt was broken.
    Notice { message: String },
}

/// Passes on what the wallet would print.
#[derive(Clone)]
pub struct Notices(broadcast::Sender<String>);

struct Feed {
    quoter: Quoter,
    news: broadcast::Receiver<News>,
    notices: broadcast::Receiver<String>,
    markets: BTreeSet<Market>,
    quiet: bool,
    _lifeline: Option<Lifeline>,
}

/// A WebSocket of `Message`s. It is closed if the client falls too far behind to be told everything.
#[utoipa::path(
    get, path = "/feed", params(Subscription),
    responses((status = 101, description = "The feed is open"), Problems)
)]
pub async fn open(
    State(quoter): State<Quoter>,
    Extension(notices): Extension<Notices>,
    Query(wanted): Query<Subscription>,
    upgrade: Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response, Problem> {
    let upgrade = upgrade.map_err(|it| Problem::new(it.status(), it.body_text()))?;
    let (rollup, news, notices) = (quoter.rollup(), quoter.news(), notices.0.subscribe());
    let markets = wanted.markets.split(',').filter(|it| !it.trim().is_empty());
    let markets: Result<BTreeSet<_>, _> = markets.map(|it| rollup.market(it)).collect();
    let (markets, mut first) = (markets.context("markets")?, Vec::new());
    for &market in &markets {
        first.push(Message::Prices(PricesRow::new(&rollup, market, quoter.watch(market).await?)));
    }
    let lifeline = if wanted.cancel_on_disconnect { Some(quoter.lifeline().await?) } else { None };
    let feed = Feed { quoter, news, notices, markets, quiet: wanted.quiet, _lifeline: lifeline };
    let upgrade = upgrade.max_message_size(MESSAGE_BYTES_MAX).max_frame_size(MESSAGE_BYTES_MAX);
    Ok(upgrade.on_upgrade(async move |mut socket| _ = feed.run(&mut socket, first).await))
}

impl Feed {
    /// Ends with the connection.
    async fn run(mut self, socket: &mut WebSocket, first: Vec<Message>) -> anyhow::Result<()> {
        for message in first {
            send(socket, &message).await?;
        }
        loop {
            let next = tokio::select! {
                news = self.news.recv() => news.map(|news| self.message(&self.quoter.rollup(), news)),
                notice = self.notices.recv() => notice.map(|message| Some(Message::Notice { message })),
                heard = socket.recv() => {
                    heard.context("it is closed")??;
                    continue;
                }
            };
            match next {
                Ok(Some(message)) => send(socket, &message).await?,
                Ok(None) => {}
                Err(RecvError::Lagged(_) | RecvError::Closed) => {
                    let reason =
                        "too far behind; connect again, and read /quotes and /history".into();
                    let close =
                        ws::Message::Close(Some(CloseFrame { code: close_code::AGAIN, reason }));
                    return Ok(timeout(WRITE_PATIENCE, socket.send(close)).await??);
                }
            }
        }
    }

    fn message(&self, rollup: &Rollup, news: News) -> Option<Message> {
        Some(match news {
            News::Fill { order, quote, market, side, fill } => Message::Fill {
                order: order.to_string(),
                name: quote,
                market: rollup.show_market(market),
                side: side_name(side),
                batch: fill.receipt.as_ref().map(|receipt| receipt.promise.batch),
                fill: FillRow::new(rollup, market, &fill),
            },
            News::Quote(standing) if self.quiet && standing.ending.is_none() => return None,
            News::Quote(standing) => Message::Quote(QuoteRow::new(rollup, &standing)),
            News::Order(order) => Message::Order(OrderRow::new(rollup, &order)),
            News::Prices(market, _) if !self.markets.contains(&market) => return None,
            News::Prices(market, prices) => Message::Prices(PricesRow::new(rollup, market, prices)),
            News::Final { height, batches } => Message::Final { height, batches },
        })
    }
}

async fn send(socket: &mut WebSocket, message: &Message) -> anyhow::Result<()> {
    let text = ws::Message::text(serde_json::to_string(message)?);
    Ok(timeout(WRITE_PATIENCE, socket.send(text)).await??)
}

impl Default for Notices {
    fn default() -> Self {
        Self(broadcast::Sender::new(NOTICES_QUEUED))
    }
}

impl Notices {
    pub fn listener(&self) -> impl Fn(Notice) + Send + Sync + use<> {
        let notices = self.0.clone();
        move |notice| {
            if !matches!(notice, Notice::Waiting(_)) {
                eprintln!("{notice}");
                let _ = notices.send(notice.to_string());
            }
        }
    }
}
