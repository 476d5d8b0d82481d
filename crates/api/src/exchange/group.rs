//! Finding the member of an exchange that leads, and signing in there.

use std::cmp::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use veil_protocol::{ChainId, SigningKey};
use veil_rpc::{AuthorityKey, Binding, Channel, LaterBinding, NodeUrl};

use super::error::{ExchangeError, closed, unreachable};
use super::proto::{self, ExchangeMessage, TraderMessage};
use super::{ExchangeId, MESSAGE_BYTES_MAX};

/// The domain of a trader's signature on the chain id, a challenge and its connection's binding.
pub const SIGN_IN_DOMAIN: &str = "veil/sign-in";
/// The most former keys in one sign-in.
pub const FORMER_KEYS_MAX: usize = 16;

/// Outlasts several elections.
const LEADER_PATIENCE: Duration = Duration::from_secs(4);
/// Between two calls to one member. Short, because it adds to every failover.
const REDIAL_PAUSE: Duration = Duration::from_millis(25);
/// The first URL is given this long to say which exchange is meant.
const HEAD_START: Duration = Duration::from_millis(100);
/// The URLs that an exchange does not call its own are given this long to name another.
const RIVAL_PATIENCE: Duration = Duration::from_secs(1);
/// Bounds the addresses that an exchange can have its clients call.
const MEMBERS_MAX: usize = 16;

type Stub = proto::exchange_client::ExchangeClient<Channel>;

/// Who signs in.
pub(super) struct Keys {
    pub chain: ChainId,
    pub trader: SigningKey,
    pub former: Vec<SigningKey>,
}

/// A call to the leader that has not signed in yet.
pub(super) struct Stream {
    pub term: u64,
    pub challenge: [u8; 32],
    pub binding: Binding,
    pub outbound: mpsc::Sender<TraderMessage>,
    pub inbound: Streaming<ExchangeMessage>,
}

/// The members of one exchange.
pub(super) struct Group {
    members: Vec<Member>,
    addresses: Addresses,
    exchange: Option<ExchangeId>,
    /// Whether any member has answered yet.
    has_met: bool,
    /// The known URLs that are not among its members, by its leader's word.
    strangers: Vec<NodeUrl>,
    /// The chain and its first authority, as the leader names them.
    claims: (ChainId, Option<[u8; 32]>),
}

/// Where the members are. Clones share it.
#[derive(Clone)]
pub(super) struct Addresses {
    /// They come first, and are never dropped.
    given: usize,
    urls: watch::Sender<Vec<NodeUrl>>,
}

struct Member {
    url: NodeUrl,
    stub: Stub,
    binding: LaterBinding,
    /// Why the last call to it failed.
    failure: Option<ExchangeError>,
}

/// A member's first message. Only the leader keeps the call open.
struct Greeting {
    exchange: ExchangeId,
    group: proto::Group,
    stream: Option<Stream>,
}

impl Keys {
    /// The first message of a stream.
    pub fn sign_in(&self, challenge: [u8; 32], binding: Binding) -> TraderMessage {
        let sign = |key: &SigningKey| {
            let signature = key.sign(SIGN_IN_DOMAIN, &(self.chain, challenge, binding.0));
            proto::SignIn {
                trader: key.public().0.to_vec().into(),
                signature: [signature.point, signature.scalar].concat().into(),
                bound: true,
            }
        };
        let former = self.former.iter().map(sign).collect();
        TraderMessage { sign_in: Some(sign(&self.trader)), requests: Vec::new(), former }
    }
}

impl Group {
    /// Finds the leader through any of `urls`. Fails at once if none of them is running.
    ///
    /// Another exchange may have taken an address that a member has left. So unless one is
    /// `expected`, the one that has most of the URLs is meant.
    pub async fn reach(
        urls: &[NodeUrl],
        expected: Option<ExchangeId>,
    ) -> Result<(Self, Stream), ExchangeError> {
        let found = Self::first_at(urls, expected).await?;
        let others =
            Vec::from_iter(urls.iter().filter(|it| found.0.strangers.contains(it)).cloned());
        let own = urls.len() - others.len();
        if expected.is_some() || own == 0 || own > others.len() {
            return Ok(found);
        }
        let first = found.0.exchange();
        let is_rivals = move |url: NodeUrl| async move {
            let greeting = timeout(RIVAL_PATIENCE, greeting_at(url)).await;
            greeting.is_ok_and(|it| it.is_ok_and(|it| it.exchange != first))
        };
        let (rival, greeted) = tokio::join!(
            timeout(RIVAL_PATIENCE, Self::first_at(&others, None)),
            join_all(Vec::from_iter(others.iter().cloned().map(is_rivals)))
        );
        match rival {
            Ok(Ok(rival)) if rival.0.exchange != found.0.exchange => {
                let rivals = others.iter().filter(|it| !rival.0.strangers.contains(it)).count();
                match rivals.cmp(&own) {
                    Ordering::Greater => Ok(rival),
                    Ordering::Less => Ok(found),
                    Ordering::Equal => Err(unreachable(
                        "its addresses lead to two exchanges; get the cluster's present ones",
                    )),
                }
            }
            _ if greeted.contains(&true) => Err(unreachable(
                "its addresses lead to two exchanges, and one has no leader; get the cluster's present ones",
            )),
            _ => Ok(found),
        }
    }

    async fn first_at(
        urls: &[NodeUrl],
        exchange: Option<ExchangeId>,
    ) -> Result<(Self, Stream), ExchangeError> {
        let first = urls.first().ok_or_else(|| unreachable("no URL was given"))?;
        if urls.iter().any(|url| url.authority() != first.authority()) {
            return Err(unreachable("the URLs belong to different clusters"));
        }
        let addresses = Addresses { given: urls.len(), urls: watch::Sender::new(urls.into()) };
        let claims = (ChainId([0; 32]), None);
        let (members, strangers) = Default::default();
        let mut group = Self { members, addresses, exchange, strangers, claims, has_met: false };
        let stream = group.find_leader(None).await?;
        Ok((group, stream))
    }

    pub fn exchange(&self) -> ExchangeId {
        self.exchange.expect("a member has greeted")
    }

    pub fn authority(&self) -> AuthorityKey {
        self.members[0].url.authority()
    }

    pub fn members(&self) -> Vec<NodeUrl> {
        self.addresses.urls.borrow().clone()
    }

    pub fn follow(&self) -> watch::Receiver<Vec<NodeUrl>> {
        self.addresses.urls.subscribe()
    }

    pub fn addresses(&self) -> Addresses {
        self.addresses.clone()
    }

    pub fn claims(&self) -> (ChainId, [u8; 32]) {
        (self.claims.0, self.claims.1.unwrap_or(self.authority().to_bytes()))
    }

    /// Calls every member at once, over and over, until one leads in a term later than `after`.
    pub async fn find_leader(&mut self, after: Option<u64>) -> Result<Stream, ExchangeError> {
        let urls = self.members();
        self.members.retain(|member| urls.contains(&member.url));
        self.add_members()?;
        let (deadline, mut calls) = (Instant::now() + LEADER_PATIENCE, FuturesUnordered::new());
        for (position, member) in self.members.iter().enumerate() {
            let waits = position > 0 && self.exchange.is_none();
            calls.push(member.call(position, if waits { HEAD_START } else { Duration::ZERO }));
        }
        while let Ok(Some((position, greeting))) = timeout_at(deadline, calls.next()).await {
            let (mut called, was_unknown) = (self.members.len(), self.exchange.is_none());
            match greeting.and_then(|greeting| self.learn(position, greeting)) {
                Ok(Some(stream)) if Some(stream.term) > after => return Ok(stream),
                Ok(_) => self.members[position].failure = None,
                // Its channel may have had its one connection.
                Err(failure) => {
                    let anew = Member::new(self.members[position].url.clone())?;
                    self.members[position] = Member { failure: Some(failure), ..anew };
                }
            }
            if !self.has_met && self.members.iter().all(|it| it.failure.is_some()) {
                break;
            }
            // The head start has done its work, so the others need not sit it out.
            if was_unknown && self.exchange.is_some() {
                calls.clear();
                called = 0;
            }
            calls.push(self.members[position].call(position, REDIAL_PAUSE));
            let named =
                self.members.iter().enumerate().skip(called).filter(|(at, _)| *at != position);
            calls.extend(named.map(|(position, member)| member.call(position, Duration::ZERO)));
        }
        let failures: Option<Vec<_>> = self.members.iter().map(|it| it.failure.clone()).collect();
        let failure = failures.and_then(|failures| failures.into_iter().next());
        Err(failure.unwrap_or_else(|| unreachable("no member leads; a majority must be running")))
    }

    fn learn(&mut self, from: usize, greeting: Greeting) -> Result<Option<Stream>, ExchangeError> {
        if *self.exchange.get_or_insert(greeting.exchange) != greeting.exchange {
            return Err(unreachable("another exchange is at its address"));
        }
        let Greeting { group, stream, .. } = greeting;
        self.has_met = true;
        if stream.is_some() {
            // A lone member lists nobody.
            let is_own = |url: &NodeUrl| match &group.members[..] {
                [] => *url == self.members[from].url,
                listed => listed.iter().any(|it| it == url.address()),
            };
            self.strangers = self.members().into_iter().filter(|url| !is_own(url)).collect();
        }
        let chain = ChainId(group.chain[..].try_into().unwrap_or_default());
        self.claims = (chain, group.first_authority[..].try_into().ok());
        self.addresses.learn(&group.members, stream.is_some())?;
        self.add_members().map(|()| stream)
    }

    fn add_members(&mut self) -> Result<(), ExchangeError> {
        for url in self.members() {
            if self.members.len() < 2 * MEMBERS_MAX && self.members.iter().all(|it| it.url != url) {
                self.members.push(Member::new(url)?);
            }
        }
        Ok(())
    }
}

impl Addresses {
    /// The leader's list takes the place of earlier ones. Another member's may be out of date.
    pub fn learn(&self, listed: &[String], is_leaders: bool) -> Result<(), ExchangeError> {
        let mut urls = self.urls.borrow().clone();
        if is_leaders {
            urls.truncate(self.given);
        }
        for address in listed.iter().take(MEMBERS_MAX) {
            let url = NodeUrl::new(urls[0].role(), address, urls[0].authority());
            let url = url.map_err(unreachable)?;
            if urls.len() < self.given + MEMBERS_MAX && !urls.contains(&url) {
                urls.push(url);
            }
        }
        self.urls.send_replace(urls);
        Ok(())
    }
}

impl Member {
    fn new(url: NodeUrl) -> Result<Self, ExchangeError> {
        let (channel, binding) = veil_rpc::bound_channel(&url).map_err(unreachable)?;
        let stub = Stub::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        Ok(Self { url, stub, binding, failure: None })
    }

    fn call(
        &self,
        position: usize,
        pause: Duration,
    ) -> impl Future<Output = (usize, Result<Greeting, ExchangeError>)> + use<> {
        let (stub, binding) = (self.stub.clone(), self.binding.clone());
        async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (position, greeting(stub, binding).await)
        }
    }
}

/// Whether the member at `url` is one of `exchange`, and says that its disk is no copy.
pub async fn is_original(url: NodeUrl, exchange: ExchangeId) -> bool {
    greeting_at(url).await.is_ok_and(|it| it.exchange == exchange && it.group.is_original)
}

async fn greeting_at(url: NodeUrl) -> Result<Greeting, ExchangeError> {
    let member = Member::new(url)?;
    greeting(member.stub, member.binding).await
}

async fn greeting(mut stub: Stub, binding: LaterBinding) -> Result<Greeting, ExchangeError> {
    let (outbound, messages) = mpsc::channel(2);
    let mut inbound = stub.trade(ReceiverStream::new(messages)).await?.into_inner();
    let first = inbound.message().await?.ok_or_else(closed)?;
    let group = first.group.ok_or_else(|| unreachable("it runs an older release"))?;
    let exchange = ExchangeId(group.exchange[..].try_into().map_err(unreachable)?);
    let challenge = first.challenge[..].try_into().ok();
    let binding = binding.get().ok_or_else(closed)?.binding;
    let stream = challenge.map(|challenge| Stream {
        term: group.term,
        challenge,
        binding,
        outbound,
        inbound,
    });
    Ok(Greeting { exchange, group, stream })
}
