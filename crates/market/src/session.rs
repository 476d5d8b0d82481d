//! What a desk and an exchange's member say to each other, once the trader has signed in.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{Encoded, Format, PostedAction, Receipt};

use crate::{
    GuardId, LimitOrder, Misfit, OrderFill, OrderId, Pair, Prices, Rate, Rules, SentOpen,
    SignedAnswer, SignedMoment, SignedRequest, Term, Time,
};

/// The longest that a guard stays present without a word. It outlasts a change of leader.
pub const GUARD_LIFETIME: Duration = Duration::from_secs(4);
/// So many extensions fit in one message.
pub const EXTENSIONS_MAX: usize = 256;

/// A stream's messages take effect in the order sent, and any can be repeated safely. A standby
/// heeds only cancels and sweeps.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum ToExchange {
    Open(SentOpen),
    Request(Arc<SignedRequest>),
    Set(Set),
    /// Keeps the guard's orders standing until then. Each term needs to hear it, before any `Open`
    /// that names the guard. A time in the past ends those orders at once.
    Present {
        guard: GuardId,
        term: Term,
        until: Time,
    },
    /// Asks how a quote stands, which the log does not know.
    Look(OrderId),
    /// Asks for a market's best prices, on a stream whose prices are rationed.
    Price(Pair),
    /// Lets settings stand for longer, and gets no answer. It needs format level 3.
    Extend {
        term: Term,
        quotes: Arc<[Extension]>,
    },
}

/// A later end for a quote's setting. It does nothing unless that setting is the latest, and stands.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Extension {
    pub id: OrderId,
    pub revision: u64,
    pub until: Time,
}

/// States a quote. It may follow the quote's `Open` at once, and is then answered after the log's verdict.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Set {
    pub id: OrderId,
    pub term: Term,
    /// It counts from 1. A `Set` with no greater revision than the quote's last changes nothing.
    pub revision: u64,
    pub price: Rate,
    /// The base units that the row may have traded in all, with its past fills. One that is no
    /// greater than those takes the quote off the book.
    pub total: u64,
    pub until: Time,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum FromExchange {
    /// The member leads in this term, or is a standby. It says so at sign-in and at each change.
    /// The desk then sends again its guards, its quotes' settings and all that has no answer.
    Leading(Option<Term>),
    Clock(SignedMoment),
    Answer(Box<SignedAnswer>),
    Fill(Box<OrderFill>, Receipt),
    /// The move that came with an `Open`.
    Moved(Box<PostedAction>, Receipt),
    /// An order has had this many fills, and now rests. A repeated `Open` gets this again.
    Rested {
        id: OrderId,
        fills: u32,
    },
    /// What became of a `Set`. No later match trades at an earlier revision, whatever the result.
    /// An accepted revision gets a second result if its quote has to leave the book.
    Stated {
        id: OrderId,
        term: Term,
        revision: u64,
        /// The base units that the row had traded when the `Set` came. Its owner may not know of them all.
        /// Only logged fills count, so the answer waits until the log has judged the earlier matches.
        filled: u64,
        result: Result<(), OffBook>,
    },
    /// They are for [`Pair::market`].
    Prices(Pair, Prices),
    /// The answer to a `Look`. It is `None` unless the leader has accepted the quote's last `Set`.
    Seen(OrderId, Option<Setting>),
    /// Whether the exchange is so crowded that this stream's prices may be old. A term starts without.
    Rationed(bool),
    /// The answer to a `Price`. The stream has had that market's latest prices.
    Priced(Pair),
}

/// What a quote's last `Set` stated.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Setting {
    pub price: Rate,
    pub total: u64,
}

impl Encoded for ToExchange {
    const FORMAT: Format = Format { name: "trader's message", version: 1, bytes_max: 8 << 10 };
}

impl Encoded for FromExchange {
    const FORMAT: Format = Format { name: "exchange's message", version: 1, bytes_max: 8 << 10 };
}

/// Why a quote is not on the book.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum OffBook {
    #[error("the exchange knows no such open quote")]
    NoSuchQuote,
    #[error("the price or the amount is beyond what the quote was signed for")]
    BeyondLimit,
    #[error("the quote would trade at once at that price")]
    WouldTake,
    #[error(transparent)]
    Misfit(#[from] Misfit),
    #[error("the quote's time is up")]
    Expired,
    #[error("what is left of the quote is too small to trade")]
    TooSmall,
}

impl Rules {
    /// Checks the price and the amount that an owner gives a quote. An exchange sees only totals,
    /// and must spare a setting that is stated again. It is the judge of halts.
    pub fn check_setting(&self, setting: &LimitOrder) -> Result<(), OffBook> {
        Self { halted: false, ..*self }.check(setting).map_err(|misfit| match misfit {
            Misfit::Least => OffBook::TooSmall,
            other => other.into(),
        })
    }
}
