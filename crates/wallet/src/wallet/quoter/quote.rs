//! What a maker asks of a quoter, and what it is told.

use std::cmp::Ordering::{Greater, Less};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_api::exchange::{Ending, Kind, LINKS_MAX, LimitOrder, Market, OrderId, Rate, Side};
use veil_protocol::Height;

use crate::{Error, Rollup};

const NAME_BYTES_MAX: usize = 64;

/// A resting order that never takes.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Quote {
    /// The book.
    pub market: Market,
    /// Whether to buy or sell the base asset.
    pub side: Side,
    /// How much is to be open, whatever an earlier quote of the same name has traded.
    pub size: u64,
    /// Where it stands.
    pub price: Rate,
    /// The worst price to sign. Within it, a later price needs no signature.
    pub limit: Rate,
    /// It ends this long after it was last signed, and is signed anew if it is set after half of that.
    pub lifetime_ms: u64,
    /// The most times that one signing of it may fill.
    pub fills: u16,
    /// Whether the quoter then puts what is left back on the book.
    #[borsh(skip)]
    pub refills: bool,
}

/// Puts `quote` in the place of whatever stands under `name`. `None` only cancels.
#[derive(Clone, BorshSerialize)]
pub struct Requote {
    /// The maker's own name for one place on a book.
    pub name: String,
    /// What is to stand there.
    pub quote: Option<Quote>,
}

/// How one [`Requote`] ended. What stood under its name before is gone in every case.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Requoted {
    /// It went on the book as this order.
    Placed(OrderId),
    /// Nothing was to stand there.
    Cancelled,
    /// It is not on the book, and never will be.
    Refused { cause: Box<str>, retry_after_ms: Option<u32> },
}

/// How a call of [`Quoter::requote`](super::Quoter::requote) ended.
pub struct Quoted {
    /// One for each change, in order.
    pub results: Vec<Requoted>,
    /// An earlier call with the same id did the work.
    pub repeated: bool,
    /// What the moves that made its notes cost, in base units of the fee token.
    pub fee: u64,
}

/// A quote, and how far it has come.
#[derive(Clone)]
pub struct StandingQuote {
    /// The maker's name for it.
    pub name: String,
    /// The exchange's.
    pub id: OrderId,
    /// With the limit that was signed, and the size that it was signed for.
    pub quote: Quote,
    /// The base units traded.
    pub filled: u64,
    /// `None` while it is open.
    pub ending: Option<Ending>,
    /// If not, it is as it was last heard of, and may have traded or ended since.
    pub is_certain: bool,
}

impl Requoted {
    pub(super) fn refused(error: &Error) -> Self {
        Self::Refused { cause: error.to_string().into(), retry_after_ms: error.retry_after_ms() }
    }
}

impl Quote {
    /// Short, so that the quotes of a maker that has died soon go.
    pub const USUAL_LIFETIME_MS: u64 = 60_000;
    /// An exit from the phrase alone has to wait for a quote's signatures to expire.
    pub const LIFETIME_MS_MAX: u64 = 50 * 60_000;
    /// Each costs a signature at every requote that needs signing.
    pub const USUAL_FILLS: u16 = 4;

    pub(super) fn order(&self, rollup: &Rollup, height: Height) -> LimitOrder {
        let Self { market, side, size, limit: price, .. } = *self;
        // The next block may come at once.
        let expiry = rollup.expiry(height + 1, Duration::from_millis(self.lifetime_ms));
        LimitOrder { market, side, size, price, kind: Kind::PostOnly, expiry }
    }
}

/// Why the change at `index` can never be made, if it cannot. Its name is then only cancelled.
pub(super) fn flaw(changes: &[Requote], index: usize) -> Option<Error> {
    let Requote { name, quote } = &changes[index];
    let quote = (*quote)?;
    Some(Error::BadQuotes(if changes.iter().filter(|change| change.name == *name).count() > 1 {
        "a call can have each name only once"
    } else if !(1..=NAME_BYTES_MAX).contains(&name.len()) {
        "a quote's name is 1 to 64 bytes of text"
    } else if !(1..=Quote::LIFETIME_MS_MAX).contains(&quote.lifetime_ms) {
        "a quote can last for up to 50 minutes; place an order for longer"
    } else if !(1..=LINKS_MAX).contains(&quote.fills.into()) {
        "a quote can fill 1 to 2,048 times"
    } else if quote.limit.cmp(&quote.price) == if quote.side == Side::Buy { Less } else { Greater }
    {
        "a bid's limit cannot be below its price, nor an ask's above it"
    } else {
        return None;
    }))
}
