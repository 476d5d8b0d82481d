//! The names of orders, exchanges and times.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_protocol::{PublicKey, hash_of};

/// Chosen by the trader, so it says nothing of others' orders. Written in hex.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct OrderId(pub u64);

/// Names an order among those of all traders.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct RowId(pub [u8; 16]);

/// An exchange is named after its first member, such as `exchange-3`. This is that number.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ExchangeId(pub u32);

/// Names one start of one of an exchange's members. The member picks it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct MemberId(pub u64);

/// Names the time between two breaks of the sequencers. Its lower half is random.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Era(pub u64);

/// The log's clock, in microseconds. Each entry's is greater than the one before.
///
/// It is the date since 1970, plus one *cycle* for each time that the operator has set the date back.
/// So the clock rises even then.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Time(pub u64);

/// One member's time as its exchange's leader. A later term compares greater.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Term {
    pub began: Time,
    /// A log that goes back to a backup can repeat a time, but never an era.
    pub era: Era,
}

impl OrderId {
    /// No order has it. From format level 3 on, a read of it alone is replied to with the log's horizon.
    pub const HORIZON: Self = Self(0xffff);
    /// No order has it. From format level 3 on, a `Bar` that starts with it is only a read if its next id
    /// is known. So of all the requests that claim that id, only the first bars its other ids.
    pub const CLAIM: Self = Self(0xfffe);
}

impl RowId {
    pub fn of(trader: &PublicKey, id: OrderId) -> Self {
        let hash = hash_of("veil/row", &(trader, id));
        Self(std::array::from_fn(|at| hash[at]))
    }
}

impl Time {
    pub const NEVER: Self = Self(u64::MAX);

    /// The dates of a cycle last until the year 2527.
    const CYCLE: u64 = 1000 << 44;

    pub fn cycle(self) -> u32 {
        (self.0 / Self::CYCLE) as u32
    }

    /// The time with the same date in the first cycle.
    pub fn date(self) -> Self {
        if self == Self::NEVER { self } else { Self(self.0 % Self::CYCLE) }
    }

    /// The time at which `cycle` has this date.
    pub fn in_cycle(self, cycle: u32) -> Self {
        Self(self.0.saturating_add(Self::CYCLE.saturating_mul(cycle.into())))
    }

    /// The last time up to `now` that had this date, if any did.
    pub fn last_by(self, now: Self) -> Self {
        self.in_cycle(now.cycle().saturating_sub((self > now.date()).into()))
    }

    /// Its date, in milliseconds since 1970.
    pub fn millis(self) -> u64 {
        self.date().0 / 1000
    }
}

/// Times come from strangers, so their arithmetic saturates.
impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }
}

fn micros(span: Duration) -> u64 {
    span.as_micros().try_into().unwrap_or(u64::MAX)
}

impl fmt::Display for ExchangeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "exchange-{}", self.0)
    }
}

impl FromStr for ExchangeId {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let number = name.strip_prefix("exchange-").and_then(|number| number.parse().ok());
        number.map(Self).ok_or("an exchange has a name such as exchange-0")
    }
}

impl fmt::Display for OrderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for OrderId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let id = u64::from_str_radix(text.trim(), 16);
        id.map(Self).map_err(|_| "an order's id is 16 hex digits; see `veil wallet orders`")
    }
}
