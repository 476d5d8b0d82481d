//! What the log tells a trader. Only these make an order `done` or `refused`.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{PublicKey, Refusal, TicketHash};

use crate::{BadTicket, Misfit, OrderId, Pair, Row, TIMERS_MAX, Time};

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    /// The order is open. This follows each `Open` of its id, and each read.
    Open(Box<Row>),
    /// The order has ended. This follows its end, and each later `Open`, cancel or read of its id.
    Ended(Box<Ended>),
    /// A read found neither a row nor an outcome.
    Absent { trader: PublicKey, id: OrderId },
    /// This ticket has never opened, and never will. Another may yet open under its id. If the reason
    /// is `Late` or `OtherEra`, it may have opened and ended, and the log has forgotten or lost that.
    Declined { trader: PublicKey, id: OrderId, ticket: TicketHash, reason: Decline },
    /// The log has no room to make a refusal last, or the id's row is at another exchange than the
    /// one that asks. Send it again, and read the id through a gateway.
    Undecided { trader: PublicKey, id: OrderId },
    /// It follows the answers about each order that the request with this `nonce` concerned.
    Replied { trader: PublicKey, nonce: u64, reply: Reply },
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ended {
    pub trader: PublicKey,
    pub id: OrderId,
    pub cause: Cause,
    /// See [`Row::dated`]. `None` if a cancel barred the id before any ticket opened.
    pub dated: Option<Time>,
    /// That of the ticket that opened.
    pub request_tag: Option<u32>,
    pub ended: Time,
    /// The row as it ended, with its final step and note. The log keeps it for only a minute.
    pub row: Option<Row>,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// A cancel, read or timer has taken effect.
    Done,
    /// The sweep ended this many orders at this time. A replay gets the first one's answer.
    Swept { market: Option<Pair>, at: Time, orders: u32 },
    /// The page had these rows. If there are more, the next starts at `next`.
    Page { rows: Vec<OrderId>, next: Option<OrderId> },
    /// The request changed nothing.
    Rejected(RequestFault),
    /// Another request has made the sweep with this id, at this time, so this one ends nothing.
    SweptBefore { at: Time },
    /// An id that has ended before this time may have been forgotten or lost.
    Horizon(Time),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum RequestFault {
    #[error("the request names too many orders")]
    Oversized,
    #[error("the request is from another era, or over a minute old; sign it again")]
    Stale,
    #[error("the sequencers have no room to remember the request; try again in 1 s")]
    NoRoom,
    #[error("a timer may run for at most 7 days; set a shorter one")]
    TimerTooLong,
    #[error("the trader has {TIMERS_MAX} timers already; stop one, and try again in a minute")]
    TooManyTimers,
    #[error("only a gateway may carry a request for all of a trader's orders")]
    NeedsGateway,
}

/// Why an order is no longer open. The log stores it in one byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Cause {
    #[error("it is filled")]
    Filled,
    #[error("it was cancelled")]
    Cancelled,
    #[error("it was replaced")]
    Replaced,
    #[error("it expired")]
    Expired,
    #[error("the dead man's timer ran out")]
    TimerFired,
    #[error("its note was spent by an exit")]
    NoteSpent,
    #[error("the sequencers were restored from a copy, which may lack its cancel")]
    Restored,
    #[error("the rollup is frozen")]
    Frozen,
    #[error("it has had all the fills that it was signed for")]
    OutOfSteps,
    #[error("nothing more could be traded at once within its price")]
    Unmatched,
    #[error("it could only rest, and would have traded at once")]
    WouldTake,
    #[error("it would have traded with another order of the same trader")]
    SelfTrade,
    #[error("what was left is too small to trade at its price")]
    Dust,
    #[error("what was left cannot be traded in whole units at its price")]
    Indivisible,
    #[error("what was left is worth less than the market's least value")]
    BelowLeast,
    #[error("it has used up the fees that it held")]
    OutOfFees,
    #[error("the fee has risen above the one that it was signed for")]
    FeeRaised,
    #[error("the market is halted")]
    Halted,
    #[error(
        "its session fell silent or closed, with cancel on disconnect or while its price was awaited"
    )]
    Disconnected,
    #[error("the operator was refusing trades")]
    Unavailable,
    /// An id that its wallet has refused ends in this way too.
    #[error("the order or its fill was refused")]
    Unfillable,
    /// It was signed before the sixth rules.
    #[error(
        "the upgrade ended it; `veil wallet orders --place-again` signs it anew, or says why not"
    )]
    Upgraded,
    #[error("the operator has removed its exchange")]
    ExchangeRemoved,
}

/// Why a ticket never opens.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    strum::IntoStaticStr,
)]
#[strum(serialize_all = "snake_case")]
pub enum Decline {
    #[error(transparent)]
    Bad(#[from] BadTicket),
    #[error(transparent)]
    Misfit(#[from] Misfit),
    #[error("the order was signed before the sequencers' last break")]
    OtherEra,
    #[error("the order arrived after its deadline")]
    Late,
    #[error("the order's expiry has passed")]
    Expired,
    #[error("the order was cancelled while it was on its way")]
    Cancelled,
    #[error("the trader's orders were all cancelled while this one was on its way")]
    Swept,
    #[error("the chain lacks one of the order's tokens")]
    NoSuchMarket,
    #[error("another order with the same id is on its way; ask again")]
    Contested,
    #[error("the order is for another exchange")]
    OtherExchange,
    #[error("the order's note is spent or does not exist")]
    NoSuchNote,
    #[error("another open order holds the note")]
    NoteHeld,
    #[error("the order to replace has filled meanwhile")]
    Overtaken,
    #[error("the order to replace is not open at this exchange")]
    NothingToReplace,
    #[error("the move that makes the order's note was refused: {0}")]
    Move(Refusal),
    #[error("the order's session had cancel on disconnect, and fell silent or closed")]
    Disconnected,
    #[error("the exchange has as many open orders as it may")]
    Full,
    #[error("the exchange is overloaded; try again in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u32 },
    /// The operator cannot promise that new trades would be final in time.
    #[error("{0}")]
    Unavailable(Refusal),
    /// A replacement would have ended on arrival with no fill, so the old order stays.
    #[error("nothing was traded, and the old order stays: {0}")]
    TurnedAway(Cause),
}

impl Answer {
    /// The only trader who may see it.
    pub fn trader(&self) -> &PublicKey {
        match self {
            Self::Open(row) => &row.ticket.trader,
            Self::Ended(ended) => &ended.trader,
            Self::Absent { trader, .. }
            | Self::Declined { trader, .. }
            | Self::Undecided { trader, .. }
            | Self::Replied { trader, .. } => trader,
        }
    }
}

impl Cause {
    /// Whether an exchange may close a row for it. The log finds the other causes for itself.
    pub fn is_for_exchanges(self) -> bool {
        !matches!(
            self,
            Self::Filled
                | Self::Replaced
                | Self::Expired
                | Self::TimerFired
                | Self::NoteSpent
                | Self::Restored
                | Self::Frozen
                | Self::OutOfSteps
                | Self::Upgraded
                | Self::ExchangeRemoved
        )
    }
}
