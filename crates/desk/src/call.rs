//! What a trader asks of the desk, and what it is told.

use std::borrow::Cow;
use std::num::NonZeroU64;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{
    BadTicket, Cause, Decline, ExchangeId, Flaw, Kind, LimitOrder, Market, OffBook, OrderId, Pair,
    Rate, RequestFault, Side, TICKET_LIFETIME, Time, extended_borsh,
};
use veil_protocol::{Asset, Breach, Nullifier, PublicKey, Receipt, Refusal, Slot};

use crate::names::Tag;
use crate::permit::Forbidden;
use crate::times::Times;

/// The most quotes that one call may change.
pub const QUOTE_CHANGES_MAX: usize = 64;
pub const QUOTE_NAME_BYTES_MAX: usize = 64;
/// An exit from the phrase alone has to wait for a quote's signatures to expire.
pub const QUOTE_LIFETIME_MAX: Duration = Duration::from_mins(50);
/// The most calls that can wait for their outcomes.
pub const CALLS_MAX: usize = 1 << 16;
/// The greatest limit that can be set on an order's fills.
pub const FILLS_MAX: u16 = 2048;

const PATIENCE: Duration = Duration::from_secs(10);
const IMMEDIATE_PATIENCE: Duration = Duration::from_secs(2);
/// What a passing failure asks for, unless it names a time.
const RETRY_MS: u32 = 1000;

/// The host's number for a call, which comes back with its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CallId(pub u64);

/// The wallet's name for the notes that it has borrowed for one purpose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct LoanId(pub u64);

#[derive(Clone)]
pub struct Call {
    pub id: CallId,
    /// It takes effect once under this name. [`crate::order_id`] gives the id of an order.
    pub request_id: String,
    /// When its request id was made, by its caller's clock. An order is placed under an id with a date
    /// only if the log cannot have forgotten it.
    pub first_sent: Option<Time>,
    /// No earlier call, in any folder, can have had its request id. Its order then need not wait for a
    /// starting desk's first round.
    pub is_new: bool,
    /// When it reached the program, which may be well before it reaches the desk.
    pub arrived: Duration,
    /// How long after that it is answered at the latest, and never over a minute. By default that
    /// is 2 s for an immediate order, and otherwise 10 s.
    pub patience: Option<Duration>,
    pub origin: Origin,
    pub wish: Wish,
}

/// Who has made a call, as far as cancel on disconnect is concerned.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    Here,
    /// The same, but it may have arrived as early as this. Any switch since then stops it.
    Queued {
        given: Duration,
    },
    /// It comes from another program, so this one's guard does not cover its order. Its owner
    /// gave it at this time, and any switch since then stops it.
    Elsewhere {
        given: Duration,
    },
    /// Its session has ended, so it places nothing. A repeat still gets the first outcome.
    EndedSession,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Wish {
    Place(Placement),
    /// Swaps an order for a new one that has the time which it had left, or else leaves it.
    Replace {
        order: OrderId,
        price: Option<Rate>,
        size: Option<u64>,
    },
    /// One that `is_hard` also spends the order's note, which binds a dishonest operator.
    Cancel {
        order: OrderId,
        is_hard: bool,
    },
    /// Cancels every order of the phrase, or those of one market. One that `is_hard` also spends
    /// every note that an exchange may have seen, or those that have this market's assets.
    Sweep {
        market: Option<Pair>,
        is_hard: bool,
    },
    /// Sweeps after so many milliseconds, unless it is called again in time. `None` stops that.
    Timer {
        after_ms: Option<u64>,
    },
    /// Each change is done or refused by itself, and the old quote is gone in either case.
    Quotes(Vec<(String, Option<Quote>)>),
    /// Lends one note that holds `funds` and `fees` more FEE, for an offer or a withdrawal.
    Borrow {
        loan: LoanId,
        funds: Slot,
        fees: u64,
    },
    /// Cancels this folder's quotes, or those of one market.
    CancelQuotes(Option<Pair>),
    /// Only uses the request id up, for a command that is not the desk's.
    Reserve,
    /// Lets those of these orders trade again that a break has suspended.
    Resume(Vec<OrderId>),
}

#[derive(Clone, Copy)]
pub struct Placement {
    pub market: Market,
    pub side: Side,
    pub size: u64,
    /// It sells all that is available when it is decided, whatever its `size`.
    pub sells_all: bool,
    pub limit: Limit,
    pub kind: Kind,
    pub is_fill_or_kill: bool,
    pub stop: Option<Rate>,
    /// How long it may rest, or wait for its stop.
    pub lifetime_ms: u64,
    /// The most times that it may fill.
    pub fills: Option<u16>,
    /// The size that others may see at its price. It is at most `size`.
    pub show: Option<NonZeroU64>,
    /// `None` is the market's home.
    pub exchange: Option<ExchangeId>,
}

extended_borsh!(Placement {
    market, side, size, sells_all, limit, kind, is_fill_or_kill, stop, lifetime_ms, fills, [show],
    exchange
});

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Limit {
    Price(Rate),
    /// This many millionths worse than the best price when the call arrived.
    Slippage(u32),
    /// The worst price of a quote that only the delegate of a mandate will state.
    Delegated(Rate),
}

/// A resting order that never takes, and moves within its `limit` without a signature.
#[derive(Clone, Copy)]
pub struct Quote {
    pub market: Market,
    pub side: Side,
    /// How much is to be open, whatever the quote has traded so far.
    pub size: u64,
    pub price: Rate,
    pub limit: Rate,
    /// Each setting leaves it at least half of this.
    pub lifetime_ms: u64,
    /// The most times that it may fill from now on.
    pub fills: Option<u16>,
    /// The size that others may see at its price. A setting that changes it makes a new order, and
    /// then it is at most `size`.
    pub show: Option<NonZeroU64>,
    pub exchange: Option<ExchangeId>,
}

extended_borsh!(Quote { market, side, size, price, limit, lifetime_ms, fills, [show], exchange });

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    Done(Effect),
    /// The log has barred the order's id, so no folder can ever place it.
    Refused(Failure),
    /// This call has had no effect, and never will. Its request id can be used again.
    Failed(Failure),
    /// It may have taken effect, or may yet. The same call again tells.
    Unknown,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Effect {
    Order(Box<Summary>),
    /// `unlisted` counts other devices' orders that the log ended, and whose answers were lost.
    Swept {
        orders: Vec<Summary>,
        unlisted: u32,
    },
    /// One for each change, in order.
    Quotes(Vec<Outcome>),
    /// The name of the note, which [`crate::Desk::note`] gives.
    Lent(PublicKey),
    /// A timer was set, or there was no quote to cancel.
    Nothing,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Failure {
    #[error("this request id was used with other terms; use a new one")]
    OtherTerms,
    #[error(transparent)]
    Flawed(#[from] Flaw),
    #[error("the order has options that exclude each other")]
    Contradictory,
    #[error("too little is available of the asset to give; see `veil wallet balance`")]
    NoFunds,
    #[error("too little FEE is available to pay for this; deposit or buy some")]
    NoFees,
    #[error("nothing rests on the other side to take a price from; give a price")]
    NoPrice,
    #[error("the cluster has no such exchange")]
    NoExchange,
    #[error("the order has filled or ended; see `veil wallet orders --all`")]
    NothingToReplace,
    #[error("the order is a quote, which only its daemon can move; cancel it, and place a new one")]
    ReplacesQuote,
    #[error("the order could not be placed before its deadline; try again")]
    Deadline,
    #[error("the order was cancelled before it was placed")]
    Cancelled,
    #[error("{CALLS_MAX} calls are waiting; try again in 1 s")]
    Overloaded,
    #[error(transparent)]
    Rejected(#[from] RequestFault),
    #[error("a call changes 1 to {QUOTE_CHANGES_MAX} quotes")]
    TooManyQuotes,
    #[error("a quote's name is 1 to {QUOTE_NAME_BYTES_MAX} bytes, and comes once in a call")]
    BadQuoteName,
    #[error("a quote can last for up to 50 minutes; place an order for longer")]
    BadQuoteLifetime,
    #[error("the cancel is done, but too little FEE is available to spend the notes too")]
    NotSpent,
    #[error(transparent)]
    OffBook(#[from] OffBook),
    #[error(transparent)]
    Declined(#[from] Decline),
    #[error(
        "its session had cancel on disconnect, and has ended; open a new feed or a new connection"
    )]
    Disconnected,
    #[error("a bid's limit cannot be below its price, nor an ask's above it")]
    BadLimit,
    #[error("an order or a quote can be limited to 1 to 2,048 fills")]
    BadFills,
    #[error("{}", veil_protocol::Unavailable::NeedsUpgrade)]
    OldRules,
    /// Another folder or an earlier release refused the request. These words say why, as far as is known.
    #[error("the first run with this request id was refused, and a new try needs a new id: {0}")]
    Earlier(String),
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    /// An earlier run gave the order up for a cause that passes, and left no record of which.
    #[error("an earlier run of this request could not place the order; try again as a new request")]
    Abandoned,
    #[error(
        "too little is available, as an open order, an offer or a withdrawal holds the funds; see `veil wallet balance`"
    )]
    FundsHeld,
    #[error(
        "too little FEE is available, as an open order, an offer or a withdrawal holds it; deposit or buy more"
    )]
    FeesHeld,
    #[error(
        "the request id is older than the sequencers' memory, so an earlier run may have placed its order, \
         but no such order is open or has traded; use a new request id, and if this one was new, check the clock that dated it"
    )]
    TooOld,
    #[error(
        "the request id is dated ahead of the sequencers' clock; set the clock that dated it right, \
         or tell the operator if theirs is wrong"
    )]
    ClockAhead,
    #[error("an order cannot show more than its amount; show less")]
    ShowsTooMuch,
    #[error(
        "this cluster cannot show sizes until its operator has run `veil operator upgrade`; \
         leave the shown size out"
    )]
    CannotShow,
}

/// What a [`Failure`] says of the other runs of its request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// Someone has said no.
    Refusal,
    /// Every run fails in this way.
    EveryRun,
    /// Every run under the same limits does. If one might not, the desk has the id barred first.
    Permit,
    /// Every run that names the same date does.
    Date,
    /// Another run's ticket may be on its way.
    OneRun,
}

/// An order as its owner sees it, over all the rows that the desk has signed for it.
#[derive(Clone, PartialEq)]
pub struct Summary {
    pub id: OrderId,
    /// That of the call that placed it, if this folder took the call. A quote has none.
    pub request_id: Option<String>,
    pub times: Times,
    pub is_fill_or_kill: bool,
    /// `None` if only its id is known. A quote has the price and the total last asked for.
    pub terms: Option<(ExchangeId, LimitOrder)>,
    pub status: Status,
    /// Only fills that have been checked count.
    pub traded: Traded,
    /// Whether the log is known to have had a row for it.
    pub has_opened: bool,
    /// Whether it is known to have rested, or waited for its stop. Its call was done, however it ends.
    pub has_stood: bool,
    pub pricing: Pricing,
    /// The worst price that a quote has signed. Other orders have none.
    pub quote_limit: Option<Rate>,
    pub show: Option<NonZeroU64>,
    /// The price that it waits for, off the book.
    pub stop: Option<Rate>,
}

extended_borsh!(Summary {
    id, request_id, times, is_fill_or_kill, terms, status, traded, has_opened, has_stood, pricing,
    quote_limit, [show], stop
});

/// Who chooses an order's price. Release 0.5.0 stored the first two as a `bool`.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Pricing {
    Named,
    /// Its price is a bound that the desk worked out from a slippage.
    AtMarket,
    /// It is a mandate's quote.
    Delegated,
    /// It was at the market, and the log has forgotten its bound. The price in its terms means nothing.
    AtUnknownBound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Status {
    /// The log has not answered, or some of its fills are still to be checked.
    Unknown,
    Open,
    /// A quote is open, and its exchange has not acknowledged its price in this term.
    OffBook,
    /// A break has stopped it from trading, until its owner resumes it.
    Suspended,
    /// There is no cause if the log has forgotten it.
    Ended(Option<Cause>),
}

#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Traded {
    pub fills: u32,
    pub gave: Slot,
    pub got: Slot,
    pub fees: u64,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Fill {
    /// It counts from 1 with no gaps, and belongs to the folder.
    pub sequence: u64,
    /// It takes back the fill with this sequence, and so has given what that one got.
    pub voids: Option<u64>,
    pub nullifier: Nullifier,
    /// `None` only for some fills of release 0.4.0 and earlier.
    pub order: Option<OrderId>,
    /// That of its order's id. Fills of those releases have none.
    pub tag: Option<Tag>,
    /// These three are its order's, as far as they are known.
    pub market: Option<Market>,
    pub exchange: Option<ExchangeId>,
    pub quote: Option<String>,
    pub gave: Slot,
    pub got: Slot,
    pub fee: u64,
    pub time: Time,
    /// A first fill posts no time. One that was found after a gap is dated by when its batch opened,
    /// if the wallet has told that, and otherwise by when it was found.
    pub is_time_exact: bool,
    /// `None` if it was found in a final batch.
    pub receipt: Option<Receipt>,
}

/// What the desk has of one asset.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Balance {
    pub asset: Asset,
    pub total: u128,
    /// What open and waiting orders may still give, or pay in fees.
    pub in_orders: u128,
    pub lent: u128,
    /// The rest. An order for this much is taken, if there is FEE for the moves that gather it.
    pub available: u128,
}

impl LoanId {
    /// A command is about to spend the notes, and orders wait for them. It does not outlast a start.
    pub const BRIEF: Self = Self(u64::MAX);
    /// The notes back offers, wait to be withdrawn or are leaving. Their successors are free.
    pub const LASTING: Self = Self(u64::MAX - 1);
    /// The notes may back other devices' offers. The desk takes one back if no other will do.
    pub const LAST_RESORT: Self = Self(u64::MAX - 2);
}

impl Call {
    pub(crate) fn given(&self) -> Duration {
        if let Origin::Elsewhere { given } | Origin::Queued { given } = self.origin {
            given
        } else {
            self.arrived
        }
    }
}

impl Wish {
    /// How long after its arrival a call that has `asked` for so long is answered.
    pub fn patience(&self, asked: Option<Duration>) -> Duration {
        let usual = match self {
            Self::Place(place) if place.is_immediate() => IMMEDIATE_PATIENCE,
            _ => PATIENCE,
        };
        asked.unwrap_or(usual).min(TICKET_LIFETIME)
    }

    /// The quotes that it sets or cancels, by their names.
    pub fn changes(&self) -> Option<&[(String, Option<Quote>)]> {
        if let Self::Quotes(changes) = self { Some(changes) } else { None }
    }

    /// Whether it can only take orders off the books.
    pub fn only_ends(&self) -> bool {
        match self {
            Self::Cancel { .. }
            | Self::Sweep { .. }
            | Self::Timer { .. }
            | Self::CancelQuotes(_) => true,
            Self::Quotes(changes) => changes.iter().all(|(_, quote)| quote.is_none()),
            Self::Place(_)
            | Self::Replace { .. }
            | Self::Borrow { .. }
            | Self::Reserve
            | Self::Resume(_) => false,
        }
    }

    /// Whether it spends notes in another way than by trading, or revives any program's orders. No permit allows that.
    pub(crate) fn needs_owner(&self) -> bool {
        matches!(
            self,
            Self::Cancel { is_hard: true, .. }
                | Self::Sweep { is_hard: true, .. }
                | Self::Borrow { .. }
                | Self::Resume(_)
        )
    }

    /// What a repeat must share with the first call. It may name another exchange.
    pub fn terms(&self) -> Cow<'_, Self> {
        match self {
            Self::Place(place) => Cow::Owned(Self::Place(Placement { exchange: None, ..*place })),
            Self::Quotes(changes) => {
                let anywhere = |quote: Quote| Quote { exchange: None, ..quote };
                let changes =
                    changes.iter().map(|(name, quote)| (name.clone(), quote.map(anywhere)));
                Cow::Owned(Self::Quotes(changes.collect()))
            }
            other => Cow::Borrowed(other),
        }
    }
}

impl Failure {
    /// The log has barred the order's id for a cause that lasts, and is never told which.
    pub fn unrecorded() -> Self {
        Self::Earlier("this folder has no record of the cause".into())
    }

    /// Whether one of its owner's switches has stopped the order.
    pub(crate) fn is_cancel(&self) -> bool {
        matches!(
            self,
            Self::Cancelled
                | Self::Disconnected
                | Self::Declined(Decline::Cancelled | Decline::Swept | Decline::Disconnected)
        )
    }

    /// How long to wait, if its cause passes.
    pub fn retry_after_ms(&self) -> Option<u32> {
        match self {
            Self::Declined(
                Decline::Overloaded { retry_after_ms }
                | Decline::Unavailable(Refusal::Unavailable { retry_after_ms, .. })
                | Decline::Move(Refusal::Unavailable { retry_after_ms, .. }),
            ) => Some(*retry_after_ms),
            Self::Overloaded
            | Self::Deadline
            | Self::Abandoned
            | Self::Rejected(RequestFault::NoRoom)
            | Self::Declined(
                Decline::Late
                | Decline::Full
                | Decline::OtherEra
                | Decline::TurnedAway(Cause::Unavailable),
            ) => Some(RETRY_MS),
            _ => None,
        }
    }

    /// Whether it would tell its caller that no folder has an order under the request id.
    pub(crate) fn denies_order(&self) -> bool {
        self.bars_id() || self.reach() == Reach::Date
    }

    /// Whether an order that has it gets its id barred, so that it holds for every folder.
    pub(crate) fn bars_id(&self) -> bool {
        matches!(self.reach(), Reach::Refusal | Reach::Permit)
    }

    /// Whether someone has said no, as opposed to a fault that passes.
    pub fn is_refusal(&self) -> bool {
        self.reach() == Reach::Refusal
    }

    /// It has no arm for the rest, so that a new failure cannot go unclassed.
    pub fn reach(&self) -> Reach {
        use Decline::*;
        use RequestFault::*;
        match self {
            Self::OtherTerms | Self::NoExchange | Self::OldRules | Self::CannotShow => {
                Reach::EveryRun
            }
            Self::Forbidden(_) => Reach::Permit,
            Self::TooOld | Self::ClockAhead => Reach::Date,
            Self::Deadline
            | Self::Overloaded
            | Self::Rejected(NoRoom | Stale)
            | Self::Declined(
                OtherEra
                | Late
                | Full
                | Overloaded { .. }
                | Move(_)
                | Bad(BadTicket::Invalid(Breach::BadSeal)),
            ) => Reach::OneRun,
            Self::Flawed(_)
            | Self::Contradictory
            | Self::NoFunds
            | Self::NoFees
            | Self::FundsHeld
            | Self::FeesHeld
            | Self::NoPrice
            | Self::NothingToReplace
            | Self::ReplacesQuote
            | Self::Cancelled
            | Self::TooManyQuotes
            | Self::BadQuoteName
            | Self::BadQuoteLifetime
            | Self::NotSpent
            | Self::OffBook(_)
            | Self::Disconnected
            | Self::BadLimit
            | Self::BadFills
            | Self::Earlier(_)
            | Self::Abandoned
            | Self::ShowsTooMuch
            | Self::Rejected(Oversized | TimerTooLong | TooManyTimers | NeedsGateway)
            | Self::Declined(
                Bad(_) | Misfit(_) | Expired | Cancelled | Swept | NoSuchMarket | Contested
                | OtherExchange | NoSuchNote | NoteHeld | Overtaken | NothingToReplace
                | Disconnected | Unavailable(_) | TurnedAway(_),
            ) => Reach::Refusal,
        }
    }
}

impl Summary {
    /// Whether it needed a second row with the fees to take, and was left without one.
    pub fn was_left_before_taking(&self) -> bool {
        self.terms.is_some_and(|(_, terms)| terms.kind == Kind::GoodTillTime)
            && self.status == Status::Ended(Some(Cause::WouldTake))
            && self.traded.fills == 0
            && !self.has_stood
    }
}

impl Placement {
    /// Whether it is over within a round trip or two.
    pub fn is_immediate(&self) -> bool {
        self.kind == Kind::ImmediateOrCancel && self.stop.is_none()
    }
}

impl Traded {
    /// The base units that an order on this `side` has traded.
    pub fn filled(&self, side: Side) -> u64 {
        if side == Side::Sell { self.gave.amount } else { self.got.amount }
    }

    pub(crate) fn add(&mut self, more: &Self) {
        let sum = |before: Slot, more: Slot| Slot {
            asset: more.asset,
            amount: before.amount.saturating_add(more.amount),
        };
        *self = Self {
            fills: self.fills.saturating_add(more.fills),
            gave: sum(self.gave, more.gave),
            got: sum(self.got, more.got),
            fees: self.fees.saturating_add(more.fees),
        };
    }
}
