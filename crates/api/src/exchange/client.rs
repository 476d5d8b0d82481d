//! What a trader can ask of an exchange, as methods.

use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use veil_protocol::{ChainId, Charter, Encoded, Seed, SigningKey, hash_of};
use veil_rpc::NodeUrl;

use super::error::{ExchangeError, closed, unreachable};
use super::group::{FORMER_KEYS_MAX, Group, Keys};
use super::pump::{self, Answered, Asked, Events, Lasting};
use super::{
    Change, Changed, Conditions, ExchangeId, Fill, Market, OrderId, PAGE_ITEMS, Placement, Prices,
    Rejection, Renewal, Reply, Report, Repricing, Request,
};

/// A signed-in trader, shared by its clones. Once it [is closed](Self::is_closed),
/// connect again, and catch up with [`Self::orders`] and [`Self::fills`].
#[derive(Clone)]
pub struct ExchangeClient {
    requests: mpsc::UnboundedSender<Asked>,
    exchange: ExchangeId,
    members: Vec<NodeUrl>,
}

impl ExchangeClient {
    /// Signs in as the owner of `seed`, through any of an exchange's `members`. The client follows
    /// the lead from one member to the next, and sends again whatever has no answer.
    ///
    /// Release 0.2.0 derived a trader's key from the exchange's address. The orders of such keys, for
    /// each of `members` and `former_addresses`, pass to the present key.
    pub async fn connect(
        members: &[NodeUrl],
        charter: &Charter,
        seed: &Seed,
        former_addresses: &[String],
    ) -> Result<(Self, Events), ExchangeError> {
        let chain = charter.chain();
        let keys = |group: &Group| {
            // TLS proves the authority, so another operator cannot pass this key's sign-in on.
            let authority = charter.first_authority(group.authority().to_bytes());
            let name = (seed, chain, authority, group.exchange());
            let listed = group.members();
            let given = members.iter().map(NodeUrl::address);
            let addresses = given.chain(former_addresses.iter().map(String::as_str));
            let addresses = addresses.chain(listed.iter().map(NodeUrl::address));
            let mut addresses: Vec<_> = addresses.collect();
            let mut seen = std::collections::BTreeSet::new();
            addresses.retain(|address| seen.insert(*address));
            let former = addresses.into_iter().take(FORMER_KEYS_MAX);
            let former = former.map(|address| hash_of("veil/trader", &(seed, chain, address)));
            Keys {
                chain: *chain,
                trader: SigningKey::from_bytes(&hash_of("veil/exchange-trader", &name)),
                former: former.map(|key| SigningKey::from_bytes(&key)).collect(),
            }
        };
        Self::start(members, keys, true).await
    }

    /// Opens one stream as the trader whose key is `trader`, to the leader of the group that `url`
    /// belongs to. Its events have no gaps, and it ends when that member stops leading.
    pub async fn sign_in(
        url: &NodeUrl,
        chain: &ChainId,
        trader: &SigningKey,
    ) -> Result<(Self, Events), ExchangeError> {
        let keys = |_: &Group| Keys { chain: *chain, trader: trader.clone(), former: Vec::new() };
        Self::start(std::slice::from_ref(url), keys, false).await
    }

    async fn start(
        members: &[NodeUrl],
        keys: impl FnOnce(&Group) -> Keys,
        fails_over: bool,
    ) -> Result<(Self, Events), ExchangeError> {
        let (group, stream) = Group::reach(members).await?;
        let (keys, exchange, members) = (keys(&group), group.exchange(), group.members());
        let (requests, events) = pump::start(stream, keys, fails_over.then_some(group));
        Ok((Self { requests, exchange, members }, events))
    }

    /// Which exchange this is.
    pub fn exchange(&self) -> ExchangeId {
        self.exchange
    }

    /// Where its members are: those that were given, and those that it named.
    pub fn members(&self) -> Vec<NodeUrl> {
        self.members.clone()
    }

    /// Whether every call fails from now on.
    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }

    /// Returns once the order rests or has ended, and its fills on arrival have their receipts.
    pub async fn place(&self, placement: Placement) -> Result<Report, ExchangeError> {
        self.place_with(placement, Conditions::default()).await
    }

    /// [`Self::place`], with conditions.
    pub async fn place_with(
        &self,
        placement: Placement,
        conditions: Conditions,
    ) -> Result<Report, ExchangeError> {
        let id = placement.id;
        match self.send(Request::PlaceWith(placement.into(), conditions)).await? {
            // The rejection says nothing of the copy that went before.
            Answered { result: Err(rejection), resent: true } => match self.resolve(id).await {
                Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => Err(rejection.into()),
                Err(ExchangeError::Rejected(other)) => Err(unreachable(other)),
                resolved => resolved,
            },
            Answered { result, .. } => report_in(result?),
        }
    }

    /// Moves an open order to another price, which must be within its signed limit.
    pub async fn reprice(&self, repricing: Repricing) -> Result<(), ExchangeError> {
        self.ask(Request::Reprice(repricing)).await.map(drop)
    }

    /// Makes `changes` in order, with nothing between them, and gives the result of each. It is sent
    /// at once, behind all that was sent before.
    pub fn batch(
        &self,
        changes: Vec<Change>,
    ) -> impl Future<Output = Result<Vec<Result<Changed, Rejection>>, ExchangeError>> + use<> {
        let (count, answer) = (changes.len(), self.send(Request::Batch(changes)));
        async move {
            match answer.await? {
                Answered { result: Ok(Reply::Batch(each)), .. } if each.len() == count => Ok(each),
                Answered { result: Ok(_), .. } => Err(wrong_reply()),
                // The rejection says nothing of the copy that went before.
                Answered { result: Err(rejection), resent: true } => Err(unreachable(rejection)),
                Answered { result: Err(rejection), .. } => Err(rejection.into()),
            }
        }
    }

    /// Has every order cancelled as soon as this client is dropped or loses its connection, unless
    /// another client of the trader that asked for this is left. A change of leader is no loss.
    pub async fn cancel_on_disconnect(&self, wanted: bool) -> Result<(), ExchangeError> {
        self.ask(Request::CancelOnDisconnect(wanted)).await.map(drop)
    }

    /// Gives an order new links, and returns as [`Self::place`] does.
    pub async fn renew(&self, renewal: Renewal) -> Result<Report, ExchangeError> {
        self.report(Request::Renew(renewal.into())).await
    }

    /// The order's report if it has arrived. After [`Rejection::NoSuchOrder`] it never will.
    pub async fn resolve(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Resolve(order)).await
    }

    /// Cancels every open order, or those of one market, and lists those that this call found open.
    /// [`Self::order`] waits for an order's fills that were under way.
    pub async fn cancel_all(&self, market: Option<Market>) -> Result<Vec<OrderId>, ExchangeError> {
        match self.ask(Request::CancelAll(market)).await? {
            Reply::Cancelled(orders) => Ok(orders),
            _ => Err(wrong_reply()),
        }
    }

    /// Has every order cancelled after `silence`, unless this is called again before then. `None`
    /// stops the timer.
    pub async fn cancel_after(&self, silence: Option<Duration>) -> Result<(), ExchangeError> {
        let ms = silence.map(|silence| silence.as_millis().try_into().unwrap_or(u64::MAX));
        self.ask(Request::CancelAfter(ms)).await.map(drop)
    }

    /// Returns once the order has ended. Fills that were under way are counted.
    pub async fn cancel(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Cancel(order)).await
    }

    /// One open or lately ended order.
    pub async fn order(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Order(order)).await
    }

    /// The trader's open orders, or else those that ended lately.
    pub async fn orders(&self, ended: bool) -> Result<Vec<Report>, ExchangeError> {
        let (mut all, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next.map(OrderId) {
            let Reply::Orders(page) = self.ask(Request::Orders { ended, from }).await? else {
                return Err(wrong_reply());
            };
            next = page.get(PAGE_ITEMS - 1).and_then(|last| last.id.0.checked_add(1));
            all.extend(page);
        }
        Ok(all)
    }

    /// An order's fills with their receipts, from the one with index `from`.
    pub async fn fills(&self, order: OrderId, from: u32) -> Result<Vec<Fill>, ExchangeError> {
        let mut all = Vec::new();
        loop {
            let from = from.saturating_add(all.len() as u32);
            let Reply::Fills(page) = self.ask(Request::Fills { order, from }).await? else {
                return Err(wrong_reply());
            };
            let more = page.len() == PAGE_ITEMS;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The best resting prices.
    pub async fn prices(&self, market: Market) -> Result<Prices, ExchangeError> {
        prices_in(self.ask(Request::Prices(market)).await?)
    }

    /// The best resting prices now. Their changes arrive among the events.
    pub async fn watch(&self, market: Market) -> Result<Prices, ExchangeError> {
        prices_in(self.ask(Request::Watch(market)).await?)
    }

    /// Every market that has resting orders, with its best prices.
    pub async fn markets(&self) -> Result<Vec<(Market, Prices)>, ExchangeError> {
        let mut all: Vec<(Market, Prices)> = Vec::new();
        loop {
            let after = all.last().map(|(market, _)| *market);
            let Reply::Markets(page) = self.ask(Request::Markets { after }).await? else {
                return Err(wrong_reply());
            };
            let more = page.len() == PAGE_ITEMS;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    async fn report(&self, request: Request) -> Result<Report, ExchangeError> {
        report_in(self.ask(request).await?)
    }

    async fn ask(&self, request: Request) -> Result<Reply, ExchangeError> {
        Ok(self.send(request).await?.result?)
    }

    fn send(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Answered, ExchangeError>> + use<> {
        let (reply, answer) = oneshot::channel();
        let (body, lasting) = (request.encode().into(), Lasting::of(&request));
        let _ = self.requests.send(Asked { body, lasting, reply });
        async { answer.await.map_err(|_| closed())? }
    }
}

fn report_in(reply: Reply) -> Result<Report, ExchangeError> {
    match reply {
        Reply::Order(report) => Ok(report),
        _ => Err(wrong_reply()),
    }
}

fn prices_in(reply: Reply) -> Result<Prices, ExchangeError> {
    match reply {
        Reply::Prices(prices) => Ok(prices),
        _ => Err(wrong_reply()),
    }
}

fn wrong_reply() -> ExchangeError {
    unreachable("it answered another question")
}
