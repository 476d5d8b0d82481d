//! The streams that carry the traders' orders, and that outlast any outage of their exchange.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use veil_api::exchange::{
    CancelOnDisconnect, Event, Events, ExchangeClient, ExchangeError, Fill, OrderId, Rejection,
    TRADER_WEIGHT_MAX,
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
}

struct Link {
    client: Arc<ExchangeClient>,
    lease: CancelOnDisconnect,
    events: Events,
    unclaimed: BTreeMap<(OrderId, u32), Fill>,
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
        Ok(Link {
            client: lease.client().clone().into(),
            lease,
            events,
            unclaimed: BTreeMap::new(),
        })
    }
}

impl Broker {
    async fn new(members: &[NodeUrl], charter: Arc<Charter>) -> Result<Arc<Self>, ExchangeError> {
        let seed = Seed::from_entropy(&rand::random::<[u8; 32]>());
        let account = Account { members: members.into(), charter, seed };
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

    /// One of an order's fills that has been reported. Its event may have gone down with a leader.
    pub async fn fill(&self, order: OrderId, is_it: impl Fn(&Fill) -> bool) -> Option<Fill> {
        if let Some(fill) = self.link.lock().claim(order, &is_it) {
            return Some(fill);
        }
        let listed = self.insist(|client| async move { client.fills(order, 0).await }).await;
        listed.ok()?.into_iter().find(is_it)
    }

    async fn reconnect(&self) {
        let _turn = self.reconnecting.lock().await;
        while self.client().is_closed() || self.link.lock().lease.has_lapsed() {
            match self.network.spawn(self.account.clone().sign_in()).await {
                Ok(Ok(link)) => *self.link.lock() = link,
                _ => sleep(RETRY_PAUSE).await,
            }
        }
    }
}

impl Link {
    fn claim(&mut self, order: OrderId, is_it: impl Fn(&Fill) -> bool) -> Option<Fill> {
        while let Ok(event) = self.events.try_recv() {
            if let Event::Filled(fill) = event {
                self.unclaimed.insert((fill.order, fill.index), *fill);
            }
        }
        let (&key, _) =
            self.unclaimed.range((order, 0)..=(order, u32::MAX)).find(|it| is_it(it.1))?;
        self.unclaimed.remove(&key)
    }
}
