//! The streams that carry the traders' orders, and that outlast any outage of their exchange.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;
use veil_api::exchange::{
    CancelOnDisconnect, Change, Event, Events, ExchangeClient, ExchangeError, Fill, OrderId,
    Rejection, TRADER_WEIGHT_MAX,
};
use veil_protocol::{Charter, Seed};
use veil_rpc::NodeUrl;

use crate::workload::Trader;

/// One for each maker of the reference traffic.
const BROKERS_AN_EXCHANGE: usize = 20;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The brokers of each exchange.
#[derive(Clone)]
pub(crate) struct Brokers(Vec<Vec<Arc<Broker>>>);

/// One trader, as the exchange sees it. It sends some makers' orders, and those of their takers.
pub(super) struct Broker {
    account: Account,
    /// The runtime that serves connections.
    network: Handle,
    link: Mutex<Link>,
    reconnecting: tokio::sync::Mutex<()>,
    /// The share of the exchange's limit on open orders that standing quotes may take.
    pub room: Arc<Semaphore>,
}

#[derive(Clone)]
struct Account {
    members: Vec<NodeUrl>,
    charter: Arc<Charter>,
    seed: Seed,
    /// Who waits for each taker's order to fill.
    takers: Arc<Mutex<HashMap<OrderId, oneshot::Sender<[Fill; 2]>>>>,
}

struct Link {
    client: Arc<ExchangeClient>,
    lease: CancelOnDisconnect,
}

impl Brokers {
    pub async fn connect(
        exchanges: &[Vec<NodeUrl>],
        charter: &Arc<Charter>,
    ) -> Result<Self, ExchangeError> {
        let of = |members| {
            try_join_all(
                (0..BROKERS_AN_EXCHANGE).map(move |_| Broker::new(members, charter.clone())),
            )
        };
        try_join_all(exchanges.iter().map(|members| of(members))).await.map(Self)
    }

    pub(super) fn exchanges(&self) -> usize {
        self.0.len()
    }

    pub(super) fn at(&self, exchange: usize) -> &[Arc<Broker>] {
        &self.0[exchange]
    }

    pub(super) fn of(&self, exchange: usize, maker: Trader) -> &Arc<Broker> {
        &self.0[exchange][maker as usize % BROKERS_AN_EXCHANGE]
    }
}

impl Account {
    /// However the run ends, it leaves no order behind.
    async fn sign_in(self) -> Result<Link, ExchangeError> {
        let (client, events) =
            ExchangeClient::connect(&self.members, &self.charter, &self.seed, &[]).await?;
        let lease = CancelOnDisconnect::open(&client).await?;
        tokio::spawn(self.pair_fills(events));
        Ok(Link { client: lease.client().clone().into(), lease })
    }

    /// Both sides of each trade are this account's, and have one receipt.
    async fn pair_fills(self, mut events: Events) {
        let mut halves = HashMap::default();
        while let Some(event) = events.recv().await {
            let Event::Filled(fill) = event else { continue };
            let place = (fill.receipt.promise.batch, fill.receipt.promise.index);
            let Some(other) = halves.remove(&place) else {
                halves.insert(place, *fill);
                continue;
            };
            let mut takers = self.takers.lock();
            let both =
                if takers.contains_key(&fill.order) { [other, *fill] } else { [*fill, other] };
            if let Some(taker) = takers.remove(&both[1].order) {
                let _ = taker.send(both);
            }
        }
    }
}

impl Broker {
    async fn new(members: &[NodeUrl], charter: Arc<Charter>) -> Result<Arc<Self>, ExchangeError> {
        let seed = Seed::from_entropy(&rand::random::<[u8; 32]>());
        let account = Account { members: members.into(), charter, seed, takers: Arc::default() };
        Ok(Arc::new(Self {
            link: account.clone().sign_in().await?.into(),
            account,
            network: Handle::current(),
            reconnecting: Default::default(),
            room: Semaphore::new(TRADER_WEIGHT_MAX / 2).into(),
        }))
    }

    pub fn client(&self) -> Arc<ExchangeClient> {
        self.link.lock().client.clone()
    }

    /// Repeats a request until it has a reply, or a rejection that will last.
    pub async fn insist<T, F>(&self, ask: impl Fn(Arc<ExchangeClient>) -> F) -> Result<T, Rejection>
    where
        F: Future<Output = Result<T, ExchangeError>>,
    {
        loop {
            match ask(self.client()).await {
                Ok(reply) => return Ok(reply),
                Err(ExchangeError::Rejected(Rejection::Overloaded | Rejection::RateLimited)) => {
                    sleep(RETRY_PAUSE).await;
                }
                Err(ExchangeError::Rejected(Rejection::Lapsed) | ExchangeError::Unreachable(_)) => {
                    self.reconnect().await
                }
                Err(ExchangeError::Rejected(rejection)) => return Err(rejection),
            }
        }
    }

    /// The maker's fill and the taker's, when they are pushed. They may go down with a leader instead.
    pub fn expect_fills(&self, purchase: OrderId) -> oneshot::Receiver<[Fill; 2]> {
        let (taker, fills) = oneshot::channel();
        self.account.takers.lock().insert(purchase, taker);
        fills
    }

    pub fn expect_no_fills(&self, purchase: OrderId) {
        self.account.takers.lock().remove(&purchase);
    }

    /// One of the fills that the exchange lists for `order`.
    pub async fn fill(&self, order: OrderId, is_it: impl Fn(&Fill) -> bool) -> Option<Fill> {
        let listed = self.insist(|client| async move { client.fills(order, 0).await }).await;
        listed.ok()?.into_iter().find(is_it)
    }

    /// Sends at once, and again until it has an answer.
    pub fn cancel(self: Arc<Self>, id: OrderId) {
        let sent = self.client().batch(vec![Change::Cancel(id)]);
        tokio::spawn(async move {
            if sent.await.is_err() {
                let _ = self.insist(|client| client.cancel(id)).await;
            }
        });
    }

    /// Returns once it has a stream, and a lease that has not lapsed.
    pub async fn reconnect(&self) {
        let _turn = self.reconnecting.lock().await;
        while self.client().is_closed() || self.link.lock().lease.has_lapsed() {
            match self.network.spawn(self.account.clone().sign_in()).await {
                Ok(Ok(link)) => *self.link.lock() = link,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }
}
