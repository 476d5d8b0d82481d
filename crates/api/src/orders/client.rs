//! The client of the sequencers' service for orders.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::UnboundedReceiverStream;
use tonic::Status;
use veil_market::{
    Claim, Era, ExchangeId, GatewayRequest, Image, Moment, OperatorCommand, SignedAnswer,
    SignedListing,
};
use veil_rpc::{Channel, Failover, Identity, NodeUrl};

use super::following::FollowStream;
use super::leading::{FromLog, ToLog};
use crate::generated::gateway::{ListingRequest, Packed};
use crate::generated::orders::{FollowRequest, TableStatusRequest, orders_client};
use crate::limits::OUTAGE;
use crate::packed::Unpacking;

/// The generated client of one replica.
pub type Stub = orders_client::OrdersClient<Channel>;

/// The largest message, either way. It holds a full parcel, and the events of a full entry.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// How long an operator's command waits for a leader.
pub const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

/// Half of this adds to the pause of every exchange when the sequencers elect a leader.
const SEEKING_PAUSE: Duration = Duration::from_millis(10);

/// What an operator needs to know of the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TableStatus {
    pub era: Era,
    /// The rows that wait for the operator to decide a break.
    pub suspended: u64,
}

/// A member's stream to the sequencers' leader. Dropping it gives up the claim or the term.
pub struct LeadStream {
    /// The leader's credit bounds what waits in it.
    pub to_log: mpsc::UnboundedSender<ToLog>,
    pub from_log: Unpacking<FromLog>,
}

impl LeadStream {
    async fn open(mut replica: Stub) -> Result<Self, Status> {
        let (to_log, outbound) = mpsc::unbounded_channel();
        let outbound =
            UnboundedReceiverStream::new(outbound).map(|message: ToLog| Packed::new(&message));
        let from_log = Unpacking::new(replica.lead(outbound).await?.into_inner());
        Ok(Self { to_log, from_log })
    }
}

/// Calls a sequencer group about orders. Each call tries every replica at least once.
#[derive(Clone)]
pub struct OrdersClient {
    replicas: Failover<Stub>,
}

impl OrdersClient {
    /// Must be called inside a Tokio runtime.
    pub fn new(urls: &[NodeUrl], identity: &Identity) -> Result<Self, veil_rpc::Error> {
        let stub = |channel| Stub::new(channel).max_decoding_message_size(MESSAGE_BYTES_MAX);
        Ok(Self { replicas: Failover::new(urls, Some(identity), stub)? })
    }

    /// The replica that last answered.
    pub fn url_in_use(&self) -> NodeUrl {
        let (position, _) = self.replicas.current();
        self.replicas.directory().routes()[position].url()
    }

    /// Whether the replica in `seat` last answered, and there are others.
    pub fn uses_one_of_several(&self, seat: usize) -> bool {
        self.replicas.current().0 == seat && self.replicas.positions().len() > 1
    }

    /// The exchange's image, and the entries after it. The `nth` replica, counting round, is asked first.
    pub async fn follow(
        &self,
        exchange: ExchangeId,
        nth: usize,
        reached: Option<Moment>,
    ) -> Result<(Option<Image>, FollowStream), Status> {
        let request =
            &FollowRequest { exchange: exchange.0, reached: reached.as_ref().map(Packed::new) };
        let open = |mut replica: Stub| async move { replica.follow(request.clone()).await };
        let replicas = self.replicas.starting_at(nth);
        let messages = replicas.call_hedged(Duration::ZERO, open).await?;
        FollowStream::start(Unpacking::new(messages.into_inner()), replicas.current().0).await
    }

    /// Opens a stream to the leader, and sends `claim` on it. The leader must answer the call before
    /// it reads anything.
    pub async fn lead(&self, claim: Claim) -> Result<LeadStream, Status> {
        // A hedged call may open several streams, of which only this one must claim.
        let stream = self.replicas.call_hedged(Duration::ZERO, LeadStream::open).await?;
        let _ = stream.to_log.send(ToLog::Claim(claim));
        Ok(stream)
    }

    /// Asks all replicas at once and again, until one leads. Nothing has been sent on its stream.
    pub async fn seek_leader(&self) -> LeadStream {
        self.seek_among(self.replicas.positions()).await
    }

    /// The same without the replica in use, so it disturbs nothing if that one is only slow.
    pub async fn seek_other_leader(&self) -> LeadStream {
        let (in_use, _) = self.replicas.current();
        let mut others = self.replicas.positions();
        others.retain(|position| *position != in_use);
        self.seek_among(others).await
    }

    async fn seek_among(&self, positions: Vec<usize>) -> LeadStream {
        let ask = async |position: usize| loop {
            match LeadStream::open(self.replicas.clients()[position].clone()).await {
                Ok(stream) => return (position, stream),
                Err(_) => sleep(SEEKING_PAUSE).await,
            }
        };
        let mut asking = FuturesUnordered::from_iter(positions.into_iter().map(ask));
        let Some((position, stream)) = asking.next().await else {
            return std::future::pending().await;
        };
        self.replicas.prefer(position);
        stream
    }

    /// How many replicas the group can have.
    pub fn seats(&self) -> usize {
        self.replicas.clients().len()
    }

    /// Shows a signed `block` to the replica in `seat`, and waits until that gives a later one.
    pub async fn witness(&self, seat: usize, block: Packed) -> Result<Packed, Status> {
        self.replicas.directory().routes()[seat].until_taken().await;
        Ok(self.replicas.clients()[seat].clone().witness(block).await?.into_inner())
    }

    /// Has a trader's request logged. The stream ends after the request's reply.
    pub async fn ask_log(
        &self,
        request: &GatewayRequest,
    ) -> Result<Unpacking<Vec<SignedAnswer>>, Status> {
        let request = &Packed::new(request);
        let ask = |mut replica: Stub| async move { replica.ask_log(request.clone()).await };
        Ok(Unpacking::new(self.replicas.call_hedged(OUTAGE, ask).await?.into_inner()))
    }

    /// [`Self::ask_log`] for several requests that end no order. It gives each one's pages.
    pub async fn read_log(&self, requests: &[GatewayRequest]) -> Result<Vec<Vec<Packed>>, Status> {
        let requests = &Packed::new(&requests);
        let ask = |mut replica: Stub| async move { replica.read_log(requests.clone()).await };
        let all: Vec<Vec<Vec<u8>>> =
            self.replicas.call_hedged(OUTAGE, ask).await?.get_ref().parse()?;
        let pack = |page: Vec<u8>| Packed { object: page.into() };
        Ok(all.into_iter().map(|pages| pages.into_iter().map(pack).collect()).collect())
    }

    pub async fn listing(&self) -> Result<SignedListing, Status> {
        let ask = |mut replica: Stub| async move { replica.get_listing(ListingRequest {}).await };
        self.replicas.call_hedged(OUTAGE, ask).await?.get_ref().parse()
    }

    /// Returns once the command has taken effect.
    pub async fn operate(&self, command: &OperatorCommand) -> Result<(), Status> {
        let command = &Packed::new(command);
        let send = |mut replica: Stub| async move { replica.operate(command.clone()).await };
        self.replicas.call(OPERATOR_PATIENCE, send).await.map(drop)
    }

    /// When any market's rules were last set.
    pub async fn rules_time(&self) -> Result<Option<veil_market::Time>, Status> {
        let ask =
            |mut replica: Stub| async move { replica.get_rules_time(TableStatusRequest {}).await };
        self.replicas.call_hedged(OPERATOR_PATIENCE, ask).await?.get_ref().parse()
    }

    /// Waits up to `patience` for a leader.
    pub async fn status(&self, patience: Duration) -> Result<TableStatus, Status> {
        let ask =
            |mut replica: Stub| async move { replica.get_status(TableStatusRequest {}).await };
        self.replicas.call_hedged(patience, ask).await?.get_ref().parse()
    }
}
