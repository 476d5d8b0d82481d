//! A limit order, as a trader means it.

use std::cmp::Ordering;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use num_integer::Integer;
use veil_protocol::{Asset, Breach, HEIGHT_LIMIT, Height};

/// An order's total may be rounded to a whole unit only if that is at most one part in this many.
const ROUNDING_PARTS: u128 = 10_000;

/// One book. Sizes are in `base`, and prices in `quote`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Market {
    pub base: Asset,
    pub quote: Asset,
}

/// A market, whichever way round it is named. The lesser asset is first.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Pair(Asset, Asset);

/// The best resting prices. Real sizes, depth and past trades are never shown.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Prices {
    pub bid: Option<Rate>,
    pub ask: Option<Rate>,
    pub sizes: Sizes,
}

crate::extended_borsh!(Prices { [sizes], bid, ask });

/// What the orders at the best prices have chosen to show.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sizes {
    pub bid: Size,
    pub ask: Size,
}

/// One size, in each of a market's assets and rounded down. It is zero if none is shown.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Size {
    pub base: u64,
    pub quote: u64,
}

/// What an order does with the base asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Side {
    Buy,
    Sell,
}

/// What becomes of an order that can, or cannot, trade on arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Kind {
    /// Trades what it can, and rests until its expiry.
    GoodTillTime,
    /// Trades what it can, and never rests.
    ImmediateOrCancel,
    /// Rests, or ends if it would trade on arrival.
    PostOnly,
}

/// An exact price: base units of the quote asset for each base unit, as a fraction in lowest terms.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize)]
pub struct Rate {
    quote: u64,
    base: u64,
}

/// A wish to trade up to `size` base units at `price` or better.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LimitOrder {
    pub market: Market,
    pub side: Side,
    pub size: u64,
    pub price: Rate,
    pub kind: Kind,
    /// The greatest height of a batch that may hold a fill.
    pub expiry: Height,
}

/// Why an order could never trade.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub enum Flaw {
    #[error("a market needs two different assets")]
    SameAsset,
    #[error("the amount times the price must be from 1 to 2^64 - 1 base units of the quote asset")]
    TotalOutOfRange,
    #[error(
        "the amount times the price is not a whole number of the quote asset's smallest unit, and \
         too small to round; change one of them"
    )]
    Fractional,
    #[error(transparent)]
    Invalid(#[from] Breach),
}

/// The room that a sale's note must have for its proceeds, if they are `total` at its limit.
///
/// An exchange cannot see a note, and sells no more than this is worth. So the log never has to
/// refuse a fill because its price is good.
pub fn sale_room(total: u64) -> u64 {
    total.saturating_mul(2).max(1 << 63)
}

impl Market {
    /// The same book, seen from the other side.
    pub fn inverse(self) -> Self {
        Self { base: self.quote, quote: self.base }
    }

    pub fn pair(self) -> Pair {
        Pair(self.base.min(self.quote), self.base.max(self.quote))
    }
}

impl Pair {
    /// The market whose base is the lesser asset.
    pub fn market(self) -> Market {
        Market { base: self.0, quote: self.1 }
    }
}

impl Prices {
    /// The same prices, for the market named the other way round.
    pub fn inverse(self) -> Self {
        let turned = |Size { base, quote }| Size { base: quote, quote: base };
        Self {
            bid: self.ask.map(Rate::inverse),
            ask: self.bid.map(Rate::inverse),
            sizes: Sizes { bid: turned(self.sizes.ask), ask: turned(self.sizes.bid) },
        }
    }
}

impl Side {
    /// The side that this one trades with.
    pub fn opposite(self) -> Self {
        match self {
            Self::Buy => Self::Sell,
            Self::Sell => Self::Buy,
        }
    }

    /// Sorts something of the base and of the quote asset into what is given and what is got.
    pub fn give_and_get<T>(self, base: T, quote: T) -> (T, T) {
        match self {
            Self::Buy => (quote, base),
            Self::Sell => (base, quote),
        }
    }

    /// Which of what is given and what is got is of the base asset.
    pub fn base_of<T>(self, give: T, get: T) -> T {
        self.give_and_get(give, get).0
    }
}

impl Rate {
    /// `quote` units for every `base` units. `None` if a reduced term is 0 or above 2^64 - 1.
    pub fn new(quote: u128, base: u128) -> Option<Self> {
        let common = (quote > 0 && base > 0).then(|| quote.gcd(&base))?;
        let [quote, base] = [quote, base].map(|term| u64::try_from(term / common).ok());
        Some(Self { quote: quote?, base: base? })
    }

    /// The fewest base units that are worth a whole number of quote units.
    pub fn lot(self) -> u64 {
        self.base
    }

    /// What one [`Self::lot`] is worth.
    pub fn lot_value(self) -> u64 {
        self.quote
    }

    /// The same price, with the assets swapped.
    pub fn inverse(self) -> Self {
        Self { quote: self.base, base: self.quote }
    }

    /// What `size` is worth, rounded in favour of `side`.
    pub fn value(self, size: u64, side: Side) -> u128 {
        let (product, lot) = (u128::from(size) * u128::from(self.quote), u128::from(self.base));
        match side {
            Side::Buy => product / lot,
            Side::Sell => product.div_ceil(lot),
        }
    }
}

impl Ord for Rate {
    fn cmp(&self, other: &Self) -> Ordering {
        let scaled = |a: &Self, b: &Self| u128::from(a.quote) * u128::from(b.base);
        scaled(self, other).cmp(&scaled(other, self))
    }
}

impl PartialOrd for Rate {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BorshDeserialize for Rate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (quote, base) = <(u64, u64)>::deserialize_reader(reader)?;
        let is_reduced = quote > 0 && base > 0 && quote.gcd(&base) == 1;
        is_reduced
            .then_some(Self { quote, base })
            .ok_or_else(|| io::Error::other("a price is not a fraction in lowest terms"))
    }
}

impl LimitOrder {
    /// The quote units for the whole size: the most that a buyer pays, or the least that a seller
    /// gets. A fraction of a unit is given up, or two equal orders could not fill each other.
    pub fn total(&self) -> Result<u64, Flaw> {
        if self.market.base == self.market.quote {
            return Err(Flaw::SameAsset);
        }
        if self.expiry >= HEIGHT_LIMIT {
            return Err(Breach::ExpiryOutOfRange.into());
        }
        let total = self.price.value(self.size, self.side.opposite());
        if !self.size.is_multiple_of(self.price.lot()) && total < ROUNDING_PARTS {
            return Err(Flaw::Fractional);
        }
        total.try_into().ok().filter(|total| *total > 0).ok_or(Flaw::TotalOutOfRange)
    }

    /// The same order at `price`. `None` if that is worse for its owner.
    pub fn improved_to(self, price: Rate) -> Option<Self> {
        let is_within = match self.side {
            Side::Buy => price <= self.price,
            Side::Sell => price >= self.price,
        };
        is_within.then_some(Self { price, ..self })
    }

    /// The asset that it gives, and the one that it gets.
    pub fn assets(&self) -> (Asset, Asset) {
        self.side.give_and_get(self.market.base, self.market.quote)
    }
}
