//! What a handle asks the desk's host, in this process or in another.

use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::sync::oneshot;
use veil_desk::{
    Balance, Briefing, Fill, Holdings, Input, Legacy, Meter, Outcome, Permit, Spend, Summary, Wish,
};
use veil_market::{ExchangeId, Listing, OrderId, Pair, Prices, Time};
use veil_protocol::{PublicKey, Receipt};

use super::error::TradeError;
use super::views::{OrderFill, Pulse};
use crate::Connection;

/// Any of them can be asked twice.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Question {
    Call {
        request_id: String,
        first_sent: Option<Time>,
        is_new: bool,
        patience_ms: u64,
        wish: Wish,
        permit: Option<Arc<Permit>>,
    },
    Confer {
        briefing: Box<Briefing>,
        patience_ms: u64,
    },
    Import(Legacy, Vec<(OrderId, Vec<OrderFill>)>),
    /// Waits for a search that begins after it has arrived, and for word of this order.
    CatchUp(Option<OrderId>),
    Present(Present),
    Past(Past),
    /// Revokes the permit with this id, and waits for the outcomes of its calls.
    Revoke(u64),
    /// As [`veil_desk::Desk::order_meant`].
    Meant {
        request: OrderId,
        short: String,
        found: Option<OrderId>,
    },
}

/// The desk's memory answers these.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) enum Present {
    IsDaemon,
    IsUpToDate,
    Pulse,
    HasHadNote(PublicKey),
    /// Waits until it is so.
    IsGuarded,
    Balances,
    Orders {
        with_ended: bool,
    },
    Order(OrderId),
    /// Whether an outcome is kept for the request id that gives this id.
    HasCall(OrderId),
    Upgraded,
    Quotes,
    VolumeUsed(Meter),
    /// Waits for the exchange's leader.
    Prices(ExchangeId, Option<Pair>),
    /// Waits for a gateway's first.
    Listing,
    /// When the orders had ended that the list of ended ones leaves out, if it may leave out any.
    CutAt,
}

/// The archive answers these.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) enum Past {
    Fills { after: u64, most: u64 },
    Spends { after: u64 },
    FillsOf(Box<Summary>),
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Reply {
    Called(Called),
    Yes(bool),
    Units(u128),
    Pulse(Pulse),
    Holdings(Holdings),
    Balances(Vec<Balance>),
    Orders(Vec<Summary>),
    Quotes(Vec<(String, Summary)>),
    Prices(Vec<(Pair, Prices)>),
    Listing(Arc<Listing>),
    Fills(Vec<Fill>),
    Spends(Vec<Spend>),
    OrderFills(Vec<OrderFill>),
    Meant(Option<OrderId>),
    CutAt(Option<Time>),
}

/// How a call has ended.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Called {
    pub outcome: Outcome,
    pub is_repeat: bool,
    pub moves: Vec<Receipt>,
    pub may_lack_moves: bool,
    pub took_offered_note: bool,
    /// The order that it names had ended before it came.
    pub came_late: bool,
    /// Why the folder may forget it. Only a cancel is answered then.
    pub unsaved: Option<String>,
    /// Another process had the call first and fell silent, so its order may be on its way.
    #[borsh(skip)]
    pub was_redelivered: bool,
}

/// When and how a question reached the program.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    pub at: Instant,
    /// It may have come this much earlier.
    pub doubt: Duration,
    /// When its caller connected, or its command was given.
    pub connected: Instant,
    /// It comes from another process, so this one's cancel on disconnect does not cover it.
    pub is_visit: bool,
    pub feed: CallersFeed,
}

/// What has become of the feed with cancel on disconnect on which a caller may rely.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CallersFeed {
    Open,
    /// None is open, though one may be waiting to be granted or refused.
    Absent,
    /// The caller has named one that is no longer open.
    Ended,
}

pub(super) type Replied = Result<Reply, TradeError>;

/// All that reaches the desk's thread, apart from what exchanges say.
pub(super) enum Event {
    Asked(Question, Arrival, oneshot::Sender<Replied>),
    Input(Input),
    Connection(Box<Connection>),
    /// A gateway has been asked for the listing.
    Listed(Option<Arc<Listing>>),
    /// This exchange is at the connection's URLs.
    Pinned(ExchangeId),
    /// The log's entries up to this one are on the disk.
    Synced(u64),
    DiskFailed(String),
    GatewayFailed,
    Guard(bool),
    WithdrawGuard,
    LedgerAnswers(bool),
    /// The wallet has told the desk of every payment from before then.
    PaymentsRead(Instant),
    Stop,
}

/// How the request ids start that the rest of the wallet gives its own calls.
pub(super) const WALLET_CALL: &str = "veil/wallet/";

impl Question {
    pub fn needs_exchanges(&self) -> bool {
        match self {
            Self::Call { wish: Wish::Sweep { .. }, request_id, .. } => {
                !request_id.starts_with(WALLET_CALL)
            }
            Self::Call { wish, .. } => !matches!(wish, Wish::Reserve),
            Self::Present(Present::Pulse | Present::VolumeUsed(_)) => false,
            Self::CatchUp(_) | Self::Present(_) | Self::Meant { .. } => true,
            Self::Confer { .. } | Self::Import(..) | Self::Past(_) | Self::Revoke(_) => false,
        }
    }

    /// Whether it only takes orders off the books, and so must wait for no disk or other process.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Call { wish, .. } if wish.only_ends())
    }

    /// Whether a desk that saves nothing must not take it.
    pub fn needs_disk(&self) -> bool {
        matches!(self, Self::Call { .. } | Self::Import(..) | Self::Revoke(_)) && !self.is_urgent()
    }

    /// How long after its arrival the desk answers at the latest.
    pub fn patience(&self) -> Duration {
        Duration::from_millis(match self {
            Self::Call { patience_ms, .. } | Self::Confer { patience_ms, .. } => *patience_ms,
            Self::Import(..) | Self::Past(_) | Self::Revoke(_) => 30_000,
            Self::CatchUp(_) | Self::Present(_) | Self::Meant { .. } => 3000,
        })
    }
}

impl Arrival {
    pub fn now() -> Self {
        let at = Instant::now();
        Self {
            at,
            doubt: Duration::ZERO,
            connected: at,
            is_visit: false,
            feed: CallersFeed::Absent,
        }
    }
}

/// Asks a question, and takes the reply of the kind that answers it.
macro_rules! ask {
    ($trader:expr, $question:expr => $kind:ident) => {
        match $trader.ask($question).await {
            Ok($crate::trader::messages::Reply::$kind(reply)) => Ok(reply),
            Ok(_) => Err($crate::Error::from($crate::trader::TradeError::HostSilent)),
            Err(error) => Err(error),
        }
    };
}
pub(super) use ask;

/// A request id for a call that nobody will repeat.
pub(super) fn random_name() -> String {
    format!("{:032x}", rand::random::<u128>())
}
