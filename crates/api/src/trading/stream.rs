//! One stream to one member, from its handshake to its end.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio_stream::StreamExt;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Status, Streaming};
use veil_market::{Directory, ExchangeId, FromExchange};
use veil_protocol::{ChainId, DecodeError, Encoded, SigningKey};
use veil_rpc::{AuthorityKey, NodeUrl, Role};

use super::proto::trading_client::TradingClient;
use super::proto::{MemberMessage, TraderMessage};
use super::wire::{Challenge, MESSAGE_BYTES_MAX, MESSAGE_ITEMS_MAX, Rejection};

/// Where one of an exchange's members is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub url: NodeUrl,
    pub exchange: ExchangeId,
    /// The names of all of the exchange's members. The node at `url` must have a certificate for
    /// one.
    pub names: Vec<String>,
}

/// Who signs in on a stream. A trader's number is its position in `keys`.
#[derive(Clone)]
pub struct Traders {
    pub chain: ChainId,
    pub keys: Arc<[SigningKey]>,
    /// Whether the stream also gets every market's best prices.
    pub watch_prices: bool,
}

/// One message of a member.
#[derive(Default)]
pub struct Heard {
    /// For every trader, and before the `items`: `Leading`, `Clock` and `Prices`.
    pub news: Vec<FromExchange>,
    /// Each with its trader's number.
    pub items: Vec<(usize, FromExchange)>,
    /// Each with the number of the item, counting all that this stream has sent.
    pub rejected: Vec<(u64, Rejection)>,
    pub has_more_prices: bool,
    /// That of this stream's new orders, from now on. It is zero unless the member is overloaded.
    pub spacing: Duration,
}

/// The member ends the stream once this is dropped, after it has read all that was sent.
pub type Outbound = mpsc::Sender<TraderMessage>;

pub struct Inbound {
    messages: Streaming<MemberMessage>,
    /// What a trader signs to sign in on this stream.
    pub challenge: Challenge,
}

impl Member {
    /// The members of `exchange`, where the directory says that they are.
    pub fn all(directory: &Directory, exchange: ExchangeId, authority: AuthorityKey) -> Vec<Self> {
        let members = directory.exchanges.get(&exchange).into_iter().flatten();
        let urls =
            members.flat_map(|member| NodeUrl::new(Role::Exchange, &member.address, authority));
        urls.map(|url| Self::at(url, directory, exchange)).collect()
    }

    /// Whichever member of `exchange` is at `url`.
    pub fn at(url: NodeUrl, directory: &Directory, exchange: ExchangeId) -> Self {
        let members = directory.exchanges.get(&exchange).into_iter().flatten();
        Self { url, exchange, names: members.map(|member| member.name.clone()).collect() }
    }

    /// Opens a stream. No trader's key is sent until the node's certificate has proved who it is.
    pub async fn open(&self, traders: &Traders) -> Result<(Outbound, Inbound), Status> {
        let (channel, handshake) = veil_rpc::connect_once(&self.url).await?;
        if !self.names.contains(&handshake.name) {
            let (address, exchange) = (self.url.address(), self.exchange);
            return Err(Status::unavailable(format!("{address} is no member of {exchange}")));
        }
        let (chain, nonce) = (traders.chain, handshake.binding.0);
        let challenge = Challenge { chain, exchange: self.exchange, is_bound: true, nonce };
        let (outbound, queued) = mpsc::channel(1);
        let messages = tokio_stream::iter(traders.clone().sign_in(challenge));
        let messages = messages.chain(ReceiverStream::new(queued));
        let mut stub = TradingClient::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        Ok((outbound, Inbound { messages: stub.trade(messages).await?.into_inner(), challenge }))
    }
}

/// The name in the certificate of the node at `url`. The directory says whose member that is.
pub async fn member_name(url: &NodeUrl) -> Result<String, Status> {
    Ok(veil_rpc::connect_once(url).await?.1.name)
}

impl Traders {
    /// Nobody signs in, and the stream only gets prices.
    pub fn onlooker() -> Self {
        Self { chain: ChainId([0; 32]), keys: Arc::new([]), watch_prices: true }
    }

    /// A stream's first messages, of which there is at least one.
    fn sign_in(self, challenge: Challenge) -> impl Iterator<Item = TraderMessage> {
        (0..self.keys.len().max(1)).step_by(MESSAGE_ITEMS_MAX).map(move |first| {
            let keys = self.keys[first..].iter().take(MESSAGE_ITEMS_MAX);
            TraderMessage {
                sign_ins: keys.map(|key| challenge.sign(key)).collect(),
                items: Vec::new(),
                watches_prices: self.watch_prices,
                reads_sizes: true,
            }
        })
    }
}

impl Inbound {
    /// Fails once the stream has ended.
    pub async fn next(&mut self) -> Result<Heard, Status> {
        let message = self.messages.message().await?;
        let message = message.ok_or_else(|| Status::unavailable("the stream has closed"))?;
        Heard::decode(&message).map_err(|error| Status::internal(error.to_string()))
    }
}

impl Heard {
    fn decode(message: &MemberMessage) -> Result<Self, DecodeError> {
        let mut heard = Self {
            has_more_prices: message.has_more_prices,
            spacing: Duration::from_nanos(message.spacing_nanos),
            ..Self::default()
        };
        for news in &message.news {
            heard.news.push(FromExchange::decode(news)?);
        }
        for item in &message.items {
            heard.items.push((item.trader as usize, FromExchange::decode(&item.body)?));
        }
        for rejected in &message.rejected {
            heard.rejected.push((rejected.item, Rejection::decode(&rejected.rejection)?));
        }
        Ok(heard)
    }
}
