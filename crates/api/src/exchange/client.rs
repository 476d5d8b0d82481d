//! What a trader can ask of an exchange, as methods.

use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot, watch};
use veil_protocol::{ChainId, Charter, Encoded, Seed, SignedOrder, SigningKey, hash_of};
use veil_rpc::NodeUrl;

use super::error::{ExchangeError, closed, unreachable};
use super::group::{FORMER_KEYS_MAX, Group, Keys};
use super::proto::Tagged;
use super::pump::{self, Answered, Asked, Events, Heard};
use super::{
    Change, Changed, Conditions, ExchangeId, Fill, LeaseId, LeaseStep, Market, OrderId, PAGE_ITEMS,
    Placement, Prices, Rejection, Renewal, Reply, Report, Repricing, Request, Rules, Sweep,
};

/// A signed-in trader, shared by its clones. Once it [is closed](Self::is_closed),
/// connect again, and catch up with [`Self::orders`] and [`Self::fills`].
#[derive(Clone)]
pub struct ExchangeClient {
    requests: mpsc::UnboundedSender<Asked>,
    exchange: ExchangeId,
    chain: ChainId,
    members: watch::Receiver<Vec<NodeUrl>>,
    lease: Option<LeaseId>,
    is_ahead: bool,
    sweeps: watch::Receiver<Option<Heard>>,
    as_of: Option<u64>,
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
        Self::connect_to(None, members, charter, seed, former_addresses).await
    }

    /// [`Self::connect`], to no other than the `expected` exchange, whoever has its addresses now.
    pub async fn connect_to(
        expected: Option<ExchangeId>,
        members: &[NodeUrl],
        charter: &Charter,
        seed: &Seed,
        former_addresses: &[String],
    ) -> Result<(Self, Events), ExchangeError> {
        let keys = |group: &Group| {
            let authority = charter.first_authority(group.authority().to_bytes());
            let listed = group.members();
            let known = listed.iter().map(NodeUrl::address);
            let addresses = former_addresses.iter().map(String::as_str).chain(known);
            keys_of(seed, (*charter.chain(), authority, group.exchange()), addresses)
        };
        Self::start(members, expected, keys, true).await
    }

    /// [`Self::connect`] with no ledger to ask. It takes the exchange's word for its chain, which
    /// gains a false one nothing, as a sign-in is good on its own connection only.
    pub async fn connect_alone(
        members: &[NodeUrl],
        seed: &Seed,
    ) -> Result<(Self, Events), ExchangeError> {
        Self::connect_alone_to(None, members, seed).await
    }

    /// [`Self::connect_alone`], to no other than the `expected` exchange.
    pub async fn connect_alone_to(
        expected: Option<ExchangeId>,
        members: &[NodeUrl],
        seed: &Seed,
    ) -> Result<(Self, Events), ExchangeError> {
        let keys = |group: &Group| {
            let ((chain, authority), known) = (group.claims(), group.members());
            keys_of(seed, (chain, authority, group.exchange()), known.iter().map(NodeUrl::address))
        };
        Self::start(members, expected, keys, true).await
    }

    /// Opens one stream as the trader whose key is `trader`, to the leader of the group that `url`
    /// belongs to. Its events have no gaps, and it ends when that member stops leading.
    pub async fn sign_in(
        url: &NodeUrl,
        chain: &ChainId,
        trader: &SigningKey,
    ) -> Result<(Self, Events), ExchangeError> {
        let keys = |_: &Group| Keys { chain: *chain, trader: trader.clone(), former: Vec::new() };
        Self::start(std::slice::from_ref(url), None, keys, false).await
    }

    async fn start(
        members: &[NodeUrl],
        expected: Option<ExchangeId>,
        keys: impl FnOnce(&Group) -> Keys,
        fails_over: bool,
    ) -> Result<(Self, Events), ExchangeError> {
        let (group, stream) = Group::reach(members, expected).await?;
        let (keys, exchange, members) = (keys(&group), group.exchange(), group.follow());
        let (chain, (heard, sweeps)) = (keys.chain, watch::channel(None));
        let (requests, events) = pump::start(stream, keys, fails_over.then_some(group), heard);
        let (lease, is_ahead, as_of) = Default::default();
        Ok((Self { requests, exchange, chain, members, lease, is_ahead, sweeps, as_of }, events))
    }

    /// Which exchange this is.
    pub fn exchange(&self) -> ExchangeId {
        self.exchange
    }

    /// The chain that it signed in for.
    pub fn chain(&self) -> ChainId {
        self.chain
    }

    /// Where its members are: those that were given, and those that it last named.
    pub fn members(&self) -> Vec<NodeUrl> {
        self.members.borrow().clone()
    }

    /// A clone whose orders end with `lease`.
    pub fn under(&self, lease: LeaseId) -> Self {
        Self { lease: Some(lease), ..self.clone() }
    }

    /// The latest sweep that it has heard of. It has heard by the time of its first answer.
    pub fn sweep(&self) -> Option<Sweep> {
        self.sweep_at(Instant::now())
    }

    /// The same as of an earlier `time`, if it remembers that far back.
    pub fn sweep_at(&self, time: Instant) -> Option<Sweep> {
        let number = self.sweeps.borrow().as_ref()?.by(time)?;
        Some(Sweep { exchange: self.exchange, number })
    }

    /// A clone whose orders and renewals are rejected if a sweep later than `known` covers their
    /// market. Without one of this exchange, any sweep since the client signed in counts.
    pub fn as_of(&self, known: Option<Sweep>) -> Self {
        let known = known.filter(|it| it.exchange == self.exchange).map(|it| it.number);
        let first = self.sweeps.borrow().as_ref().map(|heard| heard.first);
        Self { as_of: known.or(first), ..self.clone() }
    }

    /// A clone whose requests overtake all that is waiting, [if they may](Request::may_go_ahead). So
    /// to stop an order that is on its way, cancel it by its id.
    pub fn ahead(&self) -> Self {
        Self { is_ahead: true, ..self.clone() }
    }

    /// Whether every call fails from now on.
    pub fn is_closed(&self) -> bool {
        self.requests.is_closed()
    }

    /// Returns once the order rests or has ended, and its fills on arrival have their receipts.
    pub async fn place(&self, placement: Placement) -> Result<Report, ExchangeError> {
        self.place_with(placement, Conditions::default()).await
    }

    /// [`Self::place`], with conditions. It is sent at once.
    pub fn place_with(
        &self,
        placement: Placement,
        conditions: Conditions,
    ) -> impl Future<Output = Result<Report, ExchangeError>> + use<> {
        let (id, client) = (placement.id, self.clone());
        let answer = self.send(Request::PlaceWith(placement.into(), conditions));
        async move {
            match answer.await? {
                // The rejection says nothing of the copy that went before.
                Answered { result: Err(rejection), resent: true } => match client.resolve(id).await
                {
                    Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => Err(rejection.into()),
                    Err(ExchangeError::Rejected(other)) => Err(unreachable(other)),
                    resolved => resolved,
                },
                Answered { result, .. } => report_in(result?),
            }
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

    /// Is sent at once, and gives the lease with the exchange's clock.
    pub(super) fn lease(
        &self,
        step: LeaseStep,
    ) -> impl Future<Output = Result<(LeaseId, u64), ExchangeError>> + use<> {
        let answer = self.send(Request::CancelOnDisconnect(step));
        async {
            match answer.await?.result? {
                Reply::Lease { id, now } => Ok((id, now)),
                _ => Err(wrong_reply()),
            }
        }
    }

    /// Gives an order new links, and returns as [`Self::place`] does. It is sent at once.
    pub fn renew(
        &self,
        renewal: Renewal,
    ) -> impl Future<Output = Result<Report, ExchangeError>> + use<> {
        self.report(Request::Renew(renewal.into()))
    }

    /// The order's report if it has arrived. After [`Rejection::NoSuchOrder`] it never will.
    pub async fn resolve(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Resolve(order)).await
    }

    /// Cancels every open order, or those of one market, and lists those that this call found open.
    /// [`Self::order`] waits for an order's fills that were under way.
    pub fn cancel_all(
        &self,
        market: Option<Market>,
    ) -> impl Future<Output = Result<Vec<OrderId>, ExchangeError>> + use<> {
        let answer = self.send(Request::CancelAll(market));
        async {
            match answer.await?.result? {
                Reply::Cancelled(orders) => Ok(orders),
                _ => Err(wrong_reply()),
            }
        }
    }

    /// Has every order cancelled after `silence`, unless this is called again before then. `None`
    /// stops the timer.
    pub async fn cancel_after(&self, silence: Option<Duration>) -> Result<(), ExchangeError> {
        self.cancel_after_on(0, silence).await
    }

    /// [`Self::cancel_after`], on a `timer` that the trader's other programs leave alone.
    pub async fn cancel_after_on(
        &self,
        timer: u64,
        silence: Option<Duration>,
    ) -> Result<(), ExchangeError> {
        let ms = silence.map(|silence| silence.as_millis().try_into().unwrap_or(u64::MAX));
        self.ask(Request::CancelAfterOn { timer, ms }).await.map(drop)
    }

    /// Is sent at once, and returns once the order has ended. Fills that were under way are counted.
    pub fn cancel(
        &self,
        order: OrderId,
    ) -> impl Future<Output = Result<Report, ExchangeError>> + use<> {
        self.report(Request::Cancel(order))
    }

    /// Keeps an order from trading for a while, and returns once it has no fill under way.
    pub async fn pause(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Pause(order)).await
    }

    /// Lets a paused order trade again.
    pub async fn resume(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Resume(order)).await
    }

    /// One open or lately ended order.
    pub async fn order(&self, order: OrderId) -> Result<Report, ExchangeError> {
        self.report(Request::Order(order)).await
    }

    /// Whether an order is open. Unlike [`Self::order`], it does not wait for fills that are under way.
    pub async fn is_open(&self, order: OrderId) -> Result<bool, ExchangeError> {
        let (page, _) = self.page(Request::Orders { ended: false, from: order }).await?;
        Ok(page.first().is_some_and(|first| first.id == order))
    }

    /// The trader's open orders, or else those that ended lately.
    pub async fn orders(&self, ended: bool) -> Result<Vec<Report>, ExchangeError> {
        let (mut all, mut next) = (Vec::new(), Some(OrderId(0)));
        while let Some(from) = next {
            let page;
            (page, next) = self.page(Request::Orders { ended, from }).await?;
            all.extend(page);
        }
        Ok(all)
    }

    /// A page of those that ended lately, and where the next page starts.
    pub async fn ended(
        &self,
        from: OrderId,
    ) -> Result<(Vec<Report>, Option<OrderId>), ExchangeError> {
        self.page(Request::Orders { ended: true, from }).await
    }

    /// A page of those that ended lately and have fills, and where the next page starts.
    pub async fn traded(
        &self,
        from: OrderId,
    ) -> Result<(Vec<Report>, Option<OrderId>), ExchangeError> {
        self.page(Request::Traded { from }).await
    }

    /// How many more times an open order can fill.
    pub async fn links_left(&self, order: OrderId) -> Result<u32, ExchangeError> {
        match self.ask(Request::LinksLeft(order)).await? {
            Reply::LinksLeft(links) => Ok(links),
            _ => Err(wrong_reply()),
        }
    }

    /// The link that an open order's next fill would use.
    pub async fn next_link(&self, order: OrderId) -> Result<SignedOrder, ExchangeError> {
        match self.ask(Request::NextLink(order)).await? {
            Reply::Link(link) => Ok(*link),
            _ => Err(wrong_reply()),
        }
    }

    /// What `market` asks of an order.
    pub async fn rules(&self, market: Market) -> Result<Rules, ExchangeError> {
        match self.ask(Request::Rules(market)).await? {
            Reply::Rules(rules) => Ok(rules),
            _ => Err(wrong_reply()),
        }
    }

    async fn page(
        &self,
        request: Request,
    ) -> Result<(Vec<Report>, Option<OrderId>), ExchangeError> {
        let Reply::Orders(page) = self.ask(request).await? else { return Err(wrong_reply()) };
        let next = page.get(PAGE_ITEMS - 1).and_then(|last| last.id.0.checked_add(1));
        Ok((page, next.map(OrderId)))
    }

    /// An order's fills with their receipts, from the one with index `from`.
    pub async fn fills(&self, order: OrderId, from: u32) -> Result<Vec<Fill>, ExchangeError> {
        let page = |reply| if let Reply::Fills(page) = reply { Some(page) } else { None };
        self.pages(from, |from| Request::Fills { order, from }, page).await
    }

    /// When each of those was made, in milliseconds since 1970 and to within a second, or else 0.
    pub async fn fill_times(&self, order: OrderId, from: u32) -> Result<Vec<u64>, ExchangeError> {
        let page = |reply| if let Reply::Times(page) = reply { Some(page) } else { None };
        self.pages(from, |from| Request::FillTimes { order, from }, page).await
    }

    async fn pages<T>(
        &self,
        from: u32,
        request: impl Fn(u32) -> Request,
        page_in: impl Fn(Reply) -> Option<Vec<T>>,
    ) -> Result<Vec<T>, ExchangeError> {
        let mut all = Vec::new();
        loop {
            let reply = self.ask(request(from.saturating_add(all.len() as u32))).await?;
            let page = page_in(reply).ok_or_else(wrong_reply)?;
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

    fn report(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Report, ExchangeError>> + use<> {
        let answer = self.send(request);
        async { report_in(answer.await?.result?) }
    }

    async fn ask(&self, request: Request) -> Result<Reply, ExchangeError> {
        Ok(self.send(request).await?.result?)
    }

    fn send(
        &self,
        request: Request,
    ) -> impl Future<Output = Result<Answered, ExchangeError>> + use<> {
        let (reply, answer) = oneshot::channel();
        let watched = if let Request::Watch(market) = request { Some(market) } else { None };
        let (lease, ahead) =
            (self.lease.map_or(0, |it| it.0), self.is_ahead && request.may_go_ahead());
        let request =
            Tagged { tag: 0, body: request.encode().into(), lease, ahead, sweep: self.as_of };
        let _ = self.requests.send(Asked { request, watched, reply });
        async { answer.await.map_err(|_| closed())? }
    }
}

/// The trader's key at one exchange, and those that release 0.2.0 made for its `addresses`.
fn keys_of<'a>(
    seed: &Seed,
    (chain, authority, exchange): (ChainId, [u8; 32], ExchangeId),
    addresses: impl Iterator<Item = &'a str>,
) -> Keys {
    let mut seen = std::collections::BTreeSet::new();
    let former = addresses.filter(|address| seen.insert(*address)).take(FORMER_KEYS_MAX);
    let former = former.map(|address| hash_of("veil/trader", &(seed, chain, address)));
    let trader = hash_of("veil/exchange-trader", &(seed, chain, authority, exchange));
    let former = former.map(|key| SigningKey::from_bytes(&key)).collect();
    Keys { chain, trader: SigningKey::from_bytes(&trader), former }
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
