//! The way to one exchange, which outlasts its streams.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use veil_api::exchange::{Events, ExchangeClient, ExchangeError, ExchangeId};
use veil_protocol::Seed;
use veil_rpc::NodeUrl;

use crate::wallet::orders::{Venue, within};
use crate::{Error, Rollup};

const RETRY_PAUSE: Duration = Duration::from_millis(250);

pub(super) struct Line {
    /// As the connection or the wallet gave them.
    pub given: Vec<NodeUrl>,
    /// Where the members were last known to be.
    members: Mutex<Vec<NodeUrl>>,
    /// No other is signed in to, whoever has its addresses later.
    exchange: OnceLock<ExchangeId>,
}

#[derive(Clone)]
pub(super) enum Stream {
    Untried,
    Down,
    Up(ExchangeClient),
}

/// A line to an exchange that has no quotes, and its present stream.
pub(super) struct Other {
    pub line: Arc<Line>,
    pub stream: watch::Receiver<Stream>,
    /// It ends when this is dropped.
    pub _task: JoinSet<()>,
}

impl Stream {
    pub fn client(&self) -> Result<ExchangeClient, Error> {
        match self {
            Self::Up(client) if !client.is_closed() => Ok(client.clone()),
            _ => {
                Err(ExchangeError::Unreachable("no member of another exchange answers".into())
                    .into())
            }
        }
    }
}

impl Line {
    pub fn new(given: Vec<NodeUrl>, exchange: Option<ExchangeId>) -> Self {
        let exchange = exchange.map_or_else(OnceLock::new, OnceLock::from);
        Self { members: given.clone().into(), given, exchange }
    }

    pub fn leads_to(&self, venue: &Venue) -> bool {
        match self.exchange.get().zip(venue.id) {
            Some((own, its)) => *own == its,
            None => venue.is_among(&self.members.lock()),
        }
    }

    /// Has `follow` take one stream, if there is one to be had, and returns when it is time for the next.
    pub async fn follow_once<F: Future<Output = ()>>(
        &self,
        (rollup, seed): (&Rollup, &Seed),
        follow: impl FnOnce(Option<(ExchangeClient, Events)>) -> F,
    ) {
        let (members, charter) = (self.members.lock().clone(), rollup.charter());
        let expected = self.exchange.get().copied();
        let stream = within(ExchangeClient::connect_to(expected, &members, &charter, seed, &[]));
        let stream = stream.await.ok();
        let client = stream.as_ref().map(|(client, _)| client.clone());
        client.iter().for_each(|client| _ = self.exchange.set(client.exchange()));
        follow(stream).await;
        client.into_iter().for_each(|client| *self.members.lock() = client.members());
        sleep(RETRY_PAUSE).await;
    }
}
