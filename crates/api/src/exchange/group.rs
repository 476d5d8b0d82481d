//! Finding the member of an exchange that leads, and signing in there.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_stream::wrappers::ReceiverStream;
use tonic::Streaming;
use veil_protocol::{ChainId, SigningKey};
use veil_rpc::{AuthorityKey, Channel, NodeUrl};

use super::error::{ExchangeError, closed, unreachable};
use super::proto::{self, ExchangeMessage, TraderMessage};
use super::{ExchangeId, MESSAGE_BYTES_MAX};

/// The domain of a trader's signature on the chain id and a challenge.
pub const SIGN_IN_DOMAIN: &str = "veil/sign-in";
/// The most former keys in one sign-in.
pub const FORMER_KEYS_MAX: usize = 16;

/// Outlasts several elections.
const LEADER_PATIENCE: Duration = Duration::from_secs(4);
/// Between two calls to one member. Short, because it adds to every failover.
const REDIAL_PAUSE: Duration = Duration::from_millis(25);
/// The first URL is given this long to say which exchange is meant.
const HEAD_START: Duration = Duration::from_millis(100);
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
    pub outbound: mpsc::Sender<TraderMessage>,
    pub inbound: Streaming<ExchangeMessage>,
}

/// The members of one exchange.
pub(super) struct Group {
    members: Vec<Member>,
    exchange: Option<ExchangeId>,
}

struct Member {
    url: NodeUrl,
    stub: Stub,
    /// Why the last call to it failed.
    failure: Option<ExchangeError>,
}

/// A member's first message. Only the leader keeps the call open.
struct Greeting {
    exchange: ExchangeId,
    addresses: Vec<String>,
    stream: Option<Stream>,
}

impl Keys {
    /// The first message of a stream.
    pub fn sign_in(&self, challenge: [u8; 32]) -> TraderMessage {
        let sign = |key: &SigningKey| {
            let signature = key.sign(SIGN_IN_DOMAIN, &(self.chain, challenge));
            proto::SignIn {
                trader: key.public().0.to_vec().into(),
                signature: [signature.point, signature.scalar].concat().into(),
            }
        };
        let former = self.former.iter().map(sign).collect();
        TraderMessage { sign_in: Some(sign(&self.trader)), requests: Vec::new(), former }
    }
}

impl Group {
    /// Finds the leader through any of `urls`. Fails at once if none of them is running.
    pub async fn reach(urls: &[NodeUrl]) -> Result<(Self, Stream), ExchangeError> {
        let first = urls.first().ok_or_else(|| unreachable("no URL was given"))?;
        if urls.iter().any(|url| url.authority() != first.authority()) {
            return Err(unreachable("the URLs belong to different clusters"));
        }
        let members = urls.iter().cloned().map(Member::new).collect::<Result<_, _>>()?;
        let mut group = Self { members, exchange: None };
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
        self.members.iter().map(|member| member.url.clone()).collect()
    }

    /// Calls every member at once, over and over, until one leads in a term later than `after`.
    pub async fn find_leader(&mut self, after: Option<u64>) -> Result<Stream, ExchangeError> {
        let (deadline, mut calls) = (Instant::now() + LEADER_PATIENCE, FuturesUnordered::new());
        for (position, member) in self.members.iter().enumerate() {
            let waits = position > 0 && self.exchange.is_none();
            calls.push(member.call(position, if waits { HEAD_START } else { Duration::ZERO }));
        }
        while let Ok(Some((position, greeting))) = timeout_at(deadline, calls.next()).await {
            let (mut called, was_unknown) = (self.members.len(), self.exchange.is_none());
            match greeting.and_then(|greeting| self.learn(greeting)) {
                Ok(Some(stream)) if Some(stream.term) > after => return Ok(stream),
                heard => self.members[position].failure = heard.err(),
            }
            if self.exchange.is_none() && self.members.iter().all(|it| it.failure.is_some()) {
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

    fn learn(&mut self, greeting: Greeting) -> Result<Option<Stream>, ExchangeError> {
        if *self.exchange.get_or_insert(greeting.exchange) != greeting.exchange {
            return Err(unreachable("another exchange is at its address"));
        }
        for address in greeting.addresses {
            let (role, authority) = (self.members[0].url.role(), self.authority());
            let url = NodeUrl::new(role, &address, authority).map_err(unreachable)?;
            if self.members.len() < MEMBERS_MAX && self.members.iter().all(|it| it.url != url) {
                self.members.push(Member::new(url)?);
            }
        }
        Ok(greeting.stream)
    }
}

impl Member {
    fn new(url: NodeUrl) -> Result<Self, ExchangeError> {
        let channel = veil_rpc::channel(&url, None).map_err(unreachable)?;
        let stub = Stub::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        Ok(Self { url, stub, failure: None })
    }

    fn call(
        &self,
        position: usize,
        pause: Duration,
    ) -> impl Future<Output = (usize, Result<Greeting, ExchangeError>)> + use<> {
        let stub = self.stub.clone();
        async move {
            if !pause.is_zero() {
                sleep(pause).await;
            }
            (position, greeting(stub).await)
        }
    }
}

async fn greeting(mut stub: Stub) -> Result<Greeting, ExchangeError> {
    let (outbound, messages) = mpsc::channel(2);
    let mut inbound = stub.trade(ReceiverStream::new(messages)).await?.into_inner();
    let first = inbound.message().await?.ok_or_else(closed)?;
    let group = first.group.ok_or_else(|| unreachable("it runs an older release"))?;
    let exchange = ExchangeId(group.exchange[..].try_into().map_err(unreachable)?);
    let challenge = first.challenge[..].try_into().ok();
    let stream =
        challenge.map(|challenge| Stream { term: group.term, challenge, outbound, inbound });
    Ok(Greeting { exchange, addresses: group.members, stream })
}
