//! What an exchange's members learn from the log.

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Fee, PostedAction, PostedLeg, Promise, PublicKey};

use crate::{Answer, MemberId, Moment, OrderId, Progress, Row, RowId, Rules, Term, Time};

/// All that the log holds of one exchange. A member starts from it, and follows the later entries.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Image {
    pub moment: Moment,
    pub chain: ChainTerms,
    /// The markets for which the operator has set rules.
    pub rules: Vec<Rules>,
    pub timers: Vec<Timer>,
    pub rows: Vec<Row>,
}

/// What one entry of the log did, as far as it concerns one exchange.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    pub moment: Moment,
    pub events: Vec<Event>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Event {
    /// One of this exchange's rows has opened or ended, or a command of its own has this answer.
    Answer(Answer),
    /// The move that came with an `Open` has its place. That row's answer follows.
    Moved {
        trader: PublicKey,
        action: Box<PostedAction>,
        promise: Promise,
    },
    /// If it finished an order, that order's end follows.
    Traded(Box<Trade>),
    /// A fill changed nothing. `culprit` is the row that could not have it, if one was at fault.
    FillRefused {
        culprit: Option<RowId>,
        fault: FillFault,
    },
    Triggered(RowId),
    /// The events of all of this term's commands below the number `next` have come.
    Judged {
        term: Term,
        next: u64,
    },
    /// `previous` is the term before it, if that was in the same era.
    Claimed {
        term: Term,
        member: MemberId,
        previous: Option<Term>,
    },
    /// A new era has begun. Every term is over, and every row is suspended.
    Break,
    /// An operator of an earlier release has resumed every suspended row.
    Resumed,
    Timer(Timer),
    Rules(Rules),
    Chain(ChainTerms),
}

/// What the ledger's charter means for orders.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChainTerms {
    /// The flat fee of the open batch.
    pub fee: Fee,
    /// The decimals of each token, by its number.
    pub decimals: Vec<u8>,
}

/// One of a trader's timers. It has no deadline once it has fired or been stopped.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timer {
    pub trader: PublicKey,
    pub name: u64,
    pub deadline: Option<Time>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Trade {
    pub maker: OrderFill,
    pub taker: OrderFill,
    /// The content of its receipt.
    pub promise: Promise,
}

/// One side's view of a trade. Its owner checks it against the leg and the receipt.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OrderFill {
    pub trader: PublicKey,
    pub id: OrderId,
    /// What the ledger will show of this side.
    pub leg: PostedLeg,
    pub after: Progress,
    /// A first fill's leg has no time, so its owner takes the exchange's word for this.
    pub time: Time,
}

/// Why the log refused a fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FillFault {
    /// The row is not open at this exchange, or is suspended, or waits for its stop.
    NotOpen,
    /// The amounts, the fee or the role do not keep to the row's ticket or terms.
    BeyondTerms,
    /// No trade can be promised just now.
    Unavailable,
}
